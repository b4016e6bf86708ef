//! `harbormint wallet`: a member's commands.

mod action;
mod bank;
mod consent;
mod history;
mod input;
mod output;
mod payroll;
mod report;
mod requests;
mod terminal;
mod updates;
mod visit;
mod wages;
mod wording;

use std::{
    io::{IsTerminal, stdin},
    mem,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use action::{Action, Asking};
use clap::Args;
use consent::Audience;
use harbormint_protocol::{Amount, Invite, Unit};
use harbormint_reserve::HttpReserve;
use harbormint_transport::{
    address::{BadGateway, check_gateway},
    http::proxy::Proxy,
};
use harbormint_wallet::{
    Backup, Error, Network, Route, Seed, Waiting, Wallet, WordsError, fetch_federation_via,
    quote_large_numbers,
};
use input::{read_backup, read_request, read_token};
use output::{News, print, tell};
use report::{Ending, Report};
use tokio::time::{Instant, sleep};
use visit::{RESUME_TIMEOUT, Visit};

const TURN_POLL: Duration = Duration::from_millis(20);

/// Hold, pay and receive a mint's notes.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    action: Action,

    /// Where the wallet is kept [default: ~/.harbormint/wallet]
    #[arg(long, global = true, env = "HARBORMINT_WALLET")]
    folder: Option<PathBuf>,

    /// Print one JSON object, also for an error, and ask nothing.
    #[arg(long, global = true)]
    json: bool,

    /// Ask nothing, as when a script runs the command. A script that uses `exec` needs this.
    #[arg(long, short, global = true)]
    yes: bool,

    /// Talk to the guardians, not to a gateway.
    // Gain: no wait of 2 s for each silent gateway. The gain was not measured otherwise. Off, since
    // the guardians then see the member's network address, and in a crowd of k addresses such a
    // wallet is sure of only 1/(2k+2) of the time that strangers get. Turn it on when all gateways
    // are down. See journal/bugs/bug-48-read-floods.md.
    #[arg(long, global = true, conflicts_with = "gateway")]
    direct: bool,

    /// Use this gateway in place of those in the invite. May be repeated. `join` keeps it.
    #[arg(long, global = true, value_name = "URL", value_parser = gateway_url)]
    gateway: Vec<String>,

    /// How long to wait for each answer.
    #[arg(long, global = true, default_value_t = 30, value_name = "SECONDS")]
    timeout: u32,
}

impl Command {
    /// Prints its own errors, since they have numbers and a JSON form.
    pub fn run(mut self) -> ExitCode {
        let mut news = News { is_key_in_doubt: self.action.has_key(), ..News::default() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let outcome = runtime.map_err(Error::from).and_then(|runtime| {
            let outcome = runtime.block_on(self.perform(&mut news));
            // A name that is still being looked up must not keep the process alive.
            runtime.shutdown_background();
            outcome
        });
        let status = print(outcome, &news, self.json);
        terminal::pass_on_interrupt();
        status
    }

    async fn perform(&mut self, news: &mut News) -> Result<Report, Error> {
        let home = || std::env::home_dir().unwrap_or_default().join(".harbormint/wallet");
        let folder = self.folder.clone().unwrap_or_else(home);
        let proxy = if self.action.is_online() { Proxy::from_env()? } else { Proxy::default() };
        news.has_proxy = proxy.is_set();
        // Before the wallet is locked: whoever writes the input may need the wallet first.
        let (invite, backup) = self.read_input(&folder)?;
        let mut wallet = match invite {
            Some(invite) => {
                news.has_gateways = !self.gateways(&invite.gateways).is_empty();
                self.join(&folder, invite, backup.as_ref().map(|it| &it.seed), &proxy).await?
            }
            None => self.in_turn(|| Wallet::open(&folder)).await?,
        };
        let unit = wallet.federation().charter().unit.clone();
        let amount = self.action.amount(unit.as_ref())?;
        Unit::show_on_this_thread(unit);
        if let Action::Deposit { wait: true, qr, .. } = self.action {
            wallet = self.wait_for_money(wallet, &folder, &proxy, (amount, qr)).await?;
        }
        let Action::Request(asking @ Asking { wait: true, .. }) = &self.action else {
            return self.visit(wallet, (proxy, amount), backup, None, news).await;
        };
        let mut waiting = wallet.request_and_wait(asking.order(amount))?;
        // Other commands may use the wallet meanwhile.
        drop(wallet);
        let request = waiting.request().expect("it is new");
        print(Ok(requests::made(request, asking)), &News::default(), self.json);
        // To give up would lose the request, and its payer cannot take a locked token back.
        loop {
            let awaited = Some((&mut waiting, read_token("-")?));
            let wallet = loop {
                match self.in_turn(|| Wallet::open(&folder)).await {
                    Err(busy @ Error::InUse(_)) => tell(&format!("The token waits, since {busy}.")),
                    opened => break opened?,
                }
                sleep(TURN_POLL).await;
            };
            let outcome = self.visit(wallet, (proxy.clone(), amount), None, awaited, news).await;
            let refusal = match outcome {
                _ if !stdin().is_terminal() || waiting.request().is_none() => return outcome,
                Err(error) if !matches!(error, Error::Stopped) => report::error(&error),
                Ok(report @ Report { ending: Ending::Failure, deed: None, .. }) => report,
                _ => return outcome,
            };
            tell(&refusal.adding("The request still waits.").aside);
        }
    }

    /// Says how to pay in, and returns the wallet once the money has come. Other commands may use it meanwhile.
    async fn wait_for_money(
        &self,
        mut wallet: Wallet,
        folder: &Path,
        proxy: &Proxy,
        (amount, draws_code): (Amount, bool),
    ) -> Result<Wallet, Error> {
        let mut told = None;
        loop {
            // The reserve may move or be replaced, and the mint may wind down.
            let (network, address) = (self.network(&wallet, proxy), wallet.address());
            network.follow_amendments(self.timeout().min(RESUME_TIMEOUT)).await;
            wallet.keep_amendments()?;
            match bank::pay_in(&wallet, &network, amount, draws_code).await {
                Ok(mut report) => {
                    let way = Some(["reference", "bank"].map(|key| report.json[key].clone()));
                    match mem::replace(&mut told, way) != told {
                        // Standard output is kept for the one object at the end.
                        true if self.json => {
                            quote_large_numbers(&mut report.json);
                            tell(&report.json.to_string());
                        }
                        true => _ = print(Ok(report), &News::default(), false),
                        false => {}
                    }
                }
                Err(Error::NoAnswer { .. } | Error::Paused) if told.is_some() => {}
                Err(error) => return Err(error),
            }
            drop(wallet);
            let has_come = bank::is_paid_in_soon(&network, address, amount).await;
            wallet = loop {
                match self.in_turn(|| Wallet::open(folder)).await {
                    Err(Error::InUse(_)) if !has_come => sleep(TURN_POLL).await,
                    opened => break opened?,
                }
            };
            if has_come {
                return Ok(wallet);
            }
        }
    }

    async fn visit<'a>(
        &self,
        wallet: Wallet,
        (proxy, amount): (Proxy, Amount),
        backup: Option<Backup>,
        awaited: Option<(&'a mut Waiting, String)>,
        news: &'a mut News,
    ) -> Result<Report, Error> {
        news.has_gateways = !self.gateways(&wallet.gateways()).is_empty();
        let network = self.network(&wallet, &proxy);
        // A token can be made with no network.
        if (self.action.uses_balance() && !matches!(self.action, Action::Send { .. }))
            || matches!(self.action, Action::Restore { .. })
        {
            network.check_routes()?;
        }
        let audience = Audience::new(self.json, self.yes);
        let is_mint_silent = false;
        Visit { wallet, network, proxy, audience, amount, awaited, backup, is_mint_silent, news }
            .perform(&self.action)
            .await
    }

    /// Reads standard input if the command takes any. A token takes the place of its `-`.
    fn read_input(&mut self, folder: &Path) -> Result<(Option<Invite>, Option<Backup>), Error> {
        Ok(match &mut self.action {
            Action::Receive { token, .. }
            | Action::Recover { token }
            | Action::Check { payment: Some(token), .. } => {
                *token = read_token(token)?;
                (None, None)
            }
            Action::Pay { request, .. } => {
                *request = read_request(request)?;
                (None, None)
            }
            Action::PayMany(payroll) => {
                payroll.contents = input::read_file(&payroll.file, wages::FILE_BYTES_MAX + 1)?;
                (None, None)
            }
            Action::Join { invite } => (Some(invite.parse()?), None),
            Action::Restore { invite: Some(invite), .. } => {
                (Some(invite.parse()?), Some(read_backup()?.parse()?))
            }
            Action::Restore { invite: None, .. } if !Wallet::exists(folder) => {
                match input::read_backup_and_invite()? {
                    text if text.trim().is_empty() => (None, None),
                    text => (Some(text.parse()?), Some(text.parse()?)),
                }
            }
            Action::Words { confirm: true } => (None, Some(read_backup()?.parse()?)),
            _ => (None, None),
        })
    }

    /// Opens or makes the wallet of the mint that `invite` names, with old `words` or new ones.
    async fn join(
        &self,
        folder: &Path,
        invite: Invite,
        words: Option<&Seed>,
        proxy: &Proxy,
    ) -> Result<Wallet, Error> {
        let kept = if self.gateway.is_empty() { &invite.gateways } else { &self.gateway }.clone();
        let gateways = self.gateways(&kept);
        let federation =
            Arc::new(fetch_federation_via(&invite, gateways, proxy, self.timeout()).await?);
        let Some(seed) = words else {
            let seed = Seed::random(&mut rand::rng());
            return self.in_turn(|| Wallet::join(folder, &federation, &kept, &seed)).await;
        };
        // More words are most likely another program's, and would look like a wallet that has lost all.
        if seed.word_count() > 12 {
            let network = Network::over(&federation, gateways, proxy, self.timeout());
            network.follow_amendments(self.timeout()).await;
            if !seed.keys(federation.id()).have_a_past(&network).await? {
                return Err(WordsError::NoPast(seed.word_count()).into());
            }
        }
        self.in_turn(|| Wallet::recall(folder, &federation, &kept, seed)).await
    }

    /// Waits its turn if another command is using the wallet.
    async fn in_turn(&self, open: impl Fn() -> Result<Wallet, Error>) -> Result<Wallet, Error> {
        let deadline = Instant::now() + self.timeout();
        loop {
            let opened = open();
            if !matches!(opened, Err(Error::InUse(_))) || Instant::now() >= deadline {
                return opened;
            }
            sleep(TURN_POLL).await;
        }
    }

    fn network(&self, wallet: &Wallet, proxy: &Proxy) -> Network<Route, HttpReserve> {
        let usual = wallet.gateways();
        let network =
            Network::over(wallet.federation(), self.gateways(&usual), proxy, self.timeout());
        if self.gateway.is_empty() { network } else { network.without_fallbacks() }
    }

    /// The gateways that this command uses, where the invite has named `usual`.
    fn gateways<'a>(&'a self, usual: &'a [String]) -> &'a [String] {
        if self.direct || !self.gateway.is_empty() { &self.gateway } else { usual }
    }

    fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }
}

/// Reads the URL of a gateway to which members may be sent.
pub fn gateway_url(text: &str) -> Result<String, BadGateway> {
    check_gateway(text).map(|()| text.into())
}
