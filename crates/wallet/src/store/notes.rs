//! The table of every note that the wallet has had.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Denomination, KeysetId, Lock, Note, OwnedNote, Payee, Serial, decode, encode,
};
use rayon::prelude::*;
use rusqlite::{OptionalExtension, Params, Result, Row};
use zeroize::Zeroizing;

use super::{Damaged, Store, decoded};
use crate::{Kind, Operation, limits::THREAD_KEYS_MIN, plan::tally::Tally};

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
    /// In an unclaimed token that we locked to a payee. Such notes are only tallied.
    SentLocked = 6,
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

/// What the key that spends a note follows from.
pub(crate) enum Secret {
    Seed(Zeroizing<[u8; 32]>),
    Lock(Payee, Lock),
}

impl Store {
    pub fn notes(&self, state: State) -> Result<Vec<Note>> {
        self.read("SELECT note FROM notes WHERE state = ?", [state as u8], |row| decoded(row, 0))
    }

    /// Of those that were sent, it leaves out the ones that have been seen spent.
    pub fn tally(&self, state: State) -> Result<Tally> {
        self.tally_where("state = ?", [state as u8])
    }

    /// Of the notes in these keysets that are free to spend.
    pub fn tally_held(&self, keysets: &[KeysetId]) -> Result<Tally> {
        let names = serde_json::json!(keysets).to_string();
        self.tally_where("state = 0 AND keyset IN (SELECT unhex(value) FROM json_each(?))", [names])
    }

    /// So many of those notes, oldest first, as far as there are that many.
    pub fn held(&self, keysets: &[KeysetId], mut counts: Tally) -> Result<Vec<Note>> {
        // A bare parameter as the limit would have SQLite plan the query anew each time.
        let query = "SELECT note FROM notes INDEXED BY held_notes
            WHERE state = 0 AND keyset = ? AND denomination = ? ORDER BY operation LIMIT ? + 0";
        let mut notes = Vec::new();
        for (keyset, d) in keysets.iter().flat_map(|it| Denomination::all().map(move |d| (it, d))) {
            if counts[d] > 0 {
                let more: Vec<Note> =
                    self.read(query, (keyset.0, encode(&d), counts[d]), |row| decoded(row, 0))?;
                counts[d] -= more.len() as u64;
                notes.extend(more);
            }
        }
        Ok(notes)
    }

    /// The newest of each keyset and denomination that is free to spend, oldest first.
    pub fn newest_held(&self) -> Result<Vec<Note>> {
        let query = "SELECT note FROM notes WHERE rowid IN (
                SELECT (
                    SELECT rowid FROM notes INDEXED BY held_notes
                    WHERE state = 0 AND keyset = tallies.keyset AND denomination = tallies.denomination
                    ORDER BY operation DESC LIMIT 1
                ) FROM tallies WHERE state = 0 AND count > 0
            ) ORDER BY operation";
        self.read(query, (), |row| decoded(row, 0))
    }

    fn tally_where(&self, which: &str, values: impl Params) -> Result<Tally> {
        let (query, mut tally) =
            (format!("SELECT denomination, count FROM tallies WHERE {which}"), Tally::EMPTY);
        for (d, count) in
            self.read(&query, values, |row| Ok((decoded(row, 0)?, row.get::<_, u64>(1)?)))?
        {
            tally[d] += count;
        }
        Ok(tally)
    }

    /// Forgets a note, if it is in this state.
    pub fn remove_note(&self, serial: Serial, state: State) -> Result<Option<Note>> {
        let query = "DELETE FROM notes WHERE serial = ? AND state = ? RETURNING note";
        Ok(self.read(query, (serial.0, state as u8), |row| decoded(row, 0))?.pop())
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
        let query = "SELECT key FROM notes WHERE serial = ?";
        self.connection.lock().prepare_cached(query)?.query_row([serial.0], parse)
    }

    /// Decodes them on all cores, since that checks the key of each lock's payee.
    pub fn secrets(&self, notes: &[Note]) -> Result<Vec<Secret>> {
        let query = "SELECT key, lock FROM notes WHERE serial = ?";
        let parse = |row: &Row| match row.get::<_, Option<Vec<u8>>>(1)? {
            None => Ok(Ok(Secret::Seed(Zeroizing::new(row.get(0)?)))),
            Some(lock) => Ok(Err(lock)),
        };
        let read = |note: &Note| {
            self.connection.lock().prepare_cached(query)?.query_row([note.serial.0], parse)
        };
        let rows = notes.iter().map(read).collect::<Result<Vec<_>>>()?;
        let unpack = |lock: Vec<u8>| {
            let (payee, lock) = decode(&lock).map_err(Damaged::other)?;
            Ok(Secret::Lock(payee, lock))
        };
        rows.into_par_iter().with_min_len(THREAD_KEYS_MIN).map(|row| row.or_else(unpack)).collect()
    }

    /// What a note is locked with, if it is locked.
    pub fn lock(&self, serial: Serial) -> Result<Option<(Payee, Lock)>> {
        let query = "SELECT lock FROM notes WHERE serial = ? AND lock IS NOT NULL";
        Ok(self.read(query, [serial.0], |row| decoded(row, 0))?.pop())
    }

    pub fn is_known(&self, serial: Serial) -> Result<bool> {
        self.connection
            .lock()
            .prepare_cached("SELECT 1 FROM notes WHERE serial = ?")?
            .exists([serial.0])
    }

    /// Whether the serial is known, other than as this very note in this state.
    pub fn is_known_unless(&self, note: &Note, state: State) -> Result<bool> {
        let query = "SELECT 1 FROM notes WHERE serial = ? AND (state != ? OR note != ?)";
        let values = (note.serial.0, state as u8, encode(note));
        Ok(self.connection.lock().query_row(query, values, |_| Ok(())).optional()?.is_some())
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
