//! The tables of operations, and of the tokens that they have locked.

use std::ops::Range;

use borsh::BorshSerialize;
use harbormint_protocol::{Amount, LockedToken, RequestId, Serial, decode, encode};
use harbormint_reserve::Refusal;
use rayon::prelude::*;
use rusqlite::{Params, Result};

use super::{Damaged, State, Store, decoded};
use crate::{
    Cause, Kind, Operation, Status, limits::THREAD_OPERATIONS_MIN, operation::InFlight,
    operations::check::telltale,
};

impl Store {
    pub fn add_operation(&self, kind: Kind, amount: Amount) -> Result<Operation> {
        let query = "SELECT coalesce(max(number), 0) + 1 FROM operations";
        let number = self.connection.lock().query_row(query, (), |row| row.get(0))?;
        let operation = Operation::new(number, self.host.now_s(), kind, amount);
        self.save(&operation)?;
        Ok(operation)
    }

    pub fn save(&self, operation: &Operation) -> Result<()> {
        let Operation { number, status, began_at_s, .. } = *operation;
        if let Kind::Lock(_) = operation.kind {
            let was_out = self.operation(number)?.is_some_and(|it| it.status == Status::Unclaimed);
            let step = i8::from(status == Status::Unclaimed) - i8::from(was_out);
            let query = "INSERT INTO tallies VALUES (?1, x'', ?2, ?3) ON CONFLICT DO UPDATE SET count = count + ?3";
            for denomination in operation.amount.denominations().filter(|_| step != 0) {
                self.write(query, (State::SentLocked as u8, encode(&denomination), step))?;
            }
        }
        let values = (number, encode(&status), encode(operation), began_at_s);
        self.write("REPLACE INTO operations VALUES (?, ?, ?, ?)", values)
    }

    pub fn operation(&self, number: u64) -> Result<Option<Operation>> {
        let query = "SELECT operation FROM operations WHERE number = ?";
        Ok(self.read(query, [number.cast_signed()], |row| decoded(row, 0))?.pop())
    }

    /// Oldest first.
    pub fn operations(&self, status: Status) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations WHERE status = ? ORDER BY number";
        self.read(query, [encode(&status)], |row| decoded(row, 0))
    }

    /// Those that hold `part`, such as a payee or a transfer, oldest first. It may also match by chance.
    pub fn operations_with(&self, part: &impl BorshSerialize) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations WHERE instr(operation, ?) ORDER BY number";
        self.read(query, [encode(part)], |row| decoded(row, 0))
    }

    /// Those that the reserve has refused, for whatever reason.
    pub fn refused_by_reserve(&self) -> Result<Vec<Operation>> {
        let any = encode(&Status::Failed(Cause::Reserve(Refusal::NoAmount)));
        let query = "SELECT operation FROM operations WHERE substr(status, 1, 2) = substr(?, 1, 2)";
        self.read(query, [any], |row| decoded(row, 0))
    }

    pub fn keep_unpaid_request(&self, id: RequestId, sent: &InFlight) -> Result<()> {
        self.write("REPLACE INTO unpaid_requests VALUES (?, ?)", (id.0, encode(sent)))
    }

    pub fn unpaid_request(&self, id: RequestId) -> Result<Option<InFlight>> {
        let query = "SELECT request FROM unpaid_requests WHERE id = ?";
        Ok(self.read(query, [id.0], |row| decoded(row, 0))?.pop())
    }

    pub fn forget_unpaid_request(&self, id: RequestId) -> Result<()> {
        self.write("DELETE FROM unpaid_requests WHERE id = ?", [id.0])
    }

    pub fn add_quote(&self, operation: u64, fee: Amount) -> Result<()> {
        self.write("INSERT INTO quotes VALUES (?, ?)", (operation, fee.0))
    }

    pub fn quote(&self, operation: u64) -> Result<Option<Amount>> {
        let query = "SELECT fee FROM quotes WHERE operation = ?";
        Ok(self.read(query, [operation], |row| row.get(0).map(Amount))?.pop())
    }

    /// Newest first.
    pub fn history(&self, count: u32) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations ORDER BY number DESC LIMIT ?";
        self.read_operations(query, [count])
    }

    /// Newest first.
    pub fn history_during(&self, time_s: Range<i64>, count: u32) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations WHERE began_at_s >= ? AND began_at_s < ?
            ORDER BY began_at_s DESC, number DESC LIMIT ?";
        self.read_operations(query, (time_s.start, time_s.end, count))
    }

    /// Decodes them on all cores, since that checks the key of each lock's payee.
    fn read_operations(&self, query: &str, values: impl Params) -> Result<Vec<Operation>> {
        let rows: Vec<Vec<u8>> = self.read(query, values, |row| row.get(0))?;
        let rows = rows.into_par_iter().with_min_len(THREAD_OPERATIONS_MIN);
        rows.map(|bytes| Ok(decode(&bytes).map_err(Damaged::other)?)).collect()
    }

    /// The locked payments that have a token, claimed or not.
    pub fn locks(&self) -> Result<Vec<Operation>> {
        let query = "SELECT operations.operation FROM locked_tokens
            JOIN operations ON number = locked_tokens.operation";
        self.read(query, (), |row| decoded(row, 0))
    }

    /// For each unclaimed lock, the serial whose spending shows that it is claimed.
    pub fn unclaimed_telltales(&self) -> Result<Vec<Serial>> {
        let query = "SELECT telltale FROM locked_tokens JOIN operations
            ON number = locked_tokens.operation WHERE status = ? AND telltale IS NOT NULL";
        self.read(query, [encode(&Status::Unclaimed)], |row| decoded(row, 0))
    }

    pub fn unclaimed_locks_without_keys(&self) -> Result<Vec<Operation>> {
        let query = "SELECT operation FROM operations WHERE +status = ? AND number IN (
            SELECT operation FROM locked_tokens INDEXED BY locked_tokens_by_telltale
            WHERE operation NOT IN (SELECT operation FROM labels))";
        self.read(query, [encode(&Status::Unclaimed)], |row| decoded(row, 0))
    }

    /// The unclaimed payments of which more is claimed if this note is spent.
    pub fn unclaimed_with(&self, serial: Serial) -> Result<Vec<Operation>> {
        // The plus keeps SQLite from reading all that have this status.
        let query = "SELECT operation FROM operations WHERE +status = ?2 AND number IN (
            SELECT operation FROM locked_tokens WHERE telltale = ?1
            UNION ALL SELECT payment FROM notes WHERE serial = ?1)";
        self.read(query, (serial.0, encode(&Status::Unclaimed)), |row| decoded(row, 0))
    }

    /// The token that `operation` locked to a payee.
    pub fn locked_token(&self, operation: u64) -> Result<Option<LockedToken>> {
        let query = "SELECT token FROM locked_tokens WHERE operation = ?";
        Ok(self.read(query, [operation.cast_signed()], |row| decoded(row, 0))?.pop())
    }

    pub fn add_locked_token(&self, operation: u64, token: &LockedToken) -> Result<()> {
        let values = (operation, encode(token), telltale(token).map(|serial| serial.0));
        self.write("INSERT INTO locked_tokens VALUES (?, ?, ?)", values)
    }
}
