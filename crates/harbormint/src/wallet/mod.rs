//! `harbormint wallet`: a member's commands.

mod input;
mod report;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use clap::{Args, Subcommand};
use harbormint_protocol::{Amount, Invite};
use harbormint_reserve::HttpReserve;
use harbormint_wallet::{Error, Kind, Network, Operation, Route, Seed, Wallet, fetch_federation};
use input::{AnyToken, read_text, read_token, read_words};
use report::Report;
use tokio::time::{Instant, sleep};

/// Hold, pay and receive a mint's notes.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    action: Action,

    /// Where the wallet is kept [default: ~/.harbormint/wallet]
    #[arg(long, global = true, env = "HARBORMINT_WALLET")]
    folder: Option<PathBuf>,

    /// Print one JSON object, also for an error.
    #[arg(long, global = true)]
    json: bool,

    /// Talk to the guardians, not to a gateway.
    #[arg(long, global = true, conflicts_with = "gateway")]
    direct: bool,

    /// Use this gateway in place of those in the invite. May be repeated. `join` keeps it.
    #[arg(long, global = true, value_name = "URL", value_parser = gateway_url)]
    gateway: Vec<String>,

    /// How long to wait for each answer.
    #[arg(long, global = true, default_value_t = 30, value_name = "SECONDS")]
    timeout: u32,
}

#[derive(Subcommand)]
enum Action {
    /// Make a wallet for the mint that an invite code names.
    Join { invite: String },
    /// Find your money from the 12 words, which are read from standard input.
    ///
    /// This shows the guardians all that the words have ever done, takes back unclaimed tokens,
    /// moves the money away from any other device, and gives this one a new address.
    Restore {
        /// The mint's invite code [default: the mint and the words of the wallet in the folder]
        invite: Option<String>,
        /// Also bring back the unclaimed tokens that you locked to this payee.
        #[arg(long, value_name = "ADDRESS")]
        paid: Option<String>,
    },
    /// Show what the wallet holds.
    Balance {
        /// Do not first ask the mint, or try to finish what is pending.
        #[arg(long)]
        offline: bool,
    },
    /// Get play money in your account at the simulated reserve.
    Faucet { amount: u64 },
    /// Turn money in your account at the reserve into notes.
    Deposit { amount: u64 },
    /// Print a token to hand to the payee. Needs no network when the change is at hand.
    Send {
        amount: u64,
        /// Ask the mint nothing, and fail if that leaves the wallet without change.
        #[arg(long)]
        offline: bool,
    },
    /// Show the address to which payers can lock notes. Needs no network.
    Address,
    /// Print a token that only one payee can spend, and can accept offline. It cannot be taken back.
    Lock {
        amount: u64,
        /// What the payee's `address` command prints.
        #[arg(long, value_name = "ADDRESS")]
        to: String,
    },
    /// Take the money in a token. With a token of your own, take the payment back.
    Receive {
        /// The token, or - to read it from standard input, where other users cannot see it.
        token: String,
        /// Only verify it for now. Unless it is locked, the payer can still spend it.
        #[arg(long)]
        offline: bool,
    },
    /// Take the money in a token that is locked to an old or other address of your words.
    ///
    /// It may have been accepted there, so do not take it as a new payment.
    Recover {
        /// The token, or - to read it from standard input.
        token: String,
    },
    /// Take back a payment that nobody has claimed.
    TakeBack {
        /// Its number in the history.
        number: u64,
    },
    /// Turn notes into money at the reserve.
    Redeem {
        amount: u64,
        /// The account to pay [default: your own]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<String>,
    },
    /// Finish what is pending, see which tokens are spent, and stock up on small notes.
    ///
    /// Given a token, only ask whether it is spent.
    Check {
        /// The token, or - to read it from standard input.
        token: Option<String>,
        /// Ask about the wallet's own notes too, as after using a copy of it. This lets the
        /// guardians link your next payments to each other.
        #[arg(long, conflicts_with = "token")]
        all: bool,
    },
    /// List what the wallet has done, newest last.
    History {
        /// How many operations to show.
        #[arg(long, default_value_t = 20)]
        last: u32,
        /// Do not first ask the mint, or try to finish what is pending.
        #[arg(long)]
        offline: bool,
    },
    /// Print the token of an unclaimed payment again.
    Token {
        /// Its number in the history.
        number: u64,
        /// Do not first ask the mint, or try to finish what is pending.
        #[arg(long)]
        offline: bool,
    },
    /// Show your address at the reserve, and what the account holds.
    Account,
    /// Show your backup: the 12 words, and what else a restore needs.
    Words,
}

/// How long earlier work may hold up a command that is about something else.
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);

impl Command {
    /// Prints its own errors, since they have numbers and a JSON form.
    pub fn run(self) -> ExitCode {
        let mut finished = Vec::new();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let outcome = runtime.map_err(Error::from).and_then(|runtime| {
            let outcome = runtime.block_on(self.perform(&mut finished));
            // A name that is still being looked up must not keep the process alive.
            runtime.shutdown_background();
            outcome
        });
        report::print(outcome, &finished, self.json).unwrap_or(ExitCode::FAILURE)
    }

    async fn perform(&self, finished: &mut Vec<Operation>) -> Result<Report, Error> {
        let mut wallet = self.open().await?;
        let gateways = match (self.direct, self.gateway.as_slice()) {
            (false, []) => wallet.gateways(),
            (_, chosen) => chosen,
        };
        let network = Network::over(wallet.federation(), gateways, self.timeout());
        let mut visit = Visit { wallet: &mut wallet, network, finished };
        let before = last_number(visit.wallet)?;
        let outcome = visit.act(&self.action).await;
        visit.network.close().await;
        // Any step may come upon notes that another device has spent.
        let added = wallet.history((last_number(&wallet)? - before) as u32)?.into_iter().rev();
        finished.splice(..0, added.filter(|operation| operation.kind == Kind::Overtaken));
        outcome
    }

    /// Waits its turn if another command is using the wallet.
    async fn open(&self) -> Result<Wallet, Error> {
        let home = || std::env::home_dir().unwrap_or_default().join(".harbormint/wallet");
        let folder = self.folder.clone().unwrap_or_else(home);
        let mut joining = None;
        let mut words = None;
        if let Action::Join { invite } | Action::Restore { invite: Some(invite), .. } = &self.action
        {
            let mut invite: Invite = invite.parse()?;
            if !self.gateway.is_empty() {
                invite.gateways.clone_from(&self.gateway);
            }
            let gateways = invite.gateways.clone();
            if self.direct {
                invite.gateways.clear();
            }
            if matches!(self.action, Action::Restore { .. }) {
                words = Some(read_words()?);
            }
            joining = Some((fetch_federation(&invite, self.timeout()).await?, gateways));
        }
        let deadline = Instant::now() + self.timeout();
        loop {
            let opened = match (&joining, &words) {
                (Some((federation, gateways)), Some(seed)) => {
                    Wallet::recall(&folder, federation, gateways, seed)
                }
                (Some((federation, gateways)), None) => {
                    Wallet::join(&folder, federation, gateways, &Seed::random(&mut rand::rng()))
                }
                (None, _) => Wallet::open(&folder),
            };
            if !matches!(opened, Err(Error::InUse(_))) || Instant::now() >= deadline {
                return opened;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }
}

impl Action {
    /// Whether the wallet brings itself up to date, in [`RESUME_TIMEOUT`], before the command begins.
    fn resumes_first(&self) -> bool {
        match *self {
            Self::Balance { offline }
            | Self::Send { offline, .. }
            | Self::Receive { offline, .. }
            | Self::History { offline, .. }
            | Self::Token { offline, .. } => !offline,
            // These give it all the time that they have.
            Self::Check { token: None, .. } | Self::Restore { .. } => false,
            // Nothing may stand in the way of these.
            Self::Words | Self::Address => false,
            _ => true,
        }
    }
}

/// One command's use of an open wallet.
struct Visit<'a> {
    wallet: &'a mut Wallet,
    network: Network<Route, HttpReserve>,
    /// Earlier operations that have ended during this command.
    finished: &'a mut Vec<Operation>,
}

impl Visit<'_> {
    async fn act(&mut self, action: &Action) -> Result<Report, Error> {
        if action.resumes_first() {
            self.resume().await?;
        }
        let operation = match *action {
            Action::Join { .. } => return Ok(report::joined(self.wallet)),
            Action::Words => return report::backup(self.wallet),
            Action::History { last, .. } => {
                return Ok(report::history(&self.wallet.history(last)?));
            }
            Action::Address => return Ok(report::payee(self.wallet.payee()?)),
            Action::Token { number, .. } => return self.token(number),
            Action::Lock { amount, ref to } => {
                let (payment, token) =
                    self.wallet.lock(&self.network, Amount(amount), to.parse()?).await?;
                return report::locked(self.wallet, &payment, &token);
            }
            Action::Restore { ref paid, ref invite } => {
                let paid = paid.as_deref().map(str::parse).transpose()?;
                let restore = self.wallet.restore(&self.network, paid).await?;
                return report::restored(self.wallet, &restore, invite.is_none());
            }
            Action::Send { amount, offline } => return self.send(Amount(amount), offline).await,
            Action::Check { token: None, all } => return self.check(all).await,
            Action::Check { token: Some(ref token), .. } => return self.check_token(token).await,
            Action::Balance { .. } => return report::balance(self.wallet),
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
                self.wallet.recover(&self.network, &read_text(token)?.parse()?).await?
            }
            Action::TakeBack { number } => self.wallet.take_back(&self.network, number).await?,
            Action::Redeem { amount, ref to } => {
                let to = to.as_deref().map_or(Ok(self.wallet.address()), str::parse)?;
                self.wallet.redeem(&self.network, Amount(amount), to).await?
            }
        };
        report::operation(self.wallet, &operation)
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
        report::sent(self.wallet, &payment, &token)
    }

    async fn receive(&mut self, token: &str, offline: bool) -> Result<Operation, Error> {
        match (read_token(token)?, offline) {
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
        let token = read_token(token)?;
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
        if !self.wallet.pending()?.is_empty() {
            return report::checked(self.wallet);
        }
        if all || self.wallet.is_overtaken(&self.network).await? {
            self.wallet.check_held(&self.network).await?;
        }
        self.finished.extend(self.wallet.check_sent(&self.network).await?);
        self.finished.extend(self.wallet.restock(&self.network).await?);
        report::checked(self.wallet)
    }

    async fn resume(&mut self) -> Result<(), Error> {
        let timeout = self.network.timeout;
        self.network.timeout = timeout.min(RESUME_TIMEOUT);
        self.finished.extend(self.wallet.resume(&self.network).await?);
        let is_overtaken = match self.wallet.is_overtaken(&self.network).await {
            Err(Error::NoAnswer { .. }) => false,
            answer => answer?,
        };
        self.network.timeout = timeout;
        if is_overtaken {
            self.wallet.check_held(&self.network).await?;
            self.finished.extend(self.wallet.check_sent(&self.network).await?);
        }
        Ok(())
    }
}

fn last_number(wallet: &Wallet) -> Result<u64, Error> {
    Ok(wallet.history(1)?.first().map_or(0, |operation| operation.number))
}

/// A mistyped URL must not send the member to the guardians, who would see its address.
fn gateway_url(text: &str) -> Result<String, &'static str> {
    let is_url = text.starts_with("https://") || text.starts_with("http://");
    is_url.then(|| text.into()).ok_or("expected a URL like https://host:port")
}
