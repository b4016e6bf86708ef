//! Holds a statement's entries against its own balances, and tells which closing balance is the latest.

use std::mem::take;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{
    Entry, Reversal,
    currency::Scale,
    xml::{self, Element},
};

/// Statements of one day that are compared with each other.
const DAY_CLOSINGS_MAX: usize = 1000;

/// What the bank held at the end of a statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Closing {
    /// As `2027-01-31`.
    pub date: String,
    /// In the mint's smallest unit.
    pub amount: i64,
    opening: Option<i64>,
    sequence: Option<u64>,
    /// How many entries its statement has, and the references of the first and the last.
    #[serde(default)]
    entries: (usize, Vec<String>),
    /// The day of the last entry that it includes, or of its opening balance if that is later.
    #[serde(skip)]
    #[borsh(skip)]
    unchanged_since: Option<String>,
}

impl Closing {
    /// A statement that is drawn before its period has ended may have the period's last day as its date.
    /// Money can still move until then, so such a balance counts as of its last entry.
    pub fn drawn_by(mut self, today: &str) -> Self {
        if let Some(day) = self.unchanged_since.take_if(|_| *self.date > *today) {
            self.date = day.min(self.date);
        }
        self
    }

    /// The one that the bank has drawn last. Where nothing tells, it is the last of `all`.
    pub fn latest(mut all: Vec<Self>) -> Option<Self> {
        let day = all.iter().map(|it| it.date.clone()).max()?;
        all.retain(|it| it.date == day);
        all.drain(..all.len().saturating_sub(DAY_CLOSINGS_MAX));
        let is_last = |it: &Self| !all.iter().any(|other| other.follows(it) && !it.follows(other));
        all.iter().max_by_key(|it| (is_last(it), it.sequence)).cloned()
    }

    /// A statement that is downloaded twice in a day has the same oldest entry, and has grown.
    fn follows(&self, other: &Self) -> bool {
        let ((count, ends), (other_count, other_ends)) = (&self.entries, &other.entries);
        if self.opening == other.opening && ends.iter().any(|it| other_ends.contains(it)) {
            count > other_count
        } else {
            self.opening == Some(other.amount)
        }
    }
}

/// The booked balances of one statement, while it is read.
#[derive(Default)]
pub(crate) struct Balances {
    /// The bank's number for the statement.
    pub sequence: Option<u64>,
    opening: Option<(String, i64)>,
    closing: Option<(String, i64)>,
    current: Balance,
}

#[derive(Default)]
struct Balance {
    kind: String,
    date: String,
    amount: Option<u64>,
    is_credit: Option<bool>,
}

impl Balances {
    /// `path` is what follows `Bal`.
    pub fn visit(&mut self, path: &str, element: &Element, scale: &Scale) -> Result<(), String> {
        match path {
            "/Tp/CdOrPrtry/Cd" => self.current.kind = element.text.into(),
            "/Amt" => self.current.amount = Some(scale.read(element)?),
            "/CdtDbtInd" => self.current.is_credit = xml::is_credit(element.text),
            "/Dt/Dt" | "/Dt/DtTm" => self.current.date = xml::day(element.text)?,
            "" => self.end_balance()?,
            _ => {}
        }
        Ok(())
    }

    fn end_balance(&mut self) -> Result<(), String> {
        let Balance { kind, date, amount, is_credit } = take(&mut self.current);
        let lacks = "a balance lacks its amount or its direction";
        let (amount, is_credit) = amount.zip(is_credit).ok_or(lacks)?;
        let amount = amount.cast_signed() * if is_credit { 1 } else { -1 };
        match kind.as_str() {
            "OPBD" | "PRCD" if self.opening.as_ref().is_none_or(|it| date < it.0) => {
                self.opening = Some((date, amount));
            }
            "CLBD" if self.closing.as_ref().is_none_or(|it| it.0 <= date) => {
                self.closing = Some((date, amount));
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails unless the `entries` lead from the opening balance to the closing one. It notes which
    /// of them that includes, and which way their reversals have moved money.
    ///
    /// With `is_page`, the balances may be those of the whole statement, and then prove nothing.
    pub fn check(
        self,
        entries: &mut [(Entry, u64)],
        is_page: bool,
        scale: &Scale,
    ) -> Result<Option<Closing>, String> {
        let Some((date, closing)) = self.closing else { return Ok(None) };
        entries.iter_mut().for_each(|(it, _)| it.is_in_balance = true);
        if let Some((_, opening)) = self.opening {
            let change = i128::from(closing) - i128::from(opening);
            let sum = |entries: &[(Entry, u64)], way| -> i128 {
                let signed = |(entry, amount): &(Entry, u64)| {
                    let is_turned = entry.reversal.is_some() && way == Reversal::Opposite;
                    i128::from(*amount) * if entry.is_credit == is_turned { -1 } else { 1 }
                };
                entries.iter().filter(|(it, _)| it.is_in_balance).map(signed).sum()
            };
            let fits = |entries: &[_]| {
                [Reversal::AsWritten, Reversal::Opposite].map(|way| sum(entries, way) == change)
            };
            let shown = sum(entries, Reversal::AsWritten);
            if fits(entries) == [false; 2] {
                // Banks differ in whether a balance includes the entries that they have dated ahead.
                entries.iter_mut().for_each(|(it, _)| it.is_in_balance = it.date <= date);
            }
            let way = match fits(entries) {
                [true, true] => Reversal::Unproved,
                [false, false] if is_page => Reversal::Unproved,
                [true, false] => Reversal::AsWritten,
                [false, true] => Reversal::Opposite,
                [false, false] => {
                    return Err(format!(
                        "the entries of the statement of {date} add up to {}, but its balances \
                         differ by {}: download it again, with all its entries, or see \
                         \"Money in\" in docs/bank.md if it is one page of several",
                        scale.show(shown),
                        scale.show(change)
                    ));
                }
            };
            for (entry, _) in entries.iter_mut().filter(|(it, _)| it.is_in_balance) {
                entry.reversal = entry.reversal.and(Some(way));
            }
        }
        let (opened, opening) = self.opening.map(|(day, it)| (day, scale.floor(it))).unzip();
        let last = entries.iter().filter(|(it, _)| it.is_in_balance).map(|(it, _)| &it.date).max();
        let unchanged_since = last.cloned().max(opened).filter(|it| !it.is_empty());
        let (amount, sequence) = (scale.floor(closing), self.sequence);
        let ends = entries.first().into_iter().chain(entries.last());
        let entries = (entries.len(), ends.map(|(it, _)| it.reference.clone()).collect());
        Ok(Some(Closing { date, amount, opening, sequence, entries, unchanged_since }))
    }
}
