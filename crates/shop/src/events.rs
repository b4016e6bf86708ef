//! What has happened, in order. Each event is written together with the change that it announces.

use harbormint_wallet::now_s;
use jiff::Timestamp;
use rusqlite::{Connection, Params, types::FromSqlError};
use serde::Serialize;
use serde_json::Value;

use crate::{
    books::{id_from, read, write},
    error::Error,
    limits::WEBHOOK_PAUSE_S_MAX,
    shop::Shop,
};

/// An event, as the API and the webhooks show it.
#[derive(Serialize)]
pub struct Event {
    pub id: String,
    pub number: u64,
    r#type: String,
    pub created: u64,
    /// The same time, as Standard Webhooks writes it.
    timestamp: String,
    data: Value,
    /// How often its webhook has failed.
    #[serde(skip)]
    pub attempts: u32,
}

/// Its id follows from what it is about, so a copy of the shop that finds the same gives the same id.
pub fn add(
    shop: &Shop,
    books: &Connection,
    about @ (kind, _): (&str, &str),
    data: &Value,
) -> Result<(), Error> {
    let query = "INSERT INTO events (id, type, created, data, due) VALUES (?, ?, ?, ?, ?)";
    write(
        books,
        query,
        (id_from("evt", &about), kind, now_s(), data.to_string(), shop.has_webhook.then_some(0)),
    )?;
    shop.metrics.pending_webhooks.inc_by(shop.has_webhook.into());
    shop.new_event.notify_one();
    Ok(())
}

pub fn list(books: &Connection, after: i64, limit: u32) -> Result<Vec<Event>, Error> {
    select(books, "number > ? ORDER BY number LIMIT ?", (after, limit))
}

/// Those whose webhook is to be tried now, new ones first.
pub fn due(books: &Connection, limit: usize) -> Result<Vec<Event>, Error> {
    // Only a clock that has since been put back makes a pause so long.
    write(books, "UPDATE events SET due = 0 WHERE due > ?", [now_s() + 2 * WEBHOOK_PAUSE_S_MAX])?;
    select(books, "due <= ? ORDER BY due LIMIT ?", (now_s(), limit))
}

/// Says when an event's webhook is next tried, if ever.
pub fn schedule(books: &Connection, event: &Event, due: Option<u64>) -> Result<(), Error> {
    let query = "UPDATE events SET attempts = ?, due = ? WHERE number = ?";
    write(books, query, (event.attempts, due, event.number)).map(drop)
}

/// Makes every webhook that is still owed due at once, and returns how many there are.
pub fn hasten(books: &Connection) -> Result<usize, Error> {
    write(books, "UPDATE events SET due = 0 WHERE due >= 0", ())
}

fn select(books: &Connection, which: &str, values: impl Params) -> Result<Vec<Event>, Error> {
    let query =
        format!("SELECT id, number, type, created, data, attempts FROM events WHERE {which}");
    read(books, &query, values, |row| {
        Ok(Event {
            id: row.get(0)?,
            number: row.get(1)?,
            r#type: row.get(2)?,
            created: row.get(3)?,
            timestamp: Timestamp::from_second(row.get(3)?).unwrap_or_default().to_string(),
            data: row.get_ref(4)?.as_str()?.parse().map_err(FromSqlError::other)?,
            attempts: row.get(5)?,
        })
    })
}
