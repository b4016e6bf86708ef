//! The blocks above the last committed one, and which of them are final.
//!
//! The engine finalizes a digest now and then. Every ancestor is then final too, so finality is
//! traced backward by hash, and nothing a peer sends needs to be trusted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{
    Cut, Digest, Frontier, Tip,
    limits::{CATCH_UP_BLOCKS, FINAL_BLOCKS_MAX, FINAL_DIGESTS_MAX, LOOSE_BLOCKS_MAX},
    log::Location,
};

pub(super) struct Chain {
    head: Frontier,
    blocks: BTreeMap<Digest, Candidate>,
    by_height: BTreeSet<(u64, Digest)>,
    /// What each peer sent lately. A block that is not final, logged or pinned lives only here.
    loose: Vec<VecDeque<Digest>>,
    finals: BTreeMap<u64, Digest>,
    /// Final, but we lack the blocks. Each has its finalization.
    unknown_finals: VecDeque<(Digest, Vec<u8>)>,
    /// The highest block that a finalization names, with that finalization.
    certified: Option<(Cut, Vec<u8>)>,
    /// Notarized blocks that the engine waits for, and their parents. No peer can crowd these out.
    pinned: Vec<Digest>,
}

pub(super) struct Candidate {
    pub cut: Cut,
    /// Set once the block and all its batches are in the log.
    pub logged: Option<Location>,
    /// Whether we have found its batches valid, and those of its ancestors.
    is_valid: bool,
}

impl Chain {
    pub fn new(head: Frontier) -> Self {
        Self {
            loose: vec![VecDeque::new(); head.tips.len()],
            head,
            blocks: BTreeMap::new(),
            by_height: BTreeSet::new(),
            finals: BTreeMap::new(),
            unknown_finals: VecDeque::new(),
            certified: None,
            pinned: Vec::new(),
        }
    }

    /// The last committed block.
    pub fn head(&self) -> &Frontier {
        &self.head
    }

    pub fn get(&self, digest: &Digest) -> Option<&Candidate> {
        self.blocks.get(digest)
    }

    /// The height and tips of the head, or of a block above it.
    pub fn locate(&self, digest: &Digest) -> Option<(u64, &[Tip])> {
        if *digest == self.head.digest {
            return Some((self.head.height, &self.head.tips));
        }
        self.get(digest).map(|block| (block.cut.height, &block.cut.tips[..]))
    }

    /// Whether a block above the head is final, or has been [marked](Self::mark_valid).
    pub fn is_valid(&self, digest: &Digest) -> bool {
        let is_final = |block: &Candidate| self.finals.get(&block.cut.height) == Some(digest);
        self.get(digest).is_some_and(|block| block.is_valid || is_final(block))
    }

    /// Notes that all is valid which a block and its ancestors order.
    pub fn mark_valid(&mut self, digest: &Digest) {
        if let Some(block) = self.blocks.get_mut(digest) {
            block.is_valid = true;
        }
    }

    /// The blocks that `peer` sent lately, oldest first.
    pub fn sent_by(&self, peer: u8) -> impl Iterator<Item = &Candidate> {
        self.loose[usize::from(peer)].iter().filter_map(|digest| self.get(digest))
    }

    /// Takes a block from a peer. Unless it is known to be final, it is kept only if `is_news`.
    pub fn add(&mut self, peer: u8, cut: Cut, is_news: bool) {
        let digest = cut.digest();
        let child = cut.height.checked_add(1).and_then(|height| self.final_at(height));
        let awaited = self.unknown_finals.iter().position(|(unknown, _)| *unknown == digest);
        let is_final = child.is_some_and(|child| child.parent == digest) || awaited.is_some();
        if let Some((_, finalization)) = awaited.and_then(|at| self.unknown_finals.remove(at)) {
            self.certify(cut.clone(), finalization);
        }
        if cut.height <= self.head.height || !(is_final || is_news) {
            return;
        }
        self.insert(digest, cut);
        if is_final {
            return self.mark_final(digest);
        }
        let loose = &mut self.loose[usize::from(peer)];
        loose.push_back(digest);
        if loose.len() > LOOSE_BLOCKS_MAX
            && let Some(oldest) = loose.pop_front()
        {
            self.remove_if_unused(&oldest);
        }
    }

    /// Keeps a block, which is in the log, until the head passes it.
    pub fn add_logged(&mut self, cut: Cut, location: Location) {
        self.insert(cut.digest(), cut).logged = Some(location);
    }

    /// Keeps these blocks and their parents from when they come, in place of those pinned before.
    pub fn pin(&mut self, digests: impl Iterator<Item = Digest>) {
        let parent = |digest: &Digest| self.get(digest).map(|block| block.cut.parent);
        let pinned = digests.flat_map(|digest| [Some(digest), parent(&digest)]).flatten().collect();
        for digest in std::mem::replace(&mut self.pinned, pinned) {
            self.remove_if_unused(&digest);
        }
    }

    /// Takes a final digest whose block is here or committed.
    pub fn finalize(&mut self, digest: Digest, finalization: Vec<u8>) {
        if let Some(block) = self.get(&digest) {
            self.certify(block.cut.clone(), finalization);
        }
        self.mark_final(digest);
    }

    /// Takes the newest final digest, whose block we lack.
    pub fn finalize_unknown(&mut self, digest: Digest, finalization: Vec<u8>) {
        if self.unknown_finals.iter().all(|(unknown, _)| *unknown != digest) {
            self.unknown_finals.push_back((digest, finalization));
            if self.unknown_finals.len() > FINAL_DIGESTS_MAX {
                self.unknown_finals.pop_front();
            }
        }
    }

    /// Only a later final block makes them needless.
    pub fn forget_unknown_finals(&mut self) {
        self.unknown_finals.clear();
    }

    /// Keeps a block's finalization, unless a higher one is known.
    pub fn certify(&mut self, cut: Cut, finalization: Vec<u8>) {
        if self.certified().is_none_or(|(highest, _)| highest.height < cut.height) {
            self.certified = Some((cut, finalization));
        }
    }

    /// A block with its finalization. No block that is final here is higher.
    pub fn certified(&self) -> Option<&(Cut, Vec<u8>)> {
        self.certified.as_ref()
    }

    /// Marks a block final, and its ancestors as far as we have them.
    fn mark_final(&mut self, mut digest: Digest) {
        while let Some(block) = self.blocks.get(&digest)
            && self.finals.insert(block.cut.height, digest).is_none()
        {
            digest = block.cut.parent;
        }
        // The lowest are needed first. A later finalization leads back to the others.
        while self.finals.len() > FINAL_BLOCKS_MAX
            && let Some((_, highest)) = self.finals.pop_last()
        {
            self.remove_if_unused(&highest);
        }
    }

    pub fn final_at(&self, height: u64) -> Option<&Cut> {
        self.get(self.finals.get(&height)?).map(|block| &block.cut)
    }

    /// The final blocks that follow the head, as many as are fetched at once.
    pub fn next_finals(&self) -> impl Iterator<Item = &Cut> {
        (self.head.height + 1..).map_while(|height| self.final_at(height)).take(CATCH_UP_BLOCKS)
    }

    pub fn final_height(&self) -> u64 {
        self.finals.last_key_value().map_or(self.head.height, |(height, _)| *height)
    }

    /// Final blocks that we lack: the newest, and the top of the lowest hole.
    pub fn missing_finals(&self) -> impl Iterator<Item = Digest> {
        let lowest = self.finals.keys().next().and_then(|height| self.final_at(*height));
        let hole = lowest.filter(|cut| cut.height > self.head.height + 1).map(|cut| cut.parent);
        hole.into_iter().chain(self.unknown_finals.back().map(|(digest, _)| *digest))
    }

    /// Moves the head forward, and drops the blocks that it passes.
    pub fn advance(&mut self, head: Frontier) {
        while let Some(&(height, digest)) = self.by_height.first()
            && height <= head.height
        {
            self.by_height.pop_first();
            self.blocks.remove(&digest);
            self.finals.remove(&height);
        }
        self.unknown_finals.retain(|(unknown, _)| *unknown != head.digest);
        self.head = head;
    }

    /// The first byte of the log that these blocks need.
    pub fn first_offset(&self) -> Option<u64> {
        self.blocks.values().filter_map(|block| Some(block.logged?.offset)).min()
    }

    fn insert(&mut self, digest: Digest, cut: Cut) -> &mut Candidate {
        self.by_height.insert((cut.height, digest));
        self.blocks.entry(digest).or_insert(Candidate { cut, logged: None, is_valid: false })
    }

    fn remove_if_unused(&mut self, digest: &Digest) {
        let Some(Candidate { cut, logged: None, .. }) = self.blocks.get(digest) else { return };
        let is_final = self.finals.get(&cut.height) == Some(digest);
        let is_loose = self.loose.iter().any(|loose| loose.contains(digest));
        if !is_final && !is_loose && !self.pinned.contains(digest) {
            self.by_height.remove(&(cut.height, *digest));
            self.blocks.remove(digest);
        }
    }
}
