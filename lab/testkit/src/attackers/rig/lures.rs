//! Shows one guardian after another a block that the honest code never proposed.

use std::time::SystemTime;

use commonware_consensus::Viewable as _;
use harbormint_ordering::{Cut, Vote, wire::Control};
use harbormint_protocol::GuardianId;

use super::{Channel, Cheat, Letter, limits::LURE_GAP};

#[derive(Default)]
pub struct Lures {
    count: usize,
    /// The last victim, in which view, and when.
    last: Option<(GuardianId, u64, SystemTime)>,
}

impl Lures {
    /// If `letter` is a proposal and a lure is due, the next victim gets what `lure` makes of it.
    pub fn lay(
        &mut self,
        cheat: &mut Cheat,
        letter: &mut Letter,
        lure: impl FnOnce(&mut Cheat, GuardianId, &Vote) -> Option<Cut>,
    ) -> bool {
        let Some(vote) = letter.vote().filter(|_| cheat.is_leading) else { return false };
        let (view, others) = (vote.view().get(), cheat.others());
        if let Some((victim, shown, at)) = self.last
            && cheat.now() < at + LURE_GAP
        {
            letter.peers.retain(|peer| (*peer, view) != (victim, shown));
            return false;
        }
        let victim = others[self.count % others.len()];
        let is_proposal = matches!(vote, Vote::Notarize(_));
        let Some(lure) = is_proposal.then(|| lure(cheat, victim, &vote)).flatten() else {
            return false;
        };
        let vote = cheat.recast(&vote, |_| Some(lure.digest())).expect("it is for a block");
        letter.peers.retain(|peer| *peer != victim);
        cheat.post(Letter::new(Channel::Control, vec![victim], &Control::Proposal(lure)));
        cheat.post(Letter::of_vote(vec![victim], &vote));
        cheat.did("lured");
        (self.count, self.last) = (self.count + 1, Some((victim, view, cheat.now())));
        true
    }
}
