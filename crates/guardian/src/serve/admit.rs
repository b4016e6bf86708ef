//! Verifies the requests that clients hand to this guardian. Garbage stops here.
//!
//! A request is turned away at the door or not at all, so that no work on it is wasted. It then waits
//! in its session's one queue until its reservation is paid, which the session gets back if it is accepted.
//!
//! Jobs pay for their pairings. So a request is pooled with all other work if the session's earnings
//! also cover what a forgery would cost the others. While they do not, the session has one small job
//! of its own at a time.
//!
//! A gateway that is new or has been idle has no earnings, and gets none until its first requests are
//! ordered. So each sound request lets it borrow the price of pooling two more. As in TCP's slow
//! start, that doubles with each job, and a session that brings only forgeries gets nothing.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use futures::{FutureExt, StreamExt, stream};
use harbormint_protocol::{Entry, Inputs, Notice, Rejection, Request, RequestId, Topic, price};
use harbormint_steps::{self as steps, Step};
use harbormint_transport::{Permit, fair::Reservation};
use harbormint_worker::{Begun, Class, Pool, Sound};
use tokio::sync::{Notify, mpsc};

use crate::{
    Runtime,
    clients::reply::Outbox,
    lane::{backpressure::Backpressure, checked, payout_room::PayoutRoom, spread::Admitted},
    limits::{
        ADMIT_QUEUE_BYTES_MAX, ADMIT_QUEUE_REQUESTS_MAX, ADMIT_WAIT_MAX, LOANS_PER_SOUND_REQUEST,
        OWN_BATCH_RESERVATION_TARGET, UNPOOLED_EARNINGS, VERIFY_GAP,
    },
    metrics::Metrics,
    recovery_io::reserve_cursor::{CursorWatch, claims::Claim},
    sign::{Signer, watches::Watches},
};

/// The way from every session into this guardian's lane.
pub(crate) struct Admission<E> {
    pub context: E,
    pub backpressure: Arc<Backpressure>,
    pub payout_room: Arc<PayoutRoom>,
    pub cursor: Arc<CursorWatch<E>>,
    pub watches: Arc<Mutex<Watches>>,
    pub signer: Arc<Signer<E>>,
    pub workers: Pool,
    /// How many of their cores are this machine's.
    pub own_cores: usize,
    pub lane: mpsc::Sender<Admitted>,
    pub claims: mpsc::Sender<Claim>,
    pub metrics: Arc<Metrics>,
}

/// One session's requests, waiting to be paid for.
pub(crate) struct Queue {
    outbox: Outbox,
    waiting: Mutex<Waiting>,
    /// How many more requests it may borrow for.
    loans: Mutex<usize>,
    /// It has got a request, or may borrow again.
    changed: Notify,
}

#[derive(Default)]
struct Waiting {
    candidates: VecDeque<Candidate>,
    bytes: usize,
}

struct Candidate {
    id: RequestId,
    request: Arc<Request>,
    since: SystemTime,
    bytes: usize,
    awaited: checked::Waiting,
    _memory: Permit,
}

/// A candidate whose reservation is paid.
struct Reserved(Candidate, Reservation);

impl Queue {
    pub fn new(outbox: Outbox) -> Self {
        Self { outbox, waiting: Mutex::default(), loans: Mutex::new(0), changed: Notify::new() }
    }

    /// Queues a request, or turns it away at once.
    pub fn offer<E: Runtime>(
        &self,
        admission: &Admission<E>,
        id: RequestId,
        request: Arc<Request>,
    ) {
        let (since, resources) = (admission.context.current(), self.outbox.resources());
        if admission.watches.lock().is_admitted(id, since) {
            return;
        }
        steps::requests(Step::Offered, [id]);
        let needs_reserve =
            request.terms.payout.is_some() || matches!(request.inputs, Inputs::Deposit(_));
        if needs_reserve && admission.cursor.is_paused() {
            return self.outbox.put_off(Topic::Request(id), true);
        }
        let source = resources.holder.source();
        if request.terms.payout.is_some() && !admission.payout_room.is_open_to(source) {
            return no_payout_room(admission, &self.outbox, id);
        }
        let bytes = borsh::object_length(&request).expect("it was decoded");
        let mut waiting = self.waiting.lock();
        let is_full = waiting.candidates.len() >= ADMIT_QUEUE_REQUESTS_MAX
            || waiting.bytes + bytes > ADMIT_QUEUE_BYTES_MAX;
        if let Some(cause) = admission
            .backpressure
            .shortage(admission.context.current())
            .or(is_full.then_some("session"))
        {
            return turn_away(admission, &self.outbox, id, cause);
        }
        let _memory = resources.hold(bytes);
        waiting.bytes += bytes;
        let awaited = admission.backpressure.departure.wait_for_request();
        waiting.candidates.push_back(Candidate { id, request, since, bytes, awaited, _memory });
        self.changed.notify_one();
    }

    /// Waits for a request, and returns what it takes to have the oldest pooled.
    async fn next_price(&self) -> Duration {
        loop {
            if let Some(oldest) = self.waiting.lock().candidates.front() {
                return oldest.pooled_price() + UNPOOLED_EARNINGS;
            }
            self.changed.notified().await;
        }
    }

    /// Takes at once all the requests that the session's earnings or loans cover.
    fn take_pooled(&self) -> Vec<(Candidate, Reservation)> {
        let (resources, loans) = (self.outbox.resources(), &mut *self.loans.lock());
        self.take(|candidate| {
            let price = candidate.pooled_price();
            resources.requests.pay_leaving(price, UNPOOLED_EARNINGS).or_else(|| {
                let left = loans.checked_sub(1)?;
                resources.borrow(price).inspect(|_| *loans = left)
            })
        })
    }

    /// Heeds a job's verdicts. Loans that no request is waiting for lapse, so they cannot be saved up.
    fn allow_loans(&self, sound: usize) {
        let loans = &mut *self.loans.lock();
        let awaited = self.waiting.lock().candidates.len().min(*loans);
        *loans = awaited + LOANS_PER_SOUND_REQUEST * sound;
        self.changed.notify_one();
    }

    /// Takes the oldest requests, for as long as `accept` has something for them.
    fn take<T>(&self, mut accept: impl FnMut(&Candidate) -> Option<T>) -> Vec<(Candidate, T)> {
        let Waiting { candidates, bytes } = &mut *self.waiting.lock();
        let accepted: Vec<_> = candidates.iter().map_while(&mut accept).collect();
        let taken = candidates.drain(..accepted.len()).inspect(|it| *bytes -= it.bytes);
        let taken = taken.zip(accepted).collect();
        // Or an idle session would keep, uncounted, the room that its longest queue took.
        if candidates.is_empty() {
            candidates.shrink_to_fit();
        }
        taken
    }
}

impl Candidate {
    fn pooled_price(&self) -> Duration {
        price::reservation(&self.request) + price::SEARCH
    }
}

/// Has a session's requests paid for and verified, in whichever way is open to the oldest first.
pub(crate) async fn run<E: Runtime>(admission: &Admission<E>, queue: &Queue) {
    let (earnings, own_job) = (&queue.outbox.resources().requests, tokio::sync::Mutex::new(()));
    let next = async |()| {
        let mut own_turn = None;
        loop {
            let price = queue.next_price().await;
            let now = admission.context.current();
            for (late, ()) in queue.take(|it| (now > it.since + ADMIT_WAIT_MAX).then_some(())) {
                turn_away(admission, &queue.outbox, late.id, "session");
            }
            let paid = queue.take_pooled();
            if !paid.is_empty() {
                return Some((verify_pooled(admission, queue, paid).left_future(), ()));
            }
            if let Some(turn) = own_turn {
                return Some((
                    verify_apart(admission, queue).map(|()| drop(turn)).right_future(),
                    (),
                ));
            }
            own_turn = select! {
                () = earnings.has_earned(price) => None,
                turn = own_job.lock() => Some(turn),
                () = queue.changed.notified() => None,
            };
        }
    };
    stream::unfold((), next).for_each_concurrent(None, |job| job).await;
}

fn verify_pooled<E: Runtime>(
    admission: &Admission<E>,
    queue: &Queue,
    paid: Vec<(Candidate, Reservation)>,
) -> impl Future<Output = ()> {
    admission.metrics.count("shared", paid.len());
    async move {
        let verdicts = verify(admission, Class::Admit, &paid).await;
        let settle = |((candidate, mut paid), verdict): ((_, Reservation), &Result<_, _>)| {
            let search = paid.split_off(price::SEARCH);
            if verdict.is_ok() {
                search.refund();
            }
            Reserved(candidate, paid)
        };
        let batch = paid.into_iter().zip(&verdicts).map(settle).collect();
        spread(admission, queue, batch, verdicts).await;
    }
}

/// Takes at once the requests for a job of the session's own, which may have to wait for free time.
fn verify_apart<E: Runtime>(admission: &Admission<E>, queue: &Queue) -> impl Future<Output = ()> {
    let (resources, began) = (queue.outbox.resources(), admission.context.current());
    // Free time is a part of the guardian's own cores. This work takes the same part of its workers'.
    let own_part =
        admission.own_cores as f64 / admission.workers.cores().max(admission.own_cores) as f64;
    let mut total = Duration::ZERO;
    let priced = queue.take(|candidate| {
        let price = price::reservation(&candidate.request).mul_f64(own_part);
        (total < OWN_BATCH_RESERVATION_TARGET).then_some(price).inspect(|price| total += *price)
    });
    async move {
        if priced.is_empty() {
            return;
        }
        // A job keeps its turn however late that comes, or a crowd could keep a newcomer out.
        let mut payment = resources.requests.pay(price::BATCH + total).await;
        let verdicts = verify(admission, Class::Stranger, &priced).await;
        let reserve = |(candidate, price)| Reserved(candidate, payment.split_off(price));
        let batch = priced.into_iter().map(reserve).collect();
        drop(payment);
        spread(admission, queue, batch, verdicts).await;
        if total < OWN_BATCH_RESERVATION_TARGET {
            admission.context.sleep_until(began + VERIFY_GAP).await;
        }
    }
}

async fn verify<E: Runtime, T>(
    admission: &Admission<E>,
    class: Class,
    batch: &[(Candidate, T)],
) -> Vec<Result<Sound, Rejection>> {
    let entries = batch.iter().map(|(it, _)| Entry::Request(it.request.clone())).collect();
    admission.signer.verify(class, entries, &Begun::default()).await
}

/// Puts the sound requests in our lane. A forgery forfeits its reservation.
async fn spread<E: Runtime>(
    admission: &Admission<E>,
    queue: &Queue,
    batch: Vec<Reserved>,
    verdicts: Vec<Result<Sound, Rejection>>,
) {
    let (outbox, now) = (&queue.outbox, admission.context.current());
    let sound = verdicts.iter().flatten().count();
    admission.metrics.count("rejected", verdicts.len() - sound);
    queue.allow_loans(sound);
    for (Reserved(candidate, reservation), verdict) in batch.into_iter().zip(verdicts) {
        let id = &candidate.id;
        let verified = match verdict {
            Ok(verified) => verified,
            // Nothing is recorded against the id: this may be a damaged copy of a sound request.
            Err(rejection) => {
                outbox.notify(Notice::Rejected { id: *id, rejection });
                continue;
            }
        };
        let source = outbox.resources().holder.source();
        let Some(entry) = Admitted::request(verified, &admission.payout_room, source) else {
            no_payout_room(admission, outbox, *id);
            continue;
        };
        let entry = entry.awaited_by(candidate.awaited, outbox.avoided());
        if let Inputs::Deposit(deposit) = &candidate.request.inputs
            && admission.cursor.is_adopted()
        {
            let transfer = deposit.fact.transfer;
            let claim = Claim { transfer, id: *id, entry, outbox: outbox.clone(), reservation };
            admission
                .claims
                .try_send(claim)
                .unwrap_or_else(|_| turn_away(admission, outbox, *id, "reserve"));
        } else if let Ok(place) = admission.lane.reserve().await {
            // Few wait here, since the door is shut while the lane is full.
            admission.watches.lock().mark_admitted(*id, reservation, now);
            place.send(entry);
        }
    }
}

fn turn_away<E: Runtime>(
    admission: &Admission<E>,
    outbox: &Outbox,
    id: RequestId,
    cause: &'static str,
) {
    admission.metrics.turn_away(cause);
    outbox.busy(id);
}

fn no_payout_room<E: Runtime>(admission: &Admission<E>, outbox: &Outbox, id: RequestId) {
    admission.metrics.count("no_payout_room", 1);
    outbox.notify(Notice::NoPayoutRoom(id));
}
