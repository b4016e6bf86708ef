//! Paying a request, once. `docs/payments.md` has the rules.

use std::{collections::BTreeSet, time::Duration};

use harbormint_client::Mint;
use harbormint_protocol::{Amount, PaymentEvidence, PaymentProof, PaymentRequest, Token};
use harbormint_reserve::{Accounts, Reserve};
use harbormint_transport::{address::check_gateway_via, proxy::Proxy};

use crate::{
    Error, Network, Operation, Progress, Status, Wallet, Written,
    delivery::{self, ShopRefusal},
    keyed::Purpose,
    operation::now_s,
};

/// How a token's delivery to a shop has ended.
#[derive(Debug)]
pub enum Delivery {
    /// The shop has signed for it: see [`Wallet::proof`].
    Paid(Operation),
    /// The shop has refused it, and this operation takes it back.
    Refused(ShopRefusal, Progress),
}

impl Wallet {
    /// Fails unless the wallet may begin to pay `request`, and returns what the mint would take for
    /// that with a network.
    pub fn quote_pay(&self, request: &PaymentRequest, proxy: &Proxy) -> Result<Amount, Error> {
        self.check_payable(request, proxy)?;
        match request.terms().deliver_to {
            Some(_) => self.quote_send(request.terms().amount),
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
        let terms = request.terms();
        self.lock_for(network, terms.amount, terms.payee, Purpose::Request(request)).await
    }

    /// Pays a request with a token that is not locked. With a network, call [`Self::make_change`] first.
    ///
    /// If the request has a `deliver_to`, [`Self::deliver`] takes the token there.
    pub fn pay_by_token(
        &mut self,
        request: &PaymentRequest,
        proxy: &Proxy,
    ) -> Result<Written<(Operation, Token)>, Error> {
        self.check_payable(request, proxy)?;
        self.send_for(request.terms().amount, Purpose::Request(request))
    }

    /// The numbers of the payments whose shops have yet to answer, oldest first.
    pub fn undelivered(&self) -> Result<Vec<u64>, Error> {
        Ok(self.store.unacknowledged(Status::Unclaimed)?)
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
        let token = self.token(number)?;
        let request = self.request_of(number)?.ok_or(Error::NoToken(number))?;
        let origin = request.terms().origin().ok_or(Error::NoToken(number))?;
        check_gateway_via(origin, proxy)?;
        match delivery::post(&request, &token, proxy, patience).await? {
            Err(refusal) => Ok(Delivery::Refused(refusal, self.take_back(network, number).await?)),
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

    fn check_payable(&self, request: &PaymentRequest, proxy: &Proxy) -> Result<(), Error> {
        let terms = request.terms();
        if terms.payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        let answers = self.store.operations_for(request.digest())?;
        if let Some(first) = answers.into_iter().find(Operation::stands) {
            return Err(Error::PaidBefore(first.into()));
        }
        if terms.expires.is_some_and(|at_s| at_s <= now_s()) {
            return Err(Error::Expired);
        }
        Ok(terms.origin().map_or(Ok(()), |origin| check_gateway_via(origin, proxy))?)
    }
}
