//! The things that a guardian can put its name to.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::{Divisor, EncodedPoint},
    byte_array,
};
use serde::{Deserialize, Serialize};

use crate::{
    Denomination, Deposit, Digest, KeysetId, Memo, NoticePage, Payout, RequestId, RestoreNotice,
    Serial, Tag,
    encoding::hash_each,
    hash,
    limits::{OUTPUTS_MAX, PAGE_NOTICES, READ_ITEMS_MAX},
};

const LEAF_DOMAIN: &str = "harbormint/1/leaf";

/// Something that a guardian says, and can be held to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// This request is in the ledger.
    Accepted(Acceptance),
    /// This request is not in the ledger, and never can be.
    Refused(Refusal),
    /// These are my shares of an accepted request's outputs.
    Shares(Shares),
    /// I have seen this transfer at the reserve.
    Deposited(Deposit),
    /// Whether each of these notes is spent.
    Checked(Reading<(Serial, bool)>),
    /// The record that is filed under each of these tags.
    Found(Reading<(Tag, Option<Record>)>),
    /// The restore notices on one page of their list.
    Listed(Listing),
    /// The memo that is kept under each of these tags.
    Recalled(Reading<(Tag, Option<Memo>)>),
    /// The same as [`Self::Shares`], in the form [`ShareForm::Divided`].
    Divided(Shares),
    /// I had not sealed this era when I was asked.
    Open(OpenEra),
}

/// That an era had not ended when a nonce was known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenEra {
    /// From the question.
    pub nonce: Nonce,
    /// How many restarts came before the era. The ledger's head may still have an earlier stamp.
    pub number: u32,
}

/// Which key a guardian makes its shares with. Both forms combine to the same signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ShareForm {
    /// Its share of the mint's key.
    Plain,
    /// That over the roster's [`Divisor`], which spares whoever combines them a division.
    Divided,
}

/// How many changes the ledger has applied. The first change has position 1.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Position(pub u64);

/// That a request was accepted, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    /// The request.
    pub id: RequestId,
    /// The position at which it was first accepted.
    pub position: Position,
    /// What the reserve is to pay.
    pub payout: Option<Payout>,
}

/// That a request can never be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    /// The request.
    pub id: RequestId,
    /// Why not. Honest guardians at different positions may give different reasons.
    pub conflict: Conflict,
}

/// What stands in a request's way for ever. When several apply, a guardian names the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Conflict {
    #[error("a note is already spent, or the deposit already credited")]
    InputSpent = 201,
    #[error("another request has used this recovery tag")]
    TagUsed = 202,
    #[error("the mint has closed this keyset, and issues no more notes in it")]
    KeysetClosed = 203,
    #[error("the notes are worth more than the mint has left for their closed keyset")]
    Overdraft = 204,
    #[error("the mint has retired this keyset, and issues its notes in a later one")]
    KeysetRetired = 205,
}

/// One guardian's part of the signatures on a request's outputs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    /// The request.
    pub id: RequestId,
    /// One for each output, in order.
    pub shares: Vec<EncodedPoint>,
}

/// The answer to a read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading<T> {
    /// From the question, so that an old answer cannot be passed off as new.
    pub nonce: Nonce,
    /// The ledger's position when it was read.
    pub position: Position,
    /// Each thing asked about, with what the ledger holds.
    pub items: Vec<T>,
}

/// The answer to [`Query::List`](crate::Query::List).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// The page that was asked for.
    pub page: NoticePage,
    /// How many notices the whole list has. A new wallet need not read those from before it.
    pub count: u64,
    /// The notices on the page, in order. The list ends on a page that is not full.
    pub reading: Reading<RestoreNotice>,
}

byte_array! {
    /// Fresh randomness from the client that reads.
    pub struct Nonce([u8; 32]);
}

/// All that the ledger keeps of an accepted request. With the wallet's seed, it rebuilds the notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The request's id, position and payout.
    pub acceptance: Acceptance,
    /// See [`Inputs::digest`](crate::Inputs::digest).
    pub inputs_digest: Digest,
    /// The keyset of its outputs.
    pub keyset: KeysetId,
    /// The denominations of its outputs, in order.
    pub denominations: Vec<Denomination>,
}

impl ShareForm {
    /// What the key is divided by, in a federation of `n` guardians.
    pub fn divisor(self, n: usize) -> Divisor {
        match self {
            Self::Plain => Divisor::ONE,
            Self::Divided => Divisor::new(n),
        }
    }

    /// The statement of `shares`, which are in this form.
    pub fn statement(self, shares: Shares) -> Statement {
        match self {
            Self::Plain => Statement::Shares(shares),
            Self::Divided => Statement::Divided(shares),
        }
    }
}

impl Statement {
    /// Its shares and their form, if it has any.
    pub fn shares(&self) -> Option<(&Shares, ShareForm)> {
        match self {
            Self::Shares(shares) => Some((shares, ShareForm::Plain)),
            Self::Divided(shares) => Some((shares, ShareForm::Divided)),
            _ => None,
        }
    }

    /// Whether it is no longer than an honest guardian's can be. No signature counts on one that
    /// is, or a liar could pad a lie until its proof fits in no frame.
    pub(crate) fn is_within_limits(&self) -> bool {
        match self {
            Self::Accepted(_) | Self::Refused(_) | Self::Deposited(_) | Self::Open(_) => true,
            Self::Shares(shares) | Self::Divided(shares) => shares.shares.len() <= OUTPUTS_MAX,
            Self::Checked(reading) => reading.items.len() <= READ_ITEMS_MAX,
            Self::Recalled(reading) => reading.items.len() <= READ_ITEMS_MAX,
            Self::Listed(listing) => listing.reading.items.len() <= PAGE_NOTICES,
            Self::Found(reading) => {
                let mut records = reading.items.iter().filter_map(|(_, record)| record.as_ref());
                reading.items.len() <= READ_ITEMS_MAX
                    && records.all(|record| record.denominations.len() <= OUTPUTS_MAX)
            }
        }
    }

    pub(crate) fn leaf(&self) -> Digest {
        hash(LEAF_DOMAIN, self)
    }

    pub(crate) fn leaves(statements: &[Self]) -> Vec<Digest> {
        hash_each(statements.iter().map(|it| (LEAF_DOMAIN, it)))
    }
}

impl Conflict {
    /// The number by which documents and other programs know it.
    pub fn code(self) -> u16 {
        self as u16
    }
}

impl std::fmt::Display for Position {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
