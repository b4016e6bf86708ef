//! The wallet's commands, and what the wallet does before each.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use harbormint_protocol::{Address, Amount, BadAmount, Unit, parse_amount};
use harbormint_sheet::date;
use harbormint_shop::wallet_url;
use harbormint_wallet::{Destination, Error, Recipient};
use jiff::civil::Date;
use reqwest::Url;

use super::wages::Headings;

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
        /// Such as 1250, or 12.50 at a mint with a unit.
        amount: String,
    },
    /// Turn money in your account at the reserve into notes. Without an amount, show how to pay in.
    Deposit {
        /// Such as 1250, 12.50 at a mint with a unit, or `all`.
        amount: Option<String>,
        /// Show how to pay in, and deposit once the money has come. A bank may take a day.
        #[arg(long)]
        wait: bool,
        /// Also draw the code that a banking app scans, on standard error.
        #[arg(long)]
        qr: bool,
    },
    /// Have money transferred to your bank account, or handed to you in cash.
    CashOut(CashOut),
    /// Print a token to hand to the payee. Needs no network when the change is at hand.
    ///
    /// Online its notes are reissued first, so that no copy of the wallet can have spent them.
    Send {
        /// Such as 1250, or 12.50 at a mint with a unit.
        amount: String,
        /// Ask the mint nothing, and fail if that leaves the wallet without change.
        // Gain: no wait for a mint that cannot be reached. Off, since the wallet then misses a restore
        // elsewhere. Turn it on where there is no network. See journal/wallet-defaults.md.
        #[arg(long)]
        offline: bool,
        /// Your name for this payment. With the same key, the command pays only once.
        #[arg(long, conflicts_with = "offline")]
        key: Option<String>,
    },
    /// Print a request for a payment, to show to the payer. Needs no network.
    Request(Asking),
    /// Pay a request, once. A shop gets the token by itself. For any other payee it is printed.
    Pay {
        /// The request, or a link with it. Left out, it is read from standard input.
        #[arg(default_value = "-", hide_default_value = true)]
        request: String,
        /// Ask nobody, and print a token that is not locked.
        #[arg(long)]
        offline: bool,
    },
    /// Pay each row of a CSV file once, and print the file with their tokens.
    PayMany(Payroll),
    /// Print the proof that a payment has paid its request, or check somebody's proof.
    Proof {
        /// The payment's number in the history, or a proof.
        payment: String,
    },
    /// Show the address to which payers can lock notes. Needs no network.
    Address,
    /// Print the mint's new keys, for a payee who is offline and lacks them. Needs no network.
    MintUpdate {
        /// How many amendments the payee's wallet has already. It says so when it refuses a token.
        #[arg(long, value_name = "N")]
        after: Option<usize>,
    },
    /// Print a token that only one payee can spend, and can accept offline. It cannot be taken back.
    Lock {
        /// Such as 1250, or 12.50 at a mint with a unit.
        amount: String,
        /// What the payee's `address` command prints.
        #[arg(long, value_name = "ADDRESS")]
        to: String,
        /// Your name for this payment. With the same key, the command pays only once.
        #[arg(long)]
        key: Option<String>,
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
        /// Such as 1250, or 12.50 at a mint with a unit.
        amount: String,
        /// The account to pay [default: a new one of your own]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<String>,
        /// Your name for this payment. With the same key, the command pays only once.
        #[arg(long)]
        key: Option<String>,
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
    History(Listing),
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
    Account {
        /// Also find the accounts that other devices with your words have redeemed to. This shows the
        /// guardians all that the words have ever done.
        // Gain: the whole sum after a restore elsewhere (not measured). Off, since it links the member's
        // past. Turn it on when the wallet says "at least". See journal/what-wallets-know.md.
        #[arg(long)]
        all: bool,
    },
    /// Pay an address at the reserve from your accounts there, such as yours at another mint.
    Transfer {
        /// Such as 1250, 12.50 at a mint with a unit, or `all`.
        amount: String,
        /// The account to pay.
        #[arg(long, value_name = "ADDRESS")]
        to: String,
    },
    /// Show your backup: the 12 words, and what else a restore needs.
    Words {
        /// Read the words back from standard input, to show that you have written them down.
        #[arg(long)]
        confirm: bool,
    },
}

#[derive(Args)]
pub struct Asking {
    /// Such as 1250, or 12.50 at a mint with a unit.
    amount: String,
    /// What it is for. The payer sees this.
    #[arg(long, default_value = "", hide_default_value = true)]
    pub memo: String,
    /// Your name for the order.
    #[arg(long, default_value = "", hide_default_value = true)]
    pub id: String,
    /// No wallet begins to pay it after so many seconds.
    #[arg(long, value_name = "SECONDS")]
    pub expires_in: Option<u64>,
    /// Print a link that opens it in the web wallet at this URL.
    #[arg(long, env = "HARBORMINT_WALLET_URL", value_name = "URL", value_parser = wallet_url)]
    pub wallet_url: Option<Url>,
    /// Also draw its QR code, on standard error.
    #[arg(long)]
    pub qr: bool,
    /// Then read the payer's token from standard input. If that is locked, it is final with no network.
    #[arg(long)]
    pub wait: bool,
    /// Do not ask the mint to reissue that token yet.
    #[arg(long, requires = "wait")]
    pub offline: bool,
}

#[derive(Args)]
pub struct CashOut {
    /// Such as 12.50. Without it, only the address that pays out is shown, and what waits there.
    pub amount: Option<String>,
    /// Your bank account.
    #[arg(long, value_name = "IBAN", requires = "name", required_unless_present = "cash")]
    pub to: Option<String>,
    /// Its holder, as the bank knows them.
    #[arg(long, requires = "to")]
    pub name: Option<String>,
    /// Take it in cash, from the reserve's keeper or a teller.
    #[arg(long, conflicts_with = "to")]
    pub cash: bool,
    /// Move the cash that still waits at the counter back to your account.
    #[arg(long, requires = "cash", conflicts_with = "amount")]
    pub bring_back: bool,
    /// Take it from your accounts at the reserve, and not from your notes.
    #[arg(long, conflicts_with = "key", requires = "amount")]
    pub from_account: bool,
    /// Your name for this payment. With the same key, the command pays only once.
    #[arg(long, requires = "amount")]
    pub key: Option<String>,
}

#[derive(Args)]
pub struct Payroll {
    /// It has the columns `payee` and `amount`, and perhaps `memo`.
    pub file: PathBuf,
    /// Your name for this payroll, such as 2027-01. Under one key, no row is paid twice.
    #[arg(long)]
    pub key: Option<String>,
    #[command(flatten)]
    pub headings: Headings,
    /// Only show the total and the fees.
    #[arg(long)]
    pub dry_run: bool,
    #[arg(skip)]
    pub contents: Vec<u8>,
}

#[derive(Args)]
pub struct Listing {
    /// How many operations to show [default: 20, or all with any of the next four options]
    #[arg(long)]
    pub last: Option<u32>,
    /// The first day, such as 2027-01-01, in this machine's time zone.
    #[arg(long, value_name = "DATE", value_parser = date)]
    pub from: Option<Date>,
    /// The last day, which is included.
    #[arg(long, value_name = "DATE", value_parser = date)]
    pub to: Option<Date>,
    /// Print it for a spreadsheet.
    #[arg(long)]
    pub csv: bool,
    /// End with the sums of what came in, what went out, and the fees.
    #[arg(long)]
    pub totals: bool,
    /// Do not first ask the mint, or try to finish what is pending.
    // Gain: no wait for a mint that cannot be reached. Off, since the wallet then misses a restore
    // elsewhere. Turn it on where there is no network. See journal/wallet-defaults.md.
    #[arg(long)]
    pub offline: bool,
}

impl Action {
    /// The key and the recipient, if it is one payment with a key.
    pub fn keyed(&self) -> Result<Option<(&str, Recipient)>, Error> {
        Ok(match self {
            Self::Send { key: Some(key), .. } => Some((key, Recipient::Bearer)),
            Self::Lock { key: Some(key), to, .. } => Some((key, Recipient::Payee(to.parse()?))),
            Self::Redeem { key: Some(key), to, .. } => {
                Some((key, Recipient::Reserve(destination(to)?)))
            }
            _ => None,
        })
    }

    /// Whom it pays, if it has no key by which a repeat could be known.
    pub fn unkeyed(&self) -> Result<Option<Recipient>, Error> {
        Ok(match self {
            Self::Send { key: None, .. } => Some(Recipient::Bearer),
            Self::Lock { key: None, to, .. } => Some(Recipient::Payee(to.parse()?)),
            Self::Redeem { key: None, to: Some(to), .. } | Self::Transfer { to, .. } => {
                Some(Recipient::Reserve(Destination::Account(to.parse::<Address>()?.0)))
            }
            _ => None,
        })
    }

    /// Whether it is one payment with a key, and so may be the repeat of one that is made.
    pub fn has_key(&self) -> bool {
        matches!(self, Self::CashOut(CashOut { key: Some(_), .. }))
            || matches!(self, Self::PayMany(Payroll { dry_run: false, .. }))
            || !matches!(self.keyed(), Ok(None))
    }

    /// Whether it counts on the wallet's memory of what is paid, which a copy may lack.
    pub fn relies_on_keys(&self) -> bool {
        matches!(self, Self::PayMany(_)) || self.has_key()
    }

    /// The amount that it names, or zero.
    pub fn amount(&self, unit: Option<&Unit>) -> Result<Amount, BadAmount> {
        match self {
            _ if self.transfers_all() => Ok(Amount::ZERO),
            Self::Faucet { amount }
            | Self::Transfer { amount, .. }
            | Self::Deposit { amount: Some(amount), .. }
            | Self::CashOut(CashOut { amount: Some(amount), .. })
            | Self::Send { amount, .. }
            | Self::Lock { amount, .. }
            | Self::Redeem { amount, .. }
            | Self::Request(Asking { amount, .. }) => parse_amount(amount, unit),
            _ => Ok(Amount::ZERO),
        }
    }

    /// Whether it moves all that the accounts at the reserve can pay.
    pub fn transfers_all(&self) -> bool {
        match self {
            Self::Transfer { amount, .. } | Self::Deposit { amount: Some(amount), .. } => {
                amount.trim().eq_ignore_ascii_case("all")
            }
            Self::Deposit { amount: None, wait, .. } => *wait,
            _ => false,
        }
    }

    /// Whether it uses a network at all.
    pub fn is_online(&self) -> bool {
        match *self {
            Self::Balance { offline }
            | Self::Send { offline, .. }
            | Self::Pay { offline, .. }
            | Self::Receive { offline, .. }
            | Self::History(Listing { offline, .. })
            | Self::Token { offline, .. } => !offline,
            Self::Request(Asking { wait, offline, .. }) => wait && !offline,
            // Nothing may stand in the way of these.
            Self::Words { .. } | Self::Address | Self::MintUpdate { .. } | Self::Proof { .. } => {
                false
            }
            _ => true,
        }
    }

    /// Whether the wallet first carries on with what is pending. A restore does that in its own order,
    /// and nothing may keep an awaited token from being written down.
    pub fn resumes_first(&self) -> bool {
        self.is_online() && !matches!(self, Self::Restore { .. } | Self::Request(_))
    }

    /// Whether it shows or moves money that a restore elsewhere may have taken.
    pub fn reads_notices(&self) -> bool {
        self.resumes_first() && !matches!(self, Self::Join { .. })
    }

    /// Whether it moves money, and so needs a route to the mint.
    pub fn uses_balance(&self) -> bool {
        let only_looks = matches!(
            self,
            Self::Balance { .. }
                | Self::History(_)
                | Self::Token { .. }
                | Self::Faucet { .. }
                | Self::Account { .. }
                | Self::Transfer { .. }
                | Self::Deposit { amount: None, wait: false, .. }
                | Self::CashOut(CashOut { amount: None, .. } | CashOut { from_account: true, .. })
                | Self::Check { payment: Some(_), .. }
        );
        self.reads_notices() && !only_looks
    }

    /// Whether a copy of the files must be restored for it.
    pub fn needs_own_notes(&self) -> bool {
        matches!(
            self,
            Self::Send { .. }
                | Self::Pay { .. }
                | Self::Lock { .. }
                | Self::Redeem { .. }
                | Self::CashOut(CashOut { amount: Some(_), from_account: false, .. })
                | Self::Check { payment: None, all: false }
        )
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

/// Where `redeem --to` pays.
pub fn destination(to: &Option<String>) -> Result<Destination, Error> {
    let to = to.as_deref().map(str::parse).transpose()?;
    Ok(to.map_or(Destination::Own, |Address(to)| Destination::Account(to)))
}
