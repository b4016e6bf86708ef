//! A limit in real time for each seed. Those in simulated time miss a run whose time crawls.

use std::{
    io::{self, Write},
    process,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use super::Ordeal;

/// Most seeds take seconds, and the slowest a few minutes on a busy machine.
const SEED_TIME_MAX: Duration = Duration::from_secs(15 * 60);

/// Names the seed and ends the process, unless what it returns is dropped in time.
pub fn start(ordeal: Ordeal, seed: u64) -> impl Sized {
    let (running, ended) = mpsc::channel::<()>();
    thread::spawn(move || {
        if ended.recv_timeout(SEED_TIME_MAX) == Err(RecvTimeoutError::Timeout) {
            // A test's harness would keep `eprintln!` back.
            let replay = ordeal.command(seed);
            _ = writeln!(io::stderr(), "seed {seed} did not end in {SEED_TIME_MAX:?}\n{replay}");
            process::exit(1);
        }
    });
    running
}
