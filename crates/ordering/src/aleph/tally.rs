//! Turns ordered units into blocks. It is a pure function of them, so all guardians get the same.
//!
//! A unit *claims* batches: its creator has found them valid and fsynced them, and keeps them until
//! their lane is ordered past them. A batch is ordered once f+1 guardians' claims on it are, so one
//! that is not faulty can hand it out. A cheat's claims order nothing alone, and nothing waits for
//! what they name.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    limits::{OPEN_CLAIMS_MAX, OVERLAP_ROUNDS, SESSION_ROUNDS},
    wire::Start,
};
use crate::{
    Anchor, Cut, Digest, Tip,
    limits::{LANE_WINDOW_BYTES, faults},
    replica::Link,
};

/// The units that one round orders: each one's creator, and its encoded `Vec<Claim>`.
pub(super) type Round = Vec<(u8, Vec<u8>)>;

/// Batches that follow each other in one lane.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Claim {
    author: u8,
    after: Tip,
    /// The digest and weight of each.
    batches: Vec<(Digest, u32)>,
}

/// The order so far.
pub(super) struct Tally {
    session: u64,
    rounds: usize,
    anchor: Anchor,
    lanes: Vec<Lane>,
}

#[derive(Clone)]
struct Lane {
    /// Who has claimed each batch, with a bit for each guardian.
    claimants: BTreeMap<Link, u32>,
    /// How many of them each guardian has claimed.
    open: Vec<usize>,
}

impl Claim {
    /// `None` if there are no `links`.
    pub fn of(author: u8, links: &[Link]) -> Option<Self> {
        let first = links.first()?;
        let after = Tip { sequence: first.tip.sequence - 1, digest: first.parent, ..first.tip };
        let batches = links.iter().map(|link| (link.tip.digest, link.weight)).collect();
        Some(Self { author, after, batches })
    }

    fn links(&self) -> impl Iterator<Item = Link> {
        self.batches.iter().scan(self.after, |tip, &(digest, weight)| {
            let parent = tip.digest;
            *tip = Tip { sequence: tip.sequence.checked_add(1)?, digest, ..*tip };
            Some(Link { tip: *tip, parent, weight })
        })
    }
}

impl Tally {
    /// No claim outlives its session, so a start is all that a guardian needs to join one.
    pub fn new(Start { session, anchor }: Start) -> Self {
        let guardians = anchor.tips.len();
        let lane = Lane { claimants: BTreeMap::new(), open: vec![0; guardians] };
        Self { session, rounds: 0, anchor, lanes: vec![lane; guardians] }
    }

    pub fn session(&self) -> u64 {
        self.session
    }

    /// The newest session that a guardian may run once it has got this far.
    pub fn newest_session(&self) -> u64 {
        self.session + u64::from(self.rounds + OVERLAP_ROUNDS >= SESSION_ROUNDS)
    }

    /// The last block.
    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// The start of the next session, if this one is over.
    pub fn end(&self) -> Option<Start> {
        (self.rounds == SESSION_ROUNDS)
            .then(|| Start { session: self.session + 1, anchor: self.anchor.clone() })
    }

    /// Counts the session's next round. Returns a block if that orders anything.
    pub fn count(&mut self, round: Round) -> Option<Cut> {
        self.rounds += 1;
        for (creator, bytes) in round {
            for claim in borsh::from_slice::<Vec<Claim>>(&bytes).unwrap_or_default() {
                if let Some(lane) = self.lanes.get_mut(usize::from(claim.author)) {
                    let ordered = self.anchor.tips[usize::from(claim.author)].place();
                    let news = claim.links().filter(|link| link.tip.place() > ordered);
                    news.for_each(|link| lane.claim(creator, link));
                }
            }
        }
        let lanes = self.lanes.iter_mut().zip(&self.anchor.tips);
        let tips: Vec<_> = lanes.map(|(lane, from)| lane.advance(*from)).collect();
        if tips == self.anchor.tips {
            return None;
        }
        let cut = Cut { height: self.anchor.height + 1, parent: self.anchor.digest, tips };
        self.anchor = cut.anchor();
        Some(cut)
    }
}

impl Lane {
    fn claim(&mut self, creator: u8, link: Link) {
        let open = &mut self.open[usize::from(creator)];
        if *open < OPEN_CLAIMS_MAX {
            let claimants = self.claimants.entry(link).or_default();
            *open += usize::from(*claimants & 1 << creator == 0);
            *claimants |= 1 << creator;
        }
    }

    /// Follows by hash what f+1 have claimed, as far as one block may. A later lane comes first.
    fn advance(&mut self, from: Tip) -> Tip {
        let faults = faults(self.open.len()) as u32;
        let held = self.claimants.iter().filter(|(_, by)| by.count_ones() > faults);
        let held = held.map(|(link, _)| link);
        let opens_lane = |link: &&Link| {
            link.tip.lane > from.lane && link.tip.sequence == 1 && link.parent == Digest::default()
        };
        let start = |link: &Link| Tip { lane: link.tip.lane, ..Tip::default() };
        let mut tip = held.clone().rfind(opens_lane).map_or(from, start);
        let mut weight = 0;
        for link in held {
            if (link.tip.lane, link.tip.sequence - 1) == tip.place() && link.parent == tip.digest {
                weight += link.weight as usize;
                if weight > LANE_WINDOW_BYTES {
                    break;
                }
                tip = link.tip;
            }
        }
        while let Some(first) = self.claimants.first_entry()
            && first.key().tip.place() <= tip.place()
        {
            let claimants = first.remove();
            for (guardian, open) in self.open.iter_mut().enumerate() {
                *open -= (claimants >> guardian & 1) as usize;
            }
        }
        tip
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LaneName, wire::encode};

    fn tally() -> Tally {
        Tally::new(Start { session: 0, anchor: Anchor::origin([0; 32], 0, 7) })
    }

    /// A claim on the first batches of guardian 0's lane, each named by one byte.
    fn claim(names: &[u8], weight: usize) -> Vec<u8> {
        let after = Tip { lane: LaneName { number: 1, nonce: 1 }, ..Tip::default() };
        let batches = names.iter().map(|name| ([*name; 32], weight as u32)).collect();
        encode(&vec![Claim { author: 0, after, batches }])
    }

    fn ordered(tally: &mut Tally, round: Round) -> Option<(u64, u8)> {
        tally.count(round).map(|cut| (cut.tips[0].sequence, cut.tips[0].digest[0]))
    }

    #[test]
    fn a_batch_is_ordered_by_the_claims_of_f_plus_one_guardians() {
        let (mut tally, long) = (tally(), || claim(&[1, 2, 3], 1));
        let cheats = vec![(5, long()), (6, long()), (6, long()), (4, b"junk".into())];
        assert_eq!(ordered(&mut tally, cheats), None);
        assert_eq!(ordered(&mut tally, vec![(1, claim(&[1, 2, 3], 2))]), None);
        assert_eq!(ordered(&mut tally, vec![(2, claim(&[1, 2], 1))]), Some((2, 2)));
        assert_eq!(ordered(&mut tally, vec![(2, long())]), Some((3, 3)));
        assert_eq!(tally.lanes[0].open, [0; 7]);
    }

    #[test]
    fn only_one_branch_of_a_fork_is_ordered() {
        let mut tally = tally();
        let by_three = |names| (0..3).map(|creator| (creator, claim(names, 1))).collect();
        assert_eq!(ordered(&mut tally, by_three(&[1, 2])), Some((2, 2)));
        assert_eq!(ordered(&mut tally, by_three(&[1, 7, 8])), None);
        assert_eq!(ordered(&mut tally, by_three(&[1, 2, 9])), Some((3, 9)));
    }

    #[test]
    fn a_block_orders_at_most_a_window_and_a_cheat_fills_only_its_own_room() {
        let mut tally = tally();
        tally.count(vec![(6, claim(&[9; 2 * OPEN_CLAIMS_MAX], 1))]);
        assert_eq!(tally.lanes[0].claimants.len(), OPEN_CLAIMS_MAX);
        let heavy = (0..3).map(|creator| (creator, claim(&[1, 2, 3], LANE_WINDOW_BYTES / 2)));
        assert_eq!(ordered(&mut tally, heavy.collect()), Some((2, 2)));
        assert_eq!(ordered(&mut tally, Vec::new()), Some((3, 3)));
    }
}
