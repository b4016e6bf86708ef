//! References to a guardian's own votes, by which it can tell whether its disk still has them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::BlockRef;

/// A vote to finalize a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizeVote {
    /// The view that it was cast in.
    pub view: u64,
    /// The block, which may never become final.
    pub block: BlockRef,
}

/// The highest view in which a guardian has cast each kind of vote, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastVotes {
    /// To notarize a block.
    pub notarize: u64,
    /// To end a term.
    pub nullify: u64,
    /// To finalize a block.
    pub finalize: u64,
}

impl LastVotes {
    /// What a guardian need not remember once `view` is final, since it never votes there again.
    pub fn up_to(view: u64) -> Self {
        Self { notarize: view, nullify: view, finalize: view }
    }

    /// The later vote of each kind.
    pub fn merge(self, other: Self) -> Self {
        Self {
            notarize: self.notarize.max(other.notarize),
            nullify: self.nullify.max(other.nullify),
            finalize: self.finalize.max(other.finalize),
        }
    }

    /// Whether `other` has no later vote of any kind.
    pub fn includes(self, other: Self) -> bool {
        self.merge(other) == self
    }
}
