//! `harbormint reserve`: the ledger of the backing asset, and its keeper's commands.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use harbormint_protocol::{Address, Amount, Nonce, hash};
use harbormint_reserve::{Adjustment, Direction, Error, Rejection, Terms, adjust, replay};
use harbormint_reserve_server::{Config, confirm, identity, read_key, serve};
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
    /// Go on with a folder that is a copy, as after a move to a new disk. The reserve must be stopped.
    ///
    /// Whatever a newer folder has is then lost, until you repeat it.
    Confirm {
        /// The reserve's folder.
        #[arg(long, env = "HARBORMINT_DATA")]
        data: PathBuf,
    },
}

#[derive(Args)]
struct Entry {
    /// What the member's `wallet account` prints.
    account: Address,

    /// How much, in the smallest unit: 4000 for 40.00 EUR.
    #[arg(value_parser = parse_amount)]
    amount: u64,

    /// The reserve's folder. Only its key is read.
    #[arg(long, env = "HARBORMINT_DATA")]
    data: PathBuf,

    /// Where the reserve serves HTTP.
    #[arg(long, default_value = "http://127.0.0.1:7410")]
    #[arg(value_parser = harbormint_transport::address::server_url)]
    url: String,

    /// Your name for this entry, such as a receipt's number. It makes the command safe to repeat.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<String>,

    /// This repeats an entry that the reserve has lost. One that runs from a backup takes no other debit.
    ///
    /// If the account cannot cover such a debit, it is made as soon as the money comes. Until then no account pays.
    #[arg(long, requires = "reference")]
    from_records: bool,
}

fn parse_amount(text: &str) -> Result<u64> {
    text.trim().parse().context("give a whole number of the smallest unit: 4000 for 40.00 EUR")
}

/// An empty one, as from a script's unset variable, would make different entries count as one.
fn parse_reference(text: &str) -> Result<String> {
    ensure!(!text.trim().is_empty(), "a reference cannot be empty");
    Ok(text.trim().into())
}

impl Command {
    pub fn run(self) -> Result<()> {
        let folder = match self.order {
            Some(Order::Credit(entry)) => return entry.post(Direction::Credit),
            Some(Order::Debit(entry)) => return entry.post(Direction::Debit),
            Some(Order::Confirm { data }) => {
                let length = confirm(&data).with_context(|| {
                    format!("{} is not confirmed: that takes a stopped reserve", data.display())
                })?;
                println!("The reserve goes on from this folder, after movement {length}.");
                return Ok(());
            }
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
        let Self { account, amount, data, url, reference, from_records } = self;
        let folder = data.display();
        let key = read_key(&data).with_context(|| format!("{folder} has no reserve's key"))?;
        let name = reference.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let reference = Nonce(hash("harbormint/1/reserve/reference", &name).0);
        let adjustment =
            Adjustment { account: account.0, direction, amount: Amount(amount), reference };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(async {
            if from_records {
                replay(&url, &key, adjustment).await?;
            }
            // After a replay, this only asks whether the entry is made or waits.
            adjust(&url, &key, adjustment).await
        });
        let amount = format!("{amount} of the smallest unit");
        match (outcome, direction) {
            (Ok(()), Direction::Credit) => println!("{account} is credited with {amount}."),
            (Ok(()), Direction::Debit) => println!("{account} is debited by {amount}."),
            (Err(Error::Rejected(Rejection::NoFunds)), _) => {
                let news = format!(
                    "{account} does not hold {amount} yet. The debit is on record, and is made as \
                     soon as it does. Until then no account can pay, since any may hold that money. \
                     If no payout brings it, see \"Its folder\" in docs/reserve.md"
                );
                ensure!(from_records, news);
                println!("{news}.");
            }
            (Err(Error::Rejected(Rejection::Copy)), _) => bail!(
                "nothing was changed: the reserve runs from a backup, so the account may hold less \
                 than it shows. Hand nothing out. If you did so before, add --from-records"
            ),
            (Err(Error::Rejected(Rejection::Arrears)), _) => bail!(
                "nothing was changed: a debit --from-records still waits for its money, so this \
                 account may hold less than it shows. Hand nothing out"
            ),
            (Err(Error::Rejected(Rejection::MintUnheard)), _) => bail!(
                "nothing was changed: the reserve lacks movements that guardians have seen, so the \
                 account may hold less than it shows. Hand nothing out, and start the newest folder"
            ),
            (Err(Error::Refused(refusal)), _) => bail!("nothing was changed: {refusal}"),
            (Err(Error::Rejected(Rejection::BadSignature)), _) => {
                bail!("the reserve at {url} does not have the key in {folder}")
            }
            (Err(error), _) => bail!(
                "{error}. The entry may have been made. Once the reserve answers at {url}, repeat \
                 the command with --reference={}",
                shlex::try_quote(&name)?
            ),
        }
        Ok(())
    }
}
