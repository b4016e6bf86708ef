//! Verifies the batches in other guardians' lanes, before this one votes for them.

use std::{convert::Infallible, sync::Arc, time::SystemTime};

use bytes::Bytes;
use futures::StreamExt;
use harbormint_protocol::{
    Entry, Federation, Request, Verified, VerifiedEntry, decode, verify_all,
};
use rand_core::CryptoRng;
use tokio::sync::{mpsc, oneshot};

use crate::{
    Error, Runtime,
    batches::batches,
    guardian::Guardian,
    limits::{VALIDATE_QUEUE_BATCHES_MAX, VERIFY_GAP, VERIFY_NOTES_TARGET},
    metrics::{Queued, Stage},
};

/// What ordering calls. Batches from all lanes are pooled, since a forged one convicts its author.
#[derive(Clone)]
pub(crate) struct Validator(mpsc::Sender<Job>);

pub(crate) struct Job {
    entries: Vec<Entry>,
    verdict: oneshot::Sender<Option<Checked>>,
}

/// A valid batch, kept until its block comes.
#[derive(Clone)]
pub(crate) struct Checked {
    pub entries: Arc<[VerifiedEntry]>,
    pub since: SystemTime,
    _queued: Arc<Queued>,
}

impl Validator {
    pub fn new() -> (Self, mpsc::Receiver<Job>) {
        let (jobs, receiver) = mpsc::channel(VALIDATE_QUEUE_BATCHES_MAX);
        (Self(jobs), receiver)
    }
}

impl harbormint_ordering::Validator for Validator {
    type Checked = Checked;

    fn validate(
        &self,
        _: u8,
        payload: Bytes,
    ) -> impl Future<Output = Option<Checked>> + Send + 'static {
        let jobs = self.0.clone();
        async move {
            let (verdict, answer) = oneshot::channel();
            let _ = jobs.send(Job { entries: decode(&payload).ok()?, verdict }).await;
            match answer.await {
                Ok(verdict) => verdict,
                // We are stopping. `None` would be an accusation.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

impl Checked {
    pub fn new<E: Runtime>(guardian: &Guardian<E>, entries: Vec<VerifiedEntry>) -> Self {
        let _queued = Arc::new(guardian.metrics.enqueue(Stage::Order));
        Self { entries: entries.into(), since: guardian.context.current(), _queued }
    }
}

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    jobs: mpsc::Receiver<Job>,
) -> Result<Infallible, Error> {
    let guardian = &*guardian;
    let weigh = |job: &Job| requests(&job.entries).map(|r| notes_in_and_out(r)).sum::<usize>() + 1;
    let batches = batches(&guardian.context, jobs, VERIFY_GAP, || VERIFY_NOTES_TARGET, weigh);
    let each = |jobs: Vec<Job>| async move {
        let (entries, verdicts): (Vec<_>, Vec<_>) =
            jobs.into_iter().map(|j| (j.entries, j.verdict)).unzip();
        let federation = guardian.federation.clone();
        let verify = move |rng: &mut _| verify_batches(&federation, &entries, rng);
        for (verdict, verified) in
            verdicts.into_iter().zip(guardian.pool.run(Stage::Validate, verify).await)
        {
            let _ = verdict.send(verified.map(|entries| Checked::new(guardian, entries)));
        }
    };
    batches.for_each_concurrent(2 * guardian.pool.size(), each).await;
    Err(Error::Stopped)
}

/// The one rule for batches: a batch is valid if every entry in it is.
pub(crate) fn verify_batches(
    federation: &Federation,
    batches: &[Vec<Entry>],
    rng: &mut impl CryptoRng,
) -> Vec<Option<Vec<VerifiedEntry>>> {
    let all = batches.iter().flat_map(|entries| requests(entries)).cloned();
    let mut verdicts = verify_all(federation, all, rng).into_iter();
    let mut verify = |entry: &Entry| match entry {
        Entry::Request(_) => Some(VerifiedEntry::Request(Arc::new(verdicts.next()?.ok()?))),
        Entry::Paid(paid) => paid.verify(federation).then_some(VerifiedEntry::Paid(paid.request)),
    };
    let verify_batch = |entries: &Vec<Entry>| {
        // Every entry takes its verdict, also after a bad one, or the next batch would get it.
        let each: Vec<_> = entries.iter().map(&mut verify).collect();
        each.into_iter().collect()
    };
    batches.iter().map(verify_batch).collect()
}

/// The entries of a batch in a finalized block. A quorum has verified them.
pub(crate) fn finalized(federation: &Federation, payload: &[u8]) -> Option<Arc<[VerifiedEntry]>> {
    let verified = |entry| match entry {
        Entry::Request(request) => {
            VerifiedEntry::Request(Arc::new(Verified::by_quorum(federation, request)))
        }
        Entry::Paid(paid) => VerifiedEntry::Paid(paid.request),
    };
    Some(decode::<Vec<Entry>>(payload).ok()?.into_iter().map(verified).collect())
}

/// A rough measure of the work in verifying a request.
pub(crate) fn notes_in_and_out(request: &Request) -> usize {
    request.witnesses.len() + request.terms.outputs.len()
}

fn requests(entries: &[Entry]) -> impl Iterator<Item = &Arc<Request>> {
    entries.iter().filter_map(|entry| match entry {
        Entry::Request(request) => Some(request),
        Entry::Paid(_) => None,
    })
}
