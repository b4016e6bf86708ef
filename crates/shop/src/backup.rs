//! A backup of the shop's books: a checked copy of their database, with no anchor.

use std::{io, path::Path};

use anyhow::{Context, Result, ensure};
use harbormint_anchor::backup::Draft;
use rusqlite::{Connection, OpenFlags};

use crate::{
    database::{Database, FILE},
    revocable,
};

/// Only a pending order or transfer can leave the books. Each later step of an order or a transfer has an event.
const KNOWS_MORE: &str = "
    SELECT EXISTS (SELECT id FROM main.orders WHERE state != 'pending' EXCEPT SELECT id FROM new.orders)
        OR EXISTS (SELECT id FROM main.transfers WHERE status != 'pending' EXCEPT SELECT id FROM new.transfers)
        OR EXISTS (SELECT id FROM main.events EXCEPT SELECT id FROM new.events)";

const IS_OF_THIS_SHOP: &str = "
    SELECT was.anchor IS NULL AND (was.wallet IS NULL OR was.wallet IS now.wallet)
    FROM main.shop AS was, new.shop AS now";

/// Writes the books of the shop in `folder` to `file`, for its owner's eyes only. The shop may be running.
///
/// It replaces only a backup of this shop that knows nothing which these books lack.
pub fn back_up(folder: &Path, file: &Path) -> Result<()> {
    ensure!(folder.join(FILE).exists(), "there is no shop in {}: give --data", folder.display());
    let mut database = Database::open(folder)?;
    let mut write = || {
        let (draft, own) = (Draft::begin(file)?, folder.canonicalize()?);
        let is_in = |place: &Path| draft.path().parent() == Some(place);
        ensure!(
            !is_in(&own) && !is_in(&own.join("wallet")),
            "a backup belongs outside the shop's folder"
        );
        database.transact(|books| Ok(revocable::note_backup(books)?))?;
        database.copy_to(draft.path())?;
        // The shop may have made more meanwhile.
        database.transact(|books| Ok(revocable::note_backup(books)?))?;
        let copy = Connection::open(draft.path())?;
        revocable::note_backup(&copy)?;
        copy.execute("UPDATE shop SET anchor = NULL", ())?;
        let verdict: String = copy.query_row("PRAGMA integrity_check(1)", (), |row| row.get(0))?;
        ensure!(verdict == "ok", "the books are damaged: {verdict}");
        Ok(draft.finish(|old, new| is_outdone(old, new).map_err(io::Error::other))?)
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}

fn is_outdone(old: &Path, new: &Path) -> Result<()> {
    let old = Connection::open_with_flags(old, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let holds = |query| old.query_row(query, (), |row| row.get::<_, bool>(0));
    let is_own =
        old.execute("ATTACH ? AS new", [new.to_str()]).and_then(|_| holds(IS_OF_THIS_SHOP));
    ensure!(is_own.unwrap_or(false), "that file exists, and is no backup of this shop");
    ensure!(
        !holds(KNOWS_MORE)?,
        "that backup has orders, refunds or payouts that these books lack. Keep it, and name another file"
    );
    Ok(())
}
