//! Every secret of a wallet follows from its 12 words.

use bip39::Mnemonic;
use borsh::BorshSerialize;
use harbormint_crypto::{ed25519::SigningKey, tweak::BaseKey};
use harbormint_protocol::{
    Denomination, Digest, FederationId, KeysetId, LockedSecret, Nonce, OutputSecret, Payee, Salt,
    encode,
};
use rand::CryptoRng;
use zeroize::Zeroizing;

/// 12 English BIP39 words.
#[derive(Clone)]
pub struct Seed(Mnemonic);

/// A seed's secrets at one federation. They say nothing about its secrets at another.
pub struct Keys {
    root: Zeroizing<[u8; 32]>,
    federation: FederationId,
}

impl Seed {
    /// New words.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut entropy = Zeroizing::new([0; 16]);
        rng.fill_bytes(&mut *entropy);
        Self(Mnemonic::from_entropy(&*entropy).expect("16 bytes make 12 words"))
    }

    /// Reads words, if their checksum is right.
    pub fn from_words(words: &str) -> Option<Self> {
        Mnemonic::parse(words).ok().map(Self)
    }

    /// The words, with spaces between them.
    pub fn words(&self) -> Zeroizing<String> {
        Zeroizing::new(self.0.to_string())
    }

    /// The secrets for use at `federation`.
    pub fn keys(&self, federation: FederationId) -> Keys {
        let seed = Zeroizing::new(self.0.to_seed(""));
        Keys { root: Zeroizing::new(blake3::derive_key("harbormint/1/wallet", &*seed)), federation }
    }
}

impl Keys {
    /// Owns the member's account at the reserve.
    pub fn account(&self) -> SigningKey {
        SigningKey::from_seed(*self.derive("account", ()))
    }

    /// Claims the deposit with this nonce, which the reserve's journal keeps for a restore.
    pub fn claim(&self, nonce: Nonce) -> SigningKey {
        SigningKey::from_seed(*self.derive("claim", nonce))
    }

    /// Signs for the recovery tag of the request with this counter.
    pub fn tag(&self, counter: u64) -> SigningKey {
        SigningKey::from_seed(*self.derive("tag", counter))
    }

    /// The secrets of a request's outputs. Its record in the ledger holds the last two arguments.
    ///
    /// Inputs are spent once, so even a counter that is used twice never repeats a serial.
    pub fn outputs(
        &self,
        counter: u64,
        inputs_digest: Digest,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<OutputSecret> {
        let secret = |(index, denomination): (u32, _)| {
            let seed = self.derive("output", (counter, inputs_digest, index));
            OutputSecret::from_seed(denomination, &seed)
        };
        (0..).zip(denominations).map(secret).collect()
    }

    /// [`Self::outputs`], for a request that locks its notes to `payee`.
    pub fn locked(
        &self,
        counter: u64,
        inputs_digest: Digest,
        payee: &Payee,
        keyset: KeysetId,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<LockedSecret> {
        let secret = |(index, denomination): (u32, _)| {
            let seed = self.derive("locked", (counter, inputs_digest, index, payee));
            LockedSecret::from_seed(payee, keyset, denomination, &seed)
        };
        (0..).zip(denominations).map(secret).collect()
    }

    /// The member's address with this salt, to which notes can be locked.
    pub fn payee(&self, salt: Salt) -> Payee {
        Payee { federation: self.federation, salt, key: BaseKey::of(&self.payee_key(salt)) }
    }

    /// Unlocks the notes that are locked to that address.
    pub fn payee_key(&self, salt: Salt) -> SigningKey {
        SigningKey::from_seed(*self.derive("payee", salt))
    }

    fn derive(&self, purpose: &str, which: impl BorshSerialize) -> Zeroizing<[u8; 32]> {
        let input = encode(&(purpose, self.federation, which));
        Zeroizing::new(blake3::keyed_hash(&self.root, &input).into())
    }
}
