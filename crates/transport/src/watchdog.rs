//! Ends a peer's connection when it falls silent.
//!
//! commonware sends pings but never misses them, and it refuses a peer's new connection while it
//! holds an old one. After a partition or a power cut, the dead connection would keep the two
//! apart until the operating system gave up on it.
//!
//! commonware also reads nothing more for half a ping interval after each ping. What piled up during
//! a pause would then come out at only twice the speed at which it was sent. So most pings end here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, IoBufs, Sink, Stream};
use commonware_stream::{Upgrader, cups, sake};
use commonware_utils::sync::Mutex;
use rand_core::CryptoRng;
use tracing::warn;

use crate::Error;
use crate::handshake::{Cipher, Handshake, before};
use crate::keys::PeerKey;
use crate::limits::{HANDSHAKE_TIMEOUT, MISMATCH_REPORT_INTERVAL, SILENCE_TIMEOUT};
use crate::version::{self, Greeted, Verdict};

/// Any message with data is longer.
const PING_BYTES: usize = 1;

/// The usual handshake, with a deadline on every message that follows it.
pub struct Watchdog<E> {
    clock: Arc<E>,
    handshake: Handshake,
    /// When each peer may next be reported for its version. A caller has no name yet.
    quiet_until: Arc<Mutex<BTreeMap<Option<PeerKey>, SystemTime>>>,
}

impl<E: Clock> Watchdog<E> {
    pub fn new(clock: E, handshake: Handshake) -> Self {
        Self { clock: Arc::new(clock), handshake, quiet_until: Arc::default() }
    }

    /// commonware tries again in silence, so this is all that an operator hears of it.
    fn report(&self, peer: Option<PeerKey>, verdict: &Verdict) {
        let Some(mismatch) = verdict.get() else { return };
        let (now, mut quiet_until) = (self.clock.current(), self.quiet_until.lock());
        if quiet_until.get(&peer).is_some_and(|until| now < *until) {
            return;
        }
        match &peer {
            Some(key) => warn!("refusing the guardian with the key {key}: {mismatch}"),
            None => warn!("refusing a caller: {mismatch}"),
        }
        quiet_until.insert(peer, now + MISMATCH_REPORT_INTERVAL);
    }
}

impl<E> Clone for Watchdog<E> {
    fn clone(&self) -> Self {
        Self {
            clock: self.clock.clone(),
            handshake: self.handshake.clone(),
            quiet_until: self.quiet_until.clone(),
        }
    }
}

impl<E: Clock> Upgrader for Watchdog<E> {
    const MAX_SIZE: u32 = Handshake::MAX_SIZE;
    type PublicKey = PeerKey;
    type Error = sake::Error;
    type Sender<I: Stream, O: Sink> = cups::Sender<Cipher, O>;
    type Receiver<I: Stream, O: Sink> = Watched<E, I>;

    fn public_key(&self) -> PeerKey {
        self.handshake.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: PeerKey,
        stream: I,
        mut sink: O,
    ) -> Result<(cups::Sender<Cipher, O>, Watched<E, I>), sake::Error> {
        let (stream, verdict) = version::greet(&mut sink, stream).await;
        let handshake = self.handshake.clone();
        let dialled =
            handshake.dial(context, namespace, max_bytes, peer.clone(), stream, sink).await;
        let (sender, receiver) = dialled.inspect_err(|_| self.report(Some(peer), &verdict))?;
        Ok((sender, Watched::new(self.clock, receiver)))
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        mut sink: O,
    ) -> Result<(PeerKey, cups::Sender<Cipher, O>, Watched<E, I>), sake::Error>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PeerKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let (stream, verdict) = version::greet(&mut sink, stream).await;
        let handshake = self.handshake.clone();
        let answered = handshake.listen(context, namespace, max_bytes, bouncer, stream, sink).await;
        let (peer, sender, receiver) = answered.inspect_err(|_| self.report(None, &verdict))?;
        Ok((peer, sender, Watched::new(self.clock, receiver)))
    }
}

/// A receiver that fails when nothing comes in time.
pub struct Watched<E, I> {
    clock: Arc<E>,
    receiver: cups::Receiver<Cipher, Greeted<I>>,
    patience: Duration,
}

impl<E: Clock, I: Stream> Watched<E, I> {
    fn new(clock: Arc<E>, receiver: cups::Receiver<Cipher, Greeted<I>>) -> Self {
        // The first ping is a round trip late, since the listener finishes its handshake last.
        Self { clock, receiver, patience: HANDSHAKE_TIMEOUT }
    }

    async fn next(&mut self) -> Result<IoBufs, Error> {
        let deadline = self.clock.sleep(self.patience);
        self.patience = SILENCE_TIMEOUT;
        before(deadline, self.receiver.recv()).await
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
