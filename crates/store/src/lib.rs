//! An insert-only map from 16-byte keys to short values, whose files are the same at every
//! guardian. It knows nothing of notes, requests or checkpoints.
//!
//! New entries gather in a memory *tail*. [`Store::snapshot`] writes the tail out and returns a
//! [`Manifest`] that names the whole map by hash. A snapshot may also *seal* the tail, which then
//! becomes a *segment*: a sorted file that never changes. An index on disk says which segment may
//! hold a key, behind a filter that answers "absent" from as much memory as it is given. Every hit
//! is confirmed in its segment, so answers are exact.
//!
//! The store keeps no log and no manifest of its own. Its caller persists the manifest, and after
//! a crash repeats the inserts that came later. Files that are missing or damaged come from peers,
//! by [`transfer`].

mod chunk;

mod files;
mod frozen;
mod index;
pub mod limits;

mod page;
mod places;
mod remnant;
mod scrub;
mod segment;
mod splice;
mod store;
mod tail;
pub mod transfer;

use commonware_runtime::{Clock, Spawner, Storage};

use harbormint_refs::manifest;

pub use files::{Files, PARTITION};
pub use manifest::{Manifest, SegmentRef};
pub use segment::outline::entries_of;
pub use store::{SegmentCount, Store};

/// A key. It should be a hash, but nothing here relies on keys being evenly spread.
pub type Key = [u8; 16];

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// What the store needs from a commonware runtime.
pub trait Runtime: Storage + Spawner + Clock {}

impl<E: Storage + Spawner + Clock> Runtime for E {}

/// Why the store could not do what was asked.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// These files are missing or do not match their hashes. Fetch them and try again.
    #[error("segment files are missing or damaged: {0:?}")]
    Damaged(Vec<SegmentRef>),
    /// [`Store::advance`] was given a manifest that lacks something that the store holds.
    #[error("the manifest does not extend the store")]
    Diverged,
    /// A file is of another version, cannot be read, or cannot be moved aside.
    #[error(transparent)]
    File(#[from] harbormint_disk::Error),
    /// The disk is full or failing, or the runtime is shutting down.
    #[error("cannot use the segment folder (is the disk full?): {0}")]
    Runtime(#[from] commonware_runtime::Error),
}
