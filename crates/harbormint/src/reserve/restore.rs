//! `harbormint reserve restore`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_client::amendments::follow_mint;
use harbormint_protocol::Federation;
use harbormint_reserve_server::{Heard, Restoration};

use crate::{files, operator::say};

/// How long each guardian may take to show the amendments, by which the others are found.
const AMENDMENTS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Command {
    /// What `harbormint reserve backup` wrote.
    file: PathBuf,

    /// The folder to make. It must hold no database.
    #[arg(long, env = "HARBORMINT_DATA")]
    data: PathBuf,

    /// The federation file of the mint whose guardians keep the mirror [default: the backup's first mint].
    #[arg(long, value_name = "FILE")]
    witness: Option<PathBuf>,

    /// Go on even if too few guardians answer. Entries that only the others have are then lost.
    #[arg(long)]
    accept_loss: bool,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (from, to) = (self.file.display(), self.data.display());
        let restored = self.restore().await;
        let (length, is_whole) =
            restored.with_context(|| format!("cannot restore {from} to {to}"))?;
        let holds = match is_whole {
            true => "with all that the guardians have confirmed",
            false => "and may lack later entries",
        };
        say(&format!(
            "{to} holds the journal up to movement {length}, {holds}. Start the reserve on it, and go \
             on with \"Restoring a backup\" in docs/reserve.md."
        ))
    }

    /// Returns the journal's length, and whether t guardians have been heard.
    async fn restore(&self) -> Result<(u64, bool)> {
        let named = self.witness.as_deref().map(files::read_json::<Federation>).transpose()?;
        let mut restoration = Restoration::begin(&self.file, &self.data)?;
        let Some(witness) = named.or(restoration.first_mint()?) else {
            ensure!(
                self.accept_loss,
                "the backup is from before any mint had an account. Give the mint's federation file \
                 as --witness, or --accept-loss if there is no mint yet"
            );
            return Ok((restoration.finish()?, false));
        };
        follow_mint(&witness, None, AMENDMENTS_TIMEOUT).await;
        let Heard { guardians, failures } = restoration.catch_up(&witness).await?;
        let needed = witness.t();
        ensure!(
            guardians >= needed || self.accept_loss,
            "it takes the mirrors of {needed} guardians, and only {guardians} can be used. Run this \
             again once more are up. If they never will be, add --accept-loss\n{}",
            failures.join("\n")
        );
        failures.iter().for_each(|it| tracing::warn!("went on without the guardian at {it}"));
        Ok((restoration.finish()?, guardians >= needed))
    }
}
