//! `harbormint wallet`: a member's commands.

mod action;
mod consent;
mod history;
mod input;
mod output;
mod payroll;
mod report;
mod requests;
<<<<<<< HEAD
mod terminal;
||||||| c2d3a44c
=======
mod sheet;
mod updates;
>>>>>>> refused
mod visit;
mod wage_file;
mod wage_keys;
mod wording;

use std::{
    io::{IsTerminal, stdin},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use action::{Action, Asking};
use clap::Args;
use consent::Audience;
use harbormint_protocol::{Amount, Invite, Unit};
use harbormint_transport::{
    address::{BadGateway, check_gateway},
    proxy::Proxy,
};
use harbormint_wallet::{
<<<<<<< HEAD
    Backup, Error, Network, Seed, Waiting, Wallet, WordsError, fetch_federation_at,
};
use input::{read_backup, read_request, read_token};
use output::{News, print, tell};
||||||| c2d3a44c
use harbormint_wallet::{Backup, Error, Network, Seed, Wallet, WordsError, fetch_federation};
use input::{read_backup, read_request, read_token};
use output::{News, print};
use report::Report;
=======
    Backup, Error, Network, Seed, Waiting, Wallet, WordsError, fetch_federation_via,
};
use input::{Tokens, read_backup, read_request, read_token};
use output::{News, print};
>>>>>>> refused
use report::{Ending, Report};
use tokio::time::{Instant, sleep};
use visit::Visit;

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

    /// Talk to the guardians, not to a gateway.
    // Gain: no wait of 2 s for each silent gateway. The gain was not measured otherwise. Off, since
    // the guardians then see the member's network address, and in a crowd of k addresses such a
    // wallet is sure of only 1/(2k+2) of the time that strangers get. Turn it on when all gateways
    // are down. See journal/bug-48-read-floods.md.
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
        let mut news = News::default();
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
        let wallet = match invite {
            Some(invite) => {
                news.has_gateways = !self.gateways(&invite.gateways).is_empty();
                self.join(&folder, invite, backup.as_ref().map(|it| &it.seed), &proxy).await?
            }
            None => self.in_turn(|| Wallet::open(&folder)).await?,
        };
        let unit = wallet.federation().charter().unit.clone();
        let amount = self.action.amount(unit.as_ref())?;
        Unit::show_on_this_thread(unit);
<<<<<<< HEAD
        let Action::Request(asking @ Asking { wait: true, .. }) = &self.action else {
            return self.visit(wallet, (proxy, amount), backup, None, news).await;
        };
        let mut waiting = wallet.request_and_wait(asking.order(amount))?;
        // Other commands may use the wallet meanwhile.
        drop(wallet);
        let request = waiting.request().expect("it is new");
        print(Ok(requests::made(request, true)), &News::default(), self.json);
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
||||||| c2d3a44c
        let mut awaited = None;
        if let Action::Request(asking) = &self.action
            && asking.wait
        {
            let waiting = wallet.request_and_wait(asking.order(amount))?;
            // Other commands may use the wallet meanwhile.
            drop(wallet);
            let request = waiting.request().expect("it is new");
            print(Ok(requests::made(request, true)), &News::default(), self.json);
            awaited = Some((waiting, read_token("-")?));
            wallet = self.in_turn(|| Wallet::open(&folder)).await?;
=======
        match &self.action {
            Action::Request(asking) if asking.wait => {
                let waiting = wallet.request_and_wait(asking.order(amount))?;
                // Other commands may use the wallet meanwhile.
                drop(wallet);
                let request = waiting.request().expect("it is new");
                print(Ok(requests::made(request, asking)), &News::default(), self.json);
                self.wait(waiting, &folder, proxy, news).await
            }
            _ => {
                let visit = Visit { amount, backup, ..self.visit(wallet, proxy, news)? };
                visit.perform(&self.action).await
            }
>>>>>>> refused
        }
    }

<<<<<<< HEAD
    async fn visit<'a>(
        &self,
        wallet: Wallet,
        (proxy, amount): (Proxy, Amount),
        backup: Option<Backup>,
        awaited: Option<(&'a mut Waiting, String)>,
        news: &'a mut News,
    ) -> Result<Report, Error> {
||||||| c2d3a44c
=======
    /// Shows a request, and tries tokens until one is taken.
    async fn wait(
        &self,
        mut waiting: Waiting,
        folder: &Path,
        proxy: Proxy,
        news: &mut News,
    ) -> Result<Report, Error> {
        let request = waiting.request().expect("it is new").clone();
        let mut tokens = Tokens::new();
        while let Some(token) = tokens.read().await? {
            let wallet = self.in_turn(|| Wallet::open(folder)).await?;
            if let Ok(Some(update)) = updates::take(&wallet, &token) {
                print(Ok(update), &News::default(), self.json);
                continue;
            }
            let awaited = Some((&mut waiting, token));
            let visit = Visit { awaited, ..self.visit(wallet, proxy.clone(), news)? };
            let report = match visit.perform(&self.action).await {
                Err(Error::Stopped) => return Err(Error::Stopped),
                outcome => outcome.unwrap_or_else(|error| report::error(&error)),
            };
            if report.ending != Ending::Failure || report.deed.is_some() {
                return Ok(report);
            }
            print(Ok(report.adding("Still waiting.")), &News::default(), self.json);
        }
        Ok(requests::with_standing(Report::default(), &request, Amount::ZERO))
    }

    fn visit<'a>(
        &self,
        wallet: Wallet,
        proxy: Proxy,
        news: &'a mut News,
    ) -> Result<Visit<'a>, Error> {
>>>>>>> refused
        let usual = wallet.gateways();
        let gateways = self.gateways(&usual);
        news.has_gateways = !gateways.is_empty();
        let network = Network::over(wallet.federation(), gateways, &proxy, self.timeout());
        // A token can be made with no network.
        if (self.action.uses_balance() && !matches!(self.action, Action::Send { .. }))
            || matches!(self.action, Action::Restore { .. })
        {
            network.check_routes()?;
        }
        let audience = Audience::new(self.json);
<<<<<<< HEAD
        let is_mint_silent = false;
        Visit { wallet, network, proxy, audience, amount, awaited, backup, is_mint_silent, news }
            .perform(&self.action)
            .await
||||||| c2d3a44c
        Visit { wallet, network, proxy, audience, amount, awaited, backup, news }
            .perform(&self.action)
            .await
=======
        let (amount, awaited, backup) = (Amount::ZERO, None, None);
        Ok(Visit { wallet, network, proxy, audience, amount, awaited, backup, news })
>>>>>>> refused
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
                payroll.contents = input::read_file(&payroll.file, wage_file::FILE_BYTES_MAX + 1)?;
                (None, None)
            }
            Action::Join { invite } => (Some(invite.parse()?), None),
            Action::Restore { invite: Some(invite), .. } => {
                (Some(invite.parse()?), Some(read_backup()?.parse()?))
            }
            Action::Restore { invite: None, .. }
                if !Wallet::exists(folder) && !stdin().is_terminal() =>
            {
                match read_backup()? {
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
<<<<<<< HEAD
        invite.gateways = self.gateways(&kept).to_vec();
        invite.gateways.iter().try_for_each(|url| check_gateway_via(url, proxy))?;
        // The guardians would see the member's address.
        let urls = if invite.gateways.is_empty() { &invite.guardians } else { &invite.gateways };
        let urls = urls.iter().map(String::as_str).collect();
        let federation = Arc::new(fetch_federation_at(urls, &invite, proxy, self.timeout()).await?);
||||||| c2d3a44c
        invite.gateways = self.gateways(&kept).to_vec();
        invite.gateways.iter().try_for_each(|url| check_gateway_via(url, proxy))?;
        if !invite.gateways.is_empty() {
            // They would see the member's address.
            invite.guardians.clear();
        }
        let federation = Arc::new(fetch_federation(&invite, proxy, self.timeout()).await?);
=======
        let gateways = self.gateways(&kept);
        let federation =
            Arc::new(fetch_federation_via(&invite, gateways, proxy, self.timeout()).await?);
>>>>>>> refused
        let Some(seed) = words else {
            let seed = Seed::random(&mut rand::rng());
            return self.in_turn(|| Wallet::join(folder, &federation, &kept, &seed)).await;
        };
        // More words are most likely another program's, and would look like a wallet that has lost all.
        if seed.word_count() > 12 {
<<<<<<< HEAD
            let network = Network::over(&federation, &invite.gateways, proxy, self.timeout());
            network.follow_amendments(self.timeout()).await;
||||||| c2d3a44c
            let network = Network::over(&federation, &invite.gateways, proxy, self.timeout());
=======
            let network = Network::over(&federation, gateways, proxy, self.timeout());
>>>>>>> refused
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
