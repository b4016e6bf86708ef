//! The shop's statement: a row for each sale, refund, payout and fee, and for whatever else its wallet has done.
//!
//! The books know what money came and went for, and only the wallet knows the fees.

use std::{collections::BTreeSet, ops::Range};

use harbormint_protocol::Amount;
use harbormint_sheet::{self as sheet, amount_cell, text_cell, time_cell};
use harbormint_wallet::{self as wallet, Kind, Operation, Wallet};
use jiff::tz::TimeZone;
use rusqlite::Connection;

use crate::{books::read, error::Error, sales::Sale};

/// The books' part of a statement.
pub struct Entries {
    rows: Vec<Row>,
    /// The ids of all refunds and payouts, which are the keys of their operations.
    transfers: BTreeSet<String>,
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
        books: &Connection,
        period: &Range<i64>,
        sales: Vec<Sale>,
    ) -> Result<Self, Error> {
        let query = "SELECT created, paid, id, order_id, coalesce(recipient, '') FROM transfers
                     WHERE paid > 0 AND created >= ? AND created < ?";
        let mut rows = read(books, query, (period.start, period.end), |row| {
            let (time_s, paid, id, order, memo): (_, _, _, Option<String>, _) = row.try_into()?;
            let kind = if order.is_some() { "refund" } else { "payout" };
            let (flows, order) = ([NONE, Amount(paid), NONE], order.unwrap_or_default());
            Ok(Row { time_s, kind, flows, id, order, memo })
        })?;
        let sales = sales.into_iter().map(|it| Row {
            time_s: it.paid_at,
            kind: if it.is_swept { "sale" } else { "sale, at a copy of the shop" },
            flows: [it.amount, NONE, NONE],
            id: it.id.clone(),
            order: it.id,
            memo: it.memo,
        });
        rows.splice(..0, sales);
        let transfers = read(books, "SELECT id FROM transfers", (), |row| row.get(0))?;
        Ok(Self { rows, transfers: transfers.into_iter().collect() })
    }

    /// Adds the wallet's part, and writes all in the order of time.
    pub fn csv(
        mut self,
        wallet: &Wallet,
        period: Range<i64>,
        zone: &TimeZone,
    ) -> Result<String, Error> {
        for operation in wallet.history_during(period, u32::MAX)?.iter().rev() {
            self.add(wallet, operation)?;
        }
        self.rows.sort_by_key(|it| it.time_s);
        let header = ["time", "kind", "in", "out", "fee", "id", "order", "memo"].map(String::from);
        let rows = self.rows.iter().map(|it| {
            let words = [&it.id, &it.order, &it.memo].map(|it| text_cell(it));
            [&[time_cell(it.time_s, zone), it.kind.into()][..], &it.flows.map(amount_cell), &words]
                .concat()
        });
        Ok(sheet::write([header.to_vec()].into_iter().chain(rows), b',') + "\n")
    }

    /// Leaves out the amounts that the books have a row for.
    fn add(&mut self, wallet: &Wallet, operation: &Operation) -> Result<(), wallet::Error> {
        let [mut came, mut went, fee] = operation.flows();
        let label = wallet.label(operation.number)?.unwrap_or_default();
        let memo = if wallet.is_sweep(operation.number)? {
            came = NONE;
            "For taking payments in".into()
        } else if self.transfers.contains(&label.key) {
            went = NONE;
            label.memo
        } else if operation.kind == Kind::Change {
            "For change".into()
        } else {
            "See `harbormint wallet history`".into()
        };
        let kind = if came == NONE && went == NONE { "fee" } else { "wallet" };
        let (time_s, id) = (operation.began_at_s, format!("operation {}", operation.number));
        let row = Row { time_s, kind, flows: [came, went, fee], id, memo, ..Row::default() };
        self.rows.extend((row.flows != [NONE; 3]).then_some(row));
        Ok(())
    }
}
