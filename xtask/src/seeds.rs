//! Runs the simulated tests of ordering and of the cheats on seeds that their authors did not choose.

use crate::{Outcome, USAGE, cargo, steps::endless_step};

/// The arguments are a range such as `1..20`, and then the names of tests, if not all are wanted.
pub fn sweep(mut arguments: impl Iterator<Item = String>) -> Outcome {
    let range = arguments.next().unwrap_or_default();
    let (first, end) = range.split_once("..").ok_or(USAGE)?;
    let [first, end] = [first, end].map(|seed| seed.parse::<u32>().map_err(|_| USAGE));
    let (names, mut failed) = (Vec::from_iter(arguments), Vec::new());
    for seed in first?..end? {
        let mut tests = cargo(
            "test --locked --no-fail-fast -p harbormint-ordering -p harbormint-testkit \
             --lib --test cheats -- --quiet",
        );
        tests.args(&names).env("HARBORMINT_SEED", seed.to_string());
        failed.extend(endless_step(&format!("seed {seed}"), &mut tests).is_err().then_some(seed));
    }
    if failed.is_empty() { Ok(()) } else { Err(format!("these seeds failed: {failed:?}")) }
}
