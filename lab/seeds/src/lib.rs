//! Lets a simulated test run on schedules that its author did not choose.
//!
//! A seed decides the order of tasks, the network's jitter and what a power cut leaves. Nearly any
//! change to the code changes what a seed leads to, so a test must hold on all of them.
//! `HARBORMINT_SEED=N` gives every test other seeds, and the same ones for the same `N`.

use std::env;

/// The seed to run with, for a test that asks for `seed`.
pub fn shifted(seed: u64) -> u64 {
    let parse = |shift: String| shift.parse::<u32>().expect("HARBORMINT_SEED is a whole number");
    seed ^ u64::from(env::var("HARBORMINT_SEED").map_or(0, parse)) << 32
}

/// The least of `samples` that `percent` of them do not exceed.
pub fn percentile<T: Copy + Ord>(samples: &[T], percent: usize) -> T {
    let mut sorted = samples.to_vec();
    sorted.sort_unstable();
    sorted[(sorted.len() * percent).div_ceil(100).max(1) - 1]
}
