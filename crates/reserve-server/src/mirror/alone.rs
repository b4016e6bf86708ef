//! Keeps what the reserve enters alone from being lost unnoticed. No pin covers that.
//!
//! 1. Its records name their [`Spell`], and go to the [spare log](super::spare) before any answer.
//! 2. Each start reads the last record of that, and each guardian shows its own when it reconnects.
//! 3. A folder that lacks such a record is outdated, until it is restored or its keeper confirms it.
//!
//! Nobody else can seal a record, so one guardian is believed. Each spell counts once, so a cheat that
//! keeps an abandoned one costs the keeper one command.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use axum::{Extension, Router, body::Bytes, extract::State, routing::post};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::{Head, Header, Log, RECORD_BYTES_MAX, Record, Spell};
use harbormint_protocol::decode;
use rusqlite::Result;

use super::spare::SpareLog;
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
        let spell = record.spell(key).filter(|_| record.open(key).is_some())?;
        Some(Self { spell, header: record.header, head: record.head() })
    }
}

/// Keeps the spare log up to date for one run.
pub(crate) struct SpareWriter {
    folder: PathBuf,
    /// The newest record that needs no more copying.
    copied: u64,
    trouble: Option<String>,
    /// The only file that it may write: the last that it has compared the folder with.
    compared: Option<SpareLog>,
}

impl SpareWriter {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), copied: 0, trouble: None, compared: None }
    }

    /// Follows a backup to another place. Returns whether the log there has entries that the folder lacks.
    pub fn follow_backup(&mut self, book: &Book) -> Result<bool> {
        let spare = SpareLog::of(&self.folder);
        let Some(spare) = spare.filter(|it| self.compared.as_ref() != Some(it)) else {
            return Ok(false);
        };
        book.compare_with_spare(&spare)?;
        (self.compared, self.copied) = (Some(spare), 0);
        book.misses_entries()
    }

    /// Members of a mint that has closed for good must still be served, so a failure is only logged.
    pub fn note_commit(&mut self, book: &Book) {
        let newest = book.recorder.as_ref().filter(|it| it.spell.is_some()).map(|it| it.newest());
        let Some(newest) = newest.filter(|it| *it > self.copied) else { return };
        let Some(spare) = &self.compared else { return };
        let copied = spare.extend(Log(&book.tables.0), backup::last_record(&self.folder));
        let trouble = copied.err().map(|it| it.to_string());
        match &trouble {
            None => self.copied = newest,
            Some(_) if trouble == self.trouble => {}
            Some(error) => {
                tracing::error!(error, file = %spare.0.display(), "the spare log cannot be written");
            }
        }
        self.trouble = trouble;
    }
}

impl Book {
    /// Remembers it if this folder lacks the entries up to `made`. Returns whether that is news.
    pub fn compare_with(&self, MadeAlone { spell, header, head }: MadeAlone) -> Result<bool> {
        let log = Log(&self.tables.0);
        // Every entry has a line, so a record without one is no loss.
        if head.number < log.first()?
            || log.find(head)?.is_some()
            || log.find(header.previous)? == Some(header.journal_length)
        {
            return Ok(false);
        }
        let insert = "INSERT OR IGNORE INTO missed_spells VALUES (?, 0)";
        Ok(self.tables.0.execute(insert, [spell.0])? > 0)
    }

    /// [`Self::compare_with`] the last record of `spare`.
    pub fn compare_with_spare(&self, spare: &SpareLog) -> Result<bool> {
        let last = spare.last().inspect_err(|error| {
            tracing::error!(%error, file = %spare.0.display(), "the spare log cannot be read");
        });
        let made = last.ok().flatten().and_then(|it| MadeAlone::of(&it, &self.identity));
        made.map_or(Ok(false), |it| self.compare_with(it))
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
