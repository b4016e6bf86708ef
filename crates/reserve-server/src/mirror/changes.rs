//! Changes to rows as bytes, and back. This knows no table by name but the few that are left out, so
//! a new one is mirrored with no more code.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::encode;
use rusqlite::{
    Connection, Result,
    functions::FunctionFlags,
    params_from_iter,
    types::{FromSqlError, ValueRef},
};

use crate::schema;

/// These describe one folder, or are the log itself. Guardians store their rows again within seconds.
const LOCAL_TABLES: [&str; 6] =
    ["folder", "missed_spells", "restarted_here", "guardian_rows", "mirror", "row_sums"];

/// The first version of the tables that had a mirror. Later ones may add tables, and columns at the
/// end of a table, so that its records still replay.
const OLDEST_VERSION: u32 = 9;

/// The encoded changes that no record has yet.
#[derive(Clone, Default)]
pub(super) struct Pending(Arc<Mutex<Vec<u8>>>);

/// Makes changes again, from their bytes in pieces of any length.
pub(super) struct Applier<'a> {
    connection: &'a Connection,
    tables: BTreeMap<String, Table>,
    unread: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Change {
    /// The [version](schema::VERSION) whose columns these are.
    version: u32,
    table: String,
    /// Then `values` are the row's key, and otherwise all of it.
    is_deletion: bool,
    values: Vec<Value>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Value {
    Null,
    Integer(i64),
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

struct Table {
    /// With `rowid` if no column stands for it, since some lists are in its order.
    columns: Vec<String>,
    key: Vec<String>,
}

impl Pending {
    /// Collects all changes that `connection` makes from now on. The triggers are not stored.
    pub fn watch(connection: &Connection) -> Result<Self> {
        let pending = Self::default();
        let shared = pending.clone();
        connection.create_scalar_function(
            "changed",
            -1,
            FunctionFlags::default(),
            move |call| {
                let values = (2..call.len()).map(|at| call.get_raw(at));
                Change::new(call.get(0)?, call.get(1)?, values)?
                    .serialize(&mut *shared.lock())
                    .ok();
                Ok(0)
            },
        )?;
        for (name, Table { columns, key }) in tables(connection)? {
            let of = |row, names: &[String]| list(names, |it| format!("{row}.{it}"), ", ");
            let (old_key, new_key) = (of("old", &key), of("new", &key));
            let put = format!("SELECT changed('{name}', 0, {})", of("new", &columns));
            let delete = format!("SELECT changed('{name}', 1, {old_key})");
            // Its count of commits changes with every guardian's row.
            let update = if name == "reserve" { "UPDATE OF supply" } else { "UPDATE" };
            connection.execute_batch(&format!(
                "CREATE TEMP TRIGGER {name}_inserted AFTER INSERT ON {name} BEGIN {put}; END;
                 CREATE TEMP TRIGGER {name}_deleted AFTER DELETE ON {name} BEGIN {delete}; END;
                 CREATE TEMP TRIGGER {name}_updated AFTER {update} ON {name} BEGIN
                     {delete} WHERE ({old_key}) IS NOT ({new_key}); {put};
                 END;"
            ))?;
        }
        Ok(pending)
    }

    pub fn lock(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether `contents` begin with a change that release 0.5 has made.
pub(super) fn are_of_oldest_version(contents: &[u8]) -> bool {
    contents.starts_with(&encode(&OLDEST_VERSION))
}

/// Shows `visit` the changes that would fill an empty database with the rows of this one.
pub(super) fn dump(
    connection: &Connection,
    mut visit: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    for (name, Table { columns, .. }) in tables(connection)? {
        let mut query =
            connection.prepare(&format!("SELECT {} FROM {name}", columns.join(", ")))?;
        let mut rows = query.query(())?;
        while let Some(row) = rows.next()? {
            let values = (0..columns.len()).map(|at| row.get_ref_unwrap(at));
            visit(&encode(&Change::new(name.clone(), false, values)?))?;
        }
    }
    Ok(())
}

impl<'a> Applier<'a> {
    pub fn new(connection: &'a Connection) -> Result<Self> {
        Ok(Self { connection, tables: tables(connection)?, unread: Vec::new() })
    }

    /// Readies the database for a [`dump`].
    pub fn clear(&self) -> Result<()> {
        let clear = |name| self.connection.execute_batch(&format!("DELETE FROM {name}"));
        self.tables.keys().try_for_each(clear)
    }

    pub fn apply(&mut self, bytes: &[u8]) -> Result<()> {
        self.unread.extend(bytes);
        let (mut rest, mut left) = (&self.unread[..], self.unread.len());
        while let Ok(change) = Change::deserialize(&mut rest) {
            self.make(change)?;
            left = rest.len();
        }
        self.unread.drain(..self.unread.len() - left);
        Ok(())
    }

    /// Fails if the bytes have ended within a change.
    pub fn finish(self) -> Result<()> {
        self.unread.is_empty().then_some(()).ok_or_else(foreign)
    }

    fn make(&self, Change { version, table: name, is_deletion, values }: Change) -> Result<()> {
        let is_known = (OLDEST_VERSION..=schema::VERSION).contains(&version);
        let table = self.tables.get(&name).filter(|_| is_known).ok_or_else(foreign)?;
        let statement = if is_deletion {
            let is_key = list(&table.key, |it| format!("{it} = ?"), " AND ");
            format!("DELETE FROM {name} WHERE {is_key}")
        } else {
            let columns = table.first_columns(values.len());
            let places = list(&columns, |_| "?".into(), ", ");
            format!("REPLACE INTO {name} ({}) VALUES ({places})", columns.join(", "))
        };
        let values = params_from_iter(values.iter().map(Value::as_sql));
        self.connection.prepare_cached(&statement)?.execute(values).map(drop)
    }
}

impl Table {
    /// The columns of this table when it had only `count`. The others then get their defaults.
    fn first_columns(&self, count: usize) -> Vec<String> {
        let named = self.columns.len() - usize::from(self.key == ["rowid"]);
        let added = self.columns.len().saturating_sub(count).min(named);
        [&self.columns[..named - added], &self.columns[named..]].concat()
    }
}

impl Change {
    fn new<'a>(
        table: String,
        is_deletion: bool,
        values: impl Iterator<Item = ValueRef<'a>>,
    ) -> Result<Self> {
        let own = |value| match value {
            ValueRef::Null => Ok(Value::Null),
            ValueRef::Integer(it) => Ok(Value::Integer(it)),
            ValueRef::Text(it) => Ok(Value::Text(it.into())),
            ValueRef::Blob(it) => Ok(Value::Blob(it.into())),
            ValueRef::Real(_) => Err(FromSqlError::InvalidType.into()),
        };
        let values = values.map(own).collect::<Result<_>>()?;
        Ok(Self { version: schema::VERSION, table, is_deletion, values })
    }
}

impl Value {
    fn as_sql(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(it) => ValueRef::Integer(*it),
            Self::Text(it) => ValueRef::Text(it),
            Self::Blob(it) => ValueRef::Blob(it),
        }
    }
}

/// The tables that are mirrored.
fn tables(connection: &Connection) -> Result<BTreeMap<String, Table>> {
    let query = "SELECT name, wr FROM pragma_table_list
                 WHERE schema = 'main' AND type = 'table' AND name NOT LIKE 'sqlite%'";
    let mut query = connection.prepare(query)?;
    let mut columns = connection.prepare("SELECT name, type, pk > 0 FROM pragma_table_info(?)")?;
    let mut tables = BTreeMap::new();
    for row in query.query_map((), |row| row.try_into())? {
        let (name, is_without_rowid): (String, bool) = row?;
        let all: Vec<(String, String, bool)> =
            columns.query_map([&name], |row| row.try_into())?.collect::<Result<_>>()?;
        let primary = Vec::from_iter(all.iter().filter(|(.., is_primary)| *is_primary));
        let is_alias = matches!(primary[..], [(_, kind, _)] if kind == "INTEGER");
        let mut table = Table {
            columns: all.iter().map(|(name, ..)| name.clone()).collect(),
            key: primary.iter().map(|(name, ..)| name.clone()).collect(),
        };
        if !is_without_rowid && !is_alias {
            table.key = vec!["rowid".into()];
            table.columns.push("rowid".into());
        }
        if !LOCAL_TABLES.contains(&name.as_str()) {
            tables.insert(name, table);
        }
    }
    Ok(tables)
}

fn list(names: &[String], show: impl Fn(&String) -> String, separator: &str) -> String {
    Vec::from_iter(names.iter().map(show)).join(separator)
}

fn foreign() -> rusqlite::Error {
    FromSqlError::Other("another release has written the mirror: restore with that one".into())
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_the_oldest_version_replays_in_a_table_that_has_gained_a_column() {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch("CREATE TABLE t (a TEXT, added INTEGER DEFAULT 7)").unwrap();
        let apply = |version| {
            let values = vec![Value::Text(b"a".into()), Value::Integer(5)];
            let change = Change { version, table: "t".into(), is_deletion: false, values };
            Applier::new(&database)?.apply(&encode(&change))
        };
        assert!(apply(schema::VERSION + 1).is_err());
        apply(OLDEST_VERSION).unwrap();
        let row = database.query_row("SELECT a, added, rowid FROM t", (), |row| row.try_into());
        assert_eq!(row, Ok(("a".to_owned(), 7, 5)));
    }
}
