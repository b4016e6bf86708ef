//! Keeps what the reserve enters alone from being lost unnoticed. No pin covers that.
//!
//! 1. Its records name their [`Spell`], and go to the [spare log](super::spare) before any answer.
//!    If that fails, the keeper's word lapses, unless it was given for a single copy.
//! 2. Each start and each backup has the last record of that read, and each guardian shows its own when it reconnects.
//! 3. A folder that lacks such a record is outdated, until it is restored or its keeper confirms it.
//!
//! Nobody else can seal a record, so one guardian is believed. Each spell counts once, so a cheat that
//! keeps an abandoned one costs the keeper one command.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{Extension, Router, body::Bytes, extract::State, routing::post};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::{Head, Header, Log, RECORD_BYTES_MAX, Record, Spell};
use harbormint_protocol::decode;
use rusqlite::{Connection, Result};
use tokio::time::Instant;

use super::{changes, recorder::Recorder, spare::SpareLog};
use crate::{
    backup,
    book::Book,
    price,
    server::{Caller, Desk, Failure, malformed},
};

/// The spells of which this folder is known to lack entries.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS missed_spells (
        spell BLOB PRIMARY KEY,
        is_given_up INTEGER NOT NULL
    ) STRICT;
";

/// Release 0.5 confirmed changes that moved no money with no line, so no pin covers those either.
const BEFORE_MARKS: Spell = Spell([0; 8]);

/// A disk that is away can be slow to say so. The book gives it one part in so many of its time.
const RETRY_PARTS: u32 = 1000;
const RETRY_GAP_MAX: Duration = Duration::from_secs(3600);

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new().route("/mirror/last", post(hear_last))
}

/// What a true record says, if it was made alone.
#[derive(Clone, Copy)]
pub(crate) struct MadeAlone {
    spell: Spell,
    header: Header,
    head: Head,
}

impl MadeAlone {
    pub fn of(record: &Record, key: &SigningKey) -> Option<Self> {
        let is_old = changes::are_of_oldest_version(&record.open(key)?);
        let spell = record.spell(key).or(is_old.then_some(BEFORE_MARKS))?;
        Some(Self { spell, header: record.header, head: record.head() })
    }

    /// Whether `database`, whose journal has this `length`, lacks these entries, and has not given them up.
    pub fn is_missed_by(self, database: &Connection, length: u64) -> Result<bool> {
        let (Self { spell, header, head }, log) = (self, Log(database));
        let is_no_loss = match spell {
            // If it has more lines than this folder, the pin decides.
            BEFORE_MARKS => header.journal_length > length,
            // Every entry has a line.
            _ => log.find(header.previous)? == Some(header.journal_length),
        };
        if is_no_loss || head.number < log.first()? || log.find(head)?.is_some() {
            return Ok(false);
        }
        let given_up = "SELECT 1 FROM missed_spells WHERE spell = ? AND is_given_up";
        Ok(!database.prepare(given_up)?.exists([spell.0])?)
    }
}

/// How far one run has written the spare log.
#[derive(Default)]
pub(crate) struct SpareWriter {
    /// The newest record that needs no more copying.
    copied: u64,
    trouble: Option<String>,
    /// When the backup that it follows has named its spare log.
    assigned_at: Option<SystemTime>,
    /// That file, once the folder has been compared with it. It may write no other.
    compared: Option<SpareLog>,
    retry_at: Option<Instant>,
    /// Whether the mirror has been told of it.
    is_named: bool,
    /// Whether the keeper's word holds without it.
    is_waived: bool,
}

impl SpareWriter {
    /// Returns whether `write` has succeeded, and logs each new failure.
    fn attempt(&mut self, write: impl FnOnce(&SpareLog) -> Result<()>) -> bool {
        let Some(spare) = &self.compared else { return false };
        let trouble = write(spare).err().map(|it| it.to_string());
        if let Some(error) = trouble.as_ref().filter(|_| trouble != self.trouble) {
            tracing::error!(error, file = %spare.0.display(), "the spare log cannot be written");
        }
        self.trouble = trouble;
        self.trouble.is_none()
    }
}

impl Book {
    /// Compares the folder with the spare log, once for each backup. Returns whether it lacks entries.
    ///
    /// A file that cannot be read is tried again, since its disk may be mounted late.
    pub fn follow_backup(&mut self) -> Result<bool> {
        let Some(Recorder { folder, spare: writer, .. }) = &mut self.recorder else {
            return Ok(false);
        };
        let time = SpareLog::assigned_at(folder);
        if time != writer.assigned_at {
            let is_waived = writer.is_waived;
            *writer = SpareWriter { assigned_at: time, is_waived, ..SpareWriter::default() };
        }
        let began = Instant::now();
        let is_due = time.is_some() && writer.compared.is_none() && writer.retry_at < Some(began);
        let Some(spare) = is_due.then(|| SpareLog::of(folder)).flatten() else { return Ok(false) };
        match spare.last() {
            Ok(last) => {
                writer.compared = Some(spare);
                self.compare_with_last(last).and(self.misses_entries())
            }
            Err(error) => {
                if writer
                    .retry_at
                    .replace(began + RETRY_GAP_MAX.min(began.elapsed() * RETRY_PARTS))
                    .is_none()
                {
                    tracing::warn!(%error, file = %spare.0.display(), "the spare log cannot be read");
                }
                Ok(false)
            }
        }
    }

    /// Tells the mirror where the last backup has its spare log, so that a restore from an earlier one finds that.
    ///
    /// Only a commit with a line may do this. A record of its own could be the one link that no guardian has stored.
    pub fn name_spare(&mut self) -> Result<()> {
        let Some(Recorder { folder, spare: writer, .. }) = &mut self.recorder else {
            return Ok(());
        };
        let is_named = std::mem::replace(&mut writer.is_named, true);
        let Some(spare) = (!is_named).then(|| SpareLog::of(folder)).flatten() else {
            return Ok(());
        };
        spare.name_in(&self.tables.0, backup::last_record(folder))
    }

    /// Whether the keeper's word may be taken. It compares first, since the disk may have been changed.
    pub fn prepare_spare(&mut self, is_single_copy: bool) -> Result<bool> {
        self.recorder.iter_mut().for_each(|it| it.spare.assigned_at = None);
        self.follow_backup()?;
        // Its own records would replace those that it lacks.
        if self.misses_entries()? {
            return Ok(false);
        }
        let Some(Recorder { folder, spare, .. }) = &mut self.recorder else { return Ok(true) };
        // Entries that wait for their pin are told as soon as the word is taken.
        let (log, backed_up) = (Log(&self.tables.0), backup::last_record(folder));
        let copy = |it: &SpareLog| it.try_writing().and_then(|()| it.extend(log, backed_up));
        let is_ready = is_single_copy || spare.attempt(copy);
        if is_ready {
            spare.is_waived = is_single_copy;
        }
        Ok(is_ready)
    }

    /// Copies what has been committed alone. Returns whether that may be told.
    pub fn copy_to_spare(&mut self) -> bool {
        let Some(recorder) = self.recorder.as_mut().filter(|it| it.spell.is_some()) else {
            return true;
        };
        let (newest, log) = (recorder.newest(), Log(&self.tables.0));
        let Recorder { folder, spare, .. } = recorder;
        if newest > spare.copied && spare.attempt(|it| it.extend(log, backup::last_record(folder)))
        {
            spare.copied = newest;
        }
        newest <= spare.copied || spare.is_waived
    }

    /// Remembers it if this folder lacks the entries up to `made`. Returns whether that is news.
    pub fn compare_with(&self, made: MadeAlone) -> Result<bool> {
        let insert = "INSERT OR IGNORE INTO missed_spells VALUES (?, 0)";
        Ok(made.is_missed_by(&self.tables.0, self.tables.length())?
            && self.tables.0.execute(insert, [made.spell.0])? > 0)
    }

    /// [`Self::compare_with`] the last record of a spare log.
    pub fn compare_with_last(&self, last: Option<Record>) -> Result<bool> {
        let made = last.and_then(|it| MadeAlone::of(&it, &self.identity));
        made.map_or(Ok(false), |it| self.compare_with(it))
    }

    /// Compares the folder with its spare log now. Returns that log if it cannot be read.
    pub fn unread_spare(&self) -> Result<Option<SpareLog>> {
        let Some(Recorder { folder, .. }) = &self.recorder else { return Ok(None) };
        let Some(spare) = SpareLog::of(folder) else {
            // A restored folder has none until its first backup, and this may be an image from before that.
            for spare in SpareLog::watched_from(folder) {
                self.compare_with_last(spare.last().ok().flatten())?;
            }
            return Ok(None);
        };
        match spare.last() {
            Ok(last) => self.compare_with_last(last).map(|_| None),
            Err(_) => Ok(Some(spare)),
        }
    }

    /// Whether it lacks entries that were made alone, and that its keeper has not given up.
    pub fn misses_entries(&self) -> Result<bool> {
        self.tables.0.prepare("SELECT 1 FROM missed_spells WHERE NOT is_given_up")?.exists(())
    }

    /// Goes on without them. They may have been exports, or a teller's removal.
    pub fn give_up_missed_entries(&self) -> Result<()> {
        if self.misses_entries()? {
            self.suspend_exports()?;
            self.suspend_tellers()?;
            self.tables.write("UPDATE missed_spells SET is_given_up = 1", ())?;
        }
        Ok(())
    }
}

/// The seal is the proof, so it does not matter who calls.
async fn hear_last(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<(), Failure> {
    let payment = caller.book.pay(price::record(body.len().min(RECORD_BYTES_MAX))).await;
    let record: Record = decode(&body).map_err(malformed)?;
    if let Some(made) = MadeAlone::of(&record, &desk.identity)
        && desk
            .call(payment, move |book| book.compare_with(made).and(book.misses_entries()))
            .await?
    {
        desk.witnesses.miss_entries();
    }
    Ok(())
}
