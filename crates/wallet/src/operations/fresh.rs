//! Making a token with a network: from notes that no copy of the wallet's files can have spent.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Note, NoteFee, PaymentRequest, Token};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Failure, Network, Operation, Pointer, Wallet, Written,
    operations::{gather::Fit, keyed::Purpose},
    plan::{change::select, makes_short_token, play, renew, sweep},
    store::State,
    wallet::worth,
};

impl Wallet {
    /// [`Self::send`], with notes that are reissued first. After an error it has paid nobody.
    ///
    /// If the fees or a closed keyset forbid that, it asks the mint whether the notes are spent.
    pub async fn send_fresh(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<Written<(Operation, Token)>, Error> {
        let notes = self.fresh_notes(network, amount, None).await?;
        self.put_in_token(&notes, Purpose::None)
    }

    /// What [`Self::send_fresh`] would pay the mint, or a payment of this shop's `request`.
    pub fn quote_fresh(
        &self,
        amount: Amount,
        request: Option<&PaymentRequest>,
    ) -> Result<Amount, Error> {
        if self.prepared_notes(amount)?.is_some() {
            return Ok(Amount::ZERO);
        }
        match self.rehearse_renewal(amount)? {
            Some(fees) => Ok(fees),
            None => self.rehearse(amount, Fit::of_token(request)),
        }
    }

    pub(crate) async fn fresh_notes(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        request: Option<&PaymentRequest>,
    ) -> Result<Vec<Note>, Error> {
        self.get_ready_to_pay(network).await?;
        self.check_outlasts_fees(amount, 1)?;
        if let Some(fresh) = self.renewed_notes(network, amount, None).await? {
            return Ok(fresh);
        }
        let taken = self.gather(network, amount, Fit::of_token(request)).await?;
        self.check_unspent(network, &taken).await.map(|()| taken)
    }

    /// Fails if a copy has spent any of these held `notes`, and writes those off.
    pub(crate) async fn check_unspent(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        notes: &[Note],
    ) -> Result<(), Error> {
        let spent = network.for_questions().spent_of(notes.iter().map(|it| it.serial)).await?;
        let gone: Vec<_> = notes.iter().filter(|it| spent.contains(&it.serial)).copied().collect();
        if gone.is_empty() {
            return Ok(());
        }
        self.store.transact(|| self.write_off(&gone))?;
        Err(Error::Preparing(Failure::Spent { lost: worth(&gone)?, kept: Amount::ZERO }))
    }

    /// New notes for exactly `amount`, from a change with this `pointer`, unless fees or a closed keyset forbid it.
    pub(crate) async fn renewed_notes(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        pointer: Option<Pointer>,
    ) -> Result<Option<Vec<Note>>, Error> {
        if let Some(prepared) = self.take_prepared(network, amount, pointer).await? {
            return Ok(Some(prepared));
        }
        // The stock for a large token brings more notes than its request hands in.
        if self.fee() == NoteFee::default()
            && self.rehearse_renewal(amount)?.is_some()
            && let Some(plan) = sweep(self.spendable(amount)?)?
        {
            match self.prepare(network, plan, None).await {
                Err(Error::Preparing(Failure::Closed(_))) => {}
                swept => _ = swept?,
            }
        }
        while self.rehearse_reissue(amount)?.is_some()
            && let Some(plan) = renew(self.spendable(amount)?, amount, self.fee())?
        {
            let is_last = makes_short_token(&plan.outputs, amount);
            let change = match self.prepare(network, plan, pointer).await {
                Err(Error::Preparing(Failure::Closed(_))) => break,
                made => made?,
            };
            let fresh = select(self.store.notes_of(change, State::Held)?, amount);
            if is_last && fresh.missing == Amount::ZERO {
                return Ok(Some(fresh.taken));
            }
        }
        Ok(None)
    }

    /// The fees for reissuing a token's notes, if the wallet can have that done.
    pub(crate) fn rehearse_renewal(&self, amount: Amount) -> Result<Option<Amount>, Error> {
        self.check_outlasts_fees(amount, 1)?;
        self.rehearse_reissue(amount)
    }

    /// The same for notes that may be worth less than a fee, as those of a redemption.
    pub(crate) fn rehearse_reissue(&self, amount: Amount) -> Result<Option<Amount>, Error> {
        let mut held = self.spendable(amount)?;
        let (total, is_closed) = (worth(&held)?, self.has_met_closed_keyset()?);
        while !is_closed && let Some(plan) = renew(held.clone(), amount, self.fee())? {
            play(&mut held, &plan);
            if makes_short_token(&plan.outputs, amount) {
                return Ok(Some(total.try_sub(worth(&held)?)?));
            }
        }
        Ok(None)
    }
}
