//! Answers peers in turn, one chunk at a time, at a capped rate and no faster than their links take them.

use std::num::NonZeroU64;
use std::time::Duration;

use commonware_p2p::Sender;
use commonware_runtime::ReadOptions;
use futures::channel::mpsc;
use futures::{StreamExt, future};
use harbormint_runtime::SendWindow;
use tokio::sync::Mutex;

use super::wire::{self, Message, Part};
use crate::chunk::Chunk;
use crate::limits::{DONOR_BURST, PAGE_BYTES, UNSENT_BYTES_MAX};
use crate::{Files, Runtime};

/// `queues` holds one queue for each peer.
pub(super) async fn run<E: Runtime, S: Sender>(
    files: Files<E>,
    sender: S,
    queues: Vec<mpsc::Receiver<(S::PublicKey, Part)>>,
    bytes_per_s: NonZeroU64,
) {
    let clock = files.context();
    // Peers get it in the order in which they have come.
    let turn = Mutex::new(clock.current());
    let (files, sender, turn) = (&files, &sender, &turn);
    let serve = |mut asks: mpsc::Receiver<(S::PublicKey, Part)>| async move {
        let (mut sender, window) = (sender.clone(), SendWindow::new(UNSENT_BYTES_MAX));
        while let Some((peer, part)) = asks.next().await {
            let mut paid_until = turn.lock().await;
            clock.sleep_until(*paid_until).await;
            *paid_until = (clock.current() - DONOR_BURST).max(*paid_until);
            let (len, answer) = match read(files, part).await {
                Some(Chunk::Sound(bytes)) => (bytes.len(), Message::Give(part, bytes.into())),
                Some(Chunk::Corrupt(bytes)) => (bytes.len(), Message::Corrupt(part, bytes.into())),
                None => (0, Message::Lack(part)),
            };
            // Short answers take work too.
            let charge = len.max(PAGE_BYTES);
            *paid_until += Duration::from_secs_f64(charge as f64 / bytes_per_s.get() as f64);
            drop(paid_until);

            wire::send(clock, &mut sender, &peer, window.admit(answer.encode().into()).await).await;
        }
    };
    future::join_all(queues.into_iter().map(serve)).await;
}

/// Only what was just verified is called sound, so wrong bytes always mean a faulty donor.
async fn read<E: Runtime>(files: &Files<E>, part: Part) -> Option<Chunk> {
    let file = files.offer(&part.file).await?;
    let Some(number) = part.chunk else {
        return Some(match file.chunk_hashes() {
            Some(sound) => Chunk::Sound(sound.concat().into()),
            None => Chunk::Corrupt(file.remnant()?.chunk_hashes.concat().into()),
        });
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
