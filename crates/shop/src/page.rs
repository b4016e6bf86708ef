//! A part of a list. Rows are numbered as they are made, and listed oldest first.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    error::Error,
    limits::{PAGE_ROWS, PAGE_ROWS_MAX},
};

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Page {
    #[serde(default)]
    pub after: i64,
    pub limit: Option<u32>,
}

impl Page {
    /// `read` gets the number after which to begin, and how many rows to read.
    pub fn fill<T: Serialize>(
        self,
        read: impl FnOnce(i64, u32) -> Result<Vec<T>, Error>,
    ) -> Result<Value, Error> {
        let limit = self.limit.unwrap_or(PAGE_ROWS);
        if !(1..=PAGE_ROWS_MAX).contains(&limit) {
            return Err(Error::BadCall(format!("`limit` is from 1 to {PAGE_ROWS_MAX}")));
        }
        let mut rows = read(self.after, limit + 1)?;
        let has_more = rows.len() > limit as usize;
        rows.truncate(limit as usize);
        Ok(json!({ "data": rows, "has_more": has_more }))
    }
}
