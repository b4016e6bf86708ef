//! Takes a reversed credit out of its member's account, also if they have paid from that since.
//!
//! The account may then hold other money, so a guess would cost more. A reversal's own credit may be yet
//! to come, even in its file. To undo an equal one whole comes to the same, but a part is taken only on
//! the keeper's word.

use harbormint_bank::{
    orders::{Decision, Item, Outcome},
    sighting::Sighting,
};
use harbormint_protocol::{Account, Address, Amount};
use harbormint_reserve::{
    Adjustment,
    Direction::{Credit, Debit},
    Movement,
};
use rusqlite::Result;

use super::{
    from_json,
    incoming::Arrival,
    refused,
    reversals::{Candidate, REVERSED, outcome},
};
use crate::book::Book;

impl Book {
    /// Undoes `credit` for the certain reversal `item`, if its member's account covers it, and says so.
    pub(super) fn undo_spent(
        &mut self,
        item: &str,
        arrival: &Arrival,
        credit: &Candidate,
    ) -> Result<Option<String>> {
        let template = self.item_for(&credit.item, arrival, true, REVERSED.into())?;
        if !self.is_last_like(&arrival.sighting, credit)?
            || !self.undo_with(credit, template, credit.sighting.amount)?
        {
            return Ok(None);
        }
        self.close_reversal(item)?;
        Ok(Some(outcome(credit.holder.map(|it| it.0), true)))
    }

    /// Takes the keeper's word that the open reversal `item` undoes a credit of `member`.
    ///
    /// It stays open for what their account cannot cover.
    pub(super) fn assign_reversal(&mut self, item: &Item, member: Account) -> Result<Outcome> {
        let query = "SELECT sighting FROM bank_reversals WHERE item = ?";
        let Some(mut open) = self.tables.read(query, [&item.id], from_json::<Sighting>)? else {
            return Ok(refused("it is a debit, and no reversal that waits for its credit"));
        };
        let taken = self.tables.balance(member)?.min(open.amount);
        for credit in self.credits_like(&open)? {
            let template = Item { id: credit.item.clone(), is_credit: true, ..item.clone() };
            if credit.holder.is_none_or(|it| it.0 != member)
                || !self.undo_with(&credit, template, taken)?
            {
                continue;
            }
            if taken == open.amount {
                self.close_reversal(&item.id)?;
                self.decide(&item.id, Some(Decision::Assign(member)))?;
            } else {
                (open.amount, open.member) = (Amount(open.amount.0 - taken.0), Some(member));
                self.open_reversal(&item.id, &open, true)?;
                let (member, rest) = (Address(member), open.amount.shown_in(self.unit().as_ref()));
                let reason =
                    format!("it reverses a credit of {member}, of which {rest} is not taken back");
                self.put_item(&Item { reason, ..item.clone() })?;
            }
            return Ok(Outcome::Done);
        }
        Ok(refused("that member has had no such credit, or has paid all out of their account"))
    }

    /// Takes `credit` off the books, and `amount` from its member. Returns whether it could.
    fn undo_with(&mut self, credit: &Candidate, template: Item, amount: Amount) -> Result<bool> {
        if amount == Amount::ZERO || !self.debit_holder(credit, amount)? {
            return Ok(false);
        }
        self.put_item(&self.reversed_item(credit, template)?)?;
        self.decide(&credit.item, Some(Decision::Dismiss)).map(|()| true)
    }

    /// Whether the member who has got `credit` has paid from their account since.
    pub(super) fn has_paid_since(&self, credit: &Candidate) -> Result<bool> {
        let Some(made) = self.adjustment_of(credit)? else { return Ok(false) };
        let line = self.tables.number(made.id(&self.identity.public()).0)?;
        Ok(self.tables.last_transfer(made.account)? >= line)
    }

    /// Debits `amount` under the reference of `credit`, so that the journal shows it for what it is.
    pub(super) fn debit_holder(&mut self, credit: &Candidate, amount: Amount) -> Result<bool> {
        let Some(made) = self.adjustment_of(credit)? else { return Ok(false) };
        let may = self.tables.number(made.id(&self.identity.public()).0)?.is_some()
            && self.tables.balance(made.account)? >= amount
            && self.tables.adjustments_with(made.reference)?.len() == 1
            && !self.is_mint(made.account);
        if may {
            self.make(&Movement::Adjustment(Adjustment { direction: Debit, amount, ..made }))?;
        }
        Ok(may)
    }

    fn adjustment_of(&self, credit: &Candidate) -> Result<Option<Adjustment>> {
        let Candidate { holder, sighting, item, .. } = credit;
        holder
            .map(|(to, cause)| self.adjustment(Credit, to, sighting.amount, (cause, item)))
            .transpose()
    }

    /// A later credit that was dismissed or undone may be the one that `reversal` means.
    fn is_last_like(&self, reversal: &Sighting, credit: &Candidate) -> Result<bool> {
        for (other, item) in self.credits_near(reversal)? {
            let is_as_like = reversal.likeness(&other) >= Some(credit.likeness);
            if is_as_like && self.listed_repeat(&item)?.is_none() {
                return Ok(item == credit.item);
            }
        }
        Ok(false)
    }
}
