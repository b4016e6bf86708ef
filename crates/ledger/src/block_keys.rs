//! Which blocks this ledger was made of, long after the blocks themselves are pruned.
//!
//! Each block leaves a key in the store, as a spent note does. So checkpoints certify the keys, and a
//! guardian that has jumped over a block can still tell it from a block of another history.
//!
//! Earlier releases filed none, and replaying their blocks must give the checkpoints that they signed.
//! So the keys begin at an ordered entry.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_protocol::{LedgerKey, hash};
use harbormint_refs::anchor::BlockRef;

use crate::Books;

/// Which blocks have a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockKeys {
    /// None yet.
    #[default]
    NotBegun,
    /// The block that is being applied will be the first.
    Beginning,
    /// The block at this height, and all later ones.
    From(u64),
}

/// The key that a ledger with `block` holds.
pub fn block_key(block: BlockRef) -> LedgerKey {
    *hash("harbormint/1/block-key", &block).0.first_chunk().expect("a digest is longer")
}

impl BlockKeys {
    pub(crate) fn begin(&mut self) {
        if *self == Self::NotBegun {
            *self = Self::Beginning;
        }
    }
}

impl Books {
    /// The height of the first block that has a key.
    pub fn first_keyed_height(&self) -> Option<u64> {
        match self.block_keys {
            BlockKeys::From(height) => Some(height),
            BlockKeys::NotBegun | BlockKeys::Beginning => None,
        }
    }

    /// Follows the last entry of `block`. Returns what the store must hold from now on.
    pub fn end_block(&mut self, block: BlockRef) -> Option<(LedgerKey, Bytes)> {
        if self.block_keys == BlockKeys::Beginning {
            self.block_keys = BlockKeys::From(block.height);
        }
        self.first_keyed_height().map(|_| (block_key(block), Bytes::new()))
    }
}
