//! A program that is killed may have paid without showing it. Its member then runs it again, and
//! with no key that looks like a second payment. So the wallet remembers what it has not shown.

use harbormint_protocol::Amount;

use crate::{Destination, Error, Kind, Operation, Recipient, Status, Wallet};

impl Wallet {
    /// Fails if a payment of `amount` to this recipient stands, and was never [shown](Self::note_shown).
    ///
    /// Otherwise, the next such payment counts as not shown from the write that begins it.
    pub fn refuse_unshown(&mut self, to: Recipient, amount: Amount) -> Result<(), Error> {
        self.to_show = Some((to, amount));
        match self.unshown()?.filter(may_be_missed) {
            Some(first) => Err(Error::Unshown(first.into())),
            None => Ok(()),
        }
    }

    /// The last payment that is like the one given to [`Self::refuse_unshown`], and was never shown.
    pub fn unshown(&self) -> Result<Option<Operation>, Error> {
        if self.to_show.is_none() {
            return Ok(None);
        }
        Ok(self.store.unshown()?.into_iter().rfind(|it| self.is_to_show(it)))
    }

    /// Records that the member has had the token of this operation, or its result if it has none.
    pub fn note_shown(&self, number: u64) -> Result<(), Error> {
        Ok(self.store.remove_unshown(number)?)
    }

    pub(crate) fn is_to_show(&self, operation: &Operation) -> bool {
        let Some((to, amount)) = self.to_show else { return false };
        let paid = match operation.kind {
            Kind::Send => Recipient::Bearer,
            Kind::Lock(payee) => Recipient::Payee(payee),
            Kind::Redeem(to, _) => Recipient::Reserve(to),
            Kind::Transfer(signed) => Recipient::Reserve(Destination::Account(signed.transfer.to)),
            _ => return false,
        };
        (paid, operation.amount) == (to, amount)
    }
}

/// A token that has been spent was shown, and one that is coming back pays nobody.
fn may_be_missed(payment: &Operation) -> bool {
    match payment.kind {
        Kind::Send | Kind::Lock(_) => matches!(payment.status, Status::Pending | Status::Unclaimed),
        Kind::Transfer(_) => payment.failure().is_none(),
        _ => payment.stands(),
    }
}
