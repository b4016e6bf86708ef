//! How votes are signed, and which pairs of them contradict each other.

use bytes::Bytes;
use commonware_codec::{Decode as _, DecodeExt as _};
use commonware_consensus::simplex::{
    scheme::ed25519::Scheme,
    types::{self, Attributable as _},
};
use commonware_consensus::{
    Viewable as _,
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    blake3,
    certificate::Verifier as _,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_parallel::Sequential;
use commonware_utils::{non_empty, ordered::Set};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng as _;

use crate::{Cut, FinalBlock, LastVotes, block::hash, limits::TERM_VIEWS};

/// A vote as it travels on the first channel.
pub type Vote = types::Vote<Scheme, blake3::Digest>;

pub(crate) type Finalization = types::Finalization<Scheme, blake3::Digest>;

/// What the federation that `namespace` names signs its votes under.
pub fn vote_domain(namespace: &[u8; 32]) -> Vec<u8> {
    [b"harbormint vote ", &namespace[..]].concat()
}

/// Terms and views count from 1.
pub(super) fn term_of(view: u64) -> u64 {
    view.div_ceil(TERM_VIEWS.into())
}

/// The engine's round robin.
pub(super) fn leader_of(term: u64, guardians: usize) -> u8 {
    (term % guardians as u64) as u8
}

pub(crate) fn last_votes<'a>(votes: impl IntoIterator<Item = &'a Vote>) -> LastVotes {
    votes.into_iter().fold(LastVotes::default(), |last, vote| {
        let (view, none) = (vote.view().get(), LastVotes::default());
        last.merge(match vote {
            Vote::Notarize(_) => LastVotes { notarize: view, ..none },
            Vote::Nullify(_) => LastVotes { nullify: view, ..none },
            Vote::Finalize(_) => LastVotes { finalize: view, ..none },
        })
    })
}

/// The guardian that signed both votes, if they contradict each other.
pub(crate) fn double_voter(
    namespace: &[u8; 32],
    roster: &[PublicKey],
    votes: &[Bytes; 2],
) -> Option<u8> {
    let scheme = Scheme::verifier(&vote_domain(namespace), Set::try_from(roster.to_vec()).ok()?);
    let (a, b) = (Vote::decode(votes[0].clone()).ok()?, Vote::decode(votes[1].clone()).ok()?);
    let contradict = match (&a, &b) {
        (Vote::Notarize(a), Vote::Notarize(b)) => {
            a.round() == b.round() && a.proposal != b.proposal
        }
        (Vote::Finalize(a), Vote::Finalize(b)) => {
            a.round() == b.round() && a.proposal != b.proposal
        }
        (Vote::Nullify(a), Vote::Finalize(b)) => a.round() == b.round(),
        _ => false,
    };
    let voter = voter(&scheme, &a)?;
    (contradict && self::voter(&scheme, &b) == Some(voter)).then_some(voter)
}

/// The finalization in `block`, if a quorum has signed it for that very block.
pub(crate) fn finalization_of(
    block: &FinalBlock,
    namespace: &[u8; 32],
    roster: &[PublicKey],
) -> Option<Finalization> {
    let scheme = Scheme::verifier(&vote_domain(namespace), Set::try_from(roster.to_vec()).ok()?);
    let bytes = Bytes::copy_from_slice(&block.finalization);
    let finalization = Finalization::decode_cfg(bytes, &scheme.certificate_codec_config()).ok()?;
    // The weights of the batch check follow from all that it checks, so no forger can know them first.
    let rng = &mut ChaCha20Rng::from_seed(hash("harbormint ordering weights", &(namespace, block)));
    let is_its_own = finalization.proposal.payload.0 == block.cut.digest();
    (is_its_own && finalization.verify(rng, &scheme, &Sequential)).then_some(finalization)
}

/// What `signers` would make of `cut` in the view of its height. `None` unless they are a quorum.
pub(crate) fn sign_finalization(
    cut: &Cut,
    namespace: &[u8; 32],
    roster: &[PublicKey],
    signers: impl Iterator<Item = PrivateKey>,
) -> Option<Finalization> {
    let (domain, roster) = (vote_domain(namespace), Set::try_from(roster.to_vec()).ok()?);
    let round = Round::new(Epoch::zero(), View::new(cut.height));
    let parent = View::new(cut.height.checked_sub(1)?);
    let proposal = types::Proposal::new(round, parent, blake3::Digest(cut.digest()));
    let schemes = signers.filter_map(|key| Scheme::signer(&domain, roster.clone(), key));
    let votes =
        Vec::from_iter(schemes.filter_map(|it| types::Finalize::sign(&it, proposal.clone())));
    votes.first()?;
    let scheme = Scheme::verifier(&domain, roster.clone());
    Finalization::from_owned_finalizes(&scheme, non_empty![@votes.into_iter()], &Sequential).ok()
}

/// The guardian that signed a vote, if one did.
pub(super) fn voter(scheme: &Scheme, vote: &Vote) -> Option<u8> {
    // Checking one Ed25519 signature draws no randomness, but the interface asks for a source.
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let (signer, signed) = match vote {
        Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
        Vote::Nullify(vote) => {
            (vote.signer(), vote.verify::<_, blake3::Digest>(rng, scheme, &Sequential))
        }
        Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
    };
    u8::try_from(signer.get()).ok().filter(|_| signed)
}

#[cfg(test)]
mod tests {
    use commonware_codec::Encode as _;
    use commonware_cryptography::Signer as _;
    use harbormint_protocol::{Era, FederationId};

    use super::*;
    use crate::{Evidence, Verdict};

    #[test]
    fn two_votes_in_one_view_convict_only_if_they_are_of_one_era() {
        let mut keys = Vec::from_iter((0..4).map(PrivateKey::from_seed));
        keys.sort_by_key(PrivateKey::public_key);
        let roster = Vec::from_iter(keys.iter().map(PrivateKey::public_key));
        let (mint, first, later) = (FederationId([7; 32]), Era::FIRST, Era([1; 32]));
        let vote = |era: Era, block| {
            let (domain, voters) =
                (vote_domain(&era.namespace(mint)), Set::from_iter_dedup(roster.clone()));
            let scheme = Scheme::signer(&domain, voters, keys[2].clone()).unwrap();
            let round = Round::new(Epoch::zero(), View::new(5));
            let proposal = types::Proposal::new(round, View::new(4), blake3::Digest([block; 32]));
            Vote::Finalize(types::Finalize::sign(&scheme, proposal).unwrap()).encode()
        };
        for (a, b, named, verdict) in [
            (first, first, first, Some(Verdict::Guilty(2))),
            (later, later, later, Some(Verdict::Guilty(2))),
            (first, later, first, None),
            (first, later, later, None),
        ] {
            let evidence = Evidence::DoubleVote([vote(a, 1), vote(b, 2)]).in_era(named);
            assert_eq!(evidence.verify(&mint.0, &roster), verdict);
        }
    }
}
