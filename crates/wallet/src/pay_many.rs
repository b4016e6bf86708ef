//! Making many payments at once, as for wages.
//!
//! The wallet first makes the exact notes of them all. Then no payment waits for another's change.

use std::collections::BTreeSet;

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Inputs, KeysetId, Note, Rejection, Salt, TrySum};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Destination, Error, Network, Operation, Payment, Recipient, Status, Wallet,
    breakdown::{Exchange, breakdown},
    change::price,
    counters::{Counters, Series},
    draft::Wanted,
    limits::GROUP_PAYMENTS,
    operation::Place,
    store::State,
    tally::Tally,
    wallet::check_amount,
};

/// What [`Wallet::pay_many`] has yet to pay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quote {
    /// How many of the payments have not begun.
    pub count: usize,
    /// Their sum.
    pub total: Amount,
    /// What the mint will take on top, for them and their change.
    pub fees: Amount,
}

struct Plan<'a> {
    quote: Quote,
    keysets: Vec<KeysetId>,
    change: Vec<Vec<Exchange>>,
    /// Each with the notes that it takes.
    unpaid: Vec<(&'a Payment, Tally)>,
}

impl Wallet {
    /// Fails unless the wallet can make all of `payments` that it has not begun.
    pub fn quote_many(&self, payments: &[Payment]) -> Result<Quote, Error> {
        Ok(self.plan(payments)?.quote)
    }

    /// [`Self::pay_once`] for each of `payments`. It succeeds once none is left to make or to finish.
    ///
    /// Unlike other calls, this one **may have paid some when it fails**. [`Self::paid_before`] tells
    /// which, and to repeat the call pays only the others.
    ///
    /// A token for the bearer is made of notes that the mint says are unspent. Unlike those of
    /// [`Self::send_fresh`] they are not reissued, so an image of the wallet can still spend them.
    pub async fn pay_many(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payments: &[Payment],
    ) -> Result<(), Error> {
        let _turn = self.spending.lock().await;
        self.finish_change(network).await?;
        self.get_ready_to_pay(network).await?;
        let mut begun = Vec::new();
        for payment in payments {
            begun.extend(self.paid_before(payment)?.filter(|it| it.status == Status::Pending));
        }
        self.plan(payments)?;
        self.finish_together(network, begun).await?;
        let Plan { keysets, change, unpaid, .. } = self.plan(payments)?;
        if !unpaid.is_empty() {
            network.ping().await?;
        }
        for round in &change {
            self.exchange_all(network, &keysets, round).await?;
        }
        let requests = unpaid.iter().filter(|(payment, _)| payment.to != Recipient::Bearer).count();
        if requests < unpaid.len() {
            let wanted = unpaid.iter().flat_map(|(_, notes)| notes.denominations()).collect();
            self.check_unspent(network, &self.exact(&keysets, wanted)?).await?;
        }
        let series = self.series_for(network, requests).await?;
        let add = |it: &(&Payment, Tally), series| {
            self.add_payment(it.0, self.exact(&keysets, it.1)?, series)
        };
        self.in_groups(network, &series, (&unpaid, GROUP_PAYMENTS), add).await
    }

    /// Fails if no balance would let the wallet make `payment`. Returns what its notes must be worth.
    pub fn cost_of(&self, &Payment { to, amount, .. }: &Payment) -> Result<Amount, Error> {
        check_amount(amount)?;
        match to {
            Recipient::Payee(payee) if payee.federation != self.federation.id() => {
                Err(Error::OtherMint)
            }
            Recipient::Reserve(Destination::Account(it)) if it == self.federation.account() => {
                Err(Rejection::BadPayout.into())
            }
            Recipient::Reserve(_) => Ok(amount),
            Recipient::Bearer => self.check_outlasts_fees(amount, 1).map(|()| amount),
            Recipient::Payee(_) => {
                self.check_outlasts_fees(amount, 1)?;
                Ok(price(amount, self.fee())?)
            }
        }
    }

    fn plan<'a>(&self, payments: &'a [Payment]) -> Result<Plan<'a>, Error> {
        let (mut keys, mut unpaid) = (BTreeSet::new(), Vec::<(_, Tally)>::new());
        for payment in payments {
            if !keys.insert(&payment.label.key) {
                return Err(Error::KeyReused(payment.label.key.clone()));
            }
            if self.paid_before(payment)?.is_none() {
                unpaid.push((payment, self.cost_of(payment)?.denominations().collect()));
            }
        }
        if !unpaid.is_empty() {
            self.may_pay()?;
        }
        let total = unpaid.iter().map(|(payment, _)| payment.amount).try_sum()?;
        let wanted: Tally = unpaid.iter().flat_map(|(_, notes)| notes.denominations()).collect();
        let keysets = self.keysets_for(total)?;
        let (held, mut fees) = (self.store.tally_held(&keysets)?, wanted.worth()?.try_sub(total)?);
        let least = fees.try_add(self.fee().times(wanted.beyond(&held).count())?)?;
        let change = breakdown(held, wanted, self.fee()).or(Err(Error::NoneLeftForFee(least)))?;
        for Exchange { inputs, outputs } in change.iter().flatten() {
            fees = fees.try_add(inputs.worth()?.try_sub(outputs.worth()?)?)?;
        }
        Ok(Plan { quote: Quote { count: unpaid.len(), total, fees }, keysets, change, unpaid })
    }

    fn add_payment(
        &self,
        payment: &Payment,
        exact: Vec<Note>,
        series: Series,
    ) -> Result<Operation, Error> {
        let amount = payment.amount;
        self.add(payment.to.kind(), amount, |op| {
            self.store.add_label(op.number, &payment.label)?;
            let wanted = match payment.to {
                Recipient::Bearer => return self.hand_out(op.number, &exact),
                Recipient::Payee(_) => Wanted::notes(amount.denominations().collect()),
                Recipient::Reserve(to) => {
                    Wanted { notes: Vec::new(), payout: Some((to, amount)), keyset: None }
                }
            };
            for note in &exact {
                self.store.move_note(note.serial, State::Pending, op.number)?;
            }
            let counter = self.store.count_in(series, Counters::take_own)?;
            self.draft_as(
                op,
                (Place::Series(counter), Salt(self.store.host.random())),
                Inputs::Notes(exact),
                wanted,
            )
        })
    }
}
