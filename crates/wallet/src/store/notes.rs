//! The table of every note that the wallet has had.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Lock, Note, OwnedNote, Payee, Serial, encode};
use rusqlite::{OptionalExtension, Result, Row};
use zeroize::Zeroizing;

use super::{Store, decoded};
use crate::{Kind, Operation};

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

/// Who else may know a note that has joined the balance because an overdrawn mint did not reissue it.
///
/// The notes of a shop's token have one too, once a take-back has failed to reissue them.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Exposure {
    None,
    /// Anyone who saw the token that brought it.
    Token,
    /// Another device on these words, since a restore found it.
    OtherDevice,
}

impl Store {
    pub fn notes(&self, state: State) -> Result<Vec<Note>> {
        self.read("SELECT note FROM notes WHERE state = ?", [state as u8], |row| decoded(row, 0))
    }

    /// The notes that `operation` put in this state.
    pub fn notes_of(&self, operation: u64, state: State) -> Result<Vec<Note>> {
        let query = "SELECT note FROM notes WHERE state = ? AND operation = ? ORDER BY serial";
        self.read(query, (state as u8, operation), |row| decoded(row, 0))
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

    /// Leaves a note that is known as it is.
    pub fn add_note(
        &self,
        OwnedNote { note, key }: &OwnedNote,
        state: State,
        operation: u64,
    ) -> Result<()> {
        let query = "INSERT OR IGNORE INTO notes (serial, note, key, state, operation) VALUES (?, ?, ?, ?, ?)";
        self.write(query, (note.serial.0, encode(note), key.seed(), state as u8, operation))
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

    pub fn exposure(&self, serial: Serial) -> Result<Exposure> {
        let query = "SELECT exposure FROM notes WHERE serial = ?";
        Ok(self.read(query, [serial.0], |row| decoded(row, 0))?.pop().unwrap_or(Exposure::None))
    }

    /// The first exposure stays.
    pub fn expose(&self, serial: Serial, exposure: Exposure) -> Result<()> {
        let query = "UPDATE notes SET exposure = ? WHERE serial = ? AND exposure = x'00'";
        self.write(query, (encode(&exposure), serial.0))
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
        let query = "INSERT INTO notes (serial, note, key, state, operation, lock)
            VALUES (?, ?, x'', ?, ?, ?)";
        self.write(query, values)
    }

    pub fn move_note(&self, serial: Serial, state: State, operation: u64) -> Result<()> {
        let query = "UPDATE notes SET state = ?, operation = ? WHERE serial = ?";
        self.write(query, (state as u8, operation, serial.0))
    }
}
