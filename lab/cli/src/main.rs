//! The command line of the lab: benchmarks, the history checker and guardians that cheat.

mod bench;
mod cheat;
mod verify_history;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use harbormint::{
    VERSION,
    allocator::{self, Allocator},
    process,
};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Measures and tests Harbormint. No mint needs this program.
#[derive(Parser)]
#[command(version, long_version = VERSION)]
struct Options {
    #[command(subcommand)]
    command: Command,

    /// Exit when standard input closes, as it does when the parent process dies.
    #[arg(long, global = true, hide = true)]
    tethered: bool,
}

#[derive(Subcommand)]
enum Command {
    Bench(Box<bench::Command>),
    BenchMerge(bench::Merge),
    VerifyHistory(verify_history::Command),
    Cheat(Box<cheat::Command>),
}

fn main() -> ExitCode {
    allocator::keep_freed_memory();
    if let Err(error) = run() {
        process::report(&error);
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

fn run() -> Result<()> {
    let Options { command, tethered } = Options::parse();
    if let Command::Bench(command) = &command {
        command.claim_rights()?;
    }
    process::prepare(tethered);
    match command {
        Command::Bench(command) => command.run(),
        Command::BenchMerge(command) => command.run(),
        Command::VerifyHistory(command) => command.run(),
        Command::Cheat(command) => command.run(),
    }
}
