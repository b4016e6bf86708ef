//! Turns the changes of each commit into records.

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::{Header, KEPT_BYTES, Log, RECORD_BYTES_MAX, Record, Spell};
use rusqlite::{Connection, Result};

use super::changes::{self, Pending};
use crate::{backup, book::Book};

/// What a book on a disk needs to keep its log.
pub(crate) struct Recorder {
    pending: Pending,
    /// The next record's, but for what depends on its commit.
    next: Header,
    folder: PathBuf,
    /// The [last backup](backup::last_record), and how many free calls this run has recorded since.
    free_calls: (u64, u32),
    /// Set while the reserve is alone.
    pub spell: Option<Spell>,
    /// Whether the open transaction gets a record even if it changes nothing.
    pub is_due: bool,
}

/// The free calls that are recorded between two backups. They take about 15 MB.
const FREE_CALLS_MAX: u32 = if cfg!(test) { 3 } else { 20_000 };

impl Recorder {
    pub fn new(connection: &Connection, folder: &Path) -> Result<Self> {
        let next = Log(connection).last()?.map(|it| Header { previous: it.head(), ..it.header });
        let (pending, next) = (Pending::watch(connection)?, next.unwrap_or_default());
        Ok(Self {
            pending,
            next,
            folder: folder.into(),
            free_calls: (backup::last_record(folder), 0),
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

    /// Counts a free call, and returns whether there is room to record it.
    fn take_room(&mut self) -> bool {
        let (backup, count) = &mut self.free_calls;
        let last = backup::last_record(&self.folder);
        *count = if std::mem::replace(backup, last) == last { count.saturating_add(1) } else { 1 };
        *count <= FREE_CALLS_MAX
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

    /// Runs a call that any stranger may make for free, and adds a mark if it changes a row and `needs_mark`.
    ///
    /// Strangers must not fill the guardians' disks. So once there is no room for such calls, one that
    /// moves no money is neither mirrored nor marked.
    pub fn for_free<T>(
        &mut self,
        needs_mark: bool,
        call: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Some(pending) = self.recorder.as_ref().map(|it| it.pending.clone()) else {
            return call(self);
        };
        let (bytes, length) = (pending.lock().len(), self.tables.length());
        let answer = call(self)?;
        if pending.lock().len() == bytes {
            return Ok(answer);
        }
        if self.tables.length() == length
            && !self.recorder.as_mut().is_some_and(Recorder::take_room)
        {
            pending.lock().truncate(bytes);
        } else if needs_mark {
            let before = self.bases.of_marks(false);
            self.mark()?;
            self.bases.excuse_marks_since(before);
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use harbormint_reserve::Terms;

    use crate::{back_up, book::Book, folder};

    #[test]
    fn strangers_fill_only_so_much_of_the_mirror_and_the_journal_between_two_backups() {
        let root = tempfile::tempdir().unwrap();
        let (path, file) = (root.path().join("reserve"), root.path().join("backup"));
        let key = folder::identity(&path).unwrap();
        let (mut book, anchorage, ..) = folder::open(&path, key, Terms::PLAY).unwrap();
        for round in 1..=2 {
            for _ in 0..9 {
                let write =
                    |book: &mut Book| book.tables.write("REPLACE INTO opened VALUES (x'')", ());
                anchorage.transact(&mut book, |book| book.for_free(true, write)).unwrap();
            }
            let records = book.recorder.as_ref().unwrap().newest();
            assert_eq!((book.tables.length(), records), (3 * round, 1 + 3 * round));
            back_up(&path, &file).unwrap();
        }
    }
}
