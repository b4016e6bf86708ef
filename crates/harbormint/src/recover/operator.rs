//! An operator's key, and its place on the reserve's board.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_guardian::secrets::{self, Passphrase};
use harbormint_protocol::{Federation, GuardianId, GuardianKeys, Motion};
use harbormint_reserve::{Board, HttpReserve, Minutes};

use crate::files;

/// The same options as the guardian has.
#[derive(Args)]
pub struct Files {
    /// Your guardian's key file. It is required.
    #[arg(long, global = true, env = "HARBORMINT_KEYS", value_name = "FILE")]
    keys: Option<PathBuf>,

    /// A file with the key file's passphrase, if it has one. `/dev/stdin` will do.
    #[arg(long, global = true, env = "HARBORMINT_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,

    /// The federation file [default: the one from the ceremony, which the key file holds].
    #[arg(long, global = true, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
    federation: Option<PathBuf>,

    /// The reserve's API [default: as in the federation file].
    #[arg(long, global = true, env = "HARBORMINT_RESERVE_URL", value_name = "URL")]
    reserve_url: Option<String>,
}

pub struct Operator {
    pub federation: Federation,
    pub guardian: GuardianId,
    pub reserve: HttpReserve,
    keys: GuardianKeys,
}

pub const NO_RESERVE: &str = "nothing can be recovered without the reserve";

impl Operator {
    pub fn new(files: &Files) -> Result<Self> {
        let path = files.keys.as_deref().context("name your guardian's key file with --keys")?;
        let passphrase = files.passphrase_file.as_deref().map(Passphrase::read).transpose()?;
        let (founded, keys) = secrets::read_keys(path, passphrase.as_ref())?;
        let id = founded.id();
        let federation = files.federation.as_deref().map_or(Ok(founded), files::read_json)?;
        let guardian = keys.owner(&federation).filter(|_| federation.id() == id);
        let guardian = guardian.context("the key file belongs to another federation")?;
        let reserve = HttpReserve::new(&federation, files.reserve_url.as_deref());
        Ok(Self { federation, guardian, reserve, keys })
    }

    /// The board as it is now, with only what is validly signed.
    pub async fn minutes(&self) -> Result<Minutes> {
        let mut minutes = self.reserve.minutes().await.context(NO_RESERVE)?;
        ensure!(
            minutes.eras.verify(&self.federation),
            "the reserve shows an era that nobody signed"
        );
        minutes.approvals.retain(|approval| approval.verify(&self.federation));
        Ok(minutes)
    }

    /// Replaces this operator's approval, says who agrees, and returns the board as it is then.
    pub async fn approve(&self, motion: Option<Motion>) -> Result<Minutes> {
        let approval = self.minutes().await?.next_approval(&self.federation, &self.keys, motion);
        let approval = approval.expect("the keys are a guardian's");
        self.reserve.approve(approval.clone()).await.context(NO_RESERVE)?;
        let minutes = self.minutes().await?;
        ensure!(minutes.approvals.contains(&approval), "the reserve has not kept it: try again");
        say(&match &approval.motion {
            Some(motion) => format!("Signed. {}", self.tally(&minutes, motion)),
            None => "You now approve nothing. What has taken effect stays so.".into(),
        })?;
        Ok(minutes)
    }

    /// A sentence on who approves `motion`.
    pub fn tally(&self, minutes: &Minutes, motion: &Motion) -> String {
        let in_favour = minutes.approvals.iter().filter(|it| it.motion.as_ref() == Some(motion));
        let names: Vec<_> = in_favour.map(|approval| approval.guardian.to_string()).collect();
        let (count, quorum) = (names.len(), self.federation.t());
        format!("It has {count} of the {quorum} approvals that it needs: {}.", names.join(", "))
    }
}

pub fn say(line: &str) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", crate::status::harmless(line))?)
}
