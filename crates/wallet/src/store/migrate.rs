//! Bringing the files of an earlier release to the present schema, once and in one transaction.
//!
//! Nothing outside this file knows an older format. A request in flight keeps its bytes, since the
//! mint may have accepted it.

use std::io;

use borsh::BorshDeserialize;
use harbormint_protocol::{Account, Amount, Conflict, NoticeId, Payee, Receipt, Serial};
use harbormint_reserve::{Refusal, SignedTransfer};
use rusqlite::Row;

use super::{SCHEMA, Store, VERSION, decoded};
use crate::{
    Cause, DepositStep, Destination, Error, Kind, Operation, RedeemStep, RestoreStep, Status,
    operation::InFlight,
    ownership::{EarlierLocks, NO_NOTICE, Ownership, OwnershipState, Suspicion},
};

const FROM_2_TO_5: &str = "
    ALTER TABLE notes ADD COLUMN position INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE notes ADD COLUMN payment INTEGER;
    ALTER TABLE notes ADD COLUMN is_exposed INTEGER NOT NULL DEFAULT 0;
    UPDATE notes SET payment = operation WHERE state = 3;
    UPDATE operations SET operation = unhex(hex(operation) || '00');
    CREATE TABLE anchor (id INTEGER PRIMARY KEY, anchor BLOB NOT NULL) STRICT;
";
const TABLES_5: [&str; 5] = ["wallet", "operations", "notes", "locked_tokens", "anchor"];
const COPY_FROM_5: &str = "
    INSERT INTO wallet (words, federation, gateways, salt, next_counter, recorded_counter)
        SELECT words, federation, gateways, salt, next_counter, recorded_counter FROM old_wallet;
    INSERT INTO notes SELECT serial, note, key, lock, state, operation, payment,
        iif(is_exposed, x'01', x'00') FROM old_notes ORDER BY rowid;
    INSERT INTO anchor SELECT * FROM old_anchor;
";
const FROM_6_TO_7: &str = "
    ALTER TABLE wallet ADD COLUMN leaps INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE wallet ADD COLUMN others_notice BLOB;
    ALTER TABLE wallet ADD COLUMN checksum BLOB NOT NULL DEFAULT x'';
";
const FROM_7_TO_8: &str = "
    ALTER TABLE wallet ADD COLUMN met_other_device INTEGER NOT NULL DEFAULT 0;
    CREATE TABLE retired_salts (salt BLOB PRIMARY KEY) STRICT;
    CREATE TABLE quotes (operation INTEGER PRIMARY KEY, fee INTEGER NOT NULL) STRICT;
    CREATE TABLE unpaid_requests (id BLOB PRIMARY KEY, request BLOB NOT NULL) STRICT;
";
const TABLES_9: [&str; 13] = [
    "wallet",
    "operations",
    "notes",
    "locked_tokens",
    "anchor",
    "named_payees",
    "payout_accounts",
    "own_notices",
    "own_requests",
    "answers",
    "retired_salts",
    "quotes",
    "unpaid_requests",
];
/// The triggers of the new schema tally the notes as they come.
const COPY_FROM_9: &str = "
    INSERT INTO wallet (words, federation, gateways, amendments, salt, next_counter, recorded_counter,
            is_backed_up, home, notices_read, leaps, checksum)
        SELECT words, federation, gateways, amendments, salt, next_counter, recorded_counter,
            is_backed_up, home, notices_read, leaps, checksum FROM old_wallet;
    INSERT INTO notes SELECT * FROM old_notes ORDER BY rowid;
    INSERT INTO anchor SELECT * FROM old_anchor;
    INSERT INTO named_payees SELECT * FROM old_named_payees;
    INSERT INTO payout_accounts SELECT * FROM old_payout_accounts ORDER BY rowid;
    INSERT INTO own_notices SELECT * FROM old_own_notices;
    INSERT INTO own_requests SELECT * FROM old_own_requests ORDER BY rowid;
    INSERT INTO retired_salts SELECT * FROM old_retired_salts;
    INSERT INTO quotes SELECT * FROM old_quotes;
    INSERT INTO unpaid_requests SELECT * FROM old_unpaid_requests;
";
const FROM_10_TO_11: &str = "
    CREATE TABLE findings (leaps INTEGER NOT NULL, page BLOB NOT NULL, hash BLOB NOT NULL) STRICT;
    CREATE TABLE uncollected_locks (id BLOB PRIMARY KEY, operation INTEGER NOT NULL) STRICT;
    CREATE TABLE cash_outs (payee TEXT PRIMARY KEY, account BLOB NOT NULL, enrolled TEXT NOT NULL, is_waiting INTEGER NOT NULL) STRICT;
    CREATE TABLE unshown (operation INTEGER PRIMARY KEY) STRICT;
";
/// Of the balance, or failing that of an unclaimed token.
const OLDEST_NOTE_5: &str =
    "SELECT serial FROM old_notes WHERE state IN (0, 3) ORDER BY state, position, rowid LIMIT 1";

#[derive(BorshDeserialize)]
enum Suspicion9 {
    None,
    IfSpent(Serial),
    AnyNote,
    ReadNotice,
}

#[derive(BorshDeserialize)]
struct Operation5 {
    number: u64,
    began_at_s: u64,
    kind: Kind5,
    amount: Amount,
    status: Status5,
    lost: Amount,
    fee: Amount,
    receipts: Vec<Receipt>,
    #[borsh(deserialize_with = "read_few")]
    in_flight: Vec<InFlight>,
    is_shared: bool,
}

#[derive(Clone, Copy, BorshDeserialize)]
enum Kind5 {
    Faucet(SignedTransfer),
    Deposit(SignedTransfer),
    Send,
    Receive,
    Redeem(Account),
    Change,
    Lock(Payee),
    Accept,
    Restore(Option<Payee>),
    Overtaken,
    FindDeposits,
    Gone,
}

#[derive(Clone, Copy, BorshDeserialize)]
enum Status5 {
    Pending,
    Unclaimed,
    Done,
    Spent,
    Refused(Refusal),
    Returned(u64),
    Closed(Conflict),
    Returning(u64),
    Unknown,
}

fn has_taken_over(operation: &Operation) -> bool {
    matches!(operation.kind, Kind::Restore(RestoreStep::Reissuing { .. }))
}

impl Store {
    pub(super) fn migrate(&self, version: u32) -> Result<(), Error> {
        match version {
            10 => self.connection.lock().execute_batch(FROM_10_TO_11)?,
            _ => self.rebuild_from(version)?,
        }
        Ok(self.connection.lock().pragma_update(None, "user_version", VERSION)?)
    }

    fn rebuild_from(&self, version: u32) -> Result<(), Error> {
        let query = "SELECT takeover != x'00' FROM wallet";
        let was_to_look = version == 9 && self.read(query, (), |row| row.get(0))?.contains(&true);
        match version {
            6.. => {
                // Version 9 added only that column.
                let steps = [FROM_6_TO_7, FROM_7_TO_8];
                self.connection
                    .lock()
                    .execute_batch(&steps[version.min(8) as usize - 6..].concat())?;
                self.rebuild_from_9()?;
            }
            _ => self.rebuild_from_5(version)?,
        }
        // Release `c2d3a44` left a copy in its original's series.
        if version == 6 && self.ownership()?.state == OwnershipState::Copy {
            self.leave_series()?;
        }
        if version < 8 {
            self.recall_other_device()?;
        }
        // Before version 9, no restore looked for locks after its notice.
        let was_restored = version < 9 && self.history(u32::MAX)?.iter().any(has_taken_over);
        let earlier_locks = match was_to_look || was_restored {
            true => EarlierLocks::Unlisted,
            false => EarlierLocks::Listed,
        };
        self.set_ownership(Ownership { earlier_locks, ..self.ownership()? })?;
        // One that is there already must go on showing any damage.
        if version < 7 {
            self.write_checksum()?;
        }
        Ok(())
    }

    /// Works out whether the wallet has met another device since its last restore's search.
    fn recall_other_device(&self) -> Result<(), Error> {
        let history = self.history(u32::MAX)?;
        let restore = history.iter().position(has_taken_over);
        let since = history[..restore.unwrap_or(history.len())].iter().rev();
        let mut since = since.filter(|op| op.kind != Kind::Gone).peekable();
        // The search writes off spent notes in the next line. The notices tell if a later restore did.
        since.next_if(|op| restore.is_some() && op.kind == Kind::Overtaken);
        let has_met = since.any(|op| match op.status {
            Status::Overtaken => true,
            Status::Failed(Cause::Spent) => !op.kind.is_incoming() && !op.is_shared,
            _ => op.kind == Kind::Overtaken,
        });
        let mut ownership =
            Ownership { other_device: has_met.then_some(NO_NOTICE), ..self.ownership()? };
        // A restore that found nothing filed no notice, so the last one may be older than it.
        if self.notices_read()? > 0
            && ownership.state == OwnershipState::Sole
            && restore.is_none_or(|at| !history[at].receipts.is_empty())
        {
            ownership.state = OwnershipState::Unverified(Suspicion::ReadNotice);
        }
        Ok(self.set_ownership(ownership)?)
    }

    /// Makes the present tables, has `fill` read the old ones, which it finds as `old_NAME`, and drops those.
    fn rebuild(
        &self,
        tables: &[&str],
        fill: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let execute = |statements: &str| self.connection.lock().execute_batch(statements);
        let query = "SELECT name FROM sqlite_schema WHERE type = 'index' AND sql IS NOT NULL";
        for index in self.read(query, (), |row| row.get::<_, String>(0))? {
            execute(&format!("DROP INDEX {index}"))?;
        }
        tables
            .iter()
            .try_for_each(|it| execute(&format!("ALTER TABLE {it} RENAME TO old_{it}")))?;
        execute(SCHEMA)?;
        fill()?;
        let query = "SELECT operation, token FROM old_locked_tokens";
        for (number, token) in self.read(query, (), |row| Ok((row.get(0)?, decoded(row, 1)?)))? {
            self.add_locked_token(number, &token)?;
        }
        Ok(tables.iter().try_for_each(|it| execute(&format!("DROP TABLE old_{it}")))?)
    }

    fn rebuild_from_9(&self) -> Result<(), Error> {
        self.rebuild(&TABLES_9, || {
            self.connection.lock().execute_batch(COPY_FROM_9)?;
            let parse = |row: &Row| {
                let state = match decoded(row, 1)? {
                    _ if row.get(0)? => OwnershipState::Copy,
                    Suspicion9::None => OwnershipState::Sole,
                    Suspicion9::IfSpent(oldest) => {
                        OwnershipState::Unverified(Suspicion::IfSpent(oldest))
                    }
                    Suspicion9::AnyNote => OwnershipState::Unverified(Suspicion::AnyNote),
                    Suspicion9::ReadNotice => OwnershipState::Unverified(Suspicion::ReadNotice),
                };
                let notice = row.get::<_, Option<_>>(3)?.map_or(NO_NOTICE, NoticeId);
                let other_device = row.get::<_, bool>(2)?.then_some(notice);
                Ok(Ownership { state, other_device, ..Ownership::default() })
            };
            let query =
                "SELECT is_copy, suspicion, met_other_device, others_notice FROM old_wallet";
            for ownership in self.read(query, (), parse)? {
                self.set_ownership(ownership)?;
            }
            for old in self.read("SELECT operation FROM old_operations", (), |it| decoded(it, 0))? {
                self.save(&old)?;
            }
            let query = "SELECT operation, request, acknowledgement FROM old_answers";
            let parse = |row: &Row| Ok((row.get(0)?, decoded(row, 1)?, decoded(row, 2)?));
            for (number, request, evidence) in self.read(query, (), parse)? {
                self.answer(number, &request)?;
                if let Some(evidence) = evidence {
                    self.acknowledge(number, &evidence)?;
                }
            }
            Ok(())
        })
    }

    fn rebuild_from_5(&self, version: u32) -> Result<(), Error> {
        let is_original = match version {
            // Files that had no anchor cannot be told from a copy.
            2 => self.connection.lock().execute_batch(FROM_2_TO_5).map(|()| true)?,
            5 => self.is_anchored()?,
            _ => return Err(Error::Storage(format!("no release has written version {version}"))),
        };
        self.rebuild(&TABLES_5, || self.fill_from_5())?;
        if is_original {
            self.anchor_anew()?;
        }
        Ok(())
    }

    fn fill_from_5(&self) -> Result<(), Error> {
        self.connection.lock().execute_batch(COPY_FROM_5)?;
        // Restores filed no notices. One that found any note of this wallet found the oldest, unless
        // it found those of a request whose answer is still to come.
        let oldest = self.read(OLDEST_NOTE_5, (), |row| decoded(row, 0))?.pop();
        let mut suspicion = oldest.map(Suspicion::IfSpent);
        for old in self.read("SELECT operation FROM old_operations", (), |row| decoded(row, 0))? {
            if let Operation5 { kind: Kind5::Restore(Some(payee)), .. } = &old {
                self.add_named_payee(payee)?;
            }
            let operation = Operation::from(old);
            if !operation.in_flight.is_empty() {
                suspicion = Some(Suspicion::AnyNote);
            }
            self.save(&operation)?;
        }
        let state = suspicion.map_or(OwnershipState::Sole, OwnershipState::Unverified);
        Ok(self.set_ownership(Ownership { state, ..Ownership::default() })?)
    }
}

impl From<Operation5> for Operation {
    fn from(old: Operation5) -> Self {
        let status = match (old.status, old.kind) {
            (Status5::Done, Kind5::Send) => Status::Spent,
            (Status5::Spent, Kind5::Deposit(_)) => Status::Elsewhere,
            // It took a write of its own to end a deposit that had its notes.
            (Status5::Pending, Kind5::Deposit(_)) if !old.receipts.is_empty() => Status::Done,
            (Status5::Pending, _) => Status::Pending,
            (Status5::Unclaimed, _) => Status::Unclaimed,
            (Status5::Done, _) => Status::Done,
            (Status5::Spent, _) => Status::Failed(Cause::Spent),
            (Status5::Refused(refusal), _) => Status::Failed(Cause::Reserve(refusal)),
            (Status5::Closed(conflict), _) => Status::Failed(Cause::Closed(conflict)),
            (Status5::Returned(number), _) => Status::Returned(number),
            (Status5::Returning(number), _) => Status::Returning(number),
            (Status5::Unknown, _) => Status::Unknown,
        };
        let kind = old.kind_and_step();
        let Operation5 {
            number,
            began_at_s,
            amount,
            lost,
            fee,
            receipts,
            in_flight,
            is_shared,
            ..
        } = old;
        Self {
            status,
            lost,
            fee,
            receipts,
            in_flight,
            is_shared,
            ..Self::new(number, began_at_s, kind, amount)
        }
    }
}

impl Operation5 {
    /// Version 5 did not store the step, but inferred it like this.
    fn kind_and_step(&self) -> Kind {
        let payouts = self.receipts.iter().filter_map(|receipt| receipt.fact.payout);
        let unpaid = payouts.fold(self.amount.0, |rest, paid| rest.saturating_sub(paid.amount.0));
        let has_asked = !self.receipts.is_empty() || !self.in_flight.is_empty();
        match self.kind {
            Kind5::Deposit(transfer) if has_asked => Kind::Deposit(transfer, DepositStep::Claiming),
            Kind5::Deposit(transfer) => Kind::Deposit(transfer, DepositStep::Transferring),
            Kind5::Redeem(account) => {
                let step = if unpaid > 0 { RedeemStep::Spending } else { RedeemStep::Delivering };
                Kind::Redeem(Destination::Account(account), step)
            }
            Kind5::Restore(_)
                if self.amount == Amount::ZERO && matches!(self.status, Status5::Pending) =>
            {
                Kind::SEARCHING
            }
            Kind5::Restore(_) => Kind::Restore(RestoreStep::Reissuing { untraced: Amount::ZERO }),
            Kind5::Faucet(transfer) => Kind::Faucet(transfer),
            Kind5::Lock(payee) => Kind::Lock(payee),
            Kind5::Send => Kind::Send,
            Kind5::Receive => Kind::Receive,
            Kind5::Change => Kind::Change,
            Kind5::Accept => Kind::Accept,
            Kind5::Overtaken => Kind::Overtaken,
            Kind5::FindDeposits => Kind::FindDeposits,
            Kind5::Gone => Kind::Gone,
        }
    }
}

/// With a count of one byte.
fn read_few(reader: &mut impl io::Read) -> io::Result<Vec<InFlight>> {
    (0..u8::deserialize_reader(reader)?).map(|_| InFlight::deserialize_reader(reader)).collect()
}
