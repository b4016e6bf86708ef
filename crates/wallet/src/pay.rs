//! Paying a request, once. `docs/payments.md` has the rules.

use std::{collections::BTreeSet, time::Duration};

use harbormint_client::Mint;
use harbormint_protocol::{Amount, PaymentEvidence, PaymentProof, PaymentRequest, Token};
use harbormint_reserve::{Accounts, Reserve};
use harbormint_transport::{address::check_gateway_via, proxy::Proxy};

use crate::{
    Error, Network, Operation, Progress, Status, Wallet, Written,
    delivery::{self, ShopRefusal},
    gather::Fit,
    keyed::Purpose,
};

/// How a token's delivery to a shop has ended.
#[derive(Debug)]
pub enum Delivery {
    /// The shop has signed for it: see [`Wallet::proof`].
    Paid(Operation),
    /// The shop has refused it, and this operation takes it back. If it was spent, this is the payment.
    Refused(ShopRefusal, Progress),
}

impl Wallet {
    /// Fails unless the wallet may begin to pay `request`, and returns what the mint would take for
    /// that with a network.
    pub fn quote_pay(&self, request: &PaymentRequest, proxy: &Proxy) -> Result<Amount, Error> {
        self.check_payable(request, proxy)?;
        match request.terms().deliver_to {
            Some(_) => self.quote_fresh(request.terms().amount, Some(request)),
            None => self.quote_lock(request.terms().amount),
        }
    }

    /// Pays a request that has no `deliver_to`, with a token that is locked to it.
    ///
    /// Once it is done, [`Self::locked_token`] gives the token to show to the payee.
    pub async fn pay_in_person(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        request: &PaymentRequest,
    ) -> Result<Progress, Error> {
        self.check_payable(request, &Proxy::default())?;
        self.finish_takeover(network).await?;
        self.check_payable(request, &Proxy::default())?;
        let terms = request.terms();
        self.lock_for(network, terms.amount, terms.payee, Purpose::Request(request)).await
    }

    /// Pays a request with a token of the notes at hand, which is not locked.
    ///
    /// If the request has a `deliver_to`, [`Self::deliver`] takes the token there.
    pub fn pay_by_token(
        &mut self,
        request: &PaymentRequest,
        proxy: &Proxy,
    ) -> Result<Written<(Operation, Token)>, Error> {
        self.check_payable(request, proxy)?;
        self.check_outlasts_fees(request.terms().amount, 1)?;
        let notes = self.notes_for_token(request.terms().amount, Fit::of_token(Some(request)))?;
        self.put_in_token(&notes, Purpose::Request(request))
    }

    /// [`Self::pay_by_token`], with notes as [`Self::send_fresh`] takes them.
    pub async fn pay_by_fresh_token(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        request: &PaymentRequest,
        proxy: &Proxy,
    ) -> Result<Written<(Operation, Token)>, Error> {
        self.check_payable(request, proxy)?;
        let notes = self.fresh_notes(network, request.terms().amount, Some(request)).await?;
        self.put_in_token(&notes, Purpose::Request(request))
    }

    /// The numbers of the payments whose shops have yet to answer, oldest first.
    pub fn undelivered(&self) -> Result<Vec<u64>, Error> {
        Ok(self.store.unacknowledged(Status::Unclaimed)?)
    }

    /// Such a payment stays unclaimed even if its token is spent, since only that gets the shop's answer.
    pub(crate) fn awaits_shop(&self, number: u64) -> Result<bool, Error> {
        let answered = self.store.payment_request(number)?;
        Ok(matches!(answered, Some((request, None)) if request.terms().deliver_to.is_some()))
    }

    /// Posts the token of the payment with this number to its shop, for at most `patience`.
    ///
    /// After an error the shop may have it all the same. Call again, or [`Self::take_back`].
    pub async fn deliver(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (proxy, patience): (&Proxy, Duration),
        number: u64,
    ) -> Result<Delivery, Error> {
        let token = self.kept_token(number)?;
        let request = self.request_of(number)?.ok_or(Error::NoToken(number))?;
        let origin = request.terms().origin().ok_or(Error::NoToken(number))?;
        check_gateway_via(origin, proxy)?;
        match delivery::post(&request, &token, proxy, patience).await? {
            Err(refusal) => {
                let back = match self.stop_asking_shop(number)? {
                    Some(spent) => Progress::Done(spent),
                    None => self.take_back(network, number).await?,
                };
                self.stop_asking_shop(number)?;
                Ok(Delivery::Refused(refusal, back))
            }
            Ok(signature) => self.store.transact(|| {
                self.store
                    .acknowledge(number, &PaymentEvidence::Acknowledged(token.id(), signature))?;
                let spent = BTreeSet::from_iter(token.notes.iter().map(|it| it.note.serial));
                self.update_payment(number, &spent, Status::Spent)?;
                Ok(Delivery::Paid(self.store.operation(number)?.ok_or(Error::NoToken(number))?))
            }),
        }
    }

    /// The proof that the payment with this number has paid its request, if it has one.
    pub fn proof(&self, number: u64) -> Result<Option<PaymentProof>, Error> {
        let Some((request, acknowledged)) = self.store.payment_request(number)? else {
            return Ok(None);
        };
        let locked = self.store.locked_token(number)?.as_ref().map(PaymentEvidence::of);
        Ok(acknowledged.or(locked).map(|evidence| PaymentProof { request, evidence }))
    }

    /// Fails if `request` is paid already, or cannot be paid whatever the wallet holds.
    pub fn check_payable(&self, request: &PaymentRequest, proxy: &Proxy) -> Result<(), Error> {
        let terms = request.terms();
        if terms.payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        // A restore finds no request, but it finds the locks to the address that is this one's alone.
        let known = [
            self.store.operations_for(request.digest())?,
            self.locks_to(&terms.payee, terms.amount)?,
        ];
        if let Some(first) = known.into_iter().flatten().find(Operation::stands) {
            return Err(Error::PaidBefore(first.into()));
        }
        if terms.expires.is_some_and(|at_s| at_s <= self.store.host.now_s()) {
            return Err(Error::Expired);
        }
        match terms.origin() {
            Some(origin) => Ok(check_gateway_via(origin, proxy)?),
            None => self.refuse_partial_past(),
        }
    }

    /// Fails if another device may have paid requests. Only a restore's search finds its locks.
    fn refuse_partial_past(&self) -> Result<(), Error> {
        self.refuse_copy()?;
        if self.store.has_met_other_device()? { Err(Error::MayBePaidElsewhere) } else { Ok(()) }
    }
}
