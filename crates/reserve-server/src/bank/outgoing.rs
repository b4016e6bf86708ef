//! Pays out what members have sent to their cash-out accounts, and what the keeper sends back.

use std::collections::BTreeSet;

use harbormint_bank::{
    Batch, Party, Payout, Transfer,
    orders::{Decision, Item, Outcome},
    pain,
};
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{
    Direction::{Credit, Debit},
    Holding,
};
use rusqlite::Result;

use super::{from_json, json, refused};
use crate::{book::Book, fingerprints::rot};

impl Book {
    pub(super) fn export(
        &mut self,
        name: &str,
        created: String,
        step: Amount,
        payer: Party,
    ) -> Result<Outcome> {
        let query = "SELECT batch FROM bank_batches WHERE name = ?";
        if let Some(batch) = self.tables.read(query, [name], from_json)? {
            let query = "SELECT 1 FROM bank_payouts WHERE batch = ? AND state != 'exported'";
            return Ok(match self.tables.0.prepare_cached(query)?.exists([name])? {
                true => refused("the bank has had the file of that name already: give a new name"),
                false => Outcome::ExportedBefore(batch),
            });
        }
        // Such a debit may be a payout that this folder has lost, and would make again.
        let query = "SELECT 1 FROM bank_unmatched WHERE decision IS NULL AND NOT is_credit";
        if self.tables.0.prepare_cached(query)?.exists(())? {
            return Ok(refused(
                "the bank has made a debit that the reserve cannot explain: see `harbormint reserve unmatched`",
            ));
        }
        let mut payouts = Vec::new();
        for (source_name, payee) in self.payees()? {
            let source = self.holding_account(&source_name);
            let balance = self.tables.balance(source)?.0;
            let amount = Amount(balance - balance % step.0.max(1));
            if amount > Amount::ZERO
                && payouts.len() < pain::PAYOUTS_MAX
                && !self.is_in_arrears(source)?
            {
                let id = self.new_payout_id(&source_name, amount)?;
                self.post(Debit, source, amount, ("payout", &id))?;
                let payout = Payout { id, batch: name.into(), source, payee, amount };
                self.add_payout(&payout)?;
                payouts.push(payout);
            }
        }
        if payouts.is_empty() {
            return Ok(Outcome::Exported(None));
        }
        let batch = Batch { created, payer, payouts };
        self.tables.write("INSERT INTO bank_batches VALUES (?, ?)", (name, json(&batch)))?;
        Ok(Outcome::Exported(Some(batch)))
    }

    pub(super) fn add_payout(&self, payout: &Payout) -> Result<()> {
        self.keep_enrolled(payout.source)?;
        let insert = "INSERT INTO bank_payouts VALUES (?, ?, ?, ?, 'exported')";
        self.tables.write(insert, (&payout.id, &payout.batch, payout.amount.0, json(payout)))
    }

    /// The names of the holding accounts whose money is to be paid out, and to whom.
    fn payees(&self) -> Result<Vec<(String, Party)>> {
        let query = "SELECT party, account, member FROM bank_payees JOIN balances USING (account)";
        let mut query = self.tables.0.prepare_cached(query)?;
        let rows = query.query_map((), |row| {
            let (payee, account) = (from_json(row)?, Account(row.get(1)?));
            let name = self.cash_out_name(Account(row.get(2)?), &payee);
            (self.holding_account(&name) == account).then_some((name, payee)).ok_or_else(rot)
        });
        let mut payees = rows?.collect::<Result<Vec<_>>>()?;
        let query = "SELECT item FROM bank_unmatched WHERE decision = ?";
        for Item { id, transfer, .. } in self.json_rows(query, [json(&Decision::SendBack)])? {
            let payer = Party::new(&transfer.iban, &transfer.name).map_err(|_| rot())?;
            payees.push((id, payer));
        }
        Ok(payees)
    }

    /// Notes that the bank has made a payout, or returns why `transfer` is none.
    pub(super) fn note_booked(&mut self, transfer: &Transfer) -> Result<Option<&'static str>> {
        self.recall(transfer)?;
        Ok(match self.payout_named_in(transfer)? {
            None => Some("it is no payout that the reserve knows"),
            Some((_, state)) if state == "booked" || state == "cancelled" => {
                Some("its payout was booked or cancelled before, so it may have been paid twice")
            }
            Some((payout, _)) => {
                self.set_state(&payout.id, "booked")?;
                (payout.amount != transfer.amount).then_some("its payout has another amount")
            }
        })
    }

    /// Notes a payout that `transfer` brings back before its debit was seen. To cancel it would refund it twice.
    pub(super) fn note_returned(&mut self, transfer: &Transfer) -> Result<()> {
        self.recall(transfer)?;
        match self.payout_named_in(transfer)? {
            Some((payout, state)) if state == "exported" => self.set_state(&payout.id, "returned"),
            _ => Ok(()),
        }
    }

    pub(super) fn cancel(&mut self, id: &str) -> Result<Outcome> {
        Ok(match self.payout(id)? {
            None => refused("the reserve has exported no payout with that id"),
            Some((_, state)) if state == "cancelled" => Outcome::Done,
            Some((_, state)) if state == "booked" => refused("the bank has made that payout"),
            Some((_, state)) if state == "returned" => {
                refused("that payout has come back, and `import` has entered it")
            }
            Some((payout, _)) if !self.has_room_for(payout.amount.0.into())? => {
                refused("the reserve cannot hold that much")
            }
            Some((Payout { source, amount, .. }, _)) => {
                let owner = self.member_behind(source)?.unwrap_or(source);
                self.post(Credit, owner, amount, ("cancelled", id))?;
                self.set_state(id, "cancelled")?;
                self.reopen_sent_back(source)?;
                Outcome::Done
            }
        })
    }

    /// Lists the item again whose money is in `account`, if there is one.
    fn reopen_sent_back(&self, account: Account) -> Result<()> {
        let query = "SELECT item FROM bank_unmatched WHERE decision = ?";
        let items: Vec<Item> = self.json_rows(query, [json(&Decision::SendBack)])?;
        let update = "UPDATE bank_unmatched SET decision = NULL WHERE id = ?";
        let item = items.iter().find(|it| self.suspense_account(&it.id) == account);
        item.map_or(Ok(()), |it| self.tables.write(update, [&it.id]))
    }

    /// The payout that one of the ids of `transfer` names, and its state.
    pub(super) fn payout_named_in(&self, transfer: &Transfer) -> Result<Option<(Payout, String)>> {
        transfer.ids.iter().find_map(|id| self.payout(id).transpose()).transpose()
    }

    /// Cash-out addresses that hold money, although their enrolment is lost.
    pub(super) fn without_payee(&self) -> Result<Vec<(Account, Amount)>> {
        let query =
            "SELECT json_quote(id) FROM bank_unmatched WHERE decision IS NULL OR decision = ?";
        let items = self.json_rows::<String>(query, [json(&Decision::SendBack)])?;
        let in_suspense = BTreeSet::from_iter(items.iter().map(|it| self.suspense_account(it)));
        let query = "SELECT account, amount FROM balances WHERE account BETWEEN ? AND ?
                     AND account NOT IN (SELECT account FROM bank_payees)";
        let mut query = self.tables.0.prepare_cached(query)?;
        let range = [0, 255].map(|byte| Holding::Bank.account([byte; 32]).0);
        let rows = query.query_map(range, |row| Ok((Account(row.get(0)?), Amount(row.get(1)?))))?;
        rows.filter(|it| !it.as_ref().is_ok_and(|it| in_suspense.contains(&it.0)))
            .take(1000)
            .collect()
    }

    pub(super) fn payout(&self, id: &str) -> Result<Option<(Payout, String)>> {
        let query = "SELECT payout, state FROM bank_payouts WHERE id = ?";
        self.tables.read(query, [id], |row| Ok((from_json(row)?, row.get(1)?)))
    }

    fn set_state(&self, id: &str, state: &str) -> Result<()> {
        self.tables.write("UPDATE bank_payouts SET state = ? WHERE id = ?", (state, id))
    }
}
