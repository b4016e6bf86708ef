//! The wallet's commands, and what the wallet does before each.

use clap::Subcommand;

use super::input;

#[derive(Subcommand)]
pub enum Action {
    /// Make a wallet for the mint that an invite code names.
    Join { invite: String },
    /// Find your money from the 12 words, which are read from standard input.
    ///
    /// This shows the guardians all that the words have ever done, takes back unclaimed tokens,
    /// moves the money away from any other device or copy, and gives this one a new address.
    Restore {
        /// The mint's invite code [default: the one in the backup. If the folder has a wallet, its mint
        /// and its words]
        invite: Option<String>,
        /// A payee of a locked payment that a restore has reported as untraced. May be repeated.
        #[arg(long, value_name = "ADDRESS")]
        paid: Vec<String>,
    },
    /// Show what the wallet holds.
    Balance {
        /// Do not first ask the mint, or try to finish what is pending.
        // Gain: no wait for a mint that cannot be reached. Off, since the wallet then misses a restore
        // elsewhere. Turn it on where there is no network. See journal/wallet-defaults.md.
        #[arg(long)]
        offline: bool,
    },
    /// Get play money in your account at a reserve that has a faucet.
    Faucet {
        #[arg(value_parser = input::amount)]
        amount: u64,
    },
    /// Turn money in your account at the reserve into notes.
    Deposit {
        #[arg(value_parser = input::amount)]
        amount: u64,
    },
    /// Print a token to hand to the payee. Needs no network when the change is at hand.
    Send {
        #[arg(value_parser = input::amount)]
        amount: u64,
        /// Ask the mint nothing, and fail if that leaves the wallet without change.
        // Gain: no wait for a mint that cannot be reached. Off, since the wallet then misses a restore
        // elsewhere. Turn it on where there is no network. See journal/wallet-defaults.md.
        #[arg(long)]
        offline: bool,
    },
    /// Show the address to which payers can lock notes. Needs no network.
    Address,
    /// Print a token that only one payee can spend, and can accept offline. It cannot be taken back.
    Lock {
        #[arg(value_parser = input::amount)]
        amount: u64,
        /// What the payee's `address` command prints.
        #[arg(long, value_name = "ADDRESS")]
        to: String,
    },
    /// Take the money in a token. With a token of your own, take the payment back.
    Receive {
        /// The token. Left out, it is read from standard input, where other users cannot see it.
        #[arg(default_value = "-", hide_default_value = true)]
        token: String,
        /// Only verify it for now. Unless it is locked, the payer can still spend it.
        // Gain: a payment with no network (not measured). Off, since only the mint can make a
        // token final. Turn it on where there is no network, for a locked token or a payer whom you
        // trust. See journal/locked-notes.md.
        #[arg(long)]
        offline: bool,
    },
    /// Take the money in a token that is locked to an old or other address of your words.
    ///
    /// It may have been accepted there, so do not take it as a new payment.
    Recover {
        /// The token. Left out, it is read from standard input.
        #[arg(default_value = "-", hide_default_value = true)]
        token: String,
    },
    /// Take back a payment that nobody has claimed.
    TakeBack {
        /// Its number in the history.
        number: u64,
    },
    /// Turn notes into money at the reserve.
    Redeem {
        #[arg(value_parser = input::amount)]
        amount: u64,
        /// The account to pay [default: a new one of your own]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<String>,
    },
    /// Finish what is pending and stock up on small notes, or ask whether one payment is claimed.
    Check {
        /// The payment's number in the history, any token, or - to read one from standard input.
        payment: Option<String>,
        /// Ask about every note and unclaimed payment, as after using an image of the disk. This lets
        /// the guardians link those payments, and your next ones.
        // Gain: it finds each note that a copy has spent (not measured). Off, since it links every
        // later payment to every other. Turn it on after a copy was used. See
        // journal/what-wallets-know.md.
        #[arg(long, conflicts_with = "payment")]
        all: bool,
    },
    /// List what the wallet has done, newest last.
    History {
        /// How many operations to show.
        #[arg(long, default_value_t = 20)]
        last: u32,
        /// Do not first ask the mint, or try to finish what is pending.
        // Gain: no wait for a mint that cannot be reached. Off, since the wallet then misses a restore
        // elsewhere. Turn it on where there is no network. See journal/wallet-defaults.md.
        #[arg(long)]
        offline: bool,
    },
    /// Print the token of an unclaimed payment again.
    Token {
        /// Its number in the history.
        number: u64,
        /// Do not first ask the mint, or try to finish what is pending.
        // Gain: no wait for a mint that cannot be reached. Off, since the wallet then misses a restore
        // elsewhere. Turn it on where there is no network. See journal/wallet-defaults.md.
        #[arg(long)]
        offline: bool,
    },
    /// Show your address at the reserve, and what your accounts hold.
    Account,
    /// Show your backup: the 12 words, and what else a restore needs.
    Words {
        /// Read the words back from standard input, to show that you have written them down.
        #[arg(long)]
        confirm: bool,
    },
}

impl Action {
    /// Whether it uses a network at all.
    pub fn is_online(&self) -> bool {
        match *self {
            Self::Balance { offline }
            | Self::Send { offline, .. }
            | Self::Receive { offline, .. }
            | Self::History { offline, .. }
            | Self::Token { offline, .. } => !offline,
            // Nothing may stand in the way of these.
            Self::Words { .. } | Self::Address => false,
            _ => true,
        }
    }

    /// Whether the wallet first carries on with what is pending. A restore does that in its own order.
    pub fn resumes_first(&self) -> bool {
        self.is_online() && !matches!(self, Self::Restore { .. })
    }

    /// Whether it shows or moves money that a restore elsewhere may have taken.
    pub fn reads_notices(&self) -> bool {
        self.resumes_first() && !matches!(self, Self::Join { .. } | Self::Account)
    }

    /// Whether a copy of the files must be brought up to date for it. Looking at a backup moves no money.
    pub fn uses_balance(&self) -> bool {
        let only_looks = matches!(
            self,
            Self::Balance { .. }
                | Self::History { .. }
                | Self::Token { .. }
                | Self::Faucet { .. }
                | Self::Check { payment: Some(_), .. }
        );
        self.reads_notices() && !only_looks
    }

    /// Whether it reminds a member who has not confirmed the backup.
    pub fn asks_for_backup(&self) -> bool {
        matches!(
            self,
            Self::Join { .. }
                | Self::Deposit { .. }
                | Self::Receive { .. }
                | Self::Balance { .. }
                | Self::Check { payment: None, .. }
        )
    }
}
