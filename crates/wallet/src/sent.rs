//! What becomes of the wallet's own tokens. A payee can spend any part of one.

use harbormint_protocol::Note;

use crate::{Error, Kind, Operation, Status, Wallet, store::State};

impl Wallet {
    /// Adds `spent` notes to what is known to be spent of the payments that had them, once each.
    pub(crate) fn count_as_paid(&self, spent: &[Note]) -> Result<(), Error> {
        for note in spent {
            if let Some(mut payment) = self.store.payment(note.serial)? {
                payment.lost = payment.lost.try_add(note.denomination.amount())?;
                // An overdrawn mint leaves the notes of a returned token as they were.
                if matches!(payment.status, Status::Returned(_)) && payment.lost == payment.amount {
                    payment.status = Status::Spent;
                }
                self.store.save(&payment)?;
                self.store.set_payment(note.serial, None)?;
            }
        }
        Ok(())
    }

    /// Gives this status to the payments that had one of `notes`, and have none left to claim.
    pub(crate) fn close_payments(&self, notes: &[Note], status: Status) -> Result<(), Error> {
        for note in notes {
            for mut payment in self.store.unclaimed_with(note.serial)? {
                let left = self.store.notes_of(payment.number, State::Sent)?;
                if payment.kind == Kind::Send && left.is_empty() {
                    self.end(&mut payment, status)?;
                }
            }
        }
        Ok(())
    }

    /// Ends the payments that the operation with this `number` was taking back.
    pub(crate) fn end_returns(&self, number: u64) -> Result<(), Error> {
        for mut payment in self.store.operations(Status::Returning(number))? {
            let Operation { lost, amount, .. } = payment;
            let status = if lost == amount { Status::Spent } else { Status::Returned(number) };
            self.end(&mut payment, status)?;
        }
        Ok(())
    }
}
