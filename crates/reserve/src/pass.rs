//! What a guardian shows with each call, so that the reserve can tell it from strangers.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::{Federation, FederationId, GuardianId, decode, encode, hash};
use reqwest::header::HeaderMap;

/// The HTTP header that carries a [`Pass`].
pub const PASS_HEADER: &str = "harbormint-pass";

/// A guardian shows this to nobody but the reserve. It is good for nothing but merit.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Pass {
    /// Whose it is.
    pub holder: Holder,
    signature: Signature,
}

/// A guardian of some mint.
pub type Holder = (FederationId, GuardianId);

impl Pass {
    /// Signs one with the guardian's identity key.
    pub fn new(holder: Holder, identity: &SigningKey) -> Self {
        Self { holder, signature: identity.sign(&message(holder)) }
    }

    /// The pass of a call, which is not yet verified.
    pub fn shown(headers: &HeaderMap) -> Option<Self> {
        decode(&hex::decode(headers.get(PASS_HEADER)?).ok()?).ok()
    }

    /// The value of its header.
    pub fn to_hex(&self) -> String {
        hex::encode(encode(self))
    }

    /// Whether its holder has signed it.
    pub fn verify(&self, federation: &Federation) -> bool {
        let guardian = federation.guardian(self.holder.1);
        guardian.is_some_and(|it| it.identity.verify(&message(self.holder), &self.signature))
    }
}

fn message(holder: Holder) -> [u8; 32] {
    hash("harbormint/1/pass", &holder).0
}
