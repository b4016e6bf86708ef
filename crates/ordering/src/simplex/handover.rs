//! Readies a data folder for the engine of a new era. The blocks go on, and the votes begin anew.

use harbormint_disk::{Partition, Quarantine};

use super::{
    recovery::standing,
    vote_log::{journal::Journal, vote_watermark},
};
use crate::{
    Digest, Error, Runtime,
    log::Log,
    replica::{recall, rewind},
};

/// What becomes of the log of an era that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFate {
    /// It goes on after the block at this height. Any later blocks are known to be void.
    Cut(u64),
    /// The same, but if it has later blocks, the quarantine gets a copy first.
    CopyAndCut(u64),
    /// It goes to the quarantine, and an empty log begins.
    SetAside,
    /// It is deleted, since a checkpoint has all of it that counts.
    Delete,
}

/// The height of the log's last final block, and the digest of its block at `height`. `None` if it is damaged.
pub async fn look_at_log(
    context: impl Runtime,
    quarantine: &Quarantine,
    height: u64,
) -> Result<Option<(u64, Option<Digest>)>, Error> {
    match recall(context, quarantine).await.map_err(|error| error.judged(quarantine)) {
        Ok(recalled) => {
            let found = (recalled.height(), recalled.digest_at(height));
            recalled.close().await.map(|()| Some(found))
        }
        Err(Error::Damaged(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Ends the folder's era. It can be repeated after a crash, but never once the new era has been started.
///
/// The votes go to the quarantine if it `keeps_votes`. `is_new_voter` says that this guardian cannot
/// have voted in the new era. Otherwise it recovers there, as from an empty disk.
pub async fn hand_over(
    context: impl Runtime,
    quarantine: &Quarantine,
    (fate, keeps_votes): (LogFate, bool),
    is_new_voter: bool,
) -> Result<(), Error> {
    match fate {
        LogFate::Delete => Log::discard(&context).await?,
        LogFate::SetAside => {
            quarantine.move_all(&context, Partition::LOG).await?;
            Log::discard(&context).await?;
        }
        LogFate::Cut(height) | LogFate::CopyAndCut(height) => {
            let rewound = rewind(&context, quarantine, height, fate != LogFate::Cut(height)).await;
            match rewound.map_err(|error| error.judged(quarantine)) {
                // The start moves such a log aside.
                Ok(()) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    for partition in [Partition::STANDING, Partition::VOTES, Partition::PEERS] {
        if keeps_votes {
            quarantine.take_all(&context, partition).await?;
        }
        for name in partition.names(&context).await? {
            partition.remove(&context, &name).await?;
        }
    }
    vote_watermark::forget(&context).await?;
    if is_new_voter {
        standing::initialize(context.child("standing"), Journal::create(&context)).await?;
    }
    Ok(())
}
