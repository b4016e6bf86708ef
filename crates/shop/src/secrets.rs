//! The secrets that sign webhooks.
//!
//! Each replacement is a mark under a key that follows from the secret before it. Older books follow those
//! marks to the newest. An empty shop can file no mark, so a file of that name in the wallet's folder has the same.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use harbormint_protocol::hash;
use harbormint_wallet::now_s;
use rusqlite::Connection;
use tempfile::NamedTempFile;

use crate::{
    books::{id_from, read, write},
    database::Database,
    error::Error,
    limits::OLD_SECRET_LIFE_S,
    revocations,
    shop::{Shop, insist},
};

/// What the receiver needs to check the webhooks of the shop in `folder`.
///
/// If it is to `rotate`, that is a new secret, and the old one signs too for a day.
pub fn webhook_secret(folder: &Path, rotate: bool) -> anyhow::Result<String> {
    let mut database = Database::open(folder)?;
    if rotate {
        let text = BASE64_STANDARD.encode(rand::random::<[u8; 24]>());
        let old = database.transact(|books| {
            let old = newest(books)?;
            Ok(replace_and_file(books, &old, &text).map(|()| old)?)
        })?;
        keep_with_wallet(&folder.join("wallet"), &key_of(&old), &text)?;
    }
    Ok(format!("whsec_{}", BASE64_STANDARD.encode(database.transact(|books| Ok(newest(books)?))?)))
}

/// The newest comes first.
pub fn in_use(books: &Connection) -> Result<Vec<Vec<u8>>, Error> {
    let query = "SELECT webhook_secret FROM shop
        UNION ALL SELECT old_webhook_secret FROM shop WHERE rotated + ? > ?";
    read(books, query, (OLD_SECRET_LIFE_S, now_s()), |row| row.get(0))
}

/// Makes the replacements that later books have made.
pub async fn recall(shop: &Arc<Shop>) -> Result<(), Error> {
    loop {
        let old = shop.books.run(newest).await?;
        let marks = || async { shop.wallet.marks(&shop.network(), &key_of(&old)).await };
        let mark = insist("the shop is waiting for the mint", marks).await.pop();
        let unfiled = fs::read_to_string(shop.wallet_folder.join(key_of(&old)));
        let replaced = shop.books.run(move |books| match (mark, unfiled) {
            (Some(mark), _) => replace(books, &old, &mark.text, mark.amount.0).map(|()| true),
            (None, Ok(text)) => replace_and_file(books, &old, &text).map(|()| true),
            (None, Err(_)) => Ok(false),
        });
        if !replaced.await? {
            return Ok(());
        }
    }
}

/// Call it only once the books have that secret, or a start would take up one that nobody was shown.
fn keep_with_wallet(folder: &Path, key: &str, text: &str) -> io::Result<()> {
    if !fs::exists(folder)? {
        return Ok(());
    }
    let mut draft = NamedTempFile::new_in(folder)?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(folder.join(key))?;
    File::open(folder)?.sync_all()
}

fn replace_and_file(books: &Connection, old: &[u8], text: &str) -> Result<(), Error> {
    replace(books, old, text, now_s())?;
    revocations::revoke_secret(books, &key_of(old), text)
}

fn newest(books: &Connection) -> Result<Vec<u8>, Error> {
    Ok(in_use(books)?.swap_remove(0))
}

/// The new secret follows from `text`, which fits a mark. Another process may have replaced `old` already.
fn replace(books: &Connection, old: &[u8], text: &str, time_s: u64) -> Result<(), Error> {
    let query = "UPDATE shop SET old_webhook_secret = ?1, webhook_secret = ?2, rotated = ?3
        WHERE webhook_secret = ?1";
    write(books, query, (old, hash("harbormint/1/shop/webhook-secret", text).0, time_s)).map(drop)
}

fn key_of(secret: &[u8]) -> String {
    id_from("secret", &secret)
}
