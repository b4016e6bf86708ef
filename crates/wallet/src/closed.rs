//! What becomes of an operation at a mint that has closed its keyset, and so issues no notes.

use harbormint_protocol::{Amount, Conflict, Inputs, Request};

use crate::{
    Cause, Error, Kind, Operation, Status, Wallet,
    change::surplus,
    draft::Wanted,
    store::{Exposure, State},
};

impl Wallet {
    /// Acts on the refusal of `request` with error 203 or 204.
    ///
    /// The wallet's own notes go back to its balance. What was on its way in has no other way to
    /// become the member's alone, so it is paid to an account of the member's at the reserve. If the mint
    /// has too little left for that, the notes join the balance, from which a part can be redeemed.
    pub(crate) fn meet_closed_keyset(
        &self,
        operation: &mut Operation,
        Request { mut inputs, .. }: Request,
        conflict: Conflict,
    ) -> Result<(), Error> {
        let own = self.store.notes_of(operation.number, State::Pending)?;
        for note in &own {
            self.store.move_note(note.serial, State::Held, operation.number)?;
        }
        let comes_in = operation.kind.is_incoming() || matches!(inputs, Inputs::Deposit(_));
        if comes_in && conflict == Conflict::KeysetClosed {
            if !own.is_empty() {
                let others = inputs.notes().iter().filter(|note| !own.contains(note));
                inputs = Inputs::Notes(others.copied().collect());
            }
            let wanted = Wanted::cash(surplus(&inputs, Amount::ZERO, self.fee())?);
            return self.draft(operation, inputs, wanted);
        }
        let is_token = operation.kind == Kind::Receive;
        let exposure = if is_token { Exposure::Token } else { Exposure::OtherDevice };
        for note in self.store.notes_of(operation.number, State::Received)? {
            self.store.expose(note.serial, exposure)?;
            // A locked note must never get into a token, so it stays where it is.
            if self.store.lock(note.serial)?.is_none() {
                self.store.move_note(note.serial, State::Held, operation.number)?;
            }
        }
        operation.status = Status::Failed(Cause::Closed(conflict));
        Ok(())
    }

    /// Whether a request for new notes has been refused for good, as any other would be.
    pub(crate) fn has_met_closed_keyset(&self) -> Result<bool, Error> {
        Ok(!self
            .store
            .operations(Status::Failed(Cause::Closed(Conflict::KeysetClosed)))?
            .is_empty())
    }
}
