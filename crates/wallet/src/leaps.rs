//! Carrying on at a mint whose operators have accepted the loss of receipts.
//!
//! Its ledger may then lack records that this wallet counts on. A restore would find neither the notes
//! of those requests, nor any later one behind the gap. And the list of restore notices may have become
//! shorter than the wallet has read. The mint's positions leap, which is how the wallet can tell.

use harbormint_protocol::Position;

use crate::{Error, Wallet, counters::Counters, store::State};

impl Wallet {
    /// Returns whether `position` is past a loss that is new to the wallet. Then it has dealt with that,
    /// and a pending restore reissues the balance. An honest guardian must have vouched for the position.
    pub(crate) fn meet_leap(&self, position: Position) -> Result<bool, Error> {
        if position.leaps() <= self.store.leaps()? {
            return Ok(false);
        }
        self.store.transact(|| {
            self.outdate_backups()?;
            self.store.set_leaps(position.leaps())?;
            self.store.count(Counters::leave_series)?;
            self.store.set_notices_read(0, self.store.notices_read()?.1)?;
            self.share_pending()?;
            // A copy must not take the money from its original unasked.
            if !self.is_copy()? {
                self.reissue_later(&self.store.notes(State::Held)?)?;
            }
            Ok(true)
        })
    }
}
