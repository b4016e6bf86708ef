//! What each command does with the wallet, once that is open.

use std::time::Duration;

use harbormint_protocol::Amount;
use harbormint_reserve::HttpReserve;
use harbormint_wallet::{Error, Kind, Network, Operation, Route, Status, Wallet};
use tokio::signal::ctrl_c;

use super::{
    Action,
    input::{AnyToken, parse_token},
    report::{self, Report},
};

/// How long each question may hold up a command that is about something else.
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);

/// One command's use of an open wallet.
pub struct Visit<'a> {
    pub wallet: Wallet,
    pub network: Network<Route, HttpReserve>,
    /// Earlier operations that have ended during this command.
    pub finished: &'a mut Vec<Operation>,
}

impl Visit<'_> {
    pub async fn perform(mut self, action: &Action) -> Result<Report, Error> {
        let (before, was_pending) = (self.last_number()?, self.wallet.pending()?);
        let mut begun_after = None;
        let outcome = tokio::select! {
            biased;
            Ok(()) = ctrl_c() => None,
            outcome = self.catch_up_and_act(action, &mut begun_after) => Some(outcome),
        };
        let outcome = outcome.unwrap_or_else(|| Err(self.stopped(begun_after)));
        // The outcome stands, whatever else cannot be read.
        let _ = self.add_news(before, &was_pending);
        self.network.close().await;
        outcome
    }

    /// Sets `begun_after` to the last number in the history before the command's own work.
    async fn catch_up_and_act(
        &mut self,
        action: &Action,
        begun_after: &mut Option<u64>,
    ) -> Result<Report, Error> {
        let timeout = self.network.timeout;
        self.network.timeout = timeout.min(RESUME_TIMEOUT);
        if action.resumes_first() {
            self.finished.extend(self.wallet.resume(&self.network).await?);
        }
        let is_overtaken =
            if action.asks_if_overtaken() { self.is_overtaken().await? } else { Some(false) };
        self.network.timeout = timeout;
        if is_overtaken == Some(true) {
            self.drop_spent().await?;
        }
        *begun_after = Some(self.last_number()?);
        let outcome = self.act(action).await;
        let spends_own = matches!(action, Action::Lock { .. } | Action::Redeem { .. });
        if spends_own && matches!(outcome, Err(Error::Spent { .. })) {
            self.network.timeout = timeout.min(RESUME_TIMEOUT);
            // The next `balance` or `check` asks again, if this gets no answer.
            if matches!(self.is_overtaken().await, Ok(Some(true))) {
                let _ = self.drop_spent().await;
            }
        }
        if is_overtaken.is_none() { outcome.map(report::unchecked) } else { outcome }
    }

    /// A member who gives up waiting must hear whether the payment will be made all the same.
    fn stopped(&self, begun_after: Option<u64>) -> Error {
        let Some(last) = begun_after else { return Error::Stopped };
        let is_own = |op: &Operation| op.number > last && op.kind != Kind::Change;
        let cause = "the command was stopped".into();
        match self.wallet.pending().map(|pending| pending.into_iter().find(is_own)) {
            Ok(None) => Error::Stopped,
            Ok(Some(Operation { number, .. })) => Error::Interrupted { number, cause },
            Err(_) => Error::MaybeBegun { number: last + 1, cause },
        }
    }

    /// Any step may come upon notes that another device has spent, and a restore finishes earlier work.
    fn add_news(&mut self, last_before: u64, was_pending: &[Operation]) -> Result<(), Error> {
        let first = was_pending.first().map_or(last_before + 1, |operation| operation.number);
        let mut news = self.wallet.history((self.last_number()? + 1 - first) as u32)?;
        let is_in =
            |list: &[Operation], op: &Operation| list.iter().any(|it| it.number == op.number);
        news.retain(|op| match op.kind {
            Kind::Overtaken | Kind::Gone => op.number > last_before,
            _ => {
                op.status != Status::Pending && is_in(was_pending, op) && !is_in(self.finished, op)
            }
        });
        self.finished.splice(..0, news.into_iter().rev());
        Ok(())
    }

    async fn act(&mut self, action: &Action) -> Result<Report, Error> {
        let operation = match *action {
            Action::Join { .. } => return Ok(report::joined(&self.wallet)),
            Action::Words => return report::backup(&self.wallet),
            Action::History { last, .. } => {
                return Ok(report::history(&self.wallet.history(last)?));
            }
            Action::Address => return Ok(report::payee(self.wallet.payee()?)),
            Action::Token { number, .. } => return self.token(number),
            Action::Lock { amount, ref to } => {
                let (payment, token) =
                    self.wallet.lock(&self.network, Amount(amount), to.parse()?).await?;
                return Ok(report::locked(&self.wallet, &payment, &token));
            }
            Action::Restore { ref paid, ref invite } => {
                let paid = paid.as_deref().map(str::parse).transpose()?;
                let restore = self.wallet.restore(&self.network, paid).await?;
                return Ok(report::restored(&self.wallet, &restore, invite.is_none()));
            }
            Action::Send { amount, offline } => return self.send(Amount(amount), offline).await,
            Action::Check { token: None, all } => return self.check(all).await,
            Action::Check { token: Some(ref token), .. } => return self.check_token(token).await,
            Action::Balance { .. } => return report::balance(&self.wallet),
            Action::Account => {
                let address = self.wallet.address();
                self.network.timeout = self.network.timeout.min(RESUME_TIMEOUT);
                return Ok(report::account(address, self.network.reserve_balance(address).await));
            }
            Action::Faucet { amount } => self.wallet.faucet(&self.network, Amount(amount)).await?,
            Action::Deposit { amount } => {
                self.wallet.deposit(&self.network, Amount(amount)).await?
            }
            Action::Receive { ref token, offline } => self.receive(token, offline).await?,
            Action::Recover { ref token } => {
                self.wallet.recover(&self.network, &token.parse()?).await?
            }
            Action::TakeBack { number } => self.wallet.take_back(&self.network, number).await?,
            Action::Redeem { amount, ref to } => {
                let to = to.as_deref().map_or(Ok(self.wallet.address()), str::parse)?;
                self.wallet.redeem(&self.network, Amount(amount), to).await?
            }
        };
        Ok(report::operation(&self.wallet, &operation))
    }

    /// Touches the network only if the notes at hand will not do.
    async fn send(&mut self, amount: Amount, offline: bool) -> Result<Report, Error> {
        let (payment, token) = match self.wallet.send(amount) {
            Err(Error::NoChange) if !offline => {
                self.wallet.make_change(&self.network, amount).await?;
                self.wallet.send(amount)?
            }
            sent => sent?,
        };
        Ok(report::sent(&self.wallet, &payment, &token))
    }

    async fn receive(&mut self, token: &str, offline: bool) -> Result<Operation, Error> {
        match (parse_token(token)?, offline) {
            (AnyToken::Open(token), true) => self.wallet.receive_offline(&token),
            (AnyToken::Open(token), false) => self.wallet.receive(&self.network, &token).await,
            (AnyToken::Locked(token), true) => self.wallet.accept_offline(&token),
            (AnyToken::Locked(token), false) => self.wallet.accept(&self.network, &token).await,
        }
    }

    fn token(&self, number: u64) -> Result<Report, Error> {
        Ok(match self.wallet.token(number) {
            Ok(token) => report::token(&token, token.amount()?),
            Err(Error::NoToken(_)) => {
                let token = self.wallet.locked_token(number)?;
                report::token(&token, token.amount()?)
            }
            Err(error) => return Err(error),
        })
    }

    async fn check_token(&mut self, token: &str) -> Result<Report, Error> {
        let token = parse_token(token)?;
        let own = self.wallet.payee()?;
        let is_for_another = matches!(&token, AnyToken::Locked(token) if token.payee != own);
        let (spent, amount) = match token {
            AnyToken::Open(token) => {
                (self.wallet.check_token(&self.network, &token).await?, token.amount()?)
            }
            AnyToken::Locked(token) => {
                (self.wallet.check_locked(&self.network, &token).await?, token.amount()?)
            }
        };
        Ok(report::checked_token(amount, spent, is_for_another))
    }

    async fn check(&mut self, all: bool) -> Result<Report, Error> {
        self.finished.extend(self.wallet.resume(&self.network).await?);
        match self.ask_and_restock(all).await {
            Err(Error::NoAnswer { .. }) if !self.wallet.pending()?.is_empty() => {}
            asked => asked?,
        }
        report::checked(&self.wallet)
    }

    async fn ask_and_restock(&mut self, all: bool) -> Result<(), Error> {
        if all || self.wallet.is_overtaken(&self.network).await? {
            self.wallet.check_held(&self.network).await?;
        }
        self.finished.extend(self.wallet.check_sent(&self.network).await?);
        // While one request for change has no answer, another would only set more notes aside.
        if self.wallet.pending()?.iter().all(|operation| operation.kind != Kind::Change) {
            self.finished.extend(self.wallet.restock(&self.network).await?);
        }
        Ok(())
    }

    /// `None` if the mint does not answer.
    async fn is_overtaken(&mut self) -> Result<Option<bool>, Error> {
        match self.wallet.is_overtaken(&self.network).await {
            Err(Error::NoAnswer { .. }) => Ok(None),
            answer => answer.map(Some),
        }
    }

    async fn drop_spent(&mut self) -> Result<(), Error> {
        self.wallet.check_held(&self.network).await?;
        self.finished.extend(self.wallet.check_sent(&self.network).await?);
        Ok(())
    }

    fn last_number(&self) -> Result<u64, Error> {
        Ok(self.wallet.history(1)?.first().map_or(0, |operation| operation.number))
    }
}
