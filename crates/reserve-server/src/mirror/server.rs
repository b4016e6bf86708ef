//! Hands the log to the witness's guardians, and counts how much of it t of them have stored.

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
use harbormint_reserve::{Error, Rejection, Standing, limits::AWAITED_HOLD, wire::Signed};
use rusqlite::Connection;
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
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
        let (written, held, stored) = Default::default();
        let mirror = Self { reader: Mutex::new(reader), written, held, stored };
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

    /// Returns once t guardians have all that was committed before this was first polled.
    pub async fn until_stored(&self) {
        let newest = self.written.borrow().newest;
        _ = self.stored.subscribe().wait_for(|it| it.number >= newest).await;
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
    /// of what an outdated folder lacks.
    fn may_offer_log(&self) -> bool {
        self.witnesses.standing() == Standing::Confirmed && !self.mirror.written.borrow().is_copy
    }

    /// How much of the journal a ledger may pin. It waits a moment for the mirror to reach `wanted`.
    pub async fn pinnable_length(&self, wanted: u64) -> u64 {
        let wanted = wanted.min(self.mirror.written.borrow().journal_length);
        let mut stored = self.mirror.stored.subscribe();
        if self.may_offer_log() {
            _ = timeout(AWAITED_HOLD, stored.wait_for(|it| it.journal_length >= wanted)).await;
        }
        match self.witnesses.standing() {
            Standing::Alone => u64::MAX,
            _ => stored.borrow().journal_length,
        }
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
    let confirmed = async {
        match is_witness {
            true => _ = desk.witnesses.hold().until_confirmed().await,
            false => pending().await,
        }
    };
    if timeout_at(deadline, confirmed).await.is_err() || !desk.may_offer_log() {
        return Err(Rejection::MintUnheard.into());
    }
    let find = move |log: Log| Ok((log.first()?, log.find(held)?));
    let (first, found) = mirror.read(find).await?;
    if let Some(journal_length) = found {
        mirror.hear(federation, guardian, Mark { number: held.number, journal_length });
        let mut written = mirror.written.subscribe();
        _ = timeout_at(deadline, written.wait_for(|it| it.newest > held.number)).await;
    }
    let Head { number, .. } = held;
    let records = match found.is_some() || number < first {
        true => Some(mirror.read(move |log| log.page(number)).await?),
        false => None,
    };
    Ok(encode(&desk.sign(Offer { nonce, first, records })))
}
