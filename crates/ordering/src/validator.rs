//! The one question that ordering asks about a batch.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;

/// Decides whether a batch may be ordered.
///
/// The verdict must follow from the arguments alone and be the same at every guardian, because a
/// refusal is evidence against the author. It may be slow: many calls are kept in flight.
pub trait Validator: Clone + Send + Sync + 'static {
    /// The work done on a valid batch. It comes back with the batch's block, to save doing it again.
    type Checked: Clone + Send + Sync + 'static;

    /// Returns `None` if no honest guardian would have put `payload` in its lane.
    ///
    /// A validator that cannot answer, say while shutting down, must stay pending instead. It
    /// may also do so, and save the work, once `vouchers` are enough.
    fn validate(
        &self,
        author: u8,
        payload: Bytes,
        vouchers: Vouchers,
    ) -> impl Future<Output = Option<Self::Checked>> + Send + 'static;
}

/// The peers that have found a batch valid while it waits for our own verdict.
///
/// Among f+1 of them one is honest, which settles it. So a guardian with slow cores does not hold
/// up the votes, and does less work the further it falls behind.
#[derive(Clone, Debug)]
pub struct Vouchers {
    /// A bit for each guardian.
    peers: Arc<AtomicU32>,
    faults: usize,
}

impl Vouchers {
    /// Nobody yet, in a federation that tolerates this many `faults`.
    pub fn new(faults: usize) -> Self {
        Self { peers: Arc::default(), faults }
    }

    /// Whether the batch is known to be valid.
    pub fn are_enough(&self) -> bool {
        self.peers.load(Relaxed).count_ones() as usize > self.faults
    }

    /// Returns whether `peer` is a new one.
    pub(crate) fn add(&self, peer: u8) -> bool {
        self.peers.fetch_or(1 << peer, Relaxed) & (1 << peer) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_cheats_are_not_enough_however_often_they_vouch() {
        let vouchers = Vouchers::new(2);
        assert_eq!([0, 30, 0, 30].map(|peer| vouchers.add(peer)), [true, true, false, false]);
        assert!(!vouchers.are_enough());
        vouchers.add(5);
        assert!(vouchers.are_enough());
    }
}
