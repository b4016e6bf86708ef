//! Carrying on all that is pending, so that no operation which is stuck holds up another.

use std::collections::BTreeSet;

use futures::future::join_all;
use harbormint_client::Mint;
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    DepositStep, Error, Kind, Network, Operation, Party, Progress, RedeemStep, RestoreStep, Status,
    Wallet, Written,
    limits::QUESTIONS_AT_ONCE_MAX,
    operations::finish::outcomes,
    plan::{padding, tally::Tally},
    store::State,
};

/// What an operation needs next. Each can be out of order while the others work.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Service {
    /// First in line: until its token is reissued, a payer can take the money back.
    Reissuing,
    Redeeming,
    Reserve,
    Attesting,
    Searching,
}

/// What came of one try at all that is pending.
#[derive(Default)]
pub(crate) struct Round {
    pub ended: Vec<Operation>,
    /// The numbers of operations that are not finished, and why. Those that need what failed another are left out.
    pub delays: Vec<(u64, Error)>,
}

impl Wallet {
    /// Carries on every pending operation, and returns those that have ended, well or badly.
    ///
    /// The others stay pending. It waits once for a silent reserve, and twice for a silent mint.
    pub async fn resume(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let Round { ended, delays } = self.carry_on(network).await?;
        for (number, why) in delays {
            if !matches!(why, Error::NoAnswer { .. } | Error::PayoutsBacklogged | Error::Paused) {
                tracing::warn!("operation {number} is not finished, because {why}");
            }
        }
        Ok(ended)
    }

    /// Carries the operation with this number as far as it goes, and says how it then stands.
    pub async fn carry_through(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
    ) -> Result<Progress, Error> {
        let operation = self.operation(number)?.ok_or(Error::NoToken(number))?;
        Ok(self.run(network, Written::Saved(operation)).await)
    }

    pub(crate) async fn carry_on(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Round, Error> {
        let mut round = self.settle(network).await?;
        let mut tried: BTreeSet<_> = round.delays.iter().map(|(number, _)| *number).collect();
        let (mut stuck, mut has_pinged) = (Vec::new(), false);
        // Operations add others, and a restore changes them, so the list is read anew each time.
        loop {
            let mut waiting = self.pending()?;
            waiting.retain(|op| {
                !tried.contains(&op.number) && !needs(op).any(|it| stuck.contains(&it))
            });
            waiting.sort_by_key(|op| needs(op).next());
            let Some(service) = waiting.first().map(|op| needs(op).next()) else {
                return Ok(round);
            };
            // One question tells a mint that is silent from one operation that is stuck.
            if !has_pinged && round.delays.iter().any(is_for_the_mint) {
                has_pinged = true;
                if network.ping().await.is_err() {
                    use Service::*;
                    stuck.extend([Reissuing, Redeeming, Attesting, Searching]);
                    continue;
                }
            }
            // The first goes alone, or each would make up the same stock of small notes.
            waiting.truncate(if round.ended.is_empty() { 1 } else { self.wave(&waiting)?.max(1) });
            let numbers: Vec<_> = waiting.iter().map(|operation| operation.number).collect();
            let ends = join_all(waiting.into_iter().map(|it| self.finish(network, it))).await;
            tried.extend(&numbers);
            for (number, end) in numbers.into_iter().zip(ends) {
                match end {
                    Ok(operation) => round.ended.push(operation),
                    Err(delay) => {
                        match delay {
                            // The mint may lack the transfer of this deposit alone.
                            Error::NoAnswer { party: Party::Mint, .. } => {
                                stuck.extend(service.filter(|it| *it != Service::Attesting));
                            }
                            Error::NoAnswer { .. } => stuck.push(Service::Reserve),
                            _ => {}
                        }
                        round.delays.push((number, delay));
                    }
                }
            }
        }
    }

    /// How many of the first in `waiting` are tokens that can be reissued at the same time.
    ///
    /// Each needs a counter, and a locked one needs all the padding that it would get alone.
    fn wave(&self, waiting: &[Operation]) -> Result<usize, Error> {
        let room = self.store.count(|counters| counters.room())?.min(QUESTIONS_AT_ONCE_MAX);
        let (mut held, samples) = (self.store.tally(State::Held)?, self.store.newest_held()?);
        for (count, operation) in waiting.iter().take(room).enumerate() {
            let locked = self.store.notes_of(operation.number, State::Locked)?;
            let padding = Tally::of(&padding(&locked, &samples, self.fee())?);
            let is_token = matches!(operation.kind, Kind::Receive | Kind::Accept);
            if !is_token || padding.beyond(&held) != Tally::EMPTY {
                return Ok(count);
            }
            held = held.beyond(&padding);
        }
        Ok(room)
    }

    /// Sends every request in flight, all at once, and acts on those that are answered.
    pub(crate) async fn settle(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Round, Error> {
        let (mut round, mut waiting) = (Round::default(), self.pending()?);
        waiting.retain(|operation| !operation.in_flight.is_empty());
        let answers = join_all(waiting.iter().map(|operation| outcomes(network, operation))).await;
        for (mut operation, outcomes) in waiting.into_iter().zip(answers) {
            match outcomes.and_then(|outcomes| self.apply(&mut operation, outcomes)) {
                Ok(()) if operation.status == Status::Pending => {}
                Ok(()) => round.ended.push(operation),
                Err(error) => round.delays.push((operation.number, error)),
            }
        }
        Ok(round)
    }
}

/// What must work for `operation` to get anywhere. The first is what it asks of the mint, if anything.
fn needs(operation: &Operation) -> impl Iterator<Item = Service> + use<> {
    use Service::*;
    let services: &[Service] = match operation.kind {
        Kind::Redeem(_, RedeemStep::Spending) => &[Redeeming],
        _ if !operation.in_flight.is_empty() => &[Reissuing],
        Kind::Faucet(_) | Kind::Transfer(_) | Kind::Redeem(_, RedeemStep::Delivering) => &[Reserve],
        Kind::Deposit(_, DepositStep::Transferring | DepositStep::Claiming) => {
            &[Attesting, Reserve]
        }
        Kind::FindDeposits => &[Searching, Reserve],
        Kind::Restore(RestoreStep::Searching) => &[Searching],
        Kind::Restore(_) | Kind::Receive | Kind::Accept => &[Reissuing],
        Kind::Send | Kind::Lock(_) | Kind::Change | Kind::Overtaken | Kind::Gone | Kind::Void => {
            &[]
        }
    };
    services.iter().copied()
}

fn is_for_the_mint((_, delay): &(u64, Error)) -> bool {
    matches!(delay, Error::NoAnswer { party: Party::Mint, .. })
}
