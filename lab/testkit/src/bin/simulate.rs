//! The program behind `cargo xtask simulate`.

use std::{num::NonZeroUsize, ops::Range, process::ExitCode, thread};

use clap::Parser;
use harbormint_testkit::simulator::{Ordeal, simulate, sweep};
use tracing::Level;

/// Run federations in the deterministic simulator, and check every promise.
#[derive(Parser)]
struct Options {
    /// The seeds from A up to B, which is left out.
    #[arg(long, value_name = "A..B", default_value = "0..100", value_parser = range)]
    seeds: Range<u64>,

    /// The family of scenarios that seeds are drawn from.
    #[arg(long, value_enum, default_value_t)]
    ordeal: Ordeal,

    /// How many seeds to run at once. By default, one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,

    /// Run one seed, and print its log.
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    replay: Option<u64>,

    /// How much of that log: info, debug or trace.
    #[arg(long, default_value = "info")]
    log: Level,
}

fn main() -> ExitCode {
    let Options { seeds, ordeal, threads, replay, log } = Options::parse();
    let passed = match replay {
        Some(seed) => one(ordeal, seed, log),
        None => many(ordeal, seeds, threads.or(thread::available_parallelism().ok())),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn one(ordeal: Ordeal, seed: u64, log: Level) -> bool {
    println!("{:?}", ordeal.draw(seed));
    let report = simulate(ordeal, seed, Some(log));
    println!("trace {}\n{}", report.trace, report.failure.as_deref().unwrap_or("passed"));
    report.failure.is_none()
}

fn many(ordeal: Ordeal, seeds: Range<u64>, threads: Option<NonZeroUsize>) -> bool {
    let (total, mut done) = (seeds.end - seeds.start, 0);
    let sweep = sweep(ordeal, seeds, threads.unwrap_or(NonZeroUsize::MIN), |seed, report| {
        if let Some(why) = &report.failure {
            println!("seed {seed} failed: {why}\n{}\n", ordeal.command(seed));
        }
        done += 1;
        if done % 500 == 0 {
            eprintln!("{done} of {total} seeds");
        }
    });
    print!("{sweep}");
    sweep.failures.is_empty()
}

fn range(text: &str) -> Result<Range<u64>, &'static str> {
    let ends = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    ends.filter(|seeds| !seeds.is_empty()).ok_or("expected a range such as 0..1000")
}
