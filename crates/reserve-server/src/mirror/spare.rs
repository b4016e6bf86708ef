//! The spare log: a copy of the latest records, beside the last backup.
//!
//! While the reserve is alone there may be no guardian to store a record. The backups' folder is the
//! only other place that it knows, and the one where a restore begins.
//!
//! Backups may go to several folders. Each names its spare log in the one before, and in the mirror.

use std::{
    ffi::OsString,
    fs::{self, File, Permissions},
    io,
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        fs::{MetadataExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
    time::SystemTime,
};

use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_mirror::{Log, Record};
use rusqlite::{Connection, OpenFlags, Result, TransactionBehavior};
use tempfile::NamedTempFile;

use super::changes::Applier;

/// A file in the reserve's folder, which has the spare log's path.
const POINTER: &str = "spare-log-path";

/// A file in a restored folder, which has the paths of the spare logs that the restore has read, between zero bytes.
const WATCHED: &str = "spare-logs-read";

/// A backup's last records may have reached no guardian. A restore from an earlier one needs them here.
const OVERLAP_RECORDS: u64 = 1000;

/// Where backups have their spare logs, with the last record of the latest backup there.
/// The reserve's database has this table, and so has each spare log.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS spare_logs (
        path BLOB PRIMARY KEY,
        backed_up INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
";

/// Where the spare log is. Only a backup makes the file, so one that is missing has been lost.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpareLog(pub PathBuf);

impl SpareLog {
    /// All backups of one reserve in a folder share it, since their names often have a date.
    pub(crate) fn beside(backup: &Path, reserve: &PublicKey) -> io::Result<Self> {
        let name = format!("reserve-{:.16}.spare-log", reserve.to_string());
        Ok(Self(backup.canonicalize()?.with_file_name(name)))
    }

    /// That of the reserve in `folder`, if it has been backed up.
    pub fn of(folder: &Path) -> Option<Self> {
        Some(Self(OsString::from_vec(fs::read(folder.join(POINTER)).ok()?).into()))
    }

    /// When the reserve in `folder` was last told where its spare log is.
    pub(crate) fn assigned_at(folder: &Path) -> Option<SystemTime> {
        fs::metadata(folder.join(POINTER)).and_then(|it| it.modified()).ok()
    }

    /// Makes the file if it is missing, for the owner of `folder` if this user may give it away.
    pub(crate) fn create_for(&self, folder: &Path) -> io::Result<()> {
        let file = match File::create_new(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(()),
            file => file?,
        };
        _ = fchown(&file, Some(fs::metadata(folder)?.uid()), None);
        file.sync_all()?;
        self.0.parent().map_or(Ok(()), |it| File::open(it)?.sync_all())
    }

    /// Makes it that of the reserve in `folder`.
    pub(crate) fn assign_to(&self, folder: &Path) -> io::Result<()> {
        write_paths(folder, POINTER, std::slice::from_ref(self))
    }

    /// Has the reserve in `folder` read these, and never write them, until its next backup.
    pub(crate) fn watch_from(folder: &Path, all: &[Self]) -> io::Result<()> {
        write_paths(folder, WATCHED, all)?;
        remove_if_there(&folder.join(POINTER))
    }

    pub(crate) fn watched_from(folder: &Path) -> Vec<Self> {
        let bytes = fs::read(folder.join(WATCHED)).unwrap_or_default();
        let paths = bytes.split(|it| *it == 0).filter(|it| !it.is_empty());
        paths.map(|it| Self(OsString::from_vec(it.into()).into())).collect()
    }

    /// Records in `database` that a backup beside this file ends with record `backed_up`.
    pub(crate) fn name_in(&self, database: &Connection, backed_up: u64) -> Result<()> {
        let row = (self.0.as_os_str().as_bytes(), backed_up);
        database.execute("REPLACE INTO spare_logs VALUES (?, ?)", row).map(drop)
    }

    /// [`Self::name_in`] the file of `other`, which may be this one.
    pub(crate) fn name_at(&self, other: &Self, backed_up: u64) -> Result<()> {
        let other = other.connect()?;
        other.execute_batch(SCHEMA).and_then(|()| self.name_in(&other, backed_up))
    }

    /// What [`Self::name_in`] has recorded in `database`.
    pub(crate) fn named_in(database: &Connection) -> Result<Vec<(Self, u64)>> {
        let mut query = database.prepare("SELECT path, backed_up FROM spare_logs")?;
        let path = |bytes| Self(OsString::from_vec(bytes).into());
        query.query_map((), |row| Ok((path(row.get(0)?), row.get(1)?)))?.collect()
    }

    /// The spare logs that this file names, if it can be read.
    pub(crate) fn named(&self) -> Vec<(Self, u64)> {
        self.connect().and_then(|it| Self::named_in(&it)).unwrap_or_default()
    }

    /// Its newest record. Anybody who can write the file may have put that there. It fails if the file is missing.
    pub fn last(&self) -> Result<Option<Record>> {
        self.open()?.map_or(Ok(None), |it| Log(&it).last())
    }

    /// Fails unless this process can write the file. It changes no record.
    pub(crate) fn try_writing(&self) -> Result<()> {
        self.open_to_write()?.pragma_update(None, "user_version", 0)
    }

    /// Durably adds the records of `log` that it lacks, from a little before record `backed_up`.
    pub(crate) fn extend(&self, log: Log, backed_up: u64) -> Result<()> {
        let mut connection = self.open_to_write()?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let spare = Log(&transaction);
        let head = spare.head()?;
        let copied = log.find(head)?.map_or(0, |_| head.number);
        let mut number = copied.max(backed_up.saturating_sub(OVERLAP_RECORDS));
        while let page @ [_, ..] = &log.page(number)?[..] {
            for record in page {
                number = spare.put(record)?.number;
            }
        }
        transaction.commit()
    }

    /// Applies the records that go on from the log of `database`, or none of them if one is damaged.
    pub(crate) fn replay(&self, database: &Connection, key: &SigningKey) -> io::Result<()> {
        if fs::exists(&self.0).is_ok_and(|exists| !exists) {
            return Ok(());
        }
        let replay = || {
            let Some(spare) = self.open()? else { return Ok(true) };
            let (transaction, log) = (database.unchecked_transaction()?, Log(database));
            let (mut applier, mut head, mut is_whole) =
                (Applier::new(database)?, log.head()?, true);
            while let page @ [next, ..] = &Log(&spare).page(head.number)?[..]
                && next.header.previous == head
            {
                for record in page {
                    let contents = record.open(key).filter(|_| record.header.previous == head);
                    let Some(contents) = contents else { return Ok(false) };
                    // The first commit has all rows that there were.
                    if head.number == 0 {
                        applier.clear()?;
                    }
                    applier.apply(&contents)?;
                    (head, is_whole) = (log.put(record)?, record.header.ends_commit);
                }
            }
            if is_whole { transaction.commit().map(|()| true) } else { Ok(false) }
        };
        let why = match replay() {
            Ok(true) => return Ok(()),
            Ok(false) => "it is damaged".into(),
            Err(error) => error.to_string(),
        };
        Err(io::Error::other(format!(
            "{} has what the reserve has entered alone, and cannot be used: {why}. To go on \
             without it, move it away",
            self.0.display()
        )))
    }

    fn open_to_write(&self) -> Result<Connection> {
        let spare = self.connect()?;
        spare.execute_batch(Log::SCHEMA).map(|()| spare)
    }

    fn open(&self) -> Result<Option<Connection>> {
        let spare = self.connect()?;
        Ok(spare.table_exists(None, "mirror")?.then_some(spare))
    }

    fn connect(&self) -> Result<Connection> {
        // SQLite must write to undo a commit that was cut off. It opens a protected file all the same.
        let spare = Connection::open_with_flags(&self.0, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        spare.execute_batch("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON").map(|()| spare)
    }
}

pub(crate) fn remove_if_there(file: &Path) -> io::Result<()> {
    if fs::exists(file)? { fs::remove_file(file) } else { Ok(()) }
}

fn write_paths(folder: &Path, name: &str, all: &[SpareLog]) -> io::Result<()> {
    let draft = NamedTempFile::new_in(folder)?;
    // The reserve must be able to read it, whoever has made the backup.
    draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
    fs::write(&draft, Vec::from_iter(all.iter().map(|it| it.0.as_os_str().as_bytes())).join(&0))?;
    draft.as_file().sync_all()?;
    draft.persist(folder.join(name))?;
    File::open(folder)?.sync_all()
}
