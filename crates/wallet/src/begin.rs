//! The operations that need a network. Each is written down, and then handed to `finish.rs`.

use harbormint_client::Mint;
use harbormint_protocol::{
    Address, Amount, Denomination, Inputs, Nonce, Note, Overflow, Payout, Rejection, Serial, Token,
    limits::{INPUTS_MAX, TOKEN_NOTES_MAX},
};
use harbormint_reserve::{Accounts, Reserve, SignedTransfer, Transfer};

use crate::{
    Error, Kind, Network, Operation, Wallet,
    change::{Selection, fewest, price, restock, select, surplus, sweep},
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
        let operation = self.store.add_operation(Kind::Faucet(self.sign(transfer)), amount)?;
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
        let operation = self.store.add_operation(Kind::Deposit(self.sign(transfer)), amount)?;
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
    pub async fn redeem(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        Address(account): Address,
    ) -> Result<Operation, Error> {
        if account == self.federation.account() {
            return Err(Rejection::BadPayout.into());
        }
        loop {
            let Selection { mut taken, mut left, missing } =
                select(self.spendable(amount)?, amount);
            if missing > Amount::ZERO {
                taken.push(left.remove(0));
                sweep(&mut left, &mut taken);
            }
            if taken.len() > INPUTS_MAX {
                self.merge(network, taken).await?;
                continue;
            }
            let change = |surplus| Ok(restock(surplus, &left, self.fee()));
            let payout = Some(Payout { account, amount });
            let operation = self.spend(Kind::Redeem(account), amount, &taken, change, payout)?;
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

    /// Splits the largest note if a smaller denomination has run out, for payments to come.
    pub async fn restock(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Option<Operation>, Error> {
        if !self.is_short_of_change()? {
            return Ok(None);
        }
        // Without a mint the note would be set aside just when the member needs it offline.
        network.check(&[Serial(rand::random())]).await?;
        let notes = select(self.store.notes(State::Held)?, Amount::ZERO).left;
        let (largest, kept) = notes.split_at(1);
        let split = |surplus| Ok(restock(surplus, kept, self.fee()));
        let operation = self.spend(Kind::Change, worth(largest)?, largest, split, None)?;
        self.succeed(network, operation).await.map(Some)
    }

    /// Splits or merges notes until at most `notes_max` are worth exactly `amount`.
    pub(crate) async fn gather(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        notes_max: usize,
    ) -> Result<Vec<Note>, Error> {
        loop {
            let Selection { taken, mut left, missing } = select(self.spendable(amount)?, amount);
            if taken.len() > notes_max {
                self.merge(network, taken).await?;
            } else if missing > Amount::ZERO {
                // The largest notes go furthest in making up the small ones.
                let price = price(missing, self.fee())?;
                let covers = |count: &usize| worth(&left[..*count]).is_ok_and(|sum| sum >= price);
                let count = (1..=left.len().min(INPUTS_MAX)).find(covers);
                let count = count.ok_or(Error::NoneLeftForFee(price.try_sub(missing)?))?;
                let mut whole: Vec<_> = left.drain(..count).collect();
                sweep(&mut left, &mut whole);
                let split = |surplus: Amount| {
                    let others = restock(surplus.try_sub(price)?, &left, self.fee());
                    Ok(others.into_iter().chain(missing.denominations()).collect())
                };
                let operation = self.spend(Kind::Change, worth(&whole)?, &whole, split, None)?;
                self.succeed(network, operation).await?;
            } else {
                return Ok(taken);
            }
        }
    }

    /// Turns as many of `notes` as one request can take into fewer.
    async fn merge(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        mut notes: Vec<Note>,
    ) -> Result<Operation, Error> {
        notes.truncate(INPUTS_MAX);
        let merged = |surplus| Ok(fewest(surplus, self.fee()));
        let operation = self.spend(Kind::Change, worth(&notes)?, &notes, merged, None)?;
        self.succeed(network, operation).await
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
        self.store.transact(|| {
            let mut operation = self.store.add_operation(kind, amount)?;
            for note in notes {
                self.store.move_note(note.serial, State::Pending, operation.number)?;
            }
            let inputs = Inputs::Notes(notes.to_vec());
            let wanted = divide(surplus(&inputs, payout, self.fee())?)?;
            self.draft(&mut operation, inputs, wanted, payout)?;
            self.store.save(&operation)?;
            Ok(operation)
        })
    }

    pub(crate) async fn succeed(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: Operation,
    ) -> Result<Operation, Error> {
        let operation = self.finish(network, operation).await?;
        operation.failure().map_or(Ok(operation), Err)
    }

    pub(crate) fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.federation.charter().reserve.identity, &self.keys.account())
    }
}
