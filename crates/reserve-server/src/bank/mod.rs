//! Money in and out through a bank. `docs/bank.md` is the manual.
//!
//! A row here and its movement in the journal are one commit, so each happens once through any crash.
//! Money that matched nobody, or waits to be paid out, is in accounts that no key owns. Only those are
//! debited here, and guardians pin every step as they do any other movement.

mod closings;
mod credits;
mod debits;
mod incoming;
mod look_alikes;
mod lost_exports;
mod lost_key;
pub(crate) mod members;
mod outgoing;
mod payouts;
mod recall;
mod reversals;
mod server;
mod sightings;
mod spent_credits;
pub(crate) mod statement;
pub(crate) mod teller;
#[cfg(test)]
mod tests;
mod unmatched;

use borsh::BorshSerialize;
use harbormint_bank::{
    Party,
    orders::{Books, Call, Order, Outcome},
    reference,
};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Account, Amount, Nonce, Unit, hash};
use harbormint_reserve::{Adjustment, Direction, Holding, Movement, Rejection, limits::SUPPLY_MAX};
use rusqlite::{Params, Result, Row, types::FromSqlError};
use serde::{Serialize, de::DeserializeOwned};
pub(crate) use server::routes;

use crate::{
    book::{Answer, Book},
    freshness::Lineage,
};

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS bank_account (
        one INTEGER PRIMARY KEY CHECK (one = 1),
        party TEXT NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS bank_entries (
        id BLOB PRIMARY KEY,
        date TEXT NOT NULL,
        amount INTEGER NOT NULL,
        lump_sum TEXT
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bank_sightings (
        item TEXT NOT NULL UNIQUE,
        entry BLOB NOT NULL,
        report BLOB NOT NULL,
        date TEXT NOT NULL,
        amount INTEGER NOT NULL,
        member BLOB,
        sighting TEXT NOT NULL
    ) STRICT;
    CREATE INDEX IF NOT EXISTS bank_sightings_by_entry ON bank_sightings (entry);
    CREATE INDEX IF NOT EXISTS bank_sightings_by_member_and_day
        ON bank_sightings (amount, member, date, report);
    CREATE INDEX IF NOT EXISTS bank_sightings_by_payer_and_day
        ON bank_sightings (amount, sighting ->> 'iban', date, report);
    CREATE TABLE IF NOT EXISTS bank_unmatched (
        id TEXT NOT NULL UNIQUE,
        is_credit INTEGER NOT NULL,
        item TEXT NOT NULL,
        decision TEXT
    ) STRICT;
    CREATE INDEX IF NOT EXISTS bank_unmatched_debits ON bank_unmatched (decision) WHERE NOT is_credit;
    CREATE TABLE IF NOT EXISTS bank_reversals (
        item TEXT PRIMARY KEY,
        amount INTEGER NOT NULL,
        member BLOB,
        is_certain INTEGER NOT NULL,
        sighting TEXT NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS bank_reversals_by_amount ON bank_reversals (amount);
    CREATE INDEX IF NOT EXISTS bank_reversals_by_member ON bank_reversals (member);
    CREATE TABLE IF NOT EXISTS bank_withheld (
        reversal TEXT NOT NULL,
        item TEXT NOT NULL,
        PRIMARY KEY (reversal, item)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bank_stated (
        id BLOB PRIMARY KEY,
        is_in_balance INTEGER NOT NULL,
        is_sum INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bank_closings (
        iban TEXT NOT NULL,
        date TEXT NOT NULL,
        closing TEXT NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS bank_batches (
        name TEXT PRIMARY KEY,
        batch TEXT NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS bank_exports_known (
        one INTEGER PRIMARY KEY CHECK (one = 1),
        lineage BLOB NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS bank_payouts (
        id TEXT NOT NULL UNIQUE,
        batch TEXT NOT NULL,
        amount INTEGER NOT NULL,
        payout TEXT NOT NULL,
        state TEXT NOT NULL CHECK (state IN ('exported', 'returned', 'booked', 'cancelled'))
    ) STRICT;
    CREATE INDEX IF NOT EXISTS bank_payouts_by_batch ON bank_payouts (batch);
    CREATE TABLE IF NOT EXISTS bank_summed (
        payout TEXT PRIMARY KEY,
        date TEXT NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bank_inherited (
        id TEXT PRIMARY KEY,
        source BLOB,
        is_dismissed INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
";

impl Book {
    /// Carries out a call that the keeper has signed. One that [lets money out](Order::lets_money_out) needs a `lineage`.
    fn bank(&mut self, call: Call, lineage: Option<Lineage>) -> Answer<Outcome> {
        if !self.bank_calls.insert(call.nonce.0) {
            return Ok(Err(Rejection::BadSignature));
        }
        // The original of a copy may have paid the same money out.
        if (call.order.lets_money_out() || !call.is_replay) && self.tables.is_copy()? {
            return Ok(Err(Rejection::Copy));
        }
        // An account that stands for no member is held only if all are.
        if matches!(call.order, Order::Export { .. }) && self.is_in_arrears(Account([0; 32]))? {
            return Ok(Err(Rejection::Arrears));
        }
        let lineage = || lineage.expect("the caller has waited for it");
        Ok(Ok(match (call.order, self.bank_account()?) {
            (Order::StandingBefore { time_s }, _) => self.standing_before(time_s)?,
            (Order::Lines { after }, _) => self.lines(after)?,
            (Order::Name(text), _) => {
                self.note_cause(Adjustment::reference_of(&text), ("keeper", &text))?;
                Outcome::Done
            }
            (Order::AddTeller { name, key, cash_max }, _) => {
                self.add_teller(&name, key, cash_max, lineage())?
            }
            (Order::RemoveTeller { name }, _) => self.remove_teller(&name)?,
            (Order::ListTellers, _) => Outcome::Drawers(self.drawers()?),
            (Order::Connect(party), _) => {
                self.tables.write("REPLACE INTO bank_account VALUES (1, ?)", [json(&party)])?;
                Outcome::Done
            }
            (_, None) => refused("the reserve has no bank account: run `harbormint reserve bank`"),
            (Order::Enrol { member, payee }, _) => self.enrol(member, payee)?,
            (Order::Account, Some(account)) => Outcome::Account(account),
            (Order::Review, Some(account)) => Outcome::Books(self.books(&account)?),
            (Order::Known(references), Some(account)) => self.known(&account, &references)?,
            (Order::Import(entries), Some(account)) => self.import(&account, entries)?,
            (Order::Close(closing), Some(account)) => {
                self.cover_sent_back()?;
                self.note_closing(&account, &closing)?
            }
            (Order::Settle { id, decision }, _) => {
                match self.settle_inherited(&id, decision, call.is_replay)? {
                    Some(outcome) => outcome,
                    None => self.settle(&id, decision)?,
                }
            }
            (Order::Book { id, payouts }, _) => self.book_by_hand(&id, &payouts)?,
            (Order::Release { address, member }, _) => self.release(address, member)?,
            (Order::Export { name, created, step }, Some(payer)) => {
                match self.doubt_about_exports(&lineage())? {
                    Some(refusal) => refusal,
                    None => self.export(&name, created, step, payer)?,
                }
            }
            (Order::Recall(transfers), _) => self.recall_file(&transfers)?,
            (Order::ResumeExports, _) => self.resume_exports(&lineage())?,
            (Order::Cancel { id }, _) => self.cancel(&id)?,
        }))
    }

    fn bank_account(&self) -> Result<Option<Party>> {
        self.tables.read("SELECT party FROM bank_account", (), from_json)
    }

    fn unit(&self) -> Option<Unit> {
        self.federations().next()?.charter().unit.clone()
    }

    fn books(&self, account: &Party) -> Result<Books> {
        let count = |query| self.sum(query, ()).map(|it| u64::try_from(it).unwrap_or(u64::MAX));
        let open = "FROM bank_payouts WHERE state IN ('exported', 'returned')";
        let (under_way, payouts) =
            (format!("SELECT amount {open}"), format!("SELECT count(*) {open}"));
        Ok(Books {
            supply: self.tables.supply()?,
            under_way: Amount(count(under_way.as_str())?),
            at_bank: self.at_bank(account)?,
            unmatched_count: count("SELECT count(*) FROM bank_unmatched WHERE decision IS NULL")?,
            unmatched: self.undecided()?,
            payouts: self
                .json_rows(&format!("SELECT payout {open} ORDER BY rowid LIMIT 1000"), ())?,
            payouts_count: count(payouts.as_str())?,
            waiting_count: self.waiting_count()?,
            without_payee: (self.without_payee(1000)?.into_iter())
                .chain(self.old_counters()?.into_iter().take(1000))
                .collect(),
            waiting_debits: self.waiting_debits()?,
            is_successor: self.is_successor(),
            inherited: self.inherited()?.into_iter().take(1000).collect(),
        })
    }

    fn sum(&self, query: &str, values: impl Params) -> Result<i128> {
        let mut query = self.tables.0.prepare(query)?;
        query.query_map(values, |it| it.get::<_, i64>(0))?.map(|it| it.map(i128::from)).sum()
    }

    /// The journal is public, so whatever ties it to a bank account is hashed with the reserve's secret.
    /// A folder from a backup derives the same names.
    fn secret_hash(&self, purpose: &str, value: &impl BorshSerialize) -> [u8; 32] {
        secret_hash(&self.identity, purpose, value)
    }

    /// Where the money of an item that matched nobody is kept.
    fn suspense_account(&self, item: &str) -> Account {
        self.holding_account(item)
    }

    /// An account that no key owns. Its name is short enough to be part of a payout's id.
    fn holding_account(&self, name: &str) -> Account {
        Holding::Bank.account(self.secret_hash("holding", &name))
    }

    fn has_room_for(&self, amount: u128) -> Result<bool> {
        Ok(u128::from(self.tables.supply()?.0) + amount <= u128::from(SUPPLY_MAX.0))
    }

    /// Makes an adjustment that the caller has checked, unless the journal has one for this `cause`.
    fn post(
        &mut self,
        direction: Direction,
        account: Account,
        amount: Amount,
        cause: (&str, &str),
    ) -> Result<()> {
        let adjustment = self.adjustment(direction, account, amount, cause)?;
        if amount == Amount::ZERO || !self.tables.adjustments_with(adjustment.reference)?.is_empty()
        {
            return Ok(());
        }
        self.make(&Movement::Adjustment(adjustment))
    }

    fn adjustment(
        &self,
        direction: Direction,
        account: Account,
        amount: Amount,
        cause: (&str, &str),
    ) -> Result<Adjustment> {
        let reference = Nonce(self.secret_hash("adjustment", &(direction, cause)));
        self.note_cause(reference, cause)?;
        Ok(Adjustment { account, direction, amount, reference })
    }

    fn json_rows<T: DeserializeOwned>(&self, query: &str, values: impl Params) -> Result<Vec<T>> {
        self.tables.0.prepare_cached(query)?.query_map(values, from_json)?.collect()
    }
}

fn secret_hash(key: &SigningKey, purpose: &str, value: &impl BorshSerialize) -> [u8; 32] {
    hash("harbormint/1/reserve/bank", &(key.seed(), purpose, value)).0
}

/// Where the cash that `member` has asked for waits, at the reserve with this key.
pub(crate) fn counter_of(key: &SigningKey, member: Account) -> Account {
    Holding::Counter.account(secret_hash(key, "counter", &member))
}

fn refused(why: &str) -> Outcome {
    Outcome::Refused(why.into())
}

/// A name that no two of billions share.
fn long_code(mut digest: [u8; 32]) -> String {
    let first = reference::code(digest);
    digest.reverse();
    first + &reference::code(digest)
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("it has no map")
}

fn from_json<T: DeserializeOwned>(row: &Row) -> Result<T> {
    Ok(serde_json::from_str(row.get_ref(0)?.as_str()?).map_err(FromSqlError::other)?)
}
