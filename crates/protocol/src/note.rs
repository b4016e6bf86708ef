//! Notes, and the secrets that make and spend them.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::{Blinding, EncodedPoint},
    byte_array,
    ed25519::SigningKey,
};
use zeroize::Zeroizing;

use crate::{Denomination, Federation, KeysetId, Output, Rejection, hash};

/// A serial that the mint has signed without seeing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    /// Which keys signed it.
    pub keyset: KeysetId,
    /// What it is worth.
    pub denomination: Denomination,
    /// Its name, and the public key that must sign to spend it.
    pub serial: Serial,
    /// A standard BLS signature on the serial.
    pub signature: EncodedPoint,
}

/// A note with the key that spends it. Whoever holds this holds the money.
#[derive(Clone, Debug)]
pub struct OwnedNote {
    /// The public half.
    pub note: Note,
    /// The secret behind the serial.
    pub key: SigningKey,
}

/// What a member keeps back while asking for one note.
pub struct OutputSecret {
    denomination: Denomination,
    key: SigningKey,
    blinding: Blinding,
}

byte_array! {
    /// A note's name: an Ed25519 public key.
    pub struct Serial([u8; 32]);
}

byte_array! {
    /// A recovery tag: a one-time Ed25519 public key, under which a request's record is filed.
    pub struct Tag([u8; 32]);
}

/// What the ledger files a spent note, a credited deposit or a record under.
///
/// 128 bits are enough, because a collision only ever refuses a request. Refusing someone else's
/// takes a second preimage.
pub type LedgerKey = [u8; 16];

impl Note {
    /// Checks the signature, from public keys alone. The note may have been spent all the same.
    pub fn verify(&self, federation: &Federation) -> Result<(), Rejection> {
        let keyset = federation.keyset(self.keyset).ok_or(Rejection::UnknownKeyset)?;
        let valid = keyset.mint_key(self.denomination).verify(&self.serial.0, &self.signature);
        valid.then_some(()).ok_or(Rejection::ForgedNote)
    }
}

impl OutputSecret {
    /// Derives the note's key and blinding factor from `seed`, which must never be used again.
    pub fn from_seed(denomination: Denomination, seed: &[u8; 32]) -> Self {
        let (key, blinding) = expand(seed);
        Self { denomination, key: SigningKey::from_seed(*key), blinding }
    }

    /// The serial that the note will have.
    pub fn serial(&self) -> Serial {
        Serial::of(&self.key)
    }

    /// What the guardians get to see. Promise 6: it says nothing about the serial.
    pub fn output(&self) -> Output {
        let blinded = self.blinding.blind(&self.serial().0).encode();
        Output { denomination: self.denomination, blinded }
    }

    /// Turns the mint's signature on [`Self::output`] into a note, which is yet to be verified.
    pub fn unblind(&self, keyset: KeysetId, blind_signature: &EncodedPoint) -> Option<OwnedNote> {
        let signature = self.blinding.unblind(blind_signature)?;
        let note =
            Note { keyset, denomination: self.denomination, serial: self.serial(), signature };
        Some(OwnedNote { note, key: self.key.clone() })
    }
}

impl Serial {
    pub(crate) const DOMAIN: &str = "harbormint/1/spent";

    /// The serial that `key` spends.
    pub fn of(key: &SigningKey) -> Self {
        Self(key.public().0)
    }

    /// Depends on the serial alone: no other form of the same note can be spent a second time.
    pub fn ledger_key(&self) -> LedgerKey {
        hash(Self::DOMAIN, self).prefix()
    }
}

impl Tag {
    pub(crate) const DOMAIN: &str = "harbormint/1/record";

    /// The tag that `key` signs for.
    pub fn of(key: &SigningKey) -> Self {
        Self(key.public().0)
    }

    /// Where the record of the request with this tag is filed.
    pub fn ledger_key(&self) -> LedgerKey {
        hash(Self::DOMAIN, self).prefix()
    }
}

/// The two secrets of an output: the one that makes its serial, and the one that hides it.
pub(crate) fn expand(seed: &[u8; 32]) -> (Zeroizing<[u8; 32]>, Blinding) {
    let mut stream = blake3::Hasher::new_keyed(seed).update(b"harbormint/1/output").finalize_xof();
    let (mut first, mut blinding) = (Zeroizing::new([0; 32]), Zeroizing::new([0; 64]));
    stream.fill(&mut *first);
    stream.fill(&mut *blinding);
    (first, Blinding::from_seed(&blinding))
}
