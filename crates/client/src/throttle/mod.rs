//! Finds how many calls the mint can have in flight, and turns the others away.
//!
//! A limit on calls in flight lets one in as another ends, so the mint is fed as fast as it works.
//! There is no limit until the mint is *strained*: f+1 guardians say that they are busy or lie behind
//! a full link, or our own workers are behind. Slowness alone sets none, since f cheats can cause that.
//! The first limit comes at once, and leaves room for a short stall. It
//! then falls in each period with strain, and rises ever faster in those without.
//!
//! Those who were turned away come back, and soon outnumber everyone else. So their later tries
//! have a lower limit, and take only the room that first tries leave.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, SystemTime},
};

use crate::{
    Attempt, Error,
    limits::{
        CALM_PERIODS, FIRSTS_PER_LATER, LATE_PERIODS_MAX, LATER_PERCENT, LIMIT_CALLS_MIN,
        LIMIT_CUT_PERCENT, LIMIT_WORK_AT_FIRST, LIMIT_WORK_MIN, OVERLOAD_HINT_MAX,
        OVERLOAD_HINT_MIN, OVERLOAD_HINT_TIMES, THROTTLE_PERIOD, since,
    },
};

pub struct Throttle {
    first: Limit,
    later: Limit,
    /// First tries that were let in since a later one was.
    firsts_in_a_row: usize,
    period: Period,
    /// Calls served in each of the last few periods.
    served: VecDeque<usize>,
    /// The most that those have added up to since `work_min` was set.
    served_most: usize,
    /// The limit is at least what the mint serves in this time.
    work_min: Duration,
    /// For how many periods requests have taken longer than that.
    late_periods: usize,
    /// Whether more than [`LIMIT_WORK_AT_FIRST`] has only made a queue, since there has been a limit.
    has_tried: bool,
    /// In a row.
    strained_periods: usize,
    /// How often the limit on first tries has risen since there was strain.
    rises: usize,
    /// How long calls have been turned away. The longer, the longer that is likely to go on.
    overloaded_for: Duration,
    /// How long a pause the crowd of the last period calls for.
    crowd_hint: Duration,
}

/// On the calls in flight, for letting in one kind of try.
#[derive(Default)]
struct Limit {
    calls: Option<usize>,
    /// In this period.
    has_refused: bool,
    has_admitted: bool,
    periods_unused: usize,
}

struct Period {
    began: SystemTime,
    served: usize,
    refused: usize,
    is_strained: bool,
}

impl Throttle {
    pub fn new(now: SystemTime) -> Self {
        Self {
            first: Limit::default(),
            later: Limit::default(),
            firsts_in_a_row: 0,
            period: Period::new(now),
            served: VecDeque::from([0; CALM_PERIODS]),
            served_most: 0,
            work_min: LIMIT_WORK_MIN,
            late_periods: 0,
            has_tried: false,
            strained_periods: 0,
            rises: 0,
            overloaded_for: Duration::ZERO,
            crowd_hint: Duration::ZERO,
        }
    }

    /// Lets a call in, or says when to try again.
    pub fn admit(&mut self, attempt: Attempt, in_flight: usize) -> Result<(), Error> {
        let limit = match attempt {
            Attempt::First => &mut self.first,
            // However long the overload lasts, every try has a chance.
            Attempt::Later if self.firsts_in_a_row >= FIRSTS_PER_LATER => &mut Limit::default(),
            Attempt::Later => &mut self.later,
        };
        if limit.calls.is_some_and(|calls| in_flight >= calls) {
            limit.has_refused = true;
            self.period.refused += 1;
            let guess = self.crowd_hint.min(self.overloaded_for * OVERLOAD_HINT_TIMES);
            let retry_after = guess.clamp(OVERLOAD_HINT_MIN, OVERLOAD_HINT_MAX);
            return Err(Error::Busy { retry_after });
        }
        limit.has_admitted = true;
        self.firsts_in_a_row = if attempt == Attempt::First { self.firsts_in_a_row + 1 } else { 0 };
        Ok(())
    }

    /// The limit on first tries, if there is one.
    pub fn limit(&self) -> Option<usize> {
        self.first.calls
    }

    pub fn served(&mut self, calls: usize) {
        self.period.served += calls;
    }

    /// Requests that a guardian has taken are usually accepted after `latency`.
    ///
    /// Guardians bound their own queues, so at the mint's limit some are always busy. To cut below
    /// what is under way at them would leave them idle, and the next cut would follow from that.
    /// A high limit raises the latency, so that from before the limit counts. It is taken anew:
    ///
    /// - after a start or a stall, and once the rate has halved, up to [`LIMIT_WORK_AT_FIRST`];
    /// - if requests keep taking longer than the limit allows for, although it has had the time to
    ///   follow the rate down. Then they meet no queue that it could shorten, and it starves the mint.
    ///
    /// Another gateway's queue can pass for that too, and gateways would outbid each other. So more
    /// than [`LIMIT_WORK_AT_FIRST`] is tried once in an overload, and ends if the latency rises again.
    pub fn expect(&mut self, latency: Duration) {
        let (served, work) = (self.served.iter().sum(), LIMIT_WORK_MIN.max(latency * 5 / 4));
        self.served_most = self.served_most.max(served);
        if self.first.calls.is_none() {
            self.work_min = work.min(LIMIT_WORK_AT_FIRST.max(self.work_min));
            (self.served_most, self.late_periods, self.has_tried) = (served, 0, false);
        } else if self.work_min > LIMIT_WORK_AT_FIRST && latency > self.work_min * 7 / 8 {
            (self.work_min, self.has_tried) = (LIMIT_WORK_AT_FIRST, true);
        } else if self.served.contains(&0) || served < self.served_most / 2 {
            (self.work_min, self.served_most) = (work.min(LIMIT_WORK_AT_FIRST), served);
        } else if self.late_periods >= LATE_PERIODS_MAX && !self.has_tried {
            self.work_min = work;
        }
        if latency <= self.work_min {
            self.late_periods = 0;
        }
    }

    /// To be called often, while any call is in flight.
    pub fn observe(&mut self, now: SystemTime, is_strained: bool, in_flight: usize) {
        let elapsed = since(self.period.began, now);
        if now < self.period.began || elapsed > THROTTLE_PERIOD * CALM_PERIODS as u32 {
            *self = Self::new(now);
            return;
        }
        // All that a burst brings before there is a limit must wait, or be refused late. But a
        // gateway that has only just begun to serve does not know yet what the mint can do.
        let knows_rate = self.served.iter().filter(|served| **served > 0).count() >= 2;
        if is_strained && self.first.calls.is_none() && (knows_rate || self.strained_periods >= 2) {
            let calls = calls_in(LIMIT_WORK_AT_FIRST.max(self.work_min), self.best_rate())
                .max(in_flight / 2);
            self.first.calls = Some(calls);
            self.later.calls.get_or_insert(calls * LATER_PERCENT / 100);
        }
        // Early in a period, strain may still be due to the limit before.
        self.period.is_strained |= is_strained && elapsed >= THROTTLE_PERIOD / 3;
        if elapsed >= THROTTLE_PERIOD {
            let Period { served, refused, is_strained, .. } =
                mem::replace(&mut self.period, Period::new(now));
            self.served.pop_front();
            self.served.push_back(scale(served, THROTTLE_PERIOD, elapsed));
            self.late_periods += 1;
            // Steep, so that refusals never far outnumber answers. A small crowd is soon called back.
            let crowd = refused as f64 / self.steady_rate().max(1) as f64;
            self.crowd_hint = Duration::try_from_secs_f64(crowd * crowd).unwrap_or(Duration::MAX);
            self.adjust(is_strained, served == 0);
        }
    }

    fn adjust(&mut self, is_strained: bool, is_stalled: bool) {
        let is_later_shut_out = !self.later.has_admitted;
        let (refused_first, refused_later) = (self.first.end_period(), self.later.end_period());
        if self.later.calls.is_none() {
            self.overloaded_for = Duration::ZERO;
        }
        self.strained_periods = if is_strained { self.strained_periods + 1 } else { 0 };
        // A stall says nothing of how much the mint can do.
        let cut = |calls| if is_stalled { calls } else { calls - calls * LIMIT_CUT_PERCENT / 100 };
        self.rises = if is_strained { 0 } else { self.rises + usize::from(refused_first) };

        let first = match self.first.calls {
            Some(calls) if refused_first && is_strained => Some(cut(calls)),
            Some(calls) if refused_first => Some(calls + calls * self.rises / 100),
            unchanged => unchanged,
        };
        let least = calls_in(self.work_min, self.steady_rate());
        self.first.calls = first.map(|calls| calls.max(least));

        if refused_first || (first.is_some() && self.later.calls.is_none()) {
            self.later.calls = self.first.calls.map(|calls| calls * LATER_PERCENT / 100);
            self.later.periods_unused = 0;
        } else if refused_later && is_strained {
            self.later.calls =
                self.later.calls.map(|calls| cut(calls).max(least * LATER_PERCENT / 100));
        } else if refused_later && is_later_shut_out {
            // First tries alone exceed it, and yet there is room.
            self.later.calls =
                self.later.calls.map(|calls| calls + calls * LIMIT_CUT_PERCENT / 100);
        }
        if refused_first || refused_later {
            // A stall leaves less of a crowd behind, so its hint is only as long as it has lasted.
            let weight = if is_stalled { OVERLOAD_HINT_TIMES } else { 1 };
            self.overloaded_for += THROTTLE_PERIOD / weight;
        }
    }

    /// The most calls that a period has lately served.
    fn best_rate(&self) -> usize {
        self.served.iter().copied().max().unwrap_or(0)
    }

    /// The same, unless that was a clump. A full mint answers in clumps, and a limit that followed
    /// them would make the next one larger.
    fn steady_rate(&self) -> usize {
        let periods = self.served.iter().filter(|served| **served > 0).count();
        let mean = self.served.iter().sum::<usize>() / periods.max(1);
        self.best_rate().min(mean * 5 / 4)
    }
}

impl Limit {
    /// Lifts a limit that is not needed. Returns whether it turned anyone away in this period.
    fn end_period(&mut self) -> bool {
        let has_refused = mem::take(&mut self.has_refused);
        self.has_admitted = false;
        self.periods_unused = if has_refused { 0 } else { self.periods_unused + 1 };
        if self.calls.is_none() || self.periods_unused >= CALM_PERIODS {
            *self = Self::default();
        }
        has_refused
    }
}

impl Period {
    fn new(began: SystemTime) -> Self {
        Self { began, served: 0, refused: 0, is_strained: false }
    }
}

/// What the mint serves in `time`, at `rate` calls in a period.
fn calls_in(time: Duration, rate: usize) -> usize {
    scale(rate, time, THROTTLE_PERIOD).max(LIMIT_CALLS_MIN)
}

fn scale(calls: usize, times: Duration, over: Duration) -> usize {
    (calls as u128 * times.as_millis() / over.as_millis()) as usize
}

#[cfg(test)]
mod tests;
