//! The ledger's pin on the reserve's journal.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, hash};

/// A point in the reserve's journal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct JournalHead {
    /// How many movements have been made.
    pub length: u64,
    /// The end of a hash chain through all of them.
    pub hash: Digest,
}

impl JournalHead {
    /// The start of every journal.
    pub const EMPTY: Self = Self { length: 0, hash: Digest([0; 32]) };

    /// The head after one more movement.
    pub fn then(self, movement: &impl BorshSerialize) -> Self {
        Self { length: self.length + 1, hash: hash("harbormint/1/journal", &(self, movement)) }
    }
}
