//! A payout's state, the one function that changes it, and how a bank's file names a payout.

use std::collections::BTreeSet;

use harbormint_bank::{Entry, Payout, Transfer, pain};
use rusqlite::{Result, Row};

use super::{from_json, json};
use crate::{book::Book, fingerprints::rot};

/// What the bank's files have shown of a payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Exported,
    /// It has come back, and its debit is yet to be seen.
    Returned,
    Booked,
    Cancelled,
}

#[derive(Clone, Copy)]
pub(super) enum Event {
    Debit,
    Return,
    Cancel,
}

const NAMES: [(State, &str); 4] = [
    (State::Exported, "exported"),
    (State::Returned, "returned"),
    (State::Booked, "booked"),
    (State::Cancelled, "cancelled"),
];

impl State {
    /// Whether its debit is yet to be seen.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Exported | Self::Returned)
    }

    fn after(self, event: Event) -> Self {
        match (self, event) {
            (Self::Exported | Self::Returned, Event::Debit) => Self::Booked,
            (Self::Exported, Event::Return) => Self::Returned,
            (Self::Exported, Event::Cancel) => Self::Cancelled,
            _ => self,
        }
    }
}

impl Book {
    pub(super) fn add_payout(&self, payout: &Payout) -> Result<()> {
        self.keep_enrolled(payout.source)?;
        let insert = "INSERT INTO bank_payouts VALUES (?, ?, ?, ?, 'exported')";
        self.tables.write(insert, (&payout.id, &payout.batch, payout.amount.0, json(payout)))
    }

    /// The only place where a payout's state changes. It returns the state before.
    pub(super) fn advance(&self, id: &str, event: Event) -> Result<State> {
        let (_, before) = self.payout(id)?.ok_or_else(rot)?;
        let update = "UPDATE bank_payouts SET state = ?1 WHERE id = ?2 AND state != ?1";
        let name = NAMES.iter().find(|it| it.0 == before.after(event)).map(|it| it.1);
        self.tables.write(update, (name, id)).map(|()| before)
    }

    pub(super) fn payout(&self, id: &str) -> Result<Option<(Payout, State)>> {
        let query = "SELECT payout, state FROM bank_payouts WHERE id = ?";
        let found = self.tables.read(query, [id], with_state)?;
        let is_sound = |it: &(Payout, _)| Ok(it.0.id == id && self.is_sound(&it.0)?);
        found
            .as_ref()
            .map_or(Ok::<_, rusqlite::Error>(true), is_sound)?
            .then_some(found)
            .ok_or_else(rot)
    }

    /// The payouts of the export `name`, in the order of its file.
    pub(super) fn payouts_of(&self, name: &str) -> Result<Vec<(Payout, State)>> {
        let query = "SELECT payout, state FROM bank_payouts WHERE batch = ? ORDER BY rowid";
        self.tables.0.prepare_cached(query)?.query_map([name], with_state)?.collect()
    }

    /// The payouts that `transfer` of `entry` makes or brings back.
    pub(super) fn payouts_named(&self, entry: &Entry, transfer: &Transfer) -> Result<Vec<Payout>> {
        let payouts = self.payouts_fitting(entry, transfer)?;
        // Several transfers are not one payout, whatever they add up to.
        Ok(if entry.is_bare_batch() && payouts.len() == 1 { Vec::new() } else { payouts })
    }

    /// An export's id is that of its first payout, and a bank may repeat it beside any other. So
    /// the places are tried from the surest on, until the payouts in one add up to the transfer.
    fn payouts_fitting(&self, entry: &Entry, transfer: &Transfer) -> Result<Vec<Payout>> {
        let parts = || [transfer].into_iter().chain(&entry.shown);
        let sure = self.payouts_with(parts().flat_map(|it| pain::ids_in(&it.end_to_end_id)))?;
        let ids = || parts().flat_map(|it| &it.ids).flat_map(|it| pain::ids_in(it));
        let mentions = || parts().flat_map(|it| it.mentions.clone());
        let places = [
            sure.clone(),
            self.payouts_with(ids())?,
            self.payouts_with(mentions())?,
            self.payouts_with(ids().chain(mentions()))?,
        ];
        let fits = |payouts: &[Payout]| {
            let is_payees = |it: &Payout| transfer.is_with(&it.payee.iban);
            total(payouts) == transfer.amount.0.into() && payouts.iter().all(is_payees)
        };
        let is_enough = |it: &&Vec<Payout>| fits(it) && sure.iter().all(|sure| it.contains(sure));
        if let Some(payouts) = places.iter().find(is_enough).filter(|it| !it.is_empty()) {
            return Ok(payouts.clone());
        }
        let named = places.into_iter().find(|it| !it.is_empty()).unwrap_or_default();
        let file_ids = parts().map(|it| it.file_id.clone());
        let files = if named.is_empty() { self.payouts_with(file_ids)? } else { named.clone() };
        let [first] = &files[..] else { return Ok(named) };
        let file = self.payouts_of(&first.batch)?;
        if file.first().is_none_or(|(it, _)| it != first) {
            return Ok(named);
        }
        let file = file.into_iter().filter(|it| it.1 != State::Cancelled).map(|it| it.0);
        let file = Vec::from_iter(file);
        let alone = Vec::from_iter(file.chunks(1).filter(|it| fits(it)));
        Ok(match alone[..] {
            _ if fits(&file) => file.clone(),
            // Without its payee, it may be the sum of others.
            [only] if sure.is_empty() && !transfer.iban.is_empty() => only.to_vec(),
            _ => named,
        })
    }

    fn payouts_with(&self, ids: impl Iterator<Item = String>) -> Result<Vec<Payout>> {
        let ids = BTreeSet::from_iter(ids.filter(|it| !it.is_empty()));
        ids.iter().filter_map(|id| self.payout(id).transpose()).map(|it| Ok(it?.0)).collect()
    }
}

pub(super) fn total(payouts: &[Payout]) -> u128 {
    payouts.iter().map(|it| u128::from(it.amount.0)).sum()
}

fn with_state(row: &Row) -> Result<(Payout, State)> {
    let name = row.get_ref(1)?.as_str()?;
    Ok((from_json(row)?, NAMES.iter().find(|it| it.1 == name).ok_or_else(rot)?.0))
}
