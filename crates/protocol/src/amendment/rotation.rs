//! What guardians put in the ledger to make a new keyset, and to bring it into use.
//!
//! The ledger keeps the steps and counts the votes. The ceremony's `rotation` has the mathematics.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    Committee,
    agreement::Disclosure,
    bls::EncodedKey,
    ed25519::{PublicKey, Signature},
};

use crate::{
    Digest, Federation, GuardianId, KeysetId, KeysetSpec, NoteFee, hash,
    limits::{DENOMINATIONS, GUARDIANS_MAX, GUARDIANS_MIN},
};

/// What operators approve in a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RotationTerms {
    /// What each note of the new keyset costs.
    pub note_fee: NoteFee,
    /// How long the keyset is announced before it becomes active.
    pub notice_s: u32,
    /// How long after that the older keysets are retired.
    pub overlap_s: u32,
}

/// One guardian's step. It needs no signature, since it counts for the lane that it is ordered in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RotationStep {
    /// Names one try at making a keyset: the id of the amendment that orders it, or a hash of the try before.
    pub attempt: Digest,
    /// What the guardian does.
    pub act: Act,
}

/// What a guardian can do in a rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Act {
    /// Adds its secrets, or shares its shares. The first t dealings make the keys.
    Deal(Arc<Dealing>),
    /// Lets everybody read the false shares that this dealer has sent it.
    Complain(GuardianId, Disclosure),
    /// Replaces its vote, and gives its clock in seconds since 1970.
    Vote(Proposal, u64),
    /// Asks these t guardians, in ascending order, to repair its shares.
    AskForRepair(Vec<GuardianId>),
    /// Its piece of the repair for which this guardian has asked these helpers.
    Help(GuardianId, Vec<GuardianId>, Arc<SealedShares>),
}

/// What t votes bring about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proposal {
    /// Begin again without this dealer, who has cheated.
    Bar(GuardianId),
    /// The dealings add up to these keys, and the voter holds its shares of them.
    Announce(Arc<KeysetSpec>),
    /// The notice is over.
    Activate,
    /// The overlap is over.
    Retire,
    /// The dealings add up to keys that cannot be used. Begin again.
    DealAgain,
}

/// One guardian's secret for each denomination, shared among all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// What the signatures cover.
    pub body: DealingBody,
    /// By the dealer's identity key, and by the ephemeral key.
    pub signatures: [Signature; 2],
}

/// A [`Dealing`] before it is signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingBody {
    /// See [`RotationStep::attempt`].
    pub attempt: Digest,
    /// The number of the dealer's roster.
    pub roster: u32,
    /// Without this, its secrets are new, and are shared among that roster.
    pub reshares: Option<Resharing>,
    /// Whose it is.
    pub dealer: GuardianId,
    /// The public keys of the polynomials' values at 0 to t−1: t for 2^0, t for 2^1, and so on.
    pub commitments: Vec<EncodedKey>,
    /// A Schnorr proof that the dealer knows the values at 0.
    pub proof: (EncodedKey, [u8; 32]),
    /// With each guardian's identity key, it gives the secret that seals that guardian's shares.
    pub ephemeral: PublicKey,
    /// In the order of the recipients.
    pub shares: Vec<SealedShares>,
}

/// Says that a dealing's secrets are the dealer's own shares of a keyset, and are for the next roster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resharing {
    /// Whose shares they are.
    pub keyset: KeysetId,
    /// The next roster's keys, in order. Its t is the polynomials' threshold.
    pub recipients: Vec<PublicKey>,
}

/// An encrypted scalar for each denomination.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedShares(pub [[u8; 32]; DENOMINATIONS]);

impl RotationStep {
    /// Whether it keeps to the limits, and a dealing is signed. Its curve points are not looked at.
    pub(super) fn verify(&self, federation: &Federation) -> bool {
        let n = federation.n();
        match &self.act {
            Act::Deal(it) => it.body.attempt == self.attempt && it.verify(federation),
            // The dealers of a resharing may have been one more.
            Act::Complain(dealer, _) => dealer.index() <= n,
            Act::Vote(Proposal::Bar(dealer), _) => dealer.index() < n,
            Act::Vote(Proposal::Announce(spec), _) => {
                (n - 1..=n + 1).any(|n| spec.is_well_formed(n))
            }
            Act::Vote(Proposal::Activate | Proposal::Retire | Proposal::DealAgain, _) => true,
            Act::AskForRepair(helpers) | Act::Help(_, helpers, _) => federation.is_quorum(helpers),
        }
    }
}

impl Dealing {
    /// Whether it has the right size, and both signatures.
    pub fn verify(&self, federation: &Federation) -> bool {
        let (body, [by_dealer, by_ephemeral]) = (&self.body, &self.signatures);
        let (digest, n) =
            (body.digest().0, Resharing::recipients(&body.reshares, federation).len());
        body.roster == federation.roster_number()
            && (GUARDIANS_MIN..=GUARDIANS_MAX).contains(&n)
            && n.abs_diff(federation.n()) <= 1
            && body.commitments.len() == DENOMINATIONS * Committee::of(n).quorum()
            && body.shares.len() == n
            && federation
                .guardian(body.dealer)
                .is_some_and(|it| it.identity.verify(&digest, by_dealer))
            && body.ephemeral.verify(&digest, by_ephemeral)
    }
}

impl Resharing {
    /// The keys of those to whom the roster of `dealers` deals, in a resharing or without one.
    pub fn recipients(this: &Option<Self>, dealers: &Federation) -> Vec<PublicKey> {
        let own = || dealers.guardians().iter().map(|it| it.identity).collect();
        this.as_ref().map_or_else(own, |it| it.recipients.clone())
    }
}

impl DealingBody {
    /// What is signed.
    pub fn digest(&self) -> Digest {
        hash("harbormint/1/dealing", self)
    }
}
