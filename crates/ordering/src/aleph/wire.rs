//! What guardians say to each other about sessions and units. Any of it may be lost.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender};

use crate::{Anchor, network::Federation, wire::encode};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    /// One of the library's own messages.
    Library { session: u64, bytes: Vec<u8> },
    /// Sent to all, many times a second.
    Notice(Notice),
    /// Asks for a session's units, from these rounds on: one for each creator.
    GetUnits { session: u64, from: Vec<u16> },
    /// Answers `GetUnits`, parents first. It may stop short.
    Units { session: u64, units: Vec<Vec<u8>> },
    /// Asks, with a nonce, for the newest units that the sender has signed.
    Probe(u64),
    /// Answers `Probe`.
    Signed { nonce: u64, units: Vec<Vec<u8>> },
}

/// Where a guardian stands. Nothing here is proven, so nothing rests on fewer than f+1.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Notice {
    /// The starts that it knows, and up to which it has fsynced the blocks.
    pub starts: Vec<Start>,
    /// For each session that it runs, how many rounds it has.
    pub rounds: Vec<(u64, u16)>,
}

/// A session, and the last block before it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Start {
    pub session: u64,
    pub anchor: Anchor,
}

/// Sends without waiting.
#[derive(Clone)]
pub(super) struct Outlet<S> {
    pub federation: Arc<Federation>,
    pub sender: S,
}

impl<S: Sender<PublicKey = PublicKey>> Outlet<S> {
    /// Sends to one guardian, or to all.
    pub fn send(&mut self, to: Option<u8>, message: &Message) {
        let key = |to| self.federation.roster[usize::from(to)].clone();
        let recipients = to.map(key).map_or(Recipients::All, Recipients::One);
        self.sender.send(recipients, encode(message), true);
    }
}
