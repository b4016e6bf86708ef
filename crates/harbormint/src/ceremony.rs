//! `harbormint ceremony`: the steps that found a federation.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use harbormint_crypto::ed25519::SigningKey;

use crate::files;

#[derive(Subcommand)]
pub enum Command {
    /// Step 1, for each guardian: make an identity, and print its public key.
    Identity {
        /// Where the secret goes. If the file exists, its public key is printed again.
        file: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Identity { file } => {
                if !file.exists() {
                    files::create_secret(&file, SigningKey::random(&mut rand::rng()).seed())?;
                }
                println!("{}", files::read_identity(&file)?.public());
                Ok(())
            }
        }
    }
}
