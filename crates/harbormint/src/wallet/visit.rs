//! What each command does with the wallet, once that is open.

use std::time::Duration;

use futures::future::OptionFuture;
use harbormint_protocol::Amount;
use harbormint_reserve::HttpReserve;
use harbormint_transport::proxy::Proxy;
use harbormint_wallet::{
    AnyToken, Backup, Doubt, Error, Kind, Network, Operation, Progress, Route, Status, Waiting,
    Wallet, Written,
};
use tokio::signal::ctrl_c;

use super::{
    Action,
    action::destination,
    consent::{Audience, Proposal},
    history,
    output::News,
    report::{self, Report},
    requests, updates,
};

/// How long each question may hold up a command that is about something else.
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);

/// One command's use of an open wallet.
pub struct Visit<'a> {
    pub wallet: Wallet,
    pub network: Network<Route, HttpReserve>,
    pub proxy: Proxy,
    pub audience: Audience,
    /// The amount that the command names, or zero.
    pub amount: Amount,
    /// The request that the command has waited for, and the token that has come.
    pub awaited: Option<(&'a mut Waiting, String)>,
    /// What the member has given on standard input, for a command that reads words.
    pub backup: Option<Backup>,
    pub news: &'a mut News,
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
        let outcome = outcome.unwrap_or_else(|| match action {
            Action::PayMany(payroll) => self.stopped_paying(payroll),
            _ => self.stopped(begun_after),
        });
        // The outcome stands, whatever else cannot be read.
        let _ = self.add_news(before, &was_pending);
        self.news.note_fee = self.wallet.fee();
        self.news.went_direct = self.network.went_direct();
        if self.news.went_direct {
            self.network.follow_amendments(self.network.timeout.min(RESUME_TIMEOUT)).await;
        }
        // The next command finds them again.
        let _ = self.wallet.keep_amendments();
        self.news.wind_down = self.wallet.wind_down();
        self.news.needs_backup =
            action.asks_for_backup() && matches!(self.wallet.is_backed_up(), Ok(false));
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
        let is_check = matches!(action, Action::Check { payment: None, .. });
        let patience = timeout.min(RESUME_TIMEOUT);
        self.network.timeout = if is_check { timeout } else { patience };
        if action.resumes_first() {
            self.news.finished.extend(self.wallet.resume(&self.network).await?);
        }
        let (network, wallet) = (&self.network, &mut self.wallet);
        let amendments = action.is_online().then(|| network.follow_amendments(patience));
        let notices = action.reads_notices().then(|| wallet.read_notices(network));
        let (_, notices) =
            tokio::join!(OptionFuture::from(amendments), OptionFuture::from(notices));
        let mut silence = None;
        match notices.transpose() {
            Err(error @ Error::NoAnswer { .. }) => silence = Some(error),
            changed => self.news.finished.extend(changed?.into_iter().flatten()),
        }
        self.network.timeout = timeout;
        if action.relies_on_keys() && self.wallet.is_copy()? {
            return Err(Error::StaleCopy);
        }
        if silence.is_none() && action.uses_balance() && self.wallet.is_copy()? {
            self.update_copy(is_check).await?;
        }
        *begun_after = Some(self.last_number()?);
        match silence {
            None => self.act(action).await,
            Some(error) if is_check && self.wallet.pending()?.is_empty() => Err(error),
            Some(error) if is_check => Ok(report::checked(&self.wallet)?.unchecked(&error)),
            Some(error) => Ok(self.act(action).await?.unchecked(&error)),
        }
    }

    /// What it leaves unfinished shows in the balance, and pays nobody.
    async fn update_copy(&mut self, is_check: bool) -> Result<(), Error> {
        // Nobody can be asked, and the original may be in use.
        if self.audience != Audience::Person
            && let Some(original) = self.wallet.original()?
            && (is_check || Wallet::exists(&original))
        {
            return Err(Error::CopyOf(original));
        }
        self.audience.agree(Some(Proposal::updating_copy(&self.wallet))).await?;
        let progress = self.wallet.restore(&self.network, &[]).await?;
        self.news.was_copy = true;
        if let Progress::Done(restore) | Progress::Failed(restore, _) = progress {
            self.news.finished.push(restore);
        }
        Ok(())
    }

    /// A member who gives up waiting must hear whether the payment will be made all the same.
    fn stopped(&self, begun_after: Option<u64>) -> Result<Report, Error> {
        let last = begun_after.ok_or(Error::Stopped)?;
        let is_own = |op: &Operation| op.number > last && op.kind != Kind::Change;
        let progress = match self.wallet.pending().map(|all| all.into_iter().find(is_own)) {
            Ok(None) => return Err(Error::Stopped),
            Ok(Some(Operation { number, .. })) => Progress::Pending { number, why: Error::Stopped },
            Err(error) => Progress::InDoubt { number: last + 1, why: Doubt::MaybeWritten(error) },
        };
        Ok(report::progress(&self.wallet, &progress))
    }

    /// Any step may come upon notes that another device has spent, and a restore finishes earlier work.
    fn add_news(&mut self, last_before: u64, was_pending: &[Operation]) -> Result<(), Error> {
        let mut news = self.wallet.history((self.last_number()? - last_before) as u32)?;
        news.retain(|op| matches!(op.kind, Kind::Overtaken | Kind::Gone));
        for before in was_pending.iter().rev() {
            news.extend(
                self.wallet.operation(before.number)?.filter(|op| op.status != Status::Pending),
            );
        }
        news.retain(|op| self.news.finished.iter().all(|it| it.number != op.number));
        self.news.finished.splice(..0, news.into_iter().rev());
        Ok(())
    }

    async fn act(&mut self, action: &Action) -> Result<Report, Error> {
        let (wallet, network) = (&mut self.wallet, &self.network);
        let amount = self.amount;
        let proposal = Proposal::of(action, amount, wallet, &self.proxy);
        if let Some((key, to)) = action.keyed()? {
            return self.pay_once(key, to, proposal).await;
        }
        let mut proposal = proposal?;
        if let Action::Deposit { .. } = action {
            proposal = Proposal::with_transfer_fee(proposal, network.transfer_fee().await?);
        }
        self.audience.agree(proposal).await?;
        let progress = match *action {
            Action::Join { .. } => return report::joined(wallet, self.audience),
            Action::Words { .. } => return self.words(),
            Action::History(ref listing) => {
                return wallet.reading(|| history::report(wallet, listing, self.audience));
            }
            Action::PayMany(ref payroll) => return self.pay_many(payroll).await,
            Action::Request(ref asking) => {
                return match self.awaited.take() {
                    Some((waiting, token)) => {
                        self.take_awaited(waiting, &token, asking.offline).await
                    }
                    None => Ok(requests::made(&wallet.request(asking.order(amount))?, asking)),
                };
            }
            Action::Pay { ref request, offline } => {
                return self.pay(&request.parse()?, offline).await;
            }
            Action::Proof { ref payment } => return self.proof(payment),
            Action::Address => return Ok(report::payee(wallet.payee()?)),
            Action::MintUpdate { after } => return Ok(updates::shown(&wallet.update_after(after))),
            Action::Token { number, .. } => return self.token(number),
            Action::Send { offline, .. } => return self.send(amount, offline).await,
            Action::Receive { ref token, offline } => return self.receive(token, offline).await,
            Action::Check { payment: None, all } => return self.check(all).await,
            Action::Check { payment: Some(ref it), .. } => return self.check_payment(it).await,
            Action::Balance { .. } => return report::balance(wallet),
            Action::Account => return self.account().await,
            Action::Faucet { .. } => wallet.faucet(network, amount).await?,
            Action::Deposit { .. } => wallet.deposit(network, amount).await?,
            Action::Recover { ref token } => wallet.recover(network, &token.parse()?).await?,
            Action::TakeBack { number } => wallet.take_back(network, number).await?,
            Action::Lock { ref to, .. } => wallet.lock(network, amount, to.parse()?).await?,
            Action::Redeem { ref to, .. } => {
                wallet.redeem(network, amount, destination(to)?).await?
            }
            Action::Restore { ref paid, .. } => {
                let mut paid = paid.iter().map(|it| it.parse()).collect::<Result<Vec<_>, _>>()?;
                paid.extend(self.backup.iter().flat_map(|backup| backup.paid.iter().copied()));
                wallet.restore(network, &paid).await?
            }
        };
        let report = report::progress(wallet, &progress);
        Ok(match (action, &progress) {
            (Action::Restore { .. }, _) => report.of_restore(self.backup.is_none()),
            (Action::TakeBack { .. }, Progress::Failed(op, _)) if op.lost > Amount::ZERO => report
                .adding(
                    "That came too late: the payee, or someone who saw the token, was quicker.",
                ),
            _ => report,
        })
    }

    async fn send(&mut self, amount: Amount, offline: bool) -> Result<Report, Error> {
        if !offline {
            self.wallet.make_change(&self.network, amount).await?;
        }
        Ok(match self.wallet.send(amount)?.saved() {
            Ok((payment, token)) => report::sent(&self.wallet, &payment, &token),
            Err(in_doubt) => report::progress(&self.wallet, &in_doubt),
        })
    }

    pub async fn receive(&mut self, token: &str, offline: bool) -> Result<Report, Error> {
        let (wallet, network) = (&mut self.wallet, &self.network);
        if let Some(report) = updates::take(wallet, token)? {
            return Ok(report);
        }
        // With no network, to write it down is all that was asked.
        let kept = |written: Written| written.saved().map_or_else(|doubt| *doubt, Progress::Done);
        let progress = match (token.parse()?, offline) {
            (AnyToken::Open(token), true) => kept(wallet.receive_offline(&token)?),
            (AnyToken::Open(token), false) => wallet.receive(network, &token).await?,
            (AnyToken::Locked(token), true) => kept(wallet.accept_offline(&token)?),
            (AnyToken::Locked(token), false) => wallet.accept(network, &token).await?,
        };
        let report = report::progress(wallet, &progress);
        let Progress::Done(taken) = progress else { return Ok(report) };
        Ok(match wallet.request_of(taken.number) {
            Ok(Some(request)) => requests::with_standing(report, &request, taken.amount),
            _ => report,
        })
    }

    fn words(&self) -> Result<Report, Error> {
        match &self.backup {
            Some(written) => {
                self.wallet.confirm_backup(&written.seed).map(|()| report::backed_up())
            }
            None => report::backup(&self.wallet),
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

    async fn account(&mut self) -> Result<Report, Error> {
        let accounts = self.wallet.accounts()?;
        self.network.timeout = self.network.timeout.min(RESUME_TIMEOUT);
        report::account(&self.wallet, &accounts, self.network.reserve_balances(&accounts).await)
    }

    async fn check_payment(&mut self, payment: &str) -> Result<Report, Error> {
        if let Ok(number) = payment.parse() {
            let payment = self.wallet.check_payment(&self.network, number).await?;
            return Ok(report::checked_payment(&self.wallet, &payment));
        }
        let (token, own): (AnyToken, _) = (payment.parse()?, self.wallet.payee()?);
        let is_for_another = matches!(&token, AnyToken::Locked(token) if token.payee != own);
        let spent = self.wallet.check_token(&self.network, &token).await?;
        Ok(report::checked_token(token.amount()?, spent, is_for_another))
    }

    async fn check(&mut self, all: bool) -> Result<Report, Error> {
        if let Some(unanswered) = self.deliver_all().await? {
            return Ok(unanswered);
        }
        match self.ask_and_restock(all).await {
            Ok(Some(not_done)) => return Ok(report::progress(&self.wallet, &not_done)),
            Err(Error::NoAnswer { .. }) if !self.wallet.pending()?.is_empty() => {}
            asked => drop(asked?),
        }
        report::checked(&self.wallet)
    }

    /// Returns the request for change that is not done, if there is one.
    async fn ask_and_restock(&mut self, all: bool) -> Result<Option<Progress>, Error> {
        if all {
            self.news.finished.extend(self.wallet.check_all(&self.network).await?);
        }
        // While one request for change has no answer, another would only set more notes aside.
        if self.wallet.pending()?.iter().all(|operation| operation.kind != Kind::Change) {
            for progress in self.wallet.restock(&self.network).await? {
                let Progress::Done(change) = progress else { return Ok(Some(progress)) };
                self.news.finished.push(change);
            }
        }
        Ok(None)
    }

    fn last_number(&self) -> Result<u64, Error> {
        Ok(self.wallet.history(1)?.first().map_or(0, |operation| operation.number))
    }
}
