//! The peers' port, at which only a guardian that has [knocked](crate::peer::knock) gets a handshake.
//!
//! commonware limits handshakes by address and in all, and refuses newcomers when a limit is
//! reached. Strangers can reach any such limit, also from the address of the peers' own proxy.
//! So commonware never sees a stranger. Every call is accepted, and waits in a [`Quota`] for its
//! knock. A peer's knock comes right behind its call, long before newer calls can push it out.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use commonware_macros::select;
use commonware_runtime::{Clock, Error, Listener, Network, Sink, SinkOf, Stream, StreamOf};
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::knock::{KNOCK_BYTES, Knocks};
use crate::limits::{HANDSHAKE_TIMEOUT, UNKNOWN_CALLERS_MAX};
use crate::version::{self, Complaints};
use crate::{Holder, Quota, descriptors_max};

/// The network of `E`, whose listeners yield only connections on which a peer has knocked.
pub struct Gate<E>(Arc<Shared<E>>);

struct Shared<E> {
    context: E,
    knocks: Arc<Knocks>,
    complaints: Arc<Complaints>,
}

/// A [`Gate`]'s listener. All its work is done in `accept`, so strangers can use one core at most.
pub struct GateListener<E: Network> {
    shared: Arc<Shared<E>>,
    listener: E::Listener,
    room: Quota,
    /// Never locked: the mutex only makes it `Sync`.
    waiting: Mutex<FuturesUnordered<BoxFuture<'static, Option<Connection<E>>>>>,
}

type Connection<E> = (SocketAddr, SinkOf<E>, StreamOf<E>);

impl<E> Gate<E> {
    pub(crate) fn new(context: E, knocks: Arc<Knocks>, complaints: Arc<Complaints>) -> Self {
        Self(Arc::new(Shared { context, knocks, complaints }))
    }
}

impl<E: Network + Clock> Network for Gate<E> {
    type Listener = GateListener<E>;

    async fn bind(&self, socket: SocketAddr) -> Result<GateListener<E>, Error> {
        Ok(GateListener {
            shared: self.0.clone(),
            listener: self.0.context.bind(socket).await?,
            room: Quota::new(UNKNOWN_CALLERS_MAX.min(descriptors_max() / 16)),
            waiting: Mutex::default(),
        })
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
        self.0.context.dial(socket).await
    }
}

impl<E: Network + Clock> Listener for GateListener<E> {
    type Sink = SinkOf<E>;
    type Stream = StreamOf<E>;

    /// The greetings have been exchanged, and the address is the peer's [`alias`].
    async fn accept(&mut self) -> Result<Connection<E>, Error> {
        let waiting = self.waiting.get_mut();
        loop {
            // In this order, so that knocks are read and the evicted closed before more come in.
            select! {
                connection = next_knocked(waiting) => return Ok(connection),
                call = self.listener.accept() => {
                    let (address, sink, stream) = call?;
                    let holder = Holder::new(address.ip());
                    let screening = self.shared.clone().screen(self.room.clone(), holder, sink, stream);
                    waiting.push(screening.boxed());
                },
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

impl<E: Network + Clock> Shared<E> {
    /// Gives the connection back if a peer knocks on it before it is evicted.
    async fn screen(
        self: Arc<Self>,
        room: Quota,
        holder: Holder,
        mut sink: SinkOf<E>,
        stream: StreamOf<E>,
    ) -> Option<Connection<E>> {
        let _permit = room.take(&holder, 1);
        let (peer, stream) = select! {
            knocked = self.read_knock(&mut sink, stream) => knocked?,
            () = holder.evicted() => return None,
            () = self.context.sleep(HANDSHAKE_TIMEOUT) => return None,
        };
        Some((alias(peer)?, sink, stream))
    }

    async fn read_knock<I: Stream>(&self, sink: &mut impl Sink, stream: I) -> Option<(usize, I)> {
        let (mut stream, verdict) = version::greet(sink, stream, version::PEER_VERSION).await;
        let knock = stream.recv(KNOCK_BYTES).await;
        self.complaints.report(None, &verdict, self.context.current());
        Some((self.knocks.check(knock.ok()?.coalesce().as_ref())?, stream.into_inner()))
    }
}

/// The next of `waiting` that ends with a connection. While there is none, it waits for ever.
async fn next_knocked<T>(waiting: &mut FuturesUnordered<BoxFuture<'static, Option<T>>>) -> T {
    while let Some(ended) = waiting.next().await {
        if let Some(connection) = ended {
            return connection;
        }
    }
    std::future::pending().await
}

/// A made-up address in a subnet of the peer's own. It turns commonware's limits for an address
/// into limits for a peer, so that a cheat behind the same proxy can use up only its own.
fn alias(peer: usize) -> Option<SocketAddr> {
    Some((Ipv4Addr::new(10, 0, peer.try_into().ok()?, 1), 0).into())
}
