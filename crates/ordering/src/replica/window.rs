//! Keeps ordering from running far beyond the newest certified checkpoint.
//!
//! Only a certified checkpoint lets blocks be deleted, and cheats can vote for blocks while they
//! sign no checkpoint. So a guardian neither proposes nor votes for a block once the *window* above
//! that checkpoint is full. Every block needs honest votes, so this bounds the cheats' lanes too.
//! It is the high water mark of PBFT (Castro and Liskov, 1999, section 4.3).
//!
//! Heartbeats go on meanwhile, and a block that a quorum has voted for is still finalized.

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use super::Replica;
use crate::{Validator, Window};

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// Moves the window up to a certified checkpoint at `height`.
    pub fn slide_window(&mut self, height: u64) {
        self.certified_height = self.certified_height.max(height);
    }

    /// Whether no block may follow the head until a later checkpoint is certified.
    pub fn is_window_full(&self) -> bool {
        self.is_window_full_at(self.head().height)
    }

    /// Whether no block may follow one at `height`, which is the head or above it.
    ///
    /// Only committed payloads count. The rest are few, since each lane's are all held in memory.
    pub(super) fn is_window_full_at(&self, height: u64) -> bool {
        let Window { blocks, payload_bytes } = self.window;
        height.saturating_sub(self.certified_height) >= blocks
            || self.archive.payload_bytes_above(self.certified_height) >= payload_bytes
    }
}
