//! The rows, in the caller's process.

use harbormint_reserve::{Error, RecordedTip, RecordedTips, TipKeeper};

use super::book::ValidTip;
use crate::LocalReserve;

impl TipKeeper for LocalReserve {
    async fn record_tip(&self, row: RecordedTip) -> Result<(), Error> {
        let row = ValidTip::verify(&self.mint, row)?;
        Ok(self.call(|book| book.record_tip(self.mint.id(), row))?)
    }

    async fn rows(&self) -> Result<RecordedTips, Error> {
        Ok(self.call(|book| book.rows(self.mint.id())))
    }
}
