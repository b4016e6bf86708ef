//! The rows as guardians reach them over HTTP.

use harbormint_protocol::{Nonce, encode};

use super::{ASKS_FOR_ANCHORS, FreshRows, Row, RowKeeper, Rows, StoredRow};
use crate::{Error, HttpReserve, client::forged, wire::Hex};

impl RowKeeper for HttpReserve {
    async fn put_row(&self, row: Row) -> Result<(), Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let anchored = row.anchored.map(|it| format!("&anchored={it}")).unwrap_or_default();
        let cursor = row.cursor.map(|it| format!("&cursor={}", hex::encode(encode(&it))));
        let path =
            format!("/mints/{mint}/rows?nonce={nonce}{anchored}{}", cursor.unwrap_or_default());
        if let Some(signed) = self.post(&path, &Hex(row.clone())).await? {
            let stored = StoredRow { mint, nonce, signature: row.signature };
            return self.open(signed, |said: &StoredRow| *said == stored).map(drop);
        }
        // A reserve of an earlier release says `null`, as anyone on the way could.
        let rows = self.rows().await?;
        let is_stored =
            rows.era == row.block.era && rows.height_of(row.guardian) >= row.block.height();
        is_stored.then_some(()).ok_or_else(forged)
    }

    async fn rows(&self) -> Result<Rows, Error> {
        let (mint, mut nonce) = (self.federation.id(), Nonce(rand::random()));
        nonce.0[..ASKS_FOR_ANCHORS.len()].copy_from_slice(ASKS_FOR_ANCHORS);
        let signed = self.get(format!("/mints/{mint}/rows?nonce={nonce}")).await?;
        // A recording of an earlier answer would let an old data folder pass.
        let is_fresh = |said: &FreshRows| said.mint == mint && said.nonce == nonce;
        Ok(self.open(signed, is_fresh)?.into_rows())
    }
}
