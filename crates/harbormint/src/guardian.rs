//! `harbormint guardian`.

use anyhow::Result;
use clap::Args;
use harbormint::{VERSION, allocator};
use harbormint_guardian::{Config, Memory, confirm_copy, serve};

/// Run one guardian.
#[derive(Args)]
pub struct Command {
    /// Say that the data folder is a copy of the one that this guardian last ran on, and exit.
    /// Never say so of a backup: its spent notes could be spent again.
    #[arg(long)]
    confirm_copy: bool,

    #[command(flatten)]
    config: Config,
}

impl Command {
    pub fn run(self) -> Result<()> {
        if self.confirm_copy {
            confirm_copy(&self.config.data)?;
            println!("The copy is confirmed. Now start the guardian, without this option.");
            return Ok(());
        }
        let memory = Memory::of(self.config.memory_mb)?;
        let bytes = memory.index_bytes + memory.rest_bytes;
        allocator::allow_huge_pages(bytes >= allocator::HUGE_PAGES_MEMORY_BYTES_MIN);
        let Err(failure) = serve(Config { version: VERSION, ..self.config });
        Err(failure.into())
    }
}
