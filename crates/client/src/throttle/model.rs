//! Members, gateways and a mint that is one queue, in simulated time.
//!
//! The mint answers in blocks, tells of its queue late, and is busy when that is long. Members who
//! are turned away come back as wallets do, at the next gateway.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::{Duration, UNIX_EPOCH},
};

use super::Throttle;
use crate::{Attempt, limits::BUSY_QUEUE_DELAY};

const GATEWAYS: usize = 4;
/// Each new member's gateway, in turn.
const HOMES: [usize; 8] = [0, 1, 0, 2, 0, 1, 0, 3];
const REPORT_MS: usize = 200;
const BUSY_FROM_MS: u64 = 400;
const GIVE_UP_MS: u64 = 30_000;

pub struct Model {
    pub capacity_per_ms: usize,
    /// What a request takes without a queue.
    pub delay_ms: u64,
    pub block_ms: u64,
    /// The queue that gateways are told of, given the time and the true one.
    pub reported_ms: fn(u64, u64) -> u64,
    pub gateways: [Gateway; GATEWAYS],
    now_ms: u64,
    members: usize,
    queue: VecDeque<Call>,
    reports: VecDeque<u64>,
    /// Both by when they are due.
    answers: BTreeMap<u64, Vec<Call>>,
    retries: BTreeMap<u64, Vec<Call>>,
}

#[derive(Default)]
pub struct Gateway {
    pub throttle: Throttle,
    in_flight: usize,
}

#[derive(Clone, Copy)]
struct Call {
    member: usize,
    tries: usize,
    began_ms: u64,
    tried_ms: u64,
}

#[derive(Debug, Default)]
pub struct Seen {
    pub served: usize,
    pub firsts_refused: usize,
    pub laters_refused: usize,
    pub laters_served: usize,
    pub gave_up: usize,
    /// Of a try that was let in.
    pub slowest_ms: u64,
    pub longest_hint_ms: u64,
}

impl Model {
    /// An idle mint that can serve 18 calls a millisecond.
    pub fn cold() -> Self {
        Self {
            capacity_per_ms: 18,
            delay_ms: 250,
            block_ms: 1,
            reported_ms: |_, queue_ms| queue_ms,
            gateways: Default::default(),
            now_ms: 0,
            members: 0,
            queue: VecDeque::new(),
            reports: VecDeque::from([0; REPORT_MS]),
            answers: BTreeMap::new(),
            retries: BTreeMap::new(),
        }
    }

    /// The same after 5 s of 15 calls a millisecond.
    pub fn warm() -> Self {
        let mut model = Self::cold();
        model.run(5_000, 15);
        model
    }

    /// So many `new` members call in each millisecond.
    pub fn run(&mut self, ms: u64, new: usize) -> Seen {
        self.run_stalled(ms, new, 0..0)
    }

    /// The same, but the mint does nothing during `stall`.
    pub fn run_stalled(&mut self, ms: u64, new: usize, stall: Range<u64>) -> Seen {
        let mut seen = Seen::default();
        for tick in 0..ms {
            self.now_ms += 1;
            let (now_ms, first) = (self.now_ms, self.members);
            self.members += new;
            let call = |member| Call { member, tries: 0, began_ms: now_ms, tried_ms: now_ms };
            let retries = self.retries.remove(&now_ms).unwrap_or_default();
            for call in retries.into_iter().chain((first..self.members).map(call)) {
                self.offer(call, &mut seen);
            }
            if !stall.contains(&tick) {
                self.work(&mut seen);
            }
            self.report();
        }
        seen
    }

    /// How many members will try again.
    pub fn crowd(&self) -> usize {
        self.retries.values().map(Vec::len).sum()
    }

    fn offer(&mut self, call: Call, seen: &mut Seen) {
        let Gateway { throttle, in_flight } = &mut self.gateways[call.gateway()];
        let (attempt, refused, pause_max_ms) = match call.tries {
            0 => (Attempt::First, &mut seen.firsts_refused, 2_000),
            _ => (Attempt::Later, &mut seen.laters_refused, 20_000),
        };
        let Err(refusal) = throttle.admit(attempt, *in_flight) else {
            *in_flight += 1;
            return self.queue.push_back(Call { tried_ms: self.now_ms, ..call });
        };
        *refused += 1;
        let hint_ms = refusal.retry_after().unwrap().as_millis() as u64;
        seen.longest_hint_ms = seen.longest_hint_ms.max(hint_ms);
        let least_ms = hint_ms.min(pause_max_ms / 2);
        let back_ms = self.now_ms + least_ms + call.member as u64 * 7_919 % least_ms;
        if back_ms > call.began_ms + GIVE_UP_MS {
            seen.gave_up += 1;
        } else {
            self.retries.entry(back_ms).or_default().push(Call { tries: call.tries + 1, ..call });
        }
    }

    fn work(&mut self, seen: &mut Seen) {
        let done = self.queue.drain(..self.capacity_per_ms.min(self.queue.len()));
        let due_ms = (self.now_ms + self.delay_ms).next_multiple_of(self.block_ms);
        self.answers.entry(due_ms).or_default().extend(done);
        for call in self.answers.extract_if(..=self.now_ms, |_, _| true).flat_map(|it| it.1) {
            let gateway = &mut self.gateways[call.gateway()];
            gateway.in_flight -= 1;
            gateway.throttle.served(1);
            seen.served += 1;
            seen.laters_served += usize::from(call.tries > 0);
            seen.slowest_ms = seen.slowest_ms.max(self.now_ms - call.tried_ms);
        }
    }

    fn report(&mut self) {
        let waited_ms = self.queue.front().map_or(0, |oldest| self.now_ms - oldest.tried_ms);
        self.reports.push_back((self.reported_ms)(self.now_ms, waited_ms));
        let queue = match self.reports.pop_front().unwrap() {
            BUSY_FROM_MS.. => BUSY_QUEUE_DELAY,
            queue_ms => Duration::from_millis(queue_ms),
        };
        let now = UNIX_EPOCH + Duration::from_millis(self.now_ms);
        for gateway in self.gateways.iter_mut().filter(|it| it.in_flight > 0) {
            gateway.throttle.observe(now, queue);
        }
    }
}

impl Call {
    fn gateway(&self) -> usize {
        // Not by the member's place in its millisecond, which decides who finds room.
        (HOMES[(self.member + self.member / 61) % HOMES.len()] + self.tries) % GATEWAYS
    }
}
