//! An operator's key, and its mint as amended.

use std::{
    fs::{File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_client::amendments::follow_mint;
use harbormint_guardian_server::secrets::{self, Passphrase};
use harbormint_protocol::{Federation, GuardianId, GuardianKeys};

use crate::files;

/// How long a guardian may take to answer.
pub const PATIENCE: Duration = Duration::from_secs(10);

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
}

pub struct Operator {
    pub federation: Federation,
    pub guardian: GuardianId,
    pub keys: GuardianKeys,
}

impl Files {
    /// Fails while another command holds this lock on the key file.
    pub fn lock_keys(&self) -> Result<File> {
        let file = File::open(self.keys_path()?)?;
        // A file system without locks does not stop a recovery.
        ensure!(
            !matches!(file.try_lock(), Err(TryLockError::WouldBlock)),
            "another `harbormint recover` is running with this key file: stop it first"
        );
        Ok(file)
    }

    /// The keys, and their mint as amended. `reserve_url` is for a reserve that is not where the mint says.
    pub async fn open(&self, reserve_url: Option<&str>) -> Result<(Federation, GuardianKeys)> {
        let path = self.keys_path()?;
        let passphrase = self.passphrase_file.as_deref().map(Passphrase::read).transpose()?;
        let (founded, keys) = secrets::read_keys(path, passphrase.as_ref())?;
        let (id, chain) = (founded.id(), founded.amendments());
        let federation = self.federation.as_deref().map_or(Ok(founded), files::read_json)?;
        federation.follow(&chain.0);
        let owner = keys.owner(&federation).filter(|_| federation.id() == id);
        owner.context("the key file belongs to another federation")?;
        follow_mint(&federation, reserve_url, PATIENCE).await;
        Ok((federation, keys))
    }

    fn keys_path(&self) -> Result<&Path> {
        self.keys.as_deref().context("name your guardian's key file with --keys")
    }
}

impl Operator {
    /// `reserve_url` is for a reserve that is not where the mint says.
    pub async fn new(files: &Files, reserve_url: Option<&str>) -> Result<Self> {
        let (federation, keys) = files.open(reserve_url).await?;
        let guardian = seat(&federation, &keys)?;
        Ok(Self { federation, guardian, keys })
    }
}

/// The number of the guardian whose keys these are.
pub fn seat(federation: &Federation, keys: &GuardianKeys) -> Result<GuardianId> {
    let seat = federation.find(&keys.identity.public());
    seat.context("the guardian of this key file has no seat in the mint now")
}

/// [`follow_mint`], for a command that has no runtime.
pub fn follow_amendments(federation: &Federation, reserve_url: Option<&str>) -> Result<bool> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(follow_mint(federation, reserve_url, PATIENCE)))
}

pub fn say(line: &str) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", harmless(line))?)
}

/// Others chose the names, and must not get to move the cursor or turn a line round.
pub fn harmless(line: &str) -> String {
    let steers =
        |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    line.replace(steers, "\u{fffd}")
}
