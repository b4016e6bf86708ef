//! A member's calls with one result each, so that `unwrap` means "done" and nothing less.

use std::fmt;

use harbormint_protocol::{Address, Amount, LockedToken, Payee, Token};
use harbormint_wallet::{
    Destination, Doubt, Error, Failure, Kind, Operation, Party, Progress, Status, Wallet, Written,
};

use crate::fake::Network;

/// A wallet whose methods that move money are wrapped. The others are reached through `Deref`.
pub struct Calls(pub Wallet);

#[derive(Debug)]
pub enum NotDone {
    NotStarted(Error),
    Started(Box<Progress>),
}

pub type Said<T = Operation> = Result<T, NotDone>;

impl Calls {
    pub async fn faucet(&mut self, network: &Network, amount: Amount) -> Said {
        done(self.0.faucet(network, amount).await?)
    }

    pub async fn deposit(&mut self, network: &Network, amount: Amount) -> Said {
        done(self.0.deposit(network, amount).await?)
    }

    pub fn send(&mut self, amount: Amount) -> Result<(Operation, Token), Error> {
        self.0.send(amount).map(saved)
    }

    pub fn receive_offline(&mut self, token: &Token) -> Result<Operation, Error> {
        self.0.receive_offline(token).map(saved)
    }

    pub fn accept_offline(&mut self, token: &LockedToken) -> Result<Operation, Error> {
        self.0.accept_offline(token).map(saved)
    }

    pub async fn receive(&mut self, network: &Network, token: &Token) -> Said {
        done(self.0.receive(network, token).await?)
    }

    pub async fn accept(&mut self, network: &Network, token: &LockedToken) -> Said {
        done(self.0.accept(network, token).await?)
    }

    pub async fn recover(&mut self, network: &Network, token: &LockedToken) -> Said {
        done(self.0.recover(network, token).await?)
    }

    pub async fn take_back(&mut self, network: &Network, number: u64) -> Said {
        done(self.0.take_back(network, number).await?)
    }

    pub async fn lock(
        &mut self,
        network: &Network,
        amount: Amount,
        to: Payee,
    ) -> Said<(Operation, LockedToken)> {
        let payment = done(self.0.lock(network, amount, to).await?)?;
        let token = self.0.locked_token(payment.number).unwrap();
        Ok((payment, token))
    }

    /// The member's own address stands for a fresh account of the member's.
    pub async fn redeem(&mut self, network: &Network, amount: Amount, to: Address) -> Said {
        let to = if to == self.0.address() { Destination::Own } else { Destination::Account(to.0) };
        done(self.0.redeem(network, amount, to).await?)
    }

    pub async fn restore(&mut self, network: &Network, paid: Option<Payee>) -> Said {
        done(self.0.restore(network, paid.as_slice()).await?)
    }

    /// Asks about each unclaimed payment, and returns those that have changed.
    pub async fn check_sent(&mut self, network: &Network) -> Result<Vec<Operation>, Error> {
        let mut changed = Vec::new();
        for before in self.0.history(u32::MAX)?.iter().filter(|op| op.status == Status::Unclaimed) {
            let now = self.0.check_payment(network, before.number).await?;
            changed.extend(
                Some(now).filter(|now| (now.lost, now.status) != (before.lost, before.status)),
            );
        }
        Ok(changed)
    }

    /// Asks about everything, and returns the line for what another device has spent.
    pub async fn check_held(&mut self, network: &Network) -> Result<Option<Operation>, Error> {
        Ok(self.0.check_all(network).await?.into_iter().find(|op| op.kind == Kind::Overtaken))
    }

    /// Reads the restore notices, and returns how much of the balance another device has taken.
    pub async fn overtaken_by(&mut self, network: &Network) -> u64 {
        let changed = self.0.read_notices(network).await.unwrap();
        changed.iter().filter(|op| op.kind == Kind::Overtaken).map(|op| op.amount.0).sum()
    }
}

impl NotDone {
    pub fn code(&self) -> u16 {
        match self {
            Self::NotStarted(error) => error.code(),
            Self::Started(progress) => progress.code().unwrap(),
        }
    }

    pub fn failure(&self) -> Option<Failure> {
        let Progress::Failed(_, failure) = self.progress()? else { return None };
        Some(failure.clone())
    }

    /// The number of the operation that the wallet will carry on.
    pub fn unfinished(&self) -> Option<u64> {
        match self.progress()? {
            Progress::Pending { number, .. }
            | Progress::InDoubt { number, why: Doubt::MaybeWritten(_) } => Some(*number),
            _ => None,
        }
    }

    pub fn delay(&self) -> Option<&Error> {
        if let Progress::Pending { why, .. } = self.progress()? { Some(why) } else { None }
    }

    pub fn waits_for(&self) -> Option<Party> {
        if let Error::NoAnswer { party, .. } = self.delay()? { Some(*party) } else { None }
    }

    fn progress(&self) -> Option<&Progress> {
        if let Self::Started(progress) = self { Some(progress) } else { None }
    }
}

fn done(progress: Progress) -> Said {
    match progress {
        Progress::Done(operation) => Ok(operation),
        other => Err(NotDone::Started(other.into())),
    }
}

/// These tests never fail a sync, so no write is in doubt.
fn saved<T>(written: Written<T>) -> T {
    written.saved().unwrap()
}

impl From<Error> for NotDone {
    fn from(error: Error) -> Self {
        Self::NotStarted(error)
    }
}

impl fmt::Display for NotDone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotStarted(error) => error.fmt(f),
            Self::Started(progress) => progress.fmt(f),
        }
    }
}

impl std::ops::Deref for Calls {
    type Target = Wallet;

    fn deref(&self) -> &Wallet {
        &self.0
    }
}

impl std::ops::DerefMut for Calls {
    fn deref_mut(&mut self) -> &mut Wallet {
        &mut self.0
    }
}
