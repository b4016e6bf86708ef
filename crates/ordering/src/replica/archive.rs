//! Finds the committed blocks and their batches in the log.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    Cut, Digest,
    block::Place,
    log::{Commit, Location},
};

/// An unbroken run of committed blocks, up to the last.
#[derive(Default)]
pub(super) struct Archive {
    pruned_height: u64,
    blocks: VecDeque<Archived>,
    heights: BTreeMap<Digest, u64>,
    batches: BTreeMap<(u8, Place), Location>,
    /// Of all blocks ever pushed.
    payload_bytes: u64,
}

pub(super) struct Archived {
    pub commit: Commit,
    pub digest: Digest,
    pub location: Location,
    /// The archive's total when this block came.
    payload_bytes_before: u64,
}

impl Archived {
    /// The first byte of the log that this block needs.
    pub fn first_offset(&self) -> u64 {
        let batches = self.commit.batches.iter().map(|batch| batch.location.offset);
        batches.fold(self.location.offset, u64::min)
    }
}

impl Archive {
    /// An archive whose first block will be the one after `height`.
    pub fn after(height: u64) -> Self {
        Self { pruned_height: height, ..Self::default() }
    }

    pub fn pruned_height(&self) -> u64 {
        self.pruned_height
    }

    pub fn height(&self) -> u64 {
        self.pruned_height + self.blocks.len() as u64
    }

    pub fn push(&mut self, commit: Commit, location: Location) {
        assert_eq!(commit.cut.height, self.height() + 1, "blocks are committed without gaps");
        let digest = commit.cut.digest();
        self.heights.insert(digest, commit.cut.height);
        for batch in &commit.batches {
            self.batches.insert((batch.author, batch.place), batch.location);
        }
        let payload_bytes_before = self.payload_bytes;
        self.payload_bytes += commit.payload_bytes();
        self.blocks.push_back(Archived { commit, digest, location, payload_bytes_before });
    }

    /// How much the blocks here order above `height`.
    pub fn payload_bytes_above(&self, height: u64) -> u64 {
        let first = self.at(height.max(self.pruned_height).saturating_add(1));
        first.map_or(0, |first| self.payload_bytes - first.payload_bytes_before)
    }

    /// Forgets the blocks up to `height`.
    pub fn prune(&mut self, height: u64) {
        while self.pruned_height < height
            && let Some(block) = self.blocks.pop_front()
        {
            self.pruned_height += 1;
            self.heights.remove(&block.digest);
            for batch in &block.commit.batches {
                self.batches.remove(&(batch.author, batch.place));
            }
        }
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Archived> {
        self.blocks.iter()
    }

    pub fn at(&self, height: u64) -> Option<&Archived> {
        self.blocks.get(usize::try_from(height.checked_sub(self.pruned_height + 1)?).ok()?)
    }

    /// The digest of the block at `height`, if it or its child is here.
    pub fn digest_at(&self, height: u64) -> Option<Digest> {
        let by_child = || self.at(height.checked_add(1)?).map(|child| child.commit.cut.parent);
        self.at(height).map(|block| block.digest).or_else(by_child)
    }

    pub fn find(&self, digest: &Digest) -> Option<&Archived> {
        self.at(*self.heights.get(digest)?)
    }

    pub fn cut(&self, digest: &Digest) -> Option<&Cut> {
        self.find(digest).map(|block| &block.commit.cut)
    }

    pub fn batch(&self, author: u8, place: Place) -> Option<Location> {
        self.batches.get(&(author, place)).copied()
    }
}
