//! The server's files: its key, its database, its watermark, and a lock against a second server.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use harbormint_anchor::Watermark;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::Federation;
use harbormint_reserve::Terms;
use rusqlite::{Connection, OpenFlags, config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE};
use zeroize::Zeroizing;

use crate::{
    book::Book, copies::Anchorage, corruption, mirror::recorder::Recorder, row_sums, schema, tables,
};

/// The key of the reserve in `folder`, which is made if there is none yet.
pub fn identity(folder: &Path) -> io::Result<SigningKey> {
    if !folder.join(KEY_FILE).exists() {
        write_key(folder, &SigningKey::random(&mut rand::rng()))?;
    }
    sync_names(folder)?;
    read_key(folder)
}

/// Gives the reserve in `folder` a key that was made elsewhere. It never replaces another.
pub fn save_identity(folder: &Path, key: &SigningKey) -> io::Result<()> {
    write_key(folder, key)?;
    if read_key(folder)?.public() != key.public() {
        return Err(io::Error::new(ErrorKind::AlreadyExists, "the reserve has another key"));
    }
    Ok(())
}

/// Takes the keeper's word that the stopped reserve in `folder` is to go on, although it may be a copy.
///
/// Returns how many movements its journal has. It fails if the folder is known to lack entries that no pin covers,
/// or if its spare log cannot be read.
pub fn confirm(folder: &Path) -> io::Result<u64> {
    vouch(folder, false)
}

/// [`confirm`], which gives such entries up.
pub fn confirm_with_loss(folder: &Path) -> io::Result<u64> {
    vouch(folder, true)
}

fn vouch(folder: &Path, accepts_loss: bool) -> io::Result<u64> {
    let (mut book, anchorage, _, _lock) = open(folder, read_key(folder)?, Terms::default())?;
    let vouch = |book: &mut Book| {
        let unread = book.unread_spare()?;
        let objection = match book.misses_entries()? {
            true => Some(
                "a guardian or the spare log has entries that this folder lacks, such as those made \
                 alone. Restore again into an empty folder, with all guardians up. To give those \
                 entries up for good, add --accept-loss"
                    .into(),
            ),
            false => unread.map(|it| {
                format!(
                    "the spare log {} cannot be read, and may have entries that were made alone. \
                     Mount its disk, and repeat this command. If that file is gone for good, make a \
                     new backup first, or add --accept-loss",
                    it.0.display()
                )
            }),
        };
        match objection.filter(|_| !accepts_loss) {
            Some(why) => Ok(Err(io::Error::other(why))),
            None => book.vouch().map(|()| Ok(book.tables.length())),
        }
    };
    anchorage.transact(&mut book, vouch)?
}

/// The mints that have accounts at the reserve in `folder`.
pub fn registered_mints(folder: &Path) -> io::Result<Vec<Federation>> {
    let database = folder.join(DATABASE);
    if commits_in(&database)? == 0 {
        return Ok(Vec::new());
    }
    read_only(&database).and_then(|it| tables::mints(&it)).map_err(io::Error::other)
}

/// Fails if the tables of the running reserve in `folder` have damage that it would answer from.
///
/// The reserve cannot read its large tables for each call, so the keeper's commands do that for it.
/// A folder that has only the key passes, and so does a database that this user cannot open.
pub fn check_tables(folder: &Path) -> io::Result<()> {
    let database = folder.join(DATABASE);
    let has_sums = |it: &Connection| it.table_exists(None, "row_sums") == Ok(true);
    let Some(connection) = read_only(&database).ok().filter(has_sums) else { return Ok(()) };
    let why = match row_sums::find_unseen_damage(&connection) {
        Ok(None) => return Ok(()),
        Ok(Some(table)) => format!("its table {table} is not as it was written"),
        Err(error) => error.to_string(),
    };
    Err(io::Error::other(format!(
        "{} is damaged: {why}. Stop the reserve, and see \"Restoring a backup\" in docs/reserve.md",
        database.display()
    )))
}

/// A connection that changes nothing, also when it is closed.
pub(crate) fn read_only(database: &Path) -> rusqlite::Result<Connection> {
    Connection::open_with_flags(database, OpenFlags::SQLITE_OPEN_READ_ONLY)
}

/// Opens the book. The folder stays locked until the file that comes with it is dropped.
pub(crate) fn open(
    folder: &Path,
    identity: SigningKey,
    terms: Terms,
) -> io::Result<(Book, Anchorage, Watermark, File)> {
    let lock = File::create(folder.join("lock"))?;
    let in_use = |_| {
        let folder = folder.display();
        io::Error::other(format!(
            "another reserve is using {folder}, and this takes a stopped reserve"
        ))
    };
    lock.try_lock().map_err(in_use)?;
    let database = folder.join(DATABASE);
    let is_version_0 = is_bare(&Zeroizing::new(fs::read(folder.join(KEY_FILE))?));
    if is_version_0 {
        create(folder, Watermark::NAME, &[Watermark::text(0).as_bytes()])?;
    }
    let (commits, watermark) = (commits_in(&database)?, Watermark::open(folder)?);
    if commits < watermark.commits() {
        return Err(io::Error::other(format!(
            "{} and its log hold {commits} of the {} commits that have been answered from. One of \
             them is damaged, old or missing. If a restore has not finished, run it again. Otherwise \
             see \"Its folder\" in docs/reserve.md",
            database.display(),
            watermark.commits()
        )));
    }
    let mut book = Book::open(
        Connection::open(&database).map_err(io::Error::other)?,
        identity,
        terms,
        rand::random(),
    )?;
    if is_version_0 {
        // Only migrated tables can be checked for rot. From now on a missing watermark is damage.
        commits_in(&database)?;
        draft(folder, &[KEY_LINE, book.identity.seed()])?.persist(folder.join(KEY_FILE))?;
    }
    sync_names(folder)?;
    book.tables.2.learn(&book.tables.0).map_err(io::Error::other)?;
    book.recorder = Some(Recorder::new(&book.tables.0, folder).map_err(io::Error::other)?);
    let anchorage = Anchorage::open(folder, &mut book)?;
    Ok((book, anchorage, watermark, lock))
}

/// How many commits a sound database holds.
///
/// It changes nothing. Left to itself, SQLite would delete the log of an empty database, and the rest of a damaged log.
pub(crate) fn commits_in(database: &Path) -> io::Result<u64> {
    if !fs::exists(database)? || fs::metadata(database)?.len() == 0 {
        return Ok(0);
    }
    let unreadable =
        |error| io::Error::other(format!("cannot read {}: {error}", database.display()));
    let connection = Connection::open(database).map_err(unreadable)?;
    connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).map_err(unreadable)?;
    if let Some(found) = schema::foreign_version(&connection).map_err(unreadable)? {
        return Err(io::Error::other(format!(
            "the reserve's database is of version {found}, and this program writes version {}: \
             run the program that wrote it",
            schema::VERSION
        )));
    }
    // The keeper's commands read it while the reserve writes.
    let _snapshot = connection.unchecked_transaction().map_err(unreadable)?;
    let commits = tables::commits(&connection).map_err(unreadable)?;
    if commits > 0
        && let Some(rot) = corruption::find(&connection).map_err(unreadable)?
    {
        return Err(io::Error::other(format!("{} is damaged: {rot}", database.display())));
    }
    Ok(commits)
}

pub(crate) const DATABASE: &str = "reserve.sqlite";
const KEY_FILE: &str = "identity.key";
/// What the key file has before the key.
const KEY_LINE: &[u8] = b"harbormint reserve key 1\n";

/// Whether a key file is of version 0, which had only the key, and no watermark beside it.
fn is_bare(key_file: &[u8]) -> bool {
    key_file.len() == 32 && !key_file.starts_with(KEY_LINE)
}

/// The key of the reserve in `folder`, which must have one.
pub fn read_key(folder: &Path) -> io::Result<SigningKey> {
    let bytes = Zeroizing::new(fs::read(folder.join(KEY_FILE))?);
    let seed = if is_bare(&bytes) { Some(&bytes[..]) } else { bytes.strip_prefix(KEY_LINE) };
    let seed = seed.and_then(|seed| seed.try_into().ok());
    let why = "the reserve's key file is damaged, or of a version that this program does not know";
    seed.map(SigningKey::from_seed).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, why))
}

/// The watermark comes first, so that a key without one is never taken for a new reserve's.
fn write_key(folder: &Path, key: &SigningKey) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    create(folder, Watermark::NAME, &[Watermark::text(0).as_bytes()])?;
    create(folder, KEY_FILE, &[KEY_LINE, key.seed()])
}

/// The file appears whole or not at all, with owner-only rights. The first writer wins.
fn create(folder: &Path, name: &str, parts: &[&[u8]]) -> io::Result<()> {
    match draft(folder, parts)?.persist_noclobber(folder.join(name)) {
        Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => Err(failed.error),
        _ => sync_names(folder),
    }
}

fn draft(folder: &Path, parts: &[&[u8]]) -> io::Result<tempfile::NamedTempFile> {
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.as_file().sync_all().map(|()| file)
}

/// Syncs the names in `folder`, and its own. A run that was killed may have made them.
pub(crate) fn sync_names(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()?;
    match File::open(folder.join("..")) {
        // Then it was not this user who made the folder.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        parent => parent?.sync_all(),
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{Account, Amount, Dealt, Nonce, Unit};
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use harbormint_reserve::Transfer;

    /// SQLite syncs the database itself whenever it writes there. Its log is what a kill can leave
    /// unsynced, so here the power cut takes the log.
    #[test]
    fn what_a_killed_run_left_in_the_log_survives_a_power_cut_after_the_next_start() {
        let [killed, restarted, cut] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [killed, restarted, cut] = [&killed, &restarted, &cut].map(|it| it.path());
        let copy = |from: &Path, to: &Path, name| fs::copy(from.join(name), to.join(name)).unwrap();
        let (key, connect) = (identity(killed).unwrap(), |it: &Path| {
            Connection::open(it.join("reserve.sqlite")).unwrap()
        });
        let _running = open(killed, key.clone(), Terms::PLAY).unwrap();
        connect(killed).execute("UPDATE reserve SET commits = 7", ()).unwrap();
        copy(killed, restarted, KEY_FILE);
        copy(killed, restarted, Watermark::NAME);
        copy(killed, restarted, "reserve.sqlite");
        copy(killed, restarted, "reserve.sqlite-wal");

        let _answering = open(restarted, key.clone(), Terms::PLAY).unwrap();
        copy(restarted, cut, "reserve.sqlite");
        let tables = crate::tables::Tables::new(connect(cut), &key.public()).unwrap();
        assert_eq!(tables.commits().unwrap(), 7);
    }

    #[test]
    fn a_start_that_cannot_make_its_anchor_leaves_the_folder_an_original() {
        let folder = tempfile::tempdir().unwrap();
        let start = || open(folder.path(), identity(folder.path()).unwrap(), Terms::PLAY).unwrap();
        let (mut book, anchorage, _, lock) = start();
        let [anchors, aside] = ["anchor", "aside"].map(|it| folder.path().join(it));
        fs::rename(&anchors, &aside).unwrap();
        let strike_out = |book: &mut Book| book.tables.write("UPDATE folder SET anchor = x''", ());
        anchorage.transact(&mut book, strike_out).unwrap_err();
        fs::rename(&aside, &anchors).unwrap();
        drop((book, lock));
        assert!(!start().0.tables.is_copy().unwrap());
    }

    #[test]
    fn a_mint_with_another_unit_than_the_first_gets_no_account() {
        let folder = tempfile::tempdir().unwrap();
        let key = identity(folder.path()).unwrap();
        let (mut book, ..) = open(folder.path(), key.clone(), Terms::PLAY).unwrap();
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        let mut register = |unit: Option<(&str, u8)>| {
            let dealt = Dealt::new(4, &mut rng, |charter| {
                charter.reserve.identity = key.public();
                charter.unit = unit.map(|(code, decimals)| Unit { code: code.into(), decimals });
            });
            book.register(dealt.unwrap().federation, false).is_ok()
        };
        let units = [Some(("EUR", 4)), Some(("EUR", 2)), Some(("CHF", 4)), None, Some(("EUR", 4))];
        assert_eq!(units.map(&mut register), [true, false, false, false, true]);
        assert_eq!(book.federations().count(), 2);
    }

    /// SQLite has no checksums, and its own check sees only a table that differs from its index.
    #[test]
    fn a_database_with_a_rotten_row_is_refused() {
        let member = SigningKey::from_seed([1; 32]);
        for rot in [
            "UPDATE reserve SET supply = supply",
            "UPDATE reserve SET supply = supply + 1",
            "UPDATE balances SET amount = amount + 1",
            "UPDATE balances SET amount = amount - 1",
            "UPDATE balances SET account = zeroblob(32)",
            "UPDATE journal SET id = zeroblob(32) WHERE number = (SELECT min(number) FROM journal)",
            "UPDATE journal SET id = zeroblob(32) WHERE number = (SELECT max(number) FROM journal)",
            "UPDATE chain SET hash = zeroblob(32)",
            "DELETE FROM chain",
            "UPDATE refusals SET id = zeroblob(32)",
        ] {
            let folder = tempfile::tempdir().unwrap();
            let (folder, key) = (folder.path(), identity(folder.path()).unwrap());
            let (mut book, ..) = open(folder, key.clone(), Terms::PLAY).unwrap();
            let to = Account(member.public().0);
            let given =
                Transfer { from: None, to, amount: Amount(5), claim: None, nonce: Nonce([0; 32]) };
            let refused = Transfer { from: Some(to), amount: Amount(6), ..given };
            for signed in [given.sign(&key.public(), &member), refused.sign(&key.public(), &member)]
            {
                book.transact(|book| book.transfer(signed, true)).unwrap().unwrap();
            }
            drop(book);
            Connection::open(folder.join("reserve.sqlite")).unwrap().execute(rot, ()).unwrap();
            let said = open(folder, key, Terms::PLAY).err().map(|error| error.to_string());
            assert_eq!(
                said.is_some_and(|it| it.contains("is damaged")),
                !rot.ends_with("= supply"),
                "{rot}"
            );
        }
    }

    /// A restore finds unclaimed deposits by this list.
    #[test]
    fn a_database_with_rot_in_a_payers_list_is_refused() {
        let member = SigningKey::from_seed([1; 32]);
        for rot in ["number = number", "number = 1", "ordinal = 5", "payer = zeroblob(32)"] {
            let folder = tempfile::tempdir().unwrap();
            let (folder, key) = (folder.path(), identity(folder.path()).unwrap());
            let (mut book, ..) = open(folder, key.clone(), Terms::PLAY).unwrap();
            let given = Transfer::faucet(member.public(), Amount(5), Nonce([0; 32]));
            let paid = Transfer { from: Some(given.to), to: Account([9; 32]), ..given };
            for signed in [given, paid].map(|it| it.sign(&key.public(), &member)) {
                book.transact(|book| book.transfer(signed, true)).unwrap().unwrap();
            }
            drop(book);
            let database = Connection::open(folder.join("reserve.sqlite")).unwrap();
            let changed = database.execute(&format!("UPDATE transfers_by_payer SET {rot}"), ());
            assert_eq!(changed.unwrap(), 1);
            drop(database);
            assert_eq!(open(folder, key, Terms::PLAY).is_ok(), rot == "number = number", "{rot}");
        }
    }

    /// A movement's id leaves out its signatures, and an audit takes a bad one for theft.
    #[test]
    fn a_movement_with_any_byte_rotten_is_not_shown_and_stops_the_next_start() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, key) = (folder.path(), identity(folder.path()).unwrap());
        let member = SigningKey::from_seed([1; 32]);
        let (to, nonce) = (Account(member.public().0), Nonce([0; 32]));
        let given = Transfer { from: None, to, amount: Amount(5), claim: None, nonce };
        let (mut book, ..) = open(folder, key.clone(), Terms::PLAY).unwrap();
        book.transact(|book| book.transfer(given.sign(&key.public(), &member), true))
            .unwrap()
            .unwrap();

        let database = Connection::open(folder.join("reserve.sqlite")).unwrap();
        database.pragma_update(None, "synchronous", "OFF").unwrap();
        let read = database.query_row("SELECT movement FROM journal", (), |row| row.get(0));
        let sound: Vec<u8> = read.unwrap();
        for at in 0..=sound.len() {
            let mut bytes = sound.clone();
            bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1 << (at % 8));
            database.execute("UPDATE journal SET movement = ?", [&bytes]).unwrap();
            assert_eq!(open(folder, key.clone(), Terms::PLAY).is_ok(), bytes == sound, "byte {at}");
            assert_eq!(book.journal(0).is_ok(), bytes == sound, "byte {at}");
        }
    }

    #[test]
    fn a_database_of_another_version_is_refused_untouched() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, path) = (folder.path(), folder.path().join("reserve.sqlite"));
        let reopen = || open(folder, identity(folder).unwrap(), Terms::PLAY).map(drop);
        reopen().and_then(|()| reopen()).unwrap();
        for version in [1, 2, 3, 4, schema::VERSION + 1] {
            Connection::open(&path).unwrap().pragma_update(None, "user_version", version).unwrap();
            let before = fs::read(&path).unwrap();
            assert!(reopen().unwrap_err().to_string().contains(&format!("of version {version},")));
            assert!(fs::read(&path).unwrap() == before);
        }
    }
}
