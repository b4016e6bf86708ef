//! `harbormint guardian`.

use anyhow::Result;
use clap::Args;
use harbormint::{VERSION, allocator};
use harbormint_guardian::Memory;
use harbormint_guardian_server::{Config, Confirmation, serve};

/// Run one guardian.
#[derive(Args)]
pub struct Command {
    /// Say that the data folder is the one that this guardian last ran on, or a copy made since, and exit.
    /// Never say so of a backup or a disk image: its spent notes could be spent again.
    #[arg(long)]
    confirm_copy: bool,

    /// Read the options and the key file, print the version, and exit.
    #[arg(long)]
    check: bool,

    #[command(flatten)]
    config: Config,
}

impl Command {
    pub fn run(self) -> Result<()> {
        if self.check {
            self.config.check()?;
            println!("{VERSION}");
            return Ok(());
        }
        if self.confirm_copy {
            let Confirmation { is_running, is_in_run_file } = self.config.confirm()?;
            if is_running {
                println!(
                    "The guardian is running. If it says that its folder is a copy, stop it and confirm again."
                );
            } else {
                println!("The copy is confirmed. Now start the guardian, without this option.");
            }
            if is_in_run_file {
                println!(
                    "Until this machine reboots, it opens without the reserve and the other guardians."
                );
            }
            return Ok(());
        }
        let memory = Memory::of(self.config.memory_mb)?;
        let bytes = memory.index_bytes + memory.rest_bytes;
        allocator::allow_huge_pages(bytes >= allocator::HUGE_PAGES_MEMORY_BYTES_MIN);
        allocator::give_back_when_short(move || memory.spare_bytes(), memory.rest_bytes / 4);
        let Err(failure) = serve(Config { version: VERSION, ..self.config });
        Err(failure.into())
    }
}
