//! Checkpoints: the whole state at the end of an epoch, named by hash and signed by t guardians.
//!
//! `certifier.rs` gathers the signatures and `votes.rs` counts them. `store.rs` keeps the result and
//! prunes behind it, `offers.rs` holds back what peers still need, and `salvage.rs` combines damaged
//! copies. `apply/catch_up.rs` turns another guardian's checkpoint into this one's state.

pub(crate) mod certifier;
mod download;
pub(crate) mod epochs;
pub(crate) mod offers;
mod salvage;
pub(crate) mod store;
mod votes;
pub mod wire;

use harbormint_checkpoint::digest;
use harbormint_ordering::Window;
use harbormint_protocol::EpochRules;

use crate::limits::{WINDOW_BLOCKS_MIN, WINDOW_BYTES_MIN, WINDOW_EPOCHS};

pub use harbormint_checkpoint::{
    Certified, Checkpoint, Endorsement, FalseCheckpoint, Heading, Vote,
};

/// How far ordering may run beyond the newest certified checkpoint. An epoch ends within that.
pub(crate) fn window(epochs: EpochRules) -> Window {
    Window {
        blocks: epochs.blocks_max.saturating_mul(WINDOW_EPOCHS).max(WINDOW_BLOCKS_MIN),
        payload_bytes: (epochs.batch_bytes_max * WINDOW_EPOCHS).max(WINDOW_BYTES_MIN),
    }
}
