//! What one member can do with the mint: a shop's rate, a payroll's time, and a wallet with a long past.
//!
//! Each uses the installed program as its user would, and fails if any amount comes out wrong.

mod commands;
mod library;
mod mint;
mod shop;
mod wages;
mod wallet;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use mint::Mint;

/// Time a shop, a payroll, or the calls of a wallet with a long past.
#[derive(Args)]
pub struct Payments {
    #[command(subcommand)]
    which: Which,

    /// A folder that does not exist yet. The disk that it is on matters.
    #[arg(long)]
    folder: PathBuf,

    /// Among the seven guardians, from them to the gateway, and from that to the member.
    #[arg(long, default_value_t = 80)]
    round_trip_ms: u32,

    /// The mint's fee for each new note.
    #[arg(long, default_value_t = 0)]
    note_fee: u64,
}

#[derive(Subcommand)]
enum Which {
    Shop(shop::Load),
    Wages(wages::Payroll),
    Wallet(wallet::Past),
}

impl Payments {
    /// Prints its figures.
    pub fn run(self, program: &Path) -> Result<()> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let start = |rate_limit| Mint::start(program, &self, rate_limit);
        runtime.block_on(async {
            match &self.which {
                Which::Shop(load) => load.run(start(Some(shop::GATEWAY_RATE_LIMIT)).await?).await,
                Which::Wages(payroll) => payroll.run(start(None).await?),
                Which::Wallet(past) => past.run(start(Some(0)).await?).await,
            }
        })
    }
}
