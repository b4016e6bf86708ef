//! What becomes of an operation at a mint that has closed its keyset, and so issues no notes.

use harbormint_protocol::{Conflict, Inputs, Payout, Request};

use crate::{Error, Kind, Operation, Status, Wallet, change::surplus, store::State};

impl Wallet {
    /// Acts on the refusal of `request` with error 203 or 204.
    ///
    /// The wallet's own notes go back to its balance. What was on its way in has no other way to
    /// become the member's alone, so it is paid to the member's account at the reserve. If the mint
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
            if let Inputs::Notes(notes) | Inputs::Salted(notes, _) = &mut inputs {
                notes.retain(|note| !own.contains(note));
            }
            let amount = surplus(&inputs, None, self.fee())?;
            let payout = Payout { account: self.address().0, amount };
            return self.draft(operation, inputs, Vec::new(), Some(payout));
        }
        for note in self.store.notes_of(operation.number, State::Received)? {
            if operation.kind == Kind::Receive {
                self.store.set_exposed(note.serial)?;
            }
            // A locked note must never get into a token, so it stays where it is.
            if self.store.lock(note.serial)?.is_none() {
                self.store.move_note(note.serial, State::Held, operation.number)?;
            }
        }
        operation.status = Status::Closed(conflict);
        Ok(())
    }

    /// Whether a request for new notes has been refused for good, as any other would be.
    pub(crate) fn has_met_closed_keyset(&self) -> Result<bool, Error> {
        Ok(!self.store.operations(Status::Closed(Conflict::KeysetClosed))?.is_empty())
    }
}
