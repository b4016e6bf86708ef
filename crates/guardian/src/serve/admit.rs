//! Verifies the requests that clients hand to this guardian. Garbage stops here.
//!
//! Each request has a reservation on it, which its session gets back if it is accepted. Batches pay for
//! their pairings, so sessions that have earned enough share theirs, and reserve also what a forgery
//! would cost the others. Any other session is verified in small batches of its own.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use futures::StreamExt;
use harbormint_protocol::{Entry, Inputs, Notice, Request, RequestId, Topic, price};
use harbormint_transport::{Permit, batches::batches, fair::Reservation};
use harbormint_worker::{Class, JOB_NOTES_TARGET, weigh};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::reply::Outbox;
use crate::{
    Error, Runtime,
    guardian::Guardian,
    limits::{
        ADMIT_QUEUE_BYTES_MAX, ADMIT_QUEUE_REQUESTS_MAX, ADMIT_WAIT_MAX,
        OWN_BATCH_RESERVATION_TARGET, POOL_WAIT_MAX, SHARED_QUEUE_REQUESTS_MAX, VERIFY_GAP,
    },
    pin::claims::Claim,
    spread::Admitted,
};

/// One session's requests, waiting to be verified.
pub(crate) struct Queue {
    outbox: Outbox,
    candidates: mpsc::Sender<Candidate>,
    bytes: Arc<Semaphore>,
}

pub(crate) struct Candidate {
    outbox: Outbox,
    id: RequestId,
    request: Arc<Request>,
    since: SystemTime,
    _bytes: OwnedSemaphorePermit,
    _permit: Permit,
}

/// A candidate whose reservation is paid.
pub(crate) struct Reserved(Candidate, Reservation);

impl Queue {
    pub fn new(outbox: Outbox) -> (Self, mpsc::Receiver<Candidate>) {
        let (candidates, receiver) = mpsc::channel(ADMIT_QUEUE_REQUESTS_MAX);
        let bytes = Arc::new(Semaphore::new(ADMIT_QUEUE_BYTES_MAX));
        (Self { outbox, candidates, bytes }, receiver)
    }

    /// Queues a request, or turns it away at once.
    pub fn offer<E: Runtime>(&self, guardian: &Guardian<E>, id: RequestId, request: Arc<Request>) {
        let since = guardian.context.current();
        if guardian.watches.lock().is_admitted(id, since) {
            return;
        }
        let needs_reserve =
            request.terms.payout.is_some() || matches!(request.inputs, Inputs::Deposit(_));
        if needs_reserve && guardian.is_paused() {
            return self.outbox.put_off(Topic::Request(id), true);
        }
        let source = self.outbox.resources().holder.source();
        if request.terms.payout.is_some() && !guardian.payout_room.is_open_to(source) {
            return no_payout_room(guardian, &self.outbox, id);
        }
        let enqueue = || {
            let (len, resources) = (borsh::object_length(&request).ok()?, self.outbox.resources());
            let _bytes = self.bytes.clone().try_acquire_many_owned(len.try_into().ok()?).ok()?;
            let (outbox, _permit) = (self.outbox.clone(), resources.hold(len));
            let candidate =
                Candidate { outbox, id, request: request.clone(), since, _bytes, _permit };
            let shared = candidate.reservation() + price::SEARCH;
            match resources.requests.pay_leaving(shared, Duration::ZERO) {
                Some(reservation) => {
                    let sent = guardian.shared_batches.try_send(Reserved(candidate, reservation));
                    sent.map_err(|full| full.into_inner().1.refund()).ok()
                }
                None => self.candidates.try_send(candidate).ok(),
            }
        };
        if let Some(cause) = shortage(guardian).or_else(|| enqueue().is_none().then_some("session"))
        {
            turn_away(guardian, &self.outbox, id, cause);
        }
    }
}

impl Candidate {
    fn reservation(&self) -> Duration {
        price::reservation(&self.request)
    }

    fn is_late(&self, now: SystemTime) -> bool {
        now > self.since + ADMIT_WAIT_MAX
    }
}

/// Verifies one session's own batches.
pub(crate) async fn run<E: Runtime>(
    guardian: &Guardian<E>,
    Queue { outbox, .. }: &Queue,
    candidates: mpsc::Receiver<Candidate>,
) {
    let target = || OWN_BATCH_RESERVATION_TARGET.as_micros() as usize;
    let weigh = |candidate: &Candidate| candidate.reservation().as_micros() as usize;
    let each = async |mut batch: Vec<Candidate>| {
        let now = guardian.context.current();
        batch
            .extract_if(.., |it| it.is_late(now))
            .for_each(|late| turn_away(guardian, outbox, late.id, "session"));
        if batch.is_empty() {
            return;
        }
        // A batch keeps its turn however late that comes, or a crowd could keep a newcomer out.
        let price = price::BATCH + batch.iter().map(Candidate::reservation).sum::<Duration>();
        let mut payment = outbox.resources().requests.pay(price).await;
        let reservation = |candidate: Candidate| {
            let reservation = payment.split_off(candidate.reservation());
            Reserved(candidate, reservation)
        };
        verify(guardian, Class::Stranger, batch.into_iter().map(reservation).collect()).await;
    };
    batches(&guardian.context, candidates, || VERIFY_GAP, target, weigh).for_each(each).await;
}

/// Verifies the requests of established sessions. The workers pool them with all other work.
pub(crate) async fn run_shared<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserved: mpsc::Receiver<Reserved>,
) -> Result<Infallible, Error> {
    let weigh =
        |Reserved(candidate, _): &Reserved| weigh(&Entry::Request(candidate.request.clone()));
    let clock = &guardian.context;
    let batches = batches(clock, reserved, || Duration::ZERO, || JOB_NOTES_TARGET, weigh);
    let each = |mut batch: Vec<Reserved>| async {
        let since = clock.current();
        for Reserved(late, reservation) in batch.extract_if(.., |it| it.0.is_late(since)) {
            reservation.refund();
            turn_away(&guardian, &late.outbox, late.id, "cores");
        }
        guardian.metrics.count("shared", batch.len());
        verify(&guardian, Class::Admit, batch).await;
    };
    batches.for_each_concurrent(SHARED_QUEUE_REQUESTS_MAX, each).await;
    Err(Error::Stopped)
}

/// Puts the sound requests in our lane. A forgery forfeits its reservation.
async fn verify<E: Runtime>(guardian: &Guardian<E>, class: Class, batch: Vec<Reserved>) {
    let now = guardian.context.current();
    let requests =
        batch.iter().map(|reserved| Entry::Request(reserved.0.request.clone())).collect();
    let verdicts = guardian.signer.verify(class, requests).await;

    guardian.metrics.count("rejected", verdicts.iter().filter(|verdict| verdict.is_err()).count());
    for (Reserved(candidate, mut paid), verdict) in batch.into_iter().zip(verdicts) {
        let Candidate { id, outbox, .. } = &candidate;
        let verified = match verdict {
            Ok(verified) => verified,
            // Nothing is recorded against the id: this may be a damaged copy of a sound request.
            Err(rejection) => {
                outbox.notify(Notice::Rejected { id: *id, rejection });
                continue;
            }
        };
        let reservation = paid.split_off(candidate.reservation());
        paid.refund();
        let source = outbox.resources().holder.source();
        let Some(entry) = Admitted::request(verified, &guardian.payout_room, source) else {
            no_payout_room(guardian, outbox, *id);
            continue;
        };
        if let Inputs::Deposit(deposit) = &candidate.request.inputs
            && guardian.monitor.read(|status| status.pin.generation.is_some())
        {
            let transfer = deposit.fact.transfer;
            let claim = Claim { transfer, id: *id, entry, outbox: outbox.clone(), reservation };
            guardian
                .claims
                .try_send(claim)
                .unwrap_or_else(|_| turn_away(guardian, outbox, *id, "reserve"));
        } else if guardian.lane.try_send(entry).is_ok() {
            guardian.watches.lock().mark_admitted(*id, reservation, now);
        } else {
            turn_away(guardian, outbox, *id, "lane");
        }
    }
}

/// What there is too little of for another request.
pub(crate) fn shortage<E: Runtime>(guardian: &Guardian<E>) -> Option<&'static str> {
    let now = guardian.context.current();
    let causes = [
        (guardian.workers.longest_wait(now) > POOL_WAIT_MAX, "cores"),
        (guardian.unapplied.is_late(now), "ordering"),
        (guardian.lane.capacity() == 0, "lane"),
        (guardian.lag.is_window_full(), "checkpoints"),
        (guardian.lag.is_congested(), "links"),
        (guardian.monitor.is_short_of_disk.load(Relaxed), "disk"),
    ];
    causes.into_iter().find_map(|(is_short, cause)| is_short.then_some(cause))
}

fn turn_away<E: Runtime>(
    guardian: &Guardian<E>,
    outbox: &Outbox,
    id: RequestId,
    cause: &'static str,
) {
    guardian.metrics.turn_away(cause);
    outbox.busy(id);
}

fn no_payout_room<E: Runtime>(guardian: &Guardian<E>, outbox: &Outbox, id: RequestId) {
    guardian.metrics.count("no_payout_room", 1);
    outbox.notify(Notice::NoPayoutRoom(id));
}
