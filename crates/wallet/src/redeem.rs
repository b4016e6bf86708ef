//! A redemption of more notes than one request holds, at a mint with a fee or a closed keyset.
//!
//! Merging them first would cost money that the member means to redeem, or be refused. Handing notes in is
//! free, so each request pays out all that its notes are worth, and only the last has change.

use harbormint_protocol::{Account, Amount, Inputs, Note, Payout, limits::INPUTS_MAX};

use crate::{
    Error, Kind, Operation, Wallet, change::surplus, plan::restock, store::State, wallet::worth,
};

impl Wallet {
    /// Writes the redemption down, and sets its notes aside. Without the largest they fall short of it.
    pub(crate) fn begin_parts(
        &self,
        account: Account,
        amount: Amount,
        notes: &[Note],
    ) -> Result<Operation, Error> {
        self.begin(Kind::Redeem(account), amount, |operation| {
            for note in notes {
                self.store.move_note(note.serial, State::Pending, operation.number)?;
            }
            self.draft_part(operation, account)
        })
    }

    /// Drafts the next part, from the smallest notes that are left.
    pub(crate) fn draft_part(
        &self,
        operation: &mut Operation,
        account: Account,
    ) -> Result<(), Error> {
        let mut notes = self.store.notes_of(operation.number, State::Pending)?;
        notes.sort_by_key(|note| note.denomination);
        notes.truncate(INPUTS_MAX);
        let amount = worth(&notes)?.min(operation.amount.try_sub(operation.paid_out())?);
        let (inputs, payout) = (Inputs::Notes(notes), Some(Payout { account, amount }));
        let (fee, kept) = (self.fee(), self.store.notes(State::Held)?);
        let change = restock(surplus(&inputs, payout, fee)?, &kept, fee);
        self.draft(operation, inputs, change, payout)
    }
}
