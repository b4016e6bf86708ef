//! Splitting and merging the wallet's own notes, until a payment has the ones that it needs.

use harbormint_client::Mint;
use harbormint_protocol::{
    Amount, Denomination, Inputs, Note, NoteFee, PaymentRequest,
    limits::{INPUTS_MAX, TOKEN_NOTES_MAX},
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Doubt, Error, Failure, Kind, Network, Operation, Pointer, Progress, Wallet, Written,
    limits::{DELIVERED_NOTES_MAX, PILE_NOTES_MIN, STOCK_NOTES},
    operations::{breakdown::merges, draft::Wanted},
    plan::{
        Plan,
        change::{price, select},
        merge, play, shorten, split,
        tally::Tally,
        tidy,
    },
    store::State,
    wallet::worth,
};

/// What the notes of a payment must fit in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fit {
    Request,
    Token,
    /// A token that is short enough for a chat or a QR code.
    ShortToken,
    /// A token that a shop takes.
    Delivery,
}

impl Fit {
    /// The most that a token may be which answers `request`.
    pub fn of_token(request: Option<&PaymentRequest>) -> Self {
        let is_delivered = request.is_some_and(|it| it.terms().deliver_to.is_some());
        if is_delivered { Self::Delivery } else { Self::Token }
    }

    pub fn notes_max(self) -> usize {
        match self {
            Self::Request | Self::ShortToken => INPUTS_MAX,
            Self::Token => TOKEN_NOTES_MAX,
            Self::Delivery => DELIVERED_NOTES_MAX,
        }
    }
}

impl Wallet {
    /// Splits or merges notes until [`Self::send`] can pay `amount`, with a short token if possible.
    ///
    /// It pays nobody, so it may be repeated after any error.
    pub async fn make_change(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<(), Error> {
        self.get_ready_to_pay(network).await?;
        let fit = self.fit_for_token(amount)?;
        match self.gather(network, amount, fit).await {
            Err(Error::Preparing(Failure::Closed(_)) | Error::NoAnswer { .. })
                if self.can_send(amount) =>
            {
                Ok(())
            }
            gathered => gathered.map(drop),
        }
    }

    /// What [`Self::make_change`] would pay the mint.
    pub fn quote_send(&self, amount: Amount) -> Result<Amount, Error> {
        self.check_outlasts_fees(amount, 1)?;
        self.rehearse(amount, self.fit_for_token(amount)?)
    }

    /// Moves old notes to the active keyset, splits notes until every price can be paid offline,
    /// and merges spare ones.
    ///
    /// At a mint with a fee it does nothing: the wallet does not spend the member's money unasked.
    /// All but the last of the operations that it returns are done.
    pub async fn restock(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Progress>, Error> {
        let (network, mut made) = (&network.for_questions(), Vec::new());
        self.check_ownership(network).await?;
        // A payment that waits for its turn gets it after one round.
        while let _turn = self.spending.lock().await
            && self.merge_pile(network).await?
        {}
        while self.fee() == NoteFee::default()
            && matches!(made.last(), None | Some(Progress::Done(_)))
            && let _turn = self.spending.lock().await
            && self.may_pay().is_ok()
            && !self.has_met_closed_keyset()?
            && let held = self.choice(&self.sound_keysets()?, Tally::EMPTY)?
            && let Some(plan) = self.plan_move(&held)?.or(tidy(held)?)
        {
            network.ping().await?;
            let change = self.begin_change(plan, None)?;
            made.push(self.run(network, change).await);
        }
        Ok(made)
    }

    /// Merges the notes beyond the stock in one round, if they are very many and that is free.
    pub(crate) async fn merge_pile(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        let (keysets, stock) =
            (self.sound_keysets()?, Denomination::all().flat_map(|d| [d; STOCK_NOTES]));
        let mut pile = self.store.tally_held(&keysets)?.beyond(&stock.collect());
        pile[Denomination::LARGEST] = 0;
        let is_due = pile.count() >= PILE_NOTES_MIN
            && self.fee() == NoteFee::default()
            && self.may_pay().is_ok()
            && !self.has_met_closed_keyset()?;
        if is_due {
            network.ping().await?;
            self.exchange_all(network, &keysets, &merges(pile, self.fee())?).await?;
        }
        Ok(is_due)
    }

    /// Splits or merges notes until some that `fit` are worth exactly `amount`.
    pub(crate) async fn gather(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        fit: Fit,
    ) -> Result<Vec<Note>, Error> {
        self.rehearse(amount, fit)?;
        while let Some(plan) = next_change(self.spendable(amount)?, amount, fit, self.fee())? {
            self.prepare(network, plan, None).await?;
        }
        Ok(select(self.spendable(amount)?, amount).taken)
    }

    /// Plays [`Self::gather`] through on denominations alone. Returns its fees, or fails if it would.
    ///
    /// Otherwise the wallet could pay for a split or a merge, and then lack that very fee.
    pub(crate) fn rehearse(&self, amount: Amount, fit: Fit) -> Result<Amount, Error> {
        let mut held = self.spendable(amount)?;
        let total = worth(&held)?;
        while let Some(plan) = next_change(held.clone(), amount, fit, self.fee())? {
            play(&mut held, &plan);
            if worth(&held)? < amount {
                return Err(Error::NoneLeftForMerging(total.try_sub(worth(&held)?)?));
            }
        }
        Ok(total.try_sub(worth(&held)?)?)
    }

    /// Makes the change that a payment needs, and returns the number of that operation.
    ///
    /// The payment is not written down yet, so nothing resumes it.
    pub(crate) async fn prepare(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        change: Plan,
        pointer: Option<Pointer>,
    ) -> Result<u64, Error> {
        network.ping().await?;
        let written = self.begin_change(change, pointer)?;
        match self.run(network, written).await {
            Progress::Failed(_, failure) => Err(Error::Preparing(failure)),
            Progress::Pending { number, why }
            | Progress::InDoubt { number, why: Doubt::MaybeWritten(why) } => {
                Err(Error::ChangeUnfinished { number, cause: why.into() })
            }
            // The other doubts befall only deposits and locked tokens.
            Progress::Done(Operation { number, .. }) | Progress::InDoubt { number, .. } => {
                Ok(number)
            }
        }
    }

    /// Drafts the request of `operation` that hands in these notes of our own.
    pub(crate) fn spend(
        &self,
        operation: &mut Operation,
        notes: &[Note],
        wanted: Wanted,
    ) -> Result<(), Error> {
        self.draft(operation, self.set_aside(operation, notes, None)?, wanted)
    }

    /// Takes `notes` out of the balance, as the inputs of a request with this `pointer`.
    pub(crate) fn set_aside(
        &self,
        operation: &Operation,
        notes: &[Note],
        pointer: Option<Pointer>,
    ) -> Result<Inputs, Error> {
        for note in notes {
            self.store.move_note(note.serial, State::Pending, operation.number)?;
        }
        Ok(self.pointing(notes, pointer))
    }

    fn begin_change(&self, plan: Plan, pointer: Option<Pointer>) -> Result<Written, Error> {
        self.begin(Kind::Change, worth(&plan.inputs)?, |op| {
            self.draft(op, self.set_aside(op, &plan.inputs, pointer)?, Wanted::notes(plan.outputs))
        })
    }

    /// A long token is better than none, if the fees or a closed keyset forbid a short one.
    fn fit_for_token(&self, amount: Amount) -> Result<Fit, Error> {
        let can_shorten =
            !self.has_met_closed_keyset()? && self.rehearse(amount, Fit::ShortToken).is_ok();
        Ok(if can_shorten { Fit::ShortToken } else { Fit::Token })
    }
}

/// The request that brings `held` nearer to having `amount` in notes that `fit`, unless it has.
fn next_change(
    held: Vec<Note>,
    amount: Amount,
    fit: Fit,
    fee: NoteFee,
) -> Result<Option<Plan>, Error> {
    let selection = select(held, amount);
    if selection.taken.len() > fit.notes_max() {
        Ok(Some(merge(selection.taken, fee)?))
    } else if fit == Fit::ShortToken
        && let Some(plan) = shorten(&selection, amount, fee)?
    {
        Ok(Some(plan))
    } else if selection.missing > Amount::ZERO {
        let fees = price(selection.missing, fee)?.try_sub(selection.missing)?;
        let plan = split(selection, amount, fee)?.filter(|plan| plan.inputs.len() <= INPUTS_MAX);
        plan.map(Some).ok_or(Error::NoneLeftForFee(fees))
    } else {
        Ok(None)
    }
}
