//! Verifies the requests that clients hand to this guardian. Garbage stops here.
//!
//! Each session is verified in batches of its own, so a forger pays for its own bisection.

use std::{sync::Arc, time::SystemTime};

use commonware_utils::sync::Mutex;
use futures::StreamExt;
use harbormint_protocol::{Notice, Request, RequestId, verify_all};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{
    Runtime,
    batches::batches,
    guardian::Guardian,
    limits::{
        ADMIT_QUEUE_BYTES_MAX, ADMIT_QUEUE_REQUESTS_MAX, ADMIT_WAIT_MAX, PROBATION_NOTES_MAX,
        UNPAID_MAX, VERIFY_GAP, VERIFY_NOTES_TARGET,
    },
    metrics::Stage,
    reply::Outbox,
    spread::Admitted,
    validate::notes_in_and_out,
};

/// One session's requests, waiting to be verified.
pub(crate) struct Queue {
    candidates: mpsc::Sender<Candidate>,
    bytes: Arc<Semaphore>,
}

pub(crate) struct Candidate {
    id: RequestId,
    request: Arc<Request>,
    since: SystemTime,
    _bytes: OwnedSemaphorePermit,
}

/// How many cores the sessions of each reputation may use between them, and how many their chores.
pub(crate) struct Gates {
    proven: Semaphore,
    new: Semaphore,
    forgers: Semaphore,
    pub chores: Semaphore,
}

/// What a session's last batch was like. A gateway with a few forgers behind it is still proven.
#[derive(Clone, Copy, PartialEq)]
enum Reputation {
    Proven,
    New,
    Forger,
}

impl Queue {
    pub fn new() -> (Self, mpsc::Receiver<Candidate>) {
        let (candidates, receiver) = mpsc::channel(ADMIT_QUEUE_REQUESTS_MAX);
        (Self { candidates, bytes: Arc::new(Semaphore::new(ADMIT_QUEUE_BYTES_MAX)) }, receiver)
    }

    /// Queues a request, or turns it away at once.
    pub fn offer<E: Runtime>(
        &self,
        guardian: &Guardian<E>,
        outbox: &Outbox,
        id: RequestId,
        request: Arc<Request>,
    ) {
        let since = guardian.context.current();
        if guardian.watches.lock().is_admitted(id, since) {
            return;
        }
        let enqueue = || {
            let len = borsh::object_length(&request).ok()?.try_into().ok()?;
            let _bytes = self.bytes.clone().try_acquire_many_owned(len).ok()?;
            self.candidates.try_send(Candidate { id, request: request.clone(), since, _bytes }).ok()
        };
        if !has_room(guardian, &request) || enqueue().is_none() {
            turn_away(guardian, outbox, id);
        }
    }
}

impl Gates {
    pub fn new(cores: usize) -> Self {
        Self {
            proven: Semaphore::new(cores.div_ceil(2)),
            new: Semaphore::new(cores.div_ceil(4)),
            forgers: Semaphore::new(1),
            chores: Semaphore::new(cores.div_ceil(3)),
        }
    }

    fn of(&self, reputation: Reputation) -> &Semaphore {
        match reputation {
            Reputation::Proven => &self.proven,
            Reputation::New => &self.new,
            Reputation::Forger => &self.forgers,
        }
    }
}

pub(crate) async fn run<E: Runtime>(
    guardian: &Guardian<E>,
    outbox: &Outbox,
    candidates: mpsc::Receiver<Candidate>,
) {
    let reputation = &Mutex::new(Reputation::New);
    let target = || match *reputation.lock() {
        Reputation::Proven => VERIFY_NOTES_TARGET,
        Reputation::New | Reputation::Forger => PROBATION_NOTES_MAX,
    };
    let weigh = |candidate: &Candidate| notes_in_and_out(&candidate.request);
    let batches = batches(&guardian.context, candidates, VERIFY_GAP, target, weigh);
    let each = |batch| admit(guardian, outbox, reputation, batch);
    batches.for_each_concurrent(guardian.pool.size().div_ceil(2), each).await;
}

async fn admit<E: Runtime>(
    guardian: &Guardian<E>,
    outbox: &Outbox,
    reputation: &Mutex<Reputation>,
    mut batch: Vec<Candidate>,
) {
    let gate = guardian.gates.of(*reputation.lock());
    let _turn = gate.acquire().await;
    let now = guardian.context.current();
    for late in batch.extract_if(.., |candidate| now > candidate.since + ADMIT_WAIT_MAX) {
        turn_away(guardian, outbox, late.id);
    }
    if batch.is_empty() {
        return;
    }

    let federation = guardian.federation.clone();
    let requests: Vec<_> = batch.iter().map(|candidate| candidate.request.clone()).collect();
    let verify = move |rng: &mut _| verify_all(&federation, requests, rng);
    let verdicts = guardian.pool.run(Stage::Admit, verify).await;

    let bad = verdicts.iter().filter(|verdict| verdict.is_err()).count();
    *reputation.lock() = match bad {
        0 => Reputation::Proven,
        _ if bad > 2 && bad * 4 > verdicts.len() => Reputation::Forger,
        _ if bad == verdicts.len() => Reputation::New,
        _ => Reputation::Proven,
    };
    guardian.metrics.count("rejected", bad);
    for (Candidate { id, .. }, verdict) in batch.into_iter().zip(verdicts) {
        match verdict.map(|verified| guardian.lane.try_send(Admitted::request(verified)).is_ok()) {
            Ok(true) => guardian.watches.lock().mark_admitted(id, now),
            Ok(false) => turn_away(guardian, outbox, id),
            // Nothing is recorded against the id: this may be a damaged copy of a sound request.
            Err(rejection) => outbox.notify(Notice::Rejected { id, rejection }),
        }
    }
}

fn has_room<E: Runtime>(guardian: &Guardian<E>, request: &Request) -> bool {
    let reserve_keeps_up = || guardian.monitor.read(|status| status.unpaid) < UNPAID_MAX;
    !guardian.pool.is_overloaded()
        && guardian.lane.capacity() > 0
        && (request.terms.payout.is_none() || reserve_keeps_up())
}

fn turn_away<E: Runtime>(guardian: &Guardian<E>, outbox: &Outbox, id: RequestId) {
    guardian.metrics.count("turned_away", 1);
    outbox.busy(id);
}
