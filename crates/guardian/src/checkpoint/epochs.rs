//! Keeps the epochs of different eras apart.
//!
//! A sealed era may have signed checkpoints above the block at which it was restarted. If the next
//! era used their numbers again, they could be passed off as its own, or convict their signers.

use harbormint_protocol::Eras;

use crate::checkpoint::Heading;

const EPOCHS_PER_ERA: u64 = 1_000_000_000_000;

/// The number of the epoch that follows `epoch`, and ends with the block at `height`.
pub(crate) fn next(eras: &Eras, epoch: u64, height: u64) -> u64 {
    epoch.max(eras.number_at(height) * EPOCHS_PER_ERA) + 1
}

/// How far `later` is beyond `epoch`, or beyond the start of its own era if that is later.
pub(crate) fn distance(epoch: u64, later: u64) -> u64 {
    later.saturating_sub(epoch).min(later % EPOCHS_PER_ERA)
}

/// Whether a checkpoint is of blocks that a restart has voided, or of an era that is not known yet.
pub(crate) fn is_void(eras: &Eras, heading: &Heading) -> bool {
    heading.epoch / EPOCHS_PER_ERA != eras.number_at(heading.height)
}
