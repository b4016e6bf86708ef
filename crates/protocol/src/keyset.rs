//! The public keys that notes are checked against.

use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::{EncodedKey, PublicKey},
    byte_array,
};
use serde::{Deserialize, Serialize};

use crate::{Denomination, GuardianId, NoteFee, hash, limits::DENOMINATIONS};

byte_array! {
    /// Names a keyset within its federation: the start of the hash of its keys.
    pub struct KeysetId([u8; 8]);
}

/// One independent key for each denomination, all of them valid points, and the keys of its shares.
#[derive(Clone)]
pub struct Keyset {
    id: KeysetId,
    note_fee: NoteFee,
    mint_keys: Vec<PublicKey>,
    /// By denomination, then by guardian.
    share_keys: Vec<Vec<ShareKey>>,
}

/// It is decoded at its first use. Nearly all of a keyset's points are such keys, a wallet seldom
/// needs one, and each start of a program loads every keyset that the mint has ever had.
#[derive(Clone)]
struct ShareKey(EncodedKey, OnceLock<Option<PublicKey>>);

impl ShareKey {
    fn get(&self) -> Option<&PublicKey> {
        self.1.get_or_init(|| PublicKey::decode(&self.0)).as_ref()
    }
}

/// A keyset as the federation file has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeysetSpec {
    /// The signature scheme.
    pub suite: Suite,
    /// The keys for 2^0, 2^1 and so on.
    pub denominations: Vec<DenominationKeys>,
}

/// A signature scheme for notes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum Suite {
    /// The basic BLS scheme with signatures in G1, over the note's serial.
    #[serde(rename = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_")]
    Bls12381G1,
}

/// The public keys of one denomination.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DenominationKeys {
    /// Checks finished notes.
    pub mint: EncodedKey,
    /// Checks each guardian's shares.
    pub shares: Vec<EncodedKey>,
}

impl Keyset {
    /// The keyset's name.
    pub fn id(&self) -> KeysetId {
        self.id
    }

    /// What each new note costs in a request that names this keyset. It never changes.
    pub fn note_fee(&self) -> NoteFee {
        self.note_fee
    }

    /// The key that checks notes of `denomination`.
    pub fn mint_key(&self, denomination: Denomination) -> &PublicKey {
        &self.mint_keys[usize::from(denomination.exponent())]
    }

    /// See [`Federation::share_key`](crate::Federation::share_key).
    pub(crate) fn share_key(
        &self,
        denomination: Denomination,
        guardian: GuardianId,
    ) -> Option<&PublicKey> {
        self.share_keys[usize::from(denomination.exponent())].get(guardian.index())?.get()
    }

    /// Whether its share keys are valid points too. No guardian signs for a keyset without that.
    pub(crate) fn has_only_keys(&self) -> bool {
        self.share_keys.iter().flatten().all(|it| it.get().is_some())
    }

    pub(crate) fn decode(spec: &KeysetSpec, note_fee: NoteFee, guardians: usize) -> Option<Self> {
        let keys = &spec.denominations;
        spec.is_well_formed(guardians).then_some(())?;
        let shares = |keys: &DenominationKeys| {
            keys.shares.iter().map(|it| ShareKey(*it, OnceLock::new())).collect()
        };
        Some(Self {
            id: spec.id(),
            note_fee,
            mint_keys: keys.iter().map(|k| PublicKey::decode(&k.mint)).collect::<Option<_>>()?,
            share_keys: keys.iter().map(shares).collect(),
        })
    }
}

impl KeysetSpec {
    /// Whether it has a key for each denomination and guardian. They may be no points.
    pub(crate) fn is_well_formed(&self, guardians: usize) -> bool {
        let keys = &self.denominations;
        keys.len() == DENOMINATIONS && keys.iter().all(|keys| keys.shares.len() == guardians)
    }

    /// Whether each of its keys is a valid point.
    pub fn has_only_keys(&self) -> bool {
        let n = self.denominations.first().map_or(0, |it| it.shares.len());
        Keyset::decode(self, NoteFee::default(), n).is_some_and(|it| it.has_only_keys())
    }

    /// The keyset's name.
    pub fn id(&self) -> KeysetId {
        KeysetId(hash("harbormint/1/keyset", self).prefix())
    }
}
