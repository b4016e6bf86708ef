//! Paying a request, once. `docs/payments.md` has the rules.

use std::{collections::BTreeSet, time::Duration};

use harbormint_client::Mint;
use harbormint_protocol::{
    Amount, Conflict, PaymentEvidence, PaymentProof, PaymentRequest, PaymentTerms, Salt, Tag, Token,
};
use harbormint_reserve::{Accounts, Reserve};
use harbormint_transport::{address::check_gateway_via, http::proxy::Proxy};

use crate::{
    Error, Failure, Kind, Network, Operation, Progress, Status, Wallet, Written,
    network::delivery::{self, ShopRefusal},
    operation::Place,
    operations::{
        draft::Wanted,
        gather::Fit,
        keyed::Purpose,
        search::{Collecting, Found, Past},
    },
    ownership::{EarlierLocks, Ownership},
    plan::change::price,
};

/// How a token's delivery to a shop has ended.
#[derive(Debug)]
pub enum Delivery {
    /// The shop has signed for it, or the ledger shows that it has cashed the cheque: see [`Wallet::proof`].
    Paid(Operation),
    /// The shop has refused it, and this operation takes it back. If it was spent, this is the payment.
    Refused(ShopRefusal, Progress),
}

impl Wallet {
    /// Fails unless the wallet may begin to pay `request`, and returns what the mint would take for
    /// that with a network.
    pub fn quote_pay(&self, request: &PaymentRequest, proxy: &Proxy) -> Result<Amount, Error> {
        self.check_payable(request, proxy)?;
        let amount = request.terms().amount;
        match (&request.terms().deliver_to, self.quote_cheque(request)?) {
            (None, _) => self.quote_fixed_lock(amount),
            (Some(_), Some(fees)) => Ok(fees),
            (Some(_), None) => self.quote_fresh(amount, Some(request)),
        }
    }

    /// Pays a request that has no `deliver_to`, with a token that is locked to it.
    ///
    /// Once it is done, [`Self::locked_token`] gives the token to show to the payee. Every device on
    /// these words files that lock under one tag, so the mint takes only one.
    pub async fn pay_in_person(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        request: &PaymentRequest,
    ) -> Result<Progress, Error> {
        let PaymentTerms { payee, amount, .. } = *request.terms();
        self.check_payable(request, &Proxy::default())?;
        self.refuse_paid(network, request).await?;
        let earlier_locks = self.store.ownership()?.earlier_locks;
        if earlier_locks != EarlierLocks::None {
            self.follow_notices(network).await?;
            self.check_payable(request, &Proxy::default())?;
        }
        if earlier_locks == EarlierLocks::Unlisted {
            self.list_earlier_locks(network).await?;
            self.check_payable(request, &Proxy::default())?;
        }
        self.get_ready_to_pay(network).await?;
        let (fee, cost) = (self.fee(), self.cost_of_lock(amount)?);
        self.quote_fixed_lock(amount)?;
        let notes = self.renewed_notes(network, cost, Some(self.keys.pointer_for(request))).await?;
        let notes = notes.ok_or_else(closed)?;
        if self.fee() != fee {
            return Err(Error::Preparing(Failure::FeeChanged));
        }
        self.check_payable(request, &Proxy::default())?;
        let written = self.begin(Kind::Lock(payee), amount, |lock| {
            self.record(lock.number, Purpose::Request(request))?;
            let (salt, inputs) =
                (Salt(self.store.host.random()), self.set_aside(lock, &notes, None)?);
            let wanted = Wanted::notes(amount.denominations().collect());
            self.draft_as(lock, (Place::Fixed, salt), inputs, wanted)
        })?;
        let progress = self.run(network, written).await;
        if matches!(progress, Progress::Failed(_, Failure::PaidBefore)) {
            // This lists the first payment. If the mint is silent, the next try at this request does.
            let _ = self.refuse_paid(network, request).await;
        }
        Ok(progress)
    }

    /// The fees for a lock under a fixed tag, with those of the change that must point to it first.
    pub(crate) fn quote_fixed_lock(&self, amount: Amount) -> Result<Amount, Error> {
        let cost = self.cost_of_lock(amount)?;
        match self.rehearse_renewal(cost)? {
            Some(fees) => Ok(fees.try_add(cost.try_sub(amount)?)?),
            None if self.has_met_closed_keyset()? => Err(closed()),
            None => Err(Error::NoneLeftForFee(price(cost, self.fee())?.try_sub(amount)?)),
        }
    }

    /// Fails if the ledger has a payment of `request` by these words, which it then adds to the history.
    pub(crate) async fn refuse_paid(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        request: &PaymentRequest,
    ) -> Result<(), Error> {
        let (PaymentTerms { payee, amount, .. }, tag) = (request.terms(), self.tag_of(request));
        let Some(record) = network.find(&[tag], None).await?.pop().flatten() else { return Ok(()) };
        let collecting = Collecting { federation: &self.federation, keys: &self.keys, paid: &[] };
        let past = Past {
            pointer: Some(self.keys.pointer_for(request)),
            ..Past::payment(*payee, tag, record)
        };
        let first = match collecting.collect_all(network, &[&past], &[].into()).await?.pop() {
            Some(Found::Locked(lock)) => self.store.transact(|| {
                let payment = self.add_lock(lock)?;
                self.record(payment.number, Purpose::Request(request)).map(|()| payment)
            })?,
            // A shop's tag may hold anybody's payment, and only the shop can tell whose.
            _ if request.terms().deliver_to.is_some() => return Ok(()),
            // Only a token that was not locked has given the payee this tag.
            _ => self.store.transact(|| {
                self.add(Kind::Send, *amount, |payment| {
                    (payment.status, payment.lost) = (Status::Spent, *amount);
                    payment.found = Some(Amount::ZERO);
                    self.record(payment.number, Purpose::Request(request))
                })
            })?,
        };
        Err(Error::PaidBefore(first.into()))
    }

    /// The one tag under which these words can pay `request`. A shop's is the same for all payers.
    pub(crate) fn tag_of(&self, request: &PaymentRequest) -> Tag {
        let payee = &request.terms().payee;
        match request.terms().deliver_to {
            Some(_) => payee.tag(),
            None => Tag::of(&self.keys.root_of(request).tag_key()),
        }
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
        loop {
            if let Some(ended) = self.deliver_once(network, (proxy, patience), number).await? {
                return Ok(ended);
            }
        }
    }

    /// `None` means that the shop has refused a cheque which has since been found cashed. It may have lost
    /// its store while the cashing was on its way, and then needs the cheque again to sweep it.
    async fn deliver_once(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (proxy, patience): (&Proxy, Duration),
        number: u64,
    ) -> Result<Option<Delivery>, Error> {
        let (token, was_cashed) = (self.kept_token(number)?, self.proof(number)?.is_some());
        let request = self.request_of(number)?.ok_or(Error::NoToken(number))?;
        let origin = request.terms().origin().ok_or(Error::NoToken(number))?;
        check_gateway_via(origin, proxy)?;
        let text = self.cheque(number)?.map_or_else(|| token.to_string(), |it| it.to_string());
        match delivery::post(&request, (&text, token.id()), proxy, patience).await? {
            Err(refusal) => {
                // The member has agreed to no fee for this, so it asks for the fewest notes.
                let back = match self.kept_for_shop(number)? {
                    Some(_) => None,
                    None => Some(self.take_back_for(network, number, Some(Amount::ZERO)).await?),
                };
                let is_cashed = self.prove_cheque(network, number).await?;
                if is_cashed && !was_cashed && self.kept_for_shop(number)?.is_some() {
                    return Ok(None);
                }
                self.stop_asking_shop(number)?;
                // Another device may have paid. To ask sooner would tie this one's address to the order.
                if refusal == ShopRefusal::Late && self.payment_of(&request)?.is_none() {
                    let _ = self.refuse_paid(network, &request).await;
                }
                let payment = self.store.operation(number)?.ok_or(Error::NoToken(number))?;
                Ok(Some(match is_cashed {
                    true => Delivery::Paid(payment),
                    false => Delivery::Refused(refusal, back.unwrap_or(Progress::Done(payment))),
                }))
            }
            Ok(signature) => self.store.transact(|| {
                self.store
                    .acknowledge(number, &PaymentEvidence::Acknowledged(token.id(), signature))?;
                let spent = BTreeSet::from_iter(token.notes.iter().map(|it| it.note.serial));
                self.update_payment(number, &spent, Status::Spent)?;
                let payment = self.store.operation(number)?.ok_or(Error::NoToken(number))?;
                Ok(Some(Delivery::Paid(payment)))
            }),
        }
    }

    /// The proof that the payment with this number has paid its request, if it has one.
    pub fn proof(&self, number: u64) -> Result<Option<PaymentProof>, Error> {
        let Some((request, acknowledged)) = self.store.payment_request(number)? else {
            return Ok(None);
        };
        let locked = self.store.locked_token(number)?.as_ref().map(PaymentEvidence::of);
        let cashed = self.store.cheque(number)?.and_then(|(_, proof)| proof);
        Ok(acknowledged.or(locked).or(cashed).map(|evidence| PaymentProof { request, evidence }))
    }

    /// The payment in the history that has paid `request`, or still may.
    pub fn payment_of(&self, request: &PaymentRequest) -> Result<Option<Operation>, Error> {
        let PaymentTerms { payee, amount, .. } = request.terms();
        // A restore finds no request, but it finds the locks to the address that is this one's alone.
        let known = [self.store.operations_for(request.digest())?, self.locks_to(payee, *amount)?];
        Ok(known.into_iter().flatten().find(Operation::stands))
    }

    /// Fails if `request` is paid already, or cannot be paid whatever the wallet holds.
    pub fn check_payable(&self, request: &PaymentRequest, proxy: &Proxy) -> Result<(), Error> {
        let terms = request.terms();
        if terms.payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        if let Some(first) = self.payment_of(request)? {
            return Err(Error::PaidBefore(first.into()));
        }
        // That device may run an earlier release, whose locks only a restore finds.
        let Ownership { earlier_locks, other_device, .. } = self.store.ownership()?;
        if terms.deliver_to.is_none()
            && earlier_locks != EarlierLocks::None
            && other_device.is_some()
        {
            return Err(Error::MayBePaidElsewhere);
        }
        if terms.expires.is_some_and(|at_s| at_s <= self.store.host.now_s()) {
            return Err(Error::Expired);
        }
        Ok(terms.origin().map_or(Ok(()), |origin| check_gateway_via(origin, proxy))?)
    }
}

pub(crate) fn closed() -> Error {
    Error::Preparing(Failure::Closed(Conflict::KeysetClosed))
}
