//! A checksum for each table that the journal does not vouch for, such as the bank's and the tellers'.
//!
//! It is the sum of the rows' hashes, so triggers keep it up to date at the cost of one row. This
//! knows no table by name but those that are left out, so a new one is covered with no more code.

use harbormint_protocol::hash;
use rusqlite::{
    Connection, Result,
    functions::{Context, FunctionFlags},
    types::ValueRef,
};

use crate::schema;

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

/// Takes the tables as they are, which must have been checked, and follows all that `connection` changes.
pub(crate) fn watch(connection: &Connection) -> Result<()> {
    let add = |call: &mut Context| {
        let row = hash_of((2..call.len()).map(|at| call.get_raw(at)));
        Ok(call.get::<i64>(0)?.wrapping_add(row.wrapping_mul(call.get(1)?)))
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
    for name in names? {
        if !connection.prepare("SELECT 1 FROM row_sums WHERE name = ?")?.exists([&name])? {
            let row = (&name, schema::VERSION, sum(connection, &name)?);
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
    transaction.commit()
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

fn sum(connection: &Connection, table: &str) -> Result<i64> {
    let mut query = connection.prepare(&format!("SELECT * FROM {table}"))?;
    let columns = query.column_count();
    let mut hashes =
        query.query_map((), |row| Ok(hash_of((0..columns).map(|at| row.get_ref_unwrap(at)))))?;
    hashes.try_fold(0, |sum: i64, row| Ok(sum.wrapping_add(row?)))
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
