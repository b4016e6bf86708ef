//! Clients' connections. Each is one task, and takes its queued work with it when it ends.

use std::{convert::Infallible, net::IpAddr, sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::{Handle, Listener, SinkOf, StreamOf};
use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_protocol::{Notice, Query, Rejection, decode, limits::FRAME_BYTES_MAX};
use harbormint_reserve::Reserve;
use harbormint_transport::{
    Guest, Place, Room,
    session::{self, Receiver},
};
use tokio::sync::watch;

use crate::{
    Error, Runtime, admit,
    chores::{self, Chore},
    guardian::Guardian,
    intake,
    limits::{FAREWELL, INTAKE_QUERIES_MAX, SESSION_BYTES_MAX, SESSIONS_CLOSING_MAX},
    memory::{Counted, Memory},
    metrics::show,
    read,
    reply::{self, Outbox},
};

/// Where one client's work goes.
pub(crate) struct Session {
    pub outbox: Outbox,
    pub admit: admit::Queue,
    pub chores: chores::Queue,
}

/// A client that has just connected.
struct Arrival {
    address: IpAddr,
    /// Renewed by each frame.
    seat: Place,
    memory: Memory,
}

/// Serves clients while `live` is true. Promise 8: at other times nobody is answered.
pub(crate) async fn listen<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
    mut listener: E::Listener,
    sessions_max: usize,
    mut live: watch::Receiver<bool>,
) -> Result<Infallible, Error> {
    let mut sessions = FuturesUnordered::<Handle<()>>::new();
    let (seats, room) = (Room::new(sessions_max), Room::new(SESSION_BYTES_MAX));
    let sockets_max = sessions_max + SESSIONS_CLOSING_MAX;
    loop {
        select! {
            changed = live.changed() => {
                changed.map_err(|_| Error::Stopped)?;
                sessions.iter().for_each(Handle::abort);
            },
            _ = next_to_end(&mut sessions) => {},
            accepted = listener.accept() => match accepted {
                Ok((address, sink, stream)) if *live.borrow() && sessions.len() < sockets_max => {
                    let (guardian, reserve) = (guardian.clone(), reserve.clone());
                    let memory = Memory { room: room.clone(), guest: Guest::default() };
                    let (guest, seat) = (memory.guest.clone(), seats.take(&memory.guest, 1));
                    let arrival = Arrival { address: address.ip(), seat, memory };
                    sessions.push(guardian.context.child("session").spawn(|context| async move {
                        select! {
                            () = guest.evicted() => {},
                            () = serve(context, guardian, reserve, arrival, sink, stream) => {},
                        }
                    }));
                }
                Ok(_) => {}
                // Most likely the process is out of file descriptors.
                Err(_) => guardian.context.sleep(Duration::from_millis(10)).await,
            },
        }
        show(&guardian.metrics.sessions, sessions.len());
    }
}

async fn next_to_end(sessions: &mut FuturesUnordered<Handle<()>>) {
    if sessions.next().await.is_none() {
        std::future::pending().await
    }
}

async fn serve<E: Runtime>(
    context: E,
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
    Arrival { address, seat, memory }: Arrival,
    sink: SinkOf<E>,
    stream: StreamOf<E>,
) {
    let (namespace, identity) = (guardian.federation.id().0, &guardian.keys.identity);
    let stream = memory.count(stream);
    let handshake =
        session::accept(context, &namespace, identity, sink, stream, FRAME_BYTES_MAX as u32);
    let Ok((sender, receiver)) = handshake.await else { return };

    let (outbox, replies) = Outbox::new(memory.clone());
    let (admit, candidates) = admit::Queue::new(address, outbox.clone(), memory.clone());
    let (chores, queued_chores) = chores::Queue::new(memory);
    let session = Session { outbox, admit, chores };
    select! {
        () = reply::write(&guardian, replies, sender) => {},
        () = admit::run(&guardian, &session.admit, candidates) => {},
        () = chores::run(&guardian, &reserve, &session.outbox, queued_chores) => {},
        () = read_frames(&guardian, &session, seat, receiver) => {},
    }
}

async fn read_frames<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    session: &Session,
    mut seat: Place,
    mut receiver: Receiver<Counted<StreamOf<E>>>,
) {
    let error = loop {
        let frame = match receiver.recv().await {
            Ok(frame) => frame,
            Err(error) => break error,
        };
        seat.renew();
        match decode::<Vec<Query>>(&frame) {
            Ok(queries) => dispatch(guardian, session, queries).await,
            Err(rejection) => session.outbox.notify(Notice::Unreadable(rejection)),
        }
        session.outbox.room().await;
        // A client that never pauses must not keep this thread from the other tasks.
        commonware_runtime::reschedule().await;
    };
    // Such a frame is not read, so the next one cannot be found.
    if error.is_too_large() {
        session.outbox.notify(Notice::Unreadable(Rejection::TooLarge));
        guardian.context.sleep(FAREWELL).await;
    }
}

async fn dispatch<E: Runtime>(guardian: &Arc<Guardian<E>>, session: &Session, queries: Vec<Query>) {
    let mut questions = Vec::new();
    for query in queries {
        match query {
            Query::Submit(request) => questions.push(intake::Question::Submit(request)),
            Query::Inquire(request) => questions.push(intake::Question::Inquire(request)),
            Query::Watch { id, tag } => questions.push(intake::Question::Watch(id, tag)),
            Query::Collect(summary) => questions.push(intake::Question::Collect(summary)),
            Query::Check { nonce, serials } => {
                read::check(guardian, &session.outbox, nonce, serials).await
            }
            Query::Find { nonce, tags } => read::find(guardian, &session.outbox, nonce, tags).await,
            // If it is dropped, the client asks again.
            Query::AttestDeposit(transfer) => _ = session.chores.offer(Chore::Deposit(transfer)),
            Query::Accuse(proof) => guardian.hear(*proof).await,
        }
        if questions.len() == INTAKE_QUERIES_MAX {
            intake::answer(guardian, session, std::mem::take(&mut questions)).await;
        }
    }
    if !questions.is_empty() {
        intake::answer(guardian, session, questions).await;
    }
}
