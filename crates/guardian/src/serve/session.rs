//! Clients' connections. Each is one task, and takes its queued work with it when it ends.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::{Handle, Listener, SinkOf, StreamOf};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join},
    stream::FuturesUnordered,
};
use harbormint_protocol::{
    Notice, OpenEra, Query, Rejection, Statement, Topic, decode,
    limits::{FRAME_BYTES_MAX, FRAME_QUERIES_MAX},
    price,
};
use harbormint_reserve::Reserve;
use harbormint_transport::{
    Permit,
    peers::Links,
    price as wire,
    session::{Call, Receiver},
};
use tokio::sync::{Semaphore, mpsc, watch};

use super::{
    admit,
    background::{self, Job},
    connection_slot::{ConnectionSlot, ConnectionSlots, Stage},
    deposits,
    intake::{self, Intake, Question},
    read::{self, Read},
    workers::WorkerDoor,
};
use crate::{
    Error, Monitor, Runtime,
    clients::{
        reply::{self, Outbox},
        resources::{Commons, Metered, Resources},
    },
    evidence::EvidencePool,
    limits::{
        ESTABLISHED_BALANCE_MIN, FAREWELL, FRAME_WEIGHT, LAPSED_BALANCE_MAX, SAMPLE_INTERVAL,
        SESSIONS_CLOSING_MAX,
    },
    metrics::{Metrics, show},
    recovery_io::{lost_history::LostHistory, reserve_cursor::CursorWatch},
    seat::Seat,
    sign::{Signer, watches::Wanted},
};

/// The stages to which a session hands its queries.
pub(crate) struct Server<E: Runtime> {
    /// The guardian's own runtime, to which established sessions move.
    pub context: E,
    pub seat: Arc<Seat>,
    pub monitor: Monitor,
    pub links: Links,
    pub intake: Intake<E>,
    pub signer: Arc<Signer<E>>,
    pub cursor: Arc<CursorWatch<E>>,
    pub lost_history: Arc<LostHistory<E>>,
    pub evidence: Arc<EvidencePool<E>>,
    pub worker_door: WorkerDoor<E>,
    pub metrics: Arc<Metrics>,
}

/// Where one client's work goes.
pub(crate) struct Session {
    pub outbox: Outbox,
    pub admit: admit::Queue,
    pub jobs: background::Queue<Job>,
    deposits: background::Queue<background::Asked>,
}

/// A query that is paid for, and the memory that is counted for its frame.
type Received = (Query, Arc<Permit>);

/// A session's task, which can move from one runtime to the other.
struct Task {
    work: BoxFuture<'static, ()>,
    resources: Arc<Resources>,
    is_established: bool,
}

/// Serves clients while `live` is true. Promise 8: at other times nobody is answered.
///
/// Strangers are served on `context`. A session that is established moves to the guardian's own
/// runtime, where it stands in no queue behind them.
pub(crate) async fn listen<E: Runtime>(
    context: E,
    server: Arc<Server<E>>,
    reserve: impl Reserve,
    mut listener: E::Listener,
    commons: Commons,
    sessions_max: usize,
    mut live: watch::Receiver<bool>,
) -> Result<Infallible, Error> {
    let (mut sessions, seats) = (FuturesUnordered::new(), ConnectionSlots::new(sessions_max));
    let sockets_max = sessions_max + SESSIONS_CLOSING_MAX;
    // It has no permits. Closing it wakes every session, which the ledger's other amendments need not.
    let era_goes_on = Arc::new(Semaphore::new(0));
    let mut watch_era = pin!(async {
        let roster = server.seat.federation.roster_number();
        server.monitor.shown_amendments().until(|it| it.will_leave_roster(roster)).await;
        era_goes_on.close();
        std::future::pending().await
    });
    loop {
        // Callers wait while too many are closing. To hang up would hit whoever came next.
        let is_overfull = sessions.len() >= sockets_max;
        let accept = async {
            if is_overfull { std::future::pending().await } else { listener.accept().await }
        };
        select! {
            changed = live.changed() => {
                changed.map_err(|_| Error::Stopped)?;
                std::mem::take(&mut sessions).iter().for_each(Handle::abort);
            },
            moving = next_to_end(&mut sessions) => {
                sessions.extend(moving.map(|task| task.spawn(&context, &server.context)));
            },
            () = &mut watch_era => {},
            () = context.sleep(SAMPLE_INTERVAL) => {},
            accepted = accept => match accepted {
                Ok((address, sink, stream)) if *live.borrow() => {
                    let resources = commons.enter(address.ip());
                    let slot = seats.take(resources.holder.clone());
                    let work = serve(
                        context.child("handshake"),
                        server.clone(),
                        reserve.clone(),
                        resources.clone(),
                        slot,
                        era_goes_on.clone(),
                        (sink, stream),
                    );
                    let task = Task { work: work.boxed(), resources, is_established: false };
                    sessions.push(task.spawn(&context, &server.context));
                }
                Ok(_) => {}
                // Most likely the process is out of file descriptors.
                Err(_) => context.sleep(Duration::from_millis(10)).await,
            },
        }
        show(&server.metrics.sessions, sessions.len());
        show(&server.metrics.free_time_waiting, commons.time.waiting());
        show(&server.metrics.free_time_spent_ms, commons.time.spent().as_millis());
    }
}

/// Returns the task if it has ended only to move.
async fn next_to_end(sessions: &mut FuturesUnordered<Handle<Option<Task>>>) -> Option<Task> {
    match sessions.next().await {
        Some(ended) => ended.ok().flatten(),
        None => std::future::pending().await,
    }
}

impl Task {
    fn spawn<E: Runtime>(mut self, strangers: &E, established: &E) -> Handle<Option<Self>> {
        let home = if self.is_established { established } else { strangers };
        home.child("session").spawn(async move |clock| {
            let earnings = &self.resources.frames;
            let standing_changes = async {
                if !self.is_established {
                    return earnings.has_earned(ESTABLISHED_BALANCE_MIN).await;
                }
                while earnings.balance() > LAPSED_BALANCE_MAX {
                    clock.sleep(SAMPLE_INTERVAL).await;
                }
            };
            select! {
                () = self.resources.holder.evicted() => return None,
                () = &mut self.work => return None,
                () = standing_changes => {},
            }
            Some(Self { is_established: !self.is_established, ..self })
        })
    }
}

/// Each frame renews the client's `slot`.
async fn serve<E: Runtime>(
    context: E,
    server: Arc<Server<E>>,
    reserve: impl Reserve,
    resources: Arc<Resources>,
    mut slot: ConnectionSlot,
    era_goes_on: Arc<Semaphore>,
    (sink, stream): (SinkOf<E>, StreamOf<E>),
) {
    resources.attach(&sink, &server.links);
    let Ok(call) = Call::hear(&context, sink, resources.meter(stream)).await else { return };
    slot.advance(Stage::Handshake);
    drop(resources.frames.pay(wire::HANDSHAKE).await);
    let (namespace, identity) = (server.seat.federation.id().0, &server.seat.keys.identity);
    let handshake = call.accept(context, &namespace, identity, FRAME_BYTES_MAX as u32);
    let Ok((sender, receiver)) = handshake.await else { return };
    if server.worker_door.lists(&receiver.peer()) {
        resources.exempt();
        return server.worker_door.admit((sender, receiver));
    }
    // It is kept after the client has hung up, or what that has asked could not be thrown out.
    slot.advance(Stage::Session);
    resources.identify(receiver.peer());

    let (outbox, replies) = Outbox::new(resources.clone());
    let admit = admit::Queue::new(outbox.clone());
    let (jobs, queued_jobs) = background::Queue::new(resources.clone());
    let (deposits, transfers) = background::Queue::new(resources.clone());
    let unpinned = background::Queue::new(resources);
    let session = Session { outbox, admit, jobs, deposits };
    let (received, queries) = mpsc::channel(FRAME_QUERIES_MAX);
    let read = read_frames(&server, &session.outbox, &mut slot, receiver, received);
    let warn = async {
        _ = era_goes_on.acquire().await;
        session.outbox.notify(Notice::BackSoon);
        std::future::pending().await
    };
    select! {
        () = warn => {},
        () = join(read, answer_queries(&server, &session, queries)).map(drop) => {},
        () = reply::write(&server.context, (&server.seat, &server.monitor), &server.metrics, replies, sender) => {},
        () = admit::run(&server.intake.admission, &session.admit) => {},
        () = background::run(&server.intake, &server.signer, &session, queued_jobs) => {},
        () = deposits::attest(&server.cursor, &reserve, &session.outbox, transfers, unpinned) => {},
    }
}

async fn read_frames<E: Runtime>(
    server: &Server<E>,
    outbox: &Outbox,
    slot: &mut ConnectionSlot,
    mut receiver: Receiver<Metered<StreamOf<E>>>,
    received: mpsc::Sender<Received>,
) {
    let (resources, mut has_shown) = (outbox.resources(), false);
    let error = loop {
        let mut next = pin!(receiver.recv());
        let next = select! {
            next = &mut next => next,
            // Its next frame may be a long way off, and a crowd could throw it out meanwhile.
            () = resources.first_earning() => {
                slot.renew(true);
                next.await
            },
        };
        let frame = match next {
            Ok(frame) => frame,
            Err(error) => break error,
        };
        slot.renew(resources.has_earned());
        let count = count_queries(&frame);
        drop(resources.frames.pay(wire::MESSAGE + price::QUERY * count.unwrap_or(0)).await);
        match count.and_then(|_| decode::<Vec<Query>>(&frame)) {
            Ok(mut queries) => {
                // Before any wait, or sessions could keep their queries here uncounted.
                let place = Arc::new(resources.hold(weigh(&frame, &queries)));
                // One receipt for each handshake, so that showing them is no cheaper than dialling.
                let shown = queries.extract_if(.., |query| matches!(query, Query::Show(_))).next();
                if let Some(Query::Show(shown)) = shown
                    && !std::mem::replace(&mut has_shown, true)
                {
                    drop(resources.answers.pay(price::PAGE + price::PROOF).await);
                    if !server.lost_history.hear_receipt(*shown).await {
                        return;
                    }
                }
                let Ok(slots) = received.reserve_many(queries.len()).await else { return };
                slots.zip(queries).for_each(|(slot, query)| slot.send((query, place.clone())));
            }
            Err(rejection) => outbox.notify(Notice::Unreadable(rejection)),
        }
        outbox.room().await;
    };
    // Such a frame is not read, so the next one cannot be found.
    if error.is_too_large() {
        outbox.notify(Notice::Unreadable(Rejection::TooLarge));
        server.context.sleep(FAREWELL).await;
    }
}

/// Takes all that has come at once. A gateway sends hundreds of frames a second, and on a busy
/// machine each wait for the ledger or for a thread is longer than the gap between them.
async fn answer_queries<E: Runtime>(
    server: &Server<E>,
    session: &Session,
    mut received: mpsc::Receiver<Received>,
) {
    loop {
        let mut batch = Vec::new();
        if received.recv_many(&mut batch, FRAME_QUERIES_MAX).await == 0 {
            return;
        }
        let (queries, _places): (_, Vec<_>) = batch.into_iter().unzip();
        dispatch(server, session, queries).await;
        // A client that never pauses must not keep this thread from the other tasks.
        commonware_runtime::reschedule().await;
    }
}

/// A query of one byte takes a hundred once it is decoded, so their number is checked before.
fn count_queries(frame: &[u8]) -> Result<u32, Rejection> {
    let count = u32::from_le_bytes(*frame.first_chunk().ok_or(Rejection::Malformed)?);
    match count as usize {
        0..=FRAME_QUERIES_MAX => Ok(count),
        many if many < frame.len() => Err(Rejection::TooManyItems),
        _ => Err(Rejection::Malformed),
    }
}

/// What a frame takes in memory once it is decoded.
fn weigh(frame: &[u8], queries: &[Query]) -> usize {
    frame.len() * FRAME_WEIGHT + queries.len() * size_of::<Received>()
}

async fn dispatch<E: Runtime>(server: &Server<E>, session: &Session, queries: Vec<Query>) {
    // The next era may have begun before this session is closed.
    if server.monitor.lifecycle().is_handing_over {
        return;
    }
    let mut questions = Vec::new();
    for query in queries {
        match query {
            Query::Submit(request) => questions.push(Question::Submit(request)),
            Query::Inquire(request) => questions.push(Question::Inquire(request)),
            Query::Watch { id, tag } => questions.push(Question::Watch(id, tag, Wanted::Always)),
            Query::WatchIfVerifier { id, tag } => {
                questions.push(Question::Watch(id, tag, Wanted::IfVerifier))
            }
            Query::Collect(summary) => questions.push(Question::Collect(summary)),
            Query::Check { nonce, serials } => {
                read::answer(&server.intake, session, Read::Check(nonce, serials)).await
            }
            Query::Find { nonce, tags } => {
                read::answer(&server.intake, session, Read::Find(nonce, tags)).await
            }
            Query::Recall { nonce, tags } => {
                read::answer(&server.intake, session, Read::Recall(nonce, tags)).await
            }
            Query::List { nonce, page } => {
                read::answer(&server.intake, session, Read::List(nonce, page, Vec::new())).await
            }
            Query::AttestDeposit(transfer) => {
                if !session.deposits.offer((transfer, server.context.current())) {
                    session.outbox.ask_again(Topic::Deposit(transfer));
                }
            }
            // In its place, so that the answer to a later read shows that the proof has been heard.
            Query::Accuse(proof) => {
                let _payment = session.outbox.resources().answers.pay(price::PROOF).await;
                server.evidence.hear(*proof).await;
            }
            // A guardian that has sealed its era is not live, and so has no sessions.
            Query::Era(nonce) => {
                let number = server.seat.eras.restarts().count() as u32;
                session.outbox.room().await;
                session.outbox.state(vec![Statement::Open(OpenEra { nonce, number })]);
            }
            Query::Ready => session.outbox.tell(server.monitor.read(|status| status.readiness)),
            Query::ExplainReadiness => session.outbox.explain_readiness(),
            Query::ExplainPauses => session.outbox.explain_pauses(),
            Query::DivideShares => session.outbox.divide_shares(),
            Query::Abridge => session.outbox.abridge(),
            Query::Avoid(guardians) => session.outbox.avoid(guardians),
            Query::Show(_) => {}
        }
    }
    if !questions.is_empty() {
        intake::answer(&server.intake, session, questions).await;
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::encode;

    use super::*;

    #[test]
    fn queries_of_one_byte_count_for_the_memory_that_they_take() {
        let queries = vec![Query::Ready; FRAME_QUERIES_MAX];
        assert!(weigh(&encode(&queries), &queries) >= size_of_val(&queries[..]));
    }
}
