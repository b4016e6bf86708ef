//! How votes are signed, and which pairs of them contradict each other.

use bytes::Bytes;
use commonware_codec::DecodeExt as _;
use commonware_consensus::simplex::{
    scheme::ed25519::Scheme,
    types::{self, Attributable as _},
};
use commonware_cryptography::{blake3, ed25519::PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;

use crate::limits::TERM_VIEWS;

/// A vote as it travels on the first channel.
pub type Vote = types::Vote<Scheme, blake3::Digest>;

pub(super) type Finalization = types::Finalization<Scheme, blake3::Digest>;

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
pub(super) fn voter(scheme: &Scheme, vote: &Vote) -> Option<u8> {
    // Checking one Ed25519 signature draws no randomness, but the interface asks for a source.
    let rng = &mut <rand_chacha::ChaCha8Rng as rand_core::SeedableRng>::seed_from_u64(0);
    let (signer, signed) = match vote {
        Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
        Vote::Nullify(vote) => {
            (vote.signer(), vote.verify::<_, blake3::Digest>(rng, scheme, &Sequential))
        }
        Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
    };
    u8::try_from(signer.get()).ok().filter(|_| signed)
}
