//! Doubles the timeouts while nothing is ordered, and halves them when they are more than ample.
//!
//! Cheats that lead can have heartbeats finalized by the quickest, while honest leaders need a slow
//! guardian. So a term ends a stall only once it has ordered what earlier terms left waiting.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use crate::{
    elapsed,
    limits::{MAILBOX_MESSAGES_MAX, TIMEOUT_DOUBLINGS_MAX, VIEW_TIMEOUTS},
    votes::term_of,
};

/// Timeouts double after this many have passed with no finalization: enough for two dead leaders.
const STALL_TIMEOUTS: u32 = 4;
/// Timeouts halve after this many finalizations in a row that would have met the shorter ones.
const CALM_FINALIZATIONS: u32 = 8;

/// How far slow disks alone may raise the timeouts.
const LAG_DOUBLINGS_MAX: u32 = 2;

/// The same for full links,
const LINK_DOUBLINGS_MAX: u32 = 4;
/// where a timeout is at least this many times the backlog.
const BACKLOG_HOPS: u32 = 6;

pub(crate) struct Timeouts {
    base: Duration,
    doublings: u32,
    /// Those of them that are not due to a slow disk.
    stall_doublings: u32,
    stalled: Duration,
    /// The part of that which earlier terms have left.
    inherited: Duration,
    last_tick: SystemTime,
    /// When time last counted towards a stall, or something was finalized.
    counted: SystemTime,
    calm: u32,
    /// When we saw each view's proposal.
    proposed: BTreeMap<u64, SystemTime>,
}

impl Timeouts {
    pub fn new(base: Duration, now: SystemTime) -> Self {
        let (stalled, proposed) = (Duration::ZERO, BTreeMap::new());
        let (last_tick, counted) = (now, now);
        Self {
            base,
            doublings: 0,
            stall_doublings: 0,
            stalled,
            inherited: stalled,
            last_tick,
            counted,
            calm: 0,
            proposed,
        }
    }

    pub fn slowdown(&self) -> u32 {
        1 << self.doublings
    }

    /// The slowdown for what does not wait for a disk.
    pub fn network_slowdown(&self) -> u32 {
        1 << self.stall_doublings
    }

    /// The leader timeout now in force. All others are multiples of it.
    pub fn leader(&self) -> Duration {
        self.base * self.slowdown()
    }

    /// After this long, something is asked for again. It grows only as far as full links call for,
    /// since a late answer is still taken, and a stall may be waiting for one that was lost.
    pub fn fetch(&self) -> Duration {
        self.base * (1 << self.doublings.min(LINK_DOUBLINGS_MAX))
    }

    /// For how long no time has counted towards a stall.
    pub fn uncounted(&self, now: SystemTime) -> Duration {
        elapsed(self.counted, now)
    }

    /// Notes that a quorum has been heard in that time, though never at once. Links that deliver in
    /// bursts need longer timeouts too. But it may have been an outage, so one timeout counts at most.
    pub fn heard_by_turns(&mut self, now: SystemTime) {
        self.stalled += self.uncounted(now).min(self.leader());
        self.counted = now;
    }

    /// Time without a quorum does not count. No timeout would help, and a long one would slow the
    /// return to service.
    pub fn tick(&mut self, quorum_is_up: bool, slow_view: Duration, now: SystemTime) {
        let passed = elapsed(std::mem::replace(&mut self.last_tick, now), now);
        if quorum_is_up {
            self.stalled += passed.min(self.base);
            self.counted = now;
        }
        if self.stalled > self.leader() * STALL_TIMEOUTS && self.doublings < TIMEOUT_DOUBLINGS_MAX {
            self.doublings += 1;
            self.stall_doublings = self.doublings;
            self.calm = 0;
        }
        // A slow disk ends terms early without ever stalling us for long.
        let fits = |doublings: &u32| self.base * (1 << doublings) >= slow_view;
        let least = (0..LAG_DOUBLINGS_MAX).find(fits).unwrap_or(LAG_DOUBLINGS_MAX);
        self.doublings = self.doublings.max(least);
    }

    /// Notes that the engine's clock has stood still until `now`.
    pub fn rest(&mut self, now: SystemTime) {
        (self.last_tick, self.counted) = (now, now);
        self.proposed.values_mut().for_each(|since| *since = now);
    }

    /// A view takes several hops, and on full links each may queue for as long as a push does.
    pub fn fit_links(&mut self, backlog: Duration) {
        let fits = |doublings: &u32| self.base * (1 << doublings) >= backlog * BACKLOG_HOPS;
        let least = (0..LINK_DOUBLINGS_MAX).find(fits).unwrap_or(LINK_DOUBLINGS_MAX);
        if least > 0 && least >= self.stall_doublings {
            (self.doublings, self.stall_doublings) = (self.doublings.max(least), least);
            self.calm = 0;
        }
    }

    pub fn proposed(&mut self, view: u64, now: SystemTime) {
        self.proposed.entry(view).or_insert(now);
        if self.proposed.len() > MAILBOX_MESSAGES_MAX {
            self.proposed.pop_first();
        }
    }

    /// For how long the oldest proposal of `term` that is not final has been under way.
    pub fn longest_under_way(&self, term: u64, now: SystemTime) -> Duration {
        let oldest = self.proposed.iter().find(|(view, _)| term_of(**view) == term);
        oldest.map_or(Duration::ZERO, |(_, since)| elapsed(*since, now))
    }

    /// A term that ends with a proposal long under way was lost to a slow voter, and the next would be.
    pub fn end_term(&mut self, term: u64, now: SystemTime) {
        self.inherited = self.stalled;
        if self.longest_under_way(term, now) > self.leader() * VIEW_TIMEOUTS
            && self.doublings < LAG_DOUBLINGS_MAX
        {
            self.doublings += 1;
            self.calm = 0;
        }
    }

    /// Notes a finalization, which `is_idle` if batches of earlier terms are still waiting.
    ///
    /// A quorum's disks take `view_cost` for each view. A leader waits at most half a timeout between
    /// proposals, so shorter timeouts that do not fit that would build a queue, and cost the term.
    pub fn finalized(&mut self, view: u64, is_idle: bool, view_cost: Duration, now: SystemTime) {
        if !is_idle {
            self.inherited = Duration::ZERO;
        }
        (self.stalled, self.counted) = (self.inherited, now);
        let proposed = self.proposed.get(&view).copied().filter(|_| !is_idle);
        self.proposed = self.proposed.split_off(&(view + 1));
        let Some(proposed) = proposed else { return };
        let halved = self.leader() / 2;
        let fits_disks = view_cost <= halved / 2 || self.doublings > LAG_DOUBLINGS_MAX;
        self.calm = if elapsed(proposed, now) < halved && fits_disks { self.calm + 1 } else { 0 };
        if self.calm == CALM_FINALIZATIONS {
            self.calm = 0;
            self.doublings = self.doublings.saturating_sub(1);
            self.stall_doublings = self.stall_doublings.saturating_sub(1);
        }
    }
}
