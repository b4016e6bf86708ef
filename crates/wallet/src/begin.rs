//! The operations that need a network. Each is written down, and then handed to `finish.rs`.

use harbormint_client::Mint;
use harbormint_protocol::{
    Address, Amount, Conflict, Denomination, Inputs, Nonce, Note, NoteFee, Overflow, Payout,
    Rejection, Token,
    limits::{INPUTS_MAX, TOKEN_NOTES_MAX},
};
use harbormint_reserve::{Accounts, Reserve, SignedTransfer, Transfer};

use crate::{
    Error, Kind, Network, Operation, Status, Wallet,
    change::{fewest, price, select, surplus},
    plan::{Plan, restock, split, tidy, to_redeem},
    store::State,
    wallet::{check_amount, worth},
};

impl Wallet {
    /// Fills the member's account at the simulated reserve.
    pub async fn faucet(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<Operation, Error> {
        check_amount(amount)?;
        let transfer =
            Transfer::faucet(self.keys.account().public(), amount, Nonce(rand::random()));
        let operation = self.begin(Kind::Faucet(self.sign(transfer)), amount, |_| Ok(()))?;
        self.succeed(network, operation).await
    }

    /// Turns money in the member's account at the reserve into notes.
    pub async fn deposit(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<Operation, Error> {
        check_amount(amount)?;
        // One for the deposit, and one for its first note.
        self.check_outlasts_fees(amount, 2)?;
        let nonce = Nonce(rand::random());
        let transfer = Transfer {
            from: Some(self.address().0),
            to: self.federation.account(),
            amount,
            claim: Some(self.keys.claim(nonce).public()),
            nonce,
        };
        let operation = self.begin(Kind::Deposit(self.sign(transfer)), amount, |_| Ok(()))?;
        self.succeed(network, operation).await
    }

    /// Verifies a token and reissues its notes. If only some are spent, it keeps the others.
    pub async fn receive(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &Token,
    ) -> Result<Operation, Error> {
        let operation = self.receive_offline(token)?;
        self.succeed(network, operation).await
    }

    /// Reissues the notes of an unclaimed payment, so that its token is worth nothing.
    ///
    /// If the payee has been quicker, it fails with [`Error::Spent`].
    pub async fn take_back(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
    ) -> Result<Operation, Error> {
        if self.store.locked_token(number)?.is_some() {
            return Err(Error::OtherPayee);
        }
        let token = self.token(number)?;
        self.receive(network, &token).await
    }

    /// Has the mint pay `amount` to an account at the reserve: all of it, or nothing.
    ///
    /// Where merging would cost a fee or is refused, notes that fill several requests are paid out in
    /// parts. Only another device that spends some between the parts, or a closed keyset, can then
    /// cause [`Error::PartlyPaid`].
    pub async fn redeem(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        Address(account): Address,
    ) -> Result<Operation, Error> {
        if account == self.federation.account() {
            return Err(Rejection::BadPayout.into());
        }
        let mut may_merge = self.fee() == NoteFee::default();
        loop {
            let is_change_free = may_merge && !self.has_met_closed_keyset()?;
            let (taken, left) = to_redeem(self.spendable(amount)?, amount, is_change_free);
            if taken.len() > INPUTS_MAX {
                if may_merge {
                    let needs_no_change = worth(&taken)? == amount;
                    match self.prepare(network, merge(taken, self.fee())?).await {
                        Err(Error::Closed(Conflict::KeysetClosed)) if is_change_free => {}
                        Err(Error::Closed(_)) if needs_no_change => may_merge = false,
                        merged => merged?,
                    }
                } else if self.drop_spent(network, &taken).await?.is_empty() {
                    let operation = self.begin_parts(account, amount, &taken)?;
                    return self.succeed(network, operation).await;
                }
                continue;
            }
            let change = |surplus| Ok(restock(surplus, &left, self.fee()));
            let payout = Some(Payout { account, amount });
            let operation = self.spend(Kind::Redeem(account), amount, &taken, change, payout)?;
            // No second try follows a closed keyset's refusal: a copy of the files would not know of it.
            return self.succeed(network, operation).await;
        }
    }

    /// Splits or merges notes until [`Self::send`] can pay `amount`.
    pub async fn make_change(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<(), Error> {
        self.gather(network, amount, TOKEN_NOTES_MAX).await.map(drop)
    }

    /// Splits notes until every price can be paid offline, and merges spare ones.
    ///
    /// At a mint with a fee it does nothing: the wallet does not spend the member's money unasked.
    pub async fn restock(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let mut done = Vec::new();
        while self.fee() == NoteFee::default()
            && !self.has_met_closed_keyset()?
            && let Some(plan) = tidy(self.store.notes(State::Held)?)?
        {
            network.ping().await?;
            let change = self.begin_change(plan)?;
            done.push(self.succeed(network, change).await?);
        }
        Ok(done)
    }

    /// Splits or merges notes until at most `notes_max` are worth exactly `amount`.
    pub(crate) async fn gather(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        notes_max: usize,
    ) -> Result<Vec<Note>, Error> {
        self.rehearse(amount, notes_max)?;
        while let Some(plan) = next_change(self.spendable(amount)?, amount, notes_max, self.fee())?
        {
            self.prepare(network, plan).await?;
        }
        Ok(select(self.spendable(amount)?, amount).taken)
    }

    /// Plays [`Self::gather`] through on denominations alone, and fails if that would.
    ///
    /// Otherwise the wallet could pay for a split or a merge, and then lack that very fee.
    fn rehearse(&self, amount: Amount, notes_max: usize) -> Result<(), Error> {
        let mut held = self.spendable(amount)?;
        let total = worth(&held)?;
        while let Some(plan) = next_change(held.clone(), amount, notes_max, self.fee())? {
            for input in &plan.inputs {
                if let Some(at) = held.iter().position(|note| note == input) {
                    held.swap_remove(at);
                }
            }
            let like = plan.inputs[0];
            held.extend(plan.outputs.into_iter().map(|denomination| Note { denomination, ..like }));
            if worth(&held)? < amount {
                return Err(Error::NoneLeftForMerging(total.try_sub(worth(&held)?)?));
            }
        }
        Ok(())
    }

    fn begin_change(&self, Plan { inputs, outputs }: Plan) -> Result<Operation, Error> {
        self.spend(Kind::Change, worth(&inputs)?, &inputs, |_| Ok(outputs), None)
    }

    /// Makes the change that a payment needs. The payment is not written down yet, so nothing resumes it.
    async fn prepare(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        change: Plan,
    ) -> Result<(), Error> {
        network.ping().await?;
        let made = async { self.succeed(network, self.begin_change(change)?).await };
        made.await.map(drop).map_err(|error| match error {
            Error::Unfinished { number, cause, .. }
            | Error::Interrupted { number, cause }
            | Error::MaybeBegun { number, cause } => Error::ChangeUnfinished { number, cause },
            other => other,
        })
    }

    /// Writes down an operation that hands in notes of our own, and sets them aside.
    ///
    /// `divide` turns the [`surplus`] into the new notes.
    pub(crate) fn spend(
        &self,
        kind: Kind,
        amount: Amount,
        notes: &[Note],
        divide: impl FnOnce(Amount) -> Result<Vec<Denomination>, Overflow>,
        payout: Option<Payout>,
    ) -> Result<Operation, Error> {
        self.begin(kind, amount, |operation| {
            for note in notes {
                self.store.move_note(note.serial, State::Pending, operation.number)?;
            }
            let inputs = Inputs::Notes(notes.to_vec());
            let wanted = divide(surplus(&inputs, payout, self.fee())?)?;
            self.draft(operation, inputs, wanted, payout)
        })
    }

    pub(crate) async fn succeed(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: Operation,
    ) -> Result<Operation, Error> {
        let operation = self.finish(network, operation).await?;
        if operation.status == Status::Unknown {
            return Err(Error::TakenElsewhere { number: operation.number });
        }
        operation.failure().map_or(Ok(operation), Err)
    }

    pub(crate) fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.federation.charter().reserve.identity, &self.keys.account())
    }
}

/// The request that brings `held` nearer to having `amount` in at most `notes_max`, unless it has.
fn next_change(
    held: Vec<Note>,
    amount: Amount,
    notes_max: usize,
    fee: NoteFee,
) -> Result<Option<Plan>, Error> {
    let selection = select(held, amount);
    if selection.taken.len() > notes_max {
        Ok(Some(merge(selection.taken, fee)?))
    } else if selection.missing > Amount::ZERO {
        let fees = price(selection.missing, fee)?.try_sub(selection.missing)?;
        let plan = split(selection, amount, fee)?.filter(|plan| plan.inputs.len() <= INPUTS_MAX);
        plan.map(Some).ok_or(Error::NoneLeftForFee(fees))
    } else {
        Ok(None)
    }
}

/// Turns as many of `notes` as one request can take into fewer.
fn merge(mut notes: Vec<Note>, fee: NoteFee) -> Result<Plan, Overflow> {
    notes.truncate(INPUTS_MAX);
    Ok(Plan { outputs: fewest(worth(&notes)?, fee), inputs: notes })
}
