//! Paying a shop by cheque, and getting the proof from the ledger if the shop gives none.
//!
//! A cheque's notes stay the payer's until the shop cashes it, so they come back as a token's do.

use harbormint_client::Mint;
use harbormint_protocol::{
    Amount, Cheque, Note, PaymentEvidence, PaymentRequest, PaymentTerms, Salt,
};
use harbormint_reserve::{Accounts, Reserve};
use harbormint_transport::http::proxy::Proxy;

use crate::{
    Error, Keys, Kind, Network, Operation, Status, Wallet, Written,
    operations::{keyed::Purpose, search::RebuiltLock},
    plan::change::price,
    wallet::worth,
};

impl Wallet {
    /// Writes down the payment of a request that has a `deliver_to`. [`Self::deliver`] takes it there.
    ///
    /// It is a cheque if the shop takes those and the wallet can have new notes for one. Otherwise it is a
    /// token, as [`Self::pay_by_fresh_token`] makes it.
    pub async fn pay_at_shop(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        request: &PaymentRequest,
        proxy: &Proxy,
    ) -> Result<Written, Error> {
        self.check_payable(request, proxy)?;
        self.get_ready_to_pay(network).await?;
        if self.quote_cheque(request)?.is_some() {
            let amount = request.terms().amount;
            let (keyset, cost) = (self.federation.active_keyset().id(), price(amount, self.fee())?);
            let notes =
                self.renewed_notes(network, cost, Some(self.keys.pointer_for(request))).await?;
            // Another keyset may have another fee, and the notes are for this one's.
            if let Some(notes) = notes.filter(|_| self.fee() == self.fee_of(keyset)) {
                return self.begin(Kind::Send, worth(&notes)?, |payment| {
                    self.hand_out(payment.number, &notes)?;
                    self.store
                        .add_cheque(payment.number, &self.write_cheque(request, notes.clone())?)?;
                    self.record(payment.number, Purpose::Request(request))
                });
            }
        }
        Ok(self.pay_by_fresh_token(network, request, proxy).await?.map(|(payment, _)| payment))
    }

    /// The cheque of the payment with this number, if it is one.
    pub fn cheque(&self, number: u64) -> Result<Option<Cheque>, Error> {
        Ok(self.store.cheque(number)?.map(|(cheque, _)| cheque))
    }

    /// What a cheque for `request` would cost in fees, if its shop takes one and the wallet can write it.
    pub(crate) fn quote_cheque(&self, request: &PaymentRequest) -> Result<Option<Amount>, Error> {
        let terms = request.terms();
        if terms.deliver_to.is_none() || !terms.payee.salt.is_marked() {
            return Ok(None);
        }
        match self.quote_fixed_lock(terms.amount) {
            Err(Error::NoneLeftForFee(_) | Error::Preparing(_) | Error::BadAmount) => Ok(None),
            fees => fees.map(Some),
        }
    }

    /// Whether the payment with this number is a cheque that its shop has cashed.
    ///
    /// It asks the mint only if all its notes are known to be spent, and then keeps the proof.
    pub(crate) async fn prove_cheque(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
    ) -> Result<bool, Error> {
        let (Some((cheque, proof)), Some(mut payment)) =
            (self.store.cheque(number)?, self.store.operation(number)?)
        else {
            return Ok(false);
        };
        if proof.is_some() || payment.lost < payment.amount {
            return Ok(proof.is_some());
        }
        let (network, summary) = (&network.for_questions(), cheque.summary());
        let tag = summary.terms.tag;
        if network.is_free_after(cheque.notes[0].0.serial, tag).await?
            || network.record(tag).await?.acceptance.id != summary.id(self.federation.id())
        {
            return Ok(false);
        }
        let lock = RebuiltLock { payee: cheque.payee, secrets: cheque.secrets(), summary };
        let (token, receipt) = lock.collect(network).await?;
        self.commit(&mut payment, |payment| {
            payment.receipts.push(receipt);
            Ok(self.store.prove_cheque(number, &PaymentEvidence::of(&token))?)
        })?;
        Ok(true)
    }

    /// Until a cheque has ended as paid, its amount is all that its notes are worth. Then a part is the fee.
    pub(crate) fn book_cheque(&self, payment: &mut Operation) -> Result<(), Error> {
        if let Some(Cheque { amount, notes, .. }) = self.cheque(payment.number)?
            && self.proof(payment.number)?.is_some()
        {
            let notes = Vec::from_iter(notes.into_iter().map(|(note, _)| note));
            (payment.status, payment.fee) = (Status::Spent, worth(&notes)?.try_sub(amount)?);
            (payment.amount, payment.lost) = (amount, amount);
        }
        Ok(())
    }

    fn write_cheque(
        &self,
        request: &PaymentRequest,
        mut notes: Vec<Note>,
    ) -> Result<Cheque, Error> {
        let PaymentTerms { payee, amount, .. } = *request.terms();
        notes.sort_unstable_by_key(|note| note.serial);
        let (salt, root) = (Salt(self.store.host.random()), self.keys.root_of(request));
        let keyset = self.federation.active_keyset().id();
        // A shop that is lost before it has swept the cheque gets the root from this.
        let memo = Keys::of_address(&payee).memo(salt, Some(self.keys.pointer_for_payee(request)));
        // A request's id covers no witness, so any will do until there is an id to sign.
        let unsigned = root.tag_key().sign(&[0; 32]);
        let witnessed = notes.iter().map(|note| (*note, unsigned)).collect();
        let cheque = Cheque { payee, root, amount, keyset, salt, memo, notes: witnessed };
        let witnesses = self.witnesses(&notes, cheque.summary().id(payee.federation))?;
        Ok(Cheque { notes: notes.into_iter().zip(witnesses).collect(), ..cheque })
    }
}
