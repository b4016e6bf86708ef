//! Flow control for our own lane: it is bounded in time, by what the links have lately carried.
//!
//! Each report acknowledges the last batch that its sender was pushed. A push that stays
//! unacknowledged for longer than the path's shortest round trip is waiting in a queue. That excess
//! is the *queueing delay*, as in TCP Vegas (Brakmo and Peterson, 1995). The *backlog* is that of the
//! quickest peers that make a quorum with us, so f cheats cannot raise it above an honest peer's.
//!
//! There are two windows. Neither applies until a link has shown a queue.
//!
//! | window | opened by | applies once | bounds a batch's wait to |
//! |---|---|---|---|
//! | `spreading` | a quorum's acknowledgements | there is a backlog | a round trip and [`BACKLOG_TARGET`] |
//! | `ordering` | commits | a peer is late, and so is a commit | three round trips and [`COMMIT_TARGET`] |
//!
//! The first is not enough, since a block needs one quorum that holds *every* lane, and each lane's
//! quickest peers may be different ones. The second is not enough, since it is slow to act.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use harbormint_crypto::Committee;

use super::peers::nth_greatest;
use crate::{
    elapsed,
    limits::{
        BACKLOG_NOISE, BACKLOG_TARGET, COMMIT_TARGET, FLOW_MEMORY, LANE_FLIGHT_BYTES_MIN,
        ROUND_TRIP_MEMORY, UNACKNOWLEDGED_PUSHES_MAX, VIEWS_UNDER_WAY,
    },
    wire::Ack,
};

/// A rate is measured over so many times what a batch may wait, since progress comes in clumps.
const RATE_HORIZONS: u32 = 4;

pub(super) struct Flow {
    /// For each guardian. Our own is never heard.
    links: Vec<Link>,
    /// The size of all our batches so far.
    pushed_bytes: u64,
    /// The backlog at the last few ticks.
    backlogs: [Duration; 3],
    spreading: Window,
    ordering: Window,
}

#[derive(Clone)]
struct Link {
    unacknowledged: VecDeque<Push>,
    acknowledged_bytes: u64,
    last_ack: SystemTime,
    last_report: SystemTime,
    /// When its last long silence ended.
    heard_since: SystemTime,
    /// The shortest round trips of this period and of the one before, and when this one began.
    shortest: ([Duration; 2], SystemTime),
    queueing: Duration,
}

#[derive(Clone, Copy)]
struct Push {
    ack: Ack,
    at: SystemTime,
    /// [`Flow::pushed_bytes`], with this one.
    end: u64,
}

/// Lets as many bytes be under way as have lately been done with in a given time.
#[derive(Default)]
struct Window {
    /// How many bytes had been sent, and how many done with, at recent times.
    history: VecDeque<(SystemTime, u64, u64)>,
    /// While it applies: its size, and when it was last nearly full.
    bound: Option<(u64, SystemTime)>,
}

impl Flow {
    pub fn new(guardians: usize) -> Self {
        let link = Link {
            unacknowledged: VecDeque::new(),
            acknowledged_bytes: 0,
            last_ack: UNIX_EPOCH,
            last_report: UNIX_EPOCH,
            heard_since: UNIX_EPOCH,
            shortest: ([Duration::MAX; 2], UNIX_EPOCH),
            queueing: Duration::ZERO,
        };
        let (backlogs, spreading, ordering) = Default::default();
        Self { links: vec![link; guardians], pushed_bytes: 0, backlogs, spreading, ordering }
    }

    /// Notes that a batch of ours has been pushed to all.
    pub fn pushed(&mut self, ack: Ack, bytes: usize, now: SystemTime) {
        self.pushed_bytes += bytes as u64;
        for link in &mut self.links {
            if link.unacknowledged.len() == UNACKNOWLEDGED_PUSHES_MAX {
                link.unacknowledged.pop_front();
            }
            link.unacknowledged.push_back(Push { ack, at: now, end: self.pushed_bytes });
        }
    }

    /// Takes the acknowledgement in a report.
    pub fn acknowledge(&mut self, peer: u8, ack: Ack, now: SystemTime) {
        self.links[usize::from(peer)].acknowledge(ack, now);
    }

    /// Sizes the windows. A quorum's disks take `view_cost` for each view.
    pub fn tick(&mut self, unordered_bytes: u64, view_cost: Duration, now: SystemTime) {
        self.backlogs.rotate_left(1);
        self.backlogs[0] = self.of_quorum(|link| link.queueing, now).unwrap_or_default();
        // Without a quorum no link is to blame. And what is ordered needs no acknowledgement.
        let round_trip = self.of_quorum(Link::round_trip, now).filter(|it| *it < Duration::MAX);
        let (round_trip, pushed) = (round_trip.filter(|_| unordered_bytes > 0), self.pushed_bytes);
        if round_trip.is_none() {
            (self.spreading.bound, self.ordering.bound) = (None, None);
        }
        let is_late = |link: &Link| {
            let excess = link.round_trip().saturating_sub(round_trip.unwrap_or(Duration::MAX));
            link.last_ack + FLOW_MEMORY > now && excess + link.queueing > 2 * BACKLOG_TARGET
        };
        let has_straggler = round_trip.is_some() && self.links.iter().any(is_late);
        let has_backlog = round_trip.is_some() && !self.backlog().is_zero();
        let round_trip = round_trip.unwrap_or_default();

        let horizon = round_trip + BACKLOG_TARGET;
        self.spreading.tick(pushed, self.spread_bytes(), horizon, has_backlog, now);
        // Without a short queue now and then, the standing one would be taken for part of the path.
        let phase = elapsed(UNIX_EPOCH, now).as_millis() % ROUND_TRIP_MEMORY.as_millis();
        if has_backlog && phase < horizon.as_millis() {
            self.spreading.bound.iter_mut().for_each(|(bytes, _)| *bytes /= 2);
        }
        let horizon = 3 * round_trip + VIEWS_UNDER_WAY * view_cost + COMMIT_TARGET;
        let ordered = pushed.saturating_sub(unordered_bytes);
        let is_late = has_straggler && ordered < self.ordering.sent_before(horizon, now);
        self.ordering.tick(pushed, ordered, horizon, is_late, now);
    }

    /// The queue that has stood for some ticks. A burst or a lost packet makes none.
    pub fn backlog(&self) -> Duration {
        self.backlogs.into_iter().min().filter(|it| *it > BACKLOG_NOISE).unwrap_or_default()
    }

    /// Whether another batch would only lengthen a queue.
    pub fn is_congested(&self, unordered_bytes: u64) -> bool {
        self.ordering.is_full(|| unordered_bytes)
            || self.spreading.is_full(|| self.pushed_bytes - self.spread_bytes())
    }

    fn spread_bytes(&self) -> u64 {
        nth_greatest(self.links.iter().map(|link| link.acknowledged_bytes).collect(), self.needed())
    }

    /// The longest `time` of the quickest peers that make a quorum with us, if so many are heard.
    fn of_quorum(&self, time: impl Fn(&Link) -> Duration, now: SystemTime) -> Option<Duration> {
        let heard = self.links.iter().filter(|link| link.last_report + FLOW_MEMORY > now);
        let times = heard.map(|link| Some(Reverse(time(link)))).collect();
        nth_greatest(times, self.needed()).map(|Reverse(time)| time)
    }

    fn needed(&self) -> usize {
        Committee::of(self.links.len()).quorum() - 1
    }
}

impl Window {
    fn tick(&mut self, sent: u64, done: u64, horizon: Duration, is_late: bool, now: SystemTime) {
        self.history.push_back((now, sent, done));
        while self.history.get(1).is_some_and(|(at, ..)| *at + horizon * RATE_HORIZONS <= now) {
            self.history.pop_front();
        }
        let (.., done_before) = self.history[0];
        let lately = done.saturating_sub(done_before) / u64::from(RATE_HORIZONS);
        // While nothing is late, the links may carry more than they have been given.
        let bytes = lately.max(LANE_FLIGHT_BYTES_MIN) * if is_late { 2 } else { 3 } / 2;
        // A bound that was lifted whenever the queue is short would let in one flood after another.
        let is_tight = (is_late || self.bound.is_some()) && sent - done > bytes * 3 / 4;
        let tight_at = if is_tight { Some(now) } else { self.bound.map(|(_, at)| at) };
        self.bound = tight_at.filter(|at| *at + FLOW_MEMORY > now).map(|at| (bytes, at));
    }

    /// How many bytes had been sent `age` ago.
    fn sent_before(&self, age: Duration, now: SystemTime) -> u64 {
        self.history.iter().rfind(|(at, ..)| *at + age <= now).map_or(0, |(_, sent, _)| *sent)
    }

    fn is_full(&self, under_way: impl FnOnce() -> u64) -> bool {
        self.bound.is_some_and(|(bytes, _)| under_way() > bytes)
    }
}

impl Link {
    /// Only a push that arrives tells of a queue, since one that does not may have been lost. And it
    /// is known to have waited only until the report before, since reports may be lost too.
    /// After a freeze or a partition old reports come all at once, so that time is no queue either.
    fn acknowledge(&mut self, ack: Ack, now: SystemTime) {
        let report_before = std::mem::replace(&mut self.last_report, now);
        if report_before + FLOW_MEMORY <= now {
            self.heard_since = now;
        }
        if let Some(index) = self.unacknowledged.iter().position(|push| push.ack == ack) {
            let Push { at, end, .. } = self.unacknowledged[index];
            self.unacknowledged.drain(..=index);
            (self.acknowledged_bytes, self.last_ack) = (end, now);
            self.time(elapsed(at, now), now);
            let waited = elapsed(at.max(self.heard_since), report_before);
            self.queueing = waited.saturating_sub(self.round_trip());
        } else if self.unacknowledged.is_empty() || self.last_ack + FLOW_MEMORY <= now {
            self.queueing = Duration::ZERO;
        }
    }

    /// A path may change, so its shortest round trip is forgotten in time.
    fn time(&mut self, round_trip: Duration, now: SystemTime) {
        let ([current, before], since) = &mut self.shortest;
        if elapsed(*since, now) >= ROUND_TRIP_MEMORY {
            (*before, *current, *since) = (*current, round_trip, now);
        }
        *current = round_trip.min(*current);
    }

    fn round_trip(&self) -> Duration {
        let ([current, before], _) = self.shortest;
        current.min(before)
    }
}
