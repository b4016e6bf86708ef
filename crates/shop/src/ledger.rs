//! The shop's statement: a row for each sale, refund, payout and fee, and for whatever else its wallet has done.
//!
//! The wallet's history adds up to the balance, and the books know what the money came and went for. So each
//! row of the books takes its amount out of its operation's row. If this wallet has no such operation, a lost
//! wallet or a copy has made it, and a row of the opposite amount says so.

use std::{collections::BTreeMap, ops::Range};

use harbormint_protocol::Amount;
use harbormint_sheet::{self as sheet, amount_cell, text_cell, time_cell};
use harbormint_wallet::{self as wallet, Kind, Operation, Wallet};
use jiff::tz::TimeZone;
use rusqlite::Connection;

use crate::{books::read, error::Error, sales::Sale};

/// The books' part of a statement.
pub struct Entries {
    period: Range<i64>,
    sales: Vec<Sale>,
    /// All that have paid anything, whenever they were made.
    transfers: Vec<Transfer>,
    /// What the books have of each sweep since the period's start.
    swept: BTreeMap<u64, u64>,
    /// When the wallet's history begins, if that is with a restore.
    restored_s: Option<u64>,
    /// The sales up to then.
    sold_before: u64,
}

struct Transfer {
    time_s: u64,
    paid: u64,
    id: String,
    order: Option<String>,
    to: String,
    operation: Option<u64>,
}

#[derive(Default)]
struct Row {
    time_s: u64,
    kind: &'static str,
    /// What came in, what went out, and the fee.
    flows: [Amount; 3],
    id: String,
    order: String,
    memo: String,
}

const NONE: Amount = Amount::ZERO;

impl Entries {
    pub fn during(
        wallet: &Wallet,
        books: &Connection,
        period: Range<i64>,
        sales: Vec<Sale>,
    ) -> Result<Self, Error> {
        let query = "SELECT created, paid, id, order_id, coalesce(recipient, ''), operation
            FROM transfers WHERE paid > 0";
        let transfers = read(books, query, (), |row| {
            let (time_s, paid, id, order, to, operation) = row.try_into()?;
            Ok(Transfer { time_s, paid, id, order, to, operation })
        })?;
        let query = "SELECT operation, sum(amount) FROM orders
            WHERE paid >= ? AND operation IS NOT NULL GROUP BY operation";
        let swept = BTreeMap::from_iter(read(books, query, [period.start], |row| row.try_into())?);
        let first = wallet.operation(1)?.filter(|it| matches!(it.kind, Kind::Restore(_)));
        let restored_s = first.map(|it| it.began_at_s);
        let query =
            "SELECT coalesce(sum(amount), 0) FROM orders WHERE paid <= ? AND operation IS NULL";
        let sold_before = read(books, query, [restored_s], |row| row.get(0))?[0];
        Ok(Self { period, sales, transfers, swept, restored_s, sold_before })
    }

    /// Adds the wallet's part, and writes all in the order of time.
    pub fn csv(self, wallet: &Wallet, zone: &TimeZone) -> Result<String, Error> {
        let mut rows = self.rows(wallet)?;
        rows.retain(|it| it.flows != [NONE; 3] && self.period.contains(&it.time_s.cast_signed()));
        rows.sort_by_key(|it| it.time_s);
        let header = ["time", "kind", "in", "out", "fee", "id", "order", "memo"].map(String::from);
        let rows = rows.iter().map(|it| {
            let words = [&it.id, &it.order, &it.memo].map(|it| text_cell(it));
            [&[time_cell(it.time_s, zone), it.kind.into()][..], &it.flows.map(amount_cell), &words]
                .concat()
        });
        Ok(sheet::write([header.to_vec()].into_iter().chain(rows), b',') + "\n")
    }

    fn rows(&self, wallet: &Wallet) -> Result<Vec<Row>, wallet::Error> {
        let is_before = |time_s| self.restored_s.is_some_and(|it| time_s <= it);
        let (mut rows, mut before) = (Vec::new(), i128::from(self.sold_before));
        for Sale { paid_at: time_s, amount, id, memo, is_swept, .. } in &self.sales {
            let is_elsewhere = !is_swept && !is_before(*time_s);
            let kind = if is_elsewhere { "sale, at a copy of the shop" } else { "sale" };
            let (flows, id, order, memo) =
                ([*amount, NONE, NONE], id.clone(), id.clone(), memo.clone());
            let row = Row { time_s: *time_s, kind, flows, id, order, memo };
            let opposite = is_elsewhere.then(|| row.opposite());
            rows.extend([row].into_iter().chain(opposite));
        }
        let mut paid_by = BTreeMap::new();
        for Transfer { time_s, paid, id, order, to, operation } in &self.transfers {
            let kind = if order.is_some() { "refund" } else { "payout" };
            let (flows, order) = ([NONE, Amount(*paid), NONE], order.clone().unwrap_or_default());
            let row = Row { time_s: *time_s, kind, flows, id: id.clone(), order, memo: to.clone() };
            let mut opposite = None;
            match operation {
                Some(number) if has_paid(wallet, *number, id)? => {
                    _ = paid_by.insert(*number, *paid)
                }
                _ if is_before(*time_s) => before -= i128::from(*paid),
                _ => opposite = Some(row.opposite()),
            }
            rows.extend([row].into_iter().chain(opposite));
        }
        for operation in wallet.history_during(self.period.clone(), u32::MAX)?.iter().rev() {
            let number = operation.number;
            let [swept, paid] =
                [&self.swept, &paid_by].map(|it| it.get(&number).copied().unwrap_or(0));
            let before = if number == 1 && self.restored_s.is_some() { before } else { 0 };
            rows.push(rest_of(wallet, operation, (i128::from(swept) + before, paid.into()))?);
        }
        Ok(rows)
    }
}

impl Row {
    fn opposite(&self) -> Self {
        let [came, went, _] = self.flows;
        let memo = "Another wallet on the shop's words has moved this money".into();
        let (id, order) = (self.id.clone(), self.order.clone());
        Self { time_s: self.time_s, kind: "wallet", flows: [went, came, NONE], id, order, memo }
    }
}

/// Whether the operation with this number has taken the transfer with this id out of the balance.
fn has_paid(wallet: &Wallet, number: u64, id: &str) -> Result<bool, wallet::Error> {
    Ok(wallet.label(number)?.is_some_and(|it| it.key == id)
        && wallet.operation(number)?.is_some_and(|it| it.flows()[1] > NONE))
}

/// The row of an operation, less what the books say has come and gone by it.
fn rest_of(
    wallet: &Wallet,
    operation: &Operation,
    booked: (i128, i128),
) -> Result<Row, wallet::Error> {
    let [came, went, fee] = operation.flows();
    let (came, went) = (i128::from(came.0) - booked.0, i128::from(went.0) - booked.1);
    let part = |own: i128, other: i128| Amount((own.max(0) - other.min(0)) as u64);
    let flows = [part(came, went), part(went, came), fee];
    let is_fee = flows[..2] == [NONE; 2];
    let memo = match operation.kind {
        _ if wallet.is_sweep(operation.number)? => {
            if is_fee { "For taking payments in" } else { "Sales that the books lack" }.into()
        }
        _ if booked.1 > 0 => wallet.label(operation.number)?.unwrap_or_default().memo,
        Kind::Change => "For change".into(),
        Kind::Restore(_) if !is_fee => "What a restore has found, less all earlier rows".into(),
        _ => "See `harbormint wallet history`".into(),
    };
    let (time_s, id) = (operation.began_at_s, format!("operation {}", operation.number));
    Ok(Row {
        time_s,
        kind: if is_fee { "fee" } else { "wallet" },
        flows,
        id,
        memo,
        ..Row::default()
    })
}
