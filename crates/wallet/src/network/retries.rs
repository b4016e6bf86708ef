//! When a question is asked again, and by which route.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, pending},
    stream::FuturesUnordered,
};
use harbormint_client::Attempt;
use harbormint_protocol::Request;
use tokio::time::{Instant, sleep, sleep_until};

use super::pace::Pace;
use crate::{
    Error, Party,
    limits::{
        BUSY_PAUSE_GROWTH, BUSY_PAUSE_MS_MAX, PROBE_AFTER_MS, PROBE_HEAD_START_MS, RETRY_DELAY_MS,
        ROUTE_TIMEOUT_MS,
    },
};

/// Ways to one party, and the rules for trying them.
pub struct Routes<T> {
    party: Party,
    routes: Arc<[T]>,
    /// Only so many of the routes are tried.
    usable: usize,
    /// How long one route may be silent before the next is tried as well.
    patience: Duration,
    /// The route that answered last, which is tried first.
    best: Arc<AtomicUsize>,
    probe: Option<Probe<T>>,
    /// Its questions belong to one long task, and wait for each other.
    pace: Option<Arc<Pace>>,
}

/// Whether a route's first hop answers at all, however slow the party behind it is.
type Probe<T> = for<'a> fn(&'a T) -> BoxFuture<'a, bool>;

/// Why one try failed.
pub struct Miss {
    /// In words for the member.
    why: String,
    /// If the route said that the mint is busy.
    retry_after: Option<Duration>,
    /// The route said that this waits for the reserve, and why.
    holdup: Option<Error>,
}

const ROUTE_TIMEOUT: Duration = Duration::from_millis(ROUTE_TIMEOUT_MS);

impl<T> Routes<T> {
    /// They are tried in the order given.
    pub fn new(party: Party, routes: Vec<T>) -> Self {
        Self {
            party,
            usable: routes.len(),
            patience: ROUTE_TIMEOUT,
            routes: routes.into(),
            best: Arc::default(),
            probe: None,
            pace: None,
        }
    }

    /// Has a slow route probed, so that one whose machine has vanished is passed over sooner.
    pub fn with_probe(self, probe: Probe<T>) -> Self {
        Self { probe: Some(probe), ..self }
    }

    /// The same routes, of which only the first `gateways` can answer a probe. It takes two to compare.
    pub(crate) fn with_gateways(self, gateways: usize) -> Self {
        Self { probe: self.probe.filter(|_| gateways > 1), ..self }
    }

    /// The first `count` of these routes. Both remember which answered last.
    pub(crate) fn first(&self, count: usize) -> Self {
        let (routes, best) = (self.routes.clone(), self.best.clone());
        Self { usable: count.min(self.usable), routes, best, pace: self.pace.clone(), ..*self }
    }

    /// The same routes, for questions that wait out a rate limit together.
    pub(crate) fn paced(&self) -> Self {
        let pace = self.pace.clone().unwrap_or_else(|| Arc::new(Pace::new()));
        Self { pace: Some(pace), ..self.first(self.usable) }
    }

    /// The same routes, of which each may be silent for so long, and is not probed meanwhile.
    pub(crate) fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, probe: None, ..self.first(self.usable) }
    }

    /// Asks by one route, and by the next as well whenever one fails or is slow, until `timeout`.
    ///
    /// A slow route is not given up, since the mint itself may be what is slow. After "try later"
    /// no route is tried for a while, since they all lead to the same mint.
    pub async fn ask<'a, A, F: Future<Output = Result<A, Miss>>>(
        &'a self,
        timeout: Duration,
        question: impl Fn(&'a T) -> F,
    ) -> Result<A, Error> {
        self.ask_counting(timeout, |route, _| question(route)).await
    }

    /// [`Self::ask`], for a question that says which try it is.
    pub async fn ask_counting<'a, A, F: Future<Output = Result<A, Miss>>>(
        &'a self,
        timeout: Duration,
        question: impl Fn(&'a T, Attempt) -> F,
    ) -> Result<A, Error> {
        let was_busy = &AtomicBool::new(false);
        let until_timeout = || self.ask_for(timeout, was_busy, &question);
        match &self.pace {
            Some(pace) => pace.ask(was_busy, until_timeout).await,
            None => until_timeout().await,
        }
    }

    async fn ask_for<'a, A, F: Future<Output = Result<A, Miss>>>(
        &'a self,
        timeout: Duration,
        was_busy: &AtomicBool,
        question: impl Fn(&'a T, Attempt) -> F,
    ) -> Result<A, Error> {
        let mut next_at = Instant::now();
        let deadline = next_at + timeout;
        // However short the question, and whatever the others do, the last route has time to answer.
        let all_tried_by = deadline - ROUTE_TIMEOUT.min(timeout / 2);
        let turn = |now: Instant, untried: usize| {
            (all_tried_by - now).checked_div(untried as u32).unwrap_or(Duration::MAX)
        };
        // Each with the time before which it is left alone.
        let mut idle: VecDeque<_> = (0..self.usable).map(|index| (index, next_at)).collect();
        idle.rotate_left(self.best.load(Relaxed).min(self.usable));
        let (mut asking, mut cause, mut refusals) = (FuturesUnordered::new(), None, 0);
        let mut untried = self.usable;
        // One route's word for a holdup at the reserve may be a lie, so it takes all to end the wait.
        let mut holdups: Vec<Option<Error>> = (0..self.usable).map(|_| None).collect();
        let mut vanishing = pin!(Fuse::terminated());
        loop {
            let now = Instant::now();
            if let Some((index, _)) = idle.pop_front_if(|(_, at)| now >= next_at.max(*at)) {
                let is_first = refusals == 0 && asking.is_empty();
                let attempt = if is_first { Attempt::First } else { Attempt::Later };
                let answer = question(&self.routes[index], attempt);
                asking.push(async move { (index, answer.await) });
                untried = untried.saturating_sub(1);
                next_at = now + self.patience.min(turn(now, untried));
                let next = idle.front().filter(|_| untried > 0);
                vanishing.set(self.vanishes(index, next.map(|(next, _)| *next)).fuse());
            }
            let wake_at = idle.front().map_or(deadline, |(_, at)| next_at.max(*at).min(deadline));
            tokio::select! {
                            biased;
                            Some((index, answer)) = asking.next() => match answer {
                                Ok(answer) => {
                                    self.best.store(index, Relaxed);
                                    return Ok(answer);
                                }
                                Err(Miss { why, retry_after, holdup }) => {
            holdups[index] = holdup;
            if holdups.iter().all(Option::is_some) && let Some(holdup) = holdups[index].take() {
            return Err(holdup);
                                    }
                                    tracing::debug!(party = %self.party, route = index, why, "no answer");
                                    let now = Instant::now();
                                    idle.push_back((index, now + Duration::from_millis(RETRY_DELAY_MS)));
                                    next_at = now;
                                    vanishing.set(Fuse::terminated());
                                    if let Some(hint) = retry_after.filter(|_| holdups[index].is_none()) {
                                        let pause = pause(hint, refusals, untried, deadline - now);
                                        next_at += pause.min(turn(now, untried));
                                        refusals += 1;
                                        was_busy.store(true, Relaxed);
                                    }
                                    cause = Some(why);
                                }
                            },
                            () = &mut vanishing => next_at = Instant::now(),
                            () = sleep_until(wake_at) => {
                                if wake_at == deadline && let Some(holdup) = holdups.iter_mut().find_map(Option::take) {
            return Err(holdup);
                                } else if wake_at == deadline {
                                    let cause = cause.unwrap_or_else(|| "time ran out".into());
                                    return Err(Error::NoAnswer { party: self.party, cause });
                                }
                            }
                        }
        }
    }

    /// Returns once the `next` route has answered a probe before the `slow` one, which had a head start.
    ///
    /// No fixed wait could tell a gateway that is gone from a member's slow link, or from a slow mint.
    async fn vanishes(&self, slow: usize, next: Option<usize>) {
        let (Some(probe), Some(next)) = (self.probe, next) else { return pending().await };
        let answers = async |index: usize, delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            if !probe(&self.routes[index]).await {
                pending().await
            }
        };
        loop {
            tokio::select! {
                biased;
                () = answers(slow, PROBE_AFTER_MS) => {}
                () = answers(next, PROBE_AFTER_MS + PROBE_HEAD_START_MS) => return,
            }
        }
    }

    pub(crate) fn all(&self) -> &[T] {
        &self.routes
    }
}

impl Miss {
    pub(crate) fn new(why: &str) -> Self {
        Self { why: why.into(), retry_after: None, holdup: None }
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.retry_after.is_some()
    }

    /// A holdup at the reserve is believed only about a request that needs the reserve.
    pub(crate) fn of_request(request: &Request, error: harbormint_client::Error) -> Self {
        let is_redemption = request.terms.payout.is_some();
        let is_deposit = request.inputs.notes().is_empty();
        let is_deferred = error == harbormint_client::Error::PayoutsBacklogged;
        if is_deferred && is_redemption {
            Self { holdup: Some(Error::PayoutsBacklogged), ..error.into() }
        } else if is_deferred && is_deposit {
            let why = "it does not find the deposit's transfer in the reserve's records yet";
            Self { why: why.into(), ..error.into() }
        } else if is_redemption || is_deposit {
            Self::of_pausable(error)
        } else {
            error.into()
        }
    }

    /// A reserve that runs from a backup has paused its mint.
    pub(crate) fn of_reserve(error: harbormint_reserve::Error) -> Self {
        let holdup = (error == harbormint_reserve::Rejection::Copy.into()).then_some(Error::Paused);
        Self { holdup, ..error.into() }
    }

    /// For a call about a deposit or a redemption.
    pub(crate) fn of_pausable(error: harbormint_client::Error) -> Self {
        let holdup = (error == harbormint_client::Error::Paused).then_some(Error::Paused);
        Self { holdup, ..error.into() }
    }
}

impl<E: std::error::Error + 'static> From<E> for Miss {
    /// The words may be a gateway's, and they end up on the member's terminal.
    fn from(error: E) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        let retry_after = cause.downcast_ref().and_then(harbormint_client::Error::retry_after);
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        let why = cause.to_string().chars().filter(|c| !c.is_control()).take(160).collect();
        Self { why, retry_after, holdup: None }
    }
}

/// Promise 7: the hint may be a lie. So the first costs no more than silence would, and all of them
/// together leave time for every route that is `untried`.
fn pause(hint: Duration, refusals: i32, untried: usize, time_left: Duration) -> Duration {
    // Nor does a pause far outlast the overload so far, which may end at any moment.
    let believed_ms = ROUTE_TIMEOUT_MS as f64 * BUSY_PAUSE_GROWTH.powi(refusals);
    let believed = Duration::from_millis(BUSY_PAUSE_MS_MAX.min(believed_ms as u64));
    let mut longest = hint.saturating_mul(2).min(believed);
    if untried > 0 {
        longest = longest.min(time_left / (untried as u32 + 1));
    }
    // Those who were turned away together must not come back together.
    longest.mul_f64(rand::random_range(0.5..1.0))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    const GATEWAYS: usize = 4;

    /// When each try was made, in seconds, if all of three routes fail with `error`.
    async fn tries(error: harbormint_client::Error) -> Vec<(f64, Attempt)> {
        let (began, tries) = (Instant::now(), RefCell::new(Vec::new()));
        let fail = |_: &(), attempt| {
            tries.borrow_mut().push((began.elapsed().as_secs_f64(), attempt));
            std::future::ready(Err::<(), _>(error.clone().into()))
        };
        let routes = Routes::new(Party::Mint, vec![(); 3]);
        assert!(routes.ask_counting(Duration::from_secs(30), fail).await.is_err());
        tries.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_mint_is_asked_rarely_and_told_that_it_is_not_the_first_try() {
        let busy = harbormint_client::Error::Busy { retry_after: Duration::MAX };
        let (one, other) = (tries(busy.clone()).await, tries(busy).await);
        assert!((3..=5).contains(&one.len()) && one[1].0 < 2.01, "{one:?}");
        assert_eq!(one[0], (0.0, Attempt::First));
        assert!(one[1..].iter().all(|(_, attempt)| *attempt == Attempt::Later));
        assert_ne!(one, other);
    }

    #[tokio::test(start_paused = true)]
    async fn gateways_that_all_claim_to_be_busy_leave_time_for_the_guardians() {
        let routes = Routes::new(Party::Mint, (0..=GATEWAYS).collect());
        let ask = async |route: &usize| {
            if *route < GATEWAYS {
                return Err(harbormint_client::Error::Busy { retry_after: Duration::MAX }.into());
            }
            tokio::time::sleep(Duration::from_secs(5)).await;
            Ok(())
        };
        for _ in 0..100 {
            routes.best.store(0, Relaxed);
            routes.ask(Duration::from_secs(30), ask).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalling_gateways_leave_time_for_the_guardians_however_short_the_question() {
        // They are silent, or call themselves busy after this long.
        for stall_ms in (0..2_500).step_by(50).chain([60_000]) {
            let ask = async |route: &usize| {
                if *route < GATEWAYS {
                    tokio::time::sleep(Duration::from_millis(stall_ms)).await;
                    let busy = harbormint_client::Error::Busy { retry_after: Duration::MAX };
                    return Err(busy.into());
                }
                tokio::time::sleep(Duration::from_millis(1_900)).await;
                Ok(())
            };
            let routes = Routes::new(Party::Mint, (0..=GATEWAYS).collect());
            assert!(routes.ask(Duration::from_secs(5), ask).await.is_ok(), "{stall_ms}");
        }
    }

    /// A gateway so many milliseconds away, whose machine vanishes at that time.
    struct Far(u64, Instant);

    impl Far {
        async fn answer(&self, work_ms: u64) -> bool {
            sleep(Duration::from_millis(self.0 + work_ms)).await;
            Instant::now() < self.1 || pending().await
        }
    }

    /// How long a call takes that the mint works on for `work_ms`, and how many gateways get it.
    async fn call(round_trip_ms: u64, work_ms: u64, first_lives_ms: u64) -> (u64, usize) {
        let (began, tries) = (Instant::now(), RefCell::new(0));
        let far = |lives_ms| Far(round_trip_ms, began + Duration::from_millis(lives_ms));
        let routes = Routes::new(Party::Mint, vec![far(first_lives_ms), far(60_000)]);
        let routes = routes.with_probe(|far| Box::pin(far.answer(0)));
        let ask = |far| {
            *tries.borrow_mut() += 1;
            Far::answer(far, work_ms).map(Ok)
        };
        routes.ask(Duration::from_secs(30), ask).await.unwrap();
        (began.elapsed().as_millis() as u64, tries.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_vanishes_at_any_moment_costs_under_a_second() {
        for lives_ms in (0..1_100).step_by(20) {
            let (took_ms, tries) = call(80, 1_100, lives_ms).await;
            assert!(tries == 2 && took_ms - lives_ms - 1_180 < 1_000, "{lives_ms}: {took_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_slow_mint_nor_a_slow_link_has_a_call_sent_twice() {
        for (round_trip_ms, work_ms) in [(10, 1_900), (600, 1_300), (1_500, 400)] {
            assert_eq!(call(round_trip_ms, work_ms, 60_000).await, (round_trip_ms + work_ms, 1));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_broken_route_costs_neither_time_nor_rank() {
        let tries = tries(harbormint_client::Error::Unknown(String::new())).await;
        assert_eq!(tries[..3], [(0.0, Attempt::First); 3]);
        assert!(tries[3].0 >= 0.5);
    }
}
