//! Enters each of the bank's entries once, however many files show it.

use harbormint_bank::{
    Entry, Party, Payout, Reversal, Transfer,
    orders::{Decision, Outcome, Tally},
    reference,
    sighting::{Likeness, Sighting},
};
use harbormint_protocol::{Account, Amount};
use rusqlite::Result;

use super::{long_code, look_alikes::LOOK_ALIKE, refused, reversals::REVERSED};
use crate::book::Book;

const UNNAMED: &str = "the bank gave it no reference of its own, so it may repeat another entry";
const REUSED: &str = "an entry with another date or amount has the same bank reference";
const HIDDEN: &str = "an entry with the same bank reference did not show this transfer";
const PART: &str = "it is part of a sum that was settled or reversed, so it may not be owed";

/// A transfer, with what the books know of it.
#[derive(Clone)]
pub(super) struct Arrival<'a> {
    pub entry: &'a Entry,
    pub transfer: &'a Transfer,
    /// The members whose references it has.
    pub members: Vec<Account>,
    /// The payouts that it makes or brings back.
    pub payouts: Vec<Payout>,
    /// Its member is the one whose money it is, if that is clear.
    pub sighting: Sighting,
    /// Why it may be a second sight of another transfer.
    pub doubt: Option<&'static str>,
    /// The sum that was entered before, if this is one of the transfers that take its place.
    pub sum: Option<Sum<'a>>,
}

/// An item that a later file has the details of.
#[derive(Clone, Copy)]
pub(super) struct Sum<'a> {
    pub item: &'a str,
    /// Whether the keeper has decided about it, and so may have settled it by hand.
    pub is_settled: bool,
}

/// What has become of a new transfer.
pub(super) enum Fate {
    Credited,
    /// A reversal has met it, so nobody gets it.
    Reversed,
    /// It has made this many payouts that were open.
    Paid(u64),
    Listed(String),
}

impl Arrival<'_> {
    /// Whether the bank says that it undoes an earlier transfer.
    pub fn is_undoing(&self) -> bool {
        self.entry.reversal.is_some() || self.transfer.is_return
    }
}

impl Book {
    pub(super) fn import(&mut self, account: &Party, entries: Vec<Entry>) -> Result<Outcome> {
        let sum = |it: &Entry| it.transfers.iter().map(|it| u128::from(it.amount.0)).sum::<u128>();
        if entries.iter().any(|it| sum(it) != u128::from(it.amount.0)) {
            return Ok(refused("an entry's transfers do not add up to it"));
        }
        if !self.has_room_for(entries.iter().map(sum).sum())? {
            return Ok(refused("the reserve cannot hold that much"));
        }
        let mut tally = Tally::default();
        for entry in &entries {
            let id = self.entry_id(account, entry.is_credit, &entry.reference);
            self.enter(account, id, entry, entry.is_unnamed.then_some(UNNAMED), &mut tally)?;
        }
        Ok(Outcome::Imported(tally))
    }

    pub(super) fn known(&self, account: &Party, references: &[(bool, String)]) -> Result<Outcome> {
        let mut query = self.tables.0.prepare_cached("SELECT 1 FROM bank_entries WHERE id = ?")?;
        let ids = references.iter().map(|(is_credit, it)| self.entry_id(account, *is_credit, it));
        ids.map(|id| query.exists([id])).collect::<Result<_>>().map(Outcome::Known)
    }

    fn entry_id(&self, account: &Party, is_credit: bool, reference: &str) -> [u8; 32] {
        self.secret_hash("entry", &(&account.iban, is_credit, reference))
    }

    /// Enters whatever of `entry` is not known under `id`, the hash of its bank reference.
    fn enter(
        &mut self,
        account: &Party,
        id: [u8; 32],
        entry: &Entry,
        doubt: Option<&'static str>,
        tally: &mut Tally,
    ) -> Result<()> {
        let arrivals = entry.transfers.iter().map(|it| self.arrival(entry, it, doubt));
        let mut arrivals = arrivals.collect::<Result<Vec<_>>>()?;
        let signed = |is_credit| entry.amount.0.cast_signed() * if is_credit { 1 } else { -1 };
        let query = "SELECT date, amount, lump_sum FROM bank_entries WHERE id = ?";
        let known: Option<(String, i64, Option<String>)> =
            self.tables.read(query, [id], |row| row.try_into())?;
        let is_credit = self.is_money_in(entry, &arrivals)?;
        let Some((date, amount, lump_sum)) = known else {
            self.note_stated(id, entry)?;
            return self.enter_new(id, entry, is_credit, arrivals, tally);
        };
        let is_proved = matches!(entry.reversal, Some(Reversal::AsWritten | Reversal::Opposite));
        let is_same_amount =
            amount == signed(is_credit) || !is_proved && amount == -signed(is_credit);
        if amount.unsigned_abs() == entry.amount.0 {
            self.note_stated(id, entry)?;
        }
        if date != entry.date || !is_same_amount {
            let id = self.secret_hash("reused", &(id, &entry.date, signed(is_credit)));
            return self.enter(account, id, entry, Some(REUSED), tally);
        }
        let is_credit = amount == signed(true);
        let lump_sum = lump_sum.filter(|_| !entry.is_lump_sum());
        if let Some(item) = &lump_sum
            && let Some(sum) = self.retire_sum(item, is_credit)?
        {
            arrivals.iter_mut().for_each(|it| it.sum = Some(sum));
            // The reversal of a sum cannot be set against its transfers.
            if self.item(item)?.is_some_and(|it| it.reason.contains(REVERSED)) {
                arrivals.iter_mut().for_each(|it| it.doubt = Some(PART));
            }
            return self.enter_new(id, entry, is_credit, arrivals, tally);
        }
        let mut transfers = Vec::new();
        let items = self.recognize(account, id, entry, is_credit, &arrivals)?;
        for (arrival, item) in arrivals.iter().zip(items) {
            match item {
                Some(item) => self.learn(&item, arrival, is_credit, tally)?,
                None => transfers.push(arrival.transfer.clone()),
            }
        }
        if transfers.is_empty() {
            return Ok(());
        }
        let told = transfers.iter();
        let told =
            told.map(|it| (it.amount, &it.name, &it.iban, &it.text, &it.ids, &it.end_to_end_id));
        let id = self.secret_hash("hidden", &(id, Vec::from_iter(told)));
        let doubt = if lump_sum.is_some() { PART } else { HIDDEN };
        let amount = Amount(transfers.iter().map(|it| it.amount.0).sum());
        self.enter(account, id, &Entry { amount, transfers, ..entry.clone() }, Some(doubt), tally)
    }

    fn enter_new(
        &mut self,
        id: [u8; 32],
        entry: &Entry,
        is_credit: bool,
        arrivals: Vec<Arrival>,
        tally: &mut Tally,
    ) -> Result<()> {
        let mut lump_sum = None;
        for (index, mut arrival) in (0u32..).zip(arrivals) {
            let item = self.item_name(id, entry, index);
            if arrival.doubt.is_none() {
                match self.tell_apart(entry, is_credit, &arrival.sighting)? {
                    Some(repeats) => self.note_overtaken(repeats)?,
                    None => arrival.doubt = Some(LOOK_ALIKE),
                }
            }
            let fate = match is_credit {
                true => self.credit(&item, &arrival)?,
                false => self.debit(&item, &arrival, tally)?,
            };
            // One that is listed is recorded too, since the keeper may assign it.
            self.record_sighting(id, &item, entry, is_credit, &arrival.sighting)?;
            let is_unclear = matches!(fate, Fate::Listed(_)) || arrival.payouts.len() > 1;
            lump_sum = (is_unclear && entry.is_lump_sum()).then(|| item.clone());
            match fate {
                Fate::Credited => tally.credited += 1,
                Fate::Reversed => tally.reversed += 1,
                Fate::Paid(0) => tally.known += 1,
                Fate::Paid(count) => tally.paid += count,
                Fate::Listed(reason) => {
                    tally.unmatched += 1;
                    self.list(&self.item_for(&item, &arrival, is_credit, reason)?)?;
                }
            }
        }
        let amount = entry.amount.0.cast_signed() * if is_credit { 1 } else { -1 };
        let insert = "REPLACE INTO bank_entries VALUES (?, ?, ?, ?)";
        self.tables.write(insert, (id, &entry.date, amount, lump_sum))
    }

    /// Takes what this file adds about the known transfer `item`.
    fn learn(
        &mut self,
        item: &str,
        arrival: &Arrival,
        is_credit: bool,
        tally: &mut Tally,
    ) -> Result<()> {
        self.add_shown(item, &arrival.entry.shown)?;
        let booked = match is_credit {
            true => self.note_returned(arrival).map(|()| 0)?,
            false => self.book_late(item, arrival)?,
        };
        tally.paid += booked;
        tally.known += u64::from(booked == 0);
        Ok(())
    }

    /// Makes way for the transfers of the sum `item`, unless the keeper has disposed of its money.
    fn retire_sum<'a>(&mut self, item: &'a str, is_credit: bool) -> Result<Option<Sum<'a>>> {
        let decision = self.decision(item)?;
        match (decision, is_credit) {
            (Some(None), true) => drop(self.settle(item, Decision::Dismiss)?),
            (_, true) | (Some(Some(Decision::Assign(_))), false) => return Ok(None),
            (_, false) => self.decide(item, Some(Decision::Booked))?,
        }
        self.close_reversal(item)?;
        self.forget_sighting(item)?;
        Ok(Some(Sum { item, is_settled: decision.flatten().is_some() }))
    }

    fn arrival<'a>(
        &mut self,
        entry: &'a Entry,
        transfer: &'a Transfer,
        doubt: Option<&'static str>,
    ) -> Result<Arrival<'a>> {
        let references = reference::find(&transfer.text);
        let members = references.iter().filter_map(|it| self.member_with(it).transpose());
        let members = members.collect::<Result<Vec<_>>>()?;
        for part in entry.shown.iter().chain([transfer]) {
            self.recall(part)?;
        }
        if !entry.is_credit && entry.reversal.is_none() && !entry.is_bare_batch() {
            let parts =
                if entry.shown.is_empty() { std::slice::from_ref(transfer) } else { &entry.shown };
            parts.iter().try_for_each(|it| self.inherit(it))?;
        }
        let mut payouts = self.payouts_named(entry, transfer)?;
        // A member who pays in may quote a payout's id beside their reference.
        if entry.is_credit && entry.reversal.is_none() && !transfer.is_return && !members.is_empty()
        {
            payouts.retain(|it| transfer.ids.contains(&it.id));
        }
        let (member, payout) = match (&payouts[..], &members[..]) {
            ([payout], _) => (self.member_behind(payout.source)?, payout.id.as_str()),
            ([], [member]) => (Some(*member), ""),
            _ => (None, ""),
        };
        let sighting = Sighting::new(entry, transfer, member, payout);
        Ok(Arrival { entry, transfer, members, payouts, sighting, doubt, sum: None })
    }

    /// Where no balances tell, a reversal that may undo a credit is taken to have done so.
    fn is_money_in(&self, entry: &Entry, arrivals: &[Arrival]) -> Result<bool> {
        match entry.reversal {
            Some(Reversal::Opposite) => return Ok(!entry.is_credit),
            Some(Reversal::Unproved) if entry.is_credit => {}
            _ => return Ok(entry.is_credit),
        }
        for arrival in arrivals.iter().filter(|it| it.payouts.is_empty()) {
            let credits = self.credits_like(&arrival.sighting)?;
            if !arrival.members.is_empty()
                || credits.iter().any(|it| it.likeness > Likeness::Amount)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn item_name(&self, id: [u8; 32], entry: &Entry, index: u32) -> String {
        long_code(self.secret_hash("item", &(id, entry.is_lump_sum(), index)))
    }
}
