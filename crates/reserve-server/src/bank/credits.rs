//! Money that has come in. A member gets only what is fully understood, and the keeper sees the rest.

use harbormint_bank::Reversal;
use harbormint_protocol::Account;
use harbormint_reserve::Direction::Credit;
use rusqlite::Result;

use super::{
    incoming::{Arrival, Fate},
    payouts::{Event, State, total},
    reversals::{Meeting, REVERSED},
};
use crate::book::Book;

pub(super) const NO_MEMBER: &str = "it has no member's reference";
const CAME_BACK: &str = "it is a transfer of the reserve's that came back";

impl Book {
    pub(super) fn credit(&mut self, item: &str, arrival: &Arrival) -> Result<Fate> {
        self.note_returned(arrival)?;
        let is_reversed = match self.meet_reversal(item, arrival)? {
            Meeting::Cancelled => return Ok(Fate::Reversed),
            meeting => meeting == Meeting::Perhaps,
        };
        if arrival.entry.reversal == Some(Reversal::Unproved) && arrival.payouts.is_empty() {
            self.open_reversal(item, &arrival.sighting, false)?;
        }
        Ok(match self.verdict(arrival, is_reversed)? {
            Ok(member) => {
                self.post(Credit, member, arrival.transfer.amount, ("entry", item))?;
                Fate::Credited
            }
            Err(reason) => Fate::Listed(reason),
        })
    }

    /// The one rule: whom to credit, or every reason to list the transfer.
    fn verdict(&self, arrival: &Arrival, is_reversed: bool) -> Result<Result<Account, String>> {
        let Arrival { entry, transfer, members, payouts, sighting, doubt, .. } = arrival;
        // A payout that came back goes to the member's own account, or it would be paid out again.
        let objection = match (&payouts[..], members.len()) {
            ([], _) if arrival.is_undoing() => Some(
                "it reverses or returns an earlier entry, which is no payout that the reserve knows",
            ),
            // What has kept the entry in one piece is the reason.
            ([], 0) if entry.misfit.is_some() && entry.is_lump_sum() => None,
            ([], 0) => Some(NO_MEMBER),
            ([], 1) => None,
            ([], _) => Some("it has the references of several members"),
            ([_], _) if sighting.member.is_none() => Some(CAME_BACK),
            ([payout], _)
                if self.payout(&payout.id)?.is_some_and(|it| it.1 == State::Cancelled) =>
            {
                Some("it brings back a payout that was cancelled, and so refunded before")
            }
            ([payout], _) if payout.amount != transfer.amount => {
                Some("it brings back a payout, but has another amount")
            }
            ([payout], _) => {
                let credits = self.credits_like(sighting)?;
                let is_refunded = credits.iter().any(|it| it.sighting.names(&payout.id));
                is_refunded.then_some("it brings back a payout that has come back before")
            }
            _ => Some("it brings back several payouts as one sum"),
        };
        let reasons = [is_reversed.then_some(REVERSED), *doubt, entry.misfit.as_deref(), objection];
        let reasons = Vec::from_iter(reasons.into_iter().flatten());
        Ok(sighting.member.filter(|_| reasons.is_empty()).ok_or_else(|| reasons.join("; ")))
    }

    /// Notes payouts that come back before their debit was seen. To cancel them would refund them twice.
    pub(super) fn note_returned(&self, arrival: &Arrival) -> Result<()> {
        // Anybody can write a payout's id on a transfer of one cent.
        if arrival.is_undoing() || total(&arrival.payouts) == arrival.transfer.amount.0.into() {
            for payout in &arrival.payouts {
                self.advance(&payout.id, Event::Return)?;
            }
        }
        Ok(())
    }
}
