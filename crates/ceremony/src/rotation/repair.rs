//! t guardians give another its shares, and nobody learns anything else.
//!
//! A share is the sum of t others, each times its Lagrange weight (Laing and Stinson,
//! <https://eprint.iacr.org/2017/1155>, section 4.1). Each pair of helpers hides those terms with a
//! mask that one adds and the other takes away. They derive it, so one round is enough.

use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::{Field, Ring};
use harbormint_crypto::{
    agreement::SharedSecret,
    bls::SecretKey,
    ed25519::{PublicKey, SigningKey},
};
use harbormint_protocol::{Federation, GuardianId, KeysetId, SealedShares, hash};

use super::sealed::Scalars;

/// One request for a repair.
pub struct Repair<'a> {
    /// The mint.
    pub federation: &'a Federation,
    /// The keyset of the shares.
    pub keyset: KeysetId,
    /// Who lacks them.
    pub asker: GuardianId,
    /// The key of that seat's holder, or of its newcomer.
    pub recipient: PublicKey,
    /// t guardians.
    pub helpers: &'a [GuardianId],
}

impl Repair<'_> {
    /// The piece of a helper that holds `shares`.
    pub fn piece(
        &self,
        (me, identity): (GuardianId, &SigningKey),
        shares: &[SecretKey],
    ) -> Option<SealedShares> {
        // With fewer helpers, the pieces would add up to more than the asker's own share tells.
        let helpers = self.helpers;
        (helpers.len() == self.federation.t() && helpers.is_sorted_by(|a, b| a < b))
            .then_some(())?;
        let mut piece = Scalars::of(shares)?.times(&weight(me, helpers, Some(self.asker)));
        for other in helpers.iter().copied().filter(|helper| *helper != me) {
            let mask = self.pad(identity, other)?;
            piece = if me < other { piece.plus(&mask) } else { piece.minus(&mask) };
        }
        Some(piece.seal(&self.pad_with(identity, &self.recipient)?))
    }

    /// What the helpers' pieces add up to for the asker. It must check that against the keyset.
    pub fn join<'a>(
        &self,
        identity: &SigningKey,
        piece_of: impl Fn(GuardianId) -> Option<&'a SealedShares>,
    ) -> Option<Vec<SecretKey>> {
        let add = |sum: Scalars, helper: &GuardianId| {
            Some(sum.plus(&Scalars::unseal(piece_of(*helper)?, &self.pad(identity, *helper)?)?))
        };
        self.helpers.iter().try_fold(Scalars::zero(), add)?.into_keys()
    }

    /// The same request always gets the same pieces, so asking again reveals nothing.
    fn pad(&self, identity: &SigningKey, other: GuardianId) -> Option<Scalars> {
        self.pad_with(identity, &self.federation.guardian(other)?.identity)
    }

    fn pad_with(&self, identity: &SigningKey, other: &PublicKey) -> Option<Scalars> {
        let secret = SharedSecret::new(identity, other)?;
        // After a change of size the same request hides other shares, so it must have other pads.
        let domain = self.federation.statement_domain();
        let request = (domain, self.keyset, self.asker, self.recipient, self.helpers);
        Some(Scalars::pad(&secret, hash("harbormint/1/repair", &request)))
    }
}

/// The Lagrange weight of `guardian`'s share among those of `all`, in the share of `target` or else the whole key.
pub(super) fn weight(
    guardian: GuardianId,
    all: &[GuardianId],
    target: Option<GuardianId>,
) -> Scalar {
    let seat = |it: Option<GuardianId>| Scalar::from_u64(it.map_or(0, |it| u64::from(it.0) + 1));
    all.iter().filter(|other| **other != guardian).fold(Scalar::one(), |weight, other| {
        let other = seat(Some(*other));
        weight * &(seat(target) - &other) * &(seat(Some(guardian)) - &other).inv()
    })
}
