//! The rows as guardians reach them over HTTP.

use harbormint_protocol::{Nonce, encode};

use super::{FreshRows, Row, RowKeeper, Rows, StoredRow};
use crate::{Error, HttpReserve, wire::Hex};

impl RowKeeper for HttpReserve {
    async fn put_row(&self, row: Row) -> Result<(), Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let cursor = row.cursor.map(|it| format!("&cursor={}", hex::encode(encode(&it))));
        let path = format!("/mints/{mint}/rows?nonce={nonce}{}", cursor.unwrap_or_default());
        let stored = StoredRow { mint, nonce, signature: row.signature };
        let signed = self.post(&path, &Hex(row)).await?;
        self.open(signed, |said: &StoredRow| *said == stored).map(drop)
    }

    async fn rows(&self) -> Result<Rows, Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let signed = self.get(format!("/mints/{mint}/rows?nonce={nonce}")).await?;
        // A recording of an earlier answer would let an old data folder pass.
        let is_fresh = |said: &FreshRows| said.mint == mint && said.nonce == nonce;
        Ok(self.open(signed, is_fresh)?.rows)
    }

    fn reconnect(&self) {
        self.drop_connections();
    }
}
