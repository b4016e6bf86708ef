//! Enters the payouts of a reserve whose key is lost, so that its successor does not owe them again.
//!
//! The mint repays every redemption, also to cash-out addresses that were paid out, and the keeper
//! repeats each `send-back`. A payout's id names its account only under the lost key. So an inherited
//! payout finds its money by its amount and payee, and the keeper is asked about the rest.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_bank::{
    Party, Payout, Transfer, currency,
    orders::{Decision, Item, Outcome},
    pain,
};
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{
    Direction::{Credit, Debit},
    Holding, Movement,
};
use rusqlite::Result;

use super::{
    json,
    lost_exports::{RECALLED, source_name},
    payouts::{State, total},
    refused,
};
use crate::book::Book;

impl Book {
    /// Whether a mint has had another reserve before this one.
    pub(super) fn is_successor(&self) -> bool {
        self.federations().any(|it| it.charter().reserve.identity != self.identity.public())
    }

    /// Enters the debit `transfer` as a payout of the former reserve, if it has the id of one.
    pub(super) fn inherit(&mut self, transfer: &Transfer) -> Result<()> {
        let Some(id) = self.foreign_id(transfer) else { return Ok(()) };
        let payee = Party { iban: transfer.iban.clone(), name: transfer.name.clone() };
        match self.payout(&id)? {
            None => {
                let (source, amount) = (self.holding_account(source_name(&id)), transfer.amount);
                self.tables.write("INSERT INTO bank_inherited VALUES (?, NULL, 0)", [&id])?;
                self.add_payout(&Payout { id, batch: RECALLED.into(), source, payee, amount })
            }
            // Its file tells the payee that a statement may have left out.
            Some((known, _)) if known.payee.iban.is_empty() && !payee.iban.is_empty() => {
                let update = "UPDATE bank_payouts SET payout = ? WHERE id = ?";
                self.tables.write(update, (json(&Payout { payee, ..known }), id))
            }
            Some(_) => Ok(()),
        }
    }

    /// Whether `payout` is known only by a debit with no payee, which may be a sum or a fee.
    pub(super) fn is_guessed(&self, payout: &Payout) -> Result<bool> {
        Ok(payout.payee.iban.is_empty() && self.debited_for(payout)?.is_none())
    }

    /// Gives a guessed payout the amount that it has in its pain.001 file, as `transfer`.
    pub(super) fn correct_guess(&mut self, transfer: &Transfer) -> Result<()> {
        let known = self.foreign_id(transfer).map_or(Ok(None), |it| self.payout(&it))?;
        let Some((known, _)) = known.filter(|it| it.0.amount != transfer.amount) else {
            return Ok(());
        };
        let (id, amount) = (known.id.clone(), transfer.amount);
        // A smaller debit has not made it, so it is inherited anew.
        if known.amount < amount {
            self.tables.write("DELETE FROM bank_inherited WHERE id = ?", [&id])?;
            return self.tables.write("DELETE FROM bank_payouts WHERE id = ?", [&id]);
        }
        let update = "UPDATE bank_payouts SET amount = ?, payout = ? WHERE id = ?";
        self.tables.write(update, (amount.0, json(&Payout { amount, ..known }), id))
    }

    /// The id of `transfer` that the former reserve may have made.
    pub(super) fn foreign_id(&self, transfer: &Transfer) -> Option<String> {
        if !self.is_successor()
            || transfer.amount == Amount::ZERO
            || self.own_id(transfer).is_some()
        {
            return None;
        }
        let ids = transfer.ids.iter().flat_map(|it| pain::ids_in(it));
        let mut ids = BTreeSet::from_iter(ids.chain(transfer.mentions.clone()));
        // A sum does not tell what each of its payouts was for.
        ids.pop_first().filter(|_| ids.is_empty())
    }

    /// The inherited payouts that no account is debited for, and that the keeper has not dismissed.
    pub(super) fn inherited(&self) -> Result<Vec<Payout>> {
        let query = "SELECT payout FROM bank_inherited JOIN bank_payouts USING (id)
                     WHERE source IS NULL AND NOT is_dismissed AND state != 'cancelled'";
        self.json_rows(query, ())
    }

    /// Debits what the keeper sends back, if the former reserve has paid that.
    pub(super) fn cover_sent_back(&mut self) -> Result<()> {
        let payouts = self.inherited()?;
        if payouts.is_empty() {
            return Ok(());
        }
        let query = "SELECT item FROM bank_unmatched WHERE decision = ? ORDER BY rowid";
        let items: Vec<Item> = self.json_rows(query, [json(&Decision::SendBack)])?;
        for payout in payouts {
            for Item { id, transfer, .. } in &items {
                if transfer.is_with(&payout.payee.iban)
                    && transfer.amount == payout.amount
                    && self.cover(&payout, self.suspense_account(id))?
                {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Debits the old cash-out addresses that the former reserve has paid out.
    ///
    /// An export takes all that an address holds. So the payouts from one address add up to its first
    /// redemptions, and of two addresses that fit, the one that got there earlier was paid.
    pub(super) fn cover_cash_outs(&mut self) -> Result<()> {
        let mut groups = BTreeMap::<String, Vec<Payout>>::new();
        for payout in self.inherited()? {
            groups.entry(source_name(&payout.id).into()).or_default().push(payout);
        }
        if groups.is_empty() {
            return Ok(());
        }
        let query = "SELECT id, source FROM bank_inherited WHERE source IS NOT NULL";
        let row = |row: &rusqlite::Row| {
            Ok((source_name(row.get_ref(0)?.as_str()?).into(), Account(row.get(1)?)))
        };
        let known: BTreeMap<String, Account> =
            self.tables.0.prepare(query)?.query_map((), row)?.collect::<Result<_>>()?;
        let mut paid_in =
            BTreeMap::from_iter(self.without_payee(usize::MAX)?.into_iter().map(|it| (it.0, 0)));
        known.values().for_each(|it| _ = paid_in.remove(it));
        let step = self.unit().as_ref().and_then(currency::step).map_or(1, |it| u128::from(it.0));
        let mut reached = BTreeMap::<u128, Vec<Account>>::new();
        self.tables.replay(|movement| {
            if let (Movement::Payout { .. }, Some((_, Some(to), amount))) =
                (&movement, movement.flow())
                && let Some(sum) = paid_in.get_mut(&to)
            {
                *sum += u128::from(amount.0);
                reached.entry(*sum - *sum % step).or_default().push(to);
            }
        })?;
        // An address that was paid much has passed the totals of others on its way.
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(_, payouts)| std::cmp::Reverse(total(payouts)));
        for (name, payouts) in groups {
            let fitting = reached.get(&total(&payouts)).into_iter().flatten();
            let mut fitting = fitting.filter(|it| paid_in.contains_key(it));
            let Some(&address) = known.get(&name).or_else(|| fitting.next()) else { continue };
            paid_in.remove(&address);
            if Holding::of(address).is_some() {
                payouts.iter().try_for_each(|it| self.cover(it, address).map(drop))?;
            }
        }
        Ok(())
    }

    /// The keeper's decision about the inherited payout `id`, unless there is none by that id.
    pub(super) fn settle_inherited(
        &mut self,
        id: &str,
        decision: Decision,
        is_replay: bool,
    ) -> Result<Option<Outcome>> {
        let query = "SELECT source FROM bank_inherited WHERE id = ?";
        let source = self.tables.read(query, [id], |row| row.get::<_, Option<[u8; 32]>>(0))?;
        let (Some(source), Some((payout, state))) = (source, self.payout(id)?) else {
            return Ok(None);
        };
        Ok(Some(match (source.map(Account), decision) {
            (Some(source), Decision::Assign(account)) if source == account => Outcome::Done,
            _ if state == State::Cancelled => refused("that payout is cancelled"),
            (Some(source), Decision::Assign(account)) if is_replay => {
                self.debit_instead(&payout, source, account)?
            }
            (Some(_), _) => refused(
                "an account is debited for that payout already. If it is the wrong one, `assign` the right one with --from-records",
            ),
            (None, Decision::Dismiss) => {
                self.tables
                    .write("UPDATE bank_inherited SET is_dismissed = 1 WHERE id = ?", [id])?;
                Outcome::Done
            }
            (None, Decision::Assign(account)) if Holding::of(account).is_none() && !is_replay => {
                refused(
                    "that is a member's own account: add --from-records if they cashed out from it",
                )
            }
            (None, Decision::Assign(account)) => {
                match !self.is_mint(account) && self.cover(&payout, account)? {
                    true => Outcome::Done,
                    false => refused("that account cannot cover it"),
                }
            }
            (None, _) => refused("it is a debit"),
        }))
    }

    /// Gives `wrong` back what it was debited for `payout`, and debits `right`.
    fn debit_instead(
        &mut self,
        payout: &Payout,
        wrong: Account,
        right: Account,
    ) -> Result<Outcome> {
        if self.is_mint(right) || self.tables.balance(right)? < payout.amount {
            return Ok(refused("that account cannot cover it"));
        }
        // The journal's length makes the cause new, also if the keeper changes their mind again.
        let name = format!("{} after line {}", payout.id, self.tables.length());
        self.post(Debit, right, payout.amount, ("reassigned", &name))?;
        self.post(Credit, wrong, payout.amount, ("reassigned", &name))?;
        let update = "UPDATE bank_inherited SET source = ? WHERE id = ?";
        self.tables.write(update, (right.0, &payout.id)).map(|()| Outcome::Done)
    }

    /// The account that a cancelled payout goes back to, unless none was debited for it.
    pub(super) fn debited_for(&self, payout: &Payout) -> Result<Option<Account>> {
        let query = "SELECT source FROM bank_inherited WHERE id = ?";
        let source =
            self.tables.read(query, [&payout.id], |row| row.get::<_, Option<[u8; 32]>>(0))?;
        Ok(source.map_or(Some(payout.source), |it| it.map(Account)))
    }

    /// The addresses for cash that hold money, and that are no enrolled member's under this key.
    pub(super) fn old_counters(&self) -> Result<Vec<(Account, Amount)>> {
        if !self.is_successor() {
            return Ok(Vec::new());
        }
        let query =
            "SELECT account, amount FROM balances WHERE account BETWEEN ? AND ? AND amount > 0";
        let range = [0, 255].map(|byte| Holding::Counter.account([byte; 32]).0);
        let mut query = self.tables.0.prepare_cached(query)?;
        let rows = query.query_map(range, |row| Ok((Account(row.get(0)?), Amount(row.get(1)?))))?;
        let mut old = rows.collect::<Result<BTreeMap<_, _>>>()?;
        if !old.is_empty() {
            let mut query = self.tables.0.prepare_cached("SELECT member FROM bank_members")?;
            for member in query.query_map((), |row| row.get(0).map(Account))? {
                old.remove(&self.counter_account(member?));
            }
        }
        Ok(old.into_iter().collect())
    }

    /// Gives `member` what waits at a cash-out `address` that no enrolment can find again.
    pub(super) fn release(&mut self, address: Account, member: Account) -> Result<Outcome> {
        self.cover_cash_outs()?;
        let waiting = [self.without_payee(usize::MAX)?, self.old_counters()?].concat();
        if waiting.iter().all(|it| it.0 != address) {
            let query = "SELECT payout FROM bank_inherited JOIN bank_payouts USING (id)
                         WHERE source = ? AND state != 'cancelled' LIMIT 10";
            let told = |Payout { id, payee, .. }| {
                format!(
                    ". It is debited for {id} to {:?} {}. If that was somebody else's, `assign` it to their account with --from-records",
                    payee.name, payee.iban
                )
            };
            let debits =
                String::from_iter(self.json_rows(query, [address.0])?.into_iter().map(told));
            return Ok(Outcome::Refused(format!(
                "nothing waits at that address for an IBAN that the reserve has lost{debits}"
            )));
        }
        if self.is_mint(member) || member == address {
            return Ok(refused("that is no member's account"));
        }
        self.move_all(address, member).map(|()| Outcome::Done)
    }

    /// Debits `account` for `payout`, if it holds that much.
    fn cover(&mut self, payout: &Payout, account: Account) -> Result<bool> {
        if self.tables.balance(account)? < payout.amount {
            return Ok(false);
        }
        self.post(Debit, account, payout.amount, ("payout", &payout.id))?;
        let update = "UPDATE bank_inherited SET source = ? WHERE id = ?";
        self.tables.write(update, (account.0, &payout.id)).map(|()| true)
    }
}
