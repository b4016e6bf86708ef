//! What the comparisons with blst share. Each runs on every back end that the processor has.
//!
//! `HARBORMINT_FUZZ_ROUNDS=N` makes them run N rounds in place of one, from a new seed.

#![allow(unsafe_code)]

use std::{array, env};

use blst::*;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

use super::{
    backend::Backend,
    curve::{CurvePoint, G1, Z},
    fp,
    skipped::backends_or_say_skipped,
};

pub fn repeat(test: impl Fn(Backend, &mut ChaCha20Rng)) {
    let rounds = env::var("HARBORMINT_FUZZ_ROUNDS").ok().map(|rounds| rounds.parse().unwrap());
    let first = rounds.map_or(0, |_: u64| u64::from(std::process::id()) << 32);
    for seed in first..first + rounds.unwrap_or(1) {
        for backend in backends_or_say_skipped() {
            println!("seed {seed} on {}", backend.name());
            test(backend, &mut ChaCha20Rng::seed_from_u64(seed));
        }
    }
}

pub fn bytes<const N: usize>(rng: &mut impl Rng) -> [u8; N] {
    array::from_fn(|_| rng.next_u32() as u8)
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    choices[rng.next_u32() as usize % choices.len()]
}

pub fn any_point(rng: &mut impl Rng) -> CurvePoint {
    loop {
        let (x, mut y) = (fp::reduce(&bytes::<64>(rng)), blst_fp::default());
        let yy = fp::add(&fp::mul(&fp::square(&x), &x), &fp::reduce(&[4]));
        // SAFETY: references only.
        if unsafe { blst_fp_sqrt(&mut y, &yy) } {
            return CurvePoint(blst_p1_affine { x, y });
        }
    }
}

pub fn times(point: CurvePoint, factor: i128) -> CurvePoint {
    CurvePoint::vartime_sum(&[point], &[factor])
}

/// The primes of the cofactor. Each divides Z + 1.
pub const SMALL_ORDERS: [i128; 5] = [3, 11, 10_177, 859_267, 52_437_899];

pub fn small_point(rng: &mut impl Rng, order: i128) -> CurvePoint {
    loop {
        // The group's order is Z²·Z² − Z² + 1.
        let (point, z) = (any_point(rng), i128::from(Z));
        let zz = times(times(point, z), z);
        let torsion = CurvePoint::vartime_sum(&[times(times(zz, z), z), zz, point], &[1, -1, 1]);
        let small = times(torsion, (z + 1) / order);
        if !small.is_infinity() {
            return small;
        }
    }
}

/// Members, infinity, points of each small order and their sums with members, twins and opposites.
pub fn awkward_points(rng: &mut impl Rng, len: usize) -> Vec<CurvePoint> {
    let mut points = vec![G1::hash(&bytes(rng)).widen()];
    while points.len() < len {
        let (member, last) = (G1::hash(&bytes(rng)).widen(), points[points.len() - 1]);
        let choice = rng.next_u32() % 10;
        let order = pick(rng, &SMALL_ORDERS);
        points.push(match choice {
            0 => CurvePoint(blst_p1_affine::default()),
            1 => last,
            2 => times(last, -1),
            3 => small_point(rng, order),
            4 => CurvePoint::vartime_sum(&[member, small_point(rng, order)], &[1, 1]),
            5 => any_point(rng),
            _ => member,
        });
    }
    points
}
