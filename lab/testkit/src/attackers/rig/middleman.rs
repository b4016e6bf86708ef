//! Stands between the guardian and its clients, who cannot tell: it has the same identity key.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Listener, SinkOf, StreamOf};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_guardian::{Runtime, WorkerList};
use harbormint_protocol::{
    Bulletin, FederationId, GuardianKeys, Header, Query, Reply, Statement, decode, encode,
    limits::{BULLETIN_STATEMENTS_MAX, FRAME_BYTES_MAX},
};
use harbormint_runtime::{Link, Trust};
use harbormint_transport::session;
use tokio::sync::{mpsc, watch};

use super::{
    Gang,
    limits::{REPLIES_MAX, TICK},
};

#[derive(Clone)]
struct Middleman {
    gang: Gang,
    keys: Arc<GuardianKeys>,
    federation: FederationId,
    /// What statements are signed under. A guardian starts again when that changes.
    domain: FederationId,
    private: SocketAddr,
    workers: watch::Receiver<WorkerList>,
}

pub(super) async fn run<E: Runtime>(
    context: E,
    gang: Gang,
    keys: Arc<GuardianKeys>,
    mut listener: E::Listener,
    private: SocketAddr,
    workers: watch::Receiver<WorkerList>,
) {
    let (federation, domain) =
        gang.with(|cheat| (cheat.federation.id(), cheat.federation.statement_domain()));
    let middleman = Middleman { gang, keys, federation, domain, private, workers };
    loop {
        let Ok((_, sink, stream)) = listener.accept().await else {
            context.sleep(TICK).await;
            continue;
        };
        let middleman = middleman.clone();
        context.child("session").spawn(|context| middleman.relay(context, sink, stream));
    }
}

/// `workers` and `own`, the key under which the middleman relays those of them that call on it.
pub(super) fn listing(
    context: &impl Runtime,
    own: PublicKey,
    mut workers: watch::Receiver<WorkerList>,
) -> watch::Receiver<WorkerList> {
    let (show, list) = watch::channel(WorkerList::new());
    context.child("workers").spawn(move |_| async move {
        loop {
            let mut all = workers.borrow_and_update().clone();
            all.insert(own, "relayed".into());
            show.send_replace(all);
            if workers.changed().await.is_err() {
                return;
            }
        }
    });
    list
}

impl Middleman {
    /// Ends when either side does.
    async fn relay<E: Runtime>(
        self,
        context: E,
        sink: SinkOf<E>,
        stream: StreamOf<E>,
    ) -> Option<()> {
        let (namespace, identity) = (&self.federation.0, &self.keys.identity);
        let (private, limit) = (self.private.to_string(), FRAME_BYTES_MAX as u32);
        // The guardian first: one that is not live must look to the client as it always does.
        let inner =
            session::dial(context.child("dial"), namespace, &private, identity.public(), limit);
        let (mut to_guardian, mut from_guardian) = inner.await.ok()?;
        let link = Link::of(&sink);
        let outer =
            session::accept(context.child("accept"), namespace, identity, sink, stream, limit);
        let (mut to_client, mut from_client) = outer.await.ok()?;
        link.inspect(|link| _ = link.allow_quic(Trust::Known));
        if self.workers.borrow().contains_key(&from_client.peer()) {
            let key = identity.public();
            let inner = session::dial_as(context, namespace, identity, &private, key, limit);
            (to_guardian, from_guardian) = inner.await.ok()?;
            let up = async {
                loop {
                    to_guardian.send(from_client.recv().await.ok()?).await.ok()?;
                }
            };
            let down = async {
                loop {
                    to_client.send(from_guardian.recv().await.ok()?).await.ok()?;
                }
            };
            return select! {
                end = up => end,
                end = down => end,
            };
        }

        let (replies, mut queued) = mpsc::channel(REPLIES_MAX);
        let up = async {
            loop {
                let (frame, early) = self.asked(from_client.recv().await.ok()?);
                if let Some(early) = early {
                    replies.send(early).await.ok()?;
                }
                to_guardian.send(frame).await.ok()?;
            }
        };
        let down = async {
            loop {
                if let Some(frame) = self.answering(from_guardian.recv().await.ok()?) {
                    replies.send(frame).await.ok()?;
                }
            }
        };
        let write = async {
            loop {
                to_client.send(queued.recv().await?).await.ok()?;
            }
        };
        select! {
            end = write => end,
            end = down => end,
            end = up => end,
        }
    }

    /// The frame for the guardian, and perhaps one for the client.
    fn asked(&self, frame: Bytes) -> (Bytes, Option<Bytes>) {
        let queries = (!self.gang.is_idle()).then(|| decode::<Vec<Query>>(&frame));
        let Some(Ok(mut queries)) = queries else { return (frame, None) };
        let mut early = Vec::new();
        self.gang.each(|attacker, cheat| attacker.asked(cheat, &mut queries, &mut early));
        (encode(&queries).into(), self.sign(self.gang.with(|cheat| cheat.header()), early))
    }

    fn answering(&self, frame: Bytes) -> Option<Bytes> {
        let reply = (!self.gang.is_idle()).then(|| decode(&frame));
        let Some(Ok(Reply::Bulletin(mut bulletin))) = reply else { return Some(frame) };
        bulletin.unabridge()?;
        let Bulletin { mut header, mut statements, .. } = bulletin;
        self.gang.each(|attacker, cheat| attacker.answering(cheat, &mut header, &mut statements));
        self.sign(header, statements)
    }

    fn sign(&self, header: Header, mut statements: Vec<Statement>) -> Option<Bytes> {
        statements.truncate(BULLETIN_STATEMENTS_MAX);
        statements.first()?;
        let bulletin = Bulletin::sign(&self.keys.identity, self.domain, header, statements);
        Some(encode(&Reply::Bulletin(bulletin.into_bulletin())).into())
    }
}
