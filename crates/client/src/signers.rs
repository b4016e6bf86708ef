//! Which guardians are asked for their shares of a request.
//!
//! It takes t shares, so only t guardians are asked: the one that is handed the request and the next
//! in the roster, which verify its lane anyway. The others are *spares*. They are asked when a share is
//! late or wrong, and from the start in the place of a guardian that is away, convicted or always late.
//!
//! Leaving a guardian out is dear: until all gateways do, both it and its spare verify its lanes. So it
//! takes lateness that lasts, and a passing shortage of cores is left to [`balance`](crate::balance).
//! A slow guardian is prompt as soon as it is left out. So one that keeps relapsing *rests* ever
//! longer, as in route flap damping (RFC 2439), for as long as the others have room for its work.
//!
//! A few requests go to all guardians. Those show when a late one has recovered, and only a share
//! beyond t names two liars whose errors cancel. So a client that is not busy always asks them all.

use std::time::{Duration, SystemTime};

use harbormint_protocol::GuardianId;
use harbormint_transport::{TokenBucket, fair::Size};

use crate::{
    limits::{
        ASK_ALL_BURST, ASK_ALL_INTERVAL, GRACE_MAX, GRACE_MIN, IDLE_QUEUE_DELAY,
        LAG_MEMORY_REVIEWS, RELAPSE_TIME, SIGNER_REST_MAX, SIGNER_REST_QUEUE_DELAY,
    },
    pace::since,
    sessions::Set,
};

pub struct Signers {
    t: usize,
    lags: Vec<Lag>,
    grace: Duration,
    late: Set,
    asked_of_all: TokenBucket,
}

/// The time from a request's decision to one guardian's shares.
#[derive(Clone, Default)]
struct Lag {
    /// A moving average over reviews, and not over shares: one block brings hundreds that are all alike.
    usual: Duration,
    /// The same as a part of the grace of its time, which shrinks as soon as a queue has gone.
    part_of_grace: f64,
    /// How many reviews those averages cover.
    reviews: u32,
    /// The sum and the number of those since the last review.
    recent: (Duration, u32),
    /// How much longer the guardian is left out, however prompt it is.
    rest: Duration,
    /// What that will be when it is next late. Prompt service shortens it.
    next_rest: Duration,
}

impl Signers {
    pub fn new(n: usize, t: usize) -> Self {
        let (lags, asked_of_all) = (vec![Lag::default(); n], TokenBucket::default());
        Self { t, lags, grace: GRACE_MIN, late: Set::default(), asked_of_all }
    }

    /// Whether a request that begins now is one of the few that go to all.
    pub fn asks_all(&mut self, now: SystemTime) -> bool {
        let size =
            Size { per_second: Duration::from_secs(1), burst: ASK_ALL_INTERVAL * ASK_ALL_BURST };
        let now = since(SystemTime::UNIX_EPOCH, now);
        let is_due = self.asked_of_all.wait(size, ASK_ALL_INTERVAL, now).is_zero();
        if is_due {
            self.asked_of_all.take(size, ASK_ALL_INTERVAL, now);
        }
        is_due
    }

    /// `asked`, and as many of those after `first` as it takes to have t that can be counted on.
    /// `None` if there are too few.
    pub fn top_up(
        &self,
        mut asked: Set,
        first: GuardianId,
        connected: Set,
        banned: Set,
    ) -> Option<Set> {
        let sound = connected.without(banned);
        let prompt = sound.without(self.late);
        // A signer that has become late since it was asked is still ahead of one that is asked now.
        let counted = if asked.len() >= self.t { sound } else { prompt };
        // Where one has lied, a second may, and a wrong share would cost its whole batch a round trip.
        let wanted = self.t + usize::from(!banned.is_empty());
        let lacking = wanted.saturating_sub(asked.among(counted).len());
        let spares = prompt.without(asked);
        let (after, before) = (|it: &_| *it >= first, |it: &_| *it < first);
        let in_turn = spares.iter().filter(after).chain(spares.iter().filter(before));
        in_turn.take(lacking).for_each(|guardian| _ = asked.insert(guardian));
        (asked.among(counted).len() >= self.t).then_some(asked)
    }

    /// The guardians whose shares usually come after the grace. They are far away, or short of cores.
    pub fn late(&self) -> Set {
        self.late
    }

    /// How long after a request's decision the spares are asked.
    pub fn grace(&self) -> Duration {
        self.grace
    }

    /// `guardian`'s shares came this long after f+1 had stated the acceptance.
    pub fn timed(&mut self, guardian: GuardianId, lag: Duration) {
        let (sum, count) = &mut self.lags[guardian.index()].recent;
        *sum += lag.min(self.grace * 2);
        *count += 1;
    }

    /// `guardian`'s shares have not come within the grace, and may never.
    pub fn missed(&mut self, guardian: GuardianId) {
        self.timed(guardian, Duration::MAX);
    }

    /// The grace follows the t-th quickest guardian, so f cheats cannot stretch it. When all are slow, or have a `queue_delay`,
    /// it grows, and lateness breeds no work. The `sound` guardians are those that are connected and not banned.
    pub fn review(&mut self, elapsed: Duration, queue_delay: Duration, sound: Set) {
        self.lags.iter_mut().for_each(|lag| lag.review(self.grace));
        let mut lags = Vec::from_iter(self.lags.iter().map(|lag| lag.usual));
        let lag = *lags.select_nth_unstable(self.t - 1).1;
        let queued = queue_delay.saturating_sub(IDLE_QUEUE_DELAY);
        self.grace = GRACE_MAX.min(GRACE_MIN + (lag + queued) * 2);
        let is_short = sound.without(self.late).len() < self.t;
        let haste = 1.0 + queued.div_duration_f64(SIGNER_REST_QUEUE_DELAY);
        let rested = if is_short { Duration::MAX } else { elapsed.mul_f64(haste) };
        let numbered = (0..).map(GuardianId).zip(&mut self.lags);
        let late = |(it, lag): (_, &mut Lag)| {
            lag.judge(self.late.contains(it), elapsed, rested).then_some(it)
        };
        self.late = numbered.filter_map(late).collect();
    }
}

impl Lag {
    /// Whether the guardian is left out, after a time `elapsed` that counts as `rested`.
    fn judge(&mut self, was_late: bool, elapsed: Duration, rested: Duration) -> bool {
        if was_late {
            self.rest = self.rest.saturating_sub(rested);
            // Each change makes others verify its lanes, so it returns only when it is well in time.
            return self.part_of_grace > 0.5 || !self.rest.is_zero();
        }
        self.next_rest = self.next_rest.saturating_sub(elapsed);
        let is_late = self.part_of_grace > 1.0;
        if is_late {
            self.rest = self.next_rest;
            self.next_rest = SIGNER_REST_MAX.min(self.rest * 2 + RELAPSE_TIME);
        }
        is_late
    }

    fn review(&mut self, grace: Duration) {
        let (sum, count) = std::mem::take(&mut self.recent);
        let Some(mean) = sum.checked_div(count) else { return };
        self.reviews = LAG_MEMORY_REVIEWS.min(self.reviews + 1);
        self.usual = (self.usual * (self.reviews - 1) + mean) / self.reviews;
        self.part_of_grace +=
            (mean.div_duration_f64(grace) - self.part_of_grace) / f64::from(self.reviews);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::SWEEP_INTERVAL;

    fn set(guardians: impl IntoIterator<Item = u8>) -> Set {
        guardians.into_iter().map(GuardianId).collect()
    }

    /// Guardian 1's shares have long taken `lag`, while work queued for `queue_delay`.
    fn settled(lag: Duration, queue_delay: Duration) -> Signers {
        let mut signers = Signers::new(7, 5);
        signers.review(SWEEP_INTERVAL, queue_delay, set(0..7));
        for _ in 0..LAG_MEMORY_REVIEWS {
            signers.timed(GuardianId(1), lag);
            signers.review(SWEEP_INTERVAL, queue_delay, set(0..7));
        }
        signers
    }

    /// Guardian 1 has been prompt, and then misses all the requests of so many blocks.
    fn after_missed_blocks(blocks: u32) -> Signers {
        let mut signers = settled(Duration::ZERO, Duration::ZERO);
        for _ in 0..blocks {
            (0..1000).for_each(|_| signers.missed(GuardianId(1)));
            signers.review(SWEEP_INTERVAL, Duration::ZERO, set(0..7));
        }
        signers
    }

    #[test]
    fn a_guardian_is_left_out_for_lateness_that_lasts_and_not_for_a_few_large_blocks() {
        assert!(after_missed_blocks(LAG_MEMORY_REVIEWS / 2).late().is_empty());
        assert!(after_missed_blocks(LAG_MEMORY_REVIEWS).late() == set([1]));
    }

    /// Guardian 1 is late whenever it is in use. In how many sweeps of five minutes is it so?
    fn sweeps_missed(queue_delay: Duration, sound: Set) -> usize {
        let mut signers = settled(Duration::ZERO, Duration::ZERO);
        let misses = |_: &_| {
            let is_used = signers.late().is_empty();
            signers.timed(GuardianId(1), if is_used { Duration::MAX } else { Duration::ZERO });
            signers.review(SWEEP_INTERVAL, queue_delay, sound);
            is_used
        };
        (0..12_000).filter(misses).count()
    }

    #[test]
    fn a_guardian_that_keeps_relapsing_is_seldom_tried_unless_it_is_needed() {
        assert!((30..120).contains(&sweeps_missed(Duration::ZERO, set(0..7))));
        assert!(sweeps_missed(GRACE_MAX / 4, set(0..7)) > 2_000);
        assert!(sweeps_missed(Duration::ZERO, set(0..5)) > 2_000);
    }

    #[test]
    fn a_guardian_that_was_late_once_returns_without_a_rest() {
        let mut signers = after_missed_blocks(LAG_MEMORY_REVIEWS);
        for _ in 0..2 * LAG_MEMORY_REVIEWS {
            signers.timed(GuardianId(1), Duration::ZERO);
            signers.review(SWEEP_INTERVAL, Duration::ZERO, set(0..7));
        }
        assert!(signers.late().is_empty());
    }

    #[test]
    fn shares_that_came_within_a_long_grace_are_not_late_once_the_queue_has_gone() {
        let mut signers = settled(GRACE_MAX / 2, GRACE_MAX);
        signers.review(SWEEP_INTERVAL, Duration::ZERO, set(0..7));
        assert_eq!(signers.grace(), GRACE_MIN);
        assert!(signers.late().is_empty());
    }

    #[test]
    fn a_waiting_request_replaces_a_signer_that_is_gone_but_not_one_that_has_become_late() {
        let signers = after_missed_blocks(LAG_MEMORY_REVIEWS);
        let top_up = |asked, connected| signers.top_up(asked, GuardianId(0), connected, set([]));
        assert!(top_up(set([0]), set(0..7)) == Some(set([0, 2, 3, 4, 5])));
        assert!(top_up(set(0..5), set(0..7)) == Some(set(0..5)));
        assert!(top_up(set(0..5), set(0..7).without(set([2]))) == Some(set(0..6)));
        assert!(top_up(set(0..5), set(0..4)).is_none());
    }
}
