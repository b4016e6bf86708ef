//! `harbormint reserve restore`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::join_all;
use harbormint_client::amendments::{follow, follow_mint};
use harbormint_protocol::{Federation, Invite};
use harbormint_reserve_server::{Heard, Restoration};
use harbormint_transport::{address::server_url, http::proxy::Proxy};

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

    /// An invite, or the URL of a guardian or a gateway, if all guardians have moved since the backup.
    #[arg(long, value_name = "INVITE|URL", value_parser = parse_via)]
    via: Option<Urls>,

    /// Go on even if too few guardians answer, or a spare log does not fit. Entries that only those have are then lost.
    #[arg(long)]
    accept_loss: bool,
}

#[derive(Clone)]
struct Urls(Vec<String>);

fn parse_via(text: &str) -> Result<Urls> {
    if let Ok(invite) = text.parse::<Invite>() {
        return Ok(Urls(invite.urls().map(String::from).collect()));
    }
    let url = server_url(text)
        .ok()
        .context("expected an invite, or a URL such as https://guardian.example.org")?;
    Ok(Urls(vec![url]))
}

/// Returns the journal's length.
fn finish(mut restoration: Restoration, left_out: usize, accepts_loss: bool) -> Result<u64> {
    let unused = restoration.add_spare_logs()?;
    for file in restoration.missing_spare_logs()? {
        say(&format!(
            "The spare log {} is missing, or is not that of the last backup there. If the reserve \
             has answered alone since this backup, those entries may be missing too. Then mount that \
             disk, or put the latest copy of that file beside the backup, and restore again. \
             Otherwise see \"If entries are lost\" in docs/reserve.md.",
            file.display()
        ))?;
    }
    // If the backup's own lines are left out, the guardians have gone on without those entries already.
    for file in unused.iter().filter(|_| left_out == 0) {
        let why = format!(
            "spare log {} has entries that were made alone, and that do not go on from this journal",
            file.display()
        );
        ensure!(
            accepts_loss,
            "the {why}. Restore your latest backup. Only to give them up, add --accept-loss"
        );
        say(&format!(
            "The {why}. They are left out: see \"If entries are lost\" in docs/reserve.md."
        ))?;
    }
    Ok(restoration.finish()?)
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (from, to) = (self.file.display(), self.data.display());
        let restored = self.restore().await;
        let (length, is_whole, left_out) =
            restored.with_context(|| format!("cannot restore {from} to {to}"))?;
        let holds = match is_whole {
            true => "with all that the guardians have confirmed",
            false => "and may lack later entries",
        };
        if left_out > 0 {
            say(&format!(
                "The backup's last {left_out} lines are left out, since the guardians have confirmed \
                 others in their place. Repeat your entries among them: see \"If entries are lost\" \
                 in docs/reserve.md."
            ))?;
        }
        say(&format!(
            "{to} holds the journal up to movement {length}, {holds}. If the reserve has answered \
             alone, this had to be its latest backup, or in the same folder. Start the reserve on it, and \
             go on with \"Restoring a backup\" in docs/reserve.md."
        ))
    }

    /// Returns the journal's length, whether t guardians have been heard, and [`Heard::left_out`].
    async fn restore(&self) -> Result<(u64, bool, usize)> {
        let named = self.witness.as_deref().map(files::read_json::<Federation>).transpose()?;
        let mut restoration = Restoration::begin(&self.file, &self.data)?;
        let is_named = named.is_some();
        let Some(witness) = restoration.witness(named)? else {
            ensure!(
                self.accept_loss,
                "the backup is from before any mint had an account. Give the mint's federation file \
                 as --witness, or --accept-loss if there is no mint yet"
            );
            return Ok((finish(restoration, 0, true)?, false, 0));
        };
        self.find_guardians(&witness).await;
        let (mut heard, mut needed) = (restoration.catch_up(&witness).await?, witness.t());
        let left_out = heard.left_out;
        // A witness's guardians get each record first, so a mint that has later ones has taken that part over.
        for mint in
            restoration.mints()?.into_iter().filter(|it| !is_named && it.id() != witness.id())
        {
            let mint = restoration.witness(Some(mint))?.expect("it is named");
            self.find_guardians(&mint).await;
            let other = restoration.add_later(&mint).await?;
            if other.has_added {
                (heard, needed) = (other, mint.t());
            } else if other.guardians < mint.t() {
                say(&format!(
                    "Too few guardians of the mint {} have answered. If it was the witness, entries \
                     may be missing: restore again once they are up.",
                    mint.id()
                ))?;
            }
        }
        let Heard { guardians, failures, .. } = heard;
        ensure!(
            guardians >= needed || self.accept_loss,
            "it takes the mirrors of {needed} guardians, and only {guardians} can be used:\n{}\n\
             Run this again once more are up, and with your latest backup. If they have moved, give \
             an invite or the URL of one of them as --via. If another mint is the witness, name it \
             with --witness. Only if their mirrors are gone for good, add --accept-loss",
            failures.join("\n")
        );
        failures.iter().for_each(|it| tracing::warn!("went on without the guardian at {it}"));
        Ok((finish(restoration, left_out, self.accept_loss)?, guardians >= needed, left_out))
    }

    /// Has `mint` follow the amendments that say where its guardians are now.
    async fn find_guardians(&self, mint: &Federation) {
        let (proxy, via) = (&Proxy::default(), self.via.iter().flat_map(|it| &it.0));
        let ask = |url| tokio::time::timeout(AMENDMENTS_TIMEOUT, follow(mint, url, proxy));
        join_all(via.map(String::as_str).map(ask)).await;
        follow_mint(mint, None, AMENDMENTS_TIMEOUT).await;
    }
}
