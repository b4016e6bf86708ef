//! How long a member keeps asking: with the wallet's own retries, and once more after healing.

use std::{
    sync::{Arc, Once},
    time::{Duration, SystemTime},
};

use commonware_utils::sync::Mutex;
use futures::{FutureExt, future::BoxFuture};
use harbormint_client::{Attempt, Error, Mint, Quorum};
use harbormint_protocol::Rejection;
use harbormint_reserve::HttpReserve;
use harbormint_wallet::{Party, Routes};
use tokio::{
    sync::{Semaphore, watch},
    time::sleep,
};

use super::{
    Ending, Surroundings,
    scores::{Scores, Ticket},
    wire::Wire,
};
use crate::bench::{
    clock::Clock,
    limits::{CALLS_REPEATED_MAX, HEALING_S, MEMBER_TIMEOUT},
    watch::Watch,
};

/// Shared by all members of one generator.
pub struct Patience {
    clock: Clock,
    scores: Arc<Scores>,
    watch: Watch,
    is_healed: watch::Sender<bool>,
    repeats: Semaphore,
    healed_s: f64,
    last_answer_s: Mutex<f64>,
    is_overdue: Once,
}

/// Why a request did not end as it should.
#[derive(Debug, thiserror::Error)]
pub enum Miss {
    #[error("no answer came, even after healing")]
    Unanswered,
    #[error("it was rejected: {0}")]
    Rejected(Rejection),
    #[error("{0}")]
    Wrong(String),
}

/// Whom a member asks.
pub trait Way {
    /// As [`Mint::is_there`].
    fn is_there(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    /// Whether it reports each try to [`Patience::tried`] by itself.
    fn reports_tries(&self) -> bool {
        false
    }
}

impl Way for Quorum {}

impl Way for HttpReserve {}

impl Way for Wire {
    fn is_there(&self) -> BoxFuture<'_, bool> {
        Box::pin(self.gateway.is_there())
    }

    fn reports_tries(&self) -> bool {
        self.line.is_some()
    }
}

impl Patience {
    pub fn new(around: &Surroundings, clock: Clock, scores: Arc<Scores>) -> Self {
        let Surroundings { setup, watch, .. } = around;
        Self {
            clock,
            scores,
            watch: watch.clone(),
            is_healed: watch::Sender::new(false),
            repeats: Semaphore::new(CALLS_REPEATED_MAX),
            healed_s: setup.healed_s(),
            last_answer_s: Mutex::default(),
            is_overdue: Once::new(),
        }
    }

    /// Asks by `routes`, first to last, as a wallet does. If that times out the request counts as
    /// lost, but it is asked again after healing, since the record needs an end to every request.
    pub async fn insist<'a, R: Way, A, F: Future<Output = Result<A, Error>>>(
        &self,
        ticket: &Ticket,
        routes: &[&'a R],
        question: impl Fn(&'a R) -> F,
    ) -> Result<A, Miss> {
        self.insist_counting(ticket, routes, |route, _| question(route)).await
    }

    /// [`Self::insist`], for a question that says which try it is.
    pub async fn insist_counting<'a, R: Way, A, F: Future<Output = Result<A, Error>>>(
        &self,
        ticket: &Ticket,
        routes: &[&'a R],
        question: impl Fn(&'a R, Attempt) -> F,
    ) -> Result<A, Miss> {
        let routes = Routes::new(Party::Mint, routes.to_vec()).with_probe(|it| it.is_there());
        let ask = |route: &&'a R, attempt| {
            let (asked_at, answer) = (SystemTime::now(), question(route, attempt));
            let is_reported = route.reports_tries();
            async move {
                let answer = answer.await;
                if !is_reported {
                    self.tried(ticket, asked_at, answer.as_ref().err());
                }
                match answer {
                    Ok(answer) => Ok(Ok(answer)),
                    Err(Error::Rejected(rejection)) => Ok(Err(Miss::Rejected(rejection))),
                    Err(error) => Err(error.into()),
                }
            }
        };
        self.persist(ticket, || routes.ask_counting(MEMBER_TIMEOUT, &ask).map(Result::ok)).await
    }

    /// Asks by `question`, which gives `None` when a wallet would give up, and again after healing.
    pub async fn persist<A, F: Future<Output = Option<Result<A, Miss>>>>(
        &self,
        ticket: &Ticket,
        question: impl Fn() -> F,
    ) -> Result<A, Miss> {
        let try_once =
            async || question().await.inspect(|_| *self.last_answer_s.lock() = self.clock.now_s());
        if let Some(answer) = try_once().await {
            return answer;
        }
        self.scores.close(ticket, None);
        _ = self.is_healed.subscribe().wait_for(|is_healed| *is_healed).await;
        let _turn = self.repeats.acquire().await;
        while self.has_hope() {
            if let Some(answer) = try_once().await {
                if self.clock.now_s() > self.healed_s {
                    self.is_overdue.call_once(|| {
                        let failure = "requests were still open when the time for healing was over";
                        self.scores.update(|results| results.failures.push(failure.into()));
                    });
                }
                return answer;
            }
        }
        Err(Miss::Unanswered)
    }

    /// Sleeps, unless it is time to give up.
    pub async fn wait(&self, time: Duration) -> Result<(), Miss> {
        sleep(time).await;
        self.has_hope().then_some(()).ok_or(Miss::Unanswered)
    }

    /// Lets those who gave up ask again.
    pub fn heal(&self) {
        self.is_healed.send_replace(true);
    }

    /// A backlog that outlasts the healing fails the run. It is waited for all the same, because the
    /// checker would take the gaps in the record for broken promises.
    fn has_hope(&self) -> bool {
        self.clock.now_s() < self.healed_s.max(*self.last_answer_s.lock() + HEALING_S)
    }

    /// Takes note of a try that has just ended.
    pub fn tried(&self, ticket: &Ticket, asked_at: SystemTime, error: Option<&Error>) {
        self.scores.tried(self.clock.at(asked_at), error);
        // While more than f guardians are away, a clear "try later" is all that the mint owes.
        if matches!(error, Some(Error::Busy { .. })) && self.watch.has_seen_outage_since(asked_at) {
            self.scores.close(ticket, Some(Ending::Excused));
        }
    }
}
