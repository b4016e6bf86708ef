//! Carrying on at a mint whose operators have accepted the loss of receipts.
//!
//! Its ledger may then lack records that this wallet counts on. A restore would find neither the notes
//! of those requests, nor any later one behind the gap. And the list of restore notices may have become
//! shorter than the wallet has read. The mint's positions leap, which is how the wallet can tell.

use harbormint_client::Mint;
use harbormint_protocol::{Position, Receipt};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Destination, Error, Kind, Network, Operation, RedeemStep, Wallet, operations::finish::foreign,
    store::State,
};

impl Wallet {
    /// Returns whether `position` is past a loss that is new to the wallet. Then it has dealt with that,
    /// and a pending restore reissues the balance. An honest guardian must have vouched for the position.
    pub(crate) fn meet_loss(&self, position: Position) -> Result<bool, Error> {
        if position.accepted_losses() <= self.store.accepted_losses()? {
            return Ok(false);
        }
        self.store.transact(|| {
            self.outdate_backups()?;
            self.store.set_accepted_losses(position.accepted_losses())?;
            self.store.leave_series()?;
            self.store.set_notices_read(0)?;
            self.share_pending()?;
            // A copy must not take the money from its original unasked.
            if !self.is_copy()? {
                self.reissue_later(&self.store.notes(State::Held)?)?;
            }
            Ok(true)
        })
    }

    pub(crate) fn is_before_loss(&self, receipt: &Receipt) -> Result<bool, Error> {
        Ok(receipt.fact.position.accepted_losses() < self.store.accepted_losses()?)
    }

    /// Puts a request of this `redemption` in flight again, if the ledger may have lost it unpaid.
    ///
    /// The reserve pays no receipt that the ledger lacks, and its notes are unspent again.
    pub(crate) async fn ask_again_if_lost(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        redemption: &mut Operation,
        to: Destination,
    ) -> Result<bool, Error> {
        for (at, receipt) in redemption.receipts.clone().iter().enumerate() {
            let kept = self.store.unpaid_request(receipt.fact.id)?;
            let Some(sent) = kept else { continue };
            if !self.is_before_loss(receipt)? || network.is_paid(receipt).await? {
                continue;
            }
            self.commit(redemption, |op| {
                // The later parts follow from this one again, or are never made.
                let is_void = |it: &mut Receipt| {
                    it.fact.position.accepted_losses() == receipt.fact.position.accepted_losses()
                };
                for Receipt { fact, .. } in op.receipts.extract_if(at.., is_void) {
                    let part = self.store.unpaid_request(fact.id)?.ok_or_else(foreign)?.request;
                    for note in part.inputs.notes() {
                        self.store.move_note(note.serial, State::Pending, op.number)?;
                    }
                    op.fee = op.fee.try_sub(part.fee()?)?;
                    self.store.forget_unpaid_request(fact.id)?;
                }
                op.kind = Kind::Redeem(to, RedeemStep::Spending);
                op.in_flight.push(sent);
                Ok(())
            })?;
            return Ok(true);
        }
        Ok(false)
    }
}
