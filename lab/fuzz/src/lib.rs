//! Feeds a decoder damaged copies of valid messages. It must not panic or allocate out of proportion.
//!
//! Only tests use this crate, and it knows nothing of the mint. It has no view of coverage, so it
//! needs no nightly compiler: it gets deep by starting from valid messages, and by keeping the
//! mutants that still decode. Linking it makes the program count its allocations.
//!
//! `cargo xtask fuzz` runs every test in a module named `fuzz`, and sets `FUZZ_INPUTS` (for each
//! decoder), `FUZZ_THREADS` and `FUZZ_SEED`. The same three give the same inputs.

mod mutate;
mod pins;

use std::{
    env,
    panic::{AssertUnwindSafe, catch_unwind},
    thread,
    time::Instant,
};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// One decoder's trial.
pub struct Target {
    name: &'static str,
    seeds: Vec<Vec<u8>>,
    is_text: bool,
    inputs: u64,
    check_every: u64,
    slack_bytes: u64,
}

/// What a plain `cargo test` tries.
const INPUTS_DEFAULT: u64 = 20_000;
/// A decoder may hold this many times its input at once,
const GROWTH_MAX: u64 = 64;
/// and this much more.
const SLACK_BYTES: u64 = 32 << 10;
/// Mutants that are kept to be mutated further.
const KEPT_MAX: usize = 256;

impl Target {
    /// Starts from these valid messages.
    pub fn new(name: &'static str, seeds: impl IntoIterator<Item: Into<Vec<u8>>>) -> Self {
        let seeds = seeds.into_iter().map(Into::into).collect();
        let inputs = setting("FUZZ_INPUTS", INPUTS_DEFAULT);
        Self { name, seeds, is_text: false, inputs, check_every: 1, slack_bytes: SLACK_BYTES }
    }

    /// Mutates by words and lines, as suits JSON and TOML.
    pub fn text(self) -> Self {
        Self { is_text: true, ..self }
    }

    /// Runs the checks on only one in `count` of the inputs that decode, if they take a signature.
    pub fn check_every(self, count: u64) -> Self {
        Self { check_every: count, ..self }
    }

    /// Has a plain `cargo test` try this many times fewer inputs, if decoding is slow.
    pub fn fewer(self, times: u64) -> Self {
        Self { inputs: setting("FUZZ_INPUTS", INPUTS_DEFAULT / times), ..self }
    }

    /// Allows for Borsh, which sets aside up to 1 MiB for a byte string before it finds it missing.
    pub fn with_byte_strings(self) -> Self {
        Self { slack_bytes: self.slack_bytes + (1 << 20), ..self }
    }

    /// Panics, showing the input, if `decode` or `check` fails on one. Memory is counted in `decode`.
    pub fn run<T>(self, decode: impl Fn(&[u8]) -> Option<T> + Sync, check: impl Fn(T) + Sync) {
        if !self.is_text {
            pins::check(self.name, &self.seeds);
        }
        for seed in &self.seeds {
            check(decode(seed).unwrap_or_else(|| panic!("{}: a seed is not valid", self.name)));
        }
        let (began, threads) = (Instant::now(), setting("FUZZ_THREADS", 1));
        let (this, decode, check) = (&self, &decode, &check);
        let tallies: Vec<_> = thread::scope(|scope| {
            let start = |number| scope.spawn(move || this.work(number, threads, decode, check));
            let workers: Vec<_> = (0..threads).map(start).collect();
            workers.into_iter().map(|worker| worker.join().expect(this.name)).collect()
        });
        let sum = |part: fn(&Tally) -> u64| tallies.iter().map(part).sum::<u64>();
        let (peak, len) = tallies.iter().map(|tally| tally.peak).max().unwrap_or_default();
        println!(
            "{}: {} inputs, {} decoded, {} checked, at most {peak} bytes held (for {len}), {} s",
            self.name,
            sum(|tally| tally.inputs),
            sum(|tally| tally.decoded),
            sum(|tally| tally.checked),
            began.elapsed().as_secs(),
        );
    }

    fn work<T>(
        &self,
        number: u64,
        threads: u64,
        decode: impl Fn(&[u8]) -> Option<T>,
        check: impl Fn(T),
    ) -> Tally {
        let mut rng = ChaCha8Rng::seed_from_u64(setting("FUZZ_SEED", 0));
        rng.set_stream(number);
        let (mut kept, mut input, mut tally) = (self.seeds.clone(), Vec::new(), Tally::default());
        for _ in 0..self.inputs.div_ceil(threads) {
            let pool = if rng.random() { &self.seeds } else { &kept };
            input.clone_from(pool.choose(&mut rng).expect("there is a seed"));
            let other = self.seeds.choose(&mut rng).expect("there is a seed");
            mutate::mutate(&mut input, other, self.is_text, &mut rng);

            let attempt = || self.attempt(&input, &decode, &check, &mut tally);
            let Ok(decoded) = catch_unwind(AssertUnwindSafe(attempt)) else {
                panic!("{} fails on {}", self.name, hex::encode(&input));
            };
            if decoded && kept.len() < KEPT_MAX {
                kept.push(input.clone());
            } else if decoded && input.len() <= 2 * other.len() {
                let index = rng.random_range(0..kept.len());
                kept[index].clone_from(&input);
            }
        }
        tally
    }

    /// Returns whether the input decoded.
    fn attempt<T>(
        &self,
        input: &[u8],
        decode: impl Fn(&[u8]) -> Option<T>,
        check: impl Fn(T),
        tally: &mut Tally,
    ) -> bool {
        let mut value = None;
        let held = allocation_counter::measure(|| value = decode(input)).bytes_max;
        let allowed = GROWTH_MAX * input.len() as u64 + self.slack_bytes;
        assert!(held <= allowed, "{} bytes of input took {held} of memory", input.len());
        tally.inputs += 1;
        tally.peak = tally.peak.max((held, input.len()));

        let Some(value) = value else { return false };
        tally.decoded += 1;
        if tally.decoded.is_multiple_of(self.check_every) {
            tally.checked += 1;
            check(value);
        }
        true
    }
}

#[derive(Default)]
struct Tally {
    inputs: u64,
    decoded: u64,
    checked: u64,
    /// The most bytes that were held, and the length of that input.
    peak: (u64, usize),
}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |text| text.parse().expect("a setting is a number"))
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    /// A list of two bytes, behind its length.
    fn list() -> Target {
        Target { inputs: INPUTS_DEFAULT, ..Target::new("list", [[2, 0, 0, 0, 7, 7]]) }
    }

    fn split(bytes: &[u8]) -> Option<(usize, &[u8])> {
        bytes.split_first_chunk().map(|(len, rest)| (u32::from_le_bytes(*len) as usize, rest))
    }

    #[test]
    #[should_panic(expected = "list")]
    fn a_decoder_that_allocates_what_it_is_told_to_is_caught() {
        let reserve = |len: usize| black_box(Vec::<u8>::with_capacity(len.min(1 << 20)));
        list().run(|bytes| Some(reserve(split(bytes)?.0)), drop);
    }

    #[test]
    #[should_panic(expected = "list")]
    fn a_panic_behind_a_length_check_is_caught() {
        let decode =
            |bytes: &[u8]| split(bytes).filter(|(len, rest)| *len == rest.len()).map(|l| l.0);
        list().run(decode, |len| assert!(len < 4));
    }
}
