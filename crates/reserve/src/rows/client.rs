//! The rows as guardians reach them over HTTP.

use harbormint_protocol::Nonce;

use super::{FreshRows, Row, RowKeeper, Rows};
use crate::{Error, HttpReserve, wire::Hex};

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
