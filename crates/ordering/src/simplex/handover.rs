//! Readies a data folder for the engine of a new era. The blocks go on, and the votes begin anew.

use harbormint_disk::{Partition, Quarantine};

use super::{
    recovery::standing,
    vote_log::{journal::Journal, vote_watermark},
};
use crate::{Error, Runtime, log::Log, replica::rewind};

/// How an era has ended, and so what is worth keeping of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EraEnd {
    /// By the operators' restart. The votes, and any later blocks, go to the quarantine.
    Restart,
    /// By the ledger itself. Nobody has applied a later block, so those and the votes are deleted.
    Handover,
    /// The same, and the folder has the last block's checkpoint. So the log is deleted too, which
    /// spares the waiting mint two readings of it.
    HandoverAtCheckpoint,
}

/// Ends the folder's era at the block at `height`. It can be repeated after a crash, but never once
/// the new era has been started.
///
/// `is_new_voter` says that this guardian cannot have voted in the new era. Otherwise it recovers
/// there, as from an empty disk.
pub async fn hand_over(
    context: impl Runtime,
    quarantine: &Quarantine,
    (height, end): (u64, EraEnd),
    is_new_voter: bool,
) -> Result<(), Error> {
    if end == EraEnd::HandoverAtCheckpoint {
        Log::discard(&context).await?;
    } else {
        let rewound = rewind(&context, quarantine, height, end == EraEnd::Restart).await;
        match rewound.map_err(|error| error.judged(quarantine)) {
            // The start moves such a log aside.
            Ok(()) | Err(Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
    }
    for partition in [Partition::STANDING, Partition::VOTES, Partition::PEERS] {
        if end == EraEnd::Restart {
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
