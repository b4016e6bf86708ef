//! Answers peers in turn, one chunk at a time, at a capped rate.

use std::num::NonZeroU64;
use std::time::Duration;

use commonware_p2p::Sender;
use commonware_runtime::ReadOptions;
use futures::channel::mpsc;
use futures::{StreamExt, stream};

use super::wire::{self, Message, Part};
use crate::chunk::Chunk;
use crate::limits::{DONOR_BURST, PAGE_BYTES};
use crate::{Files, Runtime};

/// `queues` holds one queue for each peer.
pub(super) async fn run<E: Runtime, S: Sender>(
    files: Files<E>,
    mut sender: S,
    queues: Vec<mpsc::Receiver<(S::PublicKey, Part)>>,
    bytes_per_s: NonZeroU64,
) {
    let clock = files.context();
    // It takes one ask from each queue that has any, round and round.
    let mut asks = stream::select_all(queues);
    let mut paid_until = clock.current();
    while let Some((peer, part)) = asks.next().await {
        paid_until = paid_until.max(clock.current() - DONOR_BURST);
        let (len, answer) = match read(&files, part).await {
            Some(Chunk::Sound(bytes)) => (bytes.len(), Message::Give(part, bytes.into())),
            Some(Chunk::Rotten(bytes)) => (bytes.len(), Message::Rotten(part, bytes.into())),
            None => (0, Message::Lack(part)),
        };
        // Short answers take work too.
        let charge = len.max(PAGE_BYTES);
        wire::send(clock, &mut sender, &peer, &answer).await;

        paid_until += Duration::from_secs_f64(charge as f64 / bytes_per_s.get() as f64);
        clock.sleep_until(paid_until).await;
    }
}

/// Only what was just verified is called sound, so wrong bytes always mean a faulty donor.
async fn read<E: Runtime>(files: &Files<E>, part: Part) -> Option<Chunk> {
    let file = files.offer(&part.file).await?;
    let Some(number) = part.chunk else {
        return Some(Chunk::Sound(file.chunk_hashes()?.concat().into()));
    };
    let (segment, remnant) = (file.segment(), file.remnant());
    // It must not keep the file from being removed.
    drop(file);
    if let Some(segment) = segment {
        segment.chunk_hashes.get(number as usize)?;
        match segment.chunk(number as usize, ReadOptions::default()).await {
            Ok(bytes) => return Some(Chunk::Sound(bytes)),
            Err(error) => drop(files.report(segment.reference, error)),
        }
    }
    remnant?.chunk(number as usize).await
}
