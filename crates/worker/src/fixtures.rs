//! A federation with dealt keys, and entries for it, for this crate's tests.

use std::sync::{Arc, LazyLock};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Dealt, Denomination, Entry, Inputs, OutputSecret, Request, Tag, Terms};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::Keys;

pub static DEALT: LazyLock<Dealt> =
    LazyLock::new(|| Dealt::new(4, &mut rng(), |_| ()).expect("four guardians are enough"));

pub fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(0)
}

/// The keys of guardian 0.
pub fn keys() -> Keys {
    let Dealt { federation, guardians, .. } =
        Dealt::new(4, &mut rng(), |_| ()).expect("four guardians are enough");
    Keys::new(Arc::new(federation), guardians[0].shares.clone())
}

/// A valid request that changes the note with this number for two of half its value.
pub fn reissue(number: u8) -> Arc<Request> {
    let [one, two] = [0, 1].map(|exponent| Denomination::new(exponent).expect("it is small"));
    let output = |seed| OutputSecret::from_seed(one, &[seed; 32]).output();
    let note = DEALT.mint(two, SigningKey::from_seed([number; 32]));
    let tag = SigningKey::from_seed([number ^ 0x80; 32]);
    let outputs = vec![output(number), output(!number)];
    let terms = Terms { tag: Tag::of(&tag), keyset: note.note.keyset, outputs, payout: None };
    Arc::new(Request::spend(DEALT.federation.id(), &[note], terms, &tag))
}

pub fn sound(number: u8) -> Entry {
    Entry::Request(reissue(number))
}

/// Its note carries the mint's signature on another note.
pub fn forged(number: u8) -> Entry {
    let mut request = Request::clone(&reissue(number));
    let mut note = request.inputs.notes()[0];
    note.signature = reissue(!number).inputs.notes()[0].signature;
    request.inputs = Inputs::Notes(vec![note]);
    Entry::Request(request.into())
}
