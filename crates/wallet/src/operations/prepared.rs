//! The change that was made for a payment which was then cut off. Its fee counts towards the next try.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Note, NoteFee, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Pointer, Status, Wallet,
    operations::pointers::pointers_of,
    plan::{change::select, makes_short_token},
    store::State,
};

impl Wallet {
    /// Notes for exactly `amount`, from a change that is the last operation.
    ///
    /// Where notes cost a fee the wallet makes change only for a payment, so that one has yet to be used.
    pub(crate) fn prepared_notes(&self, amount: Amount) -> Result<Option<Vec<Note>>, Error> {
        if self.fee() == NoteFee::default() || self.may_pay().is_err() {
            return Ok(None);
        }
        let last = self.operation(self.last_number()?)?;
        let Some(change) = last.filter(|it| it.kind == Kind::Change && it.status == Status::Done)
        else {
            return Ok(None);
        };
        let notes = self.store.notes_of(change.number, State::Held)?;
        let is_short =
            makes_short_token(&Vec::from_iter(notes.iter().map(|it| it.denomination)), amount);
        let exact = select(notes, amount);
        Ok((is_short && exact.missing == Amount::ZERO).then_some(exact.taken))
    }

    /// The same if the ledger has this `pointer` under the wallet's last tag, or else if they are unspent.
    pub(crate) async fn take_prepared(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        pointer: Option<Pointer>,
    ) -> Result<Option<Vec<Note>>, Error> {
        let Some(notes) = self.prepared_notes(amount)? else { return Ok(None) };
        if pointer.is_none() {
            return self.check_unspent(network, &notes).await.map(|()| Some(notes));
        }
        let recorded =
            self.store.transact(|| Ok::<_, Error>(self.store.count(|it| it.recorded)?))?;
        let tag = Tag::of(&self.keys.tag(recorded.saturating_sub(1)));
        let record = network.find(&[tag], None).await?.pop().flatten();
        let accepted = Vec::from_iter(record.map(|it| (tag, it.acceptance.position)));
        Ok((pointers_of(network, &self.keys, accepted).await? == [pointer]).then_some(notes))
    }
}
