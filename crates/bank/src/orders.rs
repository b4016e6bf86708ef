//! The keeper's orders about the bank, and the reserve's answers. Each order is safe to repeat.

#![allow(missing_docs, reason = "`docs/bank.md` describes the commands that send them")]

use borsh::BorshSerialize;
use harbormint_protocol::{Account, Address, Amount, Digest, Nonce, hash};
use harbormint_reserve::{Error, Keeper, Status, wire::Statement};
use serde::{Deserialize, Serialize};

use crate::{Batch, Entry, Party, Payout, Transfer, balance::Closing};

/// Answers name members, so a call is answered once, in one run, and is useless to whoever overhears it.
#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Call {
    pub run: Nonce,
    pub nonce: Nonce,
    /// The keeper's word that the original of this folder has had the order.
    pub is_replay: bool,
    pub order: Order,
}

#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Names the reserve's bank account.
    Connect(Party),
    /// Gives a member a reference, and with `payee` an account that pays out to it.
    Enrol {
        member: Account,
        payee: Option<Party>,
    },
    /// Asks for the reserve's bank account.
    Account,
    /// Asks which entries are imported, by whether each is a credit and by its reference.
    Known(Vec<(bool, String)>),
    Import(Vec<Entry>),
    /// Tells a closing balance, once the entries of its file are imported.
    Close(Closing),
    /// The keeper's word that a listed debit has made these payouts and no others. Each is named by
    /// its id, or by the name of its export.
    Book {
        id: String,
        payouts: Vec<String>,
    },
    /// Gives `member` what waits at a cash-out address whose IBAN is lost.
    Release {
        address: Account,
        member: Account,
    },
    /// Decides about an item that matched nobody.
    Settle {
        id: String,
        decision: Decision,
    },
    /// Debits what waits to be paid, in multiples of `step`, unless `name` has a batch already.
    Export {
        name: String,
        created: String,
        step: Amount,
    },
    /// Enters the payouts of an exported file that the folder lacks.
    Recall(Vec<Transfer>),
    /// The keeper's word that a folder which may have gone back has been shown every later export.
    ResumeExports,
    /// Undoes a payout that the bank will never make.
    Cancel {
        id: String,
    },
    /// Asks for the books.
    Review,
    /// `key` is the [digest](teller_digest) of one that may take in `cash_max` in all.
    AddTeller {
        name: String,
        key: Digest,
        cash_max: Amount,
    },
    RemoveTeller {
        name: String,
    },
    ListTellers,
    /// Tells the text of an adjustment's reference, of which the journal has only a hash.
    Name(String),
    /// Asks how the journal stood before a Unix time.
    StandingBefore {
        time_s: i64,
    },
    /// Asks for a page of the journal, as a statement shows it.
    Lines {
        after: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    Assign(Account),
    SendBack,
    /// It is no member's: the keeper's own money, the bank's fee, or a second sight of another item.
    Dismiss,
    /// It is a debit whose payouts are known, and booked.
    Booked,
}

#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Done,
    /// Nothing was changed, for this reason.
    Refused(String),
    Enrolled {
        reference: String,
        cash_out: Option<Account>,
    },
    Account(Party),
    Known(Vec<bool>),
    Imported(Tally),
    Exported(Option<Batch>),
    /// The name had this batch already.
    ExportedBefore(Batch),
    Books(Books),
    Standing {
        length: u64,
        supply: Amount,
    },
    Lines(Vec<Line>),
    Drawers(Vec<Drawer>),
}

/// The cash that a teller has moved with their key.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct Drawer {
    pub name: String,
    pub cash_max: Amount,
    pub taken: Amount,
    pub handed: Amount,
}

/// One movement. An account that is `None` is the world outside the reserve.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct Line {
    pub number: u64,
    /// `None` if an earlier release has made it.
    pub time_s: Option<u64>,
    pub kind: String,
    pub from: Option<Account>,
    pub to: Option<Account>,
    pub amount: Amount,
    pub details: String,
}

/// How many transfers of an import went which way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Tally {
    pub credited: u64,
    pub paid: u64,
    pub unmatched: u64,
    pub known: u64,
    /// Credits that were not made, since the bank has reversed them.
    pub reversed: u64,
}

#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct Books {
    /// What all accounts hold, with the credits that matched nobody.
    pub supply: Amount,
    /// What has been exported, and is in no statement yet.
    pub under_way: Amount,
    /// The latest closing balance, with the entries that it does not include.
    pub at_bank: Option<i128>,
    pub unmatched_count: u64,
    /// The oldest thousand, or fewer if they show many transfers.
    pub unmatched: Vec<Item>,
    /// The oldest thousand that are under way.
    pub payouts: Vec<Payout>,
    pub payouts_count: u64,
    /// Cash-outs and transfers to send back that wait for an export.
    pub waiting_count: u64,
    /// Up to a thousand cash-out addresses that hold money, and whose IBAN is not known.
    pub without_payee: Vec<(Account, Amount)>,
    pub waiting_debits: Vec<WaitingDebit>,
    /// Whether it has taken over from a reserve whose key is lost.
    pub is_successor: bool,
    /// Up to a thousand payouts of that reserve for which no account is debited yet.
    pub inherited: Vec<Payout>,
}

/// A debit that a lost folder has made, and that its account cannot cover in this one.
#[derive(Clone, Copy, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct WaitingDebit {
    pub account: Account,
    pub amount: Amount,
    /// If `account` is a cash-out address, whose it is.
    pub member: Option<Account>,
}

impl std::fmt::Display for WaitingDebit {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "A debit of {} waits for money at {}", self.amount, Address(self.account))?;
        if let Some(member) = self.member {
            write!(out, ", the cash-out address of {}", Address(member))?;
        }
        write!(out, ". See \"If entries are lost\" in docs/reserve.md.")
    }
}

/// A transfer that matched nobody.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
pub struct Item {
    pub id: String,
    pub date: String,
    pub is_credit: bool,
    pub transfer: Transfer,
    pub reason: String,
    /// If it is a sum, the transfers that the file shows in it.
    #[serde(default)]
    pub shown: Vec<Transfer>,
    /// Whether it may be a second sight of another. Older rows do not tell.
    pub may_repeat: Option<bool>,
    /// How many payouts had been exported when it was listed. Older rows do not tell.
    pub payouts_before: Option<u64>,
}

#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Answer {
    pub nonce: Nonce,
    pub outcome: Outcome,
}

impl Statement for Call {
    const DOMAIN: &str = "harbormint/1/reserve/bank-call";
}

impl Statement for Answer {
    const DOMAIN: &str = "harbormint/1/reserve/bank-answer";
}

impl Order {
    /// Whether it lets money leave, so that no copy and no outdated folder may take it.
    pub fn lets_money_out(&self) -> bool {
        matches!(self, Self::Export { .. } | Self::ResumeExports | Self::AddTeller { .. })
    }
}

impl Call {
    /// A call to the run of the reserve that has shown `status`.
    pub fn new(status: &Status, nonce: Nonce, is_replay: bool, order: Order) -> Self {
        Self { run: status.run, nonce, is_replay, order }
    }

    /// After an error the order may have been carried out. Send it again, with a new nonce.
    pub async fn send(self, keeper: Keeper<'_>) -> Result<Outcome, Error> {
        let nonce = self.nonce;
        Ok(keeper.ask("/bank", self, |it: &Answer| it.nonce == nonce).await?.outcome)
    }
}

/// All that the reserve keeps of a teller's key.
pub fn teller_digest(key: &str) -> Digest {
    hash("harbormint/1/reserve/teller-key", key)
}
