//! `harbormint reserve`: the simulated ledger of the backing asset.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use harbormint_reserve::{Config, identity, serve};

use crate::files;

/// Run the simulated reserve that holds the backing asset.
#[derive(Args)]
pub struct Command {
    /// The folder for its key and its database. It is made if it is missing.
    #[arg(long, env = "HARBORMINT_DATA")]
    data: PathBuf,

    /// Where to serve HTTP.
    #[arg(long, env = "HARBORMINT_LISTEN", default_value = "0.0.0.0:7410")]
    listen: SocketAddr,

    /// The federation file of a mint to hold an account for. May be repeated.
    #[arg(long = "mint", value_name = "FILE", required_unless_present = "print_identity")]
    mints: Vec<PathBuf>,

    /// Only print its public key, which `harbormint setup run` needs.
    // Gain: the key can be had before there is a mint to serve (not measured). Off, since the
    // reserve then serves nothing. Use it once, before the ceremony. It has no journal entry.
    #[arg(long)]
    print_identity: bool,
}

impl Command {
    pub fn run(self) -> Result<()> {
        if self.print_identity {
            println!("{}", identity(&self.data)?.public());
            return Ok(());
        }
        let mints = self.mints.iter().map(|file| files::read_json(file)).collect::<Result<_>>()?;
        serve(Config { folder: self.data, listen: self.listen, mints })
            .context("the reserve has stopped")
    }
}
