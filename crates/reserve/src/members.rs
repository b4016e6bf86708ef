//! How a member's money gets into the reserve and out again: a reference, and accounts that no key owns.

use borsh::BorshSerialize;
use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_protocol::{Account, Amount, Digest, Nonce, hash};
use serde::{Deserialize, Serialize};

use crate::{
    Error, HttpReserve,
    wire::{Signed, Statement},
};

/// The kind of an account whose money waits to leave the reserve. To pay it is to consent to that.
///
/// Its first 16 bytes say so, and nobody can find a key that begins with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// It leaves by a bank transfer, or has come by one that matched nobody.
    Bank,
    /// It is handed out in cash.
    Counter,
}

/// A member's request for their reference and cash-out addresses. It is signed by their account.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// The reserve's key, so that no other reserve takes it.
    pub reserve: PublicKey,
    /// The member's standing account.
    pub member: Account,
    /// Makes the answer fresh.
    pub nonce: Nonce,
    /// Where the member wants to be paid, as they have typed it.
    pub payee: Option<BankAccount>,
}

/// A member's order to move all that waits for them at the counter back to their account.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CashRecall {
    /// The reserve's key, so that no other reserve takes it.
    pub reserve: PublicKey,
    /// The member's standing account, which signs it.
    pub member: Account,
    /// One order moves money at most once.
    pub nonce: Nonce,
}

/// An account at a bank, and its holder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankAccount {
    /// In an answer it is in capitals, in groups of four.
    pub iban: String,
    /// Its holder.
    pub name: String,
}

/// The reserve's answer to an [`Enrolment`].
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct Enrolled {
    /// The hash of the question.
    pub enrolment: Digest,
    /// What the member writes on a transfer, or tells a teller. It is in groups of four.
    pub reference: String,
    /// What is paid to this account is handed to the member in cash.
    pub counter: Account,
    /// The reserve's own bank account, if it has one.
    pub bank: Option<BankAccount>,
    /// The smallest amount that a bank can transfer.
    pub step: Amount,
    /// There is one if the question had a payee, unless there is an objection.
    pub cash_out: Option<CashOut>,
    /// Why the payee cannot be paid, in words for the member.
    pub objection: Option<String>,
}

/// What is paid to `account` is transferred to `payee`.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct CashOut {
    /// The cash-out address.
    pub account: Account,
    /// As the bank will be told.
    pub payee: BankAccount,
}

const HOLDING_PREFIX: &[u8; 15] = b"harbormint hold";

impl Holding {
    /// The account of this kind that is named by `digest`.
    pub fn account(self, mut digest: [u8; 32]) -> Account {
        digest[..15].copy_from_slice(HOLDING_PREFIX);
        digest[15] = self as u8;
        Account(digest)
    }

    /// `None` for an account that a member or a mint may own.
    pub fn of(account: Account) -> Option<Self> {
        [Self::Bank, Self::Counter].into_iter().find(|kind| kind.account(account.0) == account)
    }
}

impl BankAccount {
    /// What both fields may have together, as they are typed.
    pub const BYTES_MAX: usize = 1000;
}

impl Enrolment {
    /// What the answer names it by.
    pub fn digest(&self) -> Digest {
        hash(Self::DOMAIN, self)
    }

    /// The enrolment, if its member has signed it for this reserve.
    pub fn open(signed: Signed<Self>, reserve: &PublicKey) -> Option<Self> {
        let member = PublicKey(signed.unverified().member.0);
        signed.open(&member).filter(|it| it.reserve == *reserve)
    }
}

impl CashRecall {
    /// The order, if its member has signed it for this reserve.
    pub fn open(signed: Signed<Self>, reserve: &PublicKey) -> Option<Self> {
        let member = PublicKey(signed.unverified().member.0);
        signed.open(&member).filter(|it| it.reserve == *reserve)
    }
}

impl Enrolled {
    /// Its words end up on a terminal, and as lines of a payment code.
    fn is_plain_text(&self) -> bool {
        let accounts = self.bank.iter().chain(self.cash_out.as_ref().map(|it| &it.payee));
        let mut texts = accounts
            .flat_map(|it| [&it.iban, &it.name])
            .chain([&self.reference])
            .chain(&self.objection);
        texts.all(|it| it.len() <= 280 && !it.contains(char::is_control))
    }
}

impl HttpReserve {
    /// Sends a [`CashRecall`], which is safe to repeat. The answer is not signed, so read the balances.
    pub async fn recall_cash(&self, member: &SigningKey) -> Result<(), Error> {
        let (reserve, nonce) = (self.federation.reserve_identity(), Nonce(rand::random()));
        let recall = CashRecall { reserve, member: Account(member.public().0), nonce };
        self.post("/members/cash-recalls", &Signed::new(member, recall)).await
    }

    /// Enrols the account of `member`, which is safe to repeat.
    pub async fn enrol(
        &self,
        member: &SigningKey,
        payee: Option<BankAccount>,
    ) -> Result<Enrolled, Error> {
        let (reserve, nonce) = (self.federation.reserve_identity(), Nonce(rand::random()));
        let enrolment = Enrolment { reserve, member: Account(member.public().0), nonce, payee };
        let digest = enrolment.digest();
        let signed = self.post("/members", &Signed::new(member, enrolment)).await?;
        self.open(signed, |it: &Enrolled| it.enrolment == digest && it.is_plain_text())
    }
}

impl Statement for Enrolment {
    const DOMAIN: &str = "harbormint/1/reserve/enrolment";
}

impl Statement for CashRecall {
    const DOMAIN: &str = "harbormint/1/reserve/cash-recall";
}

impl Statement for Enrolled {
    const DOMAIN: &str = "harbormint/1/reserve/enrolled";
}
