//! A federation of seven whose every key is at hand.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock, Mutex},
};

use harbormint_crypto::{
    bls::{self, BlindedMessage, EncodedPoint, SecretKey},
    ed25519::SigningKey,
};
use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub static DEALT: LazyLock<Dealt> = LazyLock::new(|| Dealt::new(7, &mut rng(), |_| ()).unwrap());

pub static FEDERATION: LazyLock<Arc<Federation>> =
    LazyLock::new(|| Arc::new(DEALT.federation.clone()));

pub fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(0)
}

/// Spends note number `number` for two new ones.
pub fn request(number: u32) -> Arc<Request> {
    spend(number, 0, &[1], &[0, 0])
}

/// Another request for the note that [`request`] spends.
pub fn rival(number: u32) -> Arc<Request> {
    spend(number, 1, &[1], &[0, 0])
}

/// Spends and asks for notes of these exponents. Variants of one number spend the same notes.
pub fn spend(number: u32, variant: u8, inputs: &[u8], outputs: &[u8]) -> Arc<Request> {
    let denomination = |exponent: &u8| Denomination::new(*exponent).unwrap();
    let note = |(index, exponent): (usize, _)| {
        DEALT.mint(denomination(exponent), SigningKey::from_seed(hash("in", &(number, index)).0))
    };
    let output = |(index, exponent): (usize, _)| {
        let seed = hash("out", &(number, variant, index)).0;
        OutputSecret::from_seed(denomination(exponent), &seed).output()
    };
    let tag = SigningKey::from_seed(hash("tag", &(number, variant)).0);
    let terms = Terms {
        tag: Tag::of(&tag),
        keyset: FEDERATION.active_keyset().id(),
        outputs: outputs.iter().enumerate().map(output).collect(),
        payout: None,
    };
    let notes: Vec<_> = inputs.iter().enumerate().map(note).collect();
    Arc::new(Request::spend(FEDERATION.id(), &notes, terms, &tag))
}

/// A copy with the same id, and the witness by which the fakes know it to be bad.
pub fn damaged(request: &Request) -> Arc<Request> {
    let mut copy = request.clone();
    copy.witnesses[1] = copy.witnesses[0];
    Arc::new(copy)
}

/// An honest guardian's divided shares. They are remembered, since most tests ask for the same.
pub fn shares(guardian: usize, terms: &Terms) -> Vec<EncodedPoint> {
    static MADE: Mutex<BTreeMap<(usize, Digest), Vec<EncodedPoint>>> = Mutex::new(BTreeMap::new());
    let name = (guardian, hash("terms", terms));
    if let Some(shares) = MADE.lock().unwrap().get(&name) {
        return shares.clone();
    }
    let shares = shares_off_by(0, guardian, terms);
    MADE.lock().unwrap().insert(name, shares.clone());
    shares
}

/// Shares by keys that are `error` too large.
pub fn shares_off_by(error: u8, guardian: usize, terms: &Terms) -> Vec<EncodedPoint> {
    let share = |output: &Output| {
        let key = DEALT.guardians[guardian].share(terms.keyset, output.denomination);
        let mut bytes = key.unwrap().divided(bls::Divisor::new(7)).to_bytes();
        bytes[31] += error;
        let key = SecretKey::from_bytes(&bytes).unwrap();
        bls::sign_all(&[(&key, &BlindedMessage::decode(&output.blinded).unwrap())])[0]
    };
    terms.outputs.iter().map(share).collect()
}
