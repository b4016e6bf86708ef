//! The names by which guardians agree on the store's contents.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// The whole contents of a store at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The sealed segments, oldest first.
    pub segments: Vec<SegmentRef>,
    /// The entries not yet sealed, if there are any, written like a segment.
    pub tail: Option<SegmentRef>,
}

/// Names one file, and proves every byte of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SegmentRef {
    /// The root of the file's hash tree, and its name in the folder.
    pub hash: [u8; 32],
    /// Its length in bytes.
    pub len: u64,
    /// How many entries it holds.
    pub entries: u64,
}

impl Manifest {
    /// Every file that it names. The tail comes first, since peers keep it the shortest.
    pub fn files(&self) -> Vec<SegmentRef> {
        self.tail.iter().chain(&self.segments).copied().collect()
    }
}

impl fmt::Debug for SegmentRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({} entries, {} bytes)", hex::encode(self.hash), self.entries, self.len)
    }
}
