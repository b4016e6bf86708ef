//! Places in a lane and in the chain of blocks.

use borsh::{BorshDeserialize, BorshSerialize};

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// Names a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRef {
    /// Its height.
    pub height: u64,
    /// Its digest.
    pub digest: Digest,
}

/// All that is needed to follow on from a block. It is the same at every guardian.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    /// The block's height.
    pub height: u64,
    /// The block's digest.
    pub digest: Digest,
    /// How far it orders each lane.
    pub tips: Vec<Tip>,
}

impl Frontier {
    /// The frontier that a federation of `guardians` starts from.
    pub fn origin(seed: [u8; 32], height: u64, guardians: usize) -> Self {
        let tips = vec![Tip::default(); guardians];
        Self { height, digest: hash("harbormint ordering origin", &(seed, height, &tips)), tips }
    }

    /// The same block, to be followed by those of so many `guardians`. A further lane begins empty.
    #[must_use]
    pub fn for_roster_of(mut self, guardians: usize) -> Self {
        self.tips.resize(guardians, Tip::default());
        self
    }

    /// Names the block.
    pub fn block(&self) -> BlockRef {
        BlockRef { height: self.height, digest: self.digest }
    }

    /// The block's height. The next block has one more.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// The block's digest.
    pub fn digest(&self) -> Digest {
        self.digest
    }
}

/// A block as the engine agrees on it: a cut across the lanes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// One more than the parent's.
    pub height: u64,
    /// The digest of the block before.
    pub parent: Digest,
    /// One for each guardian. The block orders the batches after the parent's tips, up to these.
    pub tips: Vec<Tip>,
}

impl Cut {
    /// What guardians vote on.
    pub fn digest(&self) -> Digest {
        hash("harbormint ordering block", self)
    }

    /// What the next block follows on from.
    pub fn frontier(&self) -> Frontier {
        Frontier { height: self.height, digest: self.digest(), tips: self.tips.clone() }
    }
}

/// Names one run of a guardian's lane. A later name replaces an earlier one.
///
/// A guardian takes a new name at each boot, so that it need not remember what it sent before.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LaneName {
    /// Counts up, so that a lane that was left cannot be ordered a second time.
    pub number: u64,
    /// Random, so that even a guardian that lost its disk never takes a name twice.
    pub nonce: u64,
}

/// A batch's place in its author's lanes, and its digest. The default is "nothing yet".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Tip {
    /// The lane that the batch is in.
    pub lane: LaneName,
    /// Counts the lane's batches from 1.
    pub sequence: u64,
    /// The digest of the batch's header.
    pub digest: Digest,
}

impl Tip {
    /// Where the batch is.
    pub fn place(&self) -> Place {
        (self.lane, self.sequence)
    }
}

/// A tip without its digest. Ordering only ever moves a lane's place forward.
pub type Place = (LaneName, u64);

/// The digest of `value`'s encoding, under a key of its own for each `purpose`.
pub fn hash(purpose: &str, value: &impl BorshSerialize) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    value.serialize(&mut hasher).expect("a hasher takes any bytes");
    hasher.finalize().into()
}
