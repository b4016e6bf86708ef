//! Taking many tokens in one request, each whole or not at all, as a shop does with what it has cashed.
//!
//! A token is *taken* if it is on file under an operation that has ended. One that cannot be taken
//! leaves the file in the same write that learns so, and the others go on in a new request.

use std::collections::BTreeSet;

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Digest, Inputs, Note, Rejection, limits::INPUTS_MAX};
use harbormint_reserve::{Accounts, Reserve};
use rayon::prelude::*;

use crate::{
    AnyToken, Error, GenuineToken, Kind, Network, Operation, Wallet, limits::AMOUNT_MAX,
    store::State, wallet::check_amount,
};

/// A token, and what it is to pay.
#[derive(Clone, Debug)]
pub struct Offer {
    /// Stands for this token and that purpose together. The same token under another key is refused.
    pub key: Digest,
    /// Of at most [`INPUTS_MAX`] notes.
    pub token: GenuineToken,
}

/// The notes that a [cashed](Wallet::cash) payment has given. Any copy of the shop has them too.
#[derive(Clone)]
pub struct Takings {
    pub(crate) key: Digest,
    pub(crate) token: AnyToken,
    /// What the shop has paid the mint for them.
    pub(crate) fee: Amount,
}

impl Wallet {
    /// Reissues tokens in as few requests as hold them. Calls may run at the same time.
    ///
    /// For each offer it returns the operation that has taken all of the token. `None` means that
    /// none of it was taken: a note is spent, the wallet has had one before, or the mint is overdrawn.
    ///
    /// Unlike other calls, this one **may have begun when it fails**. Repeat it until it succeeds, also
    /// after a crash. An offer that was taken gives the same answer for ever, in any company.
    pub async fn receive_many(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        offers: &[Offer],
    ) -> Result<Vec<Option<u64>>, Error> {
        offers.iter().try_for_each(|offer| self.check_offer(&offer.token))?;
        let takings = |Offer { key, token }: &Offer| Takings {
            key: *key,
            token: AnyToken::Open(token.token().clone()),
            fee: Amount::ZERO,
        };
        self.sweep(network, &Vec::from_iter(offers.iter().map(takings))).await
    }

    /// [`Self::receive_many`], which makes `takings` this device's alone, and part of its backup.
    ///
    /// The payment stands even with `None`: another device of these words has swept it.
    pub async fn sweep(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        takings: &[Takings],
    ) -> Result<Vec<Option<u64>>, Error> {
        let takers = || -> Result<Vec<_>, Error> {
            takings.iter().map(|it| Ok(self.store.taker(it.key)?)).collect()
        };
        let notes: Vec<_> = takings.par_iter().map(|it| it.token.plain_notes()).collect();
        self.begin_several(|| self.file(takings, notes))?;
        let network = &network.for_bulk();
        let numbers = BTreeSet::from_iter(takers()?.into_iter().flatten());
        self.finish_in_turn(network, numbers).await?;
        takers()
    }

    /// Whether the operation with this number has taken in what [`Self::sweep`] was given.
    pub fn is_sweep(&self, number: u64) -> Result<bool, Error> {
        Ok(!self.store.whole_tokens(number)?.is_empty())
    }

    /// Finishes the sweeps that a crash has left pending, and the reissue of the balance after an
    /// accepted loss. Unlike [`Self::resume`], it may run beside other calls.
    pub async fn resume_incoming(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let mut pending = self.pending()?;
        pending.retain(|it| {
            matches!(it.kind, Kind::Receive | Kind::Restore(_)) && it.kind != Kind::SEARCHING
        });
        let numbers = pending.iter().map(|it| it.number).collect();
        self.finish_in_turn(&network.for_bulk(), numbers).await.map(drop)
    }

    /// Finishes what is pending and has no call of its own to carry it on, such as a deposit that a command
    /// has left, or a payment whose caller has forgotten it. It may run beside other calls.
    pub async fn resume_others(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        for Operation { number, kind, .. } in self.pending()? {
            if !matches!(kind, Kind::Receive | Kind::Restore(_) | Kind::Change) {
                // `pay_once` may be at work on it, and holds the turn until it has ended.
                let _turn = self.spending.lock().await;
                let operation = self.operation(number)?.ok_or(Error::NoToken(number))?;
                self.finish(network, operation).await?;
            }
        }
        Ok(())
    }

    /// Lets go of the tokens of `operation` that have a note which is `doomed`, if they go whole.
    pub(crate) fn refuse_whole_tokens(
        &self,
        operation: &mut Operation,
        doomed: &[Note],
    ) -> Result<(), Error> {
        for (key, serials) in self.store.whole_tokens(operation.number)? {
            if doomed.iter().any(|note| serials.contains(&note.serial)) {
                self.store.remove_whole_token(key)?;
                // Its other notes are the payer's again, and may come in another token.
                for serial in serials {
                    if let Some(note) = self.store.remove_note(serial, State::Received)? {
                        operation.lost = operation.lost.try_add(note.denomination.amount())?;
                    }
                }
            }
        }
        Ok(())
    }

    fn check_offer(&self, token: &GenuineToken) -> Result<(), Error> {
        if token.token().federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        if token.token().notes.len() > INPUTS_MAX {
            return Err(Rejection::Malformed.into());
        }
        check_amount(token.amount())
    }

    /// Writes down the tokens that are new, in operations of one request each.
    fn file(&self, takings: &[Takings], notes: Vec<Vec<Note>>) -> Result<(), Error> {
        let mut filled: Vec<(Operation, Vec<Note>)> = Vec::new();
        for (Takings { key, token, fee }, notes) in takings.iter().zip(notes) {
            let serials: Vec<_> = notes.iter().map(|note| note.serial).collect();
            let mut is_known = self.store.taker(*key)?.is_some();
            for &serial in &serials {
                is_known = is_known || self.store.is_known(serial)?;
            }
            if is_known {
                continue;
            }
            let has_room = |(operation, inputs): &(Operation, Vec<Note>)| {
                inputs.len() + notes.len() <= INPUTS_MAX && operation.amount <= AMOUNT_MAX
            };
            if !filled.last().is_some_and(has_room) {
                filled.push((self.store.add_operation(Kind::Receive, Amount::ZERO)?, Vec::new()));
            }
            let (operation, inputs) = filled.last_mut().expect("there is one with room");
            operation.amount = operation.amount.try_add(token.amount()?)?.try_add(*fee)?;
            operation.fee = operation.fee.try_add(*fee)?;
            let number = operation.number;
            self.store.add_whole_token(*key, number, &serials)?;
            match token {
                AnyToken::Open(token) => (token.notes.iter())
                    .try_for_each(|owned| self.store.add_note(owned, State::Received, number))?,
                AnyToken::Locked(token) => {
                    for (note, locked) in notes.iter().zip(&token.notes) {
                        let lock = (token.payee, locked.lock);
                        self.store.add_locked_note(note, &lock, State::Received, number)?;
                    }
                }
            }
            inputs.extend(notes);
        }
        filled.into_iter().try_for_each(|(mut operation, inputs)| {
            self.commit(&mut operation, |op| match self.store.count(|it| it.are_scarce())? {
                // Its first step asks whether the notes are spent.
                true => Ok(()),
                false => self.exchange(op, Inputs::Notes(inputs)),
            })
        })
    }
}
