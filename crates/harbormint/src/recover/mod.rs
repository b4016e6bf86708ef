//! `harbormint recover`: what t operators do together when the mint stays closed.

mod adopt;
mod board;
mod convert;
mod restart;

use std::io::{self, IsTerminal};

use anyhow::Result;
use clap::{Args, Subcommand};
use harbormint_guardian::era::Choices;
use harbormint_protocol::{GuardianId, ReserveInfo};

use crate::{operator::Files, setup::parse_reserve};
use board::Signatory;

/// Show what each guardian holds, and reopen a closed mint with the other operators.
///
/// Without a step it only looks. A step takes effect once enough operators have taken it: five of seven.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    step: Option<Step>,

    #[command(flatten)]
    files: Files,

    /// The reserve's API [default: as in the federation file, or as amended].
    #[arg(long, global = true, env = "HARBORMINT_RESERVE_URL", value_name = "URL")]
    #[arg(value_parser = harbormint_transport::address::server_url)]
    reserve_url: Option<String>,

    /// Keep running until the step has taken effect, and sign again if the reserve restarts [default: at a terminal].
    #[arg(long, global = true, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    wait: Option<bool>,
}

#[derive(Subcommand)]
enum Step {
    /// Approve the end of an era. The mint is then closed until it is restarted.
    Seal {
        /// The era's number, as `harbormint recover` shows it.
        era: usize,
    },
    /// Approve a new era that begins with your guardian's ledger.
    Restart {
        /// The number of the era that was sealed.
        era: usize,
        /// Go on although receipts are lost. The notes that they spent can then be spent again.
        #[arg(long)]
        accept_loss: bool,
        /// Go on although a loss cannot be ruled out. A lost receipt that turns up halts the mint.
        #[arg(long)]
        accept_risk: bool,
        /// Do not wait for these guardians, nor heed their longer ledgers or their halts.
        #[arg(long, value_name = "GUARDIAN,...", value_delimiter = ',')]
        without: Vec<u8>,
    },
    /// Approve going back to an earlier era and its guardians, if only backups of that era are left.
    ///
    /// All later payments are given up, and this cannot be undone. First make sure that enough of that
    /// era's operators still have their key files, since they must then sign `restart --accept-loss`.
    Revert {
        /// The present era's number, as `harbormint recover` shows it.
        era: usize,
        /// The number of the era in which the newest backup was taken.
        #[arg(long, value_name = "ERA")]
        to: u32,
        /// Do not wait for these guardians, nor heed their longer ledgers.
        #[arg(long, value_name = "GUARDIAN,...", value_delimiter = ',')]
        without: Vec<u8>,
    },
    /// Approve a new reserve in place of one whose key is lost. This seals the era too.
    ///
    /// Its keeper first starts it with `--take-over`. Then follow `restart` and `adopt`.
    ReplaceReserve {
        /// The new reserve's public key and URL.
        #[arg(value_name = "KEY,URL", value_parser = parse_reserve)]
        reserve: ReserveInfo,
    },
    /// Approve going on with a reserve that has gone back, once its shortfall is paid in.
    Adopt,
    /// Make a data folder from those of version 0, and approve the end of their era.
    Convert(convert::Conversion),
    /// Take back your approval, if it has not taken effect.
    Withdraw,
}

impl Command {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let url = self.reserve_url.as_deref();
            let waits = self.wait.unwrap_or_else(|| io::stdout().is_terminal());
            let operator = Signatory::of(self.files.open(url).await?, url, waits);
            // A command that still waits would sign again what this one replaces or withdraws.
            let _alone = self.step.is_some().then(|| self.files.lock_keys()).transpose()?;
            // Until the new era amends it, only guardians know where a new reserve is.
            if !matches!(self.step, Some(Step::ReplaceReserve { .. }))
                && operator.minutes().await.is_err()
            {
                operator.follow_eras().await?;
            }
            match self.step {
                None => restart::show(&operator).await,
                Some(Step::Seal { era }) => restart::seal(&operator, era).await,
                Some(Step::Restart { era, accept_loss, accept_risk, without }) => {
                    let without = without.into_iter().map(GuardianId).collect();
                    let choices = Choices { accept_loss, accept_risk, without };
                    restart::restart(&operator, era, &choices).await
                }
                Some(Step::Revert { era, to, without }) => {
                    let without = without.into_iter().map(GuardianId).collect();
                    restart::revert(&operator, (era, to), &without).await
                }
                Some(Step::ReplaceReserve { reserve }) => {
                    restart::replace_reserve(&operator, reserve).await
                }
                Some(Step::Adopt) => adopt::adopt(&operator).await,
                Some(Step::Convert(conversion)) => conversion.run(&operator).await,
                Some(Step::Withdraw) => operator.approve(None).await.map(drop),
            }
        })
    }
}
