//! Making, checking and adding up dealings.
//!
//! A polynomial is given by its values at 0 to t−1. Its values at the other seats then take only
//! additions, and any t values are a polynomial of the right degree.
//!
//! New keys are the sum of t dealings. In a resharing each dealer's secret is its own share, and the
//! sum has their Lagrange weights, so the key stays (Desmedt and Jajodia, "Redistributing Secret
//! Shares to New Access Structures and Its Applications", 1997).
//!
//! The last dealer has seen the other dealings. It can cancel the share of a seat in the sum, which
//! leaves that seat no key, and if the seat is a cheat's then nothing in the dealing is false. Such
//! a sum is *tilted*: each seat's share gains its number times a hash of all the dealings. That
//! changes neither the mint's keys nor what anybody knows, and no dealer can aim at the result.

use std::{array, iter::once, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar};
use commonware_math::algebra::{Additive, CryptoGroup, Random, Ring};
use harbormint_crypto::{
    Committee,
    agreement::{Disclosure, SharedSecret},
    bls::{EncodedKey, SecretKey},
    ed25519::SigningKey,
};
use harbormint_protocol::{
    Dealing, DealingBody, Denomination, DenominationKeys, Digest, Federation, GuardianId,
    KeysetSpec, Resharing, Suite, encode, hash, limits::DENOMINATIONS,
};
use rand_core::CryptoRng;

use super::{
    repair::weight,
    sealed::{Scalars, scalar},
};

/// The public part of a dealing whose proof holds: for each denomination, the points at 0 to n.
pub struct Commitments {
    points: Vec<Vec<G2>>,
    /// The dealer, if it is of a resharing.
    resharer: Option<GuardianId>,
    /// Of the dealing.
    digest: Digest,
}

/// Proof that a dealer has cheated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseDealing {
    /// What it signed.
    pub dealing: Arc<Dealing>,
    /// The recipient that got false shares, unless the public part is false.
    pub complaint: Option<(GuardianId, Disclosure)>,
}

/// Draws a secret for each denomination, and shares it. `None` if an identity key is no point.
pub fn deal(
    federation: &Federation,
    attempt: Digest,
    dealer: (GuardianId, &SigningKey),
    rng: &mut impl CryptoRng,
) -> Option<Dealing> {
    let secrets = Scalars(array::from_fn(|_| Scalar::random(&mut *rng)));
    share(federation, attempt, dealer, (secrets, None), rng)
}

/// Shares the dealer's own `shares` of a keyset among the next roster.
pub fn reshare(
    federation: &Federation,
    attempt: Digest,
    dealer: (GuardianId, &SigningKey),
    (shares, resharing): (&[SecretKey], &Resharing),
    rng: &mut impl CryptoRng,
) -> Option<Dealing> {
    share(federation, attempt, dealer, (Scalars::of(shares)?, Some(resharing.clone())), rng)
}

fn share(
    federation: &Federation,
    attempt: Digest,
    dealer: (GuardianId, &SigningKey),
    (secrets, reshares): (Scalars, Option<Resharing>),
    rng: &mut impl CryptoRng,
) -> Option<Dealing> {
    let t = Committee::of(Resharing::recipients(&reshares, federation).len()).quorum();
    let draw = |secret| once(secret).chain((1..t).map(|_| Scalar::random(&mut *rng))).collect();
    let polynomials = secrets.0.map(draw);
    share_polynomials(federation, attempt, dealer, (polynomials, reshares), rng)
}

pub(super) fn share_polynomials(
    federation: &Federation,
    attempt: Digest,
    (dealer, identity): (GuardianId, &SigningKey),
    (polynomials, reshares): ([Vec<Scalar>; DENOMINATIONS], Option<Resharing>),
    rng: &mut impl CryptoRng,
) -> Option<Dealing> {
    let recipients = Resharing::recipients(&reshares, federation);
    let (n, t) = (recipients.len(), Committee::of(recipients.len()).quorum());
    let values = polynomials.map(|it| extend(it, n + 1));
    let commitments = Vec::from_iter(values.iter().flat_map(|it| &it[..t]).map(commit));

    let nonce = Scalar::random(&mut *rng);
    let challenge = challenge(attempt, dealer, &commitments, &commit(&nonce));
    let weighed = values.iter().fold(Scalar::zero(), |sum, it| (sum + &it[0]) * &challenge);
    let proof = (commit(&nonce), (weighed + &nonce).encode_fixed());

    let ephemeral = SigningKey::random(rng);
    let seal = |(to, key): (GuardianId, _)| {
        let secret = SharedSecret::new(&ephemeral, key)?;
        let shares = Scalars(values.each_ref().map(|it| it[to.index() + 1].clone()));
        Some(shares.seal(&pad(&secret, attempt, dealer, to)))
    };
    let shares = (0..).map(GuardianId).zip(&recipients).map(seal).collect::<Option<_>>()?;
    let body = DealingBody {
        attempt,
        roster: federation.roster_number(),
        reshares,
        dealer,
        commitments,
        proof,
        ephemeral: ephemeral.public(),
        shares,
    };
    let signatures = [identity, &ephemeral].map(|key| key.sign(&body.digest().0));
    Some(Dealing { body, signatures })
}

/// The shares that `dealings` add up to for a guardian, if the keyset says that they `are_true`.
pub fn open(
    dealings: &[Arc<Dealing>],
    owner @ (me, _): (GuardianId, &SigningKey),
    are_true: impl Fn(&[SecretKey]) -> bool,
) -> Option<Vec<SecretKey>> {
    let slope = slope(dealings.iter().map(|it| it.body.digest()));
    let tilt = slope * &Scalar::from_u64(me.index() as u64 + 1);
    let with = |added: Scalar| {
        let shares = add_up(dealings, owner)?.plus(&Scalars(array::from_fn(|_| added.clone())));
        shares.into_keys().filter(|it| are_true(it))
    };
    with(Scalar::zero()).or_else(|| with(tilt))
}

pub(super) fn add_up(
    dealings: &[Arc<Dealing>],
    (me, identity): (GuardianId, &SigningKey),
) -> Option<Scalars> {
    let dealers = Vec::from_iter(dealings.iter().map(|it| it.body.dealer));
    let add = |sum: Scalars, dealing: &Arc<Dealing>| {
        let DealingBody { reshares, dealer, ephemeral, .. } = &dealing.body;
        let shares = unseal(&dealing.body, me, &SharedSecret::new(identity, ephemeral)?)?;
        let weight = reshares.as_ref().map_or(Scalar::one(), |_| weight(*dealer, &dealers, None));
        Some(sum.plus(&shares.times(&weight)))
    };
    dealings.iter().try_fold(Scalars::zero(), add)
}

/// What a tilted sum adds from each seat to the next.
fn slope(dealings: impl Iterator<Item = Digest>) -> Scalar {
    let mut dealings = Vec::from_iter(dealings);
    dealings.sort_unstable();
    Scalar::map(b"harbormint/1/tilt", &encode(&dealings))
}

/// The public keys that the dealings of one attempt add up to.
pub fn keyset<'a>(all: impl Iterator<Item = &'a Commitments> + Clone) -> KeysetSpec {
    let dealers = Vec::from_iter(all.clone().filter_map(|it| it.resharer));
    let weighed = |it: &'a Commitments| (it, it.resharer.map(|it| weight(it, &dealers, None)));
    let all = Vec::from_iter(all.map(weighed));
    let n = all.first().map_or(0, |(it, _)| it.points[0].len() - 1);
    let sum = |key: usize, at: usize| {
        let terms = all.iter().map(|(it, weight)| {
            weight.iter().fold(it.points[key][at], |point, weight| point * weight)
        });
        terms.fold(G2::zero(), |sum, it| sum + &it)
    };
    let points = |key| Vec::from_iter((0..=n).map(|at| sum(key, at)));
    let mut sums = Vec::from_iter((0..DENOMINATIONS).map(points));
    if sums.iter().any(|points| points[1..].contains(&G2::zero())) {
        let step = G2::generator() * &slope(all.iter().map(|(it, _)| it.digest));
        for points in &mut sums {
            let mut tilt = G2::zero();
            for point in &mut points[1..] {
                tilt += &step;
                *point += &tilt;
            }
        }
    }
    let encoded = |point: &G2| EncodedKey(point.encode_fixed());
    let keys = |points: &Vec<G2>| DenominationKeys {
        mint: encoded(&points[0]),
        shares: points[1..].iter().map(encoded).collect(),
    };
    KeysetSpec { suite: Suite::Bls12381G1, denominations: sums.iter().map(keys).collect() }
}

impl Commitments {
    /// Checks the points and the proof of a dealing that has passed [`Dealing::verify`].
    ///
    /// Without the proof, the last dealer could choose the sum. One covers all denominations, by
    /// powers of its challenge (Gennaro et al., "Batching Schnorr Identification Scheme", 2004).
    pub fn of(dealing: &Dealing, federation: &Federation) -> Option<Self> {
        let DealingBody { attempt, dealer, reshares, commitments, proof, shares, .. } =
            &dealing.body;
        let (n, (nonce, response)) = (shares.len(), proof);
        let polynomials = commitments.chunks(Committee::of(n).quorum());
        if let Some(Resharing { keyset, .. }) = reshares {
            let own = |it| federation.share_key(*keyset, it, *dealer).map(|key| key.encode());
            Denomination::all()
                .map(own)
                .eq(polynomials.clone().map(|it| Some(it[0])))
                .then_some(())?;
        }
        let polynomial = |keys: &[EncodedKey]| {
            Some(extend(keys.iter().map(point).collect::<Option<_>>()?, n + 1))
        };
        let points: Vec<_> = polynomials.map(polynomial).collect::<Option<_>>()?;
        let challenge = challenge(*attempt, *dealer, commitments, nonce);
        let weighed = points.iter().fold(G2::zero(), |sum, it| (sum + &it[0]) * &challenge);
        let resharer = reshares.as_ref().map(|_| *dealer);
        (G2::generator() * &scalar(response)? == weighed + &point(nonce)?).then(|| Self {
            points,
            resharer,
            digest: dealing.body.digest(),
        })
    }

    /// Whether `dealing`, whose these are, has true shares for the recipient with this `secret`.
    pub fn cover(&self, dealing: &Dealing, guardian: GuardianId, secret: &SharedSecret) -> bool {
        unseal(&dealing.body, guardian, secret).is_some_and(|shares| {
            let mut pairs = shares.0.iter().zip(&self.points);
            pairs.all(|(share, points)| G2::generator() * share == points[guardian.index() + 1])
        })
    }
}

impl FalseDealing {
    /// The dealer, if the proof holds and the dealer still has its seat.
    pub fn culprit(&self, now: &Federation) -> Option<GuardianId> {
        let federation = &now.under_roster(self.dealing.body.roster)?;
        let dealing = Some(&self.dealing).filter(|it| it.verify(federation))?;
        // Whoever lacks the amendment with the dealer's share keys cannot judge it.
        if let Some(Resharing { keyset, .. }) = &dealing.body.reshares {
            federation.share_key(*keyset, Denomination::all().next()?, dealing.body.dealer)?;
        }
        if let Some(commitments) = Commitments::of(dealing, federation) {
            let (accuser, disclosure) = self.complaint?;
            let recipients = Resharing::recipients(&dealing.body.reshares, federation);
            let secret =
                disclosure.open(recipients.get(accuser.index())?, &dealing.body.ephemeral)?;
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
