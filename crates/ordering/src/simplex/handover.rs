//! Readies a data folder for the engine of a new era. The blocks go on, and the votes begin anew.

use harbormint_disk::{Partition, Quarantine};

use super::{
    recovery::standing,
    vote_log::{journal::Journal, vote_watermark},
};
use crate::{Error, Runtime, replica::rewind};

/// Ends the folder's era at the block at `height`. Its votes, and any later blocks, go to the
/// quarantine. It can be repeated after a crash, but never once the new era has been started.
///
/// `is_new_voter` says that this guardian cannot have voted in the new era. Otherwise it recovers
/// there, as from an empty disk.
pub async fn hand_over(
    context: impl Runtime,
    quarantine: &Quarantine,
    height: u64,
    is_new_voter: bool,
) -> Result<(), Error> {
    match rewind(&context, quarantine, height).await.map_err(|error| error.judged(quarantine)) {
        // The start moves such a log aside.
        Ok(()) | Err(Error::Damaged(_)) => {}
        Err(error) => return Err(error),
    }
    for partition in [Partition::STANDING, Partition::VOTES, Partition::PEERS] {
        quarantine.take_all(&context, partition).await?;
    }
    vote_watermark::forget(&context).await?;
    if is_new_voter {
        standing::initialize(context.child("standing"), Journal::create(&context)).await?;
    }
    Ok(())
}
