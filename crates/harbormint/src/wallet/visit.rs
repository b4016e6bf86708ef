//! What each command does with the wallet, once that is open.

use std::time::Duration;

use futures::future::OptionFuture;
use harbormint_protocol::{Address, Amount, PaymentRequest};
use harbormint_reserve::HttpReserve;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{
    AnyToken, Backup, Destination, Doubt, Error, Failure, Kind, Network, Operation, Progress,
    Recipient, Route, Status, Waiting, Wallet, limits::FIRST_QUESTIONS_TIMEOUT_MS,
};
use tokio::signal::ctrl_c;

use super::{
    Action,
    action::destination,
    bank,
    consent::{Audience, Proposal},
    history,
    output::News,
    report::{self, Report},
    requests, updates,
};

/// How long each question may hold up a command that is about something else.
pub const RESUME_TIMEOUT: Duration = Duration::from_millis(FIRST_QUESTIONS_TIMEOUT_MS);

/// For so long, an equal payment may be the repeat of one that has no token and was never shown.
const REPEAT_WINDOW_S: u64 = 12 * 3600;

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
    /// The mint has not answered this command's first questions.
    pub is_mint_silent: bool,
    pub news: &'a mut News,
}

impl Visit<'_> {
    pub async fn perform(mut self, action: &Action) -> Result<Report, Error> {
        let (before, was_pending) = (self.wallet.last_number()?, self.wallet.pending()?);
        let was_overtaken = self.wallet.overtaken_tokens()?;
        self.news.is_check = matches!(action, Action::Check { payment: None, .. });
        let (offer, mut begun_after) = (self.offer(), None);
        let outcome = tokio::select! {
            biased;
            Ok(()) = ctrl_c() => None,
            outcome = self.catch_up_and_act(action, &mut begun_after) => Some(outcome),
        };
        let outcome = outcome.unwrap_or_else(|| match action {
            Action::PayMany(payroll) => self.stopped_paying(payroll),
            _ => self.stopped(action, begun_after).map(|report| match offer {
                Some((request, got)) => requests::with_standing(report, &request, got),
                None => report,
            }),
        });
        // The outcome stands, whatever else cannot be read.
        let _ = self.add_news(before, &was_pending, &was_overtaken);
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
        let shown = self.shown_by(action, &outcome);
        self.network.close().await;
        self.news.shown = shown.map(|number| (self.wallet, number));
        outcome
    }

    /// The payment that the member will have had once `outcome` is printed.
    fn shown_by(&self, action: &Action, outcome: &Result<Report, Error>) -> Option<u64> {
        let has_token = outcome.as_ref().is_ok_and(|it| it.json["token"].is_string());
        if let Action::Token { number, .. } = *action {
            return has_token.then_some(number);
        }
        let payment = self.wallet.unshown().ok()??;
        let is_told = outcome.is_ok() || matches!(outcome, Err(Error::Unshown(_)));
        let needs_token = matches!(payment.kind, Kind::Send | Kind::Lock(_));
        (if needs_token { has_token } else { is_told }).then_some(payment.number)
    }

    /// The request that the command has waited for, and what its token claims to be worth.
    fn offer(&self) -> Option<(PaymentRequest, Amount)> {
        let (waiting, token) = self.awaited.as_ref()?;
        Some((waiting.request()?.clone(), token.parse::<AnyToken>().ok()?.amount().ok()?))
    }

    /// Sets `begun_after` to the last number in the history before the command's own work.
    async fn catch_up_and_act(
        &mut self,
        action: &Action,
        begun_after: &mut Option<u64>,
    ) -> Result<Report, Error> {
        let timeout = self.network.timeout;
        let is_check = self.news.is_check;
        let patience = timeout.min(RESUME_TIMEOUT);
        self.network.timeout = if is_check { timeout } else { patience };
        // What is pending may need a new roster or a new reserve.
        if action.resumes_first() && !self.wallet.pending()?.is_empty() {
            self.network.follow_amendments(patience).await;
        }
        if is_check {
            match self.wallet.revive_deposits(&self.network).await {
                Err(Error::NoAnswer { .. }) => {}
                asked => asked?,
            }
        }
        let earlier = self.earlier_take_back(action)?;
        if action.resumes_first() {
            self.news.finished.extend(self.wallet.resume(&self.network).await?);
        }
        let (network, wallet) = (&self.network, &mut self.wallet);
        // Nothing may keep an awaited token from being written down.
        let may_wait = action.is_online() && self.awaited.is_none();
        let amendments = may_wait.then_some(async {
            if is_check || matches!(action, Action::Balance { .. }) {
                network.follow_all_gateways(patience).await;
            } else {
                network.follow_amendments(patience).await;
            }
        });
        let finished = &mut self.news.finished;
        let notices = action.reads_notices().then(|| wallet.catch_up(network, finished));
        let (_, mut notices) =
            tokio::join!(OptionFuture::from(amendments), OptionFuture::from(notices));
        // These would now hand out notes unasked, which a mint that is only slow may know to be spent.
        if matches!(action, Action::Send { .. } | Action::Pay { .. })
            && matches!(notices, Some(Err(Error::NoAnswer { .. })))
            && timeout > patience
        {
            self.network.timeout = timeout;
            tokio::select! {
                read = self.wallet.catch_up(&self.network, &mut self.news.finished) => notices = Some(read),
                () = self.network.until_cut_off() => {}
            }
        }
        // Notes that a signed restart has voided must not be shown or spent.
        let _ = self.wallet.keep_amendments();
        let mut silence = None;
        match notices.transpose() {
            Err(error @ Error::NoAnswer { .. }) => silence = Some(error),
            read => _ = read?,
        }
        (self.network.timeout, self.is_mint_silent) = (timeout, silence.is_some());
        if action.relies_on_keys() {
            self.wallet.refuse_copy()?;
        }
        if silence.is_none() && action.is_online() && action.needs_own_notes() {
            self.update_copy().await?;
        }
        *begun_after = Some(self.wallet.last_number()?);
        match silence {
            None => self.act(action, earlier).await,
            Some(error) if is_check && self.wallet.pending()?.is_empty() => Err(error),
            Some(error) if is_check => Ok(report::checked(&self.wallet)?.unchecked(&error)),
            Some(error) => Ok(self.act(action, earlier).await?.unchecked(&error)),
        }
    }

    /// The unfinished operation that this command repeats. A second one would give up a shop's receipt.
    fn earlier_take_back(&self, action: &Action) -> Result<Option<u64>, Error> {
        let &Action::TakeBack { number } = action else { return Ok(None) };
        Ok(match self.wallet.operation(number)?.map(|payment| payment.status) {
            Some(Status::Returning(earlier)) => Some(earlier),
            _ => None,
        })
    }

    /// What it leaves unfinished shows in the balance, and pays nobody.
    async fn update_copy(&mut self) -> Result<(), Error> {
        // A restore empties the original and voids tokens, so only a person's yes begins one.
        if self.audience != Audience::Person || !self.wallet.is_copy()? {
            return self.wallet.refuse_copy();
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
    ///
    /// That follows from what is on disk: any operation of the command's own may have paid somebody.
    fn stopped(&self, action: &Action, begun_after: Option<u64>) -> Result<Report, Error> {
        let (wallet, last) = (&self.wallet, begun_after.ok_or(Error::Stopped)?);
        let is_own = |op: &Operation| match op.kind {
            Kind::Change | Kind::Overtaken | Kind::Gone | Kind::Void => false,
            Kind::Restore(_) => matches!(action, Action::Restore { .. }),
            _ => true,
        };
        let own = wallet.since(last).map(|all| all.into_iter().rfind(is_own).map(|op| op.number));
        let undelivered = wallet.undelivered().unwrap_or_default();
        let own =
            own.map(|own| own.or(undelivered.first().copied().filter(|_| self.news.is_check)));
        let progress = match own {
            Ok(None) => return Err(Error::Stopped),
            Ok(Some(number)) if undelivered.contains(&number) => {
                return Ok(requests::undelivered(wallet, number, Error::Stopped));
            }
            Ok(Some(number)) => Progress::Pending { number, why: Error::Stopped },
            Err(error) => Progress::InDoubt { number: last + 1, why: Doubt::MaybeWritten(error) },
        };
        Ok(report::progress(wallet, &progress))
    }

    /// Any step may come upon notes that another device has spent, and a restore finishes earlier work.
    fn add_news(
        &mut self,
        last_before: u64,
        was_pending: &[Operation],
        was_overtaken: &[Operation],
    ) -> Result<(), Error> {
        let mut news = self.wallet.since(last_before)?;
        news.retain(|op| matches!(op.kind, Kind::Overtaken | Kind::Gone | Kind::Void));
        for before in was_pending.iter().rev() {
            news.extend(
                self.wallet.operation(before.number)?.filter(|op| op.status != Status::Pending),
            );
        }
        let is_in =
            |list: &[Operation], op: &Operation| list.iter().any(|it| it.number == op.number);
        news.retain(|op| !is_in(&self.news.finished, op));
        let mut tokens = self.wallet.overtaken_tokens()?;
        tokens.retain(|op| !is_in(was_overtaken, op) && !is_in(&self.news.finished, op));
        self.news.finished.splice(..0, news.into_iter().rev().chain(tokens));
        Ok(())
    }

    pub async fn act(&mut self, action: &Action, earlier: Option<u64>) -> Result<Report, Error> {
        if let Some(report) = self.take_update(action)? {
            return Ok(report);
        }
        if action.transfers_all() {
            self.amount = self.wallet.transferable(&self.network).await?;
        }
        if let Action::Deposit { amount: None, wait: false, qr } = *action {
            return bank::pay_in(&self.wallet, &self.network, Amount::ZERO, qr).await;
        }
        if let Action::Transfer { to, .. } | Action::Redeem { to: Some(to), .. } = action {
            let is_repeat = action.keyed()?.map(|(key, _)| self.wallet.may_have_paid(key.trim()));
            if is_repeat.transpose()? != Some(true) {
                let to = Recipient::Reserve(Destination::Account(to.parse::<Address>()?.0));
                self.wallet.refuse_stranding(&self.network, &self.proxy, [to]).await?;
            }
        }
        if let Some(to) = action.unkeyed()? {
            match self.wallet.refuse_unshown(to, self.amount) {
                Err(Error::Unshown(first)) if has_lapsed(&first) => {
                    self.wallet.note_shown(first.number)?;
                }
                checked => checked?,
            }
        }
        let (amount, as_offline) = (self.amount, |amount| self.pays_as_offline(amount));
        let proposal = Proposal::of(action, amount, &self.wallet, &self.proxy, as_offline);
        if let Some((key, to)) = action.keyed()? {
            return self.pay_once(key, to, proposal).await;
        }
        let (wallet, network, mut proposal) = (&mut self.wallet, &self.network, proposal?);
        if let Action::Deposit { .. } | Action::Transfer { .. } = action {
            proposal = Proposal::with_transfer_fee(proposal, network.transfer_fee().await?);
        }
        self.audience.agree(proposal).await?;
        let progress = match *action {
            Action::Join { .. } => return report::joined(wallet, self.audience),
            Action::Words { .. } => return self.words(),
            Action::History(ref listing) => {
                return wallet.reading(|| history::report(wallet, listing, self.audience));
            }
            Action::CashOut(ref order) => return self.cash_out(order).await,
            Action::PayMany(ref payroll) => return self.pay_many(payroll).await,
            Action::Request(ref asking) => {
                return match self.awaited.take() {
                    Some((waiting, token)) => {
                        match self.take_awaited(waiting, &token, asking.offline).await {
                            Err(Error::UnknownKeyset(_)) if !asking.offline => {
                                self.network.follow_amendments(self.network.timeout).await;
                                self.take_awaited(waiting, &token, false).await
                            }
                            outcome => outcome,
                        }
                    }
                    None => Ok(requests::made(&wallet.request(asking.order(amount))?, asking)),
                };
            }
            Action::Pay { ref request, offline } => {
                return self.pay(&request.parse()?, offline).await;
            }
            Action::Proof { ref payment } => return self.proof(payment),
            Action::Address => return Ok(report::payee(wallet.payee()?)),
            Action::MintUpdate { after } => return Ok(updates::shown(wallet, after)),
            Action::Token { number, .. } => return self.token(number),
            Action::Send { offline, .. } => return self.send(amount, offline).await,
            Action::Receive { ref token, offline } => {
                return self.receive(token, offline, None).await;
            }
            Action::Check { payment: None, all } => return self.check(all).await,
            Action::Check { payment: Some(ref it), .. } => return self.check_payment(it).await,
            Action::Balance { .. } => return report::balance(wallet),
            Action::Account { all } => return self.account(all).await,
            Action::Transfer { ref to, .. } => {
                wallet.transfer(network, amount, to.parse()?).await?
            }
            Action::Faucet { .. } => wallet.faucet(network, amount).await?,
            Action::Deposit { .. } => match wallet.deposit(network, amount).await {
                Err(short @ Error::AccountsShort(_)) => {
                    let advice = "`harbormint wallet deposit` shows how to pay in.";
                    return Ok(report::error(&short).adding(advice));
                }
                progress => progress?,
            },
            Action::Recover { ref token } => wallet.recover(network, &token.parse()?).await?,
            Action::TakeBack { number } => match earlier {
                Some(earlier) => wallet.carry_through(network, earlier).await?,
                None => wallet.take_back(network, number).await?,
            },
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
            (Action::TakeBack { number }, Progress::Failed(..))
                if wallet.proof(*number).is_ok_and(|proof| proof.is_some()) =>
            {
                report.adding(&format!(
                    "That came too late: the shop has cashed the cheque. `harbormint wallet proof \
                     {number}` prints the proof that you have paid."
                ))
            }
            (Action::TakeBack { number }, Progress::Failed(..))
                if wallet.undelivered().is_ok_and(|all| all.contains(number)) =>
            {
                report.adding(
                    "That came too late. `harbormint wallet check` asks the shop for its receipt, \
                     unless you run this command again.",
                )
            }
            (Action::TakeBack { .. }, Progress::Failed(op, _)) if op.lost > Amount::ZERO => report
                .adding(
                    "That came too late: the payee, or someone who saw the token, was quicker.",
                ),
            _ => report,
        })
    }

    /// Takes the mint's new keys, if they have come with a token. Returns a report if they came alone.
    fn take_update(&self, action: &Action) -> Result<Option<Report>, Error> {
        match (action, &self.awaited) {
            (Action::Receive { token, .. } | Action::Recover { token }, _) => {
                updates::take(&self.wallet, token)
            }
            // The command waits for a payment, so it has not succeeded.
            (_, Some((_, text))) => match updates::take(&self.wallet, text)? {
                Some(_) => Ok(text.parse::<AnyToken>().map(|_| None)?),
                None => Ok(None),
            },
            _ => Ok(None),
        }
    }

    /// Whether a token for `amount` is made of the notes at hand, since the mint cannot reissue them.
    pub fn pays_as_offline(&self, amount: Amount) -> bool {
        self.is_mint_silent && self.wallet.can_send(amount)
    }

    async fn send(&mut self, amount: Amount, offline: bool) -> Result<Report, Error> {
        let written = if offline || self.pays_as_offline(amount) {
            self.wallet.send(amount)?
        } else {
            self.wallet.send_fresh(&self.network, amount).await?
        };
        Ok(match written.saved() {
            Ok((payment, token)) => report::sent(&self.wallet, &payment, &token),
            Err(in_doubt) => report::progress(&self.wallet, &in_doubt),
        })
    }

    /// Holds the token against the request that it was made for, or else the one that is `shown`.
    pub async fn receive(
        &mut self,
        token: &str,
        offline: bool,
        shown: Option<PaymentRequest>,
    ) -> Result<Report, Error> {
        let (wallet, network) = (&mut self.wallet, &self.network);
        let token: AnyToken = token.parse()?;
        let progress =
            wallet.take_token((!offline).then_some(network), &token, shown.as_ref()).await?;
        let report = report::progress(wallet, &progress);
        let (got, number) = match progress {
            Progress::Done(taken) => (taken.amount, taken.number),
            Progress::Pending { number, .. } => (token.amount().unwrap_or_default(), number),
            Progress::Failed(taken, Failure::Spent { kept, .. }) if kept > Amount::ZERO => {
                (kept, taken.number)
            }
            _ => return Ok(report),
        };
        let counted_for = wallet.request_of(number).unwrap_or_else(|_| shown.clone());
        let report = match &counted_for {
            Some(request) => requests::with_standing(report, request, got),
            None => report,
        };
        Ok(match shown {
            Some(shown) if counted_for.as_ref() != Some(&shown) => {
                requests::for_another(report, &shown)
            }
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
            Ok(token) => match self.wallet.cheque(number)? {
                Some(cheque) => report::token(&cheque, cheque.amount),
                None => report::token(&token, token.amount()?),
            },
            Err(Error::NoToken(_)) => {
                let token = self.wallet.locked_token(number)?;
                report::token(&token, token.amount()?)
            }
            Err(error) => return Err(error),
        })
    }

    async fn account(&mut self, all: bool) -> Result<Report, Error> {
        if all {
            self.wallet.find_accounts(&self.network).await?;
        }
        self.network.timeout = self.network.timeout.min(RESUME_TIMEOUT);
        let found = self.wallet.find_hinted_accounts(&self.network).await;
        let accounts = self.wallet.accounts()?;
        let held = async { found.and(Ok(self.network.reserve_balances(&accounts).await?)) }.await;
        if let (Ok(held), false) = (&held, self.is_mint_silent) {
            self.wallet.renew_hints(&self.network, held).await?;
        }
        let is_answered = held.is_ok();
        let report = report::account(&self.wallet, &accounts, held, all)?;
        if is_answered { self.with_waiting_cash(report, all).await } else { Ok(report) }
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
        let unanswered = self.deliver_all().await?;
        let restocked = self.ask_and_restock(all).await;
        self.network.timeout = self.network.timeout.min(RESUME_TIMEOUT);
        match self.wallet.check_cash_outs(&self.network).await {
            // The next `check` asks again.
            Err(Error::NoAnswer { .. } | Error::Paused) => {}
            checked => checked?,
        }
        if let Some(unanswered) = unanswered {
            return Ok(match restocked {
                Err(error) => unanswered.adding(&report::error(&error).aside),
                Ok(_) => unanswered,
            });
        }
        match restocked {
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
}

/// Such a payment has arrived with nothing to hand over, and a daily or monthly job must make its next.
fn has_lapsed(unshown: &Operation) -> bool {
    unshown.status == Status::Done
        && unshown.began_at_s + REPEAT_WINDOW_S < harbormint_wallet::now_s()
}
