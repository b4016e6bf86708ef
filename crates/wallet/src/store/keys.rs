//! The tables of what callers know by keys of their own: payments, and tokens that are taken whole.

use harbormint_protocol::{Digest, Serial, encode};
use rusqlite::Result;

use super::{Store, decoded};
use crate::{Label, Operation};

impl Store {
    pub fn add_label(&self, operation: u64, Label { key, memo }: &Label) -> Result<()> {
        self.write("INSERT INTO labels VALUES (?, ?, ?)", (operation, key, memo))
    }

    pub fn label(&self, operation: u64) -> Result<Option<Label>> {
        let query = "SELECT key, memo FROM labels WHERE operation = ?";
        let parse = |row: &rusqlite::Row| Ok(Label { key: row.get(0)?, memo: row.get(1)? });
        Ok(self.read(query, [operation.cast_signed()], parse)?.pop())
    }

    /// The newest operation with this key.
    pub fn labelled(&self, key: &str) -> Result<Option<Operation>> {
        let query = "SELECT operation FROM operations
            WHERE number = (SELECT max(operation) FROM labels WHERE key = ?)";
        Ok(self.read(query, [key], |row| decoded(row, 0))?.pop())
    }

    /// The operations whose keys begin with `prefix`, oldest first.
    pub fn labelled_under(&self, prefix: &str) -> Result<Vec<(Label, Operation)>> {
        let query = "SELECT key, memo, operations.operation FROM labels INDEXED BY labels_by_key
            JOIN operations ON number = labels.operation
            WHERE key >= ?1 AND key < ?1 || char(0x10ffff) ORDER BY number";
        self.read(query, [prefix], |row| {
            Ok((Label { key: row.get(0)?, memo: row.get(1)? }, decoded(row, 2)?))
        })
    }

    pub fn add_whole_token(&self, key: Digest, operation: u64, serials: &[Serial]) -> Result<()> {
        self.write("INSERT INTO whole_tokens VALUES (?, ?, ?)", (key.0, operation, encode(serials)))
    }

    /// The operation that is taking the token with this key, or has taken it.
    pub fn taker(&self, key: Digest) -> Result<Option<u64>> {
        let query = "SELECT operation FROM whole_tokens WHERE key = ?";
        Ok(self.read(query, [key.0], |row| row.get(0))?.pop())
    }

    pub fn whole_tokens(&self, operation: u64) -> Result<Vec<(Digest, Vec<Serial>)>> {
        let query = "SELECT key, serials FROM whole_tokens WHERE operation = ?";
        self.read(query, [operation], |row| Ok((decoded(row, 0)?, decoded(row, 1)?)))
    }

    pub fn remove_whole_token(&self, key: Digest) -> Result<()> {
        self.write("DELETE FROM whole_tokens WHERE key = ?", [key.0])
    }
}
