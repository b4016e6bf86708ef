//! Debits that the keeper has repeated from their records, and that their accounts cannot cover yet.
//!
//! A backup can lack both a payout and the debit by which its payee took the cash. The mint has that
//! payout made again, so the debit must follow in the same commit, before the payee can spend it.
//!
//! If the payee had passed the money on, it is in another account than the one that is debited, and
//! nothing here tells in which. So no account pays while a debit waits, unless it is of a cash-out
//! address whose member holds that much. Then it is enough that this member does not.

use std::collections::BTreeMap;

use harbormint_bank::orders::WaitingDebit;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Account, encode};
use harbormint_reserve::{Adjustment, Movement};
use rusqlite::{Connection, Params, Result};

use crate::{
    book::Book,
    fingerprints::{Fingerprints, Kind},
    tables::decoded,
};

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS arrears (
        account BLOB,
        id BLOB,
        debit BLOB NOT NULL,
        PRIMARY KEY (account, id)
    ) STRICT, WITHOUT ROWID;
";

/// Whether any debit that waits is not the one that the keeper entered.
pub(crate) fn has_rotted(connection: &Connection, identity: &PublicKey) -> Result<bool> {
    if !connection.table_exists(None, "arrears")? {
        return Ok(false);
    }
    Ok(rows(connection)?.iter().any(|(debit, key)| *key != [debit.account.0, debit.id(identity).0]))
}

/// Takes the table as it now is for sound.
pub(crate) fn note(connection: &Connection, fingerprints: &Fingerprints) -> Result<()> {
    fingerprints.note(Kind::Arrears, [0; 32], Some(encode(&rows(connection)?)));
    Ok(())
}

/// Each debit, with the account and id that it is kept under.
fn rows(connection: &Connection) -> Result<Vec<(Adjustment, [[u8; 32]; 2])>> {
    let mut query = connection.prepare_cached("SELECT debit, account, id FROM arrears")?;
    query.query_map((), |row| Ok((decoded(row)?, [row.get(1)?, row.get(2)?])))?.collect()
}

impl Book {
    /// The debits that wait, each with the member whose cash-out address it is of.
    pub fn waiting_debits(&self) -> Result<Vec<WaitingDebit>> {
        let waiting = self.all_arrears()?.into_iter().filter(|it| !self.is_mint(it.account));
        let name = |Adjustment { account, amount, .. }| {
            Ok(WaitingDebit { account, amount, member: self.member_behind(account)? })
        };
        waiting.map(name).collect()
    }

    /// Whether `payer` may show money that the keeper has handed out.
    pub fn is_in_arrears(&self, payer: Account) -> Result<bool> {
        let mut owed = BTreeMap::<Account, u128>::new();
        for WaitingDebit { account, amount, member } in self.waiting_debits()? {
            let Some(member) = member.filter(|it| ![*it, account].contains(&payer)) else {
                return Ok(true);
            };
            let sum = owed.entry(member).or_default();
            *sum += u128::from(amount.0);
            if *sum > self.tables.balance(member)?.0.into() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn all_arrears(&self) -> Result<Vec<Adjustment>> {
        let rows = rows(&self.tables.0)?;
        self.tables.1.check(Kind::Arrears, [0; 32], Some(encode(&rows)))?;
        Ok(rows.into_iter().map(|(debit, _)| debit).collect())
    }

    fn change_arrears(&self, query: &str, values: impl Params) -> Result<()> {
        // Or else the new fingerprint would cover earlier rot.
        self.all_arrears()?;
        self.tables.write(query, values)?;
        note(&self.tables.0, &self.tables.1)
    }

    /// Makes `debit` as soon as its account covers it, which may be now.
    pub fn owe(&mut self, debit: Adjustment) -> Result<()> {
        let values = (debit.account.0, debit.id(&self.identity.public()).0, encode(&debit));
        self.change_arrears("INSERT OR IGNORE INTO arrears VALUES (?, ?, ?)", values)?;
        self.collect_arrears(debit.account)
    }

    /// Makes the waiting debits that `account` now covers.
    pub fn collect_arrears(&mut self, account: Account) -> Result<()> {
        // It may have been registered since, and then pays only on a receipt.
        if self.is_mint(account) {
            return Ok(());
        }
        for debit in self.all_arrears()?.into_iter().filter(|it| it.account == account) {
            if debit.amount <= self.tables.balance(account)? {
                let key = (account.0, debit.id(&self.identity.public()).0);
                self.change_arrears("DELETE FROM arrears WHERE account = ? AND id = ?", key)?;
                self.make(&Movement::Adjustment(debit))?;
            }
        }
        Ok(())
    }
}
