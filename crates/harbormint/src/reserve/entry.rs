//! The keeper's commands to a running reserve.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use harbormint_bank::orders::{Call, Order, Outcome};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Address, Federation, Invite, Nonce, Unit};
use harbormint_reserve::{
    Adjustment, Direction, Error, Keeper, Refusal, Rejection, Standing, Status,
};
use harbormint_reserve_server::{SpareLog, check_tables, read_key, registered_mints};

use super::amount;
use crate::operator::say;

/// How the keeper reaches the running reserve.
#[derive(Args)]
pub struct Access {
    /// The reserve's folder. Only its key is needed.
    #[arg(long, env = "HARBORMINT_DATA")]
    data: PathBuf,

    /// Where the reserve serves HTTP.
    #[arg(long, env = "HARBORMINT_RESERVE_URL", default_value = "http://127.0.0.1:7410")]
    #[arg(value_parser = harbormint_transport::address::server_url)]
    pub url: String,
}

#[derive(Args)]
pub struct Entry {
    /// For a credit, what the member's `wallet account` prints. For a debit, what their `wallet cash-out --cash` does.
    account: Address,

    /// How much, such as 40.00 or "40 EUR". In a unit with decimals, a bare 40 is refused.
    amount: String,

    /// The amount is a whole number of the mint's smallest unit. That is a cent only if the mint has two decimals.
    #[arg(long)]
    smallest_unit: bool,

    #[command(flatten)]
    access: Access,

    /// Your name for this entry, such as a receipt's number. It makes the command safe to repeat.
    ///
    /// A reference names one credit and one debit. Another account or amount under it is refused.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<String>,

    /// This repeats an entry that the reserve has lost. One that runs from a backup takes no other.
    ///
    /// If the account cannot cover such a debit, it is made as soon as the money comes. Until then no account pays.
    #[arg(long, requires = "reference")]
    from_records: bool,
}

/// An empty one, as from a script's unset variable, would make different entries count as one.
pub fn parse_reference(text: &str) -> Result<String> {
    ensure!(!text.trim().is_empty(), "a reference cannot be empty");
    Ok(text.trim().into())
}

pub const OTHER_ANSWER: &str =
    "the reserve has answered another question: run the same release as it does";

/// Has the reserve carry out `order`, and fails if it refuses.
pub async fn send(
    keeper: Keeper<'_>,
    status: &Status,
    is_replay: bool,
    order: Order,
) -> Result<Outcome> {
    match Call::new(status, Nonce(rand::random()), is_replay, order).send(keeper).await {
        Ok(Outcome::Refused(why)) => bail!(why),
        Ok(outcome) => Ok(outcome),
        Err(error) => bail!("{error}. It is safe to repeat the same command"),
    }
}

/// No answer of a reserve that is alone must pass for a confirmed one.
fn warn_if_alone(status: &Status) {
    if status.standing == Standing::Alone {
        eprintln!(
            "The reserve is alone, so what it enters now is not confirmed. It may be only on its \
             disk, and in the spare log beside its last backup."
        );
    }
}

impl Access {
    /// Makes sure that the reserve has the key `identity`, and has amounts shown in its unit.
    pub async fn greet<'a>(&'a self, identity: &'a SigningKey) -> Result<(Keeper<'a>, Status)> {
        let keeper = Keeper { url: &self.url, identity };
        let status = keeper.status().await?.with_context(|| self.other_key())?;
        Unit::show_on_this_thread(status.unit.clone());
        warn_if_alone(&status);
        Ok((keeper, status))
    }

    /// For a command whose answer comes from the bank's tables. It reads them all.
    pub fn check_tables(&self) -> Result<()> {
        Ok(check_tables(&self.data)?)
    }

    pub async fn go_alone(self, is_single_copy: bool) -> Result<()> {
        let identity = self.key()?;
        let (keeper, _) = self.greet(&identity).await?;
        let spare = SpareLog::of(&self.data);
        let last = || spare.as_ref()?.last().ok()?;
        let before = last();
        let status = match is_single_copy {
            true => keeper.go_alone_with_a_single_copy().await,
            false => keeper.go_alone().await,
        };
        if let Err(error @ Error::Rejected(Rejection::NoSpareLog)) = &status {
            bail!(
                "{error}, so entries that it made alone could be lost unnoticed. Make a backup to a \
                 folder on another disk that the reserve can write, and repeat this command. If \
                 there is no such disk, or if this folder is only a trial, add --single-copy"
            );
        }
        match status?.standing {
            Standing::Alone => {
                say(
                    "The reserve answers without its guardians, until it stops or they are back. It takes \
                 no deposit. Nothing that it enters meanwhile is confirmed.",
                )?;
                say(&match &spare {
                    Some(SpareLog(file)) if last() != before => format!(
                        "It copies each entry to {} before it answers. That must be on another disk.",
                        file.display()
                    ),
                    _ => "It keeps no spare log, so its entries would be lost with its disk. Make a \
                          backup to a folder on another disk that the reserve can write, and repeat \
                          this command."
                        .into(),
                })?;
                registered_mints(&self.data)?.iter().try_for_each(|mint| say(&way_in(mint)))
            }
            Standing::Confirmed => say("Its guardians confirm the reserve. It needs no word."),
            Standing::Outdated => bail!(
                "guardians or its spare log have movements or a restart that this folder lacks. Start the \
                 newest folder. If that is lost, see \"Restoring a backup\" in docs/reserve.md"
            ),
            Standing::Waiting => {
                bail!("the reserve has not taken the word: restart it, and repeat the command")
            }
        }
    }

    pub fn key(&self) -> Result<SigningKey> {
        read_key(&self.data)
            .with_context(|| format!("{} has no reserve's key", self.data.display()))
    }

    /// The mints that the folder names. It may have only the key.
    pub fn mints(&self) -> Vec<Federation> {
        registered_mints(&self.data).unwrap_or_default()
    }

    pub fn other_key(&self) -> String {
        format!("the reserve at {} does not have the key in {}", self.url, self.data.display())
    }
}

/// An invite code that names the reserve in place of a gateway.
fn way_in(mint: &Federation) -> String {
    let url = format!("{}/mints/{}", mint.reserve_url().trim_end_matches('/'), mint.id());
    format!(
        "While {} is off, members reach their accounts with their words and this invite code:\n{}",
        mint.charter().name,
        Invite::new(mint, vec![url])
    )
}

impl Entry {
    pub async fn post(self, direction: Direction) -> Result<()> {
        let Self { account, amount, smallest_unit, access, reference, from_records } = self;
        let is_named = reference.is_some();
        let name = reference.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let (url, identity) = (&access.url, &access.key()?);
        let keeper = Keeper { url, identity };
        let repeat = format!(
            "Once the reserve answers at {url}, repeat the command with --reference={}",
            shlex::try_quote(&name)?
        );
        let status = match keeper.status().await {
            Ok(status) => status.with_context(|| access.other_key())?,
            Err(error) => bail!("{error}. {repeat}"),
        };
        Unit::show_on_this_thread(status.unit.clone());
        let amount = match &status.unit {
            _ if smallest_unit => amount::read_smallest(&amount),
            None => amount::read(&amount, None).context("the reserve's mints name no common unit"),
            Some(unit) => amount::read(&amount, Some(unit)),
        };
        let amount = amount.context("nothing was changed")?;
        let reference = Adjustment::reference_of(&name);
        let adjustment = Adjustment { account: account.0, direction, amount, reference };
        warn_if_alone(&status);
        if is_named {
            // The entry stands without it: a statement then only lacks the reference's text.
            let _ = send(keeper, &status, from_records, Order::Name(name)).await;
        }
        let outcome = if from_records {
            keeper.replay(adjustment).await
        } else {
            keeper.adjust(adjustment).await
        };
        let amount = match status.unit {
            Some(_) => amount.to_string(),
            None => format!("{amount} of the smallest unit"),
        };
        match (outcome, direction) {
            (Ok(()), Direction::Credit) => say(&format!("{account} is credited with {amount}.")),
            (Ok(()), Direction::Debit) => say(&format!("{account} is debited by {amount}.")),
            (Err(Error::Rejected(Rejection::Undecided)), _) => {
                let news = format!(
                    "{account} does not hold {amount} yet. The debit is on record, and is made as \
                     soon as it does. Until then no account can pay, since any may hold that money. \
                     If no payout brings it, see \"If entries are lost\" in docs/reserve.md"
                );
                ensure!(from_records, news);
                say(&format!("{news}."))
            }
            (Err(Error::Rejected(Rejection::Copy)), _) => bail!(
                "nothing was changed: the reserve runs from a backup, so the account may hold less \
                 than it shows. Hand nothing out. If you made this entry before, add --from-records"
            ),
            (Err(Error::Rejected(Rejection::Arrears)), _) => bail!(
                "nothing was changed: a debit --from-records still waits for its money, so this \
                 account may hold less than it shows. Hand nothing out"
            ),
            (Err(error @ Error::Rejected(Rejection::Unasked)), _) => bail!(
                "nothing was changed: {error}. Have them cash out in their wallet, and debit the \
                 address that it shows. A mistaken credit can be undone under its own --reference, \
                 until the member has paid from that account"
            ),
            (Err(Error::Rejected(Rejection::MintUnheard)), _) => bail!(
                "nothing was changed: too few guardians have confirmed the reserve since its \
                 start. Hand nothing out. {WAY_ON}. {repeat}"
            ),
            (Err(error @ Error::Rejected(Rejection::Unpinned)), _) => {
                bail!("{error}. Hand nothing out yet. {WAY_ON}. {repeat}")
            }
            (Err(Error::Refused(refusal @ Refusal::ReferenceUsed)), _) => bail!(
                "nothing was changed: {refusal}. To correct that entry, undo it with the opposite \
                 one under the same reference, and then enter the right one under a new reference"
            ),
            (Err(Error::Refused(refusal)), _) => bail!("nothing was changed: {refusal}"),
            (Err(error), _) => bail!("{error}. The entry may have been made. {repeat}"),
        }
    }
}

const WAY_ON: &str =
    "If the mint stays closed, and this is the newest folder, run `harbormint reserve go-alone`";
