//! Verifies the batches in other guardians' lanes, before this one votes for them.
//!
//! A cheat can fill its lane with valid requests far faster than anyone can verify them, and that
//! proves nothing. So no lane gets more than half of the cores, and one that is crowded gets one.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::SystemTime,
};

use bytes::Bytes;
use futures::StreamExt;
use harbormint_ordering::Vouchers;
use harbormint_ordering::limits::LANE_CROWDED_BYTES;
use harbormint_protocol::{
    Entry, Federation, GuardianId, Request, Verified, VerifiedEntry, decode, verify_all,
};
use rand_core::CryptoRng;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::{
    Error, Runtime,
    batches::batches,
    guardian::Guardian,
    limits::{
        SIGN_WAIT_DEFERS_ALL, SIGN_WAIT_DEFERS_SOME, VALIDATE_BATCHES_PER_CORE,
        VALIDATE_QUEUE_BATCHES_MAX, VERIFY_GAP, VERIFY_NOTES_TARGET, VOUCHER_PATIENCE,
    },
    metrics::{Queued, Stage},
};

/// What ordering calls. Batches from all lanes are pooled, since a forged one convicts its author.
#[derive(Clone)]
pub(crate) struct Validator {
    jobs: mpsc::Sender<Job>,
    lanes: Arc<[LaneGate]>,
    /// How many notes of one lane may be queued or with a core.
    lane_notes_max: u32,
}

struct LaneGate {
    /// Bytes that have no verdict yet.
    backlog: Arc<AtomicUsize>,
    /// Locked while one batch takes its permits, so that the oldest is finished first.
    notes: Mutex<Arc<Semaphore>>,
}

/// Counts towards a backlog until it is dropped. Ordering may lose interest at any moment.
pub(crate) struct Waiting(Arc<AtomicUsize>, usize);

/// A batch, or one piece of a large one.
pub(crate) struct Job {
    author: u8,
    entries: Vec<Entry>,
    vouchers: Vouchers,
    turn: OwnedSemaphorePermit,
    verdict: oneshot::Sender<Option<Checked>>,
}

/// A valid batch, kept until its block comes.
#[derive(Clone)]
pub(crate) struct Checked {
    pub entries: Arc<[VerifiedEntry]>,
    pub since: SystemTime,
    _queued: Arc<Queued>,
    /// For a batch of our own: its bytes, counted until it is applied or lost.
    pub unapplied: Option<Arc<Waiting>>,
}

impl Validator {
    pub fn new(guardians: usize, cores: usize) -> (Self, mpsc::Receiver<Job>) {
        let (jobs, receiver) = mpsc::channel(VALIDATE_QUEUE_BATCHES_MAX);
        let notes = VERIFY_NOTES_TARGET * cores.div_ceil(2);
        let gate = |_| LaneGate {
            backlog: Arc::default(),
            notes: Mutex::new(Arc::new(Semaphore::new(notes))),
        };
        let lanes = (0..guardians).map(gate).collect();
        (Self { jobs, lanes, lane_notes_max: notes as u32 }, receiver)
    }

    /// The verdict, unless it was not needed or the guardian is stopping.
    async fn check(
        &self,
        author: u8,
        bytes: usize,
        entries: Vec<Entry>,
        vouchers: Vouchers,
    ) -> Option<Option<Checked>> {
        let gate = &self.lanes[usize::from(author)];
        let _waiting = Waiting::new(&gate.backlog, bytes);
        let mut answers = Vec::new();
        let notes = gate.notes.lock().await;
        for entries in pieces(entries) {
            let is_crowded = gate.backlog.load(Relaxed) > LANE_CROWDED_BYTES;
            let cost = if is_crowded { u32::MAX } else { weigh(&entries) as u32 };
            let turn =
                notes.clone().acquire_many_owned(cost.min(self.lane_notes_max)).await.ok()?;
            let (verdict, answer) = oneshot::channel();
            self.jobs
                .send(Job { author, entries, vouchers: vouchers.clone(), turn, verdict })
                .await
                .ok()?;
            answers.push(answer);
        }
        drop(notes);
        let verdicts = futures::future::try_join_all(answers).await.ok()?;
        Some(verdicts.into_iter().collect::<Option<_>>().map(Checked::join))
    }
}

impl harbormint_ordering::Validator for Validator {
    type Checked = Checked;

    fn validate(
        &self,
        author: u8,
        payload: Bytes,
        vouchers: Vouchers,
    ) -> impl Future<Output = Option<Checked>> + Send + 'static {
        let validator = self.clone();
        async move {
            match validator.check(author, payload.len(), decode(&payload).ok()?, vouchers).await {
                Some(verdict) => verdict,
                // To answer `None` here would be an accusation.
                None => std::future::pending().await,
            }
        }
    }
}

impl Waiting {
    pub fn new(backlog: &Arc<AtomicUsize>, bytes: usize) -> Self {
        backlog.fetch_add(bytes, Relaxed);
        Self(backlog.clone(), bytes)
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Checked {
    pub fn new<E: Runtime>(guardian: &Guardian<E>, entries: Vec<VerifiedEntry>) -> Self {
        let _queued = Arc::new(guardian.metrics.enqueue(Stage::Order));
        Self {
            entries: entries.into(),
            since: guardian.context.current(),
            _queued,
            unapplied: None,
        }
    }

    fn join(pieces: Vec<Self>) -> Self {
        let entries = pieces.iter().flat_map(|piece| piece.entries.iter().cloned()).collect();
        Self { entries, ..pieces.into_iter().last().expect("a batch has a piece") }
    }
}

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    jobs: mpsc::Receiver<Job>,
) -> Result<Infallible, Error> {
    let guardian = &*guardian;
    let weigh = |job: &Job| weigh(&job.entries);
    let batches = batches(&guardian.context, jobs, VERIFY_GAP, || VERIFY_NOTES_TARGET, weigh);
    let each = |jobs: Vec<Job>| async move {
        // Shares are needed from t guardians, but verdicts only from f+1. So one that is short of
        // cores gives the others time to vouch.
        let signing_wait = guardian.pool.signing_wait();
        let (now, later): (Vec<_>, _) = jobs.into_iter().partition(|job| {
            let is_our_turn = is_among_first(&guardian.federation, guardian.me, job.author);
            signing_wait <= if is_our_turn { SIGN_WAIT_DEFERS_ALL } else { SIGN_WAIT_DEFERS_SOME }
        });
        let deferred = async {
            if !later.is_empty() {
                guardian.context.sleep(VOUCHER_PATIENCE).await;
                verify(guardian, later).await;
            }
        };
        futures::join!(verify(guardian, now), deferred);
    };
    batches.for_each_concurrent(VALIDATE_BATCHES_PER_CORE * guardian.pool.size(), each).await;
    Err(Error::Stopped)
}

/// The f+1 guardians after a lane's author verify it first. With the author, that is one to spare.
fn is_among_first(federation: &Federation, me: GuardianId, author: u8) -> bool {
    (me.index() + federation.n() - usize::from(author)) % federation.n() <= federation.f() + 1
}

async fn verify<E: Runtime>(guardian: &Guardian<E>, mut jobs: Vec<Job>) {
    // Others may settle a batch before it gets a core. Skipping it is how a guardian that has
    // fallen behind gets back.
    let is_open = |job: &Job| !job.verdict.is_closed() && !job.vouchers.are_enough();
    jobs.retain(is_open);
    if jobs.is_empty() {
        return;
    }
    let federation = guardian.federation.clone();
    let verify = move |rng: &mut _| {
        let (entries, verdicts, _turns): (Vec<_>, Vec<_>, Vec<_>) = jobs
            .into_iter()
            .filter(is_open)
            .map(|job| (job.entries, job.verdict, job.turn))
            .collect();
        verdicts.into_iter().zip(verify_batches(&federation, &entries, rng))
    };
    for (verdict, verified) in guardian.pool.run(Stage::Validate, verify).await {
        let _ = verdict.send(verified.map(|entries| Checked::new(guardian, entries)));
    }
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

/// The entries of a batch in a finalized block. An honest guardian has verified them.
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

fn weigh(entries: &[Entry]) -> usize {
    let weigh = |entry: &Entry| match entry {
        Entry::Request(request) => notes_in_and_out(request).max(1),
        Entry::Paid(_) => 1,
    };
    entries.iter().map(weigh).sum()
}

/// Cuts a batch into at least one piece, each a job for one core.
fn pieces(entries: Vec<Entry>) -> Vec<Vec<Entry>> {
    let (mut pieces, mut piece, mut weight) = (Vec::new(), Vec::new(), 0);
    for entry in entries {
        if weight >= VERIFY_NOTES_TARGET {
            pieces.push(std::mem::take(&mut piece));
            weight = 0;
        }
        weight += weigh(std::slice::from_ref(&entry));
        piece.push(entry);
    }
    pieces.push(piece);
    pieces
}

fn requests(entries: &[Entry]) -> impl Iterator<Item = &Arc<Request>> {
    entries.iter().filter_map(|entry| match entry {
        Entry::Request(request) => Some(request),
        Entry::Paid(_) => None,
    })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use harbormint_crypto::ed25519::Signature;
    use harbormint_ordering::Validator as _;
    use harbormint_protocol::{Paid, RequestId, encode};

    use super::*;

    #[test]
    fn a_lane_gets_half_of_the_cores_and_a_crowded_one_gets_one() {
        let paid = Entry::Paid(Paid { request: RequestId([0; 32]), signature: Signature([0; 64]) });
        let payload = Bytes::from(encode(&vec![paid; 8 * VERIFY_NOTES_TARGET]));
        let (validator, mut jobs) = Validator::new(4, 8);
        let mut waiting = Vec::new();
        let mut push = |author, batches| {
            waiting
                .extend((0..batches).map(|_| {
                    validator.validate(author, payload.clone(), Vouchers::new(1)).boxed()
                }));
            waiting.iter_mut().for_each(|verdict| assert!(verdict.now_or_never().is_none()));
            std::iter::from_fn(|| jobs.try_recv().ok()).collect::<Vec<_>>()
        };

        let first = push(1, 1);
        assert_eq!(first.len(), 4);
        assert!(push(1, LANE_CROWDED_BYTES / payload.len()).is_empty());
        let other_lane = push(2, 1);
        assert_eq!(other_lane.len(), 4);

        // One piece was in line before the lane became crowded.
        drop(first);
        for _ in 0..3 {
            assert_eq!(push(1, 0).len(), 1);
        }
    }
}
