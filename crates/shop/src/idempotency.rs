//! Calls that make something, and are safe to repeat under the same `Idempotency-Key`.

use axum::http::HeaderMap;
use harbormint_protocol::hash;
use rusqlite::Connection;
use serde_json::Value;

use crate::{
    books::{id_from, read, write},
    error::Error,
    limits::IDEMPOTENCY_KEY_BYTES_MAX,
};

/// The header, if the call has one.
#[derive(Clone)]
pub struct IdempotencyKey(Option<String>);

impl IdempotencyKey {
    pub fn of(headers: &HeaderMap) -> Result<Self, Error> {
        match headers.get("idempotency-key").map(|value| value.to_str()) {
            None => Ok(Self(None)),
            Some(Ok(key)) if (1..=IDEMPOTENCY_KEY_BYTES_MAX).contains(&key.len()) => {
                Ok(Self(Some(key.into())))
            }
            Some(_) => Err(Error::BadCall(format!(
                "an Idempotency-Key has 1 to {IDEMPOTENCY_KEY_BYTES_MAX} ASCII characters"
            ))),
        }
    }

    /// The id of what a call pays. It needs the header, or a lost answer would make it pay twice.
    ///
    /// The ledger takes one payment for each id, so even a shop that has forgotten the call does not repeat it.
    pub fn payment_id(&self, prefix: &str) -> Result<String, Error> {
        let why = "this call pays money, so it needs an Idempotency-Key header";
        self.id(prefix).ok_or(Error::BadCall(why.into()))
    }

    /// The id of what a call makes, which is the same in any copy of the shop.
    pub fn id(&self, prefix: &str) -> Option<String> {
        self.0.as_ref().map(|key| id_from(prefix, key))
    }

    /// Whether the books have an earlier call with this key.
    pub fn is_used(&self, books: &Connection) -> Result<bool, Error> {
        Ok(books
            .prepare_cached("SELECT 1 FROM idempotency_keys WHERE key = ?")?
            .exists([&self.0])?)
    }

    /// Returns the id that `make` returned when the key was first used, if that was for the same `call`.
    pub fn once(
        self,
        books: &Connection,
        call: &Value,
        make: impl FnOnce() -> Result<String, Error>,
    ) -> Result<String, Error> {
        let Some(key) = self.0 else { return make() };
        let call = hash("harbormint/1/shop/call", &call.to_string()).0;
        let query = "SELECT call = ?, made FROM idempotency_keys WHERE key = ?";
        match read(books, query, (call, &key), |row| Ok((row.get(0)?, row.get(1)?)))?.pop() {
            Some((true, made)) => Ok(made),
            Some((false, _)) => Err(Error::Reused("Idempotency-Key")),
            None => {
                let made = make()?;
                write(books, "INSERT INTO idempotency_keys VALUES (?, ?, ?)", (key, call, &made))?;
                Ok(made)
            }
        }
    }
}
