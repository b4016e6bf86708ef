//! Verifies requests before the guardians see them, for as long as forgeries keep coming.
//!
//! Forgeries cost a stranger nothing to make, and each one that is passed on costs the gateway what
//! forty accepted requests have earned it at a guardian. Verifying here would always be safe, but
//! adds a third to a gateway's work. So the screen goes up at the first forgery. It is the same for
//! all members, and they pay for it by [fair shares](harbormint_transport::fair).

use std::{num::NonZeroUsize, sync::Arc, time::Instant};

use commonware_runtime::telemetry::metrics::{Counter, MetricsExt};
use commonware_utils::sync::Mutex;
use futures::{FutureExt, StreamExt};
use harbormint_client::{Answer, Error, Runtime};
use harbormint_protocol::{Federation, Rejection, Request, verify_all};
use harbormint_transport::batches::batches;
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
};

use crate::limits::{BUSY, SCREEN_BATCH_MAX, SCREEN_GAP, SCREEN_QUEUE_MAX, SCREEN_UP_FOR};

/// One gateway's screen. Clones share it.
#[derive(Clone)]
pub struct Screen {
    queue: mpsc::Sender<Suspect>,
    last_forgery: Arc<Mutex<Option<Instant>>>,
}

type Suspect = (Arc<Request>, oneshot::Sender<Result<(), Rejection>>);

/// Has a request verified when dropped, since a forger need not wait for the guardians' verdict.
struct Unsettled<'a>(&'a Screen, Option<Arc<Request>>);

impl Screen {
    /// Starts a screen that is down, and that verifies on so many `cores` at most.
    pub fn start(context: impl Runtime, federation: Arc<Federation>, cores: NonZeroUsize) -> Self {
        let (queue, suspects) = mpsc::channel(SCREEN_QUEUE_MAX);
        let screen = Self { queue, last_forgery: Arc::default() };
        let last_forgery = screen.last_forgery.clone();
        let verified: Counter = context.counter("verified", "Requests that the screen verified");
        context.spawn(async move |clock| {
            let each = |batch: Vec<Suspect>| {
                let (federation, last_forgery) = (federation.clone(), last_forgery.clone());
                let (verified, count) = (&verified, batch.len() as u64);
                spawn_blocking(move || judge(&federation, batch, &last_forgery))
                    .map(move |_| verified.inc_by(count))
            };
            let batches = batches(&clock, suspects, || SCREEN_GAP, || SCREEN_BATCH_MAX, |_| 1);
            batches.map(each).buffer_unordered(cores.get()).count().await
        });
        screen
    }

    /// Whether requests are to be [verified](Self::verify) before they are passed on.
    pub fn is_up(&self) -> bool {
        self.last_forgery.lock().is_some_and(|at| at.elapsed() < SCREEN_UP_FOR)
    }

    /// Verifies `request`, in a batch with others.
    pub async fn verify(&self, request: Arc<Request>) -> Result<(), Error> {
        let (reply, verdict) = oneshot::channel();
        self.queue.try_send((request, reply)).map_err(|_| BUSY)?;
        Ok(verdict.await.map_err(|_| BUSY)??)
    }

    /// Waits for the guardians' answer to an unverified request, and goes up if that is a forgery.
    pub async fn watch(
        &self,
        request: Arc<Request>,
        answer: impl Future<Output = Result<Answer, Error>>,
    ) -> Result<Answer, Error> {
        let mut unsettled = Unsettled(self, Some(request));
        let answer = answer.await;
        unsettled.1.take_if(|_| !matches!(answer, Err(Error::Rejected(_))));
        answer
    }
}

impl Drop for Unsettled<'_> {
    fn drop(&mut self) {
        if let Some(request) = self.1.take() {
            _ = self.0.queue.try_send((request, oneshot::channel().0));
        }
    }
}

fn judge(federation: &Federation, batch: Vec<Suspect>, last_forgery: &Mutex<Option<Instant>>) {
    let (requests, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let verdicts = verify_all(federation, requests, &mut rand::rng());
    if verdicts.iter().any(Result::is_err) {
        *last_forgery.lock() = Some(Instant::now());
    }
    for (reply, verdict) in replies.into_iter().zip(verdicts) {
        _ = reply.send(verdict.map(drop));
    }
}
