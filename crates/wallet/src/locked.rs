//! Payments that are final without a network: notes that only the payee can spend.
//!
//! The mathematics is in `protocol`. What is left is memory. A payer can show one token many times,
//! so an address is paid only at the device that knows all that it has accepted.

use harbormint_client::Mint;
use harbormint_crypto::bls::EncodedPoint;
use harbormint_protocol::{
    Amount, LockedSecret, LockedToken, Payee, Salt, Terms, limits::INPUTS_MAX,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Operation, Status, Wallet,
    change::price,
    finish::foreign,
    store::State,
    wallet::{check_amount, worth},
};

impl Wallet {
    /// The address to which payers lock notes. It is this device's: a restore changes it, and a copy
    /// of the files gets another.
    pub fn payee(&self) -> Result<Payee, Error> {
        if !self.store.is_anchored()? {
            self.store.transact(|| self.draw_address())?;
        }
        Ok(self.keys.payee(self.store.salt()?))
    }

    pub(crate) fn draw_address(&self) -> Result<(), Error> {
        self.store.set_salt(Salt(rand::random()))?;
        self.store.anchor_anew()
    }

    /// Makes a token for exactly `amount` that only `payee` can spend. It cannot be taken back.
    pub async fn lock(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        payee: Payee,
    ) -> Result<(Operation, LockedToken), Error> {
        if payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        self.check_outlasts_fees(amount, 1)?;
        check_amount(amount)?;
        // Change in the same request could not be restored without the payee's address.
        let cost = price(amount, self.fee())?;
        if worth(&self.spendable(amount)?)? < cost {
            return Err(Error::NoneLeftForFee(cost.try_sub(amount)?));
        }
        let exact = self.gather(network, cost, INPUTS_MAX).await?;
        let wanted = |_| Ok(amount.denominations().collect());
        let operation = self.spend(Kind::Lock(payee), amount, &exact, wanted, None)?;
        let operation = self.succeed(network, operation).await?;
        let number = operation.number;
        let token = self.locked_token(number).map_err(|error| error.delaying(number))?;
        Ok((operation, token))
    }

    /// The token of a locked payment, again.
    pub fn locked_token(&self, number: u64) -> Result<LockedToken, Error> {
        self.store.locked_token(number)?.ok_or(Error::NoToken(number))
    }

    /// What a locked token is worth, if its notes are genuine. It may be locked to anyone.
    pub fn verify_locked(&self, token: &LockedToken) -> Result<Amount, Error> {
        self.verify_notes(token.payee.federation, &token.plain_notes())
    }

    /// Takes a token that is locked to this device and new to it. The payment is then final.
    ///
    /// [`Self::resume`] reissues the notes, which makes them spendable.
    pub fn accept_offline(&mut self, token: &LockedToken) -> Result<Operation, Error> {
        self.check_payee(&token.payee)?;
        self.refuse_repeat(&token.plain_notes())?;
        // The device that had the address may have given goods for this token already.
        if token.payee != self.payee()? {
            return Err(Error::OtherAddress);
        }
        self.take_locked(token, Kind::Accept)
    }

    /// [`Self::accept_offline`], and reissues the notes at once.
    pub async fn accept(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &LockedToken,
    ) -> Result<Operation, Error> {
        let operation = self.accept_offline(token)?;
        self.succeed(network, operation).await
    }

    /// Reissues a token that is locked to any address of these words, such as a lost device's.
    ///
    /// This saves money that is the member's already. It must not be taken for a new payment.
    pub async fn recover(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &LockedToken,
    ) -> Result<Operation, Error> {
        self.check_payee(&token.payee)?;
        self.refuse_repeat(&token.plain_notes())?;
        let operation = self.take_locked(token, Kind::Receive)?;
        self.succeed(network, operation).await
    }

    /// The payees of the locked payments that are not seen claimed. Restoring a token takes its payee.
    pub fn open_payees(&self) -> Result<Vec<Payee>, Error> {
        let open = self.pending()?.into_iter().chain(self.store.operations(Status::Unclaimed)?);
        let payee =
            |op: Operation| if let Kind::Lock(payee) = op.kind { Some(payee) } else { None };
        Ok(open.filter_map(payee).collect())
    }

    /// The locked payments that the wallet has not seen claimed.
    pub(crate) fn unclaimed_locks(&self) -> Result<Vec<(Operation, LockedToken)>, Error> {
        let mut locks = Vec::new();
        for operation in self.store.operations(Status::Unclaimed)? {
            locks.extend(self.store.locked_token(operation.number)?.map(|t| (operation, t)));
        }
        Ok(locks)
    }

    fn check_payee(&self, payee: &Payee) -> Result<(), Error> {
        if payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        (*payee == self.keys.payee(payee.salt)).then_some(()).ok_or(Error::OtherPayee)
    }

    fn take_locked(&self, token: &LockedToken, kind: Kind) -> Result<Operation, Error> {
        let amount = self.verify_locked(token)?;
        self.check_outlasts_fees(amount, 1)?;
        let state = State::incoming(kind);
        let is_for_this_device = token.payee == self.payee()?;
        let operation = self.begin(kind, amount, |operation| {
            for locked in &token.notes {
                // By serial alone: signatures have other forms, and tokens can be regrouped.
                let note = token.payee.note(locked);
                if self.store.is_known(note.serial)? {
                    return Err(Error::SeenBefore);
                }
                let lock = (token.payee, locked.lock);
                self.store.add_locked_note(&note, &lock, state, operation.number)?;
            }
            if is_for_this_device {
                self.store.anchor_anew()?;
            }
            // A member may pay itself, and the money must not count twice.
            for (mut payment, _) in self.unclaimed_locks()?.into_iter().filter(|(_, t)| t == token)
            {
                self.end(&mut payment, Status::Done)?;
            }
            Ok(())
        })?;
        self.store.remove_old_anchors();
        Ok(operation)
    }
}

/// The token that the mint's verified `signatures` on `terms` make.
pub(crate) fn unblind(
    payee: Payee,
    secrets: &[LockedSecret],
    terms: &Terms,
    signatures: &[EncodedPoint],
) -> Result<LockedToken, Error> {
    if !secrets.iter().map(LockedSecret::output).eq(terms.outputs.iter().copied()) {
        return Err(foreign());
    }
    let notes = secrets.iter().zip(signatures).map(|(secret, signature)| secret.unblind(signature));
    Ok(LockedToken { payee, notes: notes.collect::<Option<_>>().ok_or_else(foreign)? })
}
