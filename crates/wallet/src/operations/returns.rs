//! Telling every device on these words that a token with a key was taken back.
//!
//! The mint does not say who has spent a note. So the request that takes such a token back has a second tag,
//! which follows from the words and the token. Any device can read that *return tag*, and names no note by it.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_client::Mint;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Inputs, Note, Salt, Serial, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Operation, Pointer, Status, Wallet,
    operations::{finish::foreign, pointers::pointers_of},
    store::State,
    wallet::worth,
};

impl Wallet {
    /// Signs for the return tag of a token with a key, if `notes` are all that is left of one.
    ///
    /// So that tag is taken only once all of the token is spent, and never refuses a request by itself.
    pub(crate) fn return_key_for(&self, notes: &[Note]) -> Result<Option<SigningKey>, Error> {
        let first = notes.first().map(|note| self.store.payment(note.serial)).transpose()?;
        let Some(payment) = first.flatten() else { return Ok(None) };
        let mut is_rest = worth(notes)?.try_add(payment.lost)? == payment.amount;
        for note in notes {
            is_rest &=
                self.store.payment(note.serial)?.is_some_and(|it| it.number == payment.number);
        }
        Ok(self.return_key(&payment).filter(|_| is_rest))
    }

    /// The inputs that take `notes` back, if they have a return tag. The memo says what they are worth.
    pub(crate) fn returning(&self, notes: &[Note], salt: Salt) -> Result<Option<Inputs>, Error> {
        let Some(key) = self.return_key_for(notes)? else { return Ok(None) };
        let tag = Tag::of(&key);
        let memo = self.keys.memo(salt, Some(Pointer::of_payment(worth(notes)?, tag)));
        Ok(Some(Inputs::WithSecondTag(notes.to_vec(), salt, memo, tag)))
    }

    /// [`Self::recall_returns`] for the tokens that have these `spent` notes, before those count as paid.
    pub(crate) async fn recall_returns_of(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        spent: &BTreeSet<Serial>,
    ) -> Result<Vec<Operation>, Error> {
        let (mut payments, mut theirs) = (BTreeMap::new(), Vec::new());
        for &serial in spent {
            if let Some(it) = self.store.payment(serial)?.filter(Operation::may_be_returned) {
                payments.insert(it.number, it);
                theirs.push(serial);
            }
        }
        self.recall_returns(network, Vec::from_iter(payments.into_values()), &theirs).await
    }

    /// Ends those of `payments` whose tokens another device has taken back, and returns them.
    ///
    /// It believes only guardians that have seen these notes `spent`, which the wallet has just asked about.
    pub(crate) async fn recall_returns(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        mut payments: Vec<Operation>,
        spent: &[Serial],
    ) -> Result<Vec<Operation>, Error> {
        payments.retain(Operation::may_be_returned);
        if payments.is_empty() {
            return Ok(payments);
        }
        let keys = payments.iter().filter_map(|payment| self.return_key(payment));
        let tags = Vec::from_iter(keys.map(|key| Tag::of(&key)));
        let records = network.find(&tags, network.spent_by(spent).await?).await?;
        let (numbers, accepted): (Vec<_>, Vec<_>) = (payments.iter().zip(tags).zip(records))
            .filter_map(|((it, tag), record)| Some((it.number, (tag, record?.acceptance.position))))
            .unzip();
        let memos = pointers_of(network, &self.keys, accepted).await?;
        let mut returned = Vec::new();
        for (number, memo) in numbers.into_iter().zip(memos) {
            let back = memo.and_then(Pointer::payment_amount).ok_or_else(foreign)?;
            // This very device may have begun to take it back while it waited for the answer.
            let payment = self.store.operation(number)?.filter(Operation::may_be_returned);
            let Some(mut payment) = payment else { continue };
            self.commit(&mut payment, |payment| {
                let notes = self.store.notes_of(number, State::Sent)?;
                notes.iter().try_for_each(|note| self.store.set_payment(note.serial, None))?;
                payment.lost = payment.amount.try_sub(back)?;
                payment.status = Status::ReturnedElsewhere;
                self.forget(&notes)
            })?;
            returned.push(payment);
        }
        Ok(returned)
    }

    /// Only a token with a key has a request of its own.
    fn return_key(&self, payment: &Operation) -> Option<SigningKey> {
        Some(self.keys.return_tag(payment.receipts.first()?.fact.id))
    }
}

impl Operation {
    /// Whether it is a token with a key that may have gone back to another device.
    fn may_be_returned(&self) -> bool {
        self.kind == Kind::Send
            && !self.receipts.is_empty()
            && matches!(self.status, Status::Unclaimed | Status::Spent | Status::Overtaken)
    }
}
