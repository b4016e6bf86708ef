//! The command line, and nothing else: each subcommand reads its options and calls a library.

mod acme;
mod amend;
mod audit;
mod config_file;
mod demo;
mod dev;
mod doctor;
mod files;
mod guardian;
mod operator;
mod pages;
mod proof;
mod recover;
mod reserve;
mod serve;
mod setup;
mod shop;
mod show_receipt;
mod status;
mod unit;
mod variables;
mod wallet;
mod web_wallet;
mod worker;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use harbormint::{
    VERSION,
    allocator::{self, Allocator},
    process,
};
use rustix::process::Signal;

#[cfg_attr(not(test), global_allocator)]
#[cfg_attr(test, expect(dead_code, reason = "the fuzzer brings one that counts"))]
static ALLOCATOR: Allocator = Allocator;

/// A federated ecash mint.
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
    Demo(demo::Command),
    Dev(dev::Command),
    Wallet(wallet::Command),
    Shop(Box<shop::Command>),
    Audit(audit::Command),
    #[command(subcommand)]
    Setup(setup::Command),
    Guardian(Box<guardian::Command>),
    Worker(worker::Command),
    Status(status::Command),
    Doctor(doctor::Command),
    Amend(amend::Command),
    Recover(recover::Command),
    Serve(Box<serve::Command>),
    Gateway(harbormint_gateway::Config),
    Reserve(reserve::Command),
    WebWallet(web_wallet::Command),
    #[command(subcommand)]
    Proof(proof::Command),
}

fn main() -> ExitCode {
    allocator::allow_huge_pages(false);
    allocator::keep_freed_memory();
    run().unwrap_or_else(|error| {
        process::report(&error);
        ExitCode::FAILURE
    })
}

fn run() -> Result<ExitCode> {
    let program = config_file::apply(variables::ignore_blank(Options::command()))?;
    let Options { command, tethered } = Options::from_arg_matches(&program.get_matches())?;
    let is_guardian = matches!(command, Command::Guardian(_));
    if is_guardian {
        process::leave_first_process()?;
    }
    process::prepare(tethered, is_guardian.then_some(harbormint_guardian_server::hand_over));
    if let Command::Guardian(_)
    | Command::Worker(_)
    | Command::Serve(_)
    | Command::Gateway(_)
    | Command::Reserve(_)
    | Command::Shop(_)
    | Command::WebWallet(_) = command
    {
        // Hooks send it to have a server read its files again. Those that may change are read anyway.
        process::survive(Signal::HUP);
    }
    match command {
        Command::Demo(command) => command.run()?,
        Command::Dev(command) => command.run()?,
        Command::Wallet(command) => return Ok(command.run()),
        Command::Shop(command) => command.run()?,
        Command::Audit(command) => return Ok(command.run()),
        Command::Setup(command) => command.run()?,
        Command::Guardian(command) => command.run()?,
        Command::Worker(command) => command.run()?,
        Command::Status(command) => return command.run(),
        Command::Doctor(command) => return command.run(),
        Command::Amend(command) => command.run()?,
        Command::Recover(command) => command.run()?,
        Command::Serve(command) => command.run()?,
        Command::Gateway(config) => harbormint_gateway::serve(config)?,
        Command::Reserve(command) => command.run()?,
        Command::WebWallet(command) => command.run()?,
        Command::Proof(command) => command.run()?,
    }
    Ok(ExitCode::SUCCESS)
}
