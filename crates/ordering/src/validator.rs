//! The one question that ordering asks about a batch.

use bytes::Bytes;
use tokio::sync::watch;

/// Decides whether a batch may be ordered.
///
/// The verdict must be the same at every honest guardian, because a refusal is evidence against
/// the author. It may be slow: many calls are kept in flight.
pub trait Validator: Clone + Send + Sync + 'static {
    /// The work done on a valid batch. It comes back with the batch's block, to save doing it again.
    type Checked: Clone + Send + Sync + 'static;

    /// Returns `None` if no honest guardian would have put `payload` in its lane.
    ///
    /// A validator that cannot answer, say while shutting down, must stay pending instead. It may
    /// skip its checks once `vouchers` are enough, and should wait for that unless it is in the
    /// first [wave](Vouchers::wave).
    fn validate(
        &self,
        author: u8,
        payload: Bytes,
        vouchers: Vouchers,
    ) -> impl Future<Output = Option<Self::Checked>> + Send + 'static;
}

/// The guardians that have called a batch valid, its author first.
///
/// Among f+1 of them one is honest, which settles it. So it is enough that f others check it.
#[derive(Clone, Debug)]
pub struct Vouchers {
    /// A bit for each guardian.
    guardians: watch::Sender<u32>,
    faults: usize,
    ahead: usize,
}

impl Vouchers {
    /// Only `author` so far, with this many working guardians `ahead` of us in the line to check.
    pub(crate) fn new(author: u8, faults: usize, ahead: usize) -> Self {
        Self { guardians: watch::Sender::new(1 << author), faults, ahead }
    }

    /// 0 for the f guardians who should check the batch at once, 1 for the f who stand in if those
    /// are late, and so on.
    pub fn wave(&self) -> u32 {
        (self.ahead / self.faults) as u32
    }

    /// Whether the batch is known to be valid.
    pub fn are_enough(&self) -> bool {
        self.suffice(*self.guardians.borrow())
    }

    /// Waits until it is.
    pub async fn enough(&self) {
        let mut guardians = self.guardians.subscribe();
        guardians.wait_for(|guardians| self.suffice(*guardians)).await.expect("we hold the sender");
    }

    /// Returns whether `peer` is a new one.
    pub(crate) fn add(&self, peer: u8) -> bool {
        let insert = |all: &mut u32| std::mem::replace(all, *all | 1 << peer) != *all;
        self.guardians.send_if_modified(insert)
    }

    fn suffice(&self, guardians: u32) -> bool {
        guardians.count_ones() as usize > self.faults
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn f_cheats_are_not_enough_however_often_they_vouch() {
        let vouchers = Vouchers::new(0, 2, 0);
        assert_eq!([0, 30, 0, 30].map(|peer| vouchers.add(peer)), [false, true, false, false]);
        assert!(!vouchers.are_enough() && vouchers.enough().now_or_never().is_none());
        vouchers.add(5);
        assert!(vouchers.are_enough() && vouchers.enough().now_or_never().is_some());
    }

    #[test]
    fn each_wave_has_f_guardians() {
        let waves = [0, 1, 2, 3, 4, 5].map(|ahead| Vouchers::new(0, 2, ahead).wave());
        assert_eq!(waves, [0, 0, 1, 1, 2, 2]);
    }
}
