//! The table of the member's cash-out addresses.

use harbormint_protocol::Account;
use harbormint_reserve::{BankAccount, Enrolled};
use rusqlite::Result;
use serde_json::json;

use super::{Damaged, Store};

impl Store {
    pub fn add_cash_out(
        &self,
        payee: Option<&BankAccount>,
        account: Account,
        enrolled: &Enrolled,
    ) -> Result<()> {
        let values = (json!(payee).to_string(), account.0, json!(enrolled).to_string());
        self.write("REPLACE INTO cash_outs VALUES (?, ?, ?, 0)", values)
    }

    /// Each address, and its payee. That for cash has none.
    pub fn cash_outs(&self) -> Result<Vec<(Account, Option<BankAccount>)>> {
        self.read("SELECT account, payee FROM cash_outs", (), |row| {
            let payee = serde_json::from_str(&row.get::<_, String>(1)?).map_err(Damaged::other)?;
            Ok((Account(row.get(0)?), payee))
        })
    }

    pub fn waiting_cash_outs(&self) -> Result<Vec<Account>> {
        let query = "SELECT DISTINCT account FROM cash_outs WHERE is_waiting";
        self.read(query, (), |row| row.get(0).map(Account))
    }

    pub fn set_waiting(&self, account: Account, is_waiting: bool) -> Result<()> {
        self.write("UPDATE cash_outs SET is_waiting = ? WHERE account = ?", (is_waiting, account.0))
    }

    pub fn enrolled(&self, payee: Option<&BankAccount>) -> Result<Option<Enrolled>> {
        let query = "SELECT enrolled FROM cash_outs WHERE payee = ?";
        let all = self.read(query, [json!(payee).to_string()], |row| {
            Ok(serde_json::from_str(&row.get::<_, String>(0)?).map_err(Damaged::other)?)
        });
        Ok(all?.pop())
    }
}
