//! What becomes of an operation at a mint that has closed its keyset, and so issues no notes.

use harbormint_protocol::{Amount, Conflict, Inputs, KeysetId, Request};

use crate::{
    Error, Kind, Operation, Wallet,
    operations::draft::Wanted,
    plan::change::surplus,
    store::{Exposure, State},
};

impl Wallet {
    /// Acts on the refusal of `request` with error 203, 204 or 205.
    ///
    /// The wallet's own notes go back to its balance. What was on its way in has no other way to
    /// become the member's alone, so it is paid to an account of the member's at the reserve. If the mint
    /// has too little left for that, the notes join the balance, from which a part can be redeemed.
    pub(crate) fn meet_closed_keyset(
        &self,
        operation: &mut Operation,
        Request { mut inputs, terms, .. }: Request,
        conflict: Conflict,
    ) -> Result<(), Error> {
        let own = self.store.notes_of(operation.number, State::Pending)?;
        for note in &own {
            self.store.move_note(note.serial, State::Held, operation.number)?;
        }
        if operation.kind == Kind::CUTTING {
            // Only a part of its note is the member's, and that cannot be had without change.
            operation.status = self.failure(conflict, terms.keyset);
            return self.forget(inputs.notes());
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
        let is_used = |id: &KeysetId| inputs.notes().iter().any(|note| note.keyset == *id);
        if !self.store.whole_tokens(operation.number)?.is_empty() {
            // The tokens that have no note of the oldest keyset get another try.
            let oldest = self.federation.keysets().map(|it| it.id()).find(is_used);
            let doomed = inputs.notes().iter().filter(|note| Some(note.keyset) == oldest);
            return self.refuse_whole_tokens(operation, &Vec::from_iter(doomed.copied()));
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
        let mut at_fault = terms.keyset;
        if conflict == Conflict::Overdraft {
            // The refusal does not say which keyset it is. The oldest is blamed first.
            at_fault = self.sound_keysets()?.into_iter().find(is_used).unwrap_or(at_fault);
        }
        operation.status = self.failure(conflict, at_fault);
        Ok(())
    }

    /// Whether a request for new notes has been refused for good, as any other would be.
    pub(crate) fn has_met_closed_keyset(&self) -> Result<bool, Error> {
        self.has_met(Conflict::KeysetClosed, self.federation.active_keyset().id())
    }
}
