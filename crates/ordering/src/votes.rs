//! How votes are signed, and which pairs of them contradict each other.

use bytes::Bytes;
use commonware_codec::DecodeExt as _;
use commonware_consensus::Viewable as _;
use commonware_consensus::simplex::{
    scheme::ed25519::Scheme,
    types::{self, Attributable as _},
};
use commonware_cryptography::{blake3, ed25519::PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng as _;

use crate::{LastVotes, limits::TERM_VIEWS};

/// A vote as it travels on the first channel.
pub type Vote = types::Vote<Scheme, blake3::Digest>;

pub(crate) type Finalization = types::Finalization<Scheme, blake3::Digest>;

/// What the federation that `namespace` names signs its votes under.
pub fn vote_domain(namespace: &[u8; 32]) -> Vec<u8> {
    [b"harbormint vote ", &namespace[..]].concat()
}

/// Terms and views count from 1.
pub(crate) fn term_of(view: u64) -> u64 {
    view.div_ceil(TERM_VIEWS.into())
}

/// The engine's round robin.
pub(crate) fn leader_of(term: u64, guardians: usize) -> u8 {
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

/// The guardian that signed a vote, if one did.
pub(crate) fn voter(scheme: &Scheme, vote: &Vote) -> Option<u8> {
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
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_cryptography::{Signer as _, ed25519::PrivateKey};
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
