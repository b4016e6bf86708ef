//! Making, checking and adding up dealings.
//!
//! A polynomial is given by its values at 0 to t−1. Its values at the other seats then take only
//! additions, and any t values are a polynomial of the right degree.

use std::{array, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar};
use commonware_math::algebra::{Additive, CryptoGroup, Random};
use harbormint_crypto::{
    agreement::{Disclosure, SharedSecret},
    bls::{EncodedKey, SecretKey},
    ed25519::SigningKey,
};
use harbormint_protocol::{
    Dealing, DealingBody, DenominationKeys, Digest, Federation, GuardianId, KeysetSpec, Suite,
    encode, hash, limits::DENOMINATIONS,
};
use rand_core::CryptoRng;

use super::sealed::{Scalars, scalar};

/// The public part of a dealing whose proof holds: for each denomination, the points at 0 to n.
pub struct Commitments(Vec<Vec<G2>>);

/// Proof that a dealer has cheated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseDealing {
    /// What it signed.
    pub dealing: Arc<Dealing>,
    /// The guardian that got false shares, unless the public part is false.
    pub complaint: Option<(GuardianId, Disclosure)>,
}

/// Draws a secret for each denomination, and shares it. `None` if an identity key is no point.
pub fn deal(
    federation: &Federation,
    attempt: Digest,
    (dealer, identity): (GuardianId, &SigningKey),
    rng: &mut impl CryptoRng,
) -> Option<Dealing> {
    let (t, n) = (federation.t(), federation.n());
    let polynomial = |_| extend((0..t).map(|_| Scalar::random(&mut *rng)).collect(), n + 1);
    let values: [Vec<Scalar>; DENOMINATIONS] = array::from_fn(polynomial);
    let commitments = Vec::from_iter(values.iter().flat_map(|it| &it[..t]).map(commit));

    let nonce = Scalar::random(&mut *rng);
    let challenge = challenge(attempt, dealer, &commitments, &commit(&nonce));
    let weighed = values.iter().fold(Scalar::zero(), |sum, it| (sum + &it[0]) * &challenge);
    let proof = (commit(&nonce), (weighed + &nonce).encode_fixed());

    let ephemeral = SigningKey::random(rng);
    let seal = |to: GuardianId| {
        let secret = SharedSecret::new(&ephemeral, &federation.guardian(to)?.identity)?;
        let shares = Scalars(values.each_ref().map(|it| it[to.index() + 1].clone()));
        Some(shares.seal(&pad(&secret, attempt, dealer, to)))
    };
    let shares = federation.guardian_ids().map(seal).collect::<Option<_>>()?;
    let body = DealingBody {
        attempt,
        roster: federation.roster_number(),
        dealer,
        commitments,
        proof,
        ephemeral: ephemeral.public(),
        shares,
    };
    let signatures = [identity, &ephemeral].map(|key| key.sign(&body.digest().0));
    Some(Dealing { body, signatures })
}

/// The shares that `dealings` add up to for a guardian. It must check them against the keyset.
pub fn open(
    dealings: &[Arc<Dealing>],
    (me, identity): (GuardianId, &SigningKey),
) -> Option<Vec<SecretKey>> {
    let add = |sum: Scalars, dealing: &Arc<Dealing>| {
        let secret = SharedSecret::new(identity, &dealing.body.ephemeral)?;
        Some(sum.plus(&unseal(&dealing.body, me, &secret)?))
    };
    dealings.iter().try_fold(Scalars::zero(), add)?.into_keys()
}

/// The public keys that dealings for `n` guardians add up to.
pub fn keyset<'a>(all: impl Iterator<Item = &'a Commitments> + Clone, n: usize) -> KeysetSpec {
    let sum = |key: usize, at: usize| {
        EncodedKey(all.clone().fold(G2::zero(), |sum, it| sum + &it.0[key][at]).encode_fixed())
    };
    let keys = |key| DenominationKeys {
        mint: sum(key, 0),
        shares: (1..=n).map(|at| sum(key, at)).collect(),
    };
    KeysetSpec { suite: Suite::Bls12381G1, denominations: (0..DENOMINATIONS).map(keys).collect() }
}

impl Commitments {
    /// Checks the points and the proof of a dealing that has passed [`Dealing::verify`].
    ///
    /// Without the proof, the last dealer could choose the sum. One covers all denominations, by
    /// powers of its challenge (Gennaro et al., "Batching Schnorr Identification Scheme", 2004).
    pub fn of(dealing: &Dealing, federation: &Federation) -> Option<Self> {
        let DealingBody { attempt, dealer, commitments, proof: (nonce, response), .. } =
            &dealing.body;
        let polynomial = |keys: &[EncodedKey]| {
            Some(extend(keys.iter().map(point).collect::<Option<_>>()?, federation.n() + 1))
        };
        let points: Vec<_> =
            commitments.chunks(federation.t()).map(polynomial).collect::<Option<_>>()?;
        let challenge = challenge(*attempt, *dealer, commitments, nonce);
        let weighed = points.iter().fold(G2::zero(), |sum, it| (sum + &it[0]) * &challenge);
        (G2::generator() * &scalar(response)? == weighed + &point(nonce)?).then_some(Self(points))
    }

    /// Whether `dealing`, whose these are, has true shares for the guardian with this `secret`.
    pub fn cover(&self, dealing: &Dealing, guardian: GuardianId, secret: &SharedSecret) -> bool {
        unseal(&dealing.body, guardian, secret).is_some_and(|shares| {
            let mut pairs = shares.0.iter().zip(&self.0);
            pairs.all(|(share, points)| G2::generator() * share == points[guardian.index() + 1])
        })
    }
}

impl FalseDealing {
    /// The dealer, if the proof holds and the dealer still has its seat.
    pub fn culprit(&self, now: &Federation) -> Option<GuardianId> {
        let federation = &now.under_roster(self.dealing.body.roster)?;
        let dealing = Some(&self.dealing).filter(|it| it.verify(federation))?;
        if let Some(commitments) = Commitments::of(dealing, federation) {
            let (accuser, disclosure) = self.complaint?;
            let identity = &federation.guardian(accuser)?.identity;
            let secret = disclosure.open(identity, &dealing.body.ephemeral)?;
            (!commitments.cover(dealing, accuser, &secret)).then_some(())?;
        }
        now.find(&federation.guardian(dealing.body.dealer)?.identity)
    }
}

fn unseal(body: &DealingBody, guardian: GuardianId, secret: &SharedSecret) -> Option<Scalars> {
    let pad = pad(secret, body.attempt, body.dealer, guardian);
    Scalars::unseal(body.shares.get(guardian.index())?, &pad)
}

fn pad(secret: &SharedSecret, attempt: Digest, dealer: GuardianId, to: GuardianId) -> Scalars {
    Scalars::pad(secret, hash("harbormint/1/dealt", &(attempt, dealer, to)))
}

fn challenge(
    attempt: Digest,
    dealer: GuardianId,
    all: &[EncodedKey],
    nonce: &EncodedKey,
) -> Scalar {
    Scalar::map(b"harbormint/1/dealing-proof", &encode(&(attempt, dealer, all, nonce)))
}

fn commit(value: &Scalar) -> EncodedKey {
    EncodedKey((G2::generator() * value).encode_fixed())
}

fn point(key: &EncodedKey) -> Option<G2> {
    G2::decode(Copying(&key.0[..])).ok()
}

/// Continues a polynomial's values at 0, 1 and so on until there are `count`, by Newton's differences.
fn extend<T: Additive>(mut values: Vec<T>, count: usize) -> Vec<T> {
    let (mut row, mut ends) = (values.clone(), Vec::with_capacity(values.len()));
    while let Some(end) = row.last() {
        ends.push(end.clone());
        row = row.windows(2).map(|pair| pair[1].clone() - &pair[0]).collect();
    }
    while values.len() < count {
        let step = |higher: T, end: &mut T| {
            *end += &higher;
            end.clone()
        };
        values.push(ends.iter_mut().rev().fold(T::zero(), step));
    }
    values
}
