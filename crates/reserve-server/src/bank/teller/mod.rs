//! Tellers take cash in and hand it out. A teller's key can do nothing else.
//!
//! It credits an enrolled member, up to a limit, and debits only what a member has put on the counter.
//! Each entry is an adjustment under a reference that names the teller and a receipt, so it is made once.

mod server;

use harbormint_bank::{
    orders::{Drawer, Outcome, teller_digest},
    reference,
};
use harbormint_protocol::{Account, Amount, Digest};
use harbormint_reserve::{Adjustment, Direction, Rejection};
use rusqlite::{Result, Row};
pub(crate) use server::routes;

use super::refused;
use crate::{book::Book, freshness::Lineage};

/// A key counts only under its `lineage`: a folder that has gone back may lack its removal, and its entries.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS tellers (
        name TEXT PRIMARY KEY,
        cash_max INTEGER NOT NULL,
        taken INTEGER NOT NULL,
        handed INTEGER NOT NULL,
        key BLOB NOT NULL,
        lineage BLOB NOT NULL
    ) STRICT;
";

/// What a teller asks for. With no member it only learns about its drawer.
struct Task {
    key: String,
    /// As the member has told it.
    reference: Option<String>,
    entry: Option<(Direction, Amount, String)>,
}

/// How things stand after a task.
struct Counter {
    drawer: Drawer,
    customer: Option<Customer>,
}

struct Customer {
    reference: String,
    account: Account,
    counter: Account,
    waiting: Amount,
}

/// Why a task was not done. Nothing was changed.
enum Objection {
    UnknownKey,
    UnknownMember,
    /// Only so much more can be taken in.
    OverLimit(Amount),
    /// The member has put only so much on the counter.
    NotCashedOut(Amount),
    Reserve(harbormint_reserve::Error),
}

impl Book {
    pub(super) fn add_teller(
        &self,
        name: &str,
        key: Digest,
        cash_max: Amount,
        lineage: Lineage,
    ) -> Result<Outcome> {
        if self.drawers()?.iter().any(|it| it.name == name) {
            return Ok(refused(
                "there is a teller of that name: count their drawer, and remove them first",
            ));
        }
        let row = (name, cash_max.0.min(i64::MAX as u64), key.0, lineage.to_bytes());
        self.tables
            .write("INSERT INTO tellers VALUES (?, ?, 0, 0, ?, ?)", row)
            .map(|()| Outcome::Done)
    }

    pub(super) fn remove_teller(&self, name: &str) -> Result<Outcome> {
        let removed =
            self.tables.read("DELETE FROM tellers WHERE name = ? RETURNING *", [name], drawer)?;
        Ok(removed
            .map_or(refused("there is no teller of that name"), |it| Outcome::Drawers(vec![it])))
    }

    pub(super) fn drawers(&self) -> Result<Vec<Drawer>> {
        self.tables
            .0
            .prepare_cached("SELECT * FROM tellers ORDER BY name")?
            .query_map((), drawer)?
            .collect()
    }

    /// Voids their keys, since the original of this folder may have.
    pub(crate) fn suspend_tellers(&self) -> Result<()> {
        self.tables.write("UPDATE tellers SET lineage = x''", ())
    }

    fn serve_teller(&mut self, task: Task, lineage: Lineage) -> Result<Result<Counter, Objection>> {
        if self.tables.is_copy()? {
            return Ok(Err(Objection::Reserve(Rejection::Copy.into())));
        }
        let query = "SELECT * FROM tellers WHERE key = ? AND lineage = ?";
        let signed_in = (teller_digest(&task.key).0, lineage.to_bytes());
        let Some(mut drawer) = self.tables.read(query, signed_in, drawer)? else {
            return Ok(Err(Objection::UnknownKey));
        };
        let Some(told) = task.reference else { return Ok(Ok(Counter { drawer, customer: None })) };
        // People leave the two letters out.
        let found = [reference::find(&told), reference::find(&format!("RF{told}"))];
        let reference = found.into_iter().flatten().next().unwrap_or_default();
        let Some(account) = self.member_with(&reference)? else {
            return Ok(Err(Objection::UnknownMember));
        };
        let counter = self.counter_account(account);
        if let Some((direction, amount, receipt)) = task.entry {
            let name = format!("teller {} {receipt}", drawer.name);
            let entry = Adjustment {
                account: if direction == Direction::Credit { account } else { counter },
                direction,
                amount,
                reference: Adjustment::reference_of(&name),
            };
            if let Err(objection) = self.enter_cash(&mut drawer, entry)? {
                return Ok(Err(objection));
            }
            self.note_cause(entry.reference, ("keeper", &name))?;
            self.keep_enrolled(account)?;
        }
        let (reference, waiting) = (reference::printed(&reference), self.tables.balance(counter)?);
        Ok(Ok(Counter {
            drawer,
            customer: Some(Customer { reference, account, counter, waiting }),
        }))
    }

    fn enter_cash(
        &mut self,
        drawer: &mut Drawer,
        entry: Adjustment,
    ) -> Result<Result<(), Objection>> {
        if self.tables.number(entry.id(&self.identity.public()).0)?.is_some() {
            return Ok(Ok(()));
        }
        let (sum, most) = match entry.direction {
            Direction::Credit => {
                let room = drawer
                    .cash_max
                    .0
                    .saturating_add(drawer.handed.0)
                    .saturating_sub(drawer.taken.0);
                (&mut drawer.taken, Amount(room))
            }
            Direction::Debit => (&mut drawer.handed, self.tables.balance(entry.account)?),
        };
        let Some(new_sum) = sum
            .try_add(entry.amount)
            .ok()
            .filter(|it| entry.amount <= most && it.0 <= i64::MAX as u64)
        else {
            return Ok(Err(match entry.direction {
                Direction::Credit => Objection::OverLimit(most),
                Direction::Debit => Objection::NotCashedOut(most),
            }));
        };
        match self.adjust(entry, false)?.map(|it| it.refusal) {
            Ok(None) => *sum = new_sum,
            Ok(Some(refusal)) => return Ok(Err(Objection::Reserve(refusal.into()))),
            Err(rejection) => return Ok(Err(Objection::Reserve(rejection.into()))),
        }
        let update = "UPDATE tellers SET taken = ?, handed = ? WHERE name = ?";
        self.tables.write(update, (drawer.taken.0, drawer.handed.0, &drawer.name)).map(Ok)
    }
}

fn drawer(row: &Row) -> Result<Drawer> {
    let amount = |at| row.get(at).map(Amount);
    Ok(Drawer { name: row.get(0)?, cash_max: amount(1)?, taken: amount(2)?, handed: amount(3)? })
}
