//! Who the tellers are, and how much cash each has moved.

use std::cmp::Reverse;

use harbormint_bank::orders::{Drawer, Outcome};
use harbormint_protocol::{Amount, Digest, Nonce};
use harbormint_reserve::{Adjustment, Direction, Movement};
use rusqlite::{Result, Row};

use crate::{bank::refused, book::Book, freshness::Lineage};

/// A key counts only under its `lineage`: a folder that has gone back may lack its removal, and its entries.
///
/// A removed teller keeps its row, so that a call which has lost its answer can be repeated.
/// `since` is how long the journal was when its drawer began.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS tellers (
        name TEXT PRIMARY KEY,
        cash_max INTEGER NOT NULL,
        taken INTEGER NOT NULL,
        handed INTEGER NOT NULL,
        key BLOB NOT NULL,
        lineage BLOB NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS teller_terms (
        name TEXT PRIMARY KEY,
        since INTEGER NOT NULL,
        is_removed INTEGER NOT NULL
    ) STRICT;
";

/// A teller of release 0.5 has no term.
const TELLERS: &str = "
    SELECT name, cash_max, taken, handed, key, lineage, since, coalesce(is_removed, 0)
    FROM tellers LEFT JOIN teller_terms USING (name) ORDER BY name";

pub(super) struct Teller {
    pub drawer: Drawer,
    pub key: Digest,
    lineage: Vec<u8>,
    since: Option<u64>,
    is_removed: bool,
}

impl Teller {
    pub fn is_at_work(&self, lineage: &Lineage) -> bool {
        !self.is_removed && self.lineage == lineage.to_bytes()
    }
}

/// The text of the reference of a teller's entry. The keeper types it to undo or repeat that.
pub(super) fn reference_text(teller: &str, receipt: &str) -> String {
    format!("teller {teller} {receipt}")
}

fn teller_in(reference: &str) -> Option<&str> {
    Some(reference.strip_prefix("teller ")?.rsplit_once(' ')?.0)
}

impl Book {
    /// A teller that exists gets the new key if its own is void, or if this may repeat the call that made it.
    pub(in crate::bank) fn add_teller(
        &self,
        name: &str,
        key: Digest,
        cash_max: Amount,
        lineage: Lineage,
    ) -> Result<Outcome> {
        let cash_max = cash_max.0.min(i64::MAX as u64);
        let row = (name, cash_max, key.0, lineage.to_bytes());
        match self.teller(name)?.filter(|it| !it.is_removed) {
            None => {
                self.tables.write("REPLACE INTO tellers VALUES (?, ?, 0, 0, ?, ?)", row)?;
                self.put_term(name, self.tables.length(), false)?;
            }
            Some(it @ Teller { drawer: Drawer { taken, handed, .. }, .. }) => {
                let is_unused = taken.max(handed) == Amount::ZERO;
                if it.is_at_work(&lineage) && !(is_unused && it.drawer.cash_max.0 == cash_max) {
                    return Ok(refused(
                        "there is a teller of that name: count their drawer, and remove them first",
                    ));
                }
                let update =
                    "UPDATE tellers SET cash_max = ?2, key = ?3, lineage = ?4 WHERE name = ?1";
                self.tables.write(update, row)?;
            }
        }
        Ok(Outcome::Done)
    }

    pub(in crate::bank) fn remove_teller(&self, name: &str) -> Result<Outcome> {
        let Some(teller) = self.teller(name)? else {
            return Ok(refused("there is no teller of that name"));
        };
        if !teller.is_removed {
            self.put_term(name, self.start_of_drawer(&teller)?, true)?;
        }
        Ok(Outcome::Drawers(vec![teller.drawer]))
    }

    pub(in crate::bank) fn drawers(&self) -> Result<Vec<Drawer>> {
        Ok(self.tellers()?.into_iter().filter(|it| !it.is_removed).map(|it| it.drawer).collect())
    }

    /// Voids their keys, since the original of this folder may have.
    pub(crate) fn suspend_tellers(&self) -> Result<()> {
        self.tables.write("UPDATE tellers SET lineage = x''", ())
    }

    /// Brings a drawer up to date with an entry that was just made under a reference of its teller's.
    /// So it also follows what the keeper undoes, or enters again from the teller's records.
    pub(crate) fn count_cash(&self, entry: &Adjustment) -> Result<()> {
        let query = "SELECT name FROM journal_causes WHERE reference = ? AND kind = 'keeper'";
        let text: Option<String> =
            self.tables.read(query, [entry.reference.0], |row| row.get(0))?;
        let named = text.as_deref().and_then(teller_in);
        let Some(teller) = named.map(|name| self.teller(name)).transpose()?.flatten() else {
            return Ok(());
        };
        let mut entries = self.tables.adjustments_with(entry.reference)?.into_iter();
        let undone = entries.find_map(|it| match it {
            Movement::Adjustment(it) if it.direction != entry.direction => Some(it),
            _ => None,
        });
        let since = undone.map(|_| self.start_of_drawer(&teller)).transpose()?;
        let Drawer { name, mut taken, mut handed, .. } = teller.drawer;
        let sum = match undone.unwrap_or(*entry).direction {
            Direction::Credit => &mut taken.0,
            Direction::Debit => &mut handed.0,
        };
        match undone {
            None => *sum = sum.saturating_add(entry.amount.0).min(i64::MAX as u64),
            Some(it) if self.tables.number(it.id(&self.identity.public()).0)? > since => {
                *sum = sum.saturating_sub(entry.amount.min(it.amount).0);
            }
            // That cash was in an earlier drawer.
            Some(_) => {}
        }
        let update = "UPDATE tellers SET taken = ?, handed = ? WHERE name = ?";
        self.tables.write(update, (taken.0, handed.0, name))
    }

    /// How long the journal was when the drawer of `teller` began.
    ///
    /// Release 0.5 did not record that. Its drawer has the teller's latest entries, as far as they add up to it.
    fn start_of_drawer(&self, teller: &Teller) -> Result<u64> {
        let Teller { drawer: Drawer { name, taken, handed, .. }, since: None, .. } = teller else {
            return Ok(teller.since.unwrap_or_default());
        };
        let query = "SELECT reference, name FROM journal_causes WHERE kind = 'keeper'";
        let mut entries = Vec::new();
        for cause in self.tables.0.prepare(query)?.query_map((), |row| row.try_into())? {
            let (reference, text): (_, String) = cause?;
            if teller_in(&text) == Some(name)
                && let Some(Movement::Adjustment(entry)) =
                    self.tables.adjustments_with(Nonce(reference))?.first()
            {
                entries.push((self.tables.number(entry.id(&self.identity.public()).0)?, *entry));
            }
        }
        entries.sort_by_key(|(line, _)| Reverse(*line));
        let (mut taken, mut handed) = (*taken, *handed);
        let earlier = entries.into_iter().find(|(_, entry)| {
            let left = if entry.direction == Direction::Credit { &mut taken } else { &mut handed };
            left.try_sub(entry.amount).map(|rest| *left = rest).is_err()
        });
        let since = earlier.and_then(|(line, _)| line).unwrap_or_default();
        self.put_term(name, since, false).map(|()| since)
    }

    /// Also those that are removed.
    pub(super) fn tellers(&self) -> Result<Vec<Teller>> {
        ["tellers", "teller_terms"]
            .iter()
            .try_for_each(|it| crate::row_sums::check(&self.tables.0, it))?;
        self.tables.0.prepare_cached(TELLERS)?.query_map((), teller)?.collect()
    }

    pub(super) fn teller(&self, name: &str) -> Result<Option<Teller>> {
        Ok(self.tellers()?.into_iter().find(|it| it.drawer.name == name))
    }

    fn put_term(&self, name: &str, since: u64, is_removed: bool) -> Result<()> {
        self.tables.write("REPLACE INTO teller_terms VALUES (?, ?, ?)", (name, since, is_removed))
    }
}

fn teller(row: &Row) -> Result<Teller> {
    let (name, cash_max, taken, handed, key, lineage, since, is_removed) = row.try_into()?;
    let [cash_max, taken, handed] = [cash_max, taken, handed].map(Amount);
    let drawer = Drawer { name, cash_max, taken, handed };
    Ok(Teller { drawer, key: Digest(key), lineage, since, is_removed })
}
