//! This guardian's copy of [the reserve's log](harbormint_mirror), which it cannot read.
//!
//! The reserve waits for t such copies, but nothing here is on the way of a row or a request. No
//! failure stops the guardian: a damaged copy is fetched anew.

mod refill;

use std::{
    fs::{self, File},
    io::ErrorKind,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use axum::{Extension, Router, body::Bytes, extract::DefaultBodyLimit, http::StatusCode, routing};
use commonware_runtime::{Clock, Spawner};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_guardian::{Setup, limits::RESERVE_RETRY_INTERVAL};
use harbormint_mirror::{
    Head, LOG_BYTES_MAX, Log, PAGE_BYTES, Record,
    wire::{Fetch, Offer, Poll},
};
use harbormint_protocol::{Federation, Nonce, decode, encode, price};
use harbormint_reserve::{HttpReserve, wire::Signed};
use harbormint_transport::fair::Allowance;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::{
    limits::{MIRROR_POLL_GAP, MIRROR_SCRUB_INTERVAL},
    space::Space,
};

/// In the data folder.
const FOLDER: &str = "mirror";
const DATABASE: &str = "log.sqlite";
/// An empty file, which is there until a new copy has caught up with the reserve or with the peers.
const UNFILLED: &str = "unfilled";

/// The file, which is opened on its first use. Clones share it.
#[derive(Clone)]
pub(super) struct Store {
    folder: PathBuf,
    connection: Arc<Mutex<Option<Connection>>>,
    has_rotted: Arc<AtomicBool>,
    /// Whether the reserve has left the last poll unanswered.
    is_unserved: Arc<AtomicBool>,
    /// Whether the last offer could not be stored.
    is_stuck: Arc<AtomicBool>,
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl Store {
    pub fn new(data: &Path) -> Self {
        let (connection, has_rotted, is_unserved, is_stuck) = Default::default();
        Self { folder: data.join(FOLDER), connection, has_rotted, is_unserved, is_stuck }
    }

    /// Whether this is a new copy that is still catching up. Its peers' copies may then be the last.
    pub fn is_filling(&self) -> bool {
        !self.is_filled() && !self.is_stuck.load(Relaxed)
    }

    fn is_filled(&self) -> bool {
        self.exists() && !self.folder.join(UNFILLED).exists()
    }

    async fn note_filled(&self) -> Result<(), Failure> {
        if !self.is_filled() {
            self.with(|_| Ok(())).await?;
            _ = fs::remove_file(self.folder.join(UNFILLED));
        }
        Ok(())
    }

    /// The page from which `reserve restore` and peers read. It answers in any phase of the guardian.
    pub fn page(&self, federation: Arc<Federation>) -> Router {
        let store = self.clone();
        let page = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                               body: Bytes| {
            let _payment = allowance.pay(price::PAGE).await;
            let question = open_question(&federation, &body).ok_or(StatusCode::FORBIDDEN)?;
            let read = move |log: Log| match question {
                Fetch::Last => Ok(Vec::from_iter(log.last()?)),
                Fetch::After(number) => log.page(number),
            };
            let records = if store.exists() { store.with(read).await } else { Ok(Vec::new()) };
            store.has_rotted.fetch_or(records.as_ref().is_err_and(is_damage), Relaxed);
            records.map(|it| encode(&it)).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
        };
        Router::new().route("/mirror", routing::post(page).layer(DefaultBodyLimit::max(256)))
    }

    /// Follows the reserve's log for as long as the guardian runs.
    pub fn follow(
        self,
        context: impl Clock + Spawner,
        setup: &Setup<HttpReserve>,
        space: impl Fn() -> Space + Clone + Send + 'static,
    ) {
        let setup = Setup { reserve: setup.reserve.apart(), ..setup.clone() };
        context.spawn(async move |clock| {
            // Until then the folder may be another's, or one that an earlier release must still open.
            // A copy in a folder that has proved its own goes on while the mint is closed, since a
            // reserve that is alone has few others.
            let monitor = setup.controls.monitor();
            while !(monitor.permissions().may_testify()
                || monitor.ledger().is_some() && self.exists())
            {
                clock.sleep(RESERVE_RETRY_INTERVAL).await;
            }
            // The mirror must not take the room with which the guardian stays in the federation.
            let is_short = move || space() <= Space::Scarce;
            let refill =
                self.refill(&clock, (&setup.federation, &setup.keys.identity), is_short.clone());
            futures::join!(self.poll_for_ever(&clock, &setup, is_short), refill);
        });
    }

    async fn poll_for_ever(
        &self,
        clock: &impl Clock,
        setup: &Setup<HttpReserve>,
        is_disk_short: impl Fn() -> bool,
    ) {
        let (mut held, mut back, mut trouble) = (None, 0, None);
        let mut next_scrub = clock.current();
        loop {
            let asked_at = clock.current();
            if asked_at >= next_scrub {
                next_scrub = asked_at + MIRROR_SCRUB_INTERVAL;
                self.scrub();
            }
            let step = self.step(setup, held.take(), &mut back, is_disk_short()).await;
            self.is_unserved.store(matches!(step, Ok(None)), Relaxed);
            self.is_stuck.store(step.is_err(), Relaxed);
            held = step.as_ref().ok().copied().flatten();
            let said = step.err().map(|it| it.to_string());
            if let Some(error) = said.as_ref().filter(|_| said != trouble) {
                tracing::error!(%error, "the reserve's mirror cannot be stored");
            }
            trouble = said;
            let gap = if held.is_some() { MIRROR_POLL_GAP } else { RESERVE_RETRY_INTERVAL };
            clock.sleep_until(asked_at + gap).await;
        }
    }

    /// Polls after `held`, or else after the newest record. Returns what to poll after next, if the reserve has answered.
    async fn step(
        &self,
        setup: &Setup<HttpReserve>,
        held: Option<Head>,
        back: &mut u64,
        is_short: bool,
    ) -> Result<Option<Head>, Failure> {
        // The reserve may have started anew, and this may be the only sign of what it had entered alone.
        if (held.is_none() || *back > 0)
            && self.exists()
            && let Ok(Some(last)) = self.with(|log| log.last()).await
        {
            // A reserve of release 0.5 does not know this call.
            _ = setup.reserve.long_poll("/mirror/last", encode(&last)).await;
        }
        let held = match held.filter(|_| self.exists()) {
            Some(held) => held,
            None if self.exists() => self.with(|log| log.head()).await.unwrap_or_default(),
            None => Head::default(),
        };
        let Some(Offer { first, records, .. }) = poll(setup, held).await else { return Ok(None) };
        if held != Head::default() && !self.exists() {
            return Err("it has been deleted, and is fetched anew".into());
        }
        let Some(records) = records else {
            // The reserve has gone back. The steps double, to find the fork in few calls.
            *back = back.saturating_mul(2).max(1);
            let number = held.number.saturating_sub(*back);
            return Ok(Some(self.with(move |log| log.head_at(number)).await.unwrap_or_default()));
        };
        *back = 0;
        // The reserve has just shown that it has a sound log, so this is not the last copy.
        if self.has_rotted.swap(false, Relaxed) {
            return self.discard().and(Err("it has rotted, and is fetched anew".into()));
        }
        let is_last_page = records.iter().map(Record::bytes).sum::<usize>() < PAGE_BYTES;
        match self.with(move |log| store(log, first, &records, is_short)).await {
            Ok(Ok(head)) if is_last_page => {
                self.note_filled().await.map(|()| Some(head.unwrap_or(held)))
            }
            Ok(Ok(head)) => Ok(Some(head.unwrap_or(held))),
            Ok(Err(why)) => Err(why.into()),
            Err(error) if is_damage(&error) => self.discard().and(Err(error)),
            Err(error) => Err(error),
        }
    }

    /// Looks for rot, on a connection of its own so that no poll waits.
    fn scrub(&self) {
        let store = self.clone();
        let check = move || -> Result<bool, Failure> {
            let flags = OpenFlags::SQLITE_OPEN_READ_WRITE;
            Ok(Log(&Connection::open_with_flags(store.folder.join(DATABASE), flags)?).is_sound()?)
        };
        if self.exists() {
            let has_rotted = self.has_rotted.clone();
            let is_bad = move || check().map_or_else(|it| is_damage(&it), |is_sound| !is_sound);
            tokio::task::spawn_blocking(move || has_rotted.store(is_bad(), Relaxed));
        }
    }

    fn exists(&self) -> bool {
        self.folder.join(DATABASE).exists()
    }

    /// Runs `work` as one transaction, on a thread that may wait for the disk.
    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(Log) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let Self { folder, connection, .. } = self.clone();
        let transact = move || {
            let mut kept = connection.lock().unwrap_or_else(PoisonError::into_inner);
            // SQLite would go on writing to a file that has been deleted.
            let is_there = |_: &Connection| folder.join(DATABASE).exists();
            let mut connection = kept.take().filter(is_there).map_or_else(|| open(&folder), Ok)?;
            let transaction = connection.transaction()?;
            let answer = work(Log(&transaction))?;
            transaction.commit()?;
            *kept = Some(connection);
            Ok(answer)
        };
        tokio::task::spawn_blocking(transact).await?
    }

    fn discard(&self) -> Result<(), Failure> {
        let mut kept = self.connection.lock().unwrap_or_else(PoisonError::into_inner);
        *kept = None;
        match fs::remove_dir_all(&self.folder) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// The question in `body`, if the reserve's keeper or a guardian has signed it.
fn open_question(federation: &Federation, body: &[u8]) -> Option<Fetch> {
    match decode::<(PublicKey, Signed<Fetch>)>(body) {
        Ok((peer, signed)) => federation.find(&peer).and_then(|_| signed.open(&peer)),
        Err(_) => decode::<Signed<Fetch>>(body).ok()?.open(&federation.reserve_identity()),
    }
}

async fn poll(setup: &Setup<HttpReserve>, held: Head) -> Option<Offer> {
    let (key, mint, nonce) = (&setup.keys.identity, setup.federation.id(), Nonce(rand::random()));
    let body = encode(&(key.public(), Signed::new(key, Poll { mint, nonce, held })));
    let answer = setup.reserve.long_poll(&format!("/mints/{mint}/mirror"), body).await?;
    let offer = decode::<Signed<Offer>>(&answer).ok()?.open(&setup.federation.reserve_identity());
    offer.filter(|it| it.nonce == nonce)
}

/// Returns the head of the last of `records`, or why there is no room for them.
fn store(
    log: Log,
    first: u64,
    records: &[Record],
    is_disk_short: bool,
) -> rusqlite::Result<Result<Option<Head>, &'static str>> {
    log.drop_before(first)?;
    if !records.is_empty() && is_disk_short {
        return Ok(Err("the disk is nearly full"));
    }
    let mut held = None;
    for record in records {
        // Only now is the size known, since a record of another branch makes room.
        let head = log.put(record)?;
        if log.bytes()? > LOG_BYTES_MAX && log.head()? == head {
            log.drop_after(record.header.previous.number)?;
            return Ok(Err("it is full until the keeper runs `harbormint reserve backup`"));
        }
        held = Some(head);
    }
    Ok(Ok(held))
}

fn open(folder: &Path) -> Result<Connection, Failure> {
    fs::create_dir_all(folder)?;
    if !folder.join(DATABASE).exists() {
        File::create(folder.join(UNFILLED))?;
    }
    let connection = Connection::open(folder.join(DATABASE))?;
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON",
    )?;
    connection.execute_batch(Log::SCHEMA)?;
    // A run that was killed may have left its last commit in the page cache alone.
    connection.execute_batch("PRAGMA wal_checkpoint(FULL)")?;
    [folder, &folder.join("..")].iter().try_for_each(|it| File::open(it)?.sync_all())?;
    Ok(connection)
}

/// Whether the file itself is wrong, and not the system under it.
fn is_damage(failure: &Failure) -> bool {
    use ErrorCode::{ConstraintViolation, DatabaseCorrupt, NotADatabase, Unknown};
    failure.downcast_ref::<rusqlite::Error>().is_some_and(|error| {
        let code = error.sqlite_error_code();
        matches!(code, None | Some(DatabaseCorrupt | NotADatabase | ConstraintViolation | Unknown))
    })
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_mirror::Header;

    use super::*;

    #[test]
    fn a_full_log_takes_no_more_of_its_branch_but_gives_way_to_a_new_reserves() {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch(Log::SCHEMA).unwrap();
        let (log, key) = (Log(&database), SigningKey::from_seed([1; 32]));
        let after = |previous| Record::seal(&key, Header { previous, ..Header::default() }, &[]);
        let first = log.put(&after(Head::default())).unwrap();
        database.execute("UPDATE mirror SET bytes = ?", [LOG_BYTES_MAX]).unwrap();
        assert!(store(log, 1, &[after(first)], false).unwrap().is_err());
        assert_eq!(log.head(), Ok(first));
        let new = [after(Head::default())];
        assert_eq!(store(log, 1, &new, false), Ok(Ok(Some(new[0].head()))));
    }
}
