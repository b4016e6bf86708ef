//! What becomes of the wallet's own tokens. A payee can spend any part of one.

use std::collections::BTreeSet;

use harbormint_protocol::Note;

use crate::{
    Error, Kind, Operation, Status, Wallet,
    store::{Exposure, State},
    wallet::worth,
};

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

    /// Gives this status to those of `holders` that are payments with no note left to claim.
    pub(crate) fn close_payments(
        &self,
        holders: BTreeSet<u64>,
        status: Status,
    ) -> Result<(), Error> {
        for number in holders {
            if let Some(mut payment) = self.store.operation(number)?
                && (payment.kind, payment.status) == (Kind::Send, Status::Unclaimed)
                && self.store.notes_of(number, State::Sent)?.is_empty()
            {
                self.end(&mut payment, status)?;
            }
        }
        Ok(())
    }

    /// Ends the payments that the operation with this `number` was taking back.
    pub(crate) fn end_returns(&self, number: u64) -> Result<(), Error> {
        for mut payment in self.store.operations(Status::Returning(number))? {
            let Operation { lost, amount, .. } = payment;
            let mut status = if lost == amount { Status::Spent } else { Status::Returned(number) };
            let notes = self.store.notes_of(number, State::Spent)?;
            // The shop may have been quicker, and only this token gets its receipt.
            if lost == amount && self.awaits_shop(payment.number)? && worth(&notes)? == amount {
                for note in notes {
                    self.store.move_note(note.serial, State::Sent, payment.number)?;
                    self.store.expose(note.serial, Exposure::Token)?;
                }
                status = Status::Unclaimed;
            }
            self.end(&mut payment, status)?;
        }
        Ok(())
    }

    /// Whether a take-back has found all the notes of this payment's token spent.
    pub(crate) fn came_too_late(&self, number: u64) -> Result<bool, Error> {
        let notes = self.store.notes_of(number, State::Sent)?;
        notes.iter().try_fold(self.kept_for_shop(number)?.is_some(), |all, note| {
            Ok(all && self.store.exposure(note.serial)? == Exposure::Token)
        })
    }

    /// The payment with this number, if its token is spent and is kept for its shop's answer.
    pub(crate) fn kept_for_shop(&self, number: u64) -> Result<Option<Operation>, Error> {
        let is_spent = |op: &Operation| op.status == Status::Unclaimed && op.lost == op.amount;
        Ok(self.store.operation(number)?.filter(is_spent))
    }

    /// Ends a payment whose token is spent, and was kept for its shop's answer. Returns it if it did.
    pub(crate) fn stop_asking_shop(&self, number: u64) -> Result<Option<Operation>, Error> {
        let Some(mut payment) = self.kept_for_shop(number)? else {
            return Ok(None);
        };
        self.commit(&mut payment, |payment| {
            payment.status = Status::Spent;
            self.forget(&self.store.notes_of(number, State::Sent)?)
        })?;
        Ok(Some(payment))
    }
}
