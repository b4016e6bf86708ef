//! The rows as guardians reach them, over HTTP or in their own process.

use harbormint_protocol::Nonce;

use super::{FreshRows, Row, RowKeeper, Rows, book::ValidRow};
use crate::{Error, HttpReserve, LocalReserve, wire::Hex};

impl RowKeeper for HttpReserve {
    async fn put_row(&self, row: Row) -> Result<(), Error> {
        self.post(&format!("/mints/{}/rows", self.federation.id()), &Hex(row)).await
    }

    async fn rows(&self) -> Result<Rows, Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let signed = self.get(format!("/mints/{mint}/rows?nonce={nonce}")).await?;
        // A recording of an earlier answer would let an old data folder pass.
        Ok(self.open(signed, |said: &FreshRows| said.mint == mint && said.nonce == nonce)?.rows)
    }
}

impl RowKeeper for LocalReserve {
    async fn put_row(&self, row: Row) -> Result<(), Error> {
        let row = ValidRow::verify(&self.mint, row)?;
        self.call(|book| book.put_row(self.mint.id(), row));
        Ok(())
    }

    async fn rows(&self) -> Result<Rows, Error> {
        Ok(self.call(|book| book.rows(self.mint.id())))
    }
}
