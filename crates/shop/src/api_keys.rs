//! Who may call the API. The books keep only a digest of each key.

use std::{path::Path, sync::atomic::Ordering::Relaxed};

use anyhow::{Result, ensure};
use harbormint_protocol::{NoteFee, hash, is_plain_line};
use rusqlite::Connection;

use crate::{
    books::{read, write},
    database::Database,
    error::Error,
    limits::{CODES_MAX, KEY_NAME_BYTES_MAX, REVOCATIONS_MAX},
    revocations,
    shop::Shop,
};

/// What a key allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Everything, and so taking all the money.
    Owner,
    /// Making, reading and cancelling single orders, printed codes, and the latest sales.
    Till,
}

impl Role {
    /// Whether its call may cost the shop a mark. A till's must not use up the money on fees, nor keep payouts
    /// waiting behind a queue without end. Each yes at a mint with a fee counts against its ration.
    pub(crate) fn may_file(self, shop: &Shop, books: &Connection) -> Result<bool, Error> {
        Ok(match self {
            Self::Owner => true,
            Self::Till if shop.wallet.wind_down().is_some() => false,
            Self::Till if shop.wallet.fee() == NoteFee::default() => {
                revocations::due(books)?.len() < CODES_MAX
            }
            Self::Till => shop.till_marks.fetch_add(1, Relaxed) < u64::from(REVOCATIONS_MAX),
        })
    }
}

/// A shop's keys. Changes count at once, also while the shop is running.
pub struct ApiKeys(Database);

impl ApiKeys {
    /// Those of the shop in `folder`, which is made if it is missing.
    pub fn open(folder: &Path) -> Result<Self> {
        Database::open(folder).map(Self)
    }

    /// Returns the new key, which cannot be shown again.
    pub fn add(&mut self, name: &str, role: Role) -> Result<String> {
        ensure!(
            !name.is_empty() && is_plain_line(name, KEY_NAME_BYTES_MAX),
            "a key's name is one line of up to {KEY_NAME_BYTES_MAX} bytes"
        );
        let key = format!("hmkey_{:032x}", rand::random::<u128>());
        let values = (name, digest(&key), role == Role::Till);
        let query = "INSERT OR IGNORE INTO api_keys VALUES (?, ?, ?)";
        let added = self.0.transact(|books| Ok(write(books, query, values)?))?;
        ensure!(added == 1, "there is a key named {name:?} already");
        Ok(key)
    }

    /// Fails if there is none of this name.
    pub fn remove(&mut self, name: &str) -> Result<()> {
        self.0.transact(|books| {
            let removed = write(books, "DELETE FROM api_keys WHERE name = ?", [name])?;
            ensure!(removed == 1, "there is no key named {name:?}");
            Ok(revocations::revoke_key(books)?)
        })
    }

    /// Their names and roles.
    pub fn list(&mut self) -> Result<Vec<(String, Role)>> {
        let query = "SELECT name, is_till FROM api_keys ORDER BY name";
        self.0.transact(|books| {
            Ok(read(books, query, (), |row| Ok((row.get(0)?, role(row.get(1)?))))?)
        })
    }
}

pub(crate) fn role_of(books: &Connection, key: &str) -> Result<Role, Error> {
    let query = "SELECT is_till FROM api_keys WHERE digest = ?";
    read(books, query, [digest(key)], |row| row.get(0))?.pop().map(role).ok_or(Error::NoKey)
}

fn role(is_till: bool) -> Role {
    if is_till { Role::Till } else { Role::Owner }
}

fn digest(key: &str) -> [u8; 32] {
    hash("harbormint/1/shop/api-key", key).0
}
