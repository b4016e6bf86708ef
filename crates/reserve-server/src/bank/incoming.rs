//! Enters each of the bank's entries once. Whatever is in doubt is listed for the keeper, and not credited.

use harbormint_bank::{
    Entry, Party, Transfer,
    orders::{Decision, Item, Outcome, Tally},
    reference,
};
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::Direction::{Credit, Debit};
use rusqlite::Result;

use super::{from_json, json, refused};
use crate::book::Book;

const UNNAMED: &str = "the bank gave it no reference of its own, so it may repeat another entry";
const REUSED: &str = "an entry with another date or amount has the same bank reference";
const HIDDEN: &str = "an entry with the same bank reference did not show this member's transfer";
const LOOK_ALIKE: &str = "the other kind of file had the same member, day and amount";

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
            let id = self.secret_hash("entry", &(&account.iban, entry.is_credit, &entry.reference));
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
                    matches!(self.settle(&item, Decision::Dismiss)?, Outcome::Done)
                }
                _ => false,
            };
            if !is_replaced {
                let transfers = self.unseen(entry)?;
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
                true => self.credit(&item, entry, transfer, doubt)?,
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

    /// The members' transfers in `entry` that no file has had yet.
    fn unseen(&self, entry: &Entry) -> Result<Vec<Transfer>> {
        let mut unseen = Vec::new();
        for transfer in entry.transfers.iter().filter(|_| entry.is_credit) {
            if let Ok(member) = self.owner(transfer)?
                && !self.has_seen(member, entry, transfer, false)?
                && !self.has_seen(member, entry, transfer, true)?
            {
                unseen.push(transfer.clone());
            }
        }
        Ok(unseen)
    }

    /// Credits the member whom `transfer` is for, or returns why not.
    fn credit(
        &mut self,
        item: &str,
        entry: &Entry,
        transfer: &Transfer,
        doubt: Option<&'static str>,
    ) -> Result<Option<&'static str>> {
        self.note_returned(transfer)?;
        let member = match self.owner(transfer)? {
            Ok(member) => member,
            Err(reason) => return Ok(doubt.or(Some(reason))),
        };
        // Some banks name a transfer differently in their statements and in their notifications.
        // One that is listed gets its row too, since the keeper may assign it.
        let insert = "INSERT OR IGNORE INTO bank_credits VALUES (?, ?, ?, ?)";
        let row = (member.0, &entry.date, transfer.amount.0, entry.is_notification);
        self.tables.write(insert, row)?;
        let is_look_alike = self.has_seen(member, entry, transfer, !entry.is_notification)?;
        if let Some(reason) = doubt.or(is_look_alike.then_some(LOOK_ALIKE)) {
            return Ok(Some(reason));
        }
        self.post(Credit, member, transfer.amount, ("entry", item)).map(|()| None)
    }

    /// Whether that kind of file has had a transfer for `member` with the same day and amount.
    fn has_seen(
        &self,
        member: Account,
        entry: &Entry,
        transfer: &Transfer,
        is_notification: bool,
    ) -> Result<bool> {
        let query = "SELECT 1 FROM bank_credits
                     WHERE member = ? AND date = ? AND amount = ? AND is_notification = ?";
        let row = (member.0, &entry.date, transfer.amount.0, is_notification);
        self.tables.0.prepare_cached(query)?.exists(row)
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
            [] => Err("it has no member's reference"),
            _ => Err("it has the references of several members"),
        })
    }

    fn list(&mut self, item: &Item) -> Result<()> {
        if item.is_credit {
            let account = self.suspense_account(&item.id);
            self.post(Credit, account, item.transfer.amount, ("entry", &item.id))?;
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
