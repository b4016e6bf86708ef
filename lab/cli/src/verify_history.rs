//! `harbormint-lab verify-history`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use harbormint_testkit::history::{Effort, History};

/// Check the record of a run against the mint's promises.
#[derive(clap::Args)]
pub struct Command {
    /// What `bench --record` wrote, or a folder with several machines' records below it.
    folder: PathBuf,

    /// Verify the notes, witnesses and shares of about this many requests. All else is checked
    /// for every request.
    #[arg(long, value_name = "REQUESTS", default_value_t = 100_000, conflicts_with = "full")]
    sample: u64,

    /// Verify those of every request, at a few milliseconds of one core for each.
    // Gain: it finds a bad note, witness or share outside the sample. How many more it finds was
    // not measured. Off, since each request then takes milliseconds. Turn it on for a small record,
    // or after a change to the cryptography. See journal/history-checker.md.
    #[arg(long)]
    full: bool,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let effort = if self.full { Effort::Full } else { Effort::Sample(self.sample) };
        let verdict = History::open(&self.folder)?.check(effort)?;
        print!("{verdict}");
        ensure!(verdict.passed(), "the record shows broken promises");
        Ok(())
    }
}
