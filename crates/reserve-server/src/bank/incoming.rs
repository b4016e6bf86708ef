//! Enters each of the bank's entries once. Whatever is in doubt is listed for the keeper, and not credited.

use harbormint_bank::{
    Entry, Party, Transfer,
    orders::{Decision, Item, Outcome, Tally},
    reference,
    sighting::Sighting,
};
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::Direction::{Credit, Debit};
use rusqlite::Result;

use super::{from_json, json, refused};
use crate::book::Book;

const NO_MEMBER: &str = "it has no member's reference";
const UNNAMED: &str = "the bank gave it no reference of its own, so it may repeat another entry";
const REUSED: &str = "an entry with another date or amount has the same bank reference";
const HIDDEN: &str = "an entry with the same bank reference did not show this transfer";
const LOOK_ALIKE: &str = "another file had a transfer like it, under another bank reference";

impl Book {
    pub(super) fn import(&mut self, account: &Party, entries: Vec<Entry>) -> Result<Outcome> {
        let sum = |it: &Entry| it.transfers.iter().map(|it| u128::from(it.amount.0)).sum::<u128>();
        if entries.iter().any(|it| sum(it) != u128::from(it.amount.0)) {
            return Ok(refused("an entry's transfers do not add up to it"));
        }
        if !self.has_room_for(entries.iter().map(sum).sum())? {
            return Ok(refused("the reserve cannot hold that much"));
        }
        // A known transfer that this report shows too is not what a new one repeats. So those go first.
        let (mut known, mut new) = (Vec::new(), Vec::new());
        for entry in &entries {
            let id = self.secret_hash("entry", &(&account.iban, entry.is_credit, &entry.reference));
            let query = "SELECT 1 FROM bank_entries WHERE id = ?";
            let is_known = self.tables.0.prepare_cached(query)?.exists([id])?;
            if is_known { &mut known } else { &mut new }.push((id, entry));
        }
        let mut tally = Tally::default();
        for (id, entry) in known.into_iter().chain(new) {
            self.enter(id, entry, entry.is_unnamed.then_some(UNNAMED), &mut tally)?;
        }
        Ok(Outcome::Imported(tally))
    }

    fn enter(
        &mut self,
        id: [u8; 32],
        entry: &Entry,
        doubt: Option<&'static str>,
        tally: &mut Tally,
    ) -> Result<()> {
        let amount = entry.amount.0.cast_signed() * if entry.is_credit { 1 } else { -1 };
        let query = "SELECT date, amount, lump_sum FROM bank_entries WHERE id = ?";
        let known: Option<(String, i64, Option<String>)> =
            self.tables.read(query, [id], |row| row.try_into())?;
        if let Some((known_date, known_amount, lump_sum)) = known {
            if (&known_date, known_amount) != (&entry.date, amount) {
                let id = self.secret_hash("reused", &(id, &entry.date, amount));
                return self.enter(id, entry, Some(REUSED), tally);
            }
            // Its transfers take the place of a lump sum, unless the keeper has decided about that.
            let is_replaced = match lump_sum.filter(|_| !entry.is_lump_sum()) {
                Some(item) if self.decision(&item)? == Some(None) => {
                    self.forget_sighting(&item)?;
                    matches!(self.settle(&item, Decision::Dismiss)?, Outcome::Done)
                }
                _ => false,
            };
            if !is_replaced {
                let transfers = self.unseen(id, entry)?;
                tally.known += (entry.transfers.len() - transfers.len()) as u64;
                if transfers.is_empty() {
                    return Ok(());
                }
                let id = self.secret_hash("hidden", &(id, &transfers));
                let amount = Amount(transfers.iter().map(|it| it.amount.0).sum());
                let rest = Entry { amount, transfers, ..entry.clone() };
                return self.enter(id, &rest, Some(HIDDEN), tally);
            }
        }
        let mut lump_sum = None;
        for (index, transfer) in (0u32..).zip(&entry.transfers) {
            let digest = self.secret_hash("item", &(id, entry.is_lump_sum(), index));
            let item = long_code(digest);
            let reason = match entry.is_credit {
                true => self.credit(id, &item, entry, transfer, doubt)?,
                false => self.note_booked(transfer)?,
            };
            match reason {
                None if entry.is_credit => tally.credited += 1,
                None => tally.paid += 1,
                Some(reason) => {
                    tally.unmatched += 1;
                    lump_sum = entry.is_lump_sum().then(|| item.clone());
                    let (date, transfer) = (entry.date.clone(), transfer.clone());
                    let (is_credit, reason) = (entry.is_credit, reason.into());
                    self.list(&Item { id: item, date, is_credit, transfer, reason })?;
                }
            }
        }
        let insert = "REPLACE INTO bank_entries VALUES (?, ?, ?, ?)";
        self.tables.write(insert, (id, &entry.date, amount, lump_sum))
    }

    /// The credits in `entry` that its bank reference, whose hash is `id`, has not stood for yet.
    fn unseen(&self, id: [u8; 32], entry: &Entry) -> Result<Vec<Transfer>> {
        if !entry.is_credit {
            return Ok(Vec::new());
        }
        let sight = |it| Ok(Sighting::new(entry, it, self.owner(it)?.ok()));
        let sightings = entry.transfers.iter().map(sight).collect::<Result<Vec<_>>>()?;
        let are_known = self.recognize(id, entry, &sightings)?;
        let transfers = entry.transfers.iter().zip(are_known);
        Ok(transfers.filter(|(_, is_known)| !is_known).map(|(it, _)| it.clone()).collect())
    }

    /// Credits the member whom `transfer` is for, or returns why not.
    fn credit(
        &mut self,
        id: [u8; 32],
        item: &str,
        entry: &Entry,
        transfer: &Transfer,
        doubt: Option<&'static str>,
    ) -> Result<Option<&'static str>> {
        self.note_returned(transfer)?;
        let owner = self.owner(transfer)?;
        // One that is listed is recorded too, since the keeper may assign it.
        let sighting = Sighting::new(entry, transfer, owner.ok());
        let is_look_alike = self.has_look_alike(entry, &sighting)?;
        self.record_sighting(id, item, entry, &sighting)?;
        match doubt.or(is_look_alike.then_some(LOOK_ALIKE)).map_or(owner, Err) {
            Ok(member) => {
                self.post(Credit, member, transfer.amount, ("entry", item)).map(|()| None)
            }
            Err(reason) => Ok(Some(reason)),
        }
    }

    fn owner(&self, transfer: &Transfer) -> Result<Result<Account, &'static str>> {
        // A payout that came back goes to the member's own account, or it would be paid out again.
        if let Some((payout, state)) = self.payout_named_in(transfer)? {
            let member = self.member_behind(payout.source)?.filter(|_| state != "cancelled");
            return Ok(member.ok_or("it is a transfer of the reserve's that came back"));
        }
        let references = reference::find(&transfer.text);
        let members = references.iter().filter_map(|it| self.member_with(it).transpose());
        Ok(match members.collect::<Result<Vec<_>>>()?[..] {
            [member] => Ok(member),
            [] => Err(NO_MEMBER),
            _ => Err("it has the references of several members"),
        })
    }

    fn list(&mut self, item: &Item) -> Result<()> {
        if item.is_credit {
            let account = self.suspense_account(&item.id);
            self.post(Credit, account, item.transfer.amount, ("entry", &item.id))?;
        }
        if item.reason == NO_MEMBER {
            self.await_member(item)?;
        }
        let insert = "INSERT OR IGNORE INTO bank_unmatched VALUES (?, ?, ?, NULL)";
        self.tables.write(insert, (&item.id, item.is_credit, json(item)))
    }

    /// `None` for an item that was never listed.
    fn decision(&self, item: &str) -> Result<Option<Option<String>>> {
        let query = "SELECT decision FROM bank_unmatched WHERE id = ?";
        self.tables.read(query, [item], |row| row.get(0))
    }

    pub(super) fn settle(&mut self, id: &str, decision: Decision) -> Result<Outcome> {
        let query = "SELECT item FROM bank_unmatched WHERE id = ?";
        let Some(item) = self.tables.read(query, [id], from_json::<Item>)? else {
            return Ok(refused("`harbormint reserve unmatched` lists no such id"));
        };
        match self.decision(id)?.flatten() {
            Some(made) if made == json(&decision) => return Ok(Outcome::Done),
            Some(_) => return Ok(refused("it has been settled in another way")),
            None => {}
        }
        let (account, Transfer { amount, iban, name, .. }) =
            (self.suspense_account(id), item.transfer);
        let held = self.tables.balance(account)?.min(amount);
        match decision {
            Decision::Dismiss if held == Amount::ZERO => {}
            Decision::Dismiss => self.post(Debit, account, held, ("settled", id))?,
            _ if held < amount => return Ok(refused("it is a debit, or its money is gone")),
            Decision::Assign(member) => {
                self.post(Debit, account, amount, ("settled", id))?;
                self.post(Credit, member, amount, ("settled", id))?;
            }
            Decision::SendBack if Party::new(&iban, &name).is_err() => {
                return Ok(refused("the bank has not told the payer's name and IBAN"));
            }
            Decision::SendBack => {}
        }
        let update = "UPDATE bank_unmatched SET decision = ? WHERE id = ?";
        self.tables.write(update, (json(&decision), id)).map(|()| Outcome::Done)
    }
}

/// A name that no two of billions share.
pub(super) fn long_code(mut digest: [u8; 32]) -> String {
    let first = reference::code(digest);
    digest.reverse();
    first + &reference::code(digest)
}
