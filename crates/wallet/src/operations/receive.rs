//! Taking in a token that is not locked, also one of the wallet's own.

use std::collections::BTreeSet;

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Note, PaymentRequest, Token};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Error, Kind, Network, Operation, Progress, Status, Wallet, Written,
    operations::keyed::Purpose, store::State, wallet::worth,
};

impl Wallet {
    /// Verifies a token and reissues its notes. If only some are spent, it keeps the others.
    pub async fn receive(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &Token,
    ) -> Result<Progress, Error> {
        network.learn_keysets(&token.plain_notes()).await;
        let written = self.receive_offline(token)?;
        Ok(self.run(network, written).await)
    }

    /// Verifies a token and keeps it, to be reissued by [`Self::resume`].
    ///
    /// Until then the payer can still spend its notes, and may have done so already. A token that the
    /// wallet has taken before gives [`Error::Repeated`], which has the first operation.
    pub fn receive_offline(&mut self, token: &Token) -> Result<Written, Error> {
        self.begin_receive(token, None, None)
    }

    /// Takes a token of either kind. It counts for the request that it was made for, which
    /// [`Self::request_of`] then gives. Only one that names no request counts for the one that is `shown`.
    ///
    /// With no network, to write it down is all that is asked, and counts as done.
    pub async fn take_token(
        &mut self,
        network: Option<&Network<impl Mint, impl Accounts + Reserve>>,
        token: &AnyToken,
        shown: Option<&PaymentRequest>,
    ) -> Result<Progress, Error> {
        if let Some(network) = network {
            network.learn_keysets(&token.plain_notes()).await;
        }
        let written = match token {
            AnyToken::Open(token) => self.begin_receive(token, shown, None)?,
            AnyToken::Locked(token) => self.begin_accept(token, network.is_some(), shown)?,
        };
        Ok(match network {
            Some(network) => self.run(network, written).await,
            None => written.saved().map_or_else(|doubt| *doubt, Progress::Done),
        })
    }

    fn begin_receive(
        &self,
        token: &Token,
        shown: Option<&PaymentRequest>,
        quote: Option<Amount>,
    ) -> Result<Written, Error> {
        let amount = self.verify(token)?;
        self.check_outlasts_fees(amount, 1)?;
        self.refuse_repeat(&token.plain_notes())?;
        let fee = quote.map_or_else(|| self.quote_receive(&AnyToken::Open(token.clone())), Ok)?;
        let claim = self.claim_for(token)?;
        let request = match claim.map(|claim| claim.root.salt) {
            Some(salt) => (shown.filter(|it| it.terms().payee.salt == salt).cloned())
                .or(self.store.own_request(salt)?),
            None => shown.filter(|_| token.root.is_none()).cloned(),
        };
        self.begin(Kind::Receive, amount, |operation| {
            self.store.add_quote(operation.number, fee)?;
            self.record(
                operation.number,
                request.as_ref().map_or(Purpose::None, Purpose::Request),
            )?;
            claim.iter().try_for_each(|claim| self.store.save_claim(operation.number, claim))?;
            let mut holders = BTreeSet::new();
            for owned in &token.notes {
                holders.extend(self.store.holder(owned.note.serial)?.map(|it| it.number));
                // A payee has the key of a note that we sent, and can have its serial signed again.
                if self.store.is_known_unless(&owned.note, State::Sent)? {
                    return Err(Error::SeenBefore);
                }
                self.store.add_note(owned, State::Received, operation.number)?;
                self.store.move_note(owned.note.serial, State::Received, operation.number)?;
            }
            self.close_payments(holders, Status::Returning(operation.number))
        })
    }

    /// Reissues the notes of an unclaimed payment, so that its token is worth nothing.
    ///
    /// If the payee has been quicker, it ends in [`Failure::Spent`](crate::Failure::Spent).
    /// If that was a shop with a cheque, [`Self::proof`] then has the proof.
    /// A second call then stops waiting for a shop's receipt, with [`Error::ShopGivenUp`].
    pub async fn take_back(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
    ) -> Result<Progress, Error> {
        self.take_back_for(network, number, None).await
    }

    /// The same with a `quote` in place of [`Self::quote_receive`].
    pub(crate) async fn take_back_for(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
        quote: Option<Amount>,
    ) -> Result<Progress, Error> {
        if self.store.locked_token(number)?.is_some() {
            return Err(Error::OtherPayee);
        }
        let token = self.kept_token(number)?;
        if self.came_too_late(number)? {
            self.prove_cheque(network, number).await?;
            self.stop_asking_shop(number)?;
            return Err(Error::ShopGivenUp(number));
        }
        network.learn_keysets(&token.plain_notes()).await;
        let back = self.run(network, self.begin_receive(&token, None, quote)?).await;
        // The payment stays undelivered, so its next delivery asks again.
        let _ = self.prove_cheque(network, number).await;
        // Another device may have been quicker. If the mint is silent now, a repeat of the key asks again.
        let _ = self.recall_returns(network, Vec::from_iter(self.operation(number)?), &[]).await;
        Ok(back)
    }

    /// Whether the wallet knows the serial of any of these notes.
    pub(crate) fn has_had(&self, notes: &[Note]) -> Result<bool, Error> {
        notes.iter().try_fold(false, |any, note| Ok(any || self.store.is_known(note.serial)?))
    }

    /// Refuses `notes` if they are all of a token that one earlier operation took in.
    pub(crate) fn refuse_repeat(&self, notes: &[Note]) -> Result<(), Error> {
        let mut first: Option<Operation> = None;
        for note in notes {
            match self.store.holder(note.serial)? {
                Some(holder) if first.as_ref().is_none_or(|op| op.number == holder.number) => {
                    first = Some(holder);
                }
                _ => return Ok(()),
            }
        }
        let amount = worth(notes)?;
        let first = first
            .filter(|op| matches!(op.kind, Kind::Receive | Kind::Accept) && op.amount == amount);
        first.map_or(Ok(()), |first| Err(Error::Repeated(first.into())))
    }
}
