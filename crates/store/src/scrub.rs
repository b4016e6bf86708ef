//! Finds rot in pages that nobody reads, while peers still have good copies.

use std::num::NonZeroU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use commonware_runtime::ReadOptions;
use commonware_utils::SystemTimeExt as _;

use crate::limits::{CHUNK_BYTES, SCRUB_REST};
use crate::{Files, Runtime};

impl<E: Runtime> Files<E> {
    /// Reads the files in use again and again, and never returns. What it finds shows in
    /// [`Files::damaged`] or [`Files::failure`].
    pub async fn scrub(self, bytes_per_s: NonZeroU64) {
        let pause = Duration::from_secs_f64(CHUNK_BYTES as f64 / bytes_per_s.get() as f64);
        loop {
            self.context().sleep(SCRUB_REST).await;
            self.miss_deleted().await;
            // A pass is long, and must not keep removed files open.
            let mut segments: Vec<_> = self.segments().iter().map(Arc::downgrade).collect();
            // A start does not read them, and a pass may take longer than a guardian stays up.
            let first = self.context().current().epoch_millis() as usize % segments.len().max(1);
            segments.rotate_left(first);
            for segment in segments.iter().filter_map(Weak::upgrade) {
                for number in 0..segment.chunk_hashes.len() {
                    // The page cache would hide what the disk really holds.
                    if let Err(error) = segment.chunk(number, ReadOptions::DONT_CACHE).await {
                        self.report(segment.reference, error);
                        break;
                    }
                    self.context().sleep(pause).await;
                }
            }
        }
    }
}
