//! Hands the log to the witness's guardians, and counts how much of it t of them have stored.
//!
//! A restore that is told of no witness asks the first mint. So that mint's guardians get what the
//! witness's have stored, and with it the witness's federation file.

use std::{
    collections::BTreeMap,
    future::pending,
    io,
    path::Path as FilePath,
    sync::{Arc, Mutex, PoisonError},
};

use axum::{
    Extension, Router,
    body::Bytes,
    extract::{Path, State, rejection::PathRejection},
    routing::post,
};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_mirror::{
    Head, Log,
    wire::{Offer, Poll},
};
use harbormint_protocol::{Committee, Federation, FederationId, decode, encode};
use harbormint_reserve::{Error, Rejection, limits::AWAITED_HOLD, wire::Signed};
use rusqlite::Connection;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{
    book::Book,
    folder, price,
    server::{Caller, Desk, Failure, malformed},
};

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new().route("/mints/{mint}/mirror", post(poll))
}

/// How far the log goes here, and at the guardians.
pub(crate) struct Mirror {
    /// Sees what is committed, so that no guardian waits in the book's line.
    reader: Mutex<Connection>,
    written: watch::Sender<Written>,
    held: Mutex<BTreeMap<PublicKey, Mark>>,
    /// What t guardians have stored.
    stored: watch::Sender<Mark>,
    /// The guardians that have shown a record which this folder lacks, and whether exports are guarded for that.
    ahead: tokio::sync::Mutex<BTreeMap<PublicKey, bool>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Written {
    newest: u64,
    journal_length: u64,
    is_copy: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    number: u64,
    journal_length: u64,
}

impl Mirror {
    pub fn new(folder: &FilePath, book: &Book) -> io::Result<Self> {
        let reader = folder::read_only(&folder.join(folder::DATABASE)).map_err(io::Error::other)?;
        let (written, held, stored, ahead) = Default::default();
        let mirror = Self { reader: Mutex::new(reader), written, held, stored, ahead };
        mirror.note_commit(book).map(|()| mirror)
    }

    pub fn note_commit(&self, book: &Book) -> io::Result<()> {
        let newest = book.recorder.as_ref().map_or(0, |it| it.newest());
        let is_copy = book.tables.is_copy().map_err(io::Error::other)?;
        let now = Written { newest, journal_length: book.tables.length(), is_copy };
        self.written.send_if_modified(|it| std::mem::replace(it, now) != now);
        Ok(())
    }

    /// The numbers of the newest record, and of the newest that t guardians have.
    pub fn progress(&self) -> (u64, u64) {
        (self.written.borrow().newest, self.stored.borrow().number)
    }

    fn hear(&self, federation: &Federation, guardian: PublicKey, mark: Mark) {
        let mut held = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        held.insert(guardian, mark);
        let of = |identity| held.get(identity).copied().unwrap_or_default();
        let mut marks = Vec::from_iter(federation.guardians().iter().map(|it| of(&it.identity)));
        marks.sort();
        let mark = marks[marks.len() - Committee::of(marks.len()).quorum()];
        self.stored.send_if_modified(|it| std::mem::replace(it, mark.max(*it)) < mark);
    }

    async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(Log) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let mirror = self.clone();
        let done = tokio::task::spawn_blocking(move || {
            let reader = mirror.reader.lock().unwrap_or_else(PoisonError::into_inner);
            read(Log(&*reader.unchecked_transaction()?))
        });
        let Ok(done) = done.await else { return pending().await };
        done.map_err(|error| {
            tracing::error!(%error, "the mirror cannot be read");
            Error::Unknown("its mirror cannot be read".into())
        })
    }
}

impl Desk {
    /// Whether guardians may take this folder's log in place of their own, which may be the last copy
    /// of what an outdated folder lacks. The keeper's word does not do for that.
    fn may_replace_logs(&self) -> bool {
        self.witnesses.is_confirmed() && !self.mirror.written.borrow().is_copy
    }

    /// Has exports wait for the keeper, if a guardian holds a record that this folder lacks. No pin
    /// covers what was entered alone, so that may be all there is to show of an export.
    ///
    /// Each guardian's word counts once in a run, so a cheat cannot keep exports waiting.
    pub async fn guard_exports(&self) -> Result<(), Error> {
        let mut ahead = self.mirror.ahead.lock().await;
        if ahead.values().any(|is_guarded| !is_guarded) {
            self.work(|book| book.suspend_exports(), ()).await?;
            ahead.values_mut().for_each(|is_guarded| *is_guarded = true);
        }
        Ok(())
    }

    /// How much of the journal the ledger of `mint` may pin. It waits a moment for that to reach `wanted`.
    ///
    /// The witness pins what its guardians have stored, and any other mint what the witness has pinned.
    /// So a folder that the witness confirms lacks nothing that any mint relies on.
    pub async fn pinnable_length(&self, mint: FederationId, wanted: u64) -> u64 {
        let wanted = wanted.min(self.mirror.written.borrow().journal_length);
        let (mut stored, is_growing) = (self.mirror.stored.subscribe(), self.may_replace_logs());
        if self.witnesses.witness() != Some(mint) {
            return self.witnesses.pinned_length(is_growing.then_some(wanted)).await;
        }
        if is_growing {
            _ = timeout(AWAITED_HOLD, stored.wait_for(|it| it.journal_length >= wanted)).await;
        }
        stored.borrow().journal_length
    }
}

/// A long poll, so that a guardian has each commit half a round trip after it.
async fn poll(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Bytes,
) -> Result<Vec<u8>, Failure> {
    let Path(mint) = path.map_err(malformed)?;
    let (guardian, signed): (PublicKey, Signed<Poll>) = decode(&body).map_err(malformed)?;
    let (federation, mirror) = (desk.federation(mint)?, &desk.mirror);
    let payment = caller.book.pay(price::SIGNATURE + price::LOOK_UP).await;
    let asked = federation.find(&guardian).and_then(|_| signed.open(&guardian));
    let Poll { nonce, held, .. } =
        asked.filter(|it| it.mint == mint).ok_or(Rejection::BadSignature)?;
    drop(payment);

    let deadline = Instant::now() + AWAITED_HOLD;
    let is_witness = desk.witnesses.witness() == Some(mint);
    let find = move |log: Log| Ok((log.first()?, log.find(held)?));
    let (first, found) = mirror.read(find).await?;
    if is_witness && found.is_none() && held.number >= first.max(1) {
        mirror.ahead.lock().await.entry(guardian).or_insert(false);
    }
    let confirmed = async { _ = desk.witnesses.hold().until_confirmed().await };
    let may_answer = timeout_at(deadline, confirmed).await.is_ok() && desk.witnesses.may_answer();
    if !may_answer || mirror.written.borrow().is_copy {
        return Err(Rejection::MintUnheard.into());
    }
    if !is_witness && desk.witnesses.first_mint() != Some(mint) {
        sleep_until(deadline).await;
        return Ok(encode(&desk.sign(Offer { nonce, first: 0, records: Some(Vec::new()) })));
    }
    if !is_witness {
        let mut stored = mirror.stored.subscribe();
        let known = found.map_or(first.saturating_sub(1), |_| held.number);
        _ = timeout_at(deadline, stored.wait_for(|it| it.number > known)).await;
    }
    if let Some(journal_length) = found {
        if is_witness {
            mirror.hear(federation, guardian, Mark { number: held.number, journal_length });
            let mut written = mirror.written.subscribe();
            _ = timeout_at(deadline, written.wait_for(|it| it.newest > held.number)).await;
        }
    } else if !desk.may_replace_logs() {
        // A reserve that is alone only adds to the copies that it goes on from.
        return Err(Rejection::MintUnheard.into());
    } else {
        desk.guard_exports().await?;
    }
    let Head { number, .. } = held;
    let end = if is_witness { u64::MAX } else { mirror.stored.borrow().number };
    let mut records = match found.is_some() || number < first {
        true => Some(mirror.read(move |log| log.page(number)).await?),
        false => None,
    };
    records.iter_mut().for_each(|page| page.retain(|it| it.header.previous.number < end));
    Ok(encode(&desk.sign(Offer { nonce, first, records })))
}
