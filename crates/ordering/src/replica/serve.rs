//! Answers peers' requests, at a pace that leaves the disk and the network for others.

use std::{sync::Arc, time::Duration};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;
use commonware_runtime::{Blob, Clock};
use futures::future::try_join_all;
use harbormint_runtime::SendWindow;
use tokio::sync::mpsc;

use super::{Replica, fetch::Item, salvager::Request};
use crate::{
    Cut, Digest, Error, SignedBatch, Tip, Validator,
    limits::{
        ANSWER_BATCHES_MAX, ANSWER_BLOCKS_MAX, BATCH_WEIGHT_BYTES_MIN, PAYLOAD_BYTES_MAX,
        SERVE_BYTES_PER_S, STRETCH_ANSWERS_MAX, UNSENT_ANSWER_BYTES_MAX,
    },
    log::{Location, Reader},
    metrics::Metrics,
    network::Outbox,
    wire::Bulk,
};

/// Sleeping for less than this would overshoot by more than it waits.
const PAUSE_MIN: Duration = Duration::from_millis(20);

pub(super) enum Answer {
    Blocks(Vec<Cut>),
    /// Those in memory are the newer ones.
    Batches(Vec<SignedBatch>, Vec<Location>),
}

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// Answers a request for an item, and for its ancestors above a height or sequence number.
    /// There is one answer of `bytes_max`, or else as many as a lane's window takes.
    pub(super) fn serve(&self, peer: u8, mut item: Item, above: u64, bytes_max: Option<usize>) {
        let answers = if bytes_max.is_some() { 1 } else { STRETCH_ANSWERS_MAX };
        let bytes_max = bytes_max.unwrap_or(usize::MAX).min(PAYLOAD_BYTES_MAX);
        for _ in 0..answers {
            let Ok(slot) = self.servers[usize::from(peer)].try_reserve() else {
                self.metrics.peers[usize::from(peer)].dropped.inc();
                return;
            };
            let answer = match &mut item {
                Item::Block(digest) => self.find_blocks(digest, above),
                Item::Batch(_, tip) if tip.sequence <= above => return,
                Item::Batch(author, tip) => self.find_batches(*author, tip, above, bytes_max),
            };
            let Some(answer) = answer else {
                if let Some(salvager) = &self.salvager {
                    let _ = salvager.try_send(Request { peer, item, above });
                }
                return;
            };
            slot.send(answer);
        }
    }

    fn find_blocks(&self, digest: &Digest, above: u64) -> Option<Answer> {
        ancestors(digest, above, |digest| {
            self.chain.get(digest).map(|block| &block.cut).or_else(|| self.archive.cut(digest))
        })
    }

    /// Leaves `tip` where the next answer would begin.
    fn find_batches(&self, author: u8, tip: &mut Tip, above: u64, bytes: usize) -> Option<Answer> {
        let (mut held, mut logged, mut fits) = (Vec::new(), Vec::new(), room_for_batches(bytes));
        while tip.sequence > above {
            let count = held.len() + logged.len();
            if let Some(found) = self.lanes[usize::from(author)].get(tip) {
                if !fits(count, found.batch.payload.len()) {
                    break;
                }
                held.push(found.batch.clone());
                tip.digest = found.batch.signed.header.parent;
            } else if let Some(location) = self.archive.batch(author, tip.place())
                && self.log.is_synced(location)
                && fits(count, location.length as usize)
            {
                logged.push(location);
            } else {
                break;
            }
            tip.sequence -= 1;
        }
        (held.len() + logged.len() > 0).then_some(Answer::Batches(held, logged))
    }
}

/// A block and its ancestors above a height, as far as `find` has them.
pub(super) fn ancestors<'a>(
    digest: &Digest,
    above: u64,
    find: impl Fn(&Digest) -> Option<&'a Cut>,
) -> Option<Answer> {
    let parent = |child: &&Cut| find(&child.parent).filter(|parent| parent.height > above);
    let cuts = std::iter::successors(Some(find(digest)?), parent);
    Some(Answer::Blocks(cuts.take(ANSWER_BLOCKS_MAX).cloned().collect()))
}

/// Says of each batch in turn, by how many came before it and by its size, whether it fits in one answer.
pub(super) fn room_for_batches(bytes_max: usize) -> impl FnMut(usize, usize) -> bool {
    let mut bytes = 0;
    move |count, size| {
        bytes += size;
        count == 0 || (count < ANSWER_BATCHES_MAX && bytes <= bytes_max)
    }
}

/// Serves one peer. Ends when the log cannot be read.
pub(super) async fn run<S: Sender<PublicKey = PublicKey>>(
    clock: impl Clock,
    peer: u8,
    mut answers: mpsc::Receiver<Answer>,
    reader: Reader<impl Blob>,
    mut outbox: Outbox<S>,
    metrics: Arc<Metrics>,
) -> Result<(), Error> {
    let (mut busy_until, window) = (clock.current(), SendWindow::new(UNSENT_ANSWER_BYTES_MAX));
    while let Some(answer) = answers.recv().await {
        let (message, reads) = match answer {
            Answer::Blocks(cuts) => (Bulk::Blocks(cuts), 0),
            Answer::Batches(mut batches, logged) => {
                let read = try_join_all(logged.iter().map(|at| reader.batch(*at))).await?;
                batches.extend(read.into_iter().map_while(|batch| batch));
                (Bulk::Batches(batches), logged.len())
            }
        };
        let bytes = outbox.answer(peer, &message, &window).await as u64;
        metrics.peers[usize::from(peer)].served_bytes.inc_by(bytes);

        // A read costs the disk as much for a tiny batch as for a larger one.
        let weight = bytes.max((reads * BATCH_WEIGHT_BYTES_MIN) as u64);
        let now = clock.current();
        busy_until = busy_until.clamp(now, now + PAUSE_MIN)
            + Duration::from_micros(weight * 1_000_000 / SERVE_BYTES_PER_S);
        if busy_until > now + PAUSE_MIN {
            clock.sleep_until(busy_until).await;
        }
    }
    Ok(())
}
