//! `harbormint wallet`: a member's commands.

mod input;
mod output;
mod report;
mod visit;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use clap::{Args, Subcommand};
use harbormint_protocol::Invite;
use harbormint_wallet::{Error, Network, Operation, Seed, Wallet, fetch_federation};
use input::{read_text, read_words};
use output::print;
use report::Report;
use tokio::time::{Instant, sleep};
use visit::Visit;

/// Hold, pay and receive a mint's notes.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    action: Action,

    /// Where the wallet is kept [default: ~/.harbormint/wallet]
    #[arg(long, global = true, env = "HARBORMINT_WALLET")]
    folder: Option<PathBuf>,

    /// Print one JSON object, also for an error.
    // Gain: output that a program can read (not measured). Off, since people read text. Turn it on
    // in scripts. It has no journal entry.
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

#[derive(Subcommand)]
enum Action {
    /// Make a wallet for the mint that an invite code names.
    Join { invite: String },
    /// Find your money from the 12 words, which are read from standard input.
    ///
    /// This shows the guardians all that the words have ever done, takes back unclaimed tokens,
    /// moves the money away from any other device or copy, and gives this one a new address.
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
        // Gain: no wait, and no question by which a gateway knows the wallet again (not measured).
        // Off, since the wallet then misses a restore elsewhere. Turn it on where there is no
        // network. See journal/what-wallets-know.md.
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
        // Gain: no wait, and no question that may give the payer away, as one does in about 10
        // payments of 300. Off, since after a restore elsewhere the token would be worthless. Turn
        // it on where there is no network. See journal/what-wallets-know.md and
        // journal/bug-30-linking.md.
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
        // Gain: a payment with no network (not measured). Off, since only the mint can make a plain
        // token final. Turn it on where there is no network, for a locked token or a payer whom you
        // trust. See journal/locked-notes.md.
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
        // Gain: it finds each note that a copy has spent (not measured). Off, since it links every
        // later payment to every other. Turn it on after a copy was used. See
        // journal/what-wallets-know.md.
        #[arg(long, conflicts_with = "token")]
        all: bool,
    },
    /// List what the wallet has done, newest last.
    History {
        /// How many operations to show.
        #[arg(long, default_value_t = 20)]
        last: u32,
        /// Do not first try to finish what is pending.
        // Gain: no wait for the mint (not measured). Off, since what is shown may be out of date.
        // Turn it on where there is no network. It has no journal entry.
        #[arg(long)]
        offline: bool,
    },
    /// Print the token of an unclaimed payment again.
    Token {
        /// Its number in the history.
        number: u64,
        /// Do not first try to finish what is pending.
        // Gain: no wait for the mint (not measured). Off, since what is shown may be out of date.
        // Turn it on where there is no network. It has no journal entry.
        #[arg(long)]
        offline: bool,
    },
    /// Show your address at the reserve, and what the account holds.
    Account,
    /// Show your backup: the 12 words, and what else a restore needs.
    Words,
}

impl Command {
    /// Prints its own errors, since they have numbers and a JSON form.
    pub fn run(mut self) -> ExitCode {
        let mut finished = Vec::new();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let outcome = runtime.map_err(Error::from).and_then(|runtime| {
            let outcome = runtime.block_on(self.perform(&mut finished));
            // A name that is still being looked up must not keep the process alive.
            runtime.shutdown_background();
            outcome
        });
        print(outcome, &finished, self.json)
    }

    async fn perform(&mut self, finished: &mut Vec<Operation>) -> Result<Report, Error> {
        // Before the wallet is locked: whoever writes the token may need the wallet first.
        if let Action::Receive { token, .. }
        | Action::Recover { token }
        | Action::Check { token: Some(token), .. } = &mut self.action
        {
            *token = read_text(token)?;
        }
        let wallet = self.open().await?;
        let gateways = match (self.direct, self.gateway.as_slice()) {
            (false, []) => wallet.gateways(),
            (_, chosen) => chosen,
        };
        let network = Network::over(wallet.federation(), gateways, self.timeout());
        Visit { wallet, network, finished }.perform(&self.action).await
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
    /// Whether the wallet spends a few seconds on what is pending before the command begins.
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

    /// Whether it first asks if a restore has taken the money. The question shows the gateway a note
    /// by which it knows the wallet again, so no command asks that names the member's account.
    fn asks_if_overtaken(&self) -> bool {
        matches!(self, Self::Balance { offline: false } | Self::Send { offline: false, .. })
    }
}

/// A mistyped URL must not send the member to the guardians, who would see its address.
fn gateway_url(text: &str) -> Result<String, &'static str> {
    let is_url = text.starts_with("https://") || text.starts_with("http://");
    is_url.then(|| text.into()).ok_or("expected a URL like https://host:port")
}
