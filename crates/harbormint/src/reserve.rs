//! `harbormint reserve`: the ledger of the backing asset, and its keeper's commands.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use harbormint_protocol::{Address, Amount, Nonce, hash};
use harbormint_reserve::{Adjustment, Direction, Error, Rejection, Terms, adjust};
use harbormint_reserve_server::{Config, identity, read_key, serve};
use harbormint_transport::http;

use crate::files;

/// Run the reserve that holds the backing asset, or credit or debit an account there.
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

    /// What the payer of each transfer is charged on top. Payouts are free.
    #[arg(long, default_value_t = 0, value_name = "AMOUNT")]
    transfer_fee: u64,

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
    /// Take from a member's account, for money that you hand out once this has succeeded.
    Debit(Entry),
}

#[derive(Args)]
struct Entry {
    /// What the member's `wallet account` prints.
    account: Address,

    /// How much.
    amount: u64,

    /// The reserve's folder. Only its key is read.
    #[arg(long, env = "HARBORMINT_DATA")]
    data: PathBuf,

    /// Where the reserve serves HTTP.
    #[arg(long, default_value = "http://127.0.0.1:7410")]
    url: String,

    /// Your name for this entry, such as a receipt's number. It makes the command safe to repeat.
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let folder = match self.order {
            Some(Order::Credit(entry)) => return entry.post(Direction::Credit),
            Some(Order::Debit(entry)) => return entry.post(Direction::Debit),
            None => self.data.expect("clap requires it"),
        };
        if self.print_identity {
            println!("{}", identity(&folder)?.public());
            return Ok(());
        }
        if self.mints.is_empty() {
            tracing::warn!("a new mint stays closed until its federation file is given as --mint");
        }
        let mints = self.mints.iter().map(|file| files::read_json(file)).collect::<Result<_>>()?;
        let terms = Terms { faucet: self.faucet, transfer_fee: Amount(self.transfer_fee) };
        serve(Config { folder, listen: self.listen, http: self.http, mints, terms })
            .context("the reserve has stopped")
    }
}

impl Entry {
    fn post(self, direction: Direction) -> Result<()> {
        let Self { account, amount, data, url, reference } = self;
        let folder = data.display();
        let key = read_key(&data).with_context(|| format!("{folder} has no reserve's key"))?;
        let name = reference.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let reference = Nonce(hash("harbormint/1/reserve/reference", &name.trim()).0);
        let adjustment =
            Adjustment { account: account.0, direction, amount: Amount(amount), reference };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match (runtime.block_on(adjust(&url, &key, adjustment)), direction) {
            (Ok(()), Direction::Credit) => println!("{account} is credited with {amount}."),
            (Ok(()), Direction::Debit) => println!("{account} is debited by {amount}."),
            (Err(Error::Refused(refusal)), _) => bail!("nothing was changed: {refusal}"),
            (Err(Error::Rejected(Rejection::BadSignature)), _) => {
                bail!("the reserve at {url} does not have the key in {folder}")
            }
            (Err(error), _) => bail!(
                "{error}. The entry may have been made. Once the reserve answers at {url}, repeat \
                 the command with --reference {name:?}"
            ),
        }
        Ok(())
    }
}
