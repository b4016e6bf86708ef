//! The tables of what callers know by keys of their own: payments, and tokens that are taken whole.

use harbormint_protocol::{Digest, Serial, encode};
use rusqlite::Result;

use super::{Store, decoded};
use crate::{Label, Operation};

impl Store {
    pub fn add_label(
        &self,
        operation: u64,
        Label { key, memo }: &Label,
        tag_index: u32,
        is_recalled: bool,
    ) -> Result<()> {
        let values = (operation, key, memo, tag_index, is_recalled);
        self.write("REPLACE INTO labels VALUES (?, ?, ?, ?, ?)", values)
    }

    /// The key of `operation`, and the index of its first tag.
    pub fn key_of(&self, operation: u64) -> Result<Option<(String, u32)>> {
        let query = "SELECT key, tag_index FROM labels WHERE operation = ?";
        Ok(self.read(query, [operation], |row| Ok((row.get(0)?, row.get(1)?)))?.pop())
    }

    pub fn is_recalled(&self, operation: u64) -> Result<bool> {
        let query = "SELECT is_recalled FROM labels WHERE operation = ?";
        Ok(self.read(query, [operation.cast_signed()], |row| row.get(0))?.contains(&true))
    }

    pub fn label(&self, operation: u64) -> Result<Option<Label>> {
        let query = "SELECT key, memo FROM labels WHERE operation = ?";
        let parse = |row: &rusqlite::Row| Ok(Label { key: row.get(0)?, memo: row.get(1)? });
        Ok(self.read(query, [operation.cast_signed()], parse)?.pop())
    }

    /// The operation that has come furthest with this key. A restore may have listed it before the others.
    pub fn labelled(&self, key: &str) -> Result<Option<Operation>> {
        let query = "SELECT operation FROM operations
            WHERE number = (SELECT operation FROM labels WHERE key = ?
                ORDER BY tag_index DESC, is_recalled DESC, operation DESC LIMIT 1)";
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
