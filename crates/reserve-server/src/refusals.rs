//! Records refusals, and bounds how many are recorded.
//!
//! An overdraft is refused for good only if that is recorded, since anybody could send it again once
//! the money is there. The record is a line of the journal, so that the reserve cursor covers it, and lines are
//! never removed. So each payer has room for a few, and earns one more with each transfer that it
//! makes. Keys are free, so those that have never had money only share one room.

use harbormint_protocol::{Account, Amount, TransferId};
use harbormint_reserve::{
    Movement, Refusal,
    limits::{REFUSALS_PER_PAYER_MAX, REFUSALS_SHARED_MAX},
};
use rusqlite::Result;

use crate::{book::Book, tables::Tables};

/// How much of each room is taken.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS refusal_counts (
        payer BLOB PRIMARY KEY,
        count INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
";

/// Stands for the room that all payers share.
const SHARED: Account = Account([0; 32]);

impl Book {
    pub fn record_refusal(&mut self, transfer: TransferId, refusal: Refusal) -> Result<()> {
        self.tables.add_refusal(transfer.0, refusal)?;
        self.make(&Movement::Refusal { transfer, refusal })
    }

    /// Adds a [mark](crate::basis). It has the form of a refusal, which every reader of the journal
    /// passes over. Its id is random, so a journal that has it also has all changes before it.
    pub fn mark(&mut self) -> Result<()> {
        self.record_refusal(TransferId(rand::random()), Refusal::NoAmount)
    }

    /// Runs a `call` of the keeper's, and adds a [mark](Self::mark) if that has changed any row.
    pub fn marked<T>(&mut self, call: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.tables.2.check_small(&self.tables.0)?;
        let changes = self.tables.0.total_changes();
        let answer = call(self)?;
        if self.tables.0.total_changes() > changes {
            self.mark()?;
        }
        Ok(answer)
    }
}

impl Tables {
    /// Counts one more refusal against `payer`, where `None` is the faucet. Returns whether it had room.
    pub fn take_room_for_refusal(&self, payer: Option<Account>) -> Result<bool> {
        if let Some(payer) = payer {
            let transfers = self.count_transfers(payer)?;
            let has_had_money = transfers > 0 || self.balance(payer)? > Amount::ZERO;
            if has_had_money && self.take_room(payer, REFUSALS_PER_PAYER_MAX as u64 + transfers)? {
                return Ok(true);
            }
        }
        self.take_room(SHARED, REFUSALS_SHARED_MAX as u64)
    }

    fn take_room(&self, payer: Account, size: u64) -> Result<bool> {
        let query = "INSERT INTO refusal_counts VALUES (?1, 1)
                     ON CONFLICT DO UPDATE SET count = count + 1 WHERE count < ?2 RETURNING 1";
        Ok(self.read(query, (payer.0, size), |_| Ok(()))?.is_some())
    }
}
