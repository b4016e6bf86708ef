//! A checksum for each table that the journal does not vouch for, such as the bank's and the tellers'.
//!
//! It is the sum of the rows' hashes, so triggers keep it up to date at the cost of one row. This
//! knows no table by name but those that are left out, so a new one is covered with no more code.
//!
//! A sum takes a whole table to check. So a running reserve also keeps each row's hash in memory, and
//! changes or deletes no row that it has not written.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use harbormint_protocol::hash;
use rusqlite::{
    Connection, Result,
    functions::{Context, FunctionFlags},
    types::ValueRef,
};

use crate::{fingerprints::rot, schema};

/// A migration changes rows with no trigger, so a sum counts only under its `version` of the tables.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS row_sums (
        name TEXT PRIMARY KEY,
        version INTEGER NOT NULL,
        sum INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
";

/// [`crate::corruption`] checks these in other ways, or they are signed. They change with every payment.
const LEFT_OUT: &str = "'row_sums', 'backup_key', 'reserve', 'journal', 'chain', 'balances',
    'transfers_by_payer', 'refusals', 'mirror', 'folder', 'guardian_rows'";

/// A table with no more rows than this is checked whole before each of the keeper's calls.
const SMALL_ROWS_MAX: u32 = 256;

/// The tables that have sums, and how many of their rows have each hash.
#[derive(Clone, Default)]
pub(crate) struct KnownRows {
    tables: Vec<String>,
    /// `None` while transactions may be undone, as in a restore.
    counts: Arc<Mutex<Option<BTreeMap<i64, u32>>>>,
}

impl KnownRows {
    /// Takes the rows as they are. From now on, no transaction may be undone.
    pub fn learn(&self, connection: &Connection) -> Result<()> {
        let mut counts = BTreeMap::new();
        for table in &self.tables {
            each_hash(connection, table, |row| *counts.entry(row).or_default() += 1)?;
        }
        *self.lock() = Some(counts);
        Ok(())
    }

    /// Fails if a small table differs from what was written to it.
    pub fn check_small(&self, connection: &Connection) -> Result<()> {
        for table in &self.tables {
            if !is_large(connection, table)? {
                check(connection, table)?;
            }
        }
        Ok(())
    }

    fn follow(&self, row: i64, sign: i32) -> Result<()> {
        let Some(counts) = &mut *self.lock() else { return Ok(()) };
        match counts.remove(&row).unwrap_or_default().checked_add_signed(sign).ok_or_else(rot)? {
            0 => {}
            count => _ = counts.insert(row, count),
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Option<BTreeMap<i64, u32>>> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Fails if `table` differs from what was written to it. It reads every row.
pub(crate) fn check(connection: &Connection, table: &str) -> Result<()> {
    let mut written =
        connection.prepare_cached("SELECT 1 FROM row_sums WHERE name = ? AND sum = ?")?;
    written.exists((table, sum(connection, table)?))?.then_some(()).ok_or_else(rot)
}

/// Takes the tables as they are, which must have been checked, and follows all that `connection` changes.
pub(crate) fn watch(connection: &Connection) -> Result<KnownRows> {
    let mut known = KnownRows::default();
    let shared = known.clone();
    let add = move |call: &mut Context| {
        let (row, sign) = (hash_of((2..call.len()).map(|at| call.get_raw(at))), call.get(1)?);
        shared.follow(row, sign)?;
        Ok(call.get::<i64>(0)?.wrapping_add(row.wrapping_mul(sign.into())))
    };
    connection.create_scalar_function("add_row", -1, FunctionFlags::default(), add)?;
    // Otherwise `REPLACE` deletes rows with no trigger.
    connection.pragma_update(None, "recursive_triggers", true)?;
    let transaction = connection.unchecked_transaction()?;
    connection.execute_batch(SCHEMA)?;
    connection.execute("DELETE FROM row_sums WHERE version != ?", [schema::VERSION])?;
    let query = format!(
        "SELECT name FROM pragma_table_list
         WHERE schema = 'main' AND name NOT LIKE 'sqlite%' AND name NOT IN ({LEFT_OUT})"
    );
    let names = connection.prepare(&query)?.query_map((), |row| row.get(0))?.collect();
    let names: Result<Vec<String>> = names;
    known.tables = names?;
    for name in &known.tables {
        if !connection.prepare("SELECT 1 FROM row_sums WHERE name = ?")?.exists([name])? {
            let row = (name, schema::VERSION, sum(connection, name)?);
            connection.execute("INSERT INTO row_sums VALUES (?, ?, ?)", row)?;
        }
        let all = connection.prepare(&format!("SELECT * FROM {name}"))?;
        let add = |row, sign| {
            let values = Vec::from_iter(all.column_names().map(|it| format!("{row}.{it}")));
            let values = values.join(", ");
            format!(
                "UPDATE row_sums SET sum = add_row(sum, {sign}, {values}) WHERE name = '{name}';"
            )
        };
        let (put, take) = (add("new", 1), add("old", -1));
        connection.execute_batch(&format!(
            "CREATE TEMP TRIGGER {name}_sum_in AFTER INSERT ON {name} BEGIN {put} END;
             CREATE TEMP TRIGGER {name}_sum_out AFTER DELETE ON {name} BEGIN {take} END;
             CREATE TEMP TRIGGER {name}_sum_over AFTER UPDATE ON {name} BEGIN {take} {put} END;"
        ))?;
    }
    transaction.commit().map(|()| known)
}

/// Whether any table differs from what was written to it.
pub(crate) fn has_rotted(connection: &Connection) -> Result<bool> {
    if !connection.table_exists(None, "row_sums")? {
        return Ok(false);
    }
    let query = "SELECT name, sum FROM row_sums, pragma_user_version WHERE version = user_version";
    for row in connection.prepare(query)?.query_map((), |row| row.try_into())? {
        let (name, written): (String, i64) = row?;
        if !connection.table_exists(None, name.as_str())? || sum(connection, &name)? != written {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The first table with damage that [`KnownRows::check_small`] cannot see: in an index, or in any row of a large one.
pub(crate) fn find_unseen_damage(connection: &Connection) -> Result<Option<String>> {
    let _snapshot = connection.unchecked_transaction()?;
    let query = "SELECT name, sum FROM row_sums, pragma_user_version WHERE version = user_version";
    for row in connection.prepare(query)?.query_map((), |row| row.try_into())? {
        let (name, written): (String, i64) = row?;
        let query = "SELECT * FROM pragma_integrity_check(?)";
        let verdict: String = connection.query_row(query, [&name], |row| row.get(0))?;
        if verdict != "ok" || is_large(connection, &name)? && sum(connection, &name)? != written {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

fn is_large(connection: &Connection, table: &str) -> Result<bool> {
    let query = format!("SELECT 1 FROM {table} LIMIT 1 OFFSET {SMALL_ROWS_MAX}");
    connection.prepare_cached(&query)?.exists(())
}

fn sum(connection: &Connection, table: &str) -> Result<i64> {
    let mut sum = 0_i64;
    each_hash(connection, table, |row| sum = sum.wrapping_add(row)).map(|()| sum)
}

fn each_hash(connection: &Connection, table: &str, mut visit: impl FnMut(i64)) -> Result<()> {
    let mut query = connection.prepare_cached(&format!("SELECT * FROM {table}"))?;
    let columns = query.column_count();
    let mut hashes =
        query.query_map((), |row| Ok(hash_of((0..columns).map(|at| row.get_ref_unwrap(at)))))?;
    hashes.try_for_each(|row| row.map(&mut visit))
}

fn hash_of<'a>(row: impl Iterator<Item = ValueRef<'a>>) -> i64 {
    let parts = Vec::from_iter(row.map(|value| match value {
        ValueRef::Null => (0_u8, 0, &[][..]),
        ValueRef::Integer(it) => (1, it, &[][..]),
        ValueRef::Real(it) => (2, it.to_bits().cast_signed(), &[][..]),
        ValueRef::Text(it) => (3, 0, it),
        ValueRef::Blob(it) => (4, 0, it),
    }));
    let digest = hash("harbormint/1/reserve/row", &parts);
    i64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use harbormint_reserve::Terms;

    use super::*;
    use crate::folder;

    #[test]
    fn an_index_that_differs_from_its_table_is_found_while_the_reserve_runs() {
        let root = tempfile::tempdir().unwrap();
        let key = folder::identity(root.path()).unwrap();
        let (mut book, ..) = folder::open(root.path(), key, Terms::PLAY).unwrap();
        let insert = "INSERT INTO journal_times VALUES (5, 6, 7)";
        book.transact(|it| it.tables.write(insert, ())).unwrap();
        folder::check_tables(root.path()).unwrap();
        let damage = "PRAGMA writable_schema = ON; UPDATE sqlite_schema
            SET sql = replace(sql, '(length)', '(supply)') WHERE name = 'journal_times_by_length'";
        book.tables.0.execute_batch(damage).unwrap();
        let said = folder::check_tables(root.path()).unwrap_err().to_string();
        assert!(said.contains("is damaged"), "{said}");
    }

    #[test]
    fn a_rotten_row_of_a_table_of_any_size_is_neither_changed_nor_replaced_nor_deleted() {
        for change in [
            "UPDATE bank_payouts SET state = 'cancelled' WHERE id = ?",
            "REPLACE INTO bank_payouts VALUES (?, '', 1, '', 'booked')",
            "DELETE FROM bank_payouts WHERE id = ?",
        ] {
            let root = tempfile::tempdir().unwrap();
            let key = folder::identity(root.path()).unwrap();
            let (mut book, ..) = folder::open(root.path(), key, Terms::PLAY).unwrap();
            let insert = "INSERT INTO bank_payouts VALUES (?, '', 3000, '', 'exported')";
            book.transact(|it| {
                (0..2 * SMALL_ROWS_MAX).try_for_each(|id| it.tables.write(insert, [id.to_string()]))
            })
            .unwrap();
            let disk = Connection::open(root.path().join(folder::DATABASE)).unwrap();
            disk.execute("UPDATE bank_payouts SET amount = 7096 WHERE id = '1'", ()).unwrap();
            let mut run = |id| book.transact(|it| it.marked(|it| it.tables.write(change, [id])));
            run("2").unwrap();
            assert!(run("1").unwrap_err().to_string().contains("has rotted"), "{change}");
        }
    }
}
