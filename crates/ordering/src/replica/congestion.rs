//! Keeps the fetcher from filling our link with copies of what is on its way.
//!
//! The remedies are TCP's (RFC 5681, RFC 6298): waits that follow the round trips, a window for
//! each peer, and single probes at doubling intervals for one that does not answer.
//!
//! A stretch of a lane is asked for whole only once. If more of that lane is needed soon after, all
//! of it may still be on its way, so further requests begin small and grow with each prompt answer.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

use harbormint_crypto::Committee;

use super::{
    fetch::{Ask, Item, Need, Source},
    lane::slow_link_time,
    peers::nth_greatest,
};
use crate::{
    Tip, elapsed,
    limits::{
        BLOCK_LANE_BYTES_MAX, OWED_ANSWERS_MAX, PAYLOAD_BYTES_MAX, PEER_ASKED_BYTES_MAX,
        PEER_REQUESTS_MAX,
    },
};

// None of these is counted in timeouts. Those grow in a stall, which may be waiting for us.

/// How long a round trip counts once the peer owes nothing.
const MEMORY: Duration = Duration::from_secs(2);
/// The longest silence that a slow answer before it excuses.
const EXCUSE_MAX: Duration = Duration::from_secs(32);
/// How far the interval between probes may double.
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(4);

/// What a further request for a lane brings at first: a tenth of a second at 10 Mbit/s.
const STRETCH_BYTES_MIN: usize = 128 << 10;
/// After a prompt answer, the next may be this many times as long.
const STRETCH_GROWTH: usize = 4;

pub(super) struct Congestion {
    routes: Vec<Route>,
    /// For each lane: what the next request may bring, and when the last was made.
    stretches: Vec<(usize, SystemTime)>,
    /// For each lane, the last stretch that was asked for whole.
    streams: Vec<Option<Stream>>,
    /// How long a healthy peer may take to answer.
    pub timeout: Duration,
}

/// The answers to one request, which come newest first.
#[derive(Clone, Copy)]
struct Stream {
    peer: u8,
    /// The sequence number at which they began.
    newest: u64,
    /// The newest batch that is still to come, and the sequence number at which they end.
    top: Tip,
    above: u64,
    received_bytes: usize,
    /// When a slow link would have brought the next.
    due: SystemTime,
}

#[derive(Clone)]
struct Route {
    /// What the peer has yet to answer, oldest first, also if we have since asked another.
    asked: VecDeque<(Need, SystemTime)>,
    last_answer: SystemTime,
    round_trip: Duration,
    /// How many requests for what is final it may owe.
    window: usize,
    /// The size of its larger answers of late.
    answer_bytes: usize,
    /// Requests since its last answer that it had no room for.
    probes: u32,
}

impl Congestion {
    pub fn new(guardians: usize) -> Self {
        let route = Route {
            asked: VecDeque::new(),
            last_answer: SystemTime::UNIX_EPOCH,
            round_trip: Duration::ZERO,
            window: PEER_REQUESTS_MAX,
            answer_bytes: PAYLOAD_BYTES_MAX,
            probes: 0,
        };
        let stretches = vec![(0, SystemTime::UNIX_EPOCH); guardians];
        let streams = vec![None; guardians];
        Self { routes: vec![route; guardians], stretches, streams, timeout: Duration::ZERO }
    }

    /// How much longer than usual anything may take: twice as much as all but f peers are late by.
    ///
    /// Cheats cannot raise that, even with the help of f-1 honest peers that are slow.
    pub fn allowance(&self, now: SystemTime) -> Duration {
        let counts = |route: &&Route| {
            let silence = elapsed(route.last_answer, now);
            silence < MEMORY || (route.owed().next().is_some() && silence < route.excuse())
        };
        let round_trips = self.routes.iter().filter(counts).map(|route| route.round_trip).collect();
        2 * nth_greatest(round_trips, Committee::of(self.routes.len()).quorum() - 1)
            .saturating_sub(self.timeout)
    }

    /// Whether `peer` may be asked for something final, which has been due for `overdue`.
    ///
    /// The item must wait as long as the probe, or one that nobody has would use up every probe.
    pub fn admits(&self, peer: u8, overdue: Duration, now: SystemTime) -> bool {
        let route = &self.routes[usize::from(peer)];
        let doubled = self.timeout.saturating_mul(2u32.saturating_pow(route.probes));
        // With one limit for all, the probes would go out together, and leave long silences between.
        let spread = PROBE_INTERVAL_MAX * u32::from(peer) / self.routes.len() as u32;
        let interval = doubled.min(PROBE_INTERVAL_MAX - spread).max(self.timeout);
        let last = route.owed().next_back().unwrap_or(now).max(route.last_answer);
        self.has_room(route, now)
            || (elapsed(last, now) >= interval.max(route.excuse())
                && overdue + self.timeout >= interval)
    }

    /// Notes that `peer` has come by the blocks at `heights`. It had been silent about those because it lacked them.
    ///
    /// Peers with shorter intervals could otherwise take every probe, although only this one can answer.
    pub fn has_gained(&mut self, peer: u8, heights: RangeInclusive<u64>) {
        let route = &mut self.routes[usize::from(peer)];
        let is_gained = |(need, _): &(Need, _)| matches!(need.source, Source::Height(it) if heights.contains(&it));
        if route.probes > 0 && route.asked.iter().any(is_gained) {
            route.asked.retain(|it| !is_gained(it));
            route.probes = 0;
        }
    }

    /// What is left to ask for of `need`, given the requests of the last timeout that are unanswered.
    pub fn beyond_asked(&self, need: Need, now: SystemTime) -> Option<Need> {
        let Item::Batch(author, tip) = need.item else { return Some(need) };
        let asked = self.routes.iter().flat_map(|route| &route.asked);
        let mut above = need.stretch_above.unwrap_or(need.above);
        for (other, _) in asked.filter(|(_, at)| elapsed(*at, now) < self.timeout) {
            let Item::Batch(lane, top) = other.item else { continue };
            if (lane, top.lane) == (author, tip.lane)
                && other.stretch_above.unwrap_or(other.above) < tip.sequence
            {
                above = above.max(top.sequence);
            }
        }
        let rest = match need.stretch_above {
            Some(_) => Need { stretch_above: Some(above), ..need },
            None => Need { above, ..need },
        };
        (above < tip.sequence).then_some(rest)
    }

    /// Whether `item` is in a stretch whose answers are coming as fast as a slow link brings them.
    pub fn is_coming(&self, item: Item, now: SystemTime) -> bool {
        let Item::Batch(author, tip) = item else { return false };
        self.streams[usize::from(author)].is_some_and(|it| {
            (1..BLOCK_LANE_BYTES_MAX).contains(&it.received_bytes) && it.owes(tip) && now < it.due
        })
    }

    /// Notes a request, and bounds its size.
    pub fn ask(&mut self, peer: u8, need: Need, now: SystemTime) -> Ask {
        let is_probe = need.is_final() && !self.has_room(&self.routes[usize::from(peer)], now);
        let route = &mut self.routes[usize::from(peer)];
        route.probes = route.probes.saturating_add(is_probe.into());
        // A link that was full may still be, with the very pushes that we now miss. So after a
        // pause the window starts anew, as in RFC 5681, section 4.1.
        if route.round_trip > self.timeout && elapsed(route.last_answer, now) >= MEMORY {
            route.window = 1;
        }
        if route.asked.len() == OWED_ANSWERS_MAX {
            route.asked.pop_front();
        }
        route.asked.push_back((need, now));

        let (Item::Batch(author, top), Some(above)) = (need.item, need.stretch_above) else {
            return Ask { peer, need, bytes_max: None };
        };
        let stretch = &mut self.stretches[usize::from(author)];
        let (bytes, last) = std::mem::replace(stretch, (STRETCH_BYTES_MIN, now));
        let is_bounded = last > SystemTime::UNIX_EPOCH
            && elapsed(last, now) < MEMORY
            && bytes <= PAYLOAD_BYTES_MAX;
        if is_bounded {
            return Ask { peer, need, bytes_max: Some(bytes as u32) };
        }
        // What the last stream is still bringing must not come twice.
        let stream = &mut self.streams[usize::from(author)];
        let earlier = stream.filter(|it| {
            let is_coming = it.received_bytes > 0 && it.above < it.top.sequence && now < it.due;
            is_coming && it.top.lane == top.lane && it.above <= above && it.newest < top.sequence
        });
        let (above, due) =
            (earlier.map_or(above, |it| it.newest.max(above)), now + 2 * self.timeout);
        *stream = Some(Stream { peer, newest: top.sequence, top, above, received_bytes: 0, due });
        Ask { peer, need: Need { stretch_above: Some(above), ..need }, bytes_max: None }
    }

    /// Takes an answer that begins with `item`. A peer answers in order, so it owes nothing older.
    pub fn answered(&mut self, peer: u8, item: Item, bytes: usize, is_news: bool, now: SystemTime) {
        if let Item::Batch(author, tip) = item
            && let Some(stream) = &mut self.streams[usize::from(author)]
            && stream.peer == peer
            && stream.owes(tip)
        {
            stream.top.sequence = tip.sequence - 1;
            stream.received_bytes += bytes;
            stream.due = (stream.due + slow_link_time(bytes)).min(now + 2 * self.timeout);
        }
        let route = &mut self.routes[usize::from(peer)];
        let Some(index) = route.asked.iter().rposition(|(it, _)| it.item == item) else { return };
        route.round_trip = elapsed(route.asked[index].1, now);
        route.asked.drain(..=index);
        (route.last_answer, route.probes) = (now, 0);
        if let Item::Batch(author, _) = item
            && route.round_trip <= self.timeout + slow_link_time(bytes)
        {
            let (next, _) = &mut self.stretches[usize::from(author)];
            *next = (bytes * STRETCH_GROWTH).max(*next);
        }
        route.answer_bytes = bytes.max(route.answer_bytes - route.answer_bytes / 4);
        let is_wasted = !is_news && route.round_trip > self.timeout;
        route.window = if is_wasted { 1 } else { PEER_REQUESTS_MAX.min(route.window + 1) };
    }

    fn has_room(&self, route: &Route, now: SystemTime) -> bool {
        let is_overdue = |asked| elapsed(asked, now) >= self.timeout + self.allowance(now);
        let window = route.window.min(PEER_ASKED_BYTES_MAX / route.answer_bytes);
        route.owed().count() < window && !route.owed().next().is_some_and(is_overdue)
    }
}

impl Stream {
    fn owes(&self, tip: Tip) -> bool {
        tip.lane == self.top.lane && self.above < tip.sequence && tip.sequence <= self.top.sequence
    }
}

impl Route {
    /// When it was asked for each final item. Anything else may be a cheat's invention, and an
    /// honest peer is silent about what it lacks.
    fn owed(&self) -> impl DoubleEndedIterator<Item = SystemTime> {
        self.asked.iter().filter(|(need, _)| need.is_final()).map(|(_, at)| *at)
    }

    /// How long its next answer may take, going by its last.
    fn excuse(&self) -> Duration {
        (2 * self.round_trip).min(EXCUSE_MAX)
    }
}
