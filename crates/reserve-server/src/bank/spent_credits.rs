//! Takes a reversed credit out of its member's account, also if they have paid from that since.
//!
//! The account may then hold other money, so a guess would cost more. What it cannot cover has become
//! notes or somebody else's money, and stays on the list.

use harbormint_bank::{
    orders::{Decision, Item},
    sighting::Sighting,
};
use harbormint_protocol::{Address, Amount};
use harbormint_reserve::{
    Adjustment,
    Direction::{Credit, Debit},
    Movement,
};
use rusqlite::Result;

use super::{
    incoming::Arrival,
    reversals::{Candidate, REVERSED, outcome},
};
use crate::book::Book;

impl Book {
    /// Takes as much of `credit` as its member's account holds, for the certain reversal `item`, and says so.
    pub(super) fn undo_spent(
        &mut self,
        item: &str,
        arrival: &Arrival,
        credit: &Candidate,
    ) -> Result<Option<String>> {
        let (Some((member, _)), owed) = (credit.holder, credit.sighting.amount) else {
            return Ok(None);
        };
        let taken = self.tables.balance(member)?.min(owed);
        let template = self.item_for(&credit.item, arrival, true, REVERSED.into())?;
        if !self.is_last_like(&arrival.sighting, credit)?
            || !self.undo_with(credit, template, taken)?
        {
            return Ok(None);
        }
        if taken == owed {
            return self.close_reversal(item).map(|()| Some(outcome(Some(member), true)));
        }
        let mut rest = arrival.sighting.clone();
        (rest.amount, rest.member) = (Amount(owed.0 - taken.0), Some(member));
        self.open_reversal(item, &rest, true)?;
        let (member, rest) = (Address(member), rest.amount.shown_in(self.unit().as_ref()));
        Ok(Some(format!("it reverses a credit of {member}, of which {rest} is not taken back")))
    }

    /// Takes `credit` off the books, and `amount` from its member. Returns whether it could.
    pub(super) fn undo_with(
        &mut self,
        credit: &Candidate,
        template: Item,
        amount: Amount,
    ) -> Result<bool> {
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
