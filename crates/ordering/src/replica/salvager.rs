//! Answers from the quarantine's copies of the log what the replica cannot answer.
//!
//! If every guardian's log is damaged, each block is still sound in some copy. A guardian never
//! reads its own copies for itself: a peer fetches the block from it, commits it and serves it
//! back. So all that it votes or answers on is in its new log, as after any other fetch.

use harbormint_disk::Quarantine;
use tokio::sync::mpsc;

use super::{
    fetch::Item,
    serve::{Answer, ancestors, room_for_batches},
};
use crate::{
    Error, Runtime, Tip,
    limits::PEER_REQUESTS_MAX,
    log::{Salvage, sections_set_aside},
};

/// A peer's request for an item, and for its ancestors above a height or sequence number.
pub(super) struct Request {
    pub peer: u8,
    pub item: Item,
    pub above: u64,
}

/// Starts a task that runs until the sender is dropped, unless the quarantine has no log. It reads
/// nothing before the first request.
pub(super) async fn start(
    context: &impl Runtime,
    quarantine: &Quarantine,
    servers: Vec<mpsc::Sender<Answer>>,
) -> Result<Option<mpsc::Sender<Request>>, Error> {
    let starts = sections_set_aside(context, quarantine).await?;
    if starts.is_empty() {
        return Ok(None);
    }
    let (sender, mut requests) = mpsc::channel(servers.len() * PEER_REQUESTS_MAX);
    let quarantine = quarantine.clone();
    // The search for a flipped bit must not hold up a thread that votes.
    context.child("salvager").shared(true).spawn(|context| async move {
        let mut salvage = None;
        while let Some(Request { peer, item, above }) = requests.recv().await {
            if salvage.is_none() {
                salvage = Some(Salvage::read(&context, &quarantine, &starts).await);
            }
            if let Some(salvage) = &mut salvage
                && let Ok(slot) = servers[usize::from(peer)].try_reserve()
                && let Some(answer) = answer(salvage, servers.len(), item, above).await
            {
                slot.send(answer);
            }
        }
    });
    Ok(Some(sender))
}

async fn answer(
    salvage: &mut Salvage<impl commonware_runtime::Blob>,
    guardians: usize,
    item: Item,
    above: u64,
) -> Option<Answer> {
    // A log may be from before a guardian was added or removed. Peers take such a block for a lie.
    let cut = |digest: &_| salvage.cut(digest).filter(|it| it.tips.len() == guardians);
    let (author, mut tip) = match item {
        Item::Block(digest) => return ancestors(&digest, above, cut),
        Item::Batch(author, tip) => (author, tip),
    };
    let (mut batches, mut fits) = (Vec::new(), room_for_batches(crate::PAYLOAD_BYTES_MAX));
    while tip.sequence > above
        && let Some(batch) = salvage.batch(author, tip).await
        && fits(batches.len(), batch.payload.len())
    {
        tip = Tip { sequence: tip.sequence - 1, digest: batch.signed.header.parent, ..tip };
        batches.push(batch);
    }
    (!batches.is_empty()).then_some(Answer::Batches(batches, Vec::new()))
}
