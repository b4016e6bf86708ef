//! Making many payments at once, as for wages.
//!
//! The wallet first makes the exact notes of them all, so that no payment waits for another's change.
//! It then files their pointers, and then makes the payments.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_client::Mint;
use harbormint_protocol::{Amount, KeysetId, Rejection, Salt, Tag, TrySum};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Destination, Error, Failure, Kind, Label, Network, Operation, Payment, Pointer, Recipient,
    Status, Wallet,
    limits::GROUP_PAYMENTS,
    operation::Place,
    operations::{
        breakdown::{Exchange, breakdown},
        counters::{Counters, Series},
        draft::Wanted,
        key_tags::FreeKey,
    },
    plan::{change::price, tally::Tally},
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
    pointers: Vec<Pointing<'a>>,
    /// Each with the notes that it takes.
    unpaid: Vec<(&'a Payment, Tally)>,
}

/// The change that points to a payment's tag. It buys the smallest of that payment's notes.
struct Pointing<'a> {
    key: &'a str,
    index: u32,
    tag: Tag,
    exchange: Exchange,
}

/// Each recipient's first payment, then its second, then the next two, the next four, and so on.
///
/// Of the payments in one wave, any may be made and others lost. So a caller that numbers a recipient's keys
/// finds all that were paid if it asks up to twice the highest number that it has found.
fn in_waves(unpaid: Vec<(&Payment, Tally)>) -> impl Iterator<Item = Vec<(&Payment, Tally)>> {
    let (mut counts, mut waves) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
    for it in unpaid {
        let count = counts.entry(it.0.to.address()).or_default();
        *count += 1;
        waves.entry(count.next_power_of_two()).or_default().push(it);
    }
    waves.into_values()
}

impl Wallet {
    /// Fails unless the wallet can make all of `payments` that it has not begun.
    pub fn quote_many(&self, payments: &[Payment]) -> Result<Quote, Error> {
        Ok(self.plan(payments)?.quote)
    }

    /// [`Self::pay_once`] for each of `payments`. It succeeds once none is left to make or to finish.
    ///
    /// Unlike other calls, this one **may have paid some when it fails**. [`Self::paid_before`] tells
    /// which, and to repeat the call pays only the others. One recipient's payments are made in their
    /// order, in waves that each double their count.
    pub async fn pay_many(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payments: &[Payment],
    ) -> Result<(), Error> {
        let _turn = self.spending.lock().await;
        loop {
            match self.pay_missing(network, payments).await {
                // Another device was quicker with some, and the next round finds those.
                Err(Error::Preparing(Failure::PaidBefore)) => {}
                ended => return ended,
            }
        }
    }

    async fn pay_missing(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payments: &[Payment],
    ) -> Result<(), Error> {
        let labels = Vec::from_iter(payments.iter().map(|payment| &payment.label));
        self.finish_change(network).await?;
        self.recall_payments(network, &labels).await?;
        self.get_ready_to_pay(network).await?;
        let mut begun = Vec::new();
        for payment in payments {
            begun.extend(self.paid_before(payment)?.filter(|it| it.status == Status::Pending));
        }
        self.plan(payments)?;
        let ended = self.finish_together(network, begun).await?;
        if ended.iter().any(|it| it.failure() == Some(Failure::PaidBefore)) {
            return Err(Error::Preparing(Failure::PaidBefore));
        }
        let Plan { keysets, change, pointers, unpaid, .. } = self.plan(payments)?;
        for round in &change {
            self.exchange_all(network, &keysets, round).await?;
        }
        let series = self.series_for(network, unpaid.len()).await?;
        let point = |it: &Pointing, series| self.add_pointer(it, &keysets, series);
        self.in_groups(network, &series, (&pointers, GROUP_PAYMENTS), point).await?;
        let add = |(payment, notes): &(&Payment, Tally), _| {
            let notes = self.exact(&keysets, *notes)?;
            self.add(payment.to.kind(), payment.amount, |op| {
                self.draft_keyed(op, &payment.label, notes)
            })
        };
        for wave in in_waves(unpaid) {
            self.in_groups(network, &series, (&wave, GROUP_PAYMENTS), add).await?;
        }
        Ok(())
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
            Recipient::Bearer | Recipient::Payee(_) => {
                self.check_outlasts_fees(amount, 1)?;
                Ok(price(amount, self.fee())?)
            }
        }
    }

    fn plan<'a>(&self, payments: &'a [Payment]) -> Result<Plan<'a>, Error> {
        let (mut keys, mut unpaid, mut pointers) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut wanted = Tally::EMPTY;
        for payment in payments {
            if !keys.insert(&payment.label.key) {
                return Err(Error::KeyReused(payment.label.key.clone()));
            }
            if self.paid_before(payment)?.is_none() {
                let notes: Tally = self.cost_of(payment)?.denominations().collect();
                wanted.extend(notes.denominations());
                if let Some(pointing) = self.pointing_for(payment, notes)? {
                    wanted = wanted.beyond(&pointing.exchange.outputs);
                    wanted.extend(pointing.exchange.inputs.denominations());
                    pointers.push(pointing);
                }
                unpaid.push((payment, notes));
            }
        }
        if !unpaid.is_empty() {
            self.may_pay()?;
        }
        let total = unpaid.iter().map(|(payment, _)| payment.amount).try_sum()?;
        let keysets = self.keysets_for(total)?;
        let (held, mut fees) = (self.store.tally_held(&keysets)?, wanted.worth()?.try_sub(total)?);
        let least = fees.try_add(self.fee().times(wanted.beyond(&held).count())?)?;
        let change = breakdown(held, wanted, self.fee()).or(Err(Error::NoneLeftForFee(least)))?;
        for Exchange { inputs, outputs } in change.iter().flatten() {
            fees = fees.try_add(inputs.worth()?.try_sub(outputs.worth()?)?)?;
        }
        Ok(Plan {
            quote: Quote { count: unpaid.len(), total, fees },
            keysets,
            change,
            pointers,
            unpaid,
        })
    }

    /// The pointer for a `payment` with these `notes`, unless it has one or leaves nothing to find.
    fn pointing_for<'a>(
        &self,
        payment: &'a Payment,
        notes: Tally,
    ) -> Result<Option<Pointing<'a>>, Error> {
        if matches!(payment.to, Recipient::Reserve(Destination::Account(_))) {
            return Ok(None);
        }
        let FreeKey { index, tag, last } = self.free_key(&payment.label.key)?;
        if let Some(Operation { kind: Kind::Change, receipts, .. }) = last
            && let Some(receipt) = receipts.first()
            && !self.is_before_loss(receipt)?
        {
            return Ok(None);
        }
        let outputs: Tally = notes.denominations().take(1).collect();
        let inputs = price(outputs.worth()?, self.fee())?.denominations().collect();
        Ok(Some(Pointing {
            key: &payment.label.key,
            index,
            tag,
            exchange: Exchange { inputs, outputs },
        }))
    }

    fn add_pointer(
        &self,
        &Pointing { key, index, tag, exchange: Exchange { inputs, outputs } }: &Pointing,
        keysets: &[KeysetId],
        series: Series,
    ) -> Result<Operation, Error> {
        let notes = self.exact(keysets, inputs)?;
        self.add(Kind::Change, inputs.worth()?, |change| {
            let label = Label { key: key.into(), memo: String::new() };
            self.store.add_label(change.number, &label, index, false)?;
            let place = Place::Series(self.store.count_in(series, Counters::take_own)?);
            let inputs = self.set_aside(change, &notes, Some(Pointer::to_tag(tag)))?;
            let wanted = Wanted::notes(outputs.denominations().collect());
            self.draft_as(change, (place, Salt(self.store.host.random())), inputs, wanted)
        })
    }
}
