//! Many seeds at once.

use std::{
    collections::BTreeMap,
    fmt,
    num::NonZeroUsize,
    ops::Range,
    sync::{Mutex, PoisonError, mpsc},
    thread,
    time::Duration,
};

use super::{Ordeal, Report, simulate};

/// What a range of seeds came to. It prints as a report.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many seeds were run.
    pub seeds: u64,
    /// What went wrong, by seed.
    pub failures: BTreeMap<u64, String>,
    /// For each log line, in how many seeds it was reached, and how often in all.
    pub reached: BTreeMap<(&'static str, String), (u64, u64)>,
    ordeal: Ordeal,
    simulated: Duration,
    accepted: u64,
    refused: u64,
    readings: u64,
}

/// Simulates `seeds` on `threads` threads, and tells `ended` of each as it ends.
pub fn sweep(
    ordeal: Ordeal,
    seeds: Range<u64>,
    threads: NonZeroUsize,
    mut ended: impl FnMut(u64, &Report),
) -> Sweep {
    let (seeds, mut sweep) = (Mutex::new(seeds), Sweep { ordeal, ..Sweep::default() });
    let next_seed = || seeds.lock().unwrap_or_else(PoisonError::into_inner).next();
    let (sender, reports) = mpsc::sync_channel(threads.get());
    thread::scope(|scope| {
        for sender in vec![sender; threads.get()] {
            let send = move |seed| sender.send((seed, simulate(ordeal, seed, None))).is_ok();
            scope.spawn(move || std::iter::from_fn(next_seed).all(send));
        }
        for (seed, report) in reports {
            ended(seed, &report);
            sweep.add(seed, report);
        }
    });
    sweep
}

impl Sweep {
    fn add(&mut self, seed: u64, Report { failure, elapsed, tally, coverage, .. }: Report) {
        self.seeds += 1;
        self.failures.extend(failure.map(|why| (seed, why)));
        self.simulated += elapsed;
        self.accepted += tally.accepted;
        self.refused += tally.refused;
        self.readings += tally.readings;
        for (line, count) in coverage {
            let (seeds, times) = self.reached.entry(line).or_default();
            (*seeds, *times) = (*seeds + 1, *times + count);
        }
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>7} {:>9}  reached", "seeds", "times")?;
        for ((name, message), (seeds, times)) in &self.reached {
            writeln!(f, "{seeds:7} {times:9}  {name}: {message}")?;
        }
        let Self { seeds, accepted, refused, readings, .. } = self;
        let (failed, seconds) = (self.failures.len(), self.simulated.as_secs());
        writeln!(
            f,
            "\n{accepted} requests accepted, {refused} refused, {readings} answers to reads."
        )?;
        writeln!(f, "{seeds} seeds simulated {seconds} s, and {failed} failed.")?;
        self.failures.keys().try_for_each(|&seed| writeln!(f, "{}", self.ordeal.command(seed)))
    }
}
