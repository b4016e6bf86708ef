//! Money that has left. A payout is booked whenever a debit first names it and has its amount, and other debits are listed.

use harbormint_bank::{
    Payout, Reversal,
    orders::{Decision, Item, Outcome, Tally},
};
use rusqlite::Result;

use super::{
    incoming::{Arrival, Fate},
    json,
    lost_exports::RECALLED,
    payouts::{Event, State, total},
    refused,
};
use crate::book::Book;

const PAID_TWICE: &str =
    "its payout was booked or cancelled before, so it may have been paid twice";
const OTHER_AMOUNT: &str = "it names a payout, but has another amount, so nothing is booked";
const SETTLED: &str = "it may reverse a credit, but is part of a debit that you have settled, so nothing is taken back";

impl Book {
    pub(super) fn debit(
        &mut self,
        item: &str,
        arrival: &Arrival,
        tally: &mut Tally,
    ) -> Result<Fate> {
        let Arrival { entry, transfer, members, sighting, doubt, sum, .. } = arrival;
        let payouts = &payouts_made(arrival);
        let (mut booked, mut is_again) = (0, false);
        for Payout { id, .. } in payouts {
            // A notification may show the parts of a sum under other bank references.
            let is_part = sum.is_some() || entry.is_notification && !arrival.is_undoing();
            let is_part = is_part && self.take_from_sum(id, &entry.date)?;
            match self.advance(id, Event::Debit)? {
                State::Booked if is_part => {}
                State::Booked | State::Cancelled => is_again = true,
                State::Exported | State::Returned => {
                    booked += 1;
                    if is_sum(arrival) {
                        self.note_in_sum(id, &entry.date)?;
                    }
                }
            }
        }
        let is_understood = doubt.is_none() && entry.misfit.is_none();
        let is_unproved = entry.reversal == Some(Reversal::Unproved);
        let may_undo = arrival.is_undoing() || !members.is_empty();
        let is_settled = sum.is_some_and(|it| it.is_settled);
        let reason = match &payouts[..] {
            [] if !arrival.payouts.is_empty() => OTHER_AMOUNT.into(),
            [] if may_undo && is_settled => {
                self.open_reversal(item, sighting, false)?;
                SETTLED.into()
            }
            [] if may_undo => {
                let is_certain = arrival.is_undoing() && !(is_unproved && entry.is_credit);
                self.reverse(item, arrival, is_certain && is_understood)?
            }
            [] => "it is no payout that the reserve knows".into(),
            // If the payout has come back meanwhile, this takes that money again.
            [payout] if is_again && !is_settled && !self.is_second_sight(arrival, payout)? => {
                let is_certain = !is_unproved
                    && (arrival.is_undoing() || self.has_shown(entry, sighting, payout)?);
                self.open_reversal(item, sighting, is_certain && is_understood)?;
                self.take_back(item, arrival, is_certain && is_understood)?
                    .unwrap_or(PAID_TWICE.into())
            }
            _ if is_again => PAID_TWICE.into(),
            _ if total(payouts) == transfer.amount.0.into() => return Ok(Fate::Paid(booked)),
            _ => "its payouts are booked, but have another amount".into(),
        };
        tally.paid += booked;
        let reasons = [Some(reason.as_str()), entry.misfit.as_deref(), *doubt];
        Ok(Fate::Listed(Vec::from_iter(reasons.into_iter().flatten()).join("; ")))
    }

    /// Books the open payouts that a file names in the known debit `item`, and counts them.
    pub(super) fn book_late(&self, item: &str, arrival: &Arrival) -> Result<u64> {
        let mut booked = 0;
        let payouts = payouts_made(arrival);
        for payout in &payouts {
            let is_open = self.advance(&payout.id, Event::Debit)?.is_open();
            booked += u64::from(is_open);
            if is_open && is_sum(arrival) {
                self.note_in_sum(&payout.id, &arrival.entry.date)?;
            }
        }
        if booked > 0 && total(&payouts) == arrival.transfer.amount.0.into() {
            self.decide(item, Some(Decision::Booked))?;
            self.clear_of_doubt(item)?;
        }
        Ok(booked)
    }

    /// Takes the keeper's word for which payouts the debit `id` has made.
    pub(super) fn book_by_hand(&mut self, id: &str, names: &[String]) -> Result<Outcome> {
        let Some(item) = self.item(id)?.filter(|it| !it.is_credit) else {
            return Ok(refused("`harbormint reserve unmatched` has listed no debit with that id"));
        };
        if matches!(self.decision(id)?.flatten(), Some(Decision::Assign(_))) {
            return Ok(refused("it has been settled in another way"));
        }
        let mut payouts = Vec::new();
        for name in names {
            let named = match self.payout(&name.to_uppercase())? {
                Some((_, State::Cancelled)) => {
                    return Ok(Outcome::Refused(format!("{name} was cancelled, and so refunded")));
                }
                Some(payout) => vec![payout],
                None => self.payouts_of(name)?,
            };
            if named.is_empty() {
                return Ok(Outcome::Refused(format!("{name:?} names no payout and no export")));
            }
            payouts.extend(named.into_iter().filter(|it| it.1.is_open()).map(|it| it.0));
        }
        payouts.sort_by(|a, b| a.id.cmp(&b.id));
        payouts.dedup();
        if payouts.is_empty()
            && !names.is_empty()
            && self.decision(id)? != Some(Some(Decision::Booked))
        {
            return Ok(refused(
                "other debits have made those payouts: use --none if this one repeats them",
            ));
        }
        if total(&payouts) > item.transfer.amount.0.into() {
            return Ok(refused("those payouts add up to more than that debit"));
        }
        for payout in &payouts {
            self.advance(&payout.id, Event::Debit)?;
            self.note_in_sum(&payout.id, &item.date)?;
        }
        if !payouts.is_empty() {
            self.clear_of_doubt(id)?;
        }
        self.decide(id, Some(Decision::Booked)).map(|()| Outcome::Done)
    }

    /// A debit that has made an open payout is no reversal, and repeats no other debit.
    fn clear_of_doubt(&self, id: &str) -> Result<()> {
        self.close_reversal(id)?;
        self.item(id)?.map_or(Ok(()), |it| self.put_item(&Item { may_repeat: Some(false), ..it }))
    }

    /// A debit that may have made `payout`, although it does not name it. To dismiss one says nothing of that.
    pub(super) fn debit_that_may_hide(&self, payout: &Payout) -> Result<Option<Item>> {
        let query = "SELECT rowid FROM bank_payouts WHERE id = ?";
        let number: Option<u64> = self.tables.read(query, [&payout.id], |row| row.get(0))?;
        let query = "SELECT item FROM bank_unmatched
                     WHERE NOT is_credit AND (decision IS NULL OR decision = ?) ORDER BY rowid DESC";
        let debits: Vec<Item> = self.json_rows(query, [json(&Decision::Dismiss)])?;
        Ok(debits.into_iter().find(|it| {
            let is_later = it.payouts_before.is_none() || it.payouts_before >= number;
            (is_later || payout.batch == RECALLED)
                && it.transfer.amount >= payout.amount
                && it.transfer.is_with(&payout.payee.iban)
        }))
    }

    /// Another file may yet show this payout's debit by itself.
    fn note_in_sum(&self, payout: &str, date: &str) -> Result<()> {
        self.tables.write("REPLACE INTO bank_summed VALUES (?, ?)", [payout, date])
    }

    /// Whether `payout` was booked only as part of a sum of that day, until now.
    fn take_from_sum(&self, payout: &str, date: &str) -> Result<bool> {
        let delete = "DELETE FROM bank_summed WHERE payout = ? AND date = ?";
        Ok(self.tables.0.prepare_cached(delete)?.execute([payout, date])? > 0)
    }
}

/// The payouts that this debit names and has the amount of. A fee may name a payout too.
fn payouts_made(Arrival { entry, transfer, payouts, .. }: &Arrival) -> Vec<Payout> {
    let amount = u128::from(transfer.amount.0);
    let is_shown = |payout: &&Payout| entry.shown.iter().any(|it| it.amount == payout.amount);
    let is_whole = total(payouts) == amount;
    let made = Vec::from_iter(payouts.iter().filter(|it| is_whole || is_shown(it)).cloned());
    if total(&made) <= amount { made } else { Vec::new() }
}

/// Whether this debit has more in it than one payout.
fn is_sum(Arrival { payouts, transfer, .. }: &Arrival) -> bool {
    payouts.len() > 1 || total(payouts) != transfer.amount.0.into()
}
