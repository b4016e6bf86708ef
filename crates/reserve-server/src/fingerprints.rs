//! Notices rot while the reserve runs. [A start](crate::corruption) has found the database sound.
//!
//! A checksum in a row cannot show that the row is missing, as when its key has rotted, and the reserve
//! would then pay twice. So memory has a few bytes for each row that an answer rests on.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    hash::{BuildHasher, Hash, RandomState},
};

use rusqlite::{
    Connection, Error, Result,
    types::{FromSql, FromSqlError},
};

/// What a key of 32 bytes leads to.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) enum Kind {
    Supply,
    Balance,
    /// A movement's place in the journal.
    Number,
    Refusal,
    /// How many a payer has made.
    Transfers,
    Eras,
    /// All the debits that wait, under one key.
    Arrears,
    IsCopy,
}

#[derive(Default)]
pub(crate) struct Fingerprints {
    /// It is secret, so that nobody can choose keys that collide.
    hasher: RandomState,
    rows: RefCell<BTreeMap<u64, u32>>,
    /// Of the hash after each movement.
    chain: RefCell<Vec<u32>>,
}

impl Fingerprints {
    /// Takes the database as it now is for sound.
    pub fn of(connection: &Connection) -> Result<Self> {
        let it = Self::default();
        for (kind, query) in [
            (Kind::Supply, "SELECT zeroblob(32), supply FROM reserve"),
            (Kind::Balance, "SELECT account, amount FROM balances"),
            (Kind::Number, "SELECT id, number FROM journal"),
            (Kind::Transfers, "SELECT payer, max(ordinal) FROM transfers_by_payer GROUP BY payer"),
            (Kind::IsCopy, "SELECT zeroblob(32), is_copy FROM folder"),
        ] {
            it.load::<u64>(connection, kind, query)?;
        }
        it.load::<Vec<u8>>(connection, Kind::Refusal, "SELECT id, refusal FROM refusals")?;
        it.load::<Vec<u8>>(connection, Kind::Eras, "SELECT mint, eras FROM eras")?;
        crate::arrears::note(connection, &it)?;
        let mut chain = connection.prepare("SELECT hash FROM chain ORDER BY number")?;
        for hash in chain.query_map((), |row| row.get(0))? {
            it.extend_chain(hash?);
        }
        Ok(it)
    }

    fn load<T: FromSql + Hash>(
        &self,
        connection: &Connection,
        kind: Kind,
        query: &str,
    ) -> Result<()> {
        for row in connection.prepare(query)?.query_map((), |it| Ok((it.get(0)?, it.get(1)?)))? {
            let (key, value): (_, T) = row?;
            self.note(kind, key, Some(value));
        }
        Ok(())
    }

    /// Follows a write. `None` is a row that is deleted.
    pub fn note(&self, kind: Kind, key: [u8; 32], value: Option<impl Hash>) {
        let (mut rows, key) = (self.rows.borrow_mut(), self.hasher.hash_one((kind, key)));
        match value {
            Some(value) => rows.insert(key, self.print(value)),
            None => rows.remove(&key),
        };
    }

    /// Returns what was `read`, if that is what was written.
    pub fn check<T: Hash>(&self, kind: Kind, key: [u8; 32], read: Option<T>) -> Result<Option<T>> {
        let written = self.rows.borrow().get(&self.hasher.hash_one((kind, key))).copied();
        (written == read.as_ref().map(|it| self.print(it))).then_some(read).ok_or_else(rot)
    }

    pub fn extend_chain(&self, hash: [u8; 32]) {
        self.chain.borrow_mut().push(self.print(hash));
    }

    /// How many movements there are.
    pub fn length(&self) -> u64 {
        self.chain.borrow().len() as u64
    }

    /// Fails unless `hashes` are up to `count` that follow the first `length`.
    pub fn check_chain(&self, length: u64, count: u32, hashes: &[[u8; 32]]) -> Result<()> {
        let chain = self.chain.borrow();
        let written = chain.iter().copied().skip(length as usize).take(count as usize);
        written.eq(hashes.iter().map(|it| self.print(it))).then_some(()).ok_or_else(rot)
    }

    fn print(&self, value: impl Hash) -> u32 {
        self.hasher.hash_one(value) as u32
    }
}

/// It stops the reserve, as any failure of its disk does.
pub(crate) fn rot() -> Error {
    FromSqlError::Other(
        "the reserve's database is damaged: a row has rotted since the start".into(),
    )
    .into()
}
