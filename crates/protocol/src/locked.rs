//! Notes that only one payee can spend. Guardians see them as any others, and use nothing here.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::{Blinding, EncodedPoint},
    byte_array,
    ed25519::{PublicKey, SigningKey},
    tweak::{BaseKey, TweakedKey},
};

use crate::{
    Amount, Denomination, FederationId, KeysetId, Nonce, Note, Output, Overflow, Serial, TrySum,
    hash, note::expand,
};

/// An address to which notes can be locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payee {
    /// The only mint at which the payee has this key.
    pub federation: FederationId,
    /// With the payee's 12 words, it gives the secret behind `key`.
    pub salt: Salt,
    /// What each serial is derived from.
    pub key: BaseKey,
}

/// Locked notes on their way to the payee. Nobody else can spend them, not even the payer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockedToken {
    /// Whom they are locked to.
    pub payee: Payee,
    /// The notes, not yet verified.
    pub notes: Vec<LockedNote>,
}

/// A locked note without its serial, which nobody may take on the payer's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockedNote {
    /// What the serial follows from.
    pub lock: Lock,
    /// The mint's signature on the serial.
    pub signature: EncodedPoint,
}

/// What makes one of a payee's serials.
///
/// The ledger knows a spent note by its serial alone. So the keyset and denomination are part of
/// this, or a payer could have one serial signed at two values, of which only one could be spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    /// Which keys sign the note.
    pub keyset: KeysetId,
    /// What it is worth.
    pub denomination: Denomination,
    /// Hides the serial from all who know only the address.
    pub nonce: Nonce,
}

/// What a payer keeps back while asking for one locked note.
pub struct LockedSecret {
    lock: Lock,
    serial: Serial,
    blinding: Blinding,
}

byte_array! {
    /// Tells apart the addresses of one seed, or its requests for the same notes.
    pub struct Salt([u8; 16]);
}

impl Payee {
    /// The serial of the note that `lock` locks to this address.
    pub fn serial(&self, lock: &Lock) -> Serial {
        Serial(self.key.tweaked(&self.tweak(lock)).0)
    }

    /// The key that spends that note, if `secret` is the one behind this address.
    pub fn unlock(&self, lock: &Lock, secret: &SigningKey) -> TweakedKey {
        TweakedKey::new(secret, &self.tweak(lock))
    }

    /// `locked` as the mint knows it.
    pub fn note(&self, locked: &LockedNote) -> Note {
        let LockedNote { lock: lock @ Lock { keyset, denomination, .. }, signature } = *locked;
        Note { keyset, denomination, serial: self.serial(&lock), signature }
    }

    fn tweak(&self, lock: &Lock) -> [u8; 32] {
        hash("harbormint/1/lock", &(self, lock)).0
    }
}

impl LockedToken {
    /// The notes as the mint knows them.
    pub fn plain_notes(&self) -> Vec<Note> {
        self.notes.iter().map(|locked| self.payee.note(locked)).collect()
    }

    /// What the notes claim to be worth.
    pub fn amount(&self) -> Result<Amount, Overflow> {
        self.notes.iter().map(|locked| locked.lock.denomination.amount()).try_sum()
    }
}

impl LockedSecret {
    /// Derives the note's nonce and blinding factor from `seed`, which must never be used again.
    pub fn from_seed(
        payee: &Payee,
        keyset: KeysetId,
        denomination: Denomination,
        seed: &[u8; 32],
    ) -> Self {
        let (nonce, blinding) = expand(seed);
        let lock = Lock { keyset, denomination, nonce: Nonce(*nonce) };
        Self { lock, serial: payee.serial(&lock), blinding }
    }

    /// The serial that the note will have.
    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// What the guardians get to see: a uniform point, as for any note.
    pub fn output(&self) -> Output {
        let blinded = self.blinding.blind(&self.serial.0).encode();
        Output { denomination: self.lock.denomination, blinded }
    }

    /// Turns the mint's signature on [`Self::output`] into a note, which is yet to be verified.
    pub fn unblind(&self, blind_signature: &EncodedPoint) -> Option<LockedNote> {
        Some(LockedNote { lock: self.lock, signature: self.blinding.unblind(blind_signature)? })
    }
}

impl BorshSerialize for Payee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.federation, self.salt, self.key.encode()).serialize(writer)
    }
}

impl BorshDeserialize for Payee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (federation, salt, key) = <(_, _, PublicKey)>::deserialize_reader(reader)?;
        let key = BaseKey::decode(key).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { federation, salt, key })
    }
}
