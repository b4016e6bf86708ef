//! Debits that the keeper has repeated from their records, and that their accounts cannot cover yet.
//!
//! A backup can lack both a payout and the debit by which its payee took the cash. The mint has that
//! payout made again, so the debit must follow in the same commit, before the payee can spend it.
//!
//! If the payee had passed the money on, it is in another account than the one that is debited, and
//! nothing here tells in which. So no account pays while a debit waits.

use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Account, TransferId, encode};
use harbormint_reserve::{Adjustment, Movement};
use rusqlite::{Connection, Result};

use crate::{book::Book, tables::decoded};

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
    let mut query = connection.prepare("SELECT debit, account, id FROM arrears")?;
    for row in query.query_map((), |row| Ok((decoded(row)?, row.get(1)?, row.get(2)?)))? {
        let (debit, account, id): (Adjustment, _, _) = row?;
        if (debit.account, debit.id(identity)) != (Account(account), TransferId(id)) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Book {
    /// Whether the accounts show money that the keeper has handed out.
    pub fn is_in_arrears(&self) -> Result<bool> {
        let mut query = self.tables.0.prepare_cached("SELECT account FROM arrears")?;
        let mut accounts = query.query_map((), |row| row.get(0).map(Account))?;
        Ok(accounts
            .find(|it| !it.as_ref().is_ok_and(|it| self.is_mint(*it)))
            .transpose()?
            .is_some())
    }

    pub fn arrears(&self, account: Account) -> Result<Vec<Adjustment>> {
        let query = "SELECT debit FROM arrears WHERE account = ?";
        self.tables.0.prepare_cached(query)?.query_map([account.0], decoded)?.collect()
    }

    /// Makes `debit` as soon as its account covers it, which may be now.
    pub fn owe(&mut self, debit: Adjustment) -> Result<()> {
        let values = (debit.account.0, debit.id(&self.identity.public()).0, encode(&debit));
        self.tables.write("INSERT OR IGNORE INTO arrears VALUES (?, ?, ?)", values)?;
        self.collect_arrears(debit.account)
    }

    /// Makes the waiting debits that `account` now covers.
    pub fn collect_arrears(&mut self, account: Account) -> Result<()> {
        // It may have been registered since, and then pays only on a receipt.
        if self.is_mint(account) {
            return Ok(());
        }
        for debit in self.arrears(account)? {
            if debit.amount <= self.tables.balance(account)? {
                let key = (account.0, debit.id(&self.identity.public()).0);
                self.tables.write("DELETE FROM arrears WHERE account = ? AND id = ?", key)?;
                self.make(&Movement::Adjustment(debit))?;
            }
        }
        Ok(())
    }
}
