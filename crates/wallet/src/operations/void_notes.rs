//! Notes of a keyset that a signed restart has lost. See "Lost links" in `docs/amendments.md`.

use std::collections::BTreeSet;

use harbormint_protocol::{Federation, Inputs, Note, Serial};

use crate::{
    Cause, Error, Kind, Operation, Status, Wallet, operations::rotation::is_lost, store::State,
    wallet::worth,
};

/// Whether this process has learnt that one of `notes` is void. No request with it can be accepted.
pub(crate) fn has_void(federation: &Federation, notes: &[Note]) -> bool {
    notes.iter().any(|note| is_lost(federation, note.keyset))
}

impl Wallet {
    /// Takes the void notes out of the balance, and ends the unclaimed payments that were made of them.
    ///
    /// Those in a token or a request are left to [`Self::meet_void_notes`].
    pub(crate) fn drop_void_notes(&self) -> Result<(), Error> {
        let mut own = self.store.notes(State::Held)?;
        for restore in self.pending()?.iter().filter(|op| matches!(op.kind, Kind::Restore(_))) {
            own.extend(self.store.notes_of(restore.number, State::Received)?);
        }
        self.write_off_void(&own)?;

        let (sent, mut payments) =
            (self.void_among(&self.store.notes(State::Sent)?), BTreeSet::new());
        for note in &sent {
            payments.extend(self.store.holder(note.serial)?.map(|it| it.number));
        }
        self.forget(&sent)?;
        self.close_payments(payments, Status::Failed(Cause::KeysetLost))?;
        for mut lock in self.store.locks()?.into_iter().filter(|it| it.status == Status::Unclaimed)
        {
            let notes =
                self.store.locked_token(lock.number)?.map(|it| it.notes).unwrap_or_default();
            if notes.iter().any(|note| is_lost(&self.federation, note.lock.keyset)) {
                self.end(&mut lock, Status::Failed(Cause::KeysetLost))?;
            }
        }
        Ok(())
    }

    /// Acts on a request of `operation` whose `inputs` have void notes.
    pub(crate) fn meet_void_notes(
        &self,
        operation: &mut Operation,
        inputs: &Inputs,
    ) -> Result<(), Error> {
        if matches!(operation.kind, Kind::Receive | Kind::Accept) {
            let padding = self.padding_of(operation)?;
            self.write_off_void(&padding)?;
            let is_void = |it: &Note| is_lost(&self.federation, it.keyset) && !padding.contains(it);
            self.release(operation, inputs, &Vec::from_iter(inputs.notes().iter().map(is_void)))?;
            if operation.lost == operation.amount {
                operation.status = Status::Failed(Cause::KeysetLost);
            }
            return Ok(());
        }
        let mut notes = self.store.notes_of(operation.number, State::Pending)?;
        notes.extend(self.store.notes_of(operation.number, State::Received)?);
        self.write_off_void(&notes)?;
        if !operation.kind.is_incoming() {
            operation.status = Status::Failed(Cause::KeysetLost);
        }
        self.free_notes(operation.number)
    }

    /// The requests that made void notes are lost, so the notes that they spent are unspent again. This
    /// lets a restore find those among `unspent`.
    pub(crate) fn forget_lost_spends(&self, unspent: &BTreeSet<Serial>) -> Result<(), Error> {
        if !self.since(0)?.iter().any(|op| op.kind == Kind::Void) {
            return Ok(());
        }
        self.store.transact(|| {
            for &serial in unspent {
                // A redemption that is not paid yet hands its notes in again.
                if self.store.holder(serial)?.is_none_or(|op| op.status != Status::Pending) {
                    self.store.remove_note(serial, State::Spent)?;
                }
            }
            Ok(())
        })
    }

    fn write_off_void(&self, notes: &[Note]) -> Result<(), Error> {
        let void = self.void_among(notes);
        if void.is_empty() {
            return Ok(());
        }
        self.forget(&void)?;
        self.end(&mut self.store.add_operation(Kind::Void, worth(&void)?)?, Status::Done)
    }

    fn void_among(&self, notes: &[Note]) -> Vec<Note> {
        notes.iter().filter(|note| is_lost(&self.federation, note.keyset)).copied().collect()
    }
}
