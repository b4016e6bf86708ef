//! Asking for a payment, and taking the token that answers. `docs/payments.md` has the rules.

use harbormint_crypto::ed25519::Signature;
use harbormint_protocol::{
    Amount, Digest, LockedToken, NoticeId, Payee, PaymentEvidence, PaymentProof, PaymentRequest,
    PaymentTerms, Salt,
};

use crate::{Error, Kind, Wallet, Written, ownership::NO_NOTICE};

/// What a payee asks for. See [`PaymentTerms`].
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "they are those of the terms")]
pub struct Order {
    pub amount: Amount,
    pub id: String,
    pub memo: String,
    pub expires: Option<u64>,
}

/// A request that only this value can take a payment for. No copy of the wallet's files knows it.
#[derive(Debug)]
pub struct Waiting {
    request: Option<PaymentRequest>,
    /// The last operation from before it.
    after: u64,
    /// The last restore elsewhere that the wallet knew of then.
    others_notice: Option<NoticeId>,
}

impl Waiting {
    /// The request, until it is paid.
    pub fn request(&self) -> Option<&PaymentRequest> {
        self.request.as_ref()
    }
}

impl Wallet {
    /// Makes a request, and remembers it. [`Self::accept`] takes a token for it as one for the
    /// wallet's address, so the payment is final once it is reissued.
    pub fn request(&self, order: Order) -> Result<PaymentRequest, Error> {
        self.part_from_original()?;
        let request = self.sign_request(order, None)?;
        self.store.add_request(&request)?;
        Ok(request)
    }

    /// Makes a request that is kept nowhere. A token that is locked to it is final with no network.
    ///
    /// If the result is dropped, only [`Self::recover`] takes such a token.
    pub fn request_and_wait(&self, order: Order) -> Result<Waiting, Error> {
        Ok(Waiting {
            request: Some(self.sign_request(order, None)?),
            after: self.last_number()?,
            others_notice: self.store.ownership()?.other_device,
        })
    }

    /// Makes a shop's request, whose cheque or token is to be posted to `url`, and then
    /// [cashed](Self::cash). The caller keeps it.
    ///
    /// An order's `id`, unless it is empty, fixes [its address](Self::order_payee) and so its tag. The ledger
    /// takes one payment for all the requests that these words ever make with that id.
    pub fn request_at(&self, order: Order, url: &str) -> Result<PaymentRequest, Error> {
        self.sign_request(order, Some(url.into()))
    }

    /// The address in [`Self::request_at`] for the order with this id.
    pub fn order_payee(&self, id: &str) -> Payee {
        self.keys.order_payee(id)
    }

    /// The payee's word that a token has paid its `request`. Give it only once that is swept.
    pub fn acknowledge(&self, request: &PaymentRequest, token_id: Digest) -> Signature {
        request.acknowledge(token_id, &self.keys.payee_key(request.terms().payee.salt))
    }

    /// Takes the one token that `waiting` is for, whatever it is worth. After an error it waits on.
    ///
    /// Once the wallet has found itself overtaken, the other device may have recovered that token.
    pub fn accept_awaited(
        &mut self,
        waiting: &mut Waiting,
        token: &LockedToken,
    ) -> Result<Written, Error> {
        self.check_payee(&token.payee)?;
        let is_overtaken = self.since(waiting.after)?.iter().any(|op| op.kind == Kind::Overtaken)
            || ![None, Some(NO_NOTICE), waiting.others_notice]
                .contains(&self.store.ownership()?.other_device);
        let request =
            waiting.request().filter(|it| it.terms().payee == token.payee && !is_overtaken);
        let written =
            self.take_locked(token, Kind::Accept, Some(request.ok_or(Error::OtherAddress)?))?;
        waiting.request = None;
        Ok(written)
    }

    /// The request that the operation with this number has paid, or has taken a token for.
    pub fn request_of(&self, number: u64) -> Result<Option<PaymentRequest>, Error> {
        Ok(self.store.payment_request(number)?.map(|(request, _)| request))
    }

    /// Succeeds if `proof` shows that its request was paid in full. It needs no network.
    pub fn verify_proof(
        &self,
        PaymentProof { request, evidence }: &PaymentProof,
    ) -> Result<(), Error> {
        let PaymentTerms { payee, amount, .. } = *request.terms();
        if payee.federation != self.federation.id() {
            return Err(Error::OtherMint);
        }
        let is_paid = match evidence {
            PaymentEvidence::Acknowledged(token, signature) => {
                request.is_acknowledged(*token, signature)
            }
            PaymentEvidence::Locked(notes) => LockedToken::unpack(payee, notes)
                .is_some_and(|token| self.verify_locked(&token).is_ok_and(|it| it >= amount)),
        };
        is_paid.then_some(()).ok_or(Error::FalseProof)
    }

    fn sign_request(
        &self,
        Order { amount, id, memo, expires }: Order,
        deliver_to: Option<String>,
    ) -> Result<PaymentRequest, Error> {
        self.check_outlasts_fees(amount, 1)?;
        let salt = match deliver_to {
            None => self.next_salt_in_person()?,
            Some(_) if id.is_empty() => Salt(self.store.host.random()).marked(),
            Some(_) => self.order_payee(&id).salt,
        };
        let terms =
            PaymentTerms { payee: self.keys.payee(salt), amount, id, memo, expires, deliver_to };
        Ok(PaymentRequest::sign(terms, &self.keys.payee_key(salt))?)
    }
}
