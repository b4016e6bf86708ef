//! The command line, and nothing else: each subcommand reads its options and calls a library.

mod allocator;
mod audit;
mod bench;
mod cheat;
mod demo;
mod dev;
mod files;
mod guardian;
mod log;
mod pages;
mod process;
mod proof;
mod repeats;
mod reserve;
mod setup;
mod show_receipt;
mod status;
mod verify_history;
mod wallet;
mod web_wallet;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// A federated ecash mint.
#[derive(Parser)]
#[command(version)]
struct Options {
    #[command(subcommand)]
    command: Command,

    /// Exit when standard input closes, as it does when the parent process dies.
    // Gain: no server outlives a parent that was killed (not measured). Off, since a service's
    // standard input is closed from the start. The programs that start a local federation turn it
    // on. It has no journal entry.
    #[arg(long, global = true, hide = true)]
    tethered: bool,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Command),
    Dev(dev::Command),
    Wallet(wallet::Command),
    Audit(audit::Command),
    #[command(subcommand)]
    Setup(setup::Command),
    Guardian(guardian::Command),
    Status(status::Command),
    Gateway(harbormint_gateway::Config),
    Reserve(reserve::Command),
    #[command(subcommand)]
    Proof(proof::Command),
    Bench(Box<bench::Command>),
    BenchMerge(bench::Merge),
    VerifyHistory(verify_history::Command),
    #[command(hide = true)]
    Cheat(cheat::Command),
}

fn main() -> ExitCode {
    allocator::keep_freed_memory();
    run().unwrap_or_else(|error| {
        process::report(&error);
        ExitCode::FAILURE
    })
}

fn run() -> Result<ExitCode> {
    let program = guardian::with_defaults_from_file(Options::command())?;
    let Options { command, tethered } = Options::from_arg_matches(&program.get_matches())?;
    process::prepare(tethered);
    match command {
        Command::Demo(command) => command.run()?,
        Command::Dev(command) => command.run()?,
        Command::Wallet(command) => return Ok(command.run()),
        Command::Audit(command) => return Ok(command.run()),
        Command::Setup(command) => command.run()?,
        Command::Guardian(command) => command.run()?,
        Command::Status(command) => return command.run(),
        Command::Gateway(config) => harbormint_gateway::serve(config)?,
        Command::Reserve(command) => command.run()?,
        Command::Proof(command) => command.run()?,
        Command::Bench(command) => command.run()?,
        Command::BenchMerge(command) => command.run()?,
        Command::VerifyHistory(command) => command.run()?,
        Command::Cheat(command) => command.run()?,
    }
    Ok(ExitCode::SUCCESS)
}
