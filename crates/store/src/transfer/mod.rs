//! Moves files between guardians, over one p2p channel.
//!
//! A fetcher asks any peer for a file's chunk hashes, which the file's own hash proves, and then
//! asks all peers for chunks, which those hashes prove. Nothing else is believed, so a bad donor
//! can only cost time. Every message may be lost.

mod donate;
mod donors;
mod fetch;
mod repair;
mod wire;

use std::num::NonZeroU64;
use std::sync::Arc;

use commonware_p2p::{Receiver, Sender};
use commonware_utils::NZU64;
use futures::channel::mpsc;
use futures::future;

use crate::chunk::Chunk;
use crate::limits::QUEUED_ASKS_MAX;
use crate::{Files, Runtime};
use donors::Donors;
pub use fetch::{Fetch, Fetcher, Progress};
pub use wire::{MESSAGE_BYTES_MAX, Message, Part, QUOTA};

/// A good value for [`Config::donate_bytes_per_s`].
pub const DONATE_BYTES_PER_S: NonZeroU64 = NZU64!(40_000_000);

/// With whom to exchange files, and how fast.
#[derive(Clone, Debug)]
pub struct Config<P> {
    /// The other guardians, without this one.
    pub peers: Vec<P>,
    /// The most that this guardian donates, to all its peers together.
    pub donate_bytes_per_s: NonZeroU64,
}

/// Starts donating `files` under `context`, and returns the means to fetch. Register the channel
/// with [`QUOTA`], on a network that allows messages of [`MESSAGE_BYTES_MAX`].
pub fn start<E: Runtime, S: Sender>(
    context: E,
    files: Files<E>,
    config: Config<S::PublicKey>,
    (sender, mut receiver): (S, impl Receiver<PublicKey = S::PublicKey>),
) -> Fetcher<E, S> {
    let donors = Arc::new(Donors::new(context.child("donors"), sender.clone(), &config.peers));
    let fetcher = Fetcher::new(files.clone(), donors.clone());
    let (mut queues, asks): (Vec<_>, Vec<_>) =
        config.peers.iter().map(|_| mpsc::channel(QUEUED_ASKS_MAX)).unzip();

    // This loop never waits for the disk, so that the channel's mailbox stays empty.
    let route = async move {
        while let Ok((peer, bytes)) = receiver.recv().await {
            let Some(number) = config.peers.iter().position(|known| *known == peer) else {
                continue;
            };
            match borsh::from_slice(bytes.as_ref()) {
                Ok(Message::Ask(part)) => drop(queues[number].try_send((peer, part))),
                Ok(Message::Give(part, bytes)) => {
                    donors.deliver(number, part, Some(Chunk::Sound(bytes.into())))
                }
                Ok(Message::Corrupt(part, bytes)) => {
                    donors.deliver(number, part, Some(Chunk::Corrupt(bytes.into())))
                }
                Ok(Message::Lack(part)) => donors.deliver(number, part, None),
                Err(error) => tracing::debug!(%peer, %error, "a peer sent a malformed message"),
            }
        }
    };
    let donate = donate::run(files, sender, asks, config.donate_bytes_per_s);
    context.spawn(|_| future::join(route, donate));
    fetcher
}
