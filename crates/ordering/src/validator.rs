//! What ordering asks about a batch.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::Clock;
use harbormint_crypto::Committee;
use tokio::sync::watch;

use crate::{
    elapsed,
    limits::{SLOWNESS_TIMES, STAND_IN_DELAY_MAX, STAND_IN_DELAY_MIN, VOTE_WAIT},
    wire::Spares,
};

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
    /// [skip](Attesters::skip) its checks once `attesters` are enough, and should not start them before its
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

    /// Whether there is proof that `guardian` has cheated, perhaps from before this start. Its
    /// batches are then proposed only once they are attested.
    fn is_convicted(&self, _guardian: u8) -> bool {
        false
    }
}

/// The guardians that have called a batch valid, its author first.
///
/// The word of t settles it, since t could sign whatever they like anyway. So it is enough that t−1
/// others check it. Among f+1 one would be honest too, but only while no more than f cheat.
#[derive(Clone, Debug)]
pub struct Attesters {
    tally: watch::Sender<Tally>,
}

/// The sets of guardians have a bit for each.
#[derive(Clone, Copy, Debug)]
struct Tally {
    committee: Committee,
    /// Those who have called this very batch valid.
    attested: u32,
    /// Those who have called its lane valid up to this batch, or beyond it.
    vouched: u32,
    /// Those who have reported its place in the lane, or a later one.
    passed: u32,
    /// The spares before us, if the author has made us one.
    spares_ahead: Option<u32>,
    /// Whether we act as the last spare, until a vote waits for the batch.
    is_deferred: bool,
    /// Whether our vote on a block waits for the batch.
    is_awaited: bool,
    /// Whether the batch cannot wait for others at all.
    is_urgent: bool,
    /// Whether our validator has taken the others' word.
    is_skipped: bool,
}

/// Decides when a spare verifies a batch in place of a verifier that is late.
///
/// Where all are short of cores, all verifiers are late, and standing in would make it worse. So a
/// verifier is late only in comparison with the first f, who are as many as cheats cannot hold back.
struct StandIn {
    came: SystemTime,
    /// How much longer than usual our own verdicts take.
    slowness: Duration,
    /// When f guardians had attested the batch, besides its author.
    compared_from: Option<SystemTime>,
}

impl Attesters {
    /// Only `author` so far, who has named all but `spares` to verify the batch.
    pub(crate) fn new(committee: Committee, author: u8, spares: &Spares, me: u8) -> Self {
        let tally = Tally {
            committee,
            attested: 1 << author,
            vouched: 0,
            passed: 0,
            spares_ahead: spares.ahead_of(me, committee),
            is_deferred: false,
            is_awaited: false,
            is_urgent: false,
            is_skipped: false,
        };
        Self { tally: watch::Sender::new(tally) }
    }

    /// Lets all others go before us, until a vote waits for the batch or it is urgent.
    pub fn defer(&self) {
        self.tally.send_modify(|tally| tally.is_deferred = true);
    }

    /// Waits until it is for us to check the batch: at once if its author has named us, and otherwise
    /// when a verifier is late. Returns whether we stand in.
    ///
    /// `slowness` is how much longer our own verdicts take than with idle cores.
    pub async fn turn(&self, clock: &impl Clock, slowness: Duration) -> bool {
        let mut stand_in = StandIn { came: clock.current(), slowness, compared_from: None };
        let mut changes = self.tally.subscribe();
        loop {
            let tally = *changes.borrow_and_update();
            let Some(due) = stand_in.due(&tally, clock.current()) else { return false };
            select! {
                () = clock.sleep_until(due) => return true,
                _ = changes.changed() => {},
            }
        }
    }

    /// Says that the validator's verdict will be the others' word, so that we do not attest the batch.
    pub fn skip(&self) {
        self.tally.send_if_modified(|tally| {
            tally.is_skipped = true;
            false
        });
    }

    /// Whether the batch is known to be valid.
    pub fn are_enough(&self) -> bool {
        self.tally.borrow().lacking() == 0
    }

    /// Waits until it is.
    pub async fn enough(&self) {
        let mut tally = self.tally.subscribe();
        tally.wait_for(|tally| tally.lacking() == 0).await.expect("we hold the sender");
    }

    pub(crate) fn is_skipped(&self) -> bool {
        self.tally.borrow().is_skipped
    }

    /// How many have called the batch valid, or reported a later one of its lane.
    pub(crate) fn holders(&self) -> usize {
        let tally = self.tally.borrow();
        (tally.attesters() | tally.passed).count_ones() as usize
    }

    /// Notes that `guardian` has found this batch valid.
    pub(crate) fn attest(&self, guardian: u8) {
        self.tally.send_if_modified(|tally| insert(&mut tally.attested, guardian));
    }

    /// Notes that `peer` has found the lane valid this far. Returns whether that is news.
    pub(crate) fn vouch(&self, peer: u8) -> bool {
        let mut is_news = false;
        self.tally.send_if_modified(|tally| {
            is_news = insert(&mut tally.vouched, peer);
            is_news && tally.attested & 1 << peer == 0
        });
        is_news
    }

    /// Notes that `peer` has reported this batch's place or a later one. Returns whether that is news.
    pub(crate) fn pass(&self, peer: u8) -> bool {
        let mut is_news = false;
        self.tally.send_if_modified(|tally| {
            is_news = insert(&mut tally.passed, peer);
            false
        });
        is_news
    }

    /// Notes that a vote waits for the batch.
    pub(crate) fn press(&self) {
        self.tally.send_if_modified(|tally| !std::mem::replace(&mut tally.is_awaited, true));
    }

    /// Has us check the batch at once.
    pub(crate) fn hurry(&self) {
        self.tally.send_if_modified(|tally| !std::mem::replace(&mut tally.is_urgent, true));
    }
}

impl Tally {
    fn attesters(&self) -> u32 {
        self.attested | self.vouched
    }

    fn lacking(&self) -> usize {
        self.committee.quorum().saturating_sub(self.attesters().count_ones() as usize)
    }

    /// How many spares may yet attest before us. `None` if we are to check the batch at once.
    fn place(&self) -> Option<usize> {
        if self.is_urgent {
            None
        } else if self.is_deferred && !self.is_awaited {
            Some(usize::MAX)
        } else {
            self.spares_ahead.map(|ahead| (ahead & !self.attesters()).count_ones() as usize)
        }
    }
}

impl StandIn {
    /// When to stand in, unless the tally changes before. `None` if we are no spare.
    fn due(&mut self, tally: &Tally, now: SystemTime) -> Option<SystemTime> {
        let place = tally.place()?;
        if tally.attesters().count_ones() as usize > tally.committee.faults() {
            self.compared_from.get_or_insert(now);
        }
        let late = self.compared_from.map(|from| {
            let usual = elapsed(self.came, from);
            let patience = (2 * usual).max(STAND_IN_DELAY_MIN + self.slowness);
            // As many spares go first as attestations are lacking. They may be silent too.
            let for_spares =
                if place < tally.lacking() { Duration::ZERO } else { usual + self.slowness };
            from + patience.min(STAND_IN_DELAY_MAX) + for_spares.min(STAND_IN_DELAY_MAX)
        });
        // Cheats may have attested to the leader alone. It would be blamed for a vote that is late.
        let vote_wait = VOTE_WAIT + self.slowness.min(VOTE_WAIT);
        let voting = tally.is_awaited.then_some(self.came + vote_wait);
        // The verifiers may lack the batch, or have found it forged.
        let unattested = self.came + STAND_IN_DELAY_MAX + self.slowness * SLOWNESS_TIMES;
        voting.into_iter().chain([late.unwrap_or(unattested)]).min()
    }
}

/// Returns whether `guardian` was not in the set before.
fn insert(set: &mut u32, guardian: u8) -> bool {
    std::mem::replace(set, *set | 1 << guardian) != *set
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use futures::FutureExt as _;

    use super::*;

    /// A batch of guardian 0, which has named guardians 1 to 4, as guardian `me` has it.
    struct Seen(Attesters, StandIn);

    impl Seen {
        fn by(me: u8, slowness_ms: u64) -> Self {
            let attesters = Attesters::new(Committee::of(7), 0, &Spares(vec![6, 5]), me);
            let slowness = Duration::from_millis(slowness_ms);
            Self(attesters, StandIn { came: UNIX_EPOCH, slowness, compared_from: None })
        }

        /// The ms at which we stand in, once `peers` have attested at `ms`.
        fn after(&mut self, ms: u64, peers: &[u8]) -> Option<u128> {
            peers.iter().for_each(|peer| self.0.attest(*peer));
            let due = self.1.due(&self.0.tally.borrow(), UNIX_EPOCH + Duration::from_millis(ms));
            due.map(|due| elapsed(UNIX_EPOCH, due).as_millis())
        }
    }

    #[test]
    fn fewer_than_t_are_not_enough_however_often_they_say_so() {
        let Seen(attesters, _) = Seen::by(6, 0);
        assert_eq!([1, 2, 1, 3].map(|peer| attesters.vouch(peer)), [true, true, false, true]);
        (0..4).for_each(|peer| attesters.attest(peer));
        assert!((0..7).all(|peer| attesters.pass(peer)));
        assert!(!attesters.are_enough() && attesters.enough().now_or_never().is_none());
        attesters.attest(5);
        assert!(attesters.are_enough() && attesters.enough().now_or_never().is_some());
    }

    /// Otherwise the walk down the lane would stop here, and miss the batches that it has not verified.
    #[test]
    fn a_tip_is_news_from_a_peer_that_has_attested_only_this_batch() {
        let Seen(attesters, _) = Seen::by(6, 0);
        attesters.attest(1);
        assert!(attesters.vouch(1));
    }

    #[test]
    fn the_named_verify_at_once_and_an_author_can_excuse_no_more_than_f() {
        assert_eq!([1, 4].map(|me| Seen::by(me, 0).after(0, &[])), [None; 2]);
        let excused = |me| Spares(vec![200, 1, 2, 3]).ahead_of(me, Committee::of(7)).is_some();
        assert_eq!([1, 2, 3].map(excused), [true, false, false]);
    }

    #[test]
    fn a_spare_waits_for_the_rest_twice_as_long_as_the_first_two_took_within_bounds() {
        for (second_ms, due_ms) in [(5, 105), (60, 180), (250, 550)] {
            let mut spare = Seen::by(6, 0);
            assert_eq!(spare.after(1, &[1]), Some(300));
            assert_eq!(spare.after(second_ms, &[2]), Some(due_ms));
            assert_eq!(spare.after(second_ms + 50, &[3]), Some(due_ms));
        }
    }

    #[test]
    fn cheats_that_attest_at_once_do_not_hurry_a_spare_that_is_short_of_cores() {
        assert_eq!(Seen::by(6, 150).after(0, &[1, 2]), Some(250));
    }

    #[test]
    fn a_batch_that_nobody_attests_is_verified_by_all_and_later_where_cores_are_short() {
        assert_eq!([0, 200].map(|ms| Seen::by(5, ms).after(0, &[])), [Some(300), Some(900)]);
    }

    #[test]
    fn only_as_many_stand_in_as_are_lacking_until_those_are_late_too() {
        let mut second = Seen::by(5, 0);
        assert_eq!(second.after(60, &[1, 2]), Some(180));
        assert_eq!(second.after(70, &[3]), Some(240));
        let mut second = Seen::by(5, 0);
        second.after(60, &[1, 2]);
        assert_eq!(second.after(70, &[6]), Some(180));
    }

    #[test]
    fn a_vote_waits_a_bounded_time_whatever_the_author_and_the_named_do() {
        for (slowness_ms, due_ms) in [(0, 150), (5000, 300)] {
            let mut spare = Seen::by(5, slowness_ms);
            spare.0.press();
            assert_eq!(spare.after(90, &[]), Some(due_ms));
        }
    }

    #[test]
    fn a_deferred_verifier_is_the_last_spare_until_a_vote_waits_or_the_batch_is_urgent() {
        for end in [Attesters::press, Attesters::hurry] {
            let mut named = Seen::by(1, 0);
            named.0.defer();
            assert_eq!(named.after(60, &[2, 3]), Some(240));
            end(&named.0);
            assert_eq!(named.after(70, &[]), None);
        }
    }
}
