//! Pays out what members have sent to their cash-out accounts, and what the keeper sends back.

use std::collections::BTreeSet;

use harbormint_bank::{
    Batch, Party, Payout, currency,
    orders::{Decision, Item, Outcome},
    pain,
};
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{
    Direction::{Credit, Debit},
    Holding,
};
use rusqlite::Result;

use super::{
    from_json, json, long_code,
    payouts::{Event, State},
    refused,
};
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
        if let Some(batch) = self.tables.read(query, [name], from_json::<Batch>)? {
            // Each payout is stored twice, so rot in either shows.
            let stored = self.payouts_of(name)?;
            if !batch.payouts.iter().all(|it| stored.iter().any(|stored| stored.0 == *it)) {
                return Err(rot());
            }
            return Ok(match stored.iter().any(|it| it.1 != State::Exported) {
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
        self.cover_sent_back()?;
        let mut payouts = Vec::new();
        for (source_name, payee) in self.in_turn(self.payees()?)? {
            let source = self.holding_account(&source_name);
            let balance = self.tables.balance(source)?.0;
            let amount = Amount(balance - balance % step.0.max(1));
            if amount == Amount::ZERO || self.is_in_arrears(source)? {
                continue;
            }
            // An older reserve has taken this payee, for whom the bank may reject the whole file.
            if self.objection_to(&payee)?.is_some() {
                self.give_back(source)?;
            } else if payouts.len() < pain::PAYOUTS_MAX {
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

    /// If one file cannot take all `payees`, those come first whose last payout is longest ago.
    fn in_turn(&self, mut payees: Vec<(String, Party)>) -> Result<Vec<(String, Party)>> {
        if payees.len() > pain::PAYOUTS_MAX {
            // The ids of one source share their beginning.
            let query = "SELECT max(rowid) FROM bank_payouts WHERE id BETWEEN 'HM' || ?1 AND 'HM' || ?1 || '~'";
            let last = |it: &(String, _)| {
                self.tables.read(query, [&it.0], |row| row.get::<_, Option<u64>>(0))
            };
            let turns = payees.iter().map(last).collect::<Result<Vec<_>>>()?;
            let mut ranked = Vec::from_iter(turns.into_iter().zip(payees));
            ranked.sort_by_key(|it| it.0);
            payees = ranked.into_iter().map(|it| it.1).collect();
        }
        Ok(payees)
    }

    /// How many payouts the next exports would make.
    pub(super) fn waiting_count(&self) -> Result<u64> {
        let step = self.unit().as_ref().and_then(currency::step).unwrap_or(Amount(1));
        let waits = |it: &(String, _)| {
            Ok(u64::from(self.tables.balance(self.holding_account(&it.0))? >= step))
        };
        self.payees()?.iter().map(waits).sum()
    }

    /// Returns what waits at `source` to its member, or to the list.
    fn give_back(&mut self, source: Account) -> Result<()> {
        let Some(member) = self.member_behind(source)? else {
            return self.reopen_sent_back(source);
        };
        self.move_all(source, member)
    }

    /// Moves all that waits at the cash-out `address` to `member`.
    pub(super) fn move_all(&mut self, address: Account, member: Account) -> Result<()> {
        let amount = self.tables.balance(address)?;
        // No two lines of the journal have the same head before them, so this cause is new.
        let name = long_code(self.secret_hash("release", &self.tables.head()?));
        self.post(Debit, address, amount, ("released", &name))?;
        self.post(Credit, member, amount, ("released", &name))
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

    pub(super) fn cancel(&mut self, id: &str) -> Result<Outcome> {
        let payout = match self.payout(id)? {
            None => return Ok(refused("the reserve has exported no payout with that id")),
            Some((_, State::Cancelled)) => return Ok(Outcome::Done),
            Some((_, State::Booked)) => return Ok(refused("the bank has made that payout")),
            Some((_, State::Returned)) => {
                return Ok(refused("that payout has come back, and `import` has entered it"));
            }
            Some((payout, State::Exported)) => payout,
        };
        if let Some(Item { id: debit, date, .. }) = self.debit_that_may_hide(&payout)? {
            return Ok(Outcome::Refused(format!(
                "the bank may have made that payout with its debit {debit} of {date}. Import the \
                 camt.054 that has its details, or say what it has paid: `harbormint reserve book \
                 {debit} PAYOUT...`, or `--none`"
            )));
        }
        if !self.has_room_for(payout.amount.0.into())? {
            return Ok(refused("the reserve cannot hold that much"));
        }
        if let Some(source) = self.debited_for(&payout)? {
            let owner = self.member_behind(source)?.unwrap_or(source);
            self.post(Credit, owner, payout.amount, ("cancelled", id))?;
            self.reopen_sent_back(source)?;
        }
        self.advance(id, Event::Cancel).map(|_| Outcome::Done)
    }

    /// Lists the item again whose money is in `account`, if there is one.
    fn reopen_sent_back(&self, account: Account) -> Result<()> {
        let query = "SELECT item FROM bank_unmatched WHERE decision = ?";
        let items: Vec<Item> = self.json_rows(query, [json(&Decision::SendBack)])?;
        let item = items.iter().find(|it| self.suspense_account(&it.id) == account);
        item.map_or(Ok(()), |it| self.decide(&it.id, None))
    }

    /// Cash-out addresses that hold money, although their enrolment is lost.
    pub(super) fn without_payee(&self, count_max: usize) -> Result<Vec<(Account, Amount)>> {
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
            .take(count_max)
            .collect()
    }
}
