//! The command line, and nothing else: each subcommand reads its options and calls a library.

mod ceremony;
mod dev;
mod files;
mod process;
mod reserve;
mod verify_history;
mod wallet;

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
    Dev(dev::Command),
    Wallet(wallet::Command),
    #[command(subcommand)]
    Ceremony(ceremony::Command),
    Gateway(harbormint_gateway::Config),
    Reserve(reserve::Command),
    VerifyHistory(verify_history::Command),
}

fn main() -> ExitCode {
    let Options { command, tethered } = Options::parse();
    process::prepare(tethered);
    let outcome = match command {
        Command::Dev(command) => command.run(),
        Command::Wallet(command) => return command.run(),
        Command::Ceremony(command) => command.run(),
        Command::Gateway(config) => harbormint_gateway::serve(config).map_err(Into::into),
        Command::Reserve(command) => command.run(),
        Command::VerifyHistory(command) => command.run(),
    };
    if let Err(error) = outcome {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
