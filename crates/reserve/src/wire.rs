//! The JSON bodies of the HTTP API, and the reserve's signature on its answers.

use borsh::BorshSerialize;
use harbormint_crypto::ed25519::{PublicKey, Signature, SigningKey};
use harbormint_protocol::{Account, Amount, Deposit, FederationId, Receipt, TransferId, hash};
use serde::{Deserialize, Serialize};

use crate::{Page, Refusal, Rejection};

/// Something that the reserve puts its name to.
pub(crate) trait Statement: BorshSerialize {
    const DOMAIN: &str;
}

/// A statement that anyone may have carried.
#[derive(Serialize, Deserialize)]
pub(crate) struct Signed<S> {
    statement: S,
    signature: Signature,
}

/// How a transfer ended.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub transfer: TransferId,
    pub refusal: Option<Refusal>,
}

/// That a mint's account has received a deposit.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub(crate) struct Deposited {
    pub mint: FederationId,
    pub deposit: Deposit,
}

/// What an account held when the journal had this length.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub(crate) struct Balance {
    pub account: Account,
    pub amount: Amount,
    pub length: u64,
}

/// A receipt with any number of attestations.
#[derive(Serialize, Deserialize)]
pub(crate) struct Endorsement(#[serde(with = "hex_borsh")] pub Receipt);

/// The body of every answer whose status is not 200.
#[derive(Serialize, Deserialize)]
pub(crate) struct Problem {
    pub code: u16,
    pub rejection: Option<Rejection>,
    pub message: String,
}

impl Statement for Verdict {
    const DOMAIN: &str = "harbormint/1/reserve/verdict";
}

impl Statement for Deposited {
    const DOMAIN: &str = "harbormint/1/reserve/deposited";
}

impl Statement for Balance {
    const DOMAIN: &str = "harbormint/1/reserve/balance";
}

impl Statement for Page {
    const DOMAIN: &str = "harbormint/1/reserve/page";
}

impl<S: Statement> Signed<S> {
    pub fn new(reserve: &SigningKey, statement: S) -> Self {
        Self { signature: reserve.sign(&hash(S::DOMAIN, &statement).0), statement }
    }

    /// The statement, if `reserve` signed it.
    pub fn open(self, reserve: &PublicKey) -> Option<S> {
        let valid = reserve.verify(&hash(S::DOMAIN, &self.statement).0, &self.signature);
        valid.then_some(self.statement)
    }
}

/// Carries a value of the mint's protocol inside JSON, as the hex of its bytes.
pub(crate) mod hex_borsh {
    use borsh::{BorshDeserialize, BorshSerialize};
    use harbormint_protocol::{decode, encode};
    use serde::{Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &impl BorshSerialize, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(encode(value), to)
    }

    pub fn deserialize<'de, T: BorshDeserialize, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(from)?;
        decode(&bytes).map_err(D::Error::custom)
    }
}
