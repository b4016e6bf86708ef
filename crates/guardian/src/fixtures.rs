//! A federation with dealt keys, and requests to it, for this crate's tests.

use std::sync::{Arc, LazyLock};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Dealt, Denomination, OutputSecret, Request, Tag, Terms};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub(crate) static DEALT: LazyLock<Dealt> =
    LazyLock::new(|| Dealt::new(4, &mut rng(), |_| ()).expect("four guardians are enough"));

pub(crate) fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(0)
}

/// A valid request that spends the note with this number, under the tag with that one.
pub(crate) fn reissue(note: u8, tag: u8) -> Arc<Request> {
    let one = Denomination::new(0).expect("it is the smallest");
    let outputs = vec![OutputSecret::from_seed(one, &[tag; 32]).output()];
    let note = DEALT.mint(one, SigningKey::from_seed([note; 32]));
    let tag = SigningKey::from_seed([tag; 32]);
    let terms = Terms { tag: Tag::of(&tag), keyset: note.note.keyset, outputs, payout: None };
    Arc::new(Request::spend(DEALT.federation.id(), &[note], terms, &tag))
}
