//! What the shop has taken back stays so in older books: a cancelled order, a removed code or API key, and
//! a replaced webhook secret.
//!
//! Each such *subject* has a list of marks in the ledger, and the last says whether it is revoked. A mark
//! costs a fee and a request, so an order has its own only if a backup could bring it back.
//! A mark for a key or for other orders is never read. It only gives an older image away, which then voids
//! all its keys and lets those orders expire.
//! The sweep of an old wallet's cheque needs a mark too. `filing.rs` files them all.

use std::sync::Arc;

use harbormint_protocol::{Amount, Payee};
use harbormint_reserve::HttpReserve;
use harbormint_wallet::{self as wallet, KeyUse, Mark, Network, Route, Wallet};
use rusqlite::Connection;

use crate::{
    books::{id_from, new_id, read, write},
    error::Error,
    limits::{BATCH_TOKENS_MAX, REVOCATIONS_MAX},
    revocable::LIVE,
    shop::{Shop, insist},
};

const REVOKED: &str = "revoked";
const CANCELLED: &str = "cancelled ";

pub fn of_order(id: &str) -> String {
    format!("order {id}")
}

/// For an order that no backup has.
pub fn of_cancelled(id: &str) -> String {
    format!("{CANCELLED}{id}")
}

pub fn of_code(id: &str) -> String {
    format!("code {id}")
}

pub fn is_in_backup(books: &Connection, subject: &str) -> Result<bool, Error> {
    Ok(books.prepare_cached("SELECT 1 FROM revocable WHERE subject = ?")?.exists([subject])?)
}

/// Lets the revocation of `subject` be filed, although no backup has it, unless it has been before.
pub fn allow(books: &Connection, subject: &str) -> Result<(), Error> {
    let query = "INSERT INTO revocable (subject, marks_left) VALUES (?1, ?2)
        ON CONFLICT DO UPDATE SET marks_left = ?2 WHERE NOT was_revoked";
    write(books, query, (subject, REVOCATIONS_MAX)).map(drop)
}

/// Has its mark filed, if it has any left.
pub fn revoke(books: &Connection, subject: &str) -> Result<(), Error> {
    let query = "UPDATE revocable SET due = iif(marks_left > 0, 'revoked', NULL),
        marks_left = max(0, marks_left - 1) WHERE subject = ?";
    write(books, query, [subject]).and_then(|_| forget_if_idle(books, subject))
}

/// Has its mark filed in any case.
pub fn make_due(books: &Connection, subject: &str) -> Result<(), Error> {
    let query = "INSERT INTO revocable VALUES (?, 0, 'revoked', 0) ON CONFLICT DO UPDATE SET due = 'revoked'";
    write(books, query, [subject]).map(drop)
}

pub fn revoke_key(books: &Connection) -> Result<(), Error> {
    make_due(books, &format!("key {:032x}", rand::random::<u128>()))
}

/// Has `text` filed under the key of a secret that it replaces. Neither has a space.
pub fn revoke_secret(books: &Connection, key: &str, text: &str) -> Result<(), Error> {
    make_due(books, &format!("secret {key} {text}"))
}

/// Has the sweep of the cheque for `payee` filed, and returns its subject.
pub fn note_swept(books: &Connection, payee: &Payee) -> Result<String, Error> {
    let subject = format!("swept {payee}");
    make_due(books, &subject).map(|()| subject)
}

/// For a code, which may have been removed before under the same id.
pub fn grant(books: &Connection, subject: &str) -> Result<(), Error> {
    let query = "INSERT INTO revocable VALUES (?, 0, 'granted', 0) ON CONFLICT DO UPDATE SET due = 'granted'";
    write(books, query, [subject]).map(drop)
}

fn forget_if_idle(books: &Connection, subject: &str) -> Result<(), Error> {
    let query = "DELETE FROM revocable WHERE subject = ? AND marks_left = 0 AND due IS NULL
        AND NOT (was_revoked AND subject LIKE 'code %')";
    write(books, query, [subject]).map(drop)
}

/// Each subject that needs a mark, and what that is to say. The oldest comes first, but sweeps last, since they come in crowds.
pub fn due(books: &Connection) -> Result<Vec<(String, String)>, Error> {
    let query = "SELECT subject, due FROM revocable INDEXED BY due_marks WHERE due IS NOT NULL
        ORDER BY subject LIKE 'swept %', rowid";
    read(books, query, (), |row| row.try_into())
}

/// What the mark of `subject` is to say, if it needs one.
pub fn due_for(books: &Connection, subject: &str) -> Result<Option<String>, Error> {
    let query = "SELECT due FROM revocable WHERE subject = ? AND due IS NOT NULL";
    Ok(read(books, query, [subject], |row| row.get(0))?.pop())
}

/// The subjects that one mark can serve together with `subject`. Cancellations share any that is newer than they.
pub fn sharing(books: &Connection, subject: &str) -> Result<Vec<String>, Error> {
    if !subject.starts_with(CANCELLED) {
        return Ok(vec![subject.into()]);
    }
    let subjects = due(books)?.into_iter().map(|(subject, _)| subject);
    Ok(subjects.filter(|it| it.starts_with(CANCELLED)).collect())
}

pub fn note_filed(books: &Connection, subject: &str, text: &str) -> Result<(), Error> {
    let query = "UPDATE revocable SET due = nullif(due, ?2), was_revoked = ?2 = 'revoked'
        WHERE subject = ?1";
    write(books, query, [subject, text]).and_then(|_| forget_if_idle(books, subject))
}

/// Cancels the orders and removes the codes that later books have.
pub async fn recall(shop: &Arc<Shop>) -> Result<(), Error> {
    let query = format!(
        "SELECT subject FROM revocable WHERE subject IN ({LIVE}) UNION SELECT 'code ' || id FROM codes
        EXCEPT SELECT subject FROM revocable WHERE due IS NOT NULL"
    );
    let live = shop.books.run(move |books| read(books, &query, (), |row| row.get(0)));
    let live: Vec<String> = live.await?;
    for subjects in live.chunks(BATCH_TOKENS_MAX) {
        let revoked = insist("the shop is waiting for the mint", || revoked_among(shop, subjects));
        let revoked = revoked.await;
        let ended = shop.books.run(move |books| {
            for subject in revoked {
                // A code may have been made again meanwhile.
                let query = "INSERT INTO revocable VALUES (?, 0, NULL, 1)
                    ON CONFLICT DO UPDATE SET was_revoked = 1 WHERE due IS NULL";
                let is_as_before = write(books, query, [&subject])? > 0;
                let (query, id) = match subject.split_once(' ').filter(|_| is_as_before) {
                    Some(("code", id)) => ("DELETE FROM codes WHERE id = ?", id),
                    Some((_, id)) => (
                        "UPDATE orders SET state = 'cancelled' WHERE id = ? AND state = 'open'",
                        id,
                    ),
                    None => continue,
                };
                write(books, query, [id])?;
            }
            Ok(())
        });
        ended.await?;
    }
    Ok(())
}

async fn revoked_among(shop: &Shop, subjects: &[String]) -> Result<Vec<String>, wallet::Error> {
    let (network, keys) = (shop.network(), Vec::from_iter(subjects.iter().map(|it| key_of(it))));
    let (uses, mut revoked) = (shop.wallet.uses_of(&network, &keys).await?, Vec::new());
    for ((subject, key), used) in subjects.iter().zip(&keys).zip(uses) {
        if used != KeyUse::Free && is_revoked(&shop.wallet.marks(&network, key).await?) {
            revoked.push(subject.clone());
        }
    }
    Ok(revoked)
}

/// Sees to it that the ledger says `text` of `subject`.
pub async fn mark(
    wallet: &Wallet,
    network: &Network<Route, HttpReserve>,
    subject: &str,
    text: &str,
) -> Result<(), wallet::Error> {
    if let Some(Ok(payee)) = subject.strip_prefix("swept ").map(str::parse::<Payee>) {
        return wallet.mark_swept(network, &payee).await;
    }
    if subject.starts_with(CANCELLED) {
        // Its order may have been cancelled before, by books that are lost. Only a new mark will do.
        return wallet.mark_once(network, &new_id("cancelled"), text).await;
    }
    let secret = subject.strip_prefix("secret ").and_then(|it| it.split_once(' '));
    let (key, mark) = match secret {
        Some((key, text)) => {
            (key.into(), Mark { amount: Amount(wallet::now_s()), text: text.into() })
        }
        None => (key_of(subject), Mark { amount: Amount::ZERO, text: text.into() }),
    };
    loop {
        let marks = wallet.marks(network, &key).await?;
        let is_filed = match secret {
            Some(_) => marks.iter().any(|it| it.text == mark.text),
            None => is_revoked(&marks) == (text == REVOKED),
        };
        if is_filed || wallet.add_mark(network, (&key, marks.len() as u32), &mark).await? {
            return Ok(());
        }
    }
}

fn is_revoked(marks: &[Mark]) -> bool {
    marks.last().is_some_and(|it| it.text == REVOKED)
}

fn key_of(subject: &str) -> String {
    id_from("revocable", &subject)
}
