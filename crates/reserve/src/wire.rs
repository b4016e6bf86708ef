//! The JSON bodies of the HTTP API, and the reserve's signature on its answers.

#![allow(missing_docs, reason = "`docs/reserve-api.md` describes the fields")]

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{PublicKey, Signature, SigningKey};
use harbormint_protocol::{Account, Amount, Deposit, FederationId, TransferId, hash};
use serde::{Deserialize, Serialize};

use crate::{Adjustment, Holdings, Page, Refusal, Rejection, Transfer, hex_borsh};

/// Something that the reserve puts its name to.
pub trait Statement: BorshSerialize {
    const DOMAIN: &str;
}

/// A statement that anyone may have carried.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<S> {
    statement: S,
    signature: Signature,
}

/// How a transfer ended.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Verdict {
    pub transfer: TransferId,
    pub refusal: Option<Refusal>,
}

/// That a mint's account has received a deposit.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Deposited {
    pub mint: FederationId,
    pub deposit: Deposit,
}

/// What an account held when the journal had this length.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Balance {
    pub account: Account,
    pub amount: Amount,
    pub length: u64,
}

/// Transfers that were made from an account, following its first `after`, when the journal had
/// this length.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Transfers {
    pub account: Account,
    pub after: u64,
    pub transfers: Vec<Transfer>,
    pub length: u64,
}

/// The query of a call whose answer must be fresh.
#[derive(Deserialize)]
pub struct Challenge {
    pub nonce: harbormint_protocol::Nonce,
}

/// A value of the mint's protocol, as a string.
#[derive(Serialize, Deserialize)]
pub struct Hex<T: BorshSerialize + BorshDeserialize>(#[serde(with = "hex_borsh")] pub T);

/// The body of every answer whose status is not 200.
#[derive(Serialize, Deserialize)]
pub struct Problem {
    pub code: u16,
    pub rejection: Option<Rejection>,
    pub message: String,
}

/// What the reserve knows of its own files.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Folder {
    /// The caller's.
    pub nonce: harbormint_protocol::Nonce,
    /// Whether they are a copy that nobody has vouched for.
    pub is_copy: bool,
}

impl Statement for Folder {
    const DOMAIN: &str = "harbormint/1/reserve/folder";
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

impl Statement for Holdings {
    const DOMAIN: &str = "harbormint/1/reserve/holdings";
}

impl Statement for Transfers {
    const DOMAIN: &str = "harbormint/1/reserve/transfers";
}

impl Statement for Page {
    const DOMAIN: &str = "harbormint/1/reserve/page";
}

impl<S: Statement> Signed<S> {
    pub fn new(reserve: &SigningKey, statement: S) -> Self {
        Self { signature: reserve.sign(&hash(S::DOMAIN, &statement).0), statement }
    }

    /// The statement, which anybody may have made up.
    pub(crate) fn unverified(&self) -> &S {
        &self.statement
    }

    /// The statement, if `reserve` signed it.
    pub fn open(self, reserve: &PublicKey) -> Option<S> {
        let valid = reserve.verify(&hash(S::DOMAIN, &self.statement).0, &self.signature);
        valid.then_some(self.statement)
    }
}

/// The keeper orders it with the reserve's own key.
impl Statement for Adjustment {
    const DOMAIN: &str = "harbormint/1/reserve/adjustment";
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;
    use harbormint_protocol::{
        Acceptance, Bulletin, Digest, Fact, GuardianId, Header, LedgerHead, Nonce, Paid, Payout,
        Position, Receipt, RequestId, encode,
    };
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::{Movement, SignedTransfer, Transfer};

    const MINT: FederationId = FederationId([1; 32]);

    #[test]
    fn calls() {
        let (transfer, reserve) = (transfer(), key().public());
        fuzz("reserve, transfer", &transfer, |it: SignedTransfer| {
            assert!(it.verify(&reserve).is_none() || it.transfer == transfer.transfer);
        });
        fuzz("reserve, payouts", &Hex(receipt()), drop);
        let Receipt { fact, attestations } = receipt();
        let bulletin = Bulletin::sign(&key(), MINT, attestations[0].header, vec![fact.statement()]);
        fuzz("reserve, endorsements", &vec![Hex(bulletin.into_bulletin())], drop);
    }

    #[test]
    fn answers() {
        let (transfer, amount) = (TransferId([2; 32]), Amount(5));
        let deposit = Deposit { transfer, amount, claim: key().public() };
        let movements = vec![
            Movement::Transfer(self::transfer()),
            Movement::Payout { mint: MINT, receipt: receipt() },
            Movement::Refusal { transfer, refusal: Refusal::InsufficientFunds },
        ];
        signed("reserve, verdict", Verdict { transfer, refusal: Some(Refusal::NoAmount) });
        signed("reserve, deposited", Deposited { mint: MINT, deposit });
        signed("reserve, balance", Balance { account: Account([3; 32]), amount, length: 1 });
        signed("reserve, page", Page { after: 0, movements, length: 2 });
        fuzz("reserve, paid", &Paid::sign(&key(), MINT, vec![RequestId([4; 32])]), drop);
        let busy = Problem { code: 624, rejection: Some(Rejection::Busy), message: "busy".into() };
        fuzz("reserve, error", &busy, drop);
    }

    fn signed<S: Statement + Serialize + DeserializeOwned>(name: &'static str, statement: S) {
        let (true_one, reserve) = (encode(&statement), key().public());
        fuzz(name, &Signed::new(&key(), statement), |it| {
            assert!(it.open(&reserve).is_none_or(|said| encode(&said) == true_one));
        });
    }

    fn fuzz<T: Serialize + DeserializeOwned>(
        name: &'static str,
        seed: &T,
        check: impl Fn(T) + Sync,
    ) {
        let target = Target::new(name, serde_json::to_vec(seed)).text().check_every(10);
        target.run(|bytes| serde_json::from_slice(bytes).ok(), check);
    }

    fn key() -> SigningKey {
        SigningKey::from_seed([1; 32])
    }

    fn transfer() -> SignedTransfer {
        Transfer::faucet(key().public(), Amount(5), Nonce([2; 32])).sign(&key().public(), &key())
    }

    fn receipt() -> Receipt {
        let payout = Some(Payout { account: Account([3; 32]), amount: Amount(5) });
        let fact = Acceptance { id: RequestId([4; 32]), position: Position(1), payout };
        let mark = LedgerHead { position: Position(1), head: Digest([5; 32]) };
        let header = Header { guardian: GuardianId(0), mark };
        let bulletin = Bulletin::sign(&key(), MINT, header, vec![fact.statement()]);
        Receipt::new(fact, vec![bulletin.attestation(0)])
    }
}
