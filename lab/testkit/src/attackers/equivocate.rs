//! Tells some peers one thing and the rest another: batches, proposals and votes, all well formed.

use commonware_consensus::{Viewable, simplex::types::Nullify};
use commonware_cryptography::blake3;
use harbormint_ordering::{
    Cut, Header, PAYLOAD_BYTES_MAX, SignedBatch, Tip, Vote,
    wire::{Bulk, Control, Spares},
};
use harbormint_protocol::{LaneBatch, decode, encode};

use super::rig::{Attacker, Channel, Cheat, Letter, Rivals};

#[derive(Default)]
pub struct Equivocate {
    /// The end of the lane's second branch.
    branch: Option<Tip>,
    last_proposal: Option<Cut>,
    rivals: Rivals,
}

impl Attacker for Equivocate {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if let Some(Bulk::Push(batch, _)) = letter.read(Channel::Bulk) {
            self.fork_lane(cheat, letter, batch);
        } else if let Some(Control::Proposal(cut)) = letter.read(Channel::Control) {
            self.propose_twice(cheat, letter, cut);
        } else if let Some(vote) = letter.vote() {
            self.vote_twice(cheat, letter, &vote);
        }
    }
}

impl Equivocate {
    /// The second branch has the same requests, one of them twice, so either can be ordered.
    fn fork_lane(&mut self, cheat: &mut Cheat, letter: &mut Letter, batch: SignedBatch) {
        let header = batch.signed.header;
        let branch =
            self.branch.filter(|it| (it.lane, it.sequence + 1) == (header.lane, header.sequence));
        if branch.is_none() && !cheat.strikes(header) {
            return;
        }
        let mut entries = decode::<LaneBatch>(&batch.payload).unwrap_or_default().entries;
        entries.extend(entries.first().cloned());
        let payload = Some(encode(&entries)).filter(|it| it.len() <= PAYLOAD_BYTES_MAX);
        let parent = branch.map_or(header.parent, |tip| tip.digest);
        let fork =
            cheat.sign_batch(Header { parent, ..header }, payload.unwrap_or_default().into());
        self.branch = Some(fork.signed.header.tip());

        let misled = cheat.divide(header.lane, &mut letter.peers);
        cheat.post(Letter::new(Channel::Bulk, misled, &Bulk::Push(fork, Spares::default())));
        cheat.did("forked_batch");
    }

    /// The rival block leaves one lane where it was. If that leaves nothing, it is a heartbeat.
    fn propose_twice(&mut self, cheat: &mut Cheat, letter: &Letter, cut: Cut) {
        let parent = self.last_proposal.replace(cut.clone()).filter(|it| it.digest() == cut.parent);
        if !cheat.strikes(&cut) {
            return;
        }
        let smaller = parent.and_then(|parent| {
            let moved = (0..cut.tips.len()).find(|lane| cut.tips[*lane] != parent.tips[*lane])?;
            let mut rival = cut.clone();
            rival.tips[moved] = parent.tips[moved];
            (rival.tips != parent.tips).then_some(rival)
        });
        self.rivals.add(cut.digest(), smaller.as_ref().map_or(cut.parent, Cut::digest));
        if let Some(rival) = smaller {
            // Both blocks go to all. Only the vote says which is proposed.
            cheat.post(Letter::new(
                Channel::Control,
                letter.peers.clone(),
                &Control::Proposal(rival),
            ));
        }
        cheat.did("conflicting_proposal");
    }

    fn vote_twice(&self, cheat: &mut Cheat, letter: &mut Letter, vote: &Vote) {
        let view = vote.view().get();
        let other = self.rivals.recast(cheat, vote).or_else(|| match vote {
            _ if cheat.is_leading || !cheat.strikes(view) => None,
            Vote::Finalize(it) if cheat.pick(view, &[false, true]) => {
                Nullify::sign::<blake3::Digest>(&cheat.scheme, it.round()).map(Vote::Nullify)
            }
            _ => cheat.recast(vote, |block| Some(block.map(|byte| !byte))),
        });
        let Some(other) = other else { return };
        let misled = cheat.divide(view, &mut letter.peers);
        // Mostly no peer sees both votes. Now and then the misled do, and must count only one.
        if cheat.pick(("brazen", view), &[false, false, false, true]) {
            letter.peers.extend(&misled);
        }
        cheat.post(Letter::of_vote(misled, &other));
        cheat.did("conflicting_vote");
    }
}
