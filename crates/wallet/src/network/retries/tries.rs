//! Which route a question takes next, and when.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::FutureExt;
use tokio::time::Instant;

use super::{
    ROUTE_TIMEOUT, Routes,
    vanishing::{Probe, vanishes},
};
use crate::{
    Error, Miss,
    limits::{LIVE_GATEWAY_TIMEOUT_MS, RETRY_DELAY_MS, SHORTEST_TURN_MS},
};

const LIVE_GATEWAY_TIMEOUT: Duration = Duration::from_millis(LIVE_GATEWAY_TIMEOUT_MS);
const SHORTEST_TURN: Duration = Duration::from_millis(SHORTEST_TURN_MS);

/// What one question has tried, and what it tries next.
pub(super) struct Tries<'a, T> {
    of: &'a Routes<T>,
    began: Instant,
    pub deadline: Instant,
    /// However short the question, and whatever the others do, the last route has time to answer.
    all_tried_by: Instant,
    /// No route is tried before this.
    next_at: Instant,
    /// Each with the time before which it is left alone. The first few are `untried`.
    idle: VecDeque<(usize, Instant)>,
    untried: usize,
    /// The route that was asked last.
    pub latest: usize,
    /// How often the mint has said "try later".
    pub refusals: i32,
    past: Vec<Past>,
    cause: Option<String>,
}

/// What one route has done with the question.
#[derive(Default)]
struct Past {
    breaks: i32,
    was_withdrawn: bool,
    /// One route's word for a holdup at the reserve may be a lie, so it takes all to end the wait.
    holdup: Option<Error>,
}

impl<'a, T> Tries<'a, T> {
    pub fn new(of: &'a Routes<T>, timeout: Duration) -> Self {
        let began = Instant::now();
        let mut idle: VecDeque<_> = (0..of.usable).map(|index| (index, began)).collect();
        idle.rotate_left(of.best.load(Relaxed).min(of.usable));
        Self {
            of,
            began,
            deadline: began + timeout,
            all_tried_by: began + timeout - ROUTE_TIMEOUT.min(timeout / 2),
            next_at: began,
            idle,
            untried: of.usable,
            latest: 0,
            refusals: 0,
            past: (0..of.usable).map(|_| Past::default()).collect(),
            cause: None,
        }
    }

    /// The route to ask now, if any. Its call `is_alone` if no other is under way.
    pub fn begin(&mut self, is_alone: bool) -> Option<usize> {
        let now = Instant::now();
        let place = self.idle.iter().position(|(_, at)| now >= self.next_at.max(*at))?;
        let (index, _) = self.idle.remove(place)?;
        self.untried -= usize::from(place < self.untried);
        self.next_at = now + self.patience(index, is_alone, now);
        self.latest = index;
        Some(index)
    }

    pub fn wake_at(&self) -> Instant {
        self.idle.iter().map(|(_, at)| self.next_at.max(*at)).fold(self.deadline, Instant::min)
    }

    /// Ends if this route seems to be gone, with the place among the untried of one that is not.
    pub fn watch(&self, index: usize) -> Option<impl Future<Output = Option<usize>> + use<'a, T>> {
        let (probe, routes) = (self.probe_of(index)?, &self.of.routes);
        let untried = self.idle.iter().take(self.untried).map(|(index, _)| *index);
        let (places, rivals): (Vec<_>, Vec<_>) = (untried.enumerate())
            .filter(|(_, index)| *index < self.of.gateways)
            .map(|(place, index)| (place, &routes[index]))
            .unzip();
        let has_fallback = rivals.len() < self.untried;
        // With every other route tried, it gets the plain patience unless it shows life.
        let is_last = self.untried == 0;
        let gone = vanishes(probe, &routes[index], rivals, has_fallback || is_last);
        (!self.idle.is_empty()).then(|| gone.map(move |rival| rival.map(|it| places[it])))
    }

    /// Goes on from the latest route, which seems to be gone. Returns whether its call is to be withdrawn.
    pub fn pass_over(&mut self, rival: Option<usize>) -> bool {
        let index = self.latest;
        self.next_at = Instant::now();
        let fallback = || {
            self.idle.iter().take(self.untried).position(|(index, _)| *index >= self.of.gateways)
        };
        if let Some((next, _)) = rival.or_else(fallback).and_then(|it| self.idle.remove(it)) {
            self.idle.push_front((next, self.next_at));
        }
        // A call that still waits for its connection would be sent for nothing. But a cheat that is quick
        // to answer probes must not keep the wallet from an honest gateway that is slow to connect.
        let withdraws = rival.is_some()
            && !(self.of.is_connected)(&self.of.routes[index])
            && !std::mem::replace(&mut self.past[index].was_withdrawn, true);
        if withdraws {
            self.idle.insert(self.untried, (index, self.next_at));
            self.untried += 1;
        }
        withdraws
    }

    /// Fails if every route has now named a holdup.
    pub fn missed(&mut self, index: usize, miss: Miss, took: Duration) -> Result<(), Error> {
        let Miss { why, retry_after, holdup, is_failed_call } = miss;
        tracing::debug!(party = %self.of.party, route = index, why, "no answer");
        let is_held_up = holdup.is_some();
        (self.cause, self.past[index].holdup) = (Some(why), holdup);
        if self.past.iter().all(|it| it.holdup.is_some()) {
            return Err(self.past[index].holdup.take().expect("all have one"));
        }
        let (now, pauses) = (Instant::now(), &self.of.pauses);
        let time_left = self.deadline - now;
        let (mut pause, mut rest) = (Duration::ZERO, Duration::from_millis(RETRY_DELAY_MS));
        if let Some(hint) = retry_after.filter(|_| !is_held_up) {
            pause = pauses.when_busy(hint, self.refusals, self.untried, time_left);
            self.refusals += 1;
            // To dial the guardians costs them far more than a gateway's call.
            let fallback_at = self.all_tried_by.min(self.began + LIVE_GATEWAY_TIMEOUT);
            let fallbacks = self.idle.iter_mut().filter(|(index, _)| *index >= self.of.gateways);
            fallbacks.for_each(|(_, at)| *at = fallback_at.max(*at));
        } else if is_failed_call && !is_held_up {
            pause = pauses.when_broken(took, self.past.iter().map(|it| it.breaks).sum());
            self.past[index].breaks += 1;
            rest = pauses.of_route(self.past[index].breaks, time_left);
        }
        let next_at = now + pause.min(self.turn(now));
        // The failure of an earlier call is no reason to double the one that is under way.
        self.next_at = if index == self.latest { next_at } else { next_at.max(self.next_at) };
        self.idle.push_back((index, now + rest));
        Ok(())
    }

    pub fn give_up(self) -> Error {
        let cause = self.cause.unwrap_or_else(|| "time ran out".into());
        let holdup = self.past.into_iter().find_map(|it| it.holdup);
        holdup.unwrap_or(Error::NoAnswer { party: self.of.party, cause })
    }

    /// How long a call holds back the next, unless its route seems to be gone.
    fn patience(&self, index: usize, is_alone: bool, now: Instant) -> Duration {
        if self.probe_of(index).is_none() {
            return self.of.patience.min(self.turn(now));
        }
        let (untried, left) = (self.untried as u32, self.all_tried_by - now);
        let longest = match untried {
            0 => ROUTE_TIMEOUT.max((self.deadline - now) / 2),
            // It is far more likely slow than a cheat, so the others must make do with what it leaves.
            _ if is_alone => left.saturating_sub(SHORTEST_TURN * (untried - 1)).max(self.turn(now)),
            _ => left / (untried + 1),
        };
        longest.min(LIVE_GATEWAY_TIMEOUT)
    }

    /// The time that each untried route can be given.
    fn turn(&self, now: Instant) -> Duration {
        (self.all_tried_by - now).checked_div(self.untried as u32).unwrap_or(Duration::MAX)
    }

    fn probe_of(&self, index: usize) -> Option<Probe<T>> {
        self.of.probe.filter(|_| index < self.of.gateways)
    }
}
