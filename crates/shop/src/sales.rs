//! The paid orders of a period, as a stall counts them at the end of its day.

use std::ops::Range;

use harbormint_protocol::{Amount, TrySum};
use harbormint_sheet::{self as sheet, amount_cell, text_cell, time_cell};
use harbormint_wallet::{self as wallet, quote_large_numbers};
use jiff::{
    Timestamp,
    tz::{TimeZone, TimeZoneDatabase},
};
use rusqlite::Row;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    books::{Books, read},
    error::Error,
    limits::{PAGE_ROWS, PAGE_ROWS_MAX},
};

/// Days, as a query names them.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Days {
    from: Option<String>,
    to: Option<String>,
    zone: Option<String>,
    /// Words that must all be in a sale's memo, id or price.
    #[serde(default)]
    pub search: String,
}

pub struct Sale {
    pub id: String,
    number: u64,
    pub paid_at: u64,
    pub amount: Amount,
    pub memo: String,
    /// Whether this shop's wallet has the money, and not a copy's.
    pub is_swept: bool,
    refunded: Amount,
}

impl Days {
    /// Their Unix times, and the zone whose clocks they go by.
    pub fn period(&self) -> Result<(Range<i64>, TimeZone), Error> {
        let bad = |why: &str| Error::BadCall(why.into());
        // Browsers give old names, which a system's own list may lack.
        let named = |name| TimeZoneDatabase::bundled().get(name);
        let zone = self.zone.as_deref().map_or(Ok(TimeZone::system()), named);
        let zone = zone.or(Err(bad("`zone` is the name of a time zone, such as Europe/Berlin")))?;
        let [from, to] =
            [&self.from, &self.to].map(|it| it.as_deref().map(sheet::date).transpose());
        let period = sheet::period(from.map_err(bad)?, to.map_err(bad)?, &zone);
        Ok((period.ok_or(bad("`to` is before `from`"))?, zone))
    }
}

/// In Unix time, by the clocks of `zone`.
pub fn start_of_yesterday(zone: &TimeZone) -> i64 {
    let now = Timestamp::from_second(wallet::now_s().cast_signed()).unwrap_or_default();
    let start = now.to_zoned(zone.clone()).yesterday().and_then(|it| it.start_of_day());
    start.map_or(now, |it| it.timestamp()).as_second()
}

/// Oldest first. They are read in parts, so that payments get their turn at the books.
pub async fn during(books: &Books, period: &Range<i64>) -> Result<Vec<Sale>, Error> {
    let query = "SELECT id, number, paid, amount, memo, operation IS NOT NULL, (
            SELECT coalesce(sum(transfers.paid), 0) FROM transfers WHERE order_id = orders.id
        ) FROM orders WHERE paid >= ?1 AND (paid, number) > (?1, ?2) AND paid < ?3
        ORDER BY paid, number LIMIT ?4";
    let parse = |row: &Row| {
        let (id, number, paid_at, amount, memo, is_swept, refunded) = row.try_into()?;
        let (amount, refunded) = (Amount(amount), Amount(refunded));
        Ok(Sale { id, number, paid_at, amount, memo, is_swept, refunded })
    };
    let mut all = Vec::<Sale>::new();
    loop {
        let (time, number) =
            all.last().map_or((period.start, 0), |it| (it.paid_at.cast_signed(), it.number));
        let values = (time, number, period.end, PAGE_ROWS_MAX);
        let part = books.run(move |books| read(books, query, values, parse)).await?;
        let is_last = part.len() < PAGE_ROWS_MAX as usize;
        all.extend(part);
        if is_last {
            return Ok(all);
        }
    }
}

/// Keeps those that have each word of `search`, whatever its case or decimal mark.
pub fn matching(mut sales: Vec<Sale>, search: &str) -> Vec<Sale> {
    let fold = |text: &str| text.to_lowercase().replace(',', ".");
    let search = fold(search);
    sales.retain(|Sale { id, amount, memo, .. }| {
        // The shop's own ids are random, and would match any short number.
        let id = if id.contains("ord_") && !search.contains('_') { "" } else { id };
        search.split_whitespace().all(|word| fold(&format!("{memo} {id} {amount}")).contains(word))
    });
    sales
}

/// The sums of all `sales`, and the newest of them.
pub fn summary(sales: &[Sale]) -> Result<Value, Error> {
    let sum = |of: fn(&Sale) -> Amount| sales.iter().map(of).try_sum().map_err(wallet::Error::from);
    let (amount, refunded) = (sum(|it| it.amount)?, sum(|it| it.refunded)?);
    let newest = sales.iter().rev().take(PAGE_ROWS as usize).map(|it| {
        json!({
            "id": it.id, "paid_at": it.paid_at, "amount": it.amount, "price": it.amount.to_string(),
            "memo": it.memo, "refunded": it.refunded,
        })
    });
    let mut json = json!({
        "count": sales.len(), "amount": amount, "price": amount.to_string(), "refunded": refunded,
        "refunded_price": refunded.to_string(), "newest": Value::from_iter(newest),
    });
    quote_large_numbers(&mut json);
    Ok(json)
}

pub fn csv(sales: &[Sale], zone: &TimeZone) -> String {
    let header = ["time", "amount", "refunded", "order", "memo"].map(String::from).to_vec();
    let rows = sales.iter().map(|it| {
        let [amount, refunded] = [it.amount, it.refunded].map(amount_cell);
        vec![time_cell(it.paid_at, zone), amount, refunded, text_cell(&it.id), text_cell(&it.memo)]
    });
    sheet::write([header].into_iter().chain(rows), b',') + "\n"
}
