//! Clients' connections. Each is one task, and takes its queued work with it when it ends.

use std::{convert::Infallible, sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::{Handle, Listener, SinkOf, StreamOf};
use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_protocol::{Notice, Query, decode, limits::FRAME_BYTES_MAX};
use harbormint_reserve::Reserve;
use harbormint_transport::session::{self, Receiver};
use tokio::sync::{mpsc, watch};

use crate::{
    Error, Runtime, admit,
    chores::{self, Chore},
    guardian::Guardian,
    intake,
    limits::{CHORES_QUEUED_MAX, INTAKE_QUERIES_MAX, SESSIONS_MAX},
    metrics::show,
    read,
    reply::{self, Outbox},
};

/// Where one client's work goes.
pub(crate) struct Session {
    pub outbox: Outbox,
    pub admit: admit::Queue,
    pub chores: mpsc::Sender<Chore>,
}

/// Serves clients while `live` is true. Promise 8: at other times nobody is answered.
pub(crate) async fn listen<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
    mut listener: E::Listener,
    mut live: watch::Receiver<bool>,
) -> Result<Infallible, Error> {
    let mut sessions = FuturesUnordered::<Handle<()>>::new();
    loop {
        select! {
            changed = live.changed() => {
                changed.map_err(|_| Error::Stopped)?;
                sessions.iter().for_each(Handle::abort);
            },
            _ = next_to_end(&mut sessions) => {},
            accepted = listener.accept() => match accepted {
                Ok((_, sink, stream)) if *live.borrow() && sessions.len() < SESSIONS_MAX => {
                    let (guardian, reserve) = (guardian.clone(), reserve.clone());
                    let context = guardian.context.child("session");
                    sessions.push(context.spawn(|context| serve(context, guardian, reserve, sink, stream)));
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
    sink: SinkOf<E>,
    stream: StreamOf<E>,
) {
    let (namespace, identity) = (guardian.federation.id().0, &guardian.keys.identity);
    let handshake =
        session::accept(context, &namespace, identity, sink, stream, FRAME_BYTES_MAX as u32);
    let Ok((sender, receiver)) = handshake.await else { return };

    let (outbox, replies) = Outbox::new();
    let (admit, candidates) = admit::Queue::new();
    let (chores, queued_chores) = mpsc::channel(CHORES_QUEUED_MAX);
    let session = Session { outbox, admit, chores };
    select! {
        () = reply::write(&guardian, replies, sender) => {},
        () = admit::run(&guardian, &session.outbox, candidates) => {},
        () = chores::run(&guardian, &reserve, &session.outbox, queued_chores) => {},
        () = read_frames(&guardian, &session, receiver) => {},
    }
}

async fn read_frames<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    session: &Session,
    mut receiver: Receiver<StreamOf<E>>,
) {
    while let Ok(frame) = receiver.recv().await {
        match decode::<Vec<Query>>(&frame) {
            Ok(queries) => dispatch(guardian, session, queries).await,
            Err(rejection) => session.outbox.notify(Notice::Unreadable(rejection)),
        }
        session.outbox.room().await;
        // A client that never pauses must not keep this thread from the other tasks.
        commonware_runtime::reschedule().await;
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
            Query::AttestDeposit(transfer) => {
                drop(session.chores.try_send(Chore::Deposit(transfer)))
            }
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
