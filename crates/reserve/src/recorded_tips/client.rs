//! The rows as guardians reach them over HTTP.

use harbormint_protocol::{Nonce, encode};

use super::{FreshTips, RecordedTip, RecordedTips, StoredTip, TipKeeper};
use crate::{Error, HttpReserve, wire::Hex};

impl TipKeeper for HttpReserve {
    async fn record_tip(&self, row: RecordedTip) -> Result<(), Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let cursor = row.cursor.map(|it| format!("&cursor={}", hex::encode(encode(&it))));
        let path = format!("/mints/{mint}/rows?nonce={nonce}{}", cursor.unwrap_or_default());
        let stored = StoredTip { mint, nonce, signature: row.signature };
        let signed = self.post(&path, &Hex(row)).await?;
        self.open(signed, |said: &StoredTip| *said == stored).map(drop)
    }

    async fn rows(&self) -> Result<RecordedTips, Error> {
        let (mint, nonce) = (self.federation.id(), Nonce(rand::random()));
        let signed = self.get(format!("/mints/{mint}/rows?nonce={nonce}")).await?;
        // A recording of an earlier answer would let an old data folder pass.
        let is_fresh = |said: &FreshTips| said.mint == mint && said.nonce == nonce;
        Ok(self.open(signed, is_fresh)?.rows)
    }

    fn reconnect(&self) {
        self.drop_connections();
    }
}
