//! When a question is asked again, and by which route.

mod pauses;
#[cfg(test)]
mod tests;
mod tries;
mod vanishing;

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Fuse, abortable},
    stream::FuturesUnordered,
};
use harbormint_client::Attempt;
use tokio::time::{Instant, sleep_until};

use self::{pauses::Pauses, tries::Tries, vanishing::Probe};
use super::pace::Pace;
use crate::{Error, Miss, Party, limits::ROUTE_TIMEOUT_MS};

/// Ways to one party, and the rules for trying them.
pub struct Routes<T> {
    party: Party,
    routes: Arc<[T]>,
    /// Only so many of the routes are tried.
    usable: usize,
    /// The routes after so many are fallbacks, which answer no probe.
    gateways: usize,
    /// How long a route that is not probed may be silent before the next is tried as well.
    patience: Duration,
    /// The route that answered last, which is tried first.
    best: Arc<AtomicUsize>,
    probe: Option<Probe<T>>,
    /// Whether a call by this route can have left.
    is_connected: fn(&T) -> bool,
    pauses: Pauses,
    /// Its questions belong to one long task, and wait for each other.
    pace: Option<Arc<Pace>>,
}

const ROUTE_TIMEOUT: Duration = Duration::from_millis(ROUTE_TIMEOUT_MS);

impl<T> Routes<T> {
    /// They are tried in the order given.
    pub fn new(party: Party, routes: Vec<T>) -> Self {
        Self {
            party,
            usable: routes.len(),
            gateways: routes.len(),
            patience: ROUTE_TIMEOUT,
            routes: routes.into(),
            best: Arc::default(),
            probe: None,
            is_connected: |_| true,
            pauses: Pauses::default(),
            pace: None,
        }
    }

    /// Has a slow route probed, so that it is passed over soon if it is gone, and late if it is not.
    pub fn with_probe(self, probe: Probe<T>) -> Self {
        Self { probe: Some(probe), ..self }
    }

    /// Lets a call be withdrawn from a route that is passed over before it has connected.
    pub fn with_connections(self, is_connected: fn(&T) -> bool) -> Self {
        Self { is_connected, ..self }
    }

    /// The same routes, of which all but the first `gateways` are fallbacks.
    pub(crate) fn with_gateways(self, gateways: usize) -> Self {
        Self { gateways, ..self }
    }

    /// The first `count` of these routes. Both remember which answered last.
    pub(crate) fn first(&self, count: usize) -> Self {
        let (routes, best) = (self.routes.clone(), self.best.clone());
        let (pauses, pace) = (self.pauses.clone(), self.pace.clone());
        Self { usable: count.min(self.usable), routes, best, pauses, pace, ..*self }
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

    /// Asks by one route, and by the next as well whenever one fails or is gone, until `timeout`.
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
        let (mut tries, mut asking) = (Tries::new(self, timeout), FuturesUnordered::new());
        let mut vanishing = pin!(Fuse::terminated());
        let mut latest: Option<AbortHandle> = None;
        loop {
            if let Some(index) = tries.begin(asking.is_empty()) {
                let is_first = tries.refusals == 0 && asking.is_empty();
                let attempt = if is_first { Attempt::First } else { Attempt::Later };
                let (answer, handle) = abortable(question(&self.routes[index], attempt));
                let began = Instant::now();
                asking.push(async move { (index, answer.await, began.elapsed()) });
                latest = Some(handle);
                vanishing.set(tries.watch(index).map_or_else(Fuse::terminated, FutureExt::fuse));
            }
            let wake_at = tries.wake_at();
            tokio::select! {
                biased;
                Some((index, answer, took)) = asking.next() => match answer {
                    Ok(Ok(answer)) => {
                        self.best.store(index, Relaxed);
                        return Ok(answer);
                    }
                    Ok(Err(miss)) => {
                        if index == tries.latest {
                            vanishing.set(Fuse::terminated());
                        }
                        tries.missed(index, miss, took)?;
                        was_busy.fetch_or(tries.refusals > 0, Relaxed);
                    }
                    Err(_withdrawn) => {}
                },
                rival = &mut vanishing => {
                    if let Some(call) = latest.take() && tries.pass_over(rival) {
                        call.abort();
                    }
                }
                () = sleep_until(wake_at) => {
                    if wake_at == tries.deadline {
                        return Err(tries.give_up());
                    }
                }
            }
        }
    }

    pub(crate) fn all(&self) -> &[T] {
        &self.routes
    }
}
