//! The public part of a dealing, and the two checks that keep it independent of the others.
//!
//! The key is the sum of the dealers' secrets. Fewer than t honest shares do not determine a
//! commitment, so more than f cheats could fit theirs to the honest ones and get any sum.
//!
//! - A dealer proves that it knows its secret. This is the Schnorr proof of FROST's key
//!   generation (Komlo and Goldberg, <https://eprint.iacr.org/2020/852>, figure 1). It keeps the
//!   key from being learnt.
//! - A dealer sends a hash of its contribution before it sees any other, as in Lindell's key
//!   generation (<https://eprint.iacr.org/2022/374>). That keeps the key, and the rest of the
//!   polynomial, from being steered.

use borsh::BorshSerialize;
use bytes::BufMut;
use commonware_codec::{Buf, Encode, EncodeSize, Error, RangeCfg, Read, ReadExt, Write};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::DealerPubMsg;
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar, ScalarReadCfg};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_math::algebra::{CryptoGroup, Random};
use harbormint_protocol::{Digest, encode, hash};
use rand_core::CryptoRng;

/// Whose contribution it is, and to what. A hash or a proof holds for one origin, so none can be
/// copied.
#[derive(Clone, Copy, BorshSerialize)]
pub struct Origin {
    pub attempt: Digest,
    pub key: usize,
    pub dealer: usize,
}

/// A Feldman commitment, with a proof that its dealer knows the constant term.
#[derive(Clone)]
pub struct Contribution {
    pub commitment: DealerPubMsg<MinSig>,
    nonce_point: G2,
    response: Scalar,
}

impl Contribution {
    /// `secret` is the constant term of the polynomial behind `commitment`.
    pub fn prove(
        origin: Origin,
        commitment: DealerPubMsg<MinSig>,
        secret: &Scalar,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let nonce = Scalar::random(rng);
        let nonce_point = G2::generator() * &nonce;
        let challenge = challenge(origin, &constant_term(&commitment), &nonce_point);
        Self { commitment, nonce_point, response: challenge * secret + &nonce }
    }

    /// Whether the proof holds.
    pub fn is_proved(&self, origin: Origin) -> bool {
        let constant = constant_term(&self.commitment);
        let challenge = challenge(origin, &constant, &self.nonce_point);
        G2::generator() * &self.response == constant * &challenge + &self.nonce_point
    }

    /// Binds the dealer to this contribution. The proof's random nonce serves as the salt.
    pub fn hash(&self, origin: Origin) -> Digest {
        hash("harbormint/1/ceremony-contribution", &(origin, &*self.encode()))
    }
}

fn challenge(origin: Origin, constant: &G2, nonce_point: &G2) -> Scalar {
    let statement = encode(&(origin, &*constant.encode(), &*nonce_point.encode()));
    Scalar::map(b"harbormint/1/ceremony-proof", &statement)
}

/// commonware shows a commitment's points only in its encoding: a count, then the constant term.
fn constant_term(commitment: &DealerPubMsg<MinSig>) -> G2 {
    let mut bytes = commitment.encode();
    usize::read_cfg(&mut bytes, &RangeCfg::from(1..))
        .and_then(|_count| G2::read(&mut bytes))
        .expect("a commitment has at least one point, and only valid ones")
}

impl Write for Contribution {
    fn write(&self, buf: &mut impl BufMut) {
        self.commitment.write(buf);
        self.nonce_point.write(buf);
        self.response.write(buf);
    }
}

impl EncodeSize for Contribution {
    fn encode_size(&self) -> usize {
        self.commitment.encode_size() + self.nonce_point.encode_size() + self.response.encode_size()
    }
}

impl Read for Contribution {
    /// The most points that the commitment may have.
    type Cfg = std::num::NonZeroU32;

    fn read_cfg(buf: &mut impl Buf, points_max: &Self::Cfg) -> Result<Self, Error> {
        Ok(Self {
            commitment: DealerPubMsg::read_cfg(buf, points_max)?,
            nonce_point: G2::read(buf)?,
            response: Scalar::read_cfg(buf, &ScalarReadCfg::RejectZero)?,
        })
    }
}
