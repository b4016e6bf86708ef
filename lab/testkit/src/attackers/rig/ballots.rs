//! Votes for other blocks than the honest code meant.

use std::collections::VecDeque;

use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal};
use commonware_cryptography::blake3;
use harbormint_ordering::{Digest, Vote};

use super::{Cheat, limits::RIVALS_MAX};

/// Recent proposals of this guardian, each with the block that was put in its place.
#[derive(Default)]
pub struct Rivals(VecDeque<(Digest, Digest)>);

impl Rivals {
    pub fn add(&mut self, honest: Digest, rival: Digest) {
        self.0.truncate(RIVALS_MAX - 1);
        self.0.push_front((honest, rival));
    }

    /// The same vote for the rival of its block, if that has one.
    pub fn recast(&self, cheat: &Cheat, vote: &Vote) -> Option<Vote> {
        cheat.recast(vote, |block| Some(self.0.iter().find(|(honest, _)| *honest == block)?.1))
    }
}

impl Cheat {
    /// The same vote for another block, if it is for a block and `other` gives one.
    pub fn recast(&self, vote: &Vote, other: impl Fn(Digest) -> Option<Digest>) -> Option<Vote> {
        let swap = |proposal: &Proposal<blake3::Digest>| {
            Some(Proposal { payload: blake3::Digest(other(proposal.payload.0)?), ..*proposal })
        };
        match vote {
            Vote::Notarize(it) => {
                Notarize::sign(&self.scheme, swap(&it.proposal)?).map(Vote::Notarize)
            }
            Vote::Finalize(it) => {
                Finalize::sign(&self.scheme, swap(&it.proposal)?).map(Vote::Finalize)
            }
            Vote::Nullify(_) => None,
        }
    }
}
