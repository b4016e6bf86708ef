//! The list of what matched nobody, and the keeper's decisions about it.

use harbormint_bank::{
    Party, Transfer,
    orders::{Decision, Item, Outcome},
};
use harbormint_protocol::Amount;
use harbormint_reserve::Direction::{Credit, Debit};
use rusqlite::Result;

use super::{credits::NO_MEMBER, from_json, incoming::Arrival, json, refused};
use crate::book::Book;

/// Transfers after which an answer takes no more items.
const ANSWER_TRANSFERS: usize = 1000;

impl Book {
    pub(super) fn item_for(
        &self,
        id: &str,
        arrival: &Arrival,
        is_credit: bool,
        reason: String,
    ) -> Result<Item> {
        let query = "SELECT coalesce(max(rowid), 0) FROM bank_payouts";
        Ok(Item {
            id: id.into(),
            date: arrival.entry.date.clone(),
            is_credit,
            transfer: arrival.transfer.clone(),
            reason,
            shown: arrival.entry.shown.clone(),
            may_repeat: Some(arrival.doubt.is_some()),
            payouts_before: self.tables.read(query, (), |row| row.get(0))?,
        })
    }

    pub(super) fn list(&mut self, item: &Item) -> Result<()> {
        if item.is_credit {
            let account = self.suspense_account(&item.id);
            self.post(Credit, account, item.transfer.amount, ("entry", &item.id))?;
        }
        if item.reason == NO_MEMBER {
            self.await_member(item)?;
        }
        self.put_item(item)
    }

    /// Keeps any decision about it.
    pub(super) fn put_item(&self, item: &Item) -> Result<()> {
        let insert = "INSERT INTO bank_unmatched VALUES (?1, ?2, ?3, NULL)
                      ON CONFLICT (id) DO UPDATE SET item = ?3";
        self.tables.write(insert, (&item.id, item.is_credit, json(item)))
    }

    /// Gives the sum `id` the transfers that a later file shows in it.
    pub(super) fn add_shown(&self, id: &str, shown: &[Transfer]) -> Result<()> {
        if shown.is_empty() {
            return Ok(());
        }
        let item = self.item(id)?.filter(|it| it.shown.len() < shown.len());
        item.map_or(Ok(()), |it| self.put_item(&Item { shown: shown.into(), ..it }))
    }

    pub(super) fn item(&self, id: &str) -> Result<Option<Item>> {
        self.tables.read("SELECT item FROM bank_unmatched WHERE id = ?", [id], from_json)
    }

    /// The oldest items that wait for a decision.
    pub(super) fn undecided(&self) -> Result<Vec<Item>> {
        let query = "SELECT item FROM bank_unmatched WHERE decision IS NULL ORDER BY rowid";
        let mut query = self.tables.0.prepare_cached(query)?;
        let (mut rows, mut items, mut size) =
            (query.query_map((), from_json::<Item>)?, Vec::new(), 0);
        while size < ANSWER_TRANSFERS
            && let Some(item) = rows.next().transpose()?
        {
            size += item.shown.len().max(1);
            items.push(item);
        }
        Ok(items)
    }

    /// `None` for an item that was never listed.
    pub(super) fn decision(&self, id: &str) -> Result<Option<Option<Decision>>> {
        let query = "SELECT coalesce(decision, 'null') FROM bank_unmatched WHERE id = ?";
        self.tables.read(query, [id], from_json)
    }

    /// Moves no money.
    pub(super) fn decide(&self, id: &str, decision: Option<Decision>) -> Result<()> {
        let update = "UPDATE bank_unmatched SET decision = ? WHERE id = ?";
        self.tables.write(update, (decision.as_ref().map(json), id))
    }

    pub(super) fn settle(&mut self, id: &str, decision: Decision) -> Result<Outcome> {
        let Some(item) = self.item(id)? else {
            return Ok(refused("`harbormint reserve unmatched` lists no such id"));
        };
        match (self.decision(id)?.flatten(), decision) {
            (Some(made), _) if made == decision => return Ok(Outcome::Done),
            (Some(Decision::Booked), Decision::Dismiss) => return Ok(Outcome::Done),
            (Some(_), _) => return Ok(refused("it has been settled in another way")),
            (None, _) => {}
        }
        let (account, amount) = (self.suspense_account(id), item.transfer.amount);
        let held = self.tables.balance(account)?.min(amount);
        match decision {
            Decision::Dismiss => self.post(Debit, account, held, ("settled", id))?,
            Decision::Assign(member) if !item.is_credit => {
                return self.assign_reversal(&item, member);
            }
            _ if held < amount || held == Amount::ZERO => {
                return Ok(refused("it is a debit, or its money is gone"));
            }
            Decision::Booked => return Ok(refused("it is no debit")),
            Decision::Assign(member) => {
                self.post(Debit, account, amount, ("settled", id))?;
                self.post(Credit, member, amount, ("settled", id))?;
            }
            Decision::SendBack => {
                let Ok(payer) = Party::new(&item.transfer.iban, &item.transfer.name) else {
                    return Ok(refused("the bank has not told the payer's name and IBAN"));
                };
                if let Some(objection) = self.objection_to(&payer)? {
                    return Ok(Outcome::Refused(objection));
                }
            }
        }
        if item.is_credit && decision != Decision::Dismiss {
            self.close_reversal(id)?;
        }
        self.decide(id, Some(decision)).map(|()| Outcome::Done)
    }
}
