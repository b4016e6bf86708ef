//! Payments that can be taken without a network: notes that only the payee can spend.
//!
//! The mathematics is in `protocol`. What is left is memory. A payer can show one token many times,
//! so an address is paid only at the device that knows all that it has accepted.

use std::collections::BTreeSet;

use harbormint_client::Mint;
use harbormint_crypto::bls::EncodedPoint;
use harbormint_protocol::{
    Amount, LockedSecret, LockedToken, Payee, PaymentRequest, Salt, Terms, encode,
};
use harbormint_reserve::{Accounts, Reserve};
use rayon::prelude::*;

use crate::{
    AnyToken, Error, Kind, Network, Operation, Progress, Status, Wallet, Written,
    genuine::verify_notes,
    limits::BACKUP_PAYEES_MAX,
    operations::{check::telltale, draft::Wanted, finish::foreign, gather::Fit, keyed::Purpose},
    plan::change::price,
    store::State,
    wallet::check_amount,
};

impl Wallet {
    /// The address to which payers lock notes. It is this device's: a restore changes it, and a copy
    /// of the files gets another.
    pub fn payee(&self) -> Result<Payee, Error> {
        self.part_from_original()?;
        Ok(self.keys.payee(self.store.salt()?))
    }

    pub(crate) fn draw_address(&self) -> Result<(), Error> {
        self.store.set_salt(Salt(self.store.host.random()))?;
        self.store.forget_own_requests()?;
        self.store.forget_retired_salts()?;
        self.store.anchor_anew()
    }

    /// Draws an address, and keeps the present one and the requests for tokens that are reissued at
    /// once. An exact copy of these files may have accepted such a token, and only the mint can tell.
    pub(crate) fn retire_address(&self) -> Result<(), Error> {
        self.store.retire_salts()?;
        Ok(self.store.set_salt(Salt(self.store.host.random()))?)
    }

    /// Makes a token for exactly `amount` that only `payee` can spend. It cannot be taken back.
    ///
    /// Once it is done, [`Self::locked_token`] gives the token.
    pub async fn lock(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        payee: Payee,
    ) -> Result<Progress, Error> {
        if payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        self.get_ready_to_pay(network).await?;
        self.quote_lock(amount)?;
        let exact = self.gather(network, price(amount, self.fee())?, Fit::Request).await?;
        let wanted = Wanted::notes(amount.denominations().collect());
        let written = self.begin(Kind::Lock(payee), amount, |op| self.spend(op, &exact, wanted))?;
        Ok(self.run(network, written).await)
    }

    /// What [`Self::lock`] would pay the mint, with the change that it must make first.
    pub fn quote_lock(&self, amount: Amount) -> Result<Amount, Error> {
        let cost = self.cost_of_lock(amount)?;
        Ok(cost.try_sub(amount)?.try_add(self.rehearse(cost, Fit::Request)?)?)
    }

    /// What the notes must be worth that lock `amount`, if the wallet has that much.
    pub(crate) fn cost_of_lock(&self, amount: Amount) -> Result<Amount, Error> {
        self.check_outlasts_fees(amount, 1)?;
        check_amount(amount)?;
        let cost = price(amount, self.fee())?;
        if self.store.tally(State::Held)?.worth()? < cost {
            self.spendable(amount)?;
            return Err(Error::NoneLeftForFee(cost.try_sub(amount)?));
        }
        Ok(cost)
    }

    /// The token of a locked payment, again.
    pub fn locked_token(&self, number: u64) -> Result<LockedToken, Error> {
        self.store.locked_token(number)?.ok_or(Error::NoToken(number))
    }

    /// What a locked token is worth, if its notes are genuine. It may be locked to anyone.
    pub fn verify_locked(&self, token: &LockedToken) -> Result<Amount, Error> {
        verify_notes(&self.federation, token.payee.federation, &token.plain_notes())
    }

    /// Takes a token that is locked to this device and new to it. No other words can spend it.
    ///
    /// The payment is final once [`Self::resume`] has reissued the notes. Until then, an exact copy of
    /// these files may have taken the same token.
    pub fn accept_offline(&mut self, token: &LockedToken) -> Result<Written, Error> {
        self.begin_accept(token, false, None)
    }

    pub(crate) fn begin_accept(
        &self,
        token: &LockedToken,
        is_online: bool,
        shown: Option<&PaymentRequest>,
    ) -> Result<Written, Error> {
        self.check_payee(&token.payee)?;
        self.refuse_repeat(&token.plain_notes())?;
        // The device that had the address may have given goods for this token already.
        let (standing, request) = (self.payee()?, self.store.own_request(token.payee.salt)?);
        let is_ours = match self.store.is_retired_salt(token.payee.salt)? {
            true => is_online,
            false => token.payee == standing || request.is_some(),
        };
        if !is_ours {
            return Err(Error::OtherAddress);
        }
        self.take_locked(
            token,
            Kind::Accept,
            request.as_ref().or(shown.filter(|_| token.payee == standing)),
        )
    }

    /// [`Self::accept_offline`], and reissues the notes at once.
    pub async fn accept(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &LockedToken,
    ) -> Result<Progress, Error> {
        network.learn_keysets(&token.plain_notes()).await;
        let written = self.begin_accept(token, true, None)?;
        Ok(self.run(network, written).await)
    }

    /// Reissues a token that is locked to any address of these words, such as a lost device's.
    ///
    /// This saves money that is the member's already. It must not be taken for a new payment.
    pub async fn recover(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &LockedToken,
    ) -> Result<Progress, Error> {
        self.check_payee(&token.payee)?;
        self.refuse_repeat(&token.plain_notes())?;
        if let Some(restore) = self.restore_that_found(token)? {
            return Ok(self.carry(network, restore).await);
        }
        network.learn_keysets(&token.plain_notes()).await;
        let written = self.take_locked(token, Kind::Receive, None)?;
        Ok(self.run(network, written).await)
    }

    /// The payees of the locked payments that are not seen claimed.
    ///
    /// A restore needs them for the locks of releases that wrote no memo, which are the oldest.
    /// Those had no keys either, so a finished payment with a key is left out.
    pub fn open_payees(&self) -> Result<Vec<Payee>, Error> {
        let open = self.pending()?.into_iter().chain(self.store.unclaimed_locks_without_keys()?);
        let payee =
            |op: Operation| if let Kind::Lock(payee) = op.kind { Some(payee) } else { None };
        let mut seen = BTreeSet::new();
        let distinct = open.filter_map(payee).filter(|payee| seen.insert(encode(payee)));
        Ok(distinct.take(BACKUP_PAYEES_MAX).collect())
    }

    /// The payments of `amount` to `payee` that were made, or may yet be.
    pub(crate) fn locks_to(&self, payee: &Payee, amount: Amount) -> Result<Vec<Operation>, Error> {
        let mut locks = self.store.operations_with(payee)?;
        locks.retain(|op| {
            (op.kind, op.amount) == (Kind::Lock(*payee), amount) && op.failure().is_none()
        });
        Ok(locks)
    }

    /// Fails unless `payee` is an address of these words at this mint.
    pub fn check_payee(&self, payee: &Payee) -> Result<(), Error> {
        if payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        (*payee == self.keys.payee(payee.salt)).then_some(()).ok_or(Error::OtherPayee)
    }

    pub(crate) fn take_locked(
        &self,
        token: &LockedToken,
        kind: Kind,
        request: Option<&PaymentRequest>,
    ) -> Result<Written, Error> {
        let amount = self.verify_locked(token)?;
        self.check_outlasts_fees(amount, 1)?;
        let fee = self.quote_receive(&AnyToken::Locked(token.clone()))?;
        if self.restore_that_found(token)?.is_some() {
            return Err(Error::OtherAddress);
        }
        // By serial alone: signatures have other forms, and tokens can be regrouped.
        if self.has_had(&token.plain_notes())? {
            return Err(Error::SeenBefore);
        }
        self.begin(kind, amount, |operation| {
            self.store.add_quote(operation.number, fee)?;
            self.add_locked_notes(operation, token)?;
            self.record(operation.number, request.map_or(Purpose::None, Purpose::Request))
        })
    }

    /// Gives `operation` the notes of `token` to reissue.
    pub(crate) fn add_locked_notes(
        &self,
        operation: &Operation,
        token: &LockedToken,
    ) -> Result<(), Error> {
        for locked in &token.notes {
            let (lock, state) = ((token.payee, locked.lock), State::incoming(operation.kind));
            self.store.add_locked_note(
                &token.payee.note(locked),
                &lock,
                state,
                operation.number,
            )?;
        }
        self.pass_slot(token.payee.salt)?;
        // A member may pay itself, and the money must not count twice.
        let Some(serial) = telltale(token) else { return Ok(()) };
        for mut payment in self.store.unclaimed_with(serial)? {
            if self.store.locked_token(payment.number)?.as_ref() == Some(token) {
                self.end(&mut payment, Status::Done)?;
            }
        }
        Ok(())
    }
}

/// The token that the mint's verified `signatures` on `terms` make.
pub(crate) fn unblind(
    payee: Payee,
    secrets: &[LockedSecret],
    terms: &Terms,
    signatures: &[EncodedPoint],
) -> Result<LockedToken, Error> {
    if secrets.first().map(LockedSecret::output).as_ref() != terms.outputs.first() {
        return Err(foreign());
    }
    let notes =
        secrets.par_iter().zip(signatures).map(|(secret, signature)| secret.unblind(signature));
    Ok(LockedToken { payee, notes: notes.collect::<Option<_>>().ok_or_else(foreign)? })
}
