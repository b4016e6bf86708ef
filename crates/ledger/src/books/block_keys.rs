//! Which blocks this ledger was made of, long after the blocks themselves are pruned.
//!
//! Each block leaves a key in the store, as a spent note does. So checkpoints certify the keys, and a
//! guardian that has jumped over a block can still tell it from a block of another history.
//!
//! Earlier releases filed none, and replaying their blocks must give the checkpoints that they signed.
//! So the keys begin at an ordered entry.
//!
//! The newest keys wait in the books. Otherwise every checkpoint would write a new tail, even if no
//! request had been accepted, and a slow disk would fall further behind.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{LedgerKey, hash};
use harbormint_refs::block::BlockRef;

use crate::Books;

/// How many keys go into the store at once. Checkpoints depend on it.
const BATCH_KEYS: usize = 64;

/// Which blocks have a key.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockKeys {
    /// None yet.
    #[default]
    NotBegun,
    /// The block that is being applied will be the first.
    Beginning,
    /// The block at this height, and all later ones. These keys are not yet in the store.
    From(u64, Vec<LedgerKey>),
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
            BlockKeys::From(height, _) => Some(height),
            BlockKeys::NotBegun | BlockKeys::Beginning => None,
        }
    }

    /// Whether `key` is of a block of this ledger, though the store does not hold it yet.
    pub fn holds_block_key(&self, key: &LedgerKey) -> bool {
        matches!(&self.block_keys, BlockKeys::From(_, newest) if newest.contains(key))
    }

    /// Follows the last entry of `block`. Returns keys that the store must hold from now on.
    pub fn end_block(&mut self, block: BlockRef) -> Vec<LedgerKey> {
        if self.block_keys == BlockKeys::Beginning {
            self.block_keys = BlockKeys::From(block.height, Vec::new());
        }
        let BlockKeys::From(_, newest) = &mut self.block_keys else { return Vec::new() };
        newest.push(block_key(block));
        if newest.len() < BATCH_KEYS { Vec::new() } else { std::mem::take(newest) }
    }
}
