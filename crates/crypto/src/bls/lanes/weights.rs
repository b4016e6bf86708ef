//! The random weights of a batch. It needs 2⁶⁴ different ones, and does not care which.
//!
//! A weight is 23 digits in base four, each zero or a sixth root of one, which cost nothing to multiply
//! by. No two digits are equal modulo four, so there are 7²³ > 2⁶⁴ numbers a + b·ω. Nor do two act alike
//! on G1: that takes a difference whose norm is a multiple of the group's order, and these are below 2⁹².

use std::{array, sync::LazyLock};

use rand_core::Rng;

pub const PLACES: usize = 23;

/// Least significant first. Digit d stands for zero, or else for (−ω)^(d − 1).
#[derive(Clone, Copy)]
pub struct Weight(pub(super) [u8; PLACES]);

/// Up to four adjacent digits, as a number in base seven.
pub(super) type Run = usize;

/// How many runs there are of each width.
pub(super) const RUNS: [usize; 5] = [1, 7, 49, 343, 2401];

/// Runs that differ only by a root of one share a bucket. How many buckets there are of each width.
pub(super) const BUCKETS: [usize; 5] = [0, 1, 8, 57, 400];

/// Which runs share a bucket. Narrower ones come first, so this serves every width.
pub(super) struct Classes {
    /// For each bucket, its run whose lowest digit other than zero is one.
    pub leaders: Vec<Run>,
    /// For each run but zero, its bucket, and the power of −ω by which it differs from the leader.
    pub of_run: Vec<(u16, u8)>,
}

pub(super) static CLASSES: LazyLock<Classes> = LazyLock::new(|| {
    let digits = |run: Run| RUNS[..4].iter().map(move |place| run / place % 7);
    let power = |run| digits(run).find(|digit| *digit > 0).map_or(0, |digit| digit - 1);
    let leaders: Vec<_> = (1..RUNS[4]).filter(|run| power(*run) == 0).collect();
    let class = |run| {
        let turn = |digit| if digit == 0 { 0 } else { (digit + 5 - power(run)) % 6 + 1 };
        let leader = digits(run).zip(RUNS).map(|(digit, place)| turn(digit) * place).sum();
        (leaders.binary_search(&leader).unwrap_or(0) as u16, power(run) as u8)
    };
    Classes { of_run: (0..RUNS[4]).map(class).collect(), leaders }
});

impl Weight {
    /// That of an item that must not count.
    pub const ZERO: Self = Self([0; PLACES]);

    /// Each draw gives up to twelve digits, or 34 bits, so the bias is a billionth.
    pub fn random(rng: &mut impl Rng) -> Self {
        let mut fractions = [rng.next_u64(), rng.next_u64()];
        Self(array::from_fn(|place| {
            let scaled = u128::from(fractions[place % 2]) * 7;
            fractions[place % 2] = scaled as u64;
            (scaled >> 64) as u8
        }))
    }

    /// Hands out each run of this `WIDTH` but zero, after its lowest place.
    #[inline(always)]
    pub(super) fn runs<const WIDTH: usize>(&self, mut take: impl FnMut(usize, Run)) {
        for (index, digits) in self.0.chunks(WIDTH).enumerate() {
            let run = digits.iter().rev().fold(0, |run, it| 7 * run + Run::from(*it));
            if run > 0 {
                take(index * WIDTH, run);
            }
        }
    }
}
