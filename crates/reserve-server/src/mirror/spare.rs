//! The spare log: a copy of the latest records, beside the last backup.
//!
//! While the reserve is alone there may be no guardian to store a record. The backups' folder is the
//! only other place that it knows, and the one where a restore begins.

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
use rusqlite::{Connection, OpenFlags, Result};
use tempfile::NamedTempFile;

use super::changes::Applier;

/// A file in the reserve's folder, which has the spare log's path.
const POINTER: &str = "spare-log-path";

/// Where the spare log is. Only a backup makes the file, so one that is missing has been lost.
#[derive(PartialEq, Eq)]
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
        let pointer = NamedTempFile::new_in(folder)?;
        // The reserve must be able to read it, whoever has made the backup.
        pointer.as_file().set_permissions(Permissions::from_mode(0o644))?;
        fs::write(&pointer, self.0.as_os_str().as_bytes())?;
        pointer.as_file().sync_all()?;
        pointer.persist(folder.join(POINTER))?;
        File::open(folder)?.sync_all()
    }

    /// Its newest record. Anybody who can write the file may have put that there.
    pub fn last(&self) -> Result<Option<Record>> {
        self.open()?.map_or(Ok(None), |it| Log(&it).last())
    }

    /// Fails unless this process can write the file. It changes no record.
    pub(crate) fn try_writing(&self) -> Result<()> {
        self.open_to_write()?.pragma_update(None, "user_version", 0)
    }

    /// Durably adds the records of `log` that it lacks, but for the first `backed_up`.
    pub(crate) fn extend(&self, log: Log, backed_up: u64) -> Result<()> {
        let mut connection = self.open_to_write()?;
        let transaction = connection.transaction()?;
        let spare = Log(&transaction);
        let head = spare.head()?;
        let mut number = backed_up.max(log.find(head)?.map_or(0, |_| head.number));
        while let page @ [_, ..] = &log.page(number)?[..] {
            for record in page {
                number = spare.put(record)?.number;
            }
        }
        transaction.commit()
    }

    /// Applies the records that go on from the log of `database`, or none of them if one is damaged.
    pub(crate) fn replay(&self, database: &Connection, key: &SigningKey) -> io::Result<()> {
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
        let spare = Connection::open_with_flags(&self.0, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        spare.execute_batch("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON")?;
        spare.execute_batch(Log::SCHEMA).map(|()| spare)
    }

    fn open(&self) -> Result<Option<Connection>> {
        if fs::exists(&self.0).is_ok_and(|exists| !exists) {
            return Ok(None);
        }
        // SQLite must write to undo a commit that was cut off. It opens a protected file all the same.
        let spare = Connection::open_with_flags(&self.0, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        Ok(spare.table_exists(None, "mirror")?.then_some(spare))
    }
}
