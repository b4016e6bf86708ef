//! Verifies the requests that clients hand to this guardian. Garbage stops here.
//!
//! A session is verified in batches of its own, so a forger pays for its own bisection. Until a
//! session has shown sound requests, it takes turns with others like it on a few of the cores.
//!
//! But each batch pays for its pairings. So sessions that have shown many sound requests share
//! their batches, as far as their [`Trust`] reaches.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    net::IpAddr,
    slice,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use commonware_utils::sync::Mutex;
use futures::StreamExt;
use harbormint_protocol::{Notice, Rejection, Request, RequestId, Verified, verify_all};
use harbormint_transport::Place;
use tokio::sync::{Mutex as AsyncMutex, OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{
    Error, Runtime,
    batches::batches,
    entries::notes_in_and_out,
    gates::Reputation,
    guardian::Guardian,
    limits::{
        ADMIT_QUEUE_BYTES_MAX, ADMIT_QUEUE_REQUESTS_MAX, ADMIT_WAIT_MAX, CREDIT_MAX,
        CREDIT_PER_REJECTION, OWN_BATCH_NOTES_TARGET, PROBATION_NOTES_MAX, SHARED_GAP_MAX,
        UNAPPLIED_BYTES_MAX, UNPAID_MAX, VERIFY_GAP, VERIFY_NOTES_TARGET,
    },
    memory::Memory,
    metrics::Stage,
    pool::holding,
    reply::Outbox,
    spread::Admitted,
    trust::{Stake, Trust},
};

/// One session's requests, waiting to be verified.
pub(crate) struct Queue {
    client: Arc<Client>,
    candidates: mpsc::Sender<Candidate>,
    bytes: Arc<Semaphore>,
    memory: Memory,
}

pub(crate) struct Candidate {
    client: Arc<Client>,
    id: RequestId,
    request: Arc<Request>,
    since: SystemTime,
    _bytes: OwnedSemaphorePermit,
    _place: Place,
}

/// A candidate for a shared batch.
pub(crate) struct Staked(Candidate, Stake);

type Verdict = Result<Verified, Rejection>;

/// What is known of one session.
struct Client {
    address: IpAddr,
    outbox: Outbox,
    trust: Trust,
    /// A gateway with a few forgers behind it keeps its credit.
    credit: Mutex<isize>,
    /// A session that is not proven has one batch at a time in line.
    probation: AsyncMutex<()>,
}

impl Queue {
    pub fn new(
        address: IpAddr,
        outbox: Outbox,
        memory: Memory,
    ) -> (Self, mpsc::Receiver<Candidate>) {
        let (trust, credit, probation) = Default::default();
        let client = Arc::new(Client { address, outbox, trust, credit, probation });
        let (candidates, receiver) = mpsc::channel(ADMIT_QUEUE_REQUESTS_MAX);
        let bytes = Arc::new(Semaphore::new(ADMIT_QUEUE_BYTES_MAX));
        (Self { client, candidates, bytes, memory }, receiver)
    }

    /// Queues a request, or turns it away at once.
    pub fn offer<E: Runtime>(&self, guardian: &Guardian<E>, id: RequestId, request: Arc<Request>) {
        let since = guardian.context.current();
        if guardian.watches.lock().is_admitted(id, since) {
            return;
        }
        let enqueue = || {
            let len = borsh::object_length(&request).ok()?;
            let _bytes = self.bytes.clone().try_acquire_many_owned(len.try_into().ok()?).ok()?;
            let (request, _place) = (request.clone(), self.memory.hold(len));
            let candidate =
                Candidate { client: self.client.clone(), id, request, since, _bytes, _place };
            match self.client.trust.stake() {
                Some(stake) => guardian.shared_batches.try_send(Staked(candidate, stake)).ok(),
                None => self.candidates.try_send(candidate).ok(),
            }
        };
        if !has_room(guardian, &request) || enqueue().is_none() {
            turn_away(guardian, &self.client, id);
        }
    }
}

impl Candidate {
    fn notes(&self) -> usize {
        notes_in_and_out(&self.request)
    }
}

impl Client {
    fn reputation<E: Runtime>(&self, guardian: &Guardian<E>) -> Reputation {
        let is_suspect =
            || guardian.gates.suspects.lock().contains(self.address, guardian.context.current());
        match *self.credit.lock() {
            1.. => Reputation::Proven,
            0 if !is_suspect() => Reputation::New,
            _ => Reputation::Forger,
        }
    }

    fn settle(&self, batch: &[Candidate], verdicts: &[Verdict]) {
        let sound = batch.iter().zip(verdicts).filter(|(_, verdict)| verdict.is_ok());
        let bad = batch.len() - sound.clone().count();
        self.trust.settle(sound.map(|(candidate, _)| candidate.notes()).sum(), bad);
        let change = (batch.len() - bad).cast_signed() - bad.cast_signed() * CREDIT_PER_REJECTION;
        let mut credit = self.credit.lock();
        *credit = (*credit + change).clamp(-1, CREDIT_MAX);
    }
}

/// Verifies one session's own batches.
pub(crate) async fn run<E: Runtime>(
    guardian: &Guardian<E>,
    Queue { client, .. }: &Queue,
    candidates: mpsc::Receiver<Candidate>,
) {
    let target =
        || if *client.credit.lock() > 0 { OWN_BATCH_NOTES_TARGET } else { PROBATION_NOTES_MAX };
    let batches = batches(&guardian.context, candidates, || VERIFY_GAP, target, Candidate::notes);
    let each = |batch| admit_own(guardian, client, batch);
    batches.for_each_concurrent(guardian.pool.size().div_ceil(2), each).await;
}

/// Verifies the batches that sessions share.
///
/// What is verified together here is spread, vouched for and signed together at every guardian, and
/// each of those steps has a fixed cost. So when cores are short, batches come further apart.
pub(crate) async fn run_shared<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    staked: mpsc::Receiver<Staked>,
) -> Result<Infallible, Error> {
    let weigh = |Staked(candidate, _): &Staked| candidate.notes();
    let (clock, last_took) = (&guardian.context, Mutex::new(Duration::ZERO));
    let gap = || (*last_took.lock() * 2).clamp(VERIFY_GAP, SHARED_GAP_MAX);
    let batches = batches(clock, staked, gap, || VERIFY_NOTES_TARGET, weigh);
    let each = |batch| async {
        let since = clock.current();
        admit_shared(&guardian, batch).await;
        *last_took.lock() = clock.current().duration_since(since).unwrap_or_default();
    };
    batches.for_each_concurrent(guardian.pool.size().div_ceil(2), each).await;
    Err(Error::Stopped)
}

async fn admit_own<E: Runtime>(guardian: &Guardian<E>, client: &Client, mut batch: Vec<Candidate>) {
    let probation = client.probation.lock().await;
    let reputation = client.reputation(guardian);
    let turn = guardian.gates.of(reputation).clone().acquire_owned();
    let (turn, _probation) = if reputation == Reputation::Proven {
        drop(probation);
        let turn = turn.await;
        turn_away_late(guardian, &mut batch);
        (turn, None)
    } else {
        // A batch that is in line keeps its turn, or a crowd of forgers could keep a newcomer from
        // ever proving itself.
        turn_away_late(guardian, &mut batch);
        if batch.is_empty() {
            return;
        }
        (turn.await, Some(probation))
    };
    if batch.is_empty() {
        return;
    }

    let (federation, now) = (guardian.federation.clone(), guardian.context.current());
    let (suspects, address) = (guardian.gates.suspects.clone(), client.address);
    let requests: Vec<_> = batch.iter().map(|candidate| candidate.request.clone()).collect();
    let verify = move |rng: &mut _| {
        let verdicts = verify_all(&federation, requests, rng);
        // Here, so that hanging up does not save a forger's name.
        if verdicts.iter().any(Result::is_ok) {
            suspects.lock().credit(address, now);
        } else if reputation != Reputation::Proven {
            suspects.lock().blame(address, now);
        }
        verdicts
    };
    let verdicts = guardian.pool.run(Stage::Admit, holding(turn, verify)).await;

    client.settle(&batch, &verdicts);
    pass_on(guardian, batch, verdicts, now);
}

async fn admit_shared<E: Runtime>(guardian: &Guardian<E>, batch: Vec<Staked>) {
    // The stakes are held until the verdicts are settled.
    let (mut batch, _stakes): (Vec<_>, Vec<_>) = batch.into_iter().map(|s| (s.0, s.1)).unzip();
    turn_away_late(guardian, &mut batch);
    let (federation, now) = (guardian.federation.clone(), guardian.context.current());
    let requests: Vec<_> = batch.iter().map(|candidate| candidate.request.clone()).collect();
    let verify = move |rng: &mut _| verify_all(&federation, requests, rng);
    let verdicts = guardian.pool.run(Stage::Admit, verify).await;

    let mut sound_addresses = BTreeSet::new();
    for (candidate, verdict) in batch.iter().zip(&verdicts) {
        candidate.client.settle(slice::from_ref(candidate), slice::from_ref(verdict));
        if verdict.is_ok() && sound_addresses.insert(candidate.client.address) {
            guardian.gates.suspects.lock().credit(candidate.client.address, now);
        }
    }
    guardian.metrics.count("shared", batch.len());
    pass_on(guardian, batch, verdicts, now);
}

fn pass_on<E: Runtime>(
    guardian: &Guardian<E>,
    batch: Vec<Candidate>,
    verdicts: Vec<Verdict>,
    now: SystemTime,
) {
    guardian.metrics.count("rejected", verdicts.iter().filter(|verdict| verdict.is_err()).count());
    for (Candidate { id, client, .. }, verdict) in batch.into_iter().zip(verdicts) {
        match verdict.map(|verified| guardian.lane.try_send(Admitted::request(verified)).is_ok()) {
            Ok(true) => guardian.watches.lock().mark_admitted(id, now),
            Ok(false) => turn_away(guardian, &client, id),
            // Nothing is recorded against the id: this may be a damaged copy of a sound request.
            Err(rejection) => client.outbox.notify(Notice::Rejected { id, rejection }),
        }
    }
}

fn has_room<E: Runtime>(guardian: &Guardian<E>, request: &Request) -> bool {
    let reserve_keeps_up = || guardian.monitor.read(|status| status.unpaid) < UNPAID_MAX;
    !guardian.pool.is_overloaded()
        && guardian.unapplied_bytes.load(Relaxed) < UNAPPLIED_BYTES_MAX
        && guardian.lane.capacity() > 0
        && (request.terms.payout.is_none() || reserve_keeps_up())
}

fn turn_away_late<E: Runtime>(guardian: &Guardian<E>, batch: &mut Vec<Candidate>) {
    let now = guardian.context.current();
    for late in batch.extract_if(.., |candidate| now > candidate.since + ADMIT_WAIT_MAX) {
        turn_away(guardian, &late.client, late.id);
    }
}

fn turn_away<E: Runtime>(guardian: &Guardian<E>, client: &Client, id: RequestId) {
    guardian.metrics.count("turned_away", 1);
    client.outbox.busy(id);
}
