//! The command line, and nothing else: each subcommand reads its options and calls a library.

mod ceremony;
mod files;
mod process;
mod reserve;
mod verify_history;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A federated ecash mint.
#[derive(Parser)]
#[command(version)]
struct Options {
    #[command(subcommand)]
    command: Command,

    /// Exit when standard input closes, as it does when the parent process dies.
    #[arg(long, global = true, hide = true)]
    tethered: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Found a federation, together with the other guardians.
    #[command(subcommand)]
    Ceremony(ceremony::Command),
    /// Run the simulated reserve that holds the backing asset.
    Reserve(reserve::Command),
    VerifyHistory(verify_history::Command),
}

fn main() -> ExitCode {
    let Options { command, tethered } = Options::parse();
    process::prepare(tethered);
    let outcome = match command {
        Command::Ceremony(command) => command.run(),
        Command::Reserve(command) => command.run(),
        Command::VerifyHistory(command) => command.run(),
    };
    if let Err(error) = outcome {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
