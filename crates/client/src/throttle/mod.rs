//! Finds how many calls the mint can have in flight, and turns the others away.
//!
//! A limit on calls in flight lets one in as another ends, so the mint is fed as fast as it works.
//! One rule gives the limit, from means over the last second, as in TCP Vegas (Brakmo and Peterson, 1995):
//!
//! ```text
//! limit = max(calls in flight + rate × 2 × (allowed queue − queue), rate × allowed latency)
//! ```
//!
//! A request stands in the queue twice, at its lane's author and at the other signers.
//! The limit is worked out afresh from each sample, so a bad moment is forgotten as soon as it has passed.
//! It applies only once there is a long queue, and for as long as it then turns calls away. Slowness
//! without a queue neither sets nor lowers it, since f cheats can cause that.
//!
//! Those who were turned away come back, and soon outnumber everyone else. So their later tries
//! are allowed less, and take only the room that first tries leave.

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use crate::{
    Attempt, Error,
    limits::{
        FIRST_TRIES, FIRST_TRIES_IN_OVERLOAD, FIRSTS_PER_LATER, LATER_TRIES, LIMIT_CALLS_MIN,
        OVERLOAD_HINT_MAX, QUEUE_DELAY_TOLERATED, RETRY_AFTER, SWEEP_INTERVAL, THROTTLE_MEMORY,
        THROTTLE_WINDOW,
    },
    pace::since,
};

#[derive(Default)]
pub struct Throttle {
    first: Option<Limit>,
    later: Option<Limit>,
    /// First tries that were let in since a later one was.
    firsts_in_a_row: usize,
    calls: Calls,
    /// Those of the last [`THROTTLE_MEMORY`], oldest first.
    samples: VecDeque<Sample>,
    /// The time since the very first.
    age: Duration,
    /// When those who are turned away should come back.
    hint: Duration,
}

/// What one kind of try may find at the mint. It is let in if either bound holds.
pub struct Allowed {
    pub queue: Duration,
    pub latency: Duration,
}

#[derive(Clone, Copy)]
struct Limit {
    calls: usize,
    /// When it last turned a call away, or there was a long queue.
    needed_at: SystemTime,
}

#[derive(Clone, Copy, Default)]
struct Calls {
    in_flight: usize,
    /// These three count from the start.
    served: u64,
    refused: u64,
    firsts_refused: u64,
}

struct Sample {
    at: SystemTime,
    calls: Calls,
    queue: Duration,
    /// In the [`THROTTLE_WINDOW`] before it.
    served_per_s: f64,
}

impl Throttle {
    /// Lets a call in, or says when to try again.
    pub fn admit(&mut self, attempt: Attempt, in_flight: usize) -> Result<(), Error> {
        self.calls.in_flight = in_flight;
        let limit = match attempt {
            Attempt::First => self.first.as_mut(),
            // However long the overload lasts, every try has a chance.
            Attempt::Later if self.firsts_in_a_row >= FIRSTS_PER_LATER => None,
            Attempt::Later => self.later.as_mut(),
        };
        if let Some(limit) = limit.filter(|limit| in_flight >= limit.calls) {
            limit.needed_at = self.samples.back().map_or(UNIX_EPOCH, |newest| newest.at);
            self.calls.refused += 1;
            self.calls.firsts_refused += u64::from(attempt == Attempt::First);
            return Err(Error::Busy { retry_after: self.hint.max(RETRY_AFTER) });
        }
        self.firsts_in_a_row = if attempt == Attempt::First { self.firsts_in_a_row + 1 } else { 0 };
        Ok(())
    }

    /// The limit on first tries, if there is one.
    pub fn limit(&self) -> Option<usize> {
        self.first.map(|limit| limit.calls)
    }

    pub fn served(&mut self, calls: usize) {
        self.calls.served += calls as u64;
    }

    /// Takes how long work now waits in a `queue`. To be called often, while any call is in flight.
    pub fn observe(&mut self, now: SystemTime, queue: Duration) {
        self.forget_if_stale(now);
        let elapsed = self.samples.back().map_or(SWEEP_INTERVAL, |newest| since(newest.at, now));
        if elapsed >= SWEEP_INTERVAL {
            self.age += elapsed;
            self.sample(now, elapsed, queue);
        }
    }

    /// Starts anew if the gateway has long been idle, or its clock was set back.
    pub fn forget_if_stale(&mut self, now: SystemTime) {
        let is_recent = |it: &Sample| (it.at..it.at + THROTTLE_MEMORY).contains(&now);
        if !self.samples.back().is_none_or(is_recent) {
            *self = Self::default();
        }
    }

    fn sample(&mut self, now: SystemTime, elapsed: Duration, queue: Duration) {
        let Self { samples, calls, age, .. } = self;
        while samples.pop_front_if(|it| since(it.at, now) > THROTTLE_MEMORY).is_some() {}
        let older = samples.partition_point(|it| since(it.at, now) >= THROTTLE_WINDOW);
        let mut newest = Sample { at: now, calls: *calls, queue, served_per_s: 0.0 };
        // What the mint can do shows only a whole window after its first answer, if that comes soon.
        let is_telling = |it: &&Sample| it.calls.served > 0 || *age >= THROTTLE_MEMORY;
        let Some(start) = samples.range(..older).next_back().filter(is_telling) else {
            return samples.push_back(newest);
        };
        let served = calls.served - start.calls.served;
        let refused = calls.refused - start.calls.refused;
        newest.served_per_s = served as f64 / since(start.at, now).as_secs_f64();
        samples.push_back(newest);

        // A small crowd is soon asked back. A large one is spread out until refusing it costs little.
        self.hint = if refused * 2 > served {
            OVERLOAD_HINT_MAX.min(self.hint + elapsed)
        } else {
            self.hint.saturating_sub(elapsed)
        };
        self.set_limits(now, older);
    }

    /// Applies the rule to all samples but the `older` ones.
    fn set_limits(&mut self, now: SystemTime, older: usize) {
        let window = || self.samples.range(older..);
        let queue = window().map(|it| it.queue).sum::<Duration>() / window().len() as u32;
        let in_flight = window().map(|it| it.calls.in_flight).sum::<usize>() / window().len();
        // The best of late, since a stall says nothing of what the mint can do.
        let rate = self.samples.iter().map(|it| it.served_per_s).fold(0.0, f64::max);
        let calls_in = |time: Duration| (rate * time.as_secs_f64()) as usize;

        let is_queueing = window().next_back().is_some_and(|it| it.queue > QUEUE_DELAY_TOLERATED);
        let renew = |old: Option<Limit>, is_needed: bool, allowed: Allowed| {
            let needed_at = if is_needed { now } else { old?.needed_at };
            let by_queue =
                (in_flight + calls_in(2 * allowed.queue)).saturating_sub(calls_in(2 * queue));
            let calls = by_queue.max(calls_in(allowed.latency)).max(LIMIT_CALLS_MIN);
            (since(needed_at, now) < THROTTLE_MEMORY).then_some(Limit { calls, needed_at })
        };
        let is_shedding = window().any(|it| it.calls.firsts_refused < self.calls.firsts_refused);
        let first = if is_shedding { FIRST_TRIES_IN_OVERLOAD } else { FIRST_TRIES };
        self.first = renew(self.first, is_queueing, first);
        self.later = renew(self.later, self.first.is_some(), LATER_TRIES);
    }
}
