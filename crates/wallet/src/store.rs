//! How a wallet is kept in SQLite. No rule lives here.

use std::{
    cell::Cell,
    fs::{DirBuilder, File, TryLockError},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Amount, Federation, Lock, LockedToken, Note, OwnedNote, Payee, Position, Salt, Serial, decode,
    encode,
};
use rusqlite::{
    Connection, OptionalExtension, Params, Result, Row,
    types::FromSqlError::{self as Damaged, InvalidType},
};
use zeroize::Zeroizing;

use crate::{Error, Kind, Operation, Seed, Status, anchor::Anchor, counters::Counters};

/// The database. While this exists, no other process can open the wallet.
pub(crate) struct Store {
    connection: Connection,
    folder: PathBuf,
    is_in_transaction: Cell<bool>,
    _lock: File,
}

/// What a wallet is made with.
pub(crate) struct Membership {
    pub seed: Seed,
    pub federation: Federation,
    pub gateways: Vec<String>,
}

/// Where a note stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// Free to spend, and ours alone unless an overdrawn mint did not reissue it.
    Held = 0,
    /// Ours alone, but handed in by a request whose outcome is unknown.
    Pending = 1,
    /// From a token or a restore. Someone else may still be able to spend it.
    Received = 2,
    /// In a token that we made.
    Sent = 3,
    /// Remembered so that no token can bring it back.
    Spent = 4,
    /// From a locked token. Ours alone, but it must be reissued before it can be passed on.
    Locked = 5,
}

impl State {
    /// Where the notes that an operation brings in wait to be reissued.
    pub fn incoming(kind: Kind) -> Self {
        if kind == Kind::Accept { Self::Locked } else { Self::Received }
    }
}

const FILE: &str = "wallet.sqlite";
const VERSION: u32 = 5;
const SCHEMA_1: &str = "
    CREATE TABLE wallet (
        words TEXT NOT NULL,
        federation TEXT NOT NULL,
        gateways BLOB NOT NULL,
        next_counter INTEGER NOT NULL DEFAULT 0,
        recorded_counter INTEGER NOT NULL DEFAULT 0
    ) STRICT;
    CREATE TABLE operations (
        number INTEGER PRIMARY KEY,
        status BLOB NOT NULL,
        operation BLOB NOT NULL
    ) STRICT;
    CREATE INDEX operations_by_status ON operations (status);
    CREATE TABLE notes (
        serial BLOB PRIMARY KEY,
        note BLOB NOT NULL,
        key BLOB NOT NULL,
        state INTEGER NOT NULL,
        operation INTEGER NOT NULL
    ) STRICT;
    CREATE INDEX notes_by_state ON notes (state, operation);
";
/// A locked note has a lock and an empty key, so that it can never be put in a token.
const SCHEMA_2: &str = "
    ALTER TABLE wallet ADD COLUMN salt BLOB;
    ALTER TABLE notes ADD COLUMN lock BLOB;
    CREATE TABLE locked_tokens (operation INTEGER PRIMARY KEY, token BLOB NOT NULL) STRICT;
";
/// `position` is that of the note's receipt. `payment` is the one whose token has the note, until the
/// note is seen spent. An operation gains a last byte, for whether it is shared.
const SCHEMA_3: &str = "
    ALTER TABLE notes ADD COLUMN position INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE notes ADD COLUMN payment INTEGER;
    UPDATE notes SET payment = operation WHERE state = 3;
    UPDATE operations SET operation = unhex(hex(operation) || '00');
";
const SCHEMA_4: &str =
    "CREATE TABLE IF NOT EXISTS anchor (id INTEGER PRIMARY KEY, anchor BLOB NOT NULL) STRICT;";
/// A note `is_exposed` if it has joined the balance from a token without being reissued. Older files
/// show that only of the wallet's own tokens. An operation may now be of the kind [`Kind::Gone`].
const SCHEMA_5: &str = "
    ALTER TABLE notes ADD COLUMN is_exposed INTEGER NOT NULL DEFAULT 0;
    UPDATE notes SET is_exposed = 1 WHERE payment IS NOT NULL AND state != 3;
";

impl Store {
    pub fn exists(folder: &Path) -> bool {
        folder.join(FILE).exists()
    }

    /// Makes the folder and the file if they are missing, for their owner's eyes only.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let private =
            |name| File::options().append(true).create(true).mode(0o600).open(folder.join(name));
        let lock = private("lock")?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(folder.into()),
            TryLockError::Error(error) => error.into(),
        })?;
        // SQLite gives its journal the rights of this file.
        private(FILE)?;
        // SQLite commits by removing its journal and then syncing the folder. If the last process was
        // killed between the two, a power cut could undo a commit that this one has acted on.
        File::open(folder)?.sync_all()?;
        let connection = Connection::open(folder.join(FILE))?;
        connection.execute_batch("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON;")?;
        let store = Self {
            connection,
            folder: folder.into(),
            is_in_transaction: Cell::new(false),
            _lock: lock,
        };
        match store.version()? {
            0 => sync_parents(folder),
            old @ ..VERSION => {
                store.transact(|| store.upgrade(old))?;
                store.remove_old_anchors();
            }
            VERSION => store.remove_old_anchors(),
            _ => {}
        }
        Ok(store)
    }

    /// Makes all of `changes` durable, or none. Inside another transaction they are part of that.
    pub fn transact<T>(&self, changes: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if self.is_in_transaction.replace(true) {
            return changes();
        }
        let result = self.transact_anew(changes);
        self.is_in_transaction.set(false);
        result
    }

    fn transact_anew<T>(&self, changes: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        let transaction = self.connection.unchecked_transaction()?;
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
                Ok(Some(self.connection.query_row(query, (), parse)?))
            }
            _ => Err(Error::Storage("they are from a newer version of this program".into())),
        }
    }

    /// Makes the tables of a new wallet.
    pub fn found(&self, seed: &Seed) -> Result<(), Error> {
        self.connection.execute_batch(SCHEMA_1)?;
        let query = "INSERT INTO wallet (words, federation, gateways) VALUES (?, '', x'')";
        self.write(query, [seed.words().as_str()])?;
        self.upgrade(1)
    }

    /// The salt of this device's address.
    pub fn salt(&self) -> Result<Salt> {
        self.connection.query_row("SELECT salt FROM wallet", (), |row| decoded(row, 0))
    }

    pub fn set_salt(&self, salt: Salt) -> Result<()> {
        self.write("UPDATE wallet SET salt = ?", [salt.0])
    }

    /// Whether the address was last used with these very files: see `anchor.rs`.
    pub fn is_anchored(&self) -> Result<bool, Error> {
        Ok(self.anchor()?.map_or(Ok(false), |anchor| anchor.is_in(&self.folder))?)
    }

    /// From now on no earlier copy of the files passes for these, once [`Self::remove_old_anchors`] has run.
    pub fn anchor_anew(&self) -> Result<(), Error> {
        let anchor = Anchor::create(&self.folder)?;
        Ok(self.write("REPLACE INTO anchor VALUES (0, ?)", [encode(&anchor)])?)
    }

    /// Outside a transaction only. If it fails, the next opening tries again.
    pub fn remove_old_anchors(&self) {
        if let Ok(Some(anchor)) = self.anchor() {
            let _ = anchor.remove_others(&self.folder);
        }
    }

    pub fn set_mint(&self, federation: &Federation, gateways: &[String]) -> Result<()> {
        let file = serde_json::to_string(federation).map_err(Damaged::other)?;
        self.write("UPDATE wallet SET federation = ?, gateways = ?", (file, encode(gateways)))
    }

    /// Reads the counters, and writes what `change` leaves of them.
    pub fn count<T>(&self, change: impl FnOnce(&mut Counters) -> T) -> Result<T> {
        let parse = |row: &Row| Ok(Counters { next: row.get(0)?, recorded: row.get(1)? });
        let query = "SELECT next_counter, recorded_counter FROM wallet";
        let mut counters = self.connection.query_row(query, (), parse)?;
        let result = change(&mut counters);
        let query = "UPDATE wallet SET next_counter = ?, recorded_counter = ?";
        self.write(query, (counters.next, counters.recorded))?;
        Ok(result)
    }

    pub fn add_operation(&self, kind: Kind, amount: Amount) -> Result<Operation> {
        let query = "SELECT coalesce(max(number), 0) + 1 FROM operations";
        let number = self.connection.query_row(query, (), |row| row.get(0))?;
        let operation = Operation::new(number, kind, amount);
        self.save(&operation)?;
        Ok(operation)
    }

    pub fn save(&self, operation: &Operation) -> Result<()> {
        let values = (operation.number, encode(&operation.status), encode(operation));
        self.write("REPLACE INTO operations VALUES (?, ?, ?)", values)
    }

    pub fn operation(&self, number: u64) -> Result<Option<Operation>> {
        let query = "SELECT operation FROM operations WHERE number = ?";
        Ok(self.read(query, [number], |row| decoded(row, 0))?.pop())
    }

    /// Oldest first.
    pub fn operations(&self, status: Status) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations WHERE status = ? ORDER BY number";
        self.read(query, [encode(&status)], |row| decoded(row, 0))
    }

    /// Newest first.
    pub fn history(&self, count: u32) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations ORDER BY number DESC LIMIT ?";
        self.read(query, [count], |row| decoded(row, 0))
    }

    pub fn notes(&self, state: State) -> Result<Vec<Note>> {
        self.read("SELECT note FROM notes WHERE state = ?", [state as u8], |row| decoded(row, 0))
    }

    /// The notes that `operation` put in this state.
    pub fn notes_of(&self, operation: u64, state: State) -> Result<Vec<Note>> {
        let query = "SELECT note FROM notes WHERE state = ? AND operation = ? ORDER BY serial";
        self.read(query, (state as u8, operation), |row| decoded(row, 0))
    }

    /// The note in this state that the mint issued first, however late its answer came.
    pub fn oldest(&self, state: State) -> Result<Option<Serial>> {
        let query = "SELECT serial FROM notes WHERE state = ? ORDER BY position, rowid LIMIT 1";
        Ok(self.read(query, [state as u8], |row| decoded(row, 0))?.pop())
    }

    /// The operation that last took this note in or handed it over, unless it is free to spend.
    pub fn holder(&self, serial: Serial) -> Result<Option<Operation>> {
        let query = "SELECT operations.operation FROM notes
            JOIN operations ON number = notes.operation WHERE serial = ? AND state != ?";
        Ok(self.read(query, (serial.0, State::Held as u8), |row| decoded(row, 0))?.pop())
    }

    pub fn key(&self, serial: Serial) -> Result<SigningKey> {
        let parse = |row: &Row| Ok(SigningKey::from_seed(*Zeroizing::new(row.get(0)?)));
        self.connection.query_row("SELECT key FROM notes WHERE serial = ?", [serial.0], parse)
    }

    /// What a note is locked with, if it is locked.
    pub fn lock(&self, serial: Serial) -> Result<Option<(Payee, Lock)>> {
        let query = "SELECT lock FROM notes WHERE serial = ? AND lock IS NOT NULL";
        Ok(self.read(query, [serial.0], |row| decoded(row, 0))?.pop())
    }

    pub fn is_known(&self, serial: Serial) -> Result<bool> {
        self.connection.prepare_cached("SELECT 1 FROM notes WHERE serial = ?")?.exists([serial.0])
    }

    /// Whether the serial is known, other than as this very note in this state.
    pub fn is_known_unless(&self, note: &Note, state: State) -> Result<bool> {
        let query = "SELECT 1 FROM notes WHERE serial = ? AND (state != ? OR note != ?)";
        let values = (note.serial.0, state as u8, encode(note));
        Ok(self.connection.query_row(query, values, |_| Ok(())).optional()?.is_some())
    }

    /// Leaves a note that is known as it is. One that was not `issued` to this device counts as the newest.
    pub fn add_note(
        &self,
        OwnedNote { note, key }: &OwnedNote,
        state: State,
        operation: u64,
        issued: Option<Position>,
    ) -> Result<()> {
        let position = issued.and_then(|Position(at)| at.try_into().ok()).unwrap_or(i64::MAX);
        let values = (note.serial.0, encode(note), key.seed(), state as u8, operation, position);
        self.write("INSERT OR IGNORE INTO notes VALUES (?, ?, ?, ?, ?, NULL, ?, NULL, 0)", values)
    }

    /// The payment whose token has this note, unless the note has been seen spent.
    pub fn payment(&self, serial: Serial) -> Result<Option<Operation>> {
        let query = "SELECT operations.operation FROM notes
            JOIN operations ON number = payment WHERE serial = ?";
        Ok(self.read(query, [serial.0], |row| decoded(row, 0))?.pop())
    }

    pub fn set_payment(&self, serial: Serial, payment: Option<u64>) -> Result<()> {
        self.write("UPDATE notes SET payment = ? WHERE serial = ?", (payment, serial.0))
    }

    /// Whether the note has joined the balance from a token, whose other holders can still spend it.
    pub fn is_exposed(&self, serial: Serial) -> Result<bool> {
        let query = "SELECT 1 FROM notes WHERE serial = ? AND is_exposed";
        self.connection.prepare_cached(query)?.exists([serial.0])
    }

    pub fn set_exposed(&self, serial: Serial) -> Result<()> {
        self.write("UPDATE notes SET is_exposed = 1 WHERE serial = ?", [serial.0])
    }

    /// The notes in tokens that are out, less those that have been seen spent.
    pub fn unclaimed_notes(&self) -> Result<Vec<Note>> {
        let query = "SELECT note FROM notes WHERE state = ? AND payment IS NOT NULL";
        self.read(query, [State::Sent as u8], |row| decoded(row, 0))
    }

    pub fn add_locked_note(
        &self,
        note: &Note,
        lock: &(Payee, Lock),
        state: State,
        operation: u64,
    ) -> Result<()> {
        let values = (note.serial.0, encode(note), state as u8, operation, encode(lock));
        self.write("INSERT INTO notes VALUES (?, ?, x'', ?, ?, ?, 0, NULL, 0)", values)
    }

    /// The token that `operation` locked to a payee.
    pub fn locked_token(&self, operation: u64) -> Result<Option<LockedToken>> {
        let query = "SELECT token FROM locked_tokens WHERE operation = ?";
        Ok(self.read(query, [operation.cast_signed()], |row| decoded(row, 0))?.pop())
    }

    pub fn add_locked_token(&self, operation: u64, token: &LockedToken) -> Result<()> {
        self.write("INSERT INTO locked_tokens VALUES (?, ?)", (operation, encode(token)))
    }

    pub fn move_note(&self, serial: Serial, state: State, operation: u64) -> Result<()> {
        let query = "UPDATE notes SET state = ?, operation = ? WHERE serial = ?";
        self.write(query, (state as u8, operation, serial.0))
    }

    fn version(&self) -> Result<u32> {
        self.connection.pragma_query_value(None, "user_version", |row| row.get(0))
    }

    fn anchor(&self) -> Result<Option<Anchor>> {
        Ok(self.read("SELECT anchor FROM anchor", (), |row| decoded(row, 0))?.pop())
    }

    fn upgrade(&self, from_version: u32) -> Result<(), Error> {
        if from_version == 1 {
            self.connection.execute_batch(SCHEMA_2)?;
            self.set_salt(Salt(rand::random()))?;
        }
        if from_version <= 2 {
            self.connection.execute_batch(SCHEMA_3)?;
        }
        // A new anchor in files that had one would let a copy of them pass for the original.
        if from_version <= 3 {
            self.connection.execute_batch(SCHEMA_4)?;
            self.anchor_anew()?;
        }
        self.connection.execute_batch(SCHEMA_5)?;
        Ok(self.connection.pragma_update(None, "user_version", VERSION)?)
    }

    fn read<T>(
        &self,
        query: &str,
        values: impl Params,
        parse: fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.connection.prepare_cached(query)?.query_map(values, parse)?.collect()
    }

    fn write(&self, query: &str, values: impl Params) -> Result<()> {
        self.connection.prepare_cached(query)?.execute(values).map(drop)
    }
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
