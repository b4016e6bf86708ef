//! The bank behind the reserve: its files, and the keeper's orders that carry them to the reserve.
//!
//! [`camt`] reads statements into [`Entry`]s, and [`pain`] writes a [`Batch`] of transfers. The rules
//! that make each happen once are in the crate `reserve-server`, and `docs/bank.md` is the manual.
//! This crate knows no balance, and has no clock or socket.

pub mod balance;
mod booking;
pub mod camt;
pub mod currency;
pub mod orders;
pub mod pain;
pub mod reference;
pub mod sepa;
pub mod sighting;
mod xml;

use borsh::BorshSerialize;
use harbormint_protocol::Amount;
use serde::{Deserialize, Serialize};

/// An account at a bank, and its holder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Party {
    /// In capitals, without spaces.
    pub iban: String,
    /// One line of at most 70 characters.
    pub name: String,
}

/// One booking on the reserve's bank account.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Entry {
    /// The bank's name for it. Most banks keep it in every file, and give it to no other entry.
    pub reference: String,
    /// A hash of the entries of the file that shows it.
    pub file: [u8; 32],
    /// Whether the bank gave it no name of its own, so that `reference` is made from its content.
    pub is_unnamed: bool,
    /// Whether it comes from a notification (camt.054), and not a statement (camt.053).
    pub is_notification: bool,
    /// When it was booked, as `2027-01-31`.
    pub date: String,
    /// Whether it comes from a statement whose closing balance includes it.
    pub is_in_balance: bool,
    /// Whether the bank has written it as a credit.
    pub is_credit: bool,
    /// Set if it undoes an earlier entry (`RvslInd`).
    pub reversal: Option<Reversal>,
    /// How much.
    pub amount: Amount,
    /// At least one. Their amounts add up to `amount`.
    pub transfers: Vec<Transfer>,
    /// Which of its counts or sums does not fit, if any.
    pub misfit: Option<String>,
    /// If a misfit has left it with one transfer, those that the file shows.
    pub shown: Vec<Transfer>,
}

/// Which way a reversal has moved money. By ISO 20022 it is the way that it is written, but some
/// banks write the direction of the entry that it undoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub enum Reversal {
    /// The balances of its statement show that it is as written.
    AsWritten,
    /// They show the opposite.
    Opposite,
    /// No balances tell.
    Unproved,
}

/// One transfer within an [`Entry`]. What the bank does not tell is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(default)]
pub struct Transfer {
    /// How much.
    pub amount: Amount,
    /// The name of the other side.
    pub name: String,
    /// Its account.
    pub iban: String,
    /// What the payer wrote.
    pub text: String,
    /// The ids that the payer's software gave it. For a [`Payout`], one of them is its id.
    pub ids: Vec<String>,
    /// The one of `ids` that every bank on the way must pass on unchanged.
    pub end_to_end_id: String,
    /// The id of the file that ordered it.
    pub file_id: String,
    /// Whatever looks like a payout's id in its texts and other references.
    pub mentions: Vec<String>,
    /// The id that no other transfer in the world has.
    pub uetr: String,
    /// The id that the first bank gave it.
    pub transaction_id: String,
    /// The id that the reserve's bank gave it.
    pub bank_reference: String,
    /// Whether it brings an earlier transfer back.
    pub is_return: bool,
}

/// Transfers for the bank to make.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Batch {
    /// When it was first exported, as `2027-01-31T12:00:00`.
    pub created: String,
    /// The reserve's bank account.
    pub payer: Party,
    /// At least one.
    pub payouts: Vec<Payout>,
}

/// One transfer of a [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Payout {
    /// Its name in the bank's files.
    pub id: String,
    /// The keeper's name for its batch.
    pub batch: String,
    /// The account at the reserve that was debited for it.
    pub source: harbormint_protocol::Account,
    /// Who is paid.
    pub payee: Party,
    /// How much.
    pub amount: Amount,
}

/// Why nothing of a file can be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadFile(String);

/// Why a [`Party`] cannot be paid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadParty {
    #[error("that is no valid IBAN: look for a mistyped or missing character")]
    Iban,
    #[error("the account holder's name must have 1 to 70 characters")]
    Name,
    #[error("the reserve pays euros only to IBANs of the SEPA countries")]
    Country,
    #[error("the account holder's name must have a letter or a digit")]
    Script,
}

impl Party {
    /// Reads an IBAN and a name as people type or paste them.
    pub fn new(iban: &str, name: &str) -> Result<Self, BadParty> {
        let iban = letters_and_digits(iban);
        let iban = iban.strip_prefix("IBAN").unwrap_or(&iban);
        iban.parse::<iban::Iban>().map_err(|_| BadParty::Iban)?;
        let name = one_line(name);
        if !(1..=70).contains(&name.chars().count()) {
            return Err(BadParty::Name);
        }
        Ok(Self { iban: iban.into(), name })
    }
}

impl Transfer {
    /// Whether its other side can be the account `iban`.
    pub fn is_with(&self, iban: &str) -> bool {
        self.iban.is_empty()
            || iban.is_empty()
            || letters_and_digits(&self.iban) == letters_and_digits(iban)
    }
}

impl Entry {
    /// Whether it is only a sum, whose transfers the bank may list in another file.
    pub fn is_lump_sum(&self) -> bool {
        matches!(&self.transfers[..], [only] if only.text.is_empty() && only.iban.is_empty())
    }

    /// Whether it counts several transfers, and shows none.
    pub fn is_bare_batch(&self) -> bool {
        self.is_lump_sum() && self.misfit.is_some() && self.shown.is_empty()
    }

    /// How many transfers it has or shows.
    pub fn size(&self) -> usize {
        self.transfers.len().max(self.shown.len())
    }

    /// Entries are entered in this order: debits, reversals that are written as credits, and the rest.
    fn turn(&self) -> u8 {
        if self.is_credit { 1 + u8::from(self.reversal.is_none()) } else { 0 }
    }
}

fn letters_and_digits(text: &str) -> String {
    text.chars().filter(|it| it.is_alphanumeric()).map(|it| it.to_ascii_uppercase()).collect()
}

fn is_missing(id: &str) -> bool {
    ["", "NONREF", "NOTPROVIDED"].contains(&letters_and_digits(id).as_str())
}

fn cut(text: &str, characters: usize) -> String {
    one_line(text).chars().take(characters).collect()
}

/// Strangers write these texts, and they end up on the keeper's terminal and in XML.
fn one_line(text: &str) -> String {
    let is_gap = |it: char| {
        it.is_whitespace()
            || it.is_control()
            || matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' | '\u{fffe}' | '\u{ffff}')
    };
    text.split(is_gap).filter(|it| !it.is_empty()).collect::<Vec<_>>().join(" ")
}
