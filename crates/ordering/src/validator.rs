//! What ordering asks about a batch.

use std::time::Duration;

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::Clock;
use futures::FutureExt as _;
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
    /// skip its checks once `attesters` are enough, and should not start them before its
    /// [turn](Attesters::turn).
    fn validate(
        &self,
        author: u8,
        payload: Bytes,
        attesters: Attesters,
    ) -> impl Future<Output = Option<Self::Checked>> + Send + 'static;

    /// Whether a vote for a block with this valid payload is to show in [`Status::vote`](crate::Status::vote).
    fn matters(&self, _payload: &[u8]) -> bool {
        true
    }
}

/// The guardians that have called a batch valid, its author first.
///
/// The word of t settles it, since t could sign whatever they like anyway. So it is enough that t−1
/// others check it. Among f+1 one would be honest too, but only while no more than f cheat.
#[derive(Clone, Debug)]
pub struct Attesters {
    tally: watch::Sender<Tally>,
    /// How many must check the batch, besides its author.
    checkers: usize,
}

/// The sets of guardians have a bit for each.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    vouched: u32,
    /// Those who are before us in the line to check the batch.
    ahead: u32,
    /// Those who have reported its place in the lane, or a later one.
    passed: u32,
    /// Whether we stand a wave further back than our place in the line.
    is_deferred: bool,
    /// Whether our vote on a block waits for the batch.
    is_awaited: bool,
    /// Whether the batch cannot wait for the line at all.
    is_urgent: bool,
}

impl Attesters {
    /// Only `author` so far, with these working guardians `ahead` of us in the line to check.
    pub(crate) fn new(author: u8, checkers: usize, ahead: impl IntoIterator<Item = u8>) -> Self {
        let ahead = ahead.into_iter().fold(0, |all, peer| all | 1 << peer);
        let tally = Tally { vouched: 1 << author, ahead, ..Tally::default() };
        Self { tally: watch::Sender::new(tally), checkers }
    }

    /// Lets one more wave go before us, until a vote waits for the batch or it is urgent.
    pub fn defer(&self) {
        self.tally.send_modify(|tally| tally.is_deferred = true);
    }

    /// Waits until it is for us to check the batch. The first t−1 in line do so at once, and the
    /// rest stand in after `patience`. Returns whether we stand in.
    pub async fn turn(&self, clock: &impl Clock, patience: Duration) -> bool {
        let (start, mut tally) = (clock.current(), self.tally.subscribe());
        while let wave @ 1.. = self.wave() {
            select! {
                () = clock.sleep_until(start + patience * wave) => return true,
                _ = tally.changed() => {},
            }
        }
        false
    }

    /// Waits for our [turn](Self::turn) once more, unless a vote waits for the batch.
    ///
    /// Cheats may have vouched to the leader alone. It would be blamed for a vote that is later still.
    pub async fn linger(&self, clock: &impl Clock, patience: Duration) {
        let mut tally = self.tally.subscribe();
        select! {
            () = tally.wait_for(|tally| tally.is_awaited).map(drop) => {},
            _ = self.turn(clock, patience) => {},
        }
    }

    /// Whether the batch is known to be valid.
    pub fn are_enough(&self) -> bool {
        self.suffice(&self.tally.borrow())
    }

    /// Waits until it is.
    pub async fn enough(&self) {
        let mut tally = self.tally.subscribe();
        tally.wait_for(|tally| self.suffice(tally)).await.expect("we hold the sender");
    }

    /// How many have vouched for the batch, or reported a later one of its lane.
    pub(crate) fn holders(&self) -> usize {
        let Tally { vouched, passed, .. } = *self.tally.borrow();
        (vouched | passed).count_ones() as usize
    }

    /// Returns whether `peer` is a new one.
    pub(crate) fn add(&self, peer: u8) -> bool {
        self.tally.send_if_modified(|tally| insert(&mut tally.vouched, peer))
    }

    /// Notes that `peer` has reported this batch's place or a later one. Returns whether that is news.
    ///
    /// If the report did not vouch for the batch, we lack what lies between them. Its next reports
    /// may be as far ahead of us, so we do not wait for it.
    pub(crate) fn pass(&self, peer: u8) -> bool {
        let mut is_news = false;
        self.tally.send_if_modified(|tally| {
            is_news = insert(&mut tally.passed, peer);
            is_news && tally.vouched & 1 << peer == 0
        });
        is_news
    }

    /// Notes that a vote waits for the batch. We keep our place in line, but no longer give way.
    pub(crate) fn press(&self) {
        self.tally.send_if_modified(|tally| !std::mem::replace(&mut tally.is_awaited, true));
    }

    /// Puts us first in line.
    pub(crate) fn hurry(&self) {
        self.tally.send_if_modified(|tally| !std::mem::replace(&mut tally.is_urgent, true));
    }

    /// How many waves are before us.
    fn wave(&self) -> u32 {
        let Tally { vouched, ahead, passed, is_deferred, is_awaited, is_urgent } =
            *self.tally.borrow();
        let place = (ahead & (vouched | !passed)).count_ones();
        if is_urgent {
            0
        } else {
            place / self.checkers as u32 + u32::from(is_deferred && !is_awaited)
        }
    }

    fn suffice(&self, tally: &Tally) -> bool {
        tally.vouched.count_ones() as usize > self.checkers
    }
}

/// Returns whether `guardian` was not in the set before.
fn insert(set: &mut u32, guardian: u8) -> bool {
    std::mem::replace(set, *set | 1 << guardian) != *set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_cheats_are_not_enough_however_often_they_vouch() {
        let attesters = Attesters::new(0, 2, []);
        assert_eq!([0, 30, 0, 30].map(|peer| attesters.add(peer)), [false, true, false, false]);
        assert!((0..31).all(|peer| attesters.pass(peer)));
        assert!(!attesters.are_enough() && attesters.enough().now_or_never().is_none());
        attesters.add(5);
        assert!(attesters.are_enough() && attesters.enough().now_or_never().is_some());
    }

    #[test]
    fn each_wave_has_as_many_guardians_as_must_check() {
        let waves = [0, 1, 2, 3, 4, 5].map(|ahead| Attesters::new(0, 2, 1..=ahead).wave());
        assert_eq!(waves, [0, 0, 1, 1, 2, 2]);
    }

    #[test]
    fn an_urgent_batch_is_not_deferred() {
        let attesters = Attesters::new(0, 2, [1, 2]);
        attesters.defer();
        assert_eq!(attesters.wave(), 2);
        attesters.hurry();
        attesters.defer();
        assert_eq!(attesters.wave(), 0);
    }

    #[test]
    fn only_those_who_pass_a_batch_without_vouching_leave_the_line() {
        let attesters = Attesters::new(0, 2, [1, 2]);
        assert!(attesters.add(1) && attesters.pass(1) && attesters.pass(5));
        assert_eq!(attesters.wave(), 1);
        assert!(attesters.pass(2) && !attesters.pass(2));
        assert_eq!(attesters.wave(), 0);
    }
}
