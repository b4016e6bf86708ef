//! What a guardian tells the operators about its ledger, so that they can restart the mint from it.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::{
    Digest, Era, Federation, GuardianId, LedgerHead, Nonce, ShownReceipt, hash, trailing,
};

/// What a guardian holds. It gives one only once it has applied all that is on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The era that it is in.
    pub era: Era,
    /// Whether it had left that era, durably, before it took this inventory.
    pub is_sealed: bool,
    /// The height of the last block that it has applied.
    pub height: u64,
    /// That block's digest.
    pub block: Digest,
    /// Its ledger after that block.
    pub ledger: LedgerHead,
    /// A block that its run file says it has answered from, or 0. It may have lost that block since.
    pub answered_height: u64,
    /// Whether it has seen the frozen rows, and its ledger contains the block of each.
    pub holds_rows: bool,
    /// The receipt that it has halted for.
    pub halted_for: Option<ShownReceipt>,
    /// What its data folder is. A [`SignedInventory`] has this after the signature.
    #[borsh(skip)]
    pub provenance: Provenance,
    /// The ledger that it had before it entered a later era, if that was longer. This follows too.
    #[borsh(skip)]
    pub set_aside: Option<SetAside>,
}

/// A ledger whose last blocks went to the quarantine when its folder entered a later era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SetAside {
    /// The number of the era that it was of.
    pub era: u32,
    /// The height of its last block.
    pub height: u64,
}

/// What earlier releases do not say. It takes no bytes where they would have understood the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Addendum {
    provenance: Provenance,
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    set_aside: Option<SetAside>,
}

impl Addendum {
    fn of(&Inventory { provenance, set_aside, .. }: &Inventory) -> Self {
        Self { provenance, set_aside }
    }
}

/// Whether a data folder holds every block that its guardian has answered from in this era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Provenance {
    /// It does: it is the one that the guardian last answered from, or its operator has confirmed it.
    #[default]
    Original,
    /// It is a copy, of any age.
    Copy,
    /// It began empty, and has not passed the gate since.
    Blank,
}

/// An inventory in answer to a nonce.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedInventory {
    inventory: Inventory,
    signature: Signature,
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    addendum: Addendum,
}

impl SignedInventory {
    /// Puts `identity`'s name to `inventory`.
    pub fn new(
        identity: &SigningKey,
        federation: &Federation,
        nonce: Nonce,
        inventory: Inventory,
    ) -> Self {
        let signature = identity.sign(&message(federation, nonce, &inventory));
        Self { addendum: Addendum::of(&inventory), inventory, signature }
    }

    /// The inventory, if `guardian` signed it in answer to `nonce`.
    pub fn open(
        self,
        federation: &Federation,
        guardian: GuardianId,
        nonce: Nonce,
    ) -> Option<Inventory> {
        let Self { inventory, signature, addendum: Addendum { provenance, set_aside } } = self;
        let inventory = Inventory { provenance, set_aside, ..inventory };
        let signer = federation.guardian(guardian)?.identity;
        signer.verify(&message(federation, nonce, &inventory), &signature).then_some(inventory)
    }
}

fn message(federation: &Federation, nonce: Nonce, inventory: &Inventory) -> [u8; 32] {
    let said = (federation.id(), nonce, inventory);
    match Addendum::of(inventory) {
        none if none == Addendum::default() => hash("harbormint/1/inventory", &said).0,
        other => hash("harbormint/1/inventory", &(said, other)).0,
    }
}
