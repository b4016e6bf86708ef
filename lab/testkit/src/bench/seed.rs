//! Everything random in a run comes from one number, so that machines agree without talking.

use borsh::BorshSerialize;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::hash;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// The root of a run's keys, notes and arrivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub u64);

impl Seed {
    /// Bytes that depend on nothing but the seed, `purpose` and `name`.
    pub fn bytes(self, purpose: &str, name: impl BorshSerialize) -> [u8; 32] {
        hash("harbormint/1/bench", &(self.0, purpose, name)).0
    }

    /// A generator seeded with [`Self::bytes`].
    pub fn rng(self, purpose: &str, name: impl BorshSerialize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(self.bytes(purpose, name))
    }

    /// A key made of [`Self::bytes`].
    pub fn key(self, purpose: &str, name: impl BorshSerialize) -> SigningKey {
        SigningKey::from_seed(self.bytes(purpose, name))
    }
}
