//! Turns the changes of each commit into records.

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::{Header, KEPT_BYTES, Log, RECORD_BYTES_MAX, Record, Spell};
use rusqlite::{Connection, Result};

use super::{
    alone::SpareWriter,
    changes::{self, Pending},
    free_calls::Rooms,
};
use crate::{backup, book::Book};

/// What a book on a disk needs to keep its log.
pub(crate) struct Recorder {
    pub(super) pending: Pending,
    /// The next record's, but for what depends on its commit.
    next: Header,
    pub(super) folder: PathBuf,
    pub(super) spare: SpareWriter,
    pub(super) rooms: Rooms,
    /// Set while the reserve is alone.
    pub spell: Option<Spell>,
    /// Whether the open transaction gets a record even if it changes nothing.
    pub is_due: bool,
}

impl Recorder {
    pub fn new(connection: &Connection, folder: &Path) -> Result<Self> {
        let next = Log(connection).last()?.map(|it| Header { previous: it.head(), ..it.header });
        let (pending, next) = (Pending::watch(connection)?, next.unwrap_or_default());
        Ok(Self {
            pending,
            next,
            folder: folder.into(),
            spare: SpareWriter::default(),
            rooms: Rooms::default(),
            spell: None,
            is_due: false,
        })
    }

    /// The number of the newest record.
    pub fn newest(&self) -> u64 {
        self.next.previous.number
    }

    /// Begins or ends a spell, if the reserve's standing has changed.
    pub fn set_alone(&mut self, is_alone: bool) {
        self.spell = is_alone.then(|| self.spell.unwrap_or_else(|| Spell(rand::random())));
    }

    /// The journal's length before the open transaction.
    pub(super) fn committed_length(&self) -> u64 {
        self.next.journal_length
    }

    /// Moves full records from `bytes` to the log, and leaves something for the commit's last.
    fn add_full(&mut self, log: Log, key: &SigningKey, bytes: &mut Vec<u8>) -> Result<()> {
        let full = bytes.len().saturating_sub(1) / RECORD_BYTES_MAX * RECORD_BYTES_MAX;
        bytes[..full].chunks(RECORD_BYTES_MAX).try_for_each(|it| self.add(log, key, it, false))?;
        bytes.drain(..full);
        Ok(())
    }

    #[allow(clippy::disallowed_methods, reason = "the header has it, for people to read")]
    fn add(&mut self, log: Log, key: &SigningKey, bytes: &[u8], ends_commit: bool) -> Result<()> {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.next = Header { time_ms: self.next.time_ms.max(now_ms), ends_commit, ..self.next };
        self.next.previous = log.put(&Record::seal_in(self.spell, key, self.next, bytes))?;
        Ok(())
    }
}

impl Book {
    /// Adds the open transaction's changes to the log. A log begins with all rows that there are, so
    /// any backup of the key will do until its first records are dropped.
    pub fn record_changes(&mut self) -> Result<()> {
        let Some(recorder) = &mut self.recorder else { return Ok(()) };
        let (log, key) = (Log(&self.tables.0), &self.identity);
        let mut bytes = std::mem::take(&mut *recorder.pending.lock());
        if recorder.newest() == 0 {
            bytes.clear();
            changes::dump(log.0, |change| {
                bytes.extend(change);
                recorder.add_full(log, key, &mut bytes)
            })?;
        }
        if std::mem::take(&mut recorder.is_due) || !bytes.is_empty() {
            recorder.add_full(log, key, &mut bytes)?;
            recorder.next.journal_length = self.tables.length();
            recorder.add(log, key, &bytes, true)?;
        }
        if log.bytes()? > KEPT_BYTES {
            log.shrink(KEPT_BYTES, backup::last_record(&recorder.folder))?;
        }
        Ok(())
    }
}
