//! One channel's messages, queued for each peer and taken from the peers in turn.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, future, io};

use commonware_p2p::{Message, Receiver};
use commonware_runtime::{Clock, IoBuf, Spawner};
use futures::stream::{self, BoxStream, SelectAll, StreamExt as _};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{Muter, Policer, Tariff};
use crate::keys::PeerKey;
use crate::limits::{ALLOWANCE_SAVED_MAX, QUEUED_MESSAGE_BYTES_MIN};

/// The receiving end of a channel, behind the [`Policer`].
pub struct Inbox {
    muter: Muter,
    /// A peer that has just been served goes to the back.
    peers: SelectAll<BoxStream<'static, Message<PeerKey>>>,
    capacity: NonZeroUsize,
}

/// A message, and the room that it takes in its sender's queue.
type Queued = (IoBuf, OwnedSemaphorePermit);

/// One peer's messages on one channel, and what it has spent.
struct Account<E> {
    muter: Muter,
    clock: Arc<E>,
    tariff: Tariff,
    guardian: usize,
    queue: mpsc::UnboundedReceiver<Queued>,
    /// Its next message passes once this is not in the future.
    paid_until: SystemTime,
}

impl Policer {
    /// Puts `channel` behind the policer. From now on it is emptied, whether or not the inbox is read.
    pub fn guard<E: Clock + Spawner>(
        &self,
        context: E,
        tariff: Tariff,
        channel: impl Receiver<PublicKey = PeerKey>,
    ) -> Inbox {
        let (muter, clock) = (Muter::new(self), Arc::new(context.child("accounts")));
        let open = |guardian| {
            let (sender, queue) = mpsc::unbounded_channel();
            let (muter, clock, paid_until) = (muter.clone(), clock.clone(), SystemTime::UNIX_EPOCH);
            let account = Account { muter, clock, tariff, guardian, queue, paid_until };
            let messages = stream::unfold(account, |mut account| async move {
                Some((account.next().await?, account))
            });
            ((sender, Arc::new(Semaphore::new(tariff.queue_bytes_max))), messages.boxed())
        };
        let (queues, peers) = (0..self.0.roster.len()).map(open).unzip();
        let (sorter, capacity) = (muter.clone(), channel.capacity());
        context.spawn(move |_| sort(sorter, tariff, channel, queues));
        Inbox { muter, peers, capacity }
    }
}

/// Never waits for a reader, so the queue that the peers share stays empty.
async fn sort(
    muter: Muter,
    tariff: Tariff,
    mut channel: impl Receiver<PublicKey = PeerKey>,
    queues: Vec<(mpsc::UnboundedSender<Queued>, Arc<Semaphore>)>,
) {
    while let Ok((peer, bytes)) = channel.recv().await {
        let Some(guardian) = muter.policer.number(&peer) else { continue };
        let (queue, room) = &queues[guardian];
        let weight = bytes.len().max(QUEUED_MESSAGE_BYTES_MIN) as u32;
        if bytes.len() <= tariff.message_bytes_max
            && !muter.is_muted(guardian)
            && let Ok(room) = room.clone().try_acquire_many_owned(weight)
        {
            // It fails only once the reader has ended.
            let _ = queue.send((bytes, room));
        } else {
            muter.policer.0.counters[guardian].discarded.inc();
        }
    }
}

impl<E: Clock> Account<E> {
    async fn next(&mut self) -> Option<Message<PeerKey>> {
        let counters = &self.muter.policer.0.counters[self.guardian];
        if self.paid_until > self.clock.current() {
            counters.delayed.inc();
            self.clock.sleep_until(self.paid_until).await;
        }
        loop {
            let (bytes, _room) = self.queue.recv().await?;
            if self.muter.is_muted(self.guardian) {
                counters.discarded.inc();
                continue;
            }
            let saved_since = self.clock.current() - ALLOWANCE_SAVED_MAX;
            let price = (self.tariff.price)(bytes.as_ref());
            self.paid_until = self.paid_until.max(saved_since) + price;
            return Some((self.muter.policer.0.roster[self.guardian].clone(), bytes));
        }
    }
}

impl Inbox {
    /// Mutes peers on this channel.
    pub fn muter(&self) -> &Muter {
        &self.muter
    }

    /// Yields what `open` makes of each message. The sender pays for those that it drops, too.
    pub fn filter_map(
        self,
        open: impl Fn(IoBuf) -> Option<IoBuf> + Clone + Send + 'static,
    ) -> Self {
        let open = move |(peer, bytes)| future::ready(open(bytes).map(|bytes| (peer, bytes)));
        let peers = self.peers.into_iter().map(|peer| peer.filter_map(open.clone()).boxed());
        Self { peers: peers.collect(), ..self }
    }

    /// An inbox for each guardian, in no particular order, for work that takes a task for each.
    pub fn split(self) -> impl Iterator<Item = Self> {
        let Self { muter, peers, capacity } = self;
        let alone =
            move |peer| Self { muter: muter.clone(), peers: stream::select_all([peer]), capacity };
        peers.into_iter().map(alone)
    }
}

impl Receiver for Inbox {
    type Error = io::Error;
    type PublicKey = PeerKey;

    /// Cancelling the wait loses nothing.
    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        self.peers.next().await.ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

impl fmt::Debug for Inbox {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Inbox").finish_non_exhaustive()
    }
}
