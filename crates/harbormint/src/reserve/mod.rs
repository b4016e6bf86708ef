//! `harbormint reserve`: the ledger of the backing asset, and its keeper's commands.

mod amount;
mod bank;
mod entry;
mod restore;
mod statement;
mod teller;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use entry::{Access, Entry};
use harbormint_protocol::{Amount, Federation, parse_amount};
use harbormint_reserve::{Direction, Terms};
use harbormint_reserve_server::{
    Config, back_up, common_unit, confirm, confirm_with_loss, identity, registered_mints, serve,
};
use harbormint_transport::http;

use crate::{files, operator::say};

/// Run the reserve that holds the backing asset, or credit, debit or back it up.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Command {
    #[command(subcommand)]
    order: Option<Order>,

    /// The folder for its key and its database. It is made if it is missing.
    #[arg(long, env = "HARBORMINT_DATA", required = true)]
    data: Option<PathBuf>,

    /// Where to serve HTTP.
    #[arg(long, env = "HARBORMINT_LISTEN", default_value = "0.0.0.0:7410")]
    listen: SocketAddr,

    #[command(flatten)]
    http: http::Options,

    /// The federation file of a mint to hold an account for. May be repeated.
    #[arg(long = "mint", value_name = "FILE")]
    mints: Vec<PathBuf>,

    /// Open accounts for mints whose reserve has lost its key. Their operators must then name this one.
    #[arg(long, requires = "mints")]
    take_over: bool,

    /// The federation file of the mint whose guardians confirm the journal [default: the first that had an account].
    #[arg(long, value_name = "FILE")]
    witness: Option<PathBuf>,

    /// What the payer of each transfer is charged on top, such as 0.01. Digits alone count the smallest unit. Payouts are free.
    #[arg(long, default_value = "0", value_name = "AMOUNT")]
    transfer_fee: String,

    /// Give play money to anybody who asks. `dev` starts its reserve with this.
    #[arg(long, hide = true)]
    faucet: bool,

    /// Only print its public key, which `harbormint setup run` needs.
    #[arg(long)]
    print_identity: bool,
}

#[derive(Subcommand)]
enum Order {
    /// Add to an account, for money that you have taken in. The reserve must be running.
    Credit(Entry),
    /// Take what a member has cashed out, for money that you hand out once this has succeeded.
    Debit(Entry),
    #[command(flatten)]
    Bank(bank::Command),
    /// Add, list or remove those who take cash in and hand it out. The reserve must be running.
    #[command(subcommand)]
    Teller(teller::Command),
    /// Print the books as CSV, with a row for each movement and fee. The reserve must be running.
    Statement(statement::Command),
    /// Let the running reserve answer although its mint is closed. This lasts until it stops.
    ///
    /// You then answer for its folder being the newest. An older one would pay the same money twice.
    GoAlone {
        /// Go on even if it has no backup, or cannot copy its entries to the spare log beside that. They may then be lost unnoticed.
        #[arg(long)]
        single_copy: bool,
        #[command(flatten)]
        access: Access,
    },
    /// Write the key and the database to one file that only you can read. The reserve may be running.
    Backup {
        /// Where to write it. An earlier backup of this reserve is replaced.
        file: PathBuf,
        /// The reserve's folder.
        #[arg(long, env = "HARBORMINT_DATA")]
        data: PathBuf,
    },
    /// Make a reserve's folder from a backup, and from the guardians' mirror of all later entries.
    Restore(restore::Command),
    /// Go on with a folder that is a copy, as after a move to a new disk. The reserve must be stopped.
    ///
    /// Whatever a newer folder has is then lost, until you repeat it.
    Confirm {
        /// The reserve's folder.
        #[arg(long, env = "HARBORMINT_DATA")]
        data: PathBuf,
        /// Go on even if a guardian or the spare log has entries that this folder lacks, or that log cannot be read. They are then lost.
        #[arg(long)]
        accept_loss: bool,
    },
}

impl Command {
    pub fn folder(self) -> PathBuf {
        self.data.expect("clap requires it")
    }

    pub fn port(&self) -> u16 {
        self.listen.port()
    }

    pub fn run(self) -> Result<()> {
        if let Some(order) = self.order {
            return order.run();
        }
        let folder = self.data.expect("clap requires it");
        if self.print_identity {
            println!("{}", identity(&folder)?.public());
            return Ok(());
        }
        if self.mints.is_empty() {
            tracing::warn!("a new mint stays closed until its federation file is given as --mint");
        }
        let mints: Vec<Federation> =
            self.mints.iter().map(|file| files::read_json(file)).collect::<Result<_>>()?;
        let witness = self.witness.map(|file| files::read_json::<Federation>(&file)).transpose()?;
        let transfer_fee =
            read_fee(&self.transfer_fee, &folder, &mints).context("--transfer-fee")?;
        let (terms, witness) =
            (Terms { faucet: self.faucet, transfer_fee }, witness.map(|it| it.id()));
        serve(Config {
            folder,
            listen: self.listen,
            http: self.http,
            mints,
            takes_over: self.take_over,
            witness,
            terms,
        })
        .context("the reserve has stopped")
    }
}

/// Digits alone count the smallest unit, as in `--note-fee`. Any other fee is in the mints' unit.
fn read_fee(text: &str, folder: &Path, given: &[Federation]) -> Result<Amount> {
    if let Ok(count) = text.trim().parse() {
        return Ok(Amount(count));
    }
    let mints = [given, &registered_mints(folder)?].concat();
    if mints.is_empty() {
        // The reserve runs before its first mint is founded, and only that names the unit.
        tracing::warn!("--transfer-fee {text} is charged only once a --mint gives it a unit");
        return Ok(Amount::ZERO);
    }
    Ok(parse_amount(text, common_unit(&mints).as_ref())?)
}

impl Order {
    fn run(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match self {
            Self::Credit(entry) => runtime.block_on(entry.post(Direction::Credit)),
            Self::Debit(entry) => runtime.block_on(entry.post(Direction::Debit)),
            Self::Bank(command) => runtime.block_on(command.run()),
            Self::Statement(command) => runtime.block_on(command.run()),
            Self::Teller(command) => runtime.block_on(command.run()),
            Self::GoAlone { single_copy, access } => runtime.block_on(access.go_alone(single_copy)),
            Self::Backup { file, data } => {
                let (to, from) = (file.display(), data.display());
                let length = back_up(&data, &file)
                    .with_context(|| format!("cannot back up {from} to {to}"))?;
                say(&format!(
                    "{to} holds the reserve's key, and its journal up to movement {length}. Keep it \
                     secret, and on another machine."
                ))
            }
            Self::Restore(command) => runtime.block_on(command.run()),
            Self::Confirm { data, accept_loss } => {
                let confirm = if accept_loss { confirm_with_loss } else { confirm };
                let length = confirm(&data)
                    .with_context(|| format!("{} is not confirmed", data.display()))?;
                say(&format!("The reserve goes on from this folder, after movement {length}."))
            }
        }
    }
}
