//! The rows, in the caller's process.

use harbormint_reserve::{Error, Row, RowKeeper, Rows};

use super::book::ValidRow;
use crate::LocalReserve;

impl RowKeeper for LocalReserve {
    async fn put_row(&self, row: Row) -> Result<(), Error> {
        let row = ValidRow::verify(&self.mint, row)?;
        Ok(self.call(|book| book.put_row(self.mint.id(), row))?)
    }

    async fn rows(&self) -> Result<Rows, Error> {
        Ok(self.call(|book| book.rows(self.mint.id())))
    }
}
