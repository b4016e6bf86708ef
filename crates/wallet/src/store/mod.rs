//! How a wallet is kept in SQLite. No rule lives here.

mod cash_outs;
mod counters;
mod findings;
mod keys;
mod migrate;
mod notes;
mod operations;
mod requests;
mod unshown;

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File, Permissions, TryLockError},
    os::unix::ffi::OsStringExt,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use borsh::BorshDeserialize;
use harbormint_anchor::DirectoryId;
use harbormint_protocol::{Digest, Federation, Followed, NoticeId, Payee, Salt, decode, encode};
pub(crate) use notes::{Exposure, Secret, State};
use parking_lot::ReentrantMutex;
use rusqlite::{
    Connection, Params, Result, Row,
    types::FromSqlError::{self as Damaged, InvalidType},
};

use crate::{
    Error, Host, Seed,
    ownership::{Ownership, OwnershipState},
};

/// The database. While this exists, no other process can open the wallet.
pub(crate) struct Store {
    pub host: Host,
    connection: ReentrantMutex<Connection>,
    folder: PathBuf,
    is_in_transaction: AtomicBool,
    /// The transaction that is under way has made one.
    has_new_anchor: AtomicBool,
    _lock: File,
}

/// What a wallet is made with.
pub(crate) struct Membership {
    pub seed: Seed,
    pub federation: Federation,
    pub gateways: Vec<String>,
}

const FILE: &str = "wallet.sqlite";
const LOCK: &str = "lock";
const VERSION: u32 = 11;
const SCHEMA: &str = include_str!("schema.sql");
const DAMAGED: &str = "they are damaged. Keep them, and restore your 12 words into a new folder";

impl Store {
    pub fn exists(folder: &Path) -> bool {
        folder.join(FILE).exists()
    }

    /// Makes the folder and the file if they are missing, for their owner's eyes only.
    pub fn open(host: &Host, folder: &Path) -> Result<Self, Error> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let private =
            |name| File::options().append(true).create(true).mode(0o600).open(folder.join(name));
        let lock = private(LOCK)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(folder.into()),
            TryLockError::Error(error) => error.into(),
        })?;
        // SQLite gives its journal the rights of this file.
        private(FILE)?;
        make_private(folder)?;
        // SQLite commits by removing its journal and then syncing the folder. If the last process was
        // killed between the two, a power cut could undo a commit that this one has acted on.
        File::open(folder)?.sync_all()?;
        let connection = Connection::open(folder.join(FILE))?;
        connection.execute_batch("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON;")?;
        connection.set_prepared_statement_cache_capacity(64);
        let store = Self {
            host: host.clone(),
            connection: ReentrantMutex::new(connection),
            folder: folder.into(),
            is_in_transaction: AtomicBool::new(false),
            has_new_anchor: AtomicBool::new(false),
            _lock: lock,
        };
        match store.version()? {
            0 => sync_parents(folder),
            old @ ..VERSION => {
                store.transact(|| store.migrate(old))?;
                store.remove_old_anchors();
            }
            VERSION => {
                store.connection.lock().execute_batch(unshown::SCHEMA)?;
                store.remove_old_anchors();
            }
            _ => {}
        }
        Ok(store)
    }

    /// Makes all of `changes` durable, or none. Inside another transaction they are part of that.
    pub fn transact<T>(&self, changes: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        self.alone(|| {
            if self.is_in_transaction.swap(true, Relaxed) {
                return changes();
            }
            let result = self.transact_anew(changes);
            self.is_in_transaction.store(false, Relaxed);
            if self.has_new_anchor.swap(false, Relaxed) && result.is_ok() {
                self.remove_old_anchors();
            }
            result
        })
    }

    /// Keeps other threads out while `work` runs.
    fn alone<T>(&self, work: impl FnOnce() -> T) -> T {
        let _connection = self.connection.lock();
        work()
    }

    fn transact_anew<T>(&self, changes: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        let connection = self.connection.lock();
        let transaction = connection.unchecked_transaction()?;
        let result = changes()?;
        transaction.commit()?;
        Ok(result)
    }

    /// `None` until [`Self::found`] has run to its end.
    pub fn membership(&self) -> Result<Option<Membership>, Error> {
        let parse = |row: &Row| {
            let seed = Seed::from_words(row.get_ref(0)?.as_str()?).ok_or(InvalidType)?;
            let federation = serde_json::from_str(row.get_ref(1)?.as_str()?);
            let federation = federation.map_err(Damaged::other)?;
            Ok(Membership { seed, federation, gateways: decoded(row, 2)? })
        };
        match self.version()? {
            0 => Ok(None),
            VERSION => {
                let query = "SELECT words, federation, gateways FROM wallet";
                let (stored, computed) = self.checksums()?;
                if stored != computed {
                    return Err(Error::Storage(DAMAGED.into()));
                }
                Ok(Some(self.connection.lock().query_row(query, (), parse)?))
            }
            _ => Err(Error::Storage("they are from a newer version of this program".into())),
        }
    }

    /// Makes the tables of a new wallet.
    pub fn found(&self, seed: &Seed) -> Result<(), Error> {
        self.connection.lock().execute_batch(SCHEMA)?;
        let query = "INSERT INTO wallet (words, federation, gateways, salt) VALUES (?, '', x'', ?)";
        self.write(query, (seed.words().as_str(), self.host.random::<[u8; 16]>()))?;
        self.write_checksum()?;
        self.anchor_anew()?;
        Ok(self.connection.lock().pragma_update(None, "user_version", VERSION)?)
    }

    pub fn is_backed_up(&self) -> Result<bool> {
        self.connection.lock().query_row("SELECT is_backed_up FROM wallet", (), |row| row.get(0))
    }

    pub fn set_backed_up(&self) -> Result<()> {
        self.write("UPDATE wallet SET is_backed_up = 1", ())
    }

    /// As it was last written. The files may have been copied since.
    pub fn ownership(&self) -> Result<Ownership> {
        let query = "SELECT ownership FROM wallet";
        self.connection.lock().prepare_cached(query)?.query_row((), |row| decoded(row, 0))
    }

    pub fn set_ownership(&self, ownership: Ownership) -> Result<()> {
        self.write("UPDATE wallet SET ownership = ?1 WHERE ownership != ?1", [encode(&ownership)])
    }

    /// How many restore notices the wallet has dealt with.
    pub fn notices_read(&self) -> Result<u64> {
        self.connection.lock().query_row("SELECT notices_read FROM wallet", (), |row| row.get(0))
    }

    pub fn set_notices_read(&self, count: u64) -> Result<()> {
        self.write("UPDATE wallet SET notices_read = ?", [count])
    }

    /// How many of the mint's accepted losses the wallet has dealt with.
    pub fn accepted_losses(&self) -> Result<u64> {
        self.connection.lock().query_row("SELECT leaps FROM wallet", (), |row| row.get(0))
    }

    pub fn set_accepted_losses(&self, accepted_losses: u64) -> Result<()> {
        self.write("UPDATE wallet SET leaps = ?", [accepted_losses])
    }

    pub fn is_own_notice(&self, id: NoticeId) -> Result<bool> {
        self.connection
            .lock()
            .prepare_cached("SELECT 1 FROM own_notices WHERE id = ?")?
            .exists([id.0])
    }

    pub fn add_own_notice(&self, id: NoticeId) -> Result<()> {
        self.write("INSERT OR IGNORE INTO own_notices VALUES (?)", [id.0])
    }

    /// The inputs digests that give the keys of the payout accounts, oldest first.
    pub fn payout_accounts(&self) -> Result<Vec<Digest>> {
        self.read("SELECT * FROM payout_accounts ORDER BY rowid", (), |row| decoded(row, 0))
    }

    pub fn add_payout_account(&self, inputs_digest: Digest) -> Result<()> {
        self.write("INSERT OR IGNORE INTO payout_accounts VALUES (?)", [inputs_digest.0])
    }

    pub fn named_payees(&self) -> Result<Vec<Payee>> {
        self.read("SELECT * FROM named_payees", (), |row| decoded(row, 0))
    }

    pub fn add_named_payee(&self, payee: &Payee) -> Result<()> {
        self.write("INSERT OR IGNORE INTO named_payees VALUES (?)", [encode(payee)])
    }

    /// The salt of this device's address.
    pub fn salt(&self) -> Result<Salt> {
        self.connection.lock().query_row("SELECT salt FROM wallet", (), |row| decoded(row, 0))
    }

    pub fn set_salt(&self, salt: Salt) -> Result<()> {
        self.write("UPDATE wallet SET salt = ?", [salt.0])
    }

    /// Whether the last operation began in these very files: see [`DirectoryId`].
    pub fn is_anchored(&self) -> Result<bool, Error> {
        self.alone(|| Ok(self.anchor()?.map_or(Ok(false), |anchor| anchor.is_in(&self.folder))?))
    }

    /// Once this transaction is over, no earlier copy of the files passes for these.
    pub fn anchor_anew(&self) -> Result<(), Error> {
        if self.has_new_anchor.swap(true, Relaxed) {
            return Ok(());
        }
        let anchor = DirectoryId::create(&self.folder, LOCK)?;
        let home = fs::canonicalize(&self.folder)?.into_os_string().into_vec();
        if self.ownership()?.state != OwnershipState::Copy {
            self.write("UPDATE wallet SET home = ?", [home])?;
        }
        Ok(self.write("REPLACE INTO anchor VALUES (0, ?)", [encode(&anchor)])?)
    }

    /// The other folder that these files were last used in, if that is known.
    pub fn original(&self) -> Result<Option<PathBuf>, Error> {
        let home: Option<Vec<u8>> =
            self.connection.lock().query_row("SELECT home FROM wallet", (), |row| row.get(0))?;
        let here = fs::canonicalize(&self.folder)?;
        let home = home.map(|bytes| PathBuf::from(OsString::from_vec(bytes)));
        Ok(home.filter(|home| *home != here))
    }

    /// Outside a transaction only. If it fails, the next opening tries again.
    fn remove_old_anchors(&self) {
        if let Ok(Some(anchor)) = self.anchor() {
            let _ = anchor.remove_others(&self.folder);
        }
    }

    pub fn amendments(&self) -> Result<Followed> {
        self.connection.lock().query_row("SELECT amendments FROM wallet", (), |row| decoded(row, 0))
    }

    pub fn set_amendments(&self, followed: &Followed) -> Result<()> {
        self.write("UPDATE wallet SET amendments = ?", [encode(followed)])
    }

    pub fn set_mint(&self, federation: &Federation, gateways: &[String]) -> Result<()> {
        let file = serde_json::to_string(federation).map_err(Damaged::other)?;
        self.write("UPDATE wallet SET federation = ?, gateways = ?", (file, encode(gateways)))
    }

    fn version(&self) -> Result<u32> {
        self.connection.lock().pragma_query_value(None, "user_version", |row| row.get(0))
    }

    fn anchor(&self) -> Result<Option<DirectoryId>> {
        Ok(self.read("SELECT anchor FROM anchor", (), |row| decoded(row, 0))?.pop())
    }

    fn read<T>(
        &self,
        query: &str,
        values: impl Params,
        parse: fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.connection.lock().prepare_cached(query)?.query_map(values, parse)?.collect()
    }

    fn write(&self, query: &str, values: impl Params) -> Result<()> {
        self.connection.lock().prepare_cached(query)?.execute(values).map(drop)
    }
}

/// Takes away the rights that a copy from a stick or an archive has given to other users.
///
/// A folder that also holds other things, such as the member's home, is not ours to close.
fn make_private(folder: &Path) -> Result<(), Error> {
    let close = |path: &Path| match fs::metadata(path)?.permissions().mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode & 0o700)),
    };
    let mut is_all_ours = true;
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(FILE) || name == LOCK {
            close(&folder.join(&name)).map_err(|error| {
                Error::Storage(format!(
                    "other users can read {name}, and that cannot be changed: {error}"
                ))
            })?;
        } else {
            is_all_ours &= name.starts_with(harbormint_anchor::PREFIX);
        }
    }
    if is_all_ours {
        // A mounted volume may belong to another user. The files are closed all the same.
        let _ = close(folder);
    }
    Ok(())
}

/// Makes the names that lead to a new wallet durable. A folder that cannot be read is not one of ours.
fn sync_parents(folder: &Path) {
    for parent in folder.canonicalize().iter().flat_map(|folder| folder.ancestors().skip(1)) {
        let _ = File::open(parent).and_then(|parent| parent.sync_all());
    }
}

fn decoded<T: BorshDeserialize>(row: &Row, column: usize) -> Result<T> {
    Ok(decode(row.get_ref(column)?.as_blob()?).map_err(Damaged::other)?)
}
