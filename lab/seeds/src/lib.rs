//! The chance in tests: the same in every run, and another with `HARBORMINT_SEED=N`.
//!
//! In a simulated test, a seed decides the order of tasks, the network's jitter and what a power cut
//! leaves. Nearly any change to the code changes what a seed leads to, so a test must hold on all.
//! Keys that are drawn here can be predicted, so the product may use this crate only in its tests.

use std::{
    collections::BTreeMap,
    env,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Mutex,
    thread,
};

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, StandardUniform},
    rngs::StdRng,
};

/// The seed to run with, for a test that asks for `seed`.
pub fn shifted(seed: u64) -> u64 {
    seed ^ u64::from(shift()) << 32
}

/// What a test uses in place of `rand::rng`. Each call gives another generator.
///
/// They follow from the thread's name, which is the test's. So a test draws the same whichever
/// others run in its process, and no two tests have the same keys.
pub fn rng() -> StdRng {
    static STREAMS: Mutex<BTreeMap<String, StdRng>> = Mutex::new(BTreeMap::new());
    let mut streams = STREAMS.lock().expect("HARBORMINT_SEED could be read");
    if streams.is_empty() {
        eprintln!("HARBORMINT_SEED={}", shift());
    }
    let begin = |name: &String| {
        StdRng::seed_from_u64(shifted(BuildHasherDefault::<DefaultHasher>::new().hash_one(name)))
    };
    let name = thread::current().name().unwrap_or_default().into();
    StdRng::from_rng(streams.entry(name).or_insert_with_key(begin))
}

/// What a test uses in place of `rand::random`.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    rng().random()
}

/// The least of `samples` that `percent` of them do not exceed.
pub fn percentile<T: Copy + Ord>(samples: &[T], percent: usize) -> T {
    let mut sorted = samples.to_vec();
    sorted.sort_unstable();
    sorted[(sorted.len() * percent).div_ceil(100).max(1) - 1]
}

fn shift() -> u32 {
    let parse = |shift: String| shift.parse().expect("HARBORMINT_SEED is a whole number");
    env::var("HARBORMINT_SEED").map_or(0, parse)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_of_one_name_draw_on_and_do_not_repeat_each_other() {
        let draw = |name: &str| {
            thread::Builder::new().name(name.into()).spawn(random::<u128>).unwrap().join().unwrap()
        };
        let [first, other, second] = ["worker", "other", "worker"].map(draw);
        assert!(first != second && first != other && second != other);
    }
}
