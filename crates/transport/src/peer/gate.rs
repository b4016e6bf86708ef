//! The peers' port, at which only a guardian that has [knocked](crate::peer::knock) gets a handshake.
//!
//! commonware limits handshakes by address and in all, and refuses newcomers when a limit is
//! reached. Strangers can reach any such limit, also from the address of the peers' own proxy.
//! So commonware never sees a stranger. Every call is accepted, and waits in a [`Quota`] for its
//! knock. A peer's knock comes right behind its call, long before newer calls can push it out.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::SystemTime;

use commonware_macros::select;
use commonware_runtime::{
    Clock, Error, Listener, Network, Resolver, Sink, SinkOf, Stream, StreamOf,
};
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;

use super::knock::{KNOCK_BYTES, Knocks};
use super::links::Links;
use crate::limits::{
    ADDRESS_HEAD_START, FIRST_DIALS, HANDSHAKE_TIMEOUT, REDIAL_INTERVAL, UNKNOWN_CALLERS_MAX,
};
use crate::race::race;
use crate::version::{self, Complaints};
use crate::{Holder, Quota, descriptors_max};

/// The network of `E`, whose listener yields only connections of one class on which a peer has knocked.
pub struct Gate<E: Network> {
    shared: Arc<Shared<E>>,
    /// Until it is bound.
    knocked: Mutex<Option<mpsc::Receiver<Connection<E>>>>,
    is_first: bool,
    /// How often each guardian has been dialled, and when last.
    attempts: Mutex<BTreeMap<u8, (usize, SystemTime)>>,
}

struct Shared<E: Network> {
    context: E,
    knocks: Arc<Knocks>,
    complaints: Arc<Complaints>,
    links: Links,
    classes: Vec<mpsc::Sender<Connection<E>>>,
}

/// A [`Gate`]'s listener. All its work is done in `accept`, so strangers can use one core at most.
pub struct GateListener<E: Network> {
    shared: Arc<Shared<E>>,
    address: SocketAddr,
    /// The first class holds the port, and screens the calls of all.
    listener: Option<E::Listener>,
    room: Quota,
    /// Never locked: the mutex only makes it `Sync`.
    waiting: Mutex<FuturesUnordered<BoxFuture<'static, Option<()>>>>,
    knocked: mpsc::Receiver<Connection<E>>,
}

type Connection<E> = (SocketAddr, SinkOf<E>, StreamOf<E>);

impl<E: Network> Gate<E> {
    /// One gate for each of `N` classes, which share a port.
    pub(crate) fn for_classes<const N: usize>(
        context: E,
        knocks: Arc<Knocks>,
        complaints: Arc<Complaints>,
        links: Links,
    ) -> impl Iterator<Item = Self> {
        let (classes, knocked): (_, Vec<_>) =
            (0..N).map(|_| mpsc::channel(UNKNOWN_CALLERS_MAX)).unzip();
        let shared = Arc::new(Shared { context, knocks, complaints, links, classes });
        knocked.into_iter().enumerate().map(move |(class, knocked)| Self {
            shared: shared.clone(),
            knocked: Mutex::new(Some(knocked)),
            is_first: class == 0,
            attempts: Mutex::default(),
        })
    }
}

impl<E: Network + Clock + Resolver> Network for Gate<E> {
    type Listener = GateListener<E>;

    async fn bind(&self, address: SocketAddr) -> Result<GateListener<E>, Error> {
        let knocked = self.knocked.lock().take().ok_or(Error::BindFailed)?;
        let listener = match self.is_first {
            true => Some(self.shared.context.bind(address).await?),
            false => None,
        };
        Ok(GateListener {
            shared: self.shared.clone(),
            address,
            listener,
            room: Quota::new(UNKNOWN_CALLERS_MAX.min(descriptors_max() / 16)),
            waiting: Mutex::default(),
            knocked,
        })
    }

    /// commonware knows a peer only by its [`alias`]. This races the peer's real addresses.
    ///
    /// Another server may answer at one of them, so each attempt begins with a different one.
    async fn dial(&self, alias: SocketAddr) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
        let IpAddr::V4(alias) = alias.ip() else { return Err(Error::ConnectionFailed) };
        let ([_, _, peer, _], Shared { context, links, .. }) = (alias.octets(), &*self.shared);
        let (attempt, last) =
            self.attempts.lock().get(&peer).copied().unwrap_or((0, context.current()));
        if attempt >= FIRST_DIALS {
            context.sleep_until(last + REDIAL_INTERVAL * 3 / 2).await;
        }
        self.attempts.lock().insert(peer, (attempt + 1, context.current()));
        let addresses = links.addresses(peer.into());
        let count = addresses.len();
        let call = async |place: usize| {
            if place > 0 {
                context.sleep(ADDRESS_HEAD_START).await;
            }
            let address = &addresses[(attempt + place) % count];
            let mut sockets = Vec::from_iter(address.resolve(context).await?);
            let first = attempt / count % sockets.len();
            sockets.rotate_left(first);
            race(context, sockets).await
        };
        let mut calls: FuturesUnordered<_> = (0..count).map(call).collect();
        while let Some(ended) = calls.next().await {
            if ended.is_ok() {
                return ended;
            }
        }
        Err(Error::ConnectionFailed)
    }
}

impl<E: Network + Resolver> Resolver for Gate<E> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.shared.context.resolve(host).await
    }
}

impl<E: Network + Clock> Listener for GateListener<E> {
    type Sink = SinkOf<E>;
    type Stream = StreamOf<E>;

    /// The greetings have been exchanged, and the address is the peer's [`alias`].
    async fn accept(&mut self) -> Result<Connection<E>, Error> {
        let Some(listener) = &mut self.listener else {
            return self.knocked.recv().await.ok_or(Error::Closed);
        };
        let waiting = self.waiting.get_mut();
        loop {
            // In this order, so that knocks are read and the evicted closed before more come in.
            select! {
                connection = self.knocked.recv() => return connection.ok_or(Error::Closed),
                () = next_knocked(waiting) => {},
                call = listener.accept() => {
                    let (address, sink, stream) = call?;
                    let holder = Holder::new(address.ip());
                    let screening = self.shared.clone().screen(self.room.clone(), holder, sink, stream);
                    waiting.push(screening.boxed());
                },
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.as_ref().map_or(Ok(self.address), Listener::local_addr)
    }
}

impl<E: Network + Clock> Shared<E> {
    /// Passes the connection to its class if a peer knocks on it before it is evicted.
    async fn screen(
        self: Arc<Self>,
        room: Quota,
        holder: Holder,
        mut sink: SinkOf<E>,
        stream: StreamOf<E>,
    ) -> Option<()> {
        let _permit = room.take(&holder, 1);
        let ((peer, class), stream) = select! {
            knocked = self.read_knock(&mut sink, stream) => knocked?,
            () = holder.evicted() => return None,
            () = self.context.sleep(HANDSHAKE_TIMEOUT) => return None,
        };
        self.classes.get(usize::from(class))?.try_send((alias(peer)?, sink, stream)).ok()
    }

    async fn read_knock<I: Stream>(
        &self,
        sink: &mut impl Sink,
        stream: I,
    ) -> Option<((usize, u8), I)> {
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
pub(super) fn alias(peer: usize) -> Option<SocketAddr> {
    Some((Ipv4Addr::new(10, 0, peer.try_into().ok()?, 1), 0).into())
}
