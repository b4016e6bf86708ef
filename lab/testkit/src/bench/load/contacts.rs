//! What real wallets have asked of the gateways, and how they were received.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Counts of connections and calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contacts {
    /// Those that were dialled.
    pub connections: u64,
    /// Of those, the ones that a gateway closed before the handshake was over.
    pub connections_refused: u64,
    /// Calls that were not made, because the generator had no open file or port left.
    pub connections_forgone: u64,
    /// By the first part of the path. One that found no connection counts too.
    pub calls: BTreeMap<String, u64>,
    /// Of those, the ones that were answered with "try later".
    pub calls_refused: u64,
}

impl Contacts {
    pub fn count_call(&mut self, path: &str) {
        let end = path[1..].find(['/', '?']).map_or(path.len(), |at| at + 1);
        *self.calls.entry(path[..end].into()).or_default() += 1;
    }

    pub fn add(&mut self, other: &Self) {
        self.connections += other.connections;
        self.connections_refused += other.connections_refused;
        self.connections_forgone += other.connections_forgone;
        self.calls_refused += other.calls_refused;
        for (path, count) in &other.calls {
            *self.calls.entry(path.clone()).or_default() += count;
        }
    }
}
