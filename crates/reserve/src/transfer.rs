//! A member's order to move money.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{PublicKey, Signature, SigningKey};
use harbormint_protocol::{Account, Amount, Nonce, TransferId, hash};
use serde::{Deserialize, Serialize};

/// A move from one account to another. It is made at most once.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    /// Who pays, or `None` for the faucet.
    pub from: Option<Account>,
    /// Who is paid.
    pub to: Account,
    /// How much.
    pub amount: Amount,
    /// In a deposit to a mint, the key that can turn it into notes.
    pub claim: Option<PublicKey>,
    /// Tells apart transfers that are otherwise the same.
    pub nonce: Nonce,
}

/// A transfer with its owner's consent.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SignedTransfer {
    /// What is to be done.
    pub transfer: Transfer,
    /// On the transfer's id, by [`Transfer::signer`].
    pub signature: Signature,
}

const EXPIRY_PREFIX: &[u8] = b"expires:";

impl Transfer {
    /// Asks the faucet to fill `owner`'s account.
    pub fn faucet(owner: PublicKey, amount: Amount, nonce: Nonce) -> Self {
        Self { from: None, to: Account(owner.0), amount, claim: None, nonce }
    }

    /// Pays into a `mint`'s account. The `claim` key, used once, also serves as the nonce.
    pub fn deposit(owner: PublicKey, mint: Account, amount: Amount, claim: PublicKey) -> Self {
        let (from, nonce) = (Some(Account(owner.0)), Nonce(claim.0));
        Self { from, to: mint, amount, claim: Some(claim), nonce }
    }

    /// A nonce with which a transfer can be made only while the journal is shorter than `length`.
    pub fn expiring_nonce(length: u64, random: [u8; 16]) -> Nonce {
        let bytes = [EXPIRY_PREFIX, &length.to_le_bytes(), &random].concat();
        Nonce(bytes.try_into().expect("the parts have 32 bytes"))
    }

    /// The length of the journal at which it expires, if its nonce names one.
    pub fn expiry(&self) -> Option<u64> {
        self.nonce.0.strip_prefix(EXPIRY_PREFIX)?.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// The transfer's name at the reserve with this identity, and at no other.
    pub fn id(&self, reserve: &PublicKey) -> TransferId {
        TransferId(hash("harbormint/1/reserve/transfer", &(reserve, self)).0)
    }

    /// The payer. For the faucet it is the payee, so an account that no key owns gets nothing.
    pub fn signer(&self) -> PublicKey {
        PublicKey(self.from.unwrap_or(self.to).0)
    }

    /// Consents to the transfer at the reserve with this identity.
    pub fn sign(self, reserve: &PublicKey, owner: &SigningKey) -> SignedTransfer {
        SignedTransfer { transfer: self, signature: owner.sign(&self.id(reserve).0) }
    }
}

impl SignedTransfer {
    /// The transfer's id, if its owner signed it.
    pub fn verify(&self, reserve: &PublicKey) -> Option<TransferId> {
        let id = self.transfer.id(reserve);
        self.transfer.signer().verify(&id.0, &self.signature).then_some(id)
    }
}
