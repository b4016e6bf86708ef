//! The command line of the lab: benchmarks, the history checker and guardians that cheat.

mod bench;
mod bench_core;
mod cheat;
mod verify_history;

use std::{env, process::ExitCode};

use anyhow::Result;
use clap::{Parser, Subcommand};
use harbormint::{
    VERSION,
    allocator::{self, Allocator},
    process,
};
use harbormint_testkit::{bench::Payments, local::companion};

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
    BenchCore(bench_core::Command),
    BenchMerge(bench::Merge),
    BenchPayments(Payments),
    VerifyHistory(verify_history::Command),
    Cheat(Box<cheat::Command>),
}

fn main() -> ExitCode {
    allocator::allow_huge_pages(false);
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
    process::prepare(tethered, None);
    match command {
        Command::Bench(command) => command.run(),
        Command::BenchCore(command) => command.run(),
        Command::BenchMerge(command) => command.run(),
        Command::BenchPayments(command) => {
            command.run(&companion(&env::current_exe()?, "harbormint")?)
        }
        Command::VerifyHistory(command) => command.run(),
        Command::Cheat(command) => command.run(),
    }
}
