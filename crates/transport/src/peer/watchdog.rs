//! Ends a peer's connection when it falls silent.
//!
//! commonware sends pings but never misses them, and it refuses a peer's new connection while it
//! holds an old one. After a partition or a power cut, the dead connection would keep the two
//! apart until the operating system gave up on it.
//!
//! commonware also reads nothing more for half a ping interval after each ping. What piled up during
//! a pause would then come out at only twice the speed at which it was sent. So most pings end here.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_macros::select;
use commonware_runtime::{Clock, IoBufs, Sink, Stream};
use commonware_stream::{Upgrader, cups, sake};
use harbormint_runtime::Link;
use rand_core::CryptoRng;
use tokio::sync::Notify;

use super::compression::{Compressing, History};
use super::knock::Knocks;
use super::links::Links;
use crate::Error;
use crate::handshake::{Handshake, before};
use crate::keys::PeerKey;
use crate::limits::{
    HANDSHAKE_TIMEOUT, PEER_READ_BURST, PEER_READ_BYTES_PER_S, SIGN_OF_LIFE_BYTES, SILENCE_TIMEOUT,
};
use crate::peer::cipher::Aes256Gcm;
use crate::version::{self, Complaints, Greeted};

/// Any message with data is longer.
const PING_BYTES: usize = 1;

/// The usual handshake, with a knock before it and a deadline on every silence after it.
///
/// It listens only behind a [`Gate`](crate::peer::gate::Gate), which has read the greeting and the knock.
pub struct Watchdog<E> {
    pub(crate) clock: Arc<E>,
    pub(crate) handshake: Handshake<Aes256Gcm>,
    pub(crate) knocks: Arc<Knocks>,
    pub(crate) complaints: Arc<Complaints>,
    pub(crate) class: u8,
    pub(crate) compresses: bool,
    pub(crate) links: Links,
}

impl<E> Clone for Watchdog<E> {
    fn clone(&self) -> Self {
        Self {
            clock: self.clock.clone(),
            handshake: self.handshake.clone(),
            knocks: self.knocks.clone(),
            complaints: self.complaints.clone(),
            class: self.class,
            compresses: self.compresses,
            links: self.links.clone(),
        }
    }
}

impl<E: Clock> Upgrader for Watchdog<E> {
    const MAX_SIZE: u32 = Handshake::<Aes256Gcm>::MAX_SIZE;
    type PublicKey = PeerKey;
    type Error = sake::Error;
    type Sender<I: Stream, O: Sink> = Sender<O>;
    type Receiver<I: Stream, O: Sink> = Watched<E, I>;

    fn public_key(&self) -> PeerKey {
        self.handshake.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        mut context: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: PeerKey,
        stream: I,
        mut sink: O,
    ) -> Result<(Sender<O>, Watched<E, I>), sake::Error> {
        let (stream, verdict) = version::greet(&mut sink, stream, version::PEER_VERSION).await;
        // A sink that has failed fails again, and the handshake reports that.
        let _ = sink.send(self.knocks.make(&peer, self.class, &mut context)).await;
        let link = Link::of(&sink);
        let (stream, progress) = Piecewise::new(stream);
        let dialled =
            self.handshake.dial(context, namespace, max_bytes, peer.clone(), stream, sink).await;
        self.complaints.report(Some(peer.clone()), &verdict, self.clock.current());
        let (sender, receiver) = dialled?;
        self.links.add_peer(peer, self.class, link);
        let sender = Compressing(sender, self.compresses.then(History::default));
        Ok((sender, Watched::new(self.clock, receiver, progress)))
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PeerKey, Sender<O>, Watched<E, I>), sake::Error>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PeerKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let ((stream, progress), link) =
            (Piecewise::new(Greeted::already(stream)), Link::of(&sink));
        let (peer, sender, receiver) =
            self.handshake.listen(context, namespace, max_bytes, bouncer, stream, sink).await?;
        self.links.add_peer(peer.clone(), self.class, link);
        let sender = Compressing(sender, self.compresses.then(History::default));
        Ok((peer, sender, Watched::new(self.clock, receiver, progress)))
    }
}

type Sender<O> = Compressing<cups::Sender<Aes256Gcm, O>>;
type Receiver<I> = cups::Receiver<Aes256Gcm, Piecewise<Greeted<I>>>;

/// A receiver that fails when nothing comes in time, and slows a peer that sends too much.
pub struct Watched<E, I> {
    clock: Arc<E>,
    receiver: Receiver<I>,
    progress: Arc<Notify>,
    patience: Duration,
    /// When all that has been read would have been, at [`PEER_READ_BYTES_PER_S`].
    read_until: SystemTime,
    history: History,
}

impl<E: Clock, I: Stream> Watched<E, I> {
    fn new(clock: Arc<E>, receiver: Receiver<I>, progress: Arc<Notify>) -> Self {
        // The first ping is a round trip late, since the listener finishes its handshake last.
        let patience = HANDSHAKE_TIMEOUT;
        let (read_until, history) = (SystemTime::UNIX_EPOCH, History::default());
        Self { clock, receiver, progress, patience, read_until, history }
    }

    async fn next(&mut self) -> Result<IoBufs, Error> {
        if self.read_until > self.clock.current() + PEER_READ_BURST {
            self.clock.sleep(PEER_READ_BURST / 2).await;
        }
        let patience = mem::replace(&mut self.patience, SILENCE_TIMEOUT);
        let silence = async {
            loop {
                select! {
                    () = self.progress.notified() => {},
                    () = self.clock.sleep(patience) => return,
                }
            }
        };
        let message = before(silence, self.receiver.recv()).await?;
        let message = self.history.expand(message).ok_or(Error::Malformed)?;
        let span = Duration::from_secs_f64(message.len() as f64 / PEER_READ_BYTES_PER_S as f64);
        self.read_until = self.read_until.max(self.clock.current()) + span;
        Ok(message)
    }
}

impl<E: Clock, I: Stream> commonware_stream::Receiver for Watched<E, I> {
    type Error = Error;

    /// Skips one ping. A second in a row is passed on, so that a flood of them is still slowed.
    async fn recv(&mut self) -> Result<IoBufs, Error> {
        let message = self.next().await?;
        if message.len() == PING_BYTES { self.next().await } else { Ok(message) }
    }
}

/// Tells of each piece of a long message, so that a slow link does not pass for a dead one.
struct Piecewise<I> {
    stream: I,
    progress: Arc<Notify>,
}

impl<I> Piecewise<I> {
    fn new(stream: I) -> (Self, Arc<Notify>) {
        let progress = Arc::new(Notify::new());
        (Self { stream, progress: progress.clone() }, progress)
    }
}

impl<I: Stream> Stream for Piecewise<I> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, commonware_runtime::Error> {
        let mut bytes = self.stream.recv(len.min(SIGN_OF_LIFE_BYTES)).await?;
        for done in (SIGN_OF_LIFE_BYTES..len).step_by(SIGN_OF_LIFE_BYTES) {
            self.progress.notify_one();
            bytes.append(self.stream.recv((len - done).min(SIGN_OF_LIFE_BYTES)).await?.coalesce());
        }
        Ok(bytes)
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}
