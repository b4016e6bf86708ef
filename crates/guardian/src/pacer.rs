//! Spaces out our lane's batches while the links are the limit.
//!
//! An overloaded mint lets requests in as others end, so they come in waves. Each wave, sent to every
//! peer at once, overflows the link's queue, and the link then idles while the lost packets are resent.
//! So the lane goes only a little faster than it has of late, as in BBR (Cardwell and others, 2016).
//!
//! A peer that is short of cores acknowledges late, and so looks like a full link. It needs the
//! hints that a paced lane leaves out. So a guardian paces only while its own cores are mostly idle.
//! With many workers they are idle at any rate, so a lane that is fast is not paced either.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::limits::{
    CORES_BUSY_PERIOD, FULL_LINKS_MEMORY, LANE_BATCH_BYTES_TARGET, LANE_GAP, PACE_BYTES_PER_S_MAX,
    PACE_BYTES_PER_S_MIN, PACE_DOUBLING, PACE_GAIN, PACED_CORES_BUSY_PARTS, PACED_LANE_GAP,
    SLOW_START_MAX,
};

pub(crate) struct Pacer {
    /// A mean over about a second, as of `sent_at`.
    bytes_per_s: f64,
    sent_at: SystemTime,
    /// While we pace, when the links last had a queue.
    full_at: Option<SystemTime>,
    /// While we do not, when they first seemed full.
    warned_at: Option<SystemTime>,
    /// Since when the lane has been faster than the least pace, if it is now.
    warm_since: Option<SystemTime>,
    /// What each entry of the last batch had to wait for the one before.
    entry_time: Duration,
    /// When the cores were last sampled, and for how long they had been busy by then.
    cores_sample: (SystemTime, Duration),
    are_cores_busy: bool,
}

/// What ordering says of our lane's links.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Links {
    Free,
    Queueing,
    Full,
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            bytes_per_s: 0.0,
            sent_at: UNIX_EPOCH,
            full_at: None,
            warned_at: None,
            warm_since: None,
            entry_time: Duration::ZERO,
            cores_sample: (UNIX_EPOCH, Duration::ZERO),
            are_cores_busy: false,
        }
    }

    /// Now and then asks `busy_total` how long so many `cores` have worked since the start.
    pub fn sample_cores(
        &mut self,
        busy_total: impl FnOnce() -> Duration,
        cores: usize,
        now: SystemTime,
    ) {
        let (since, before) = self.cores_sample;
        let passed = now.duration_since(since).unwrap_or_default();
        if passed >= CORES_BUSY_PERIOD {
            self.cores_sample = (now, busy_total());
            let busy = self.cores_sample.1.saturating_sub(before);
            self.are_cores_busy = busy > passed * cores as u32 / PACED_CORES_BUSY_PARTS;
        }
    }

    pub fn observe(&mut self, links: Links, now: SystemTime) {
        if self.are_cores_busy || self.bytes_per_s > PACE_BYTES_PER_S_MAX {
            (self.full_at, self.warned_at) = (None, None);
            return;
        }
        self.full_at.take_if(|at| *at + FULL_LINKS_MEMORY <= now);
        self.warned_at.take_if(|at| *at + FULL_LINKS_MEMORY <= now);
        self.warm_since =
            (self.bytes_per_s > PACE_BYTES_PER_S_MIN).then(|| self.warm_since.unwrap_or(now));
        // Links that were nearly idle look full while the transport speeds up, so they get time for that.
        let is_warm = self.warm_since.is_some_and(|since| since + 2 * SLOW_START_MAX <= now);
        let stay_full = links == Links::Full
            && (is_warm || *self.warned_at.get_or_insert(now) + SLOW_START_MAX <= now);
        if stay_full || (links != Links::Free && self.is_pacing()) {
            self.full_at = Some(now);
        }
    }

    pub fn is_pacing(&self) -> bool {
        self.full_at.is_some()
    }

    /// The least time between two batches that are not full. Each takes the link for its header.
    pub fn gap(&self) -> Duration {
        if self.is_pacing() { PACED_LANE_GAP } else { LANE_GAP }
    }

    /// The size of a full batch.
    pub fn batch_bytes(&self) -> usize {
        LANE_BATCH_BYTES_TARGET.min((self.pace() * PACED_LANE_GAP.as_secs_f64()) as usize)
    }

    /// Notes a batch, and returns when the next may follow.
    pub fn sent(&mut self, entries: usize, bytes: usize, now: SystemTime) -> SystemTime {
        let passed = now.duration_since(self.sent_at).unwrap_or_default();
        self.bytes_per_s = self.bytes_per_s * (-passed.as_secs_f64()).exp() + bytes as f64;
        self.sent_at = now;
        let time = Duration::from_secs_f64(bytes as f64 / self.pace());
        self.entry_time = time / entries as u32;
        // A timer would overshoot a shorter wait by too much.
        if time < LANE_GAP { now } else { now + time }
    }

    /// How long the last of so many entries will wait.
    pub fn wait(&self, entries: usize) -> Duration {
        self.entry_time * entries as u32
    }

    /// In bytes a second. Links that have stopped queueing may have much more room, so the gain grows.
    fn pace(&self) -> f64 {
        let Some(full_at) = self.full_at else { return f64::INFINITY };
        let calm = self.sent_at.duration_since(full_at).unwrap_or_default();
        let gain = PACE_GAIN * calm.div_duration_f64(PACE_DOUBLING).exp2();
        self.bytes_per_s.max(PACE_BYTES_PER_S_MIN) * gain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends full batches for so many milliseconds, as fast as it is let, but 10 MB a second at most.
    /// Returns the bytes.
    fn send((pacer, now): &mut (Pacer, SystemTime), links: Links, ms: u64) -> usize {
        let (end, mut sent) = (*now + Duration::from_millis(ms), 0);
        while *now < end {
            pacer.observe(links, *now);
            let bytes = pacer.batch_bytes();
            *now = pacer.sent(1, bytes, *now).max(*now + Duration::from_nanos(100) * bytes as u32);
            sent += bytes;
        }
        sent
    }

    #[test]
    fn only_full_links_slow_a_lane_and_it_is_soon_fast_again() {
        assert!(send(&mut (Pacer::new(), UNIX_EPOCH), Links::Queueing, 100) >= 1_000_000);

        assert!(send(&mut (Pacer::new(), UNIX_EPOCH), Links::Full, 1900) >= 19_000_000);

        let lane = &mut (Pacer::new(), UNIX_EPOCH + SLOW_START_MAX);
        lane.0.observe(Links::Full, UNIX_EPOCH);
        assert!(send(lane, Links::Full, 100) < 40_000);
        assert!(send(lane, Links::Queueing, 1000) < 400_000);
        assert!(lane.0.wait(10) > 9 * PACED_LANE_GAP);
        send(lane, Links::Free, 3000);
        assert!(send(lane, Links::Free, 100) >= 1_000_000);
        send(lane, Links::Free, FULL_LINKS_MEMORY.as_millis() as u64);
        assert!(!lane.0.is_pacing() && lane.0.wait(10).is_zero());
    }

    #[test]
    fn a_fast_lane_is_not_paced_although_the_cores_are_idle() {
        let lane = &mut (Pacer::new(), UNIX_EPOCH);
        assert!(send(lane, Links::Full, 5000) >= 50_000_000);
        assert!(!lane.0.is_pacing());
    }

    #[test]
    fn a_lane_is_paced_only_while_the_cores_are_mostly_idle() {
        let (lane, mut busy_total) = (&mut (Pacer::new(), UNIX_EPOCH), Duration::ZERO);
        let paces = [1, 4, 4, 1].map(|busy_cores| {
            busy_total += busy_cores * Duration::from_secs(3);
            lane.0.sample_cores(|| busy_total, 8, lane.1);
            for _ in 0..3 {
                lane.0.observe(Links::Full, lane.1);
                lane.1 += Duration::from_secs(1);
            }
            lane.0.is_pacing()
        });
        assert_eq!(paces, [true, false, false, true]);
    }

    #[test]
    fn only_a_lane_that_has_long_been_busy_is_paced_at_the_first_sign() {
        let is_paced = |(batch_bytes, batches)| {
            let (mut pacer, mut now) = (Pacer::new(), UNIX_EPOCH);
            for _ in 0..batches {
                pacer.observe(Links::Free, now);
                now = pacer.sent(1, batch_bytes, now) + Duration::from_millis(10);
            }
            pacer.observe(Links::Full, now);
            pacer.is_pacing()
        };
        assert_eq!([(4_000, 600), (4_000, 300), (1_000, 600)].map(is_paced), [true, false, false]);
    }
}
