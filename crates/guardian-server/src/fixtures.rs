//! A federation with dealt keys, for this crate's tests.

use std::sync::LazyLock;

use harbormint_protocol::Dealt;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub(crate) static DEALT: LazyLock<Dealt> = LazyLock::new(|| {
    Dealt::new(4, &mut ChaCha20Rng::seed_from_u64(0), |_| ()).expect("four guardians are enough")
});
