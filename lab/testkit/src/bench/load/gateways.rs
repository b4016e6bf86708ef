//! A generator's connections to the gateways.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use futures::future::join_all;
use harbormint_client::{Conviction, gateway::PublishedProof};
use harbormint_protocol::decode;

use super::{diary::Diary, wire::Wire};
use crate::bench::{Machine, Setup, limits::RATE_PER_CONNECTION};

/// Calls take turns over the connections, each of which is opened by its first call.
pub struct Gateways {
    /// As many for each gateway.
    connections: Vec<Vec<Wire>>,
    turn: AtomicUsize,
}

impl Gateways {
    pub fn new(setup: &Setup, machine: &Machine, diary: &Diary) -> Result<Self> {
        let rate = setup.workload.peak_rate() / f64::from(setup.generators);
        let all = machine.connections.unwrap_or((rate / RATE_PER_CONNECTION) as usize);
        let each = all.div_ceil(machine.hosts.gateways.len()).max(1);
        let connect = |url: String| (0..each).map(|_| Wire::new(&url, diary.clone())).collect();
        let connections =
            machine.gateway_urls().into_iter().map(connect).collect::<Result<_, _>>()?;
        Ok(Self { connections, turn: AtomicUsize::new(0) })
    }

    /// A connection to every gateway, with `member`'s own first.
    pub fn of(&self, member: u64) -> Vec<&Wire> {
        let turn = self.turn.fetch_add(1, Relaxed);
        let mut all: Vec<_> = self.connections.iter().map(|to| &to[turn % to.len()]).collect();
        all.rotate_left((member % self.connections.len() as u64) as usize);
        all
    }

    /// The proofs that the gateways claim to hold.
    pub async fn convictions(&self) -> Vec<Conviction> {
        let time = |ms| UNIX_EPOCH + Duration::from_millis(ms);
        let read = |PublishedProof { guardian, lied_at_ms, proved_at_ms, proof, .. }| {
            let (lied_at, proved_at) = (time(lied_at_ms), time(proved_at_ms));
            Some(Conviction { guardian, proof: decode(&proof).ok()?, lied_at, proved_at })
        };
        let published = join_all(self.of(0).into_iter().map(|wire| wire.gateway.proofs())).await;
        published.into_iter().flatten().flatten().filter_map(read).collect()
    }
}
