//! The checkpoints that peers can fetch from this guardian, and how long they can.
//!
//! A peer that is behind needs a checkpoint, its tail and the blocks after it, and epochs may end
//! far faster than it can fetch those. So nothing is dropped that lies ahead of a peer which is
//! running. A cheat can claim to be behind for ever, so all is let go whenever it comes to too much,
//! or the disk is tight.

use std::{collections::VecDeque, time::SystemTime};

use harbormint_ordering::Extent;
use harbormint_protocol::{Digest, encode};
use harbormint_store::SegmentRef;

use super::{Certified, Checkpoint, digest};
use crate::limits::{
    CHECKPOINT_PART_BYTES, HELD_BLOCKS_MAX, HELD_DISK_BYTES_MAX, HELD_MEMORY_BYTES_MAX,
    HOLD_TIMEOUT,
};

pub(crate) struct Offers {
    /// Those in the checkpoint store, ours or fetched.
    shelved: Vec<Offer>,
    /// Ours, oldest first. Others may certify one that never reaches our checkpoint store.
    made: VecDeque<Offer>,
    made_bytes: usize,
    /// The height that each peer last claimed, and when.
    peers: Vec<Option<(u64, SystemTime)>>,
}

/// What must stay on disk besides the checkpoint store.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Hold {
    /// The blocks above this height,
    pub height: u64,
    /// and these files.
    pub tails: Vec<SegmentRef>,
}

struct Offer {
    digest: Digest,
    bytes: Vec<u8>,
    height: u64,
    tail: Option<SegmentRef>,
}

impl Offers {
    pub fn new(guardians: usize, checkpoints: &VecDeque<Certified>) -> Self {
        let (made, peers) = (VecDeque::new(), vec![None; guardians]);
        Self { shelved: offer_all(checkpoints), made, made_bytes: 0, peers }
    }

    /// Offers a checkpoint that we have just made.
    pub fn add(&mut self, checkpoint: &Checkpoint) {
        let offer = Offer::new(checkpoint);
        self.made_bytes += offer.bytes.len();
        self.made.push_back(offer);
        while self.made_bytes > HELD_MEMORY_BYTES_MAX {
            self.drop_oldest();
        }
    }

    /// Notes that `peer` says it has applied the blocks up to `height`.
    pub fn hear(&mut self, peer: usize, height: u64, now: SystemTime) {
        self.peers[peer] = Some((height, now));
    }

    /// The part at `offset` of the checkpoint with this digest.
    pub fn part(&self, digest: Digest, offset: u64) -> Option<Vec<u8>> {
        let mut offers = self.shelved.iter().chain(self.made.iter().rev());
        let offer = offers.find(|offer| offer.digest == digest)?;
        let rest = offer.bytes.get(usize::try_from(offset).ok()?..)?;
        Some(rest.chunks(CHECKPOINT_PART_BYTES).next()?.to_vec())
    }

    /// Follows a change of the checkpoint store, and withdraws what no peer needs.
    pub fn renew(
        &mut self,
        checkpoints: &VecDeque<Certified>,
        Extent { blocks, bytes: log_bytes }: Extent,
        is_disk_tight: bool,
        now: SystemTime,
    ) -> Hold {
        self.shelved = offer_all(checkpoints);
        let newest = self.shelved.last().map_or(0, |offer| offer.height);
        let running = self.peers.iter().flatten().filter(|(_, heard)| now < *heard + HOLD_TIMEOUT);
        let mut height = running.map(|(height, _)| *height).fold(newest, u64::min);

        let tail_bytes: u64 = self.tails_below(newest).iter().map(|tail| tail.len).sum();
        if is_disk_tight || blocks > HELD_BLOCKS_MAX || log_bytes + tail_bytes > HELD_DISK_BYTES_MAX
        {
            tracing::debug!(blocks, log_bytes, tail_bytes, "too much is held for peers");
            height = newest;
        }
        while self.made.front().is_some_and(|oldest| oldest.height <= height) {
            self.drop_oldest();
        }
        Hold { height, tails: self.tails_below(newest) }
    }

    /// Later tails need no holding: the store spares them until a checkpoint after them is kept.
    fn tails_below(&self, height: u64) -> Vec<SegmentRef> {
        let older = self.made.iter().take_while(|offer| offer.height < height);
        let mut tails: Vec<_> = older.filter_map(|offer| offer.tail).collect();
        tails.dedup();
        tails
    }

    fn drop_oldest(&mut self) {
        self.made_bytes -= self.made.pop_front().map_or(0, |oldest| oldest.bytes.len());
    }
}

impl Offer {
    fn new(checkpoint: &Checkpoint) -> Self {
        let (bytes, height) = (encode(checkpoint), checkpoint.frontier.height());
        Self { digest: digest(&bytes), bytes, height, tail: checkpoint.manifest.tail }
    }
}

fn offer_all(checkpoints: &VecDeque<Certified>) -> Vec<Offer> {
    checkpoints.iter().map(|kept| Offer::new(&kept.checkpoint)).collect()
}

#[cfg(test)]
mod tests {
    use harbormint_ordering::Frontier;
    use harbormint_protocol::Dealt;
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;

    const NOW: SystemTime = SystemTime::UNIX_EPOCH;
    const SHORT: Extent = Extent { blocks: 10, bytes: 0 };

    /// Ten checkpoints at heights 1 to 10, of which the last is in the checkpoint store. Peer 1 is at 3.
    fn offers(tail_bytes: u64) -> (Offers, VecDeque<Certified>, Vec<Checkpoint>) {
        let Dealt { federation, .. } =
            Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let checkpoint = |height| {
            let mut checkpoint = Checkpoint::genesis(&federation);
            checkpoint.frontier = Frontier::origin([0; 32], height, 4);
            checkpoint.manifest.tail =
                Some(SegmentRef { hash: [height as u8; 32], len: tail_bytes, entries: 1 });
            checkpoint
        };
        let made: Vec<_> = (1..=10).map(checkpoint).collect();
        let mut offers = Offers::new(4, &VecDeque::new());
        made.iter().for_each(|checkpoint| offers.add(checkpoint));
        offers.hear(1, 3, NOW);
        offers.hear(2, u64::MAX, NOW);
        (offers, [made[9].clone().certify(&federation, &[])].into(), made)
    }

    #[test]
    fn all_that_is_ahead_of_a_peer_stays_until_it_falls_silent() {
        let (mut offers, checkpoints, made) = offers(1);
        let offered = |offers: &Offers| {
            made.iter().filter(|it| offers.part(it.heading().digest, 0) == Some(encode(it))).count()
        };
        let tails = made[3..9].iter().filter_map(|it| it.manifest.tail).collect();
        assert_eq!(offers.renew(&checkpoints, SHORT, false, NOW), Hold { height: 3, tails });
        assert_eq!(offered(&offers), 7);
        assert_eq!(
            offers.renew(&checkpoints, SHORT, false, NOW + HOLD_TIMEOUT),
            Hold { height: 10, tails: Vec::new() }
        );
        assert_eq!((offered(&offers), offers.made_bytes), (1, 0));
    }

    #[test]
    fn a_tight_disk_holds_nothing() {
        let (mut offers, checkpoints, _) = offers(1);
        assert_eq!(
            offers.renew(&checkpoints, SHORT, true, NOW),
            Hold { height: 10, tails: Vec::new() }
        );
    }

    #[test]
    fn a_peer_that_stays_behind_cannot_hold_too_much() {
        let many = Extent { blocks: HELD_BLOCKS_MAX + 1, ..SHORT };
        let large = Extent { bytes: HELD_DISK_BYTES_MAX, ..SHORT };
        for (log, tail_bytes) in [(many, 1), (large, 1), (SHORT, HELD_DISK_BYTES_MAX / 4)] {
            let (mut offers, checkpoints, _) = offers(tail_bytes);
            assert_eq!(
                offers.renew(&checkpoints, log, false, NOW),
                Hold { height: 10, tails: Vec::new() }
            );
        }
    }
}
