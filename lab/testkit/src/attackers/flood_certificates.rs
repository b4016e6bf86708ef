//! Sends its peers votes and certificates that fail only the signature check, as fast as the
//! channels' quotas let it.
//!
//! A bad signature proves nothing to anyone but its recipient. No two certificates are alike, and
//! none is for a view that is over, so a peer can discard none unchecked. Meanwhile the cheat
//! withholds its real votes, so that the quorum needs the guardians that it slows.

use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::{
        scheme::ed25519::Scheme,
        types::{
            Certificate, Finalization, Finalize, Notarization, Notarize, Nullification, Nullify,
            Proposal,
        },
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    blake3::Digest,
    certificate::{Attestation, Signers},
    ed25519,
};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use harbormint_ordering::{Vote, wire::Control};
use rand::RngExt;

use super::rig::{Attacker, Channel, Cheat, Letter};

/// Votes, and as many certificates, for each tick: three times what the quotas allow.
const OFFERED_PER_TICK: f64 = 128.0;
/// There is a dispute for this many votes, which leaves the guardian some of the control channel.
const VOTES_PER_DISPUTE: usize = 4;
/// How far ahead of the current view a peer still keeps votes.
const NEAR_VIEWS: u64 = 12;

#[derive(Default)]
pub struct FloodCertificates {
    view: u64,
    /// Whether to learn the view from the next vote. Another cheat's are junk, so it is verified.
    is_listening: bool,
}

impl Attacker for FloodCertificates {
    fn sending(&mut self, _: &mut Cheat, letter: &mut Letter) {
        if let Some(vote) = letter.vote() {
            self.view = self.view.max(vote.view().get());
            letter.peers.clear();
        }
    }

    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        if self.is_listening
            && let Some(Vote::Notarize(vote)) = letter.vote()
        {
            self.is_listening = false;
            if vote.verify(&mut cheat.rng, &cheat.scheme, &Sequential) {
                self.view = self.view.max(vote.view().get());
            }
        }
        true
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        self.is_listening = true;
        let let_out = std::mem::take(&mut cheat.let_out);
        cheat.did_many("invalid_vote", let_out[Channel::Votes as usize]);
        cheat.did_many("invalid_certificate", let_out[Channel::Certificates as usize]);
        cheat.did_many("invalid_dispute", let_out[Channel::Control as usize]);

        // A real signature on something else decodes, and so costs a whole verification.
        let proposal = self.proposal(cheat);
        let Some(real) = Notarize::sign(&cheat.scheme, proposal) else { return };
        for number in 0..(OFFERED_PER_TICK * cheat.share).ceil() as usize {
            let bytes = self.certificate(cheat, &real.attestation).encode();
            cheat.post(Letter { channel: Channel::Certificates, peers: cheat.others(), bytes });
            let vote = self.vote(cheat, real.attestation.clone());
            cheat.post(Letter::of_vote(cheat.others(), &vote));
            if number.is_multiple_of(VOTES_PER_DISPUTE) {
                let signer =
                    Participant::new(cheat.rng.random_range(..cheat.federation.n() as u32));
                let attestation = Attestation { signer, ..real.attestation.clone() };
                let vote = Vote::Notarize(Notarize { proposal: self.proposal(cheat), attestation });
                let dispute = Control::Dispute(vote.encode().to_vec());
                cheat.post(Letter::new(Channel::Control, cheat.others(), &dispute));
            }
        }
    }
}

impl FloodCertificates {
    /// A block that does not exist, in a view that is either about to come or far away.
    fn proposal(&self, cheat: &mut Cheat) -> Proposal<Digest> {
        let ahead = if cheat.rng.random_bool(0.25) { 1..NEAR_VIEWS } else { 1 << 10..1 << 50 };
        let view = self.view + cheat.rng.random_range(ahead);
        let round = Round::new(Epoch::zero(), View::new(view));
        Proposal::new(round, View::new(view - 1), Digest(cheat.rng.random()))
    }

    fn vote(&self, cheat: &mut Cheat, attestation: Attestation<Scheme>) -> Vote {
        let proposal = self.proposal(cheat);
        match cheat.rng.random_range(0..3) {
            0 => Vote::Notarize(Notarize { proposal, attestation }),
            1 => Vote::Nullify(Nullify { round: proposal.round, attestation }),
            _ => Vote::Finalize(Finalize { proposal, attestation }),
        }
    }

    /// It names every guardian as a signer, which is the most that a peer can be made to verify.
    /// Most are finalizations, since more of a guardian than its engine looks at those.
    fn certificate(
        &self,
        cheat: &mut Cheat,
        real: &Attestation<Scheme>,
    ) -> Certificate<Scheme, Digest> {
        let (n, proposal) = (cheat.federation.n() as u32, self.proposal(cheat));
        let certificate = ed25519::certificate::Certificate {
            signers: Signers::new(n, (0..n).map(Participant::new)).expect("each signs once"),
            signatures: vec![real.signature.clone(); n as usize],
        };
        match cheat.rng.random_range(0..6) {
            0 => Certificate::Notarization(Notarization { proposal, certificate }),
            1 => Certificate::Nullification(Nullification { round: proposal.round, certificate }),
            _ => Certificate::Finalization(Finalization { proposal, certificate }),
        }
    }
}
