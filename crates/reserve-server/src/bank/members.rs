//! Who has which reference, and which address pays out to which bank account.
//!
//! A member needs a reference before their first money comes, so anybody may enrol. Only the latest
//! enrolments are kept for accounts that have had no money. One that is dropped or lost costs time and
//! no money: names are derived, so the next enrolment finds what has come meanwhile.

use harbormint_bank::{
    Party, currency,
    orders::{Decision, Item, Outcome},
    reference, sepa,
};
use harbormint_protocol::{Account, Amount, Unit};
use harbormint_reserve::{BankAccount, CashOut, Enrolled, Enrolment, Holding, Rejection};
use rusqlite::Result;

use super::{from_json, json, long_code, refused};
use crate::{
    book::{Answer, Book},
    fingerprints::rot,
};

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS bank_members (
        reference TEXT PRIMARY KEY,
        member BLOB NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bank_payees (
        account BLOB PRIMARY KEY,
        member BLOB NOT NULL,
        party TEXT NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bank_newcomers (
        number INTEGER PRIMARY KEY,
        account BLOB NOT NULL UNIQUE
    ) STRICT;
    CREATE TABLE IF NOT EXISTS bank_unclaimed (
        reference TEXT,
        item TEXT,
        PRIMARY KEY (reference, item)
    ) STRICT, WITHOUT ROWID;
";

/// Enrolments that are kept although their accounts have had no money. They take about 30 MB at most.
const NEWCOMERS_MAX: u64 = if cfg!(test) { 4 } else { 50_000 };

impl Book {
    /// The keeper's enrolment, which is kept for good.
    pub(super) fn enrol(&mut self, member: Account, payee: Option<Party>) -> Result<Outcome> {
        if self.is_mint(member) || Holding::of(member).is_some() {
            return Ok(refused("that is no member's account"));
        }
        if let Some(objection) = payee.as_ref().map_or(Ok(None), |it| self.objection_to(it))? {
            return Ok(Outcome::Refused(objection));
        }
        let Some(reference) = self.add_member(member)? else {
            return Ok(refused("another member has this account's reference"));
        };
        self.keep_enrolled(member)?;
        let cash_out = payee.map(|payee| self.add_payee(member, &payee)).transpose()?;
        cash_out.map_or(Ok(()), |account| self.keep_enrolled(account))?;
        Ok(Outcome::Enrolled { reference, cash_out })
    }

    /// A member's own enrolment.
    pub(super) fn enrol_self(&mut self, asked: Enrolment, unit: Option<&Unit>) -> Answer<Enrolled> {
        // It may assign money, which the original may have sent back.
        if self.tables.is_copy()? {
            return Ok(Err(Rejection::Copy));
        }
        let (enrolment, Enrolment { member, payee, .. }) = (asked.digest(), asked);
        let is_new = self.member_with(&self.reference_of(member))?.is_none();
        let Some(reference) = self.add_member(member)? else {
            return Ok(Err(Rejection::Malformed));
        };
        if is_new {
            self.add_newcomer(member)?;
        }
        let step = unit.and_then(currency::step);
        let bank = self.bank_account()?.filter(|_| step.is_some());
        let (mut cash_out, mut objection) = (None, None);
        match payee.map(|it| Party::new(&it.iban, &it.name)) {
            None => {}
            Some(_) if bank.is_none() => objection = Some(NO_BANK.into()),
            Some(Err(why)) => objection = Some(why.to_string()),
            Some(Ok(payee)) if self.objection_to(&payee)?.is_some() => {
                objection = self.objection_to(&payee)?;
            }
            Some(Ok(payee)) => {
                let is_new = self.member_behind(self.cash_out_account(member, &payee))?.is_none();
                let account = self.add_payee(member, &payee)?;
                if is_new {
                    self.add_newcomer(account)?;
                }
                cash_out = Some(CashOut { account, payee: printed(payee) });
            }
        }
        Ok(Ok(Enrolled {
            enrolment,
            reference: reference::printed(&reference),
            counter: self.counter_account(member),
            bank: bank.map(printed),
            step: step.unwrap_or(Amount(1)),
            cash_out,
            objection,
        }))
    }

    /// Why no export can pay `payee`.
    pub(super) fn objection_to(&self, payee: &Party) -> Result<Option<String>> {
        if self.bank_account()?.is_some_and(|it| it.iban == payee.iban) {
            return Ok(Some("that is the reserve's own IBAN".into()));
        }
        let is_sepa = self.unit().is_some_and(|it| sepa::applies(&it));
        Ok(sepa::check(payee).err().filter(|_| is_sepa).map(|it| it.to_string()))
    }

    /// Leaves `item` to the keeper, whoever enrols.
    pub(super) fn stop_awaiting(&self, item: &str) -> Result<()> {
        self.tables.write("DELETE FROM bank_unclaimed WHERE item = ?", [item])
    }

    /// Has `item`, whose only fault is that nobody has its reference yet, wait for that member.
    pub(super) fn await_member(&self, item: &Item) -> Result<()> {
        match &Vec::from_iter(reference::find(&item.transfer.text))[..] {
            [reference] => {
                let insert = "INSERT OR IGNORE INTO bank_unclaimed VALUES (?, ?)";
                self.tables.write(insert, (reference, &item.id))
            }
            _ => Ok(()),
        }
    }

    /// The member is checked against the reference, so a row that has rotted credits nobody.
    pub(super) fn member_with(&self, reference: &str) -> Result<Option<Account>> {
        let query = "SELECT member FROM bank_members WHERE reference = ?";
        let member = self.tables.read(query, [reference], |row| row.get(0).map(Account))?;
        Ok(member.filter(|it| self.reference_of(*it) == reference))
    }

    /// The member for whom a cash-out account was made.
    pub(crate) fn member_behind(&self, account: Account) -> Result<Option<Account>> {
        let query = "SELECT party, member FROM bank_payees WHERE account = ?";
        let row = |row: &rusqlite::Row| Ok((from_json(row)?, Account(row.get(1)?)));
        let Some((payee, member)) = self.tables.read(query, [account.0], row)? else {
            return Ok(None);
        };
        (self.cash_out_account(member, &payee) == account).then_some(Some(member)).ok_or_else(rot)
    }

    /// An account that has had money is never dropped, although it is empty.
    pub(crate) fn keep_enrolled(&self, account: Account) -> Result<()> {
        let query = "SELECT 1 FROM bank_newcomers WHERE account = ?";
        if self.tables.read(query, [account.0], |_| Ok(()))?.is_none() {
            return Ok(());
        }
        self.tables.write("DELETE FROM bank_newcomers WHERE account = ?", [account.0])?;
        // The mirror has left its enrolment out so far, and takes any row that is written.
        let touch = "UPDATE bank_payees SET member = member WHERE account = ?";
        self.tables.write(touch, [account.0])?;
        let touch = "UPDATE bank_members SET member = member WHERE reference = ?";
        self.tables.write(touch, [self.reference_of(account)])
    }

    pub(super) fn cash_out_name(&self, member: Account, payee: &Party) -> String {
        long_code(self.secret_hash("cash-out", &(member, payee)))
    }

    pub(super) fn counter_account(&self, member: Account) -> Account {
        super::counter_of(&self.identity, member)
    }

    pub(super) fn reference_of(&self, member: Account) -> String {
        reference::of(&reference::code(self.secret_hash("reference", &member)))
    }

    fn cash_out_account(&self, member: Account, payee: &Party) -> Account {
        self.holding_account(&self.cash_out_name(member, payee))
    }

    /// Credits what has come for `member` so far, and returns their reference unless another has it.
    fn add_member(&mut self, member: Account) -> Result<Option<String>> {
        let reference = self.reference_of(member);
        let insert = "INSERT OR IGNORE INTO bank_members VALUES (?, ?)";
        self.tables.write(insert, (&reference, member.0))?;
        if self.member_with(&reference)? != Some(member) {
            return Ok(None);
        }
        let query = "DELETE FROM bank_unclaimed WHERE reference = ? RETURNING json_quote(item)";
        for item in self.json_rows::<String>(query, [&reference])? {
            // This is refused if the keeper has decided otherwise meanwhile.
            self.settle(&item, Decision::Assign(member))?;
        }
        Ok(Some(reference))
    }

    fn add_payee(&self, member: Account, payee: &Party) -> Result<Account> {
        let account = self.cash_out_account(member, payee);
        let insert = "INSERT OR IGNORE INTO bank_payees VALUES (?, ?, ?)";
        self.tables.write(insert, (account.0, member.0, json(payee))).map(|()| account)
    }

    /// Puts `account` on trial, and ends the trial of the oldest if there are too many.
    fn add_newcomer(&self, account: Account) -> Result<()> {
        self.tables.write("REPLACE INTO bank_newcomers (account) VALUES (?)", [account.0])?;
        let query = "DELETE FROM bank_newcomers
                     WHERE number = (SELECT max(number) FROM bank_newcomers) - ? RETURNING account";
        let oldest = self.tables.read(query, [NEWCOMERS_MAX], |row| row.get(0).map(Account))?;
        let Some(oldest) = oldest else { return Ok(()) };
        let holds = |account| self.tables.balance(account).map(|it| it > Amount::ZERO);
        if holds(oldest)?
            || holds(self.counter_account(oldest))?
            || self.tables.count_transfers(oldest)? > 0
        {
            return Ok(());
        }
        self.tables.write("DELETE FROM bank_payees WHERE account = ?", [oldest.0])?;
        let delete = "DELETE FROM bank_members WHERE reference = ? AND member = ?";
        self.tables.write(delete, (self.reference_of(oldest), oldest.0))
    }
}

const NO_BANK: &str = "this reserve has no bank account: ask its keeper for cash";

fn printed(Party { iban, name }: Party) -> BankAccount {
    BankAccount { iban: reference::printed(&iban), name }
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_protocol::Nonce;
    use harbormint_reserve::{Direction::Credit, Terms};
    use rusqlite::Connection;

    use super::*;

    #[test]
    fn strangers_push_out_only_enrolments_that_have_had_no_money() {
        let (key, database) = (SigningKey::from_seed([1; 32]), Connection::open_in_memory());
        let mut book = Book::open(database.unwrap(), key.clone(), Terms::PLAY, 0).unwrap();
        let accounts = Vec::from_iter((1..=20).map(|it| Account([it; 32])));
        book.enrol(accounts[0], None).unwrap();
        book.post(Credit, accounts[1], Amount(1), ("test", "a")).unwrap();
        book.post(Credit, book.counter_account(accounts[2]), Amount(1), ("test", "b")).unwrap();
        for &member in &accounts {
            let asked =
                Enrolment { reserve: key.public(), member, nonce: Nonce([0; 32]), payee: None };
            book.enrol_self(asked, None).unwrap().unwrap();
        }
        let is_kept = |it: &&Account| book.member_with(&book.reference_of(**it)).unwrap().is_some();
        let kept = Vec::from_iter(accounts.iter().filter(is_kept).map(|it| it.0[0]));
        assert_eq!(kept, [1, 2, 3, 17, 18, 19, 20]);
    }
}
