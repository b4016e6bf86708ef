//! Finds out whether a batch in another guardian's lane is valid, before this one votes to finalize it.
//!
//! The word of t guardians settles that, so each batch is verified by its author and the t−1 others
//! that it names. The same job signs it, since checking an output is most of signing it. The rest are
//! *spares*. They verify it only if that word is late, and stop as soon as it comes.
//!
//! A cheat can fill its lane with valid requests far faster than anyone can verify them, and that
//! proves nothing. So no lane gets more than half of the cores, and one that is crowded with
//! requests that nobody waits for gets an eighth.

use std::{
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use commonware_macros::select;
use futures::{FutureExt, StreamExt, stream::FuturesOrdered};
use harbormint_ordering::{Attesters, limits::LANE_CROWDED_BYTES};
use harbormint_protocol::{Entry, Federation, GuardianId, LaneBatch, decode};
use harbormint_steps::{self as steps, Step};
use harbormint_worker::{Begun, Class, JOB_NOTES_TARGET, Pool, Sound, pieces, vouched, weigh};
use tokio::sync::{Mutex, Semaphore, oneshot};

use super::entries::only_moves_the_cursor;
use crate::{
    Runtime,
    cpu_pool::CpuPool,
    lag::Lag,
    lane::checked::{Checked, Waiting},
    limits::{VERDICT_TIME_ALLOWED, WATCHED_SAMPLE_STEP},
    metrics::{Metrics, Stage},
    sign::Signer,
    status::Monitor,
};

/// What ordering calls.
pub(crate) struct Validator<E>(pub Arc<Validation<E>>);

pub(crate) struct Validation<E> {
    pub context: E,
    pub federation: Arc<Federation>,
    /// Its amendments change after the federation has followed them.
    pub monitor: Monitor,
    pub workers: Pool,
    pub signer: Arc<Signer<E>>,
    pub pool: Arc<CpuPool<E>>,
    pub lag: Lag,
    pub metrics: Arc<Metrics>,
    pub lanes: Vec<LaneQuota>,
}

/// One lane's part of the workers' cores.
pub(crate) struct LaneQuota {
    /// Bytes that have no verdict yet.
    backlog: Arc<AtomicUsize>,
    /// Locked while one batch takes its permits, so that the oldest is finished first.
    turn: Mutex<()>,
    permits: Semaphore,
}

/// A lane's whole part. Workers come and go, so it is not counted in notes.
const PERMITS: usize = 1 << 20;

impl<E: Runtime> harbormint_ordering::Validator for Validator<E> {
    type Checked = Checked;

    fn matters(&self, payload: &[u8]) -> bool {
        !only_moves_the_cursor(payload)
    }

    fn is_convicted(&self, guardian: u8) -> bool {
        self.0.monitor.read(|status| status.convicted.contains(&GuardianId(guardian)))
    }

    fn validate(
        &self,
        author: u8,
        payload: Bytes,
        attesters: Attesters,
    ) -> impl Future<Output = Option<Checked>> + Send + 'static {
        let this = self.0.clone();
        // One that is behind lets the spares verify in its place, since most of its batches are final.
        if this.lag.is_behind() {
            attesters.defer();
        }
        let check = async move {
            let batch: LaneBatch = decode(&payload).ok()?;
            // Nobody could judge a forgery under a roster that its author has made up.
            batch.under_its_roster(&this.federation)?;
            let entries = batch.entries;
            this.learn_keysets(&entries).await;
            let begun = Begun::default();
            // A job that is under way signs the batch too. If we gave it up, a second would have to.
            // A guardian that is short of cores starts nearly every job just before the word comes.
            let needless = async {
                attesters.enough().await;
                if begun.entries() == entries.len().max(1) {
                    pending().await
                }
                attesters.skip();
            };
            let batch = select! {
                () = needless => this.adopt(entries.clone()).await,
                verdict = this.verify(author, (&entries, payload.len()), &attesters, &begun) => verdict,
            }?;
            let drafted = this.signer.draft(author, batch);
            Some(Checked::new(drafted, this.context.current(), &this.metrics))
        };
        // Ordering awaits this on the task that votes, which must not decode and hash every request.
        let (mut verdict, awaited) = oneshot::channel();
        self.0.context.child("batch").spawn(|_| async move {
            select! {
                () = verdict.closed() => {},
                checked = check => drop(verdict.send(checked)),
            }
        });
        async {
            match awaited.await {
                Ok(checked) => checked,
                // The guardian is stopping. To make up a verdict would be an accusation.
                Err(_) => pending().await,
            }
        }
    }
}

impl<E> Clone for Validator<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime> Validation<E> {
    /// Waits until our ledger has announced every keyset in `entries`. An honest author's has, and is
    /// only ahead of ours. A cheat that makes one up stops its own lane.
    async fn learn_keysets(&self, entries: &[Entry]) {
        let mut requests = entries.iter().filter_map(Entry::request);
        while let Some(early) = requests.find(|it| !it.has_known_keysets(&self.federation)) {
            self.monitor
                .shown_amendments()
                .until(|_| early.has_known_keysets(&self.federation))
                .await;
        }
    }

    /// Whether clients wait for most of the requests among `entries`.
    fn is_watched(&self, entries: &[Entry]) -> bool {
        let sample = self.signer.wanted(entries.iter().step_by(WATCHED_SAMPLE_STEP));
        2 * sample.iter().flatten().count() > sample.len()
    }

    /// Takes the attesters' word.
    async fn adopt(&self, entries: Vec<Entry>) -> Option<Vec<Sound>> {
        let federation = self.federation.clone();
        let adopt = move |_: &mut _| {
            vouched(&federation, &entries).into_iter().map(|it| it.ok().map(Sound::from)).collect()
        };
        self.pool.run(Stage::Validate, adopt).await
    }

    /// Verifies a batch of so many bytes when it is our turn.
    async fn verify(
        &self,
        author: u8,
        (entries, bytes): (&[Entry], usize),
        attesters: &Attesters,
        begun: &Begun,
    ) -> Option<Vec<Sound>> {
        let came = self.context.current();
        let slowness = self.workers.turnaround().saturating_sub(VERDICT_TIME_ALLOWED);
        let is_spare = attesters.turn(&self.context, slowness).await;
        let class = if is_spare { Class::Spare } else { Class::Lane };
        let verify = |entries| self.signer.verify(class, entries, begun);
        // An honest lane is crowded at the mint's limit, and with fewer cores it would stay so.
        let bytes = if !is_spare && self.is_watched(entries) { 0 } else { bytes };
        let quota = &self.lanes[usize::from(author)];
        let verdicts = quota.run(entries.to_vec(), bytes, self.workers.cores(), verify).await;
        let batch: Vec<_> = verdicts.into_iter().collect::<Result<_, _>>().ok()?;
        self.metrics.count("verified", batch.len());
        self.metrics.count("stood_in", if is_spare { batch.len() } else { 0 });
        let took = self.context.current().duration_since(came).unwrap_or_default();
        let ids = batch.iter().filter_map(|it| Some(it.entry.request()?.id()));
        steps::requests(Step::Verified(took), ids);
        Some(batch)
    }
}

impl LaneQuota {
    pub fn new() -> Self {
        let (backlog, turn) = Default::default();
        Self { backlog, turn, permits: Semaphore::new(PERMITS) }
    }

    /// Has `verify` take a batch's `entries` piece by piece, as the lane has room among `cores`.
    async fn run<T, F: Future<Output = Vec<T>>>(
        &self,
        entries: Vec<Entry>,
        bytes: usize,
        cores: usize,
        verify: impl Fn(Vec<Entry>) -> F,
    ) -> Vec<T> {
        let pieces = pieces(entries, weigh);
        let _waiting = Waiting::new(&self.backlog, bytes);
        let (mut begun, mut verdicts) = (FuturesOrdered::new(), Vec::new());
        let turn = self.turn.lock().await;
        for (entries, notes) in pieces {
            // More cores have more under way at an honest rate.
            let is_crowded = self.backlog.load(Relaxed) > LANE_CROWDED_BYTES * (cores / 8).max(1);
            let jobs = cores.div_ceil(if is_crowded { 8 } else { 2 });
            let cost = PERMITS.min(PERMITS * notes / (JOB_NOTES_TARGET * jobs));
            let mut room = pin!(self.permits.acquire_many(cost as u32));
            // The permits that it waits for may be those of this batch's earlier pieces.
            let permit = loop {
                select! {
                    permit = &mut room => break permit,
                    done = next_or_never(&mut begun) => verdicts.extend(done),
                }
            };
            begun.push_back(verify(entries).inspect(move |_| drop(permit)));
        }
        drop(turn);
        verdicts.extend(begun.concat().await);
        verdicts
    }
}

async fn next_or_never<F: Future>(futures: &mut FuturesOrdered<F>) -> F::Output {
    match futures.next().await {
        Some(output) => output,
        None => pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use harbormint_protocol::{Request, encode};

    use super::*;
    use crate::fixtures::reissue;

    #[test]
    fn a_lane_gets_half_of_the_cores_and_a_crowded_one_gets_one() {
        let mut request = Request::clone(&reissue(1, 1));
        request.terms.outputs = vec![request.terms.outputs[0]; JOB_NOTES_TARGET / 8 - 2];
        let entries = vec![Entry::Request(request.into()); 8 * 6];
        let payload = encode(&entries);
        let (lanes, begun) = ([LaneQuota::new(), LaneQuota::new()], RefCell::new(Vec::new()));
        let verify = |_| {
            let (sender, done) = oneshot::channel::<()>();
            begun.borrow_mut().push(sender);
            done.map(|_| vec![()])
        };
        let mut waiting = Vec::new();
        let mut push =
            |lane: usize, batches| {
                waiting.extend((0..batches).map(|_| {
                    lanes[lane].run(entries.clone(), payload.len(), 8, verify).boxed_local()
                }));
                for _ in 0..3 {
                    waiting.retain_mut(|verdict| verdict.now_or_never().is_none());
                }
                begun.take()
            };

        let first = push(0, 1);
        assert_eq!(first.len(), 4);
        assert!(push(0, LANE_CROWDED_BYTES / payload.len()).is_empty());
        let other_lane = push(1, 1);
        assert_eq!(other_lane.len(), 4);

        // One piece was in line before the lane became crowded.
        drop(first);
        for _ in 0..2 {
            assert_eq!(push(0, 0).len(), 1);
        }
    }
}
