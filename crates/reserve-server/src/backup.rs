//! A backup is one file: a snapshot of the database, with the reserve's key in one more table.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File, Permissions},
    io,
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        fs::PermissionsExt,
    },
    path::{Path, PathBuf},
    time::Duration,
};

use harbormint_anchor::{Watermark, backup::Draft};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::Log;
use harbormint_protocol::Federation;
use harbormint_reserve::Terms;
use rusqlite::{Connection, Row, backup::Backup};
use tempfile::{NamedTempFile, TempPath};
use zeroize::Zeroizing;

use crate::{
    book::Book,
    folder::{self, DATABASE, commits_in, read_key, read_only, save_identity},
    mirror::{
        alone::MadeAlone,
        replay::{self, Heard},
        spare::{SpareLog, remove_if_there},
    },
    tables::checksum,
};

/// A file in the folder, which each backup writes anew with [`last_record`].
const STAMP: &str = "last-backup";

/// Begins the name of a restored database that is not finished. A restore removes what a killed one has left.
const DRAFT_PREFIX: &str = ".reserve-draft-";

/// Writes a backup of the reserve in `folder`, which may be running, and returns its journal's length.
///
/// `file` appears whole and checked, with owner-only rights. It replaces only a backup of this
/// reserve whose journal this one extends.
pub fn back_up(folder: &Path, file: &Path) -> io::Result<u64> {
    let (key, draft) = (read_key(folder)?, Draft::begin(file)?);
    let (answered, database) = (Watermark::open(folder)?.commits(), folder.join(DATABASE));
    // A reserve that has only printed its identity has no database yet.
    let source =
        if fs::exists(&database)? { read_only(&database) } else { Connection::open_in_memory() };
    let copy = snapshot(&source.map_err(io::Error::other)?, draft.path())?;
    let (length, earlier) = (journal_length(&copy)?, SpareLog::of(folder));
    // A spare log may be the only copy of entries that the folder lacks. It then stays the folder's.
    let has_more = |spare: &SpareLog| {
        let made = spare.last().ok().flatten().and_then(|it| MadeAlone::of(&it, &key));
        made.is_some_and(|it| it.is_missed_by(&copy, length) == Ok(true))
    };
    let spare = match earlier.clone().filter(has_more) {
        Some(earlier) => earlier,
        None => SpareLog::beside(draft.path(), &key.public())?,
    };
    let path = spare.0.as_os_str().as_bytes();
    let row = (key.seed(), path, checksum([0; 32], &path));
    copy.execute_batch(
        "CREATE TABLE backup_key (seed BLOB NOT NULL, spare_log BLOB, checksum INTEGER) STRICT",
    )
    .and_then(|()| copy.execute("INSERT INTO backup_key VALUES (?, ?, ?)", row))
    .map_err(io::Error::other)?;
    // It gets the checks of a restore, or a damaged one could replace the last that is sound.
    key_in(draft.path())?;
    if commits_in(draft.path())? < answered {
        return Err(io::Error::other(
            "the reserve's database lacks commits that it has answered from",
        ));
    }
    let has_log = copy.table_exists(None, "mirror").map_err(io::Error::other)?;
    let head = has_log.then(|| Log(&copy).head()).transpose().map_err(io::Error::other)?;
    draft.finish(move |old, _| {
        if !key_in(old).is_ok_and(|it| it.public() == key.public()) {
            return Err(io::Error::other("that file exists, and is no backup of this reserve"));
        }
        let is_earlier = read_only(old).and_then(|old| extends(&copy, &old));
        is_earlier.map_err(io::Error::other)?.then_some(()).ok_or_else(|| {
            io::Error::other(
                "that backup has entries that this folder lacks. Keep it, and name another file",
            )
        })
    })?;
    let backed_up = head.unwrap_or_default().number;
    spare.create_for(folder)?;
    // The backup is good without these notes, and the earlier disk may be away.
    _ = spare.name_at(&spare, backed_up);
    let stamp = NamedTempFile::new_in(folder)?;
    // The reserve must be able to read it, whoever has made the backup.
    stamp.as_file().set_permissions(Permissions::from_mode(0o644))?;
    fs::write(&stamp, backed_up.to_string())?;
    stamp.persist(folder.join(STAMP))?;
    spare.assign_to(folder)?;
    _ = earlier.filter(|it| *it != spare).map(|it| spare.name_at(&it, backed_up));
    Ok(length)
}

/// A reserve's folder on its way from a backup. It has no database until this is finished.
///
/// The folder gets no anchor, so the reserve takes it for a copy until its keeper confirms it.
pub struct Restoration {
    book: Book,
    draft: TempPath,
    folder: PathBuf,
    commits: u64,
    /// The number of the backup's last record.
    backed_up: u64,
    /// The spare log beside the backup. The new folder does not get it, since the restore may be a trial.
    spare: SpareLog,
    /// The one that was made with the backup, which may have been copied elsewhere since. Release 0.5 made none.
    first_spare: Option<SpareLog>,
}

impl Restoration {
    /// Checks and copies the backup, with what its spare log adds. It replaces no database.
    pub fn begin(file: &Path, folder: &Path) -> io::Result<Self> {
        let (key, commits, first_spare) = (key_in(file)?, commits_in(file)?, spare_log_in(file)?);
        let wal = folder.join(format!("{DATABASE}-wal"));
        if fs::exists(folder.join(DATABASE))? || fs::exists(wal)? {
            return Err(io::Error::other(
                "that folder has a database, which may be newer: name an empty one",
            ));
        }
        save_identity(folder, &key)?;
        // If this is interrupted, the watermark keeps the reserve from starting with an empty journal.
        // The folder may have that of a database that is lost, which the restored one must reach.
        let mut watermark = Watermark::open(folder)?;
        let commits = commits.max(watermark.commits()).max(1);
        watermark.raise(commits)?;
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) {
                fs::remove_file(entry.path())?;
            }
        }
        let draft = NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder)?.into_temp_path();
        let copy = snapshot(&read_only(file).map_err(io::Error::other)?, &draft)?;
        copy.execute_batch("PRAGMA secure_delete = ON; DROP TABLE backup_key")
            .map_err(io::Error::other)?;
        let book = Book::open(copy, key, Terms::default(), 0)?;
        // A draft needs no log beside it.
        book.tables.0.pragma_update(None, "journal_mode", "MEMORY").map_err(io::Error::other)?;
        let spare = SpareLog::beside(file, &book.identity.public())?;
        let backed_up = Log(&book.tables.0).head().map_err(io::Error::other)?.number;
        let it =
            Self { book, draft, folder: folder.into(), commits, backed_up, spare, first_spare };
        it.replay_spare_logs().map(|()| it)
    }

    /// The spare logs of this backup and of later ones that are no longer there.
    pub fn missing_spare_logs(&self) -> io::Result<Vec<PathBuf>> {
        // Another disk may be mounted at the same place. A backup names its spare log in that file too.
        let is_there = |(spare, latest): &(SpareLog, u64)| {
            let is_latest = |(named, at): &(SpareLog, u64)| named == spare && at >= latest;
            spare.0.exists() && (*latest == self.backed_up || spare.named().iter().any(is_latest))
        };
        let missing = self.named_spare_logs()?.into_iter().filter(|it| !is_there(it));
        Ok(missing.map(|(spare, _)| spare.0).collect())
    }

    /// The spare logs of this backup and of later ones, each with the last record of its latest backup.
    fn named_spare_logs(&self) -> io::Result<BTreeMap<SpareLog, u64>> {
        let mut unseen = SpareLog::named_in(&self.book.tables.0).map_err(io::Error::other)?;
        unseen.extend(self.first_spare.clone().map(|it| (it, self.backed_up)));
        unseen.extend(SpareLog::of(&self.folder).map(|it| (it, last_record(&self.folder))));
        // An earlier try may have been killed after it had moved that path there.
        let watched = SpareLog::watched_from(&self.folder).into_iter().filter(|it| it.0.exists());
        unseen.extend(watched.map(|it| (it, self.backed_up)));
        unseen.extend(self.spare.named());
        let mut named = BTreeMap::new();
        while let Some((spare, at)) = unseen.pop() {
            if at >= self.backed_up && named.get(&spare) < Some(&at) {
                unseen.extend(spare.named());
                named.insert(spare, at);
            }
        }
        Ok(named)
    }

    fn spare_logs(&self) -> io::Result<Vec<SpareLog>> {
        let named = self.named_spare_logs()?.into_keys();
        let elsewhere = named.filter(|it| *it != self.spare && it.0.exists());
        Ok(elsewhere.chain([self.spare.clone()]).collect())
    }

    /// One spare log may go on where another ends.
    fn replay_spare_logs(&self) -> io::Result<()> {
        let Book { tables, identity, .. } = &self.book;
        let head = || Log(&tables.0).head().map_err(io::Error::other);
        loop {
            let before = head()?;
            self.spare_logs()?.iter().try_for_each(|it| it.replay(&tables.0, identity))?;
            if head()? == before {
                return Ok(());
            }
        }
    }

    /// The `named` mint, or else the first that had an account, with the amendments in the backup.
    pub fn witness(&self, named: Option<Federation>) -> io::Result<Option<Federation>> {
        // The book's own has entered the backup's era, and would follow no later change of guardians.
        let first = self.book.tables.mints().map_err(io::Error::other)?.into_iter().next();
        Ok(named.or(first).inspect(|witness| {
            let known = self.book.federations().filter(|it| it.id() == witness.id());
            known.for_each(|it| witness.follow(&it.amendments().0));
        }))
    }

    /// Adds all later entries that the guardians of `witness` have in their mirror.
    pub async fn catch_up(&mut self, witness: &Federation) -> io::Result<Heard> {
        replay::catch_up(&self.book.tables.0, &self.book.identity, witness, true).await
    }

    /// The mints that have accounts so far. Any may have become the witness since the backup.
    pub fn mints(&self) -> io::Result<Vec<Federation>> {
        self.book.tables.mints().map_err(io::Error::other)
    }

    /// [`Self::catch_up`] for a mint that may not be the witness, so its guardians can only add lines.
    pub async fn add_later(&mut self, mint: &Federation) -> io::Result<Heard> {
        replay::catch_up(&self.book.tables.0, &self.book.identity, mint, false).await
    }

    /// Adds what the spare logs have beyond the mirror. Returns those with entries that must be left out.
    pub fn add_spare_logs(&mut self) -> io::Result<Vec<PathBuf>> {
        let (book, database) = (&self.book, &self.book.tables.0);
        self.replay_spare_logs()?;
        let (spare_logs, mut left_out) = (self.spare_logs()?, Vec::new());
        let compare = || {
            // The backup may be of a folder that lacked what this one has.
            database.execute("DELETE FROM missed_spells WHERE NOT is_given_up", ())?;
            for spare in spare_logs {
                if book.compare_with_last(spare.last().ok().flatten())? {
                    left_out.push(spare.0);
                }
            }
            book.give_up_missed_entries().map(|()| left_out)
        };
        compare().map_err(io::Error::other)
    }

    /// Checks the database and puts it in place. Returns its journal's length.
    pub fn finish(self) -> io::Result<u64> {
        // The next backup will likely go to one of these places. Until then the folder only reads them.
        let watched = Vec::from_iter(self.named_spare_logs()?.into_keys().chain([self.spare]));
        let Self { book, draft, folder, commits, .. } = self;
        SpareLog::watch_from(&folder, &watched)?;
        // The folder may have had a later backup, of a database that is lost.
        remove_if_there(&folder.join(STAMP))?;
        let database = &book.tables.0;
        database
            .execute("UPDATE reserve SET commits = max(commits, ?)", [commits])
            .and_then(|_| crate::copies::forget_anchor(database))
            .map_err(io::Error::other)?;
        let length = journal_length(database)?;
        drop(book);
        commits_in(&draft)?;
        draft.persist_noclobber(folder.join(DATABASE))?;
        folder::sync_names(&folder).map(|()| length)
    }
}

/// The number of the mirror's last record in the last backup of `folder`, or 0.
pub(crate) fn last_record(folder: &Path) -> u64 {
    fs::read_to_string(folder.join(STAMP)).ok().and_then(|it| it.parse().ok()).unwrap_or_default()
}

/// How long ago the last backup of `folder` was made, if any was.
#[allow(
    clippy::disallowed_methods,
    reason = "another process has dated the file by the wall clock"
)]
pub(crate) fn age(folder: &Path) -> Option<Duration> {
    let made_at = fs::metadata(folder.join(STAMP)).and_then(|it| it.modified()).ok()?;
    Some(made_at.elapsed().unwrap_or_default())
}

/// Copies a database in one read transaction, which does not hold up its writer.
fn snapshot(source: &Connection, draft: &Path) -> io::Result<Connection> {
    let copy = || {
        let mut copy = Connection::open(draft)?;
        Backup::new(source, &mut copy)?.run_to_completion(i32::MAX, Duration::ZERO, None)?;
        // Without a log beside it, it can be read from a medium that cannot be written.
        copy.pragma_update(None, "journal_mode", "DELETE").map(|()| copy)
    };
    copy().map_err(io::Error::other)
}

/// Whether the journal of `new` begins with all of that of `old`. If they are equal, the longer log is the later.
fn extends(new: &Connection, old: &Connection) -> rusqlite::Result<bool> {
    if !old.table_exists(None, "journal")? {
        return Ok(true);
    }
    let end = |it: &Connection| match it.table_exists(None, "mirror")? {
        true => Log(it).last().map(|it| it.map(|it| (it.header.journal_length, it.head().number))),
        false => Ok(None),
    };
    if end(new)?.is_some_and(|it| end(old).is_ok_and(|old| Some(it) < old)) {
        return Ok(false);
    }
    let query = "SELECT id FROM journal ORDER BY number";
    let (mut old, mut new) = (old.prepare(query)?, new.prepare(query)?);
    let id = |row: &Row| row.get::<_, [u8; 32]>(0);
    let mut later = new.query_map((), id)?;
    let mut earlier = old.query_map((), id)?;
    earlier.try_fold(true, |is_same, id| Ok(is_same && Some(id?) == later.next().transpose()?))
}

fn key_in(file: &Path) -> io::Result<SigningKey> {
    File::open(file)?;
    let read = |it: Connection| it.query_row("SELECT seed FROM backup_key", (), |row| row.get(0));
    let seed: Zeroizing<[u8; 32]> =
        read_only(file).and_then(read).map(Zeroizing::new).map_err(|error| {
            io::Error::other(format!(
                "that is no whole backup by `harbormint reserve backup`: {error}"
            ))
        })?;
    let key = SigningKey::from_seed(*seed);
    let named =
        read_only(file).and_then(|it| crate::tables::identity(&it)).map_err(io::Error::other)?;
    if named.is_some_and(|it| it != key.public()) {
        return Err(io::Error::other(
            "the reserve's key is damaged: it is not the one that made the database",
        ));
    }
    Ok(key)
}

fn spare_log_in(file: &Path) -> io::Result<Option<SpareLog>> {
    let read = |backup: Connection| -> rusqlite::Result<Option<(Vec<u8>, u32)>> {
        let query = || {
            backup.query_row("SELECT spare_log, checksum FROM backup_key", (), |row| row.try_into())
        };
        backup.column_exists(None, "backup_key", "spare_log")?.then(query).transpose()
    };
    match read_only(file).and_then(read) {
        Ok(None) => Ok(None),
        Ok(Some((path, written))) if checksum([0; 32], &path) == written => {
            Ok(Some(SpareLog(OsString::from_vec(path).into())))
        }
        _ => Err(io::Error::other("the backup's path to its spare log is damaged")),
    }
}

fn journal_length(connection: &Connection) -> io::Result<u64> {
    let count = || match connection.table_exists(None, "journal")? {
        true => connection.query_row("SELECT count(*) FROM journal", (), |row| row.get(0)),
        false => Ok(0),
    };
    count().map_err(io::Error::other)
}
