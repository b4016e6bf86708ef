//! A redemption of more notes than one request holds, at a mint with a fee or a closed keyset.
//!
//! Merging them first would cost money that the member means to redeem, or be refused. Handing notes in is
//! free, so each request pays out all that its notes are worth, and only the last has change.
//!
//! A later part follows from the part before and from nothing else, so that every copy of the files
//! comes to the same requests, and finds those paid that another has made.

use std::array;

use harbormint_protocol::{
    Account, Amount, Inputs, Note, Payout, RequestId, Salt, limits::INPUTS_MAX,
};

use crate::{
    Error, Kind, Operation, Wallet,
    change::{fewest, surplus},
    store::State,
    wallet::worth,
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
            self.draft_first_part(operation, account)
        })
    }

    /// Also keeps the counters of the later parts from other requests, which could be linked by them.
    pub(crate) fn draft_first_part(
        &self,
        operation: &mut Operation,
        account: Account,
    ) -> Result<(), Error> {
        let notes = self.store.notes_of(operation.number, State::Pending)?;
        let counter = self.store.count(|counters| {
            let first = counters.take_own();
            (1..notes.len().div_ceil(INPUTS_MAX)).fold(first, |last, _| counters.take_after(last));
            first
        })?;
        self.draft_part(operation, account, (counter, Salt(rand::random())))
    }

    /// Drafts the part that follows the accepted one with this counter and id.
    pub(crate) fn draft_part_after(
        &self,
        operation: &mut Operation,
        account: Account,
        counter: u64,
        RequestId(id): RequestId,
    ) -> Result<(), Error> {
        let counter = self.store.count(|counters| counters.take_after(counter))?;
        self.draft_part(operation, account, (counter, Salt(array::from_fn(|at| id[at]))))
    }

    /// Drafts a part from the smallest notes that are left.
    fn draft_part(
        &self,
        operation: &mut Operation,
        account: Account,
        counter_and_salt: (u64, Salt),
    ) -> Result<(), Error> {
        let mut notes = self.store.notes_of(operation.number, State::Pending)?;
        notes.sort_by_key(|note| note.denomination);
        notes.truncate(INPUTS_MAX);
        let amount = worth(&notes)?.min(operation.amount.try_sub(operation.paid_out())?);
        let (inputs, payout) = (Inputs::Notes(notes), Some(Payout { account, amount }));
        let change = fewest(surplus(&inputs, payout, self.fee())?, self.fee());
        self.draft_as(operation, counter_and_salt, inputs, change, payout)
    }
}
