//! `harbormint setup passphrase`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use harbormint_guardian_server::secrets::{self, Passphrase};

use super::protect;
use crate::files;

#[derive(Args)]
pub struct Change {
    /// The key file.
    #[arg(long, env = "HARBORMINT_KEYS", value_name = "FILE", default_value = "guardian.keys")]
    keys: PathBuf,

    /// A file with its present passphrase, if it has one.
    #[arg(long, env = "HARBORMINT_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,

    /// A file with the new one.
    #[arg(long, value_name = "FILE", required_unless_present = "remove")]
    new_passphrase_file: Option<PathBuf>,

    /// Keep it under none.
    #[arg(long, conflicts_with = "new_passphrase_file")]
    remove: bool,
}

impl Change {
    pub fn run(self) -> Result<()> {
        let [old, new] = [self.passphrase_file, self.new_passphrase_file]
            .map(|file| file.as_deref().map(Passphrase::read).transpose());
        let (old, new) = (old?, new?);
        let (federation, keys) = secrets::read_keys(&self.keys, old.as_ref())?;
        let contents = protect(&secrets::key_file(&federation, &keys), new.as_ref());
        files::rewrite(&self.keys, &contents)?;
        let now = if new.is_some() { "the new passphrase" } else { "no passphrase" };
        println!(
            "{} is under {now}, as the guardian must be told before its next start.",
            self.keys.display()
        );
        println!("Replace your backups. Earlier copies still open as before.");
        Ok(())
    }
}
