//! The batch check of ZIP-215 on vectors. Half of a library's time goes to square roots, one at a time.
//!
//! With random z, and k the hash of each claim, 8·(Σ z·R + Σ z·k·A − (Σ z·s)·B) must be nothing. That
//! sum is made by buckets (Pippenger), and each lane takes another window of the same scalar.

#![allow(unsafe_code)]

mod avx2;
mod field;
mod ifma;
mod points;
#[cfg(test)]
mod tests;

use std::{array, mem::take};

pub use avx2::Avx2Field;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use field::{Field, Lanes, Words, bits};
pub use ifma::IfmaField;
use points::{Affine, Curve, Extended, fast};
use rand_chacha::ChaCha20Rng;
use rand_core::Rng;

use super::{PREFIX, Signed, plain_batch, prefixed};
use crate::sha::sha512_each;

/// Each z has this many bits, and each other scalar this many. A window's digit takes one more.
const SHORT_BITS: u32 = 127;
const LONG_BITS: u32 = 253;

/// What is hashed for a signature: its R, the key and the message.
const CLAIM_BYTES: usize = 64 + PREFIX.len() + 32;

/// That of the group. A signature's s must be below it.
const ORDER: Words = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];

/// Both are modulo that order.
const TWO_TO_THE_320: Words =
    [0x5812_631a_5cf5_d3ed, 0x93b8_c838_d39a_5e06, 0xb210_6215_d086_329a, 0x0fff_ffff_ffff_fffe];
const TWO_TO_THE_384: Words =
    [0x3982_2129_a02a_6271, 0xb64a_7f43_5e4f_dd95, 0x7ed9_ce5a_30a2_c131, 0x0210_6215_d086_329a];

/// # Panics
///
/// If the processor lacks the instructions.
pub fn all_valid<F: Field>(items: &[Signed], mut rng: ChaCha20Rng) -> bool {
    if items.len() < F::ITEMS_MIN {
        return plain_batch(items, rng);
    }
    let curve = Curve::<F>::detect().expect("the caller has chosen the back end");
    let (mut short, mut long, mut total) = (Vec::new(), Vec::new(), [0; 8]);
    let claim = |Signed { key, message, signature }: &Signed| {
        let mut bytes = [0; CLAIM_BYTES];
        bytes[..32].copy_from_slice(&signature.0[..32]);
        bytes[32..64].copy_from_slice(&key.0);
        bytes[64..].copy_from_slice(&prefixed(message));
        bytes
    };
    let claims = Vec::from_iter(items.iter().map(claim));
    let hashes = fast!(curve, sha512_each(&[0; CLAIM_BYTES], 0, &claims));
    for (Signed { key, signature, .. }, hash) in items.iter().zip(&hashes) {
        let ([r, s], _) = signature.0.as_chunks() else {
            unreachable!("a signature has two halves")
        };
        let s = words(s);
        if s.iter().rev().ge(ORDER.iter().rev()) {
            return false;
        }
        // Folded below 2³⁸⁵, k times z still fits in 512 bits, so it is reduced only once.
        let mut k: [u64; 8] = array::from_fn(|i| u64::from_le_bytes(hash.as_chunks().0[i]));
        fold(&mut k, 6, &TWO_TO_THE_384);
        let z = [rng.next_u64(), rng.next_u64() >> (128 - SHORT_BITS)];
        short.push((words(r), [z[0], z[1], 0, 0]));
        let mut zk = [0; 8];
        add_product(&mut zk, z, &k);
        long.push((words(&key.0), reduce(zk)));
        add_product(&mut total, z, &s);
    }
    long.push((words(&ED25519_BASEPOINT_COMPRESSED.0), difference(ORDER, &reduce(total))));
    let (encoded, scalars): (Vec<_>, Vec<_>) = long.into_iter().chain(short).unzip();
    is_small(&curve, &encoded, &scalars, items.len() + 1)
}

/// Whether all are points, and eight times their weighted sum is nothing. Those after the first
/// `long` have short scalars.
fn is_small<F: Field>(curve: &Curve<F>, encoded: &[Words], scalars: &[Words], long: usize) -> bool {
    let mut points = Vec::with_capacity(encoded.len().div_ceil(F::LANES) + 1);
    for both in encoded.chunks(2 * F::LANES) {
        let point = |index: usize| both[index.min(both.len() - 1)];
        let group = |half: usize| array::from_fn(|lane| point(half * F::LANES + lane));
        let Some(two) = curve.decompress(&[group(0), group(1)]) else { return false };
        points.extend(two);
    }

    let lanes = F::LANES as u32;
    let groups = |bits: u32, width: u32| (bits + 1).div_ceil(lanes * width);
    let additions = |width: &u32| {
        let per_group = long + (5 << width) / 4;
        groups(LONG_BITS, *width) as usize * per_group
            + groups(SHORT_BITS, *width) as usize * (scalars.len() - long)
    };
    let width = (2..=10).min_by_key(additions).expect("the range is not empty");
    // From here on, every lane of this is the same.
    let (mut total, mut sums) = (curve.identity, Vec::new());
    for group in (0..groups(LONG_BITS, width)).rev() {
        let count = if group < groups(SHORT_BITS, width) { scalars.len() } else { long };
        let windows = window_sums(curve, &points, &scalars[..count], lanes * group, width);
        fast!(curve, windows.scatter(|_, sum| sums.push(sum)));
        while let Some(sum) = sums.pop() {
            (0..width).for_each(|_| total = curve.add(&total, &total));
            total = curve.add(&total, &fast!(curve, Extended::gather(|_| &sum)));
        }
    }
    (0..3).for_each(|_| total = curve.add(&total, &total));
    total.identities() == Curve::<F>::ALL
}

/// `Σ digit · point` for a window in each lane, from the `first` up.
fn window_sums<F: Field>(
    curve: &Curve<F>,
    points: &[Affine<F>],
    scalars: &[Words],
    first: u32,
    width: u32,
) -> Extended<F> {
    fast!(curve, {
        // Each digit has a row, with a bucket for each lane. Nothing reads the row of zero.
        let mut row = Vec::new();
        curve.identity.scatter(|_, identity| row.push(identity));
        let mut buckets = row.repeat((1 << (width - 1)) + 1);
        for (index, scalar) in scalars.iter().enumerate() {
            let (mut at, mut negative) = ([0; 8], 0);
            let mut rest = from_bit_below(scalar, first * width);
            for (lane, at) in at.iter_mut().enumerate().take(F::LANES) {
                let digit = digit(rest as u64, width);
                rest >>= width;
                *at = digit.unsigned_abs() as usize * F::LANES + lane;
                negative |= Lanes::from(digit < 0) << lane;
            }
            let sums = Extended::gather(|lane| &buckets[at[lane]]);
            let sums = sums.add_lane(&points[index / F::LANES], index % F::LANES, negative);
            sums.scatter(|lane, sum| buckets[at[lane]] = sum);
        }
        let (mut running, mut total) = (curve.identity, curve.identity);
        for row in buckets[F::LANES..].rchunks(F::LANES) {
            running = curve.add(&running, &Extended::gather(|lane| &row[lane]));
            total = curve.add(&total, &running);
        }
        total
    })
}

/// Booth's digit, within 2^(`width` − 1) of zero: a window's top bit counts as minus, and again in the next.
///
/// `bits` begin with the one below the window.
#[inline]
fn digit(bits: u64, width: u32) -> i64 {
    let own = (bits >> 1 & ((1 << width) - 1)) as i64;
    own + (bits & 1) as i64 - (own >> (width - 1) << width)
}

/// Enough of a scalar for eight windows from `start` up, and the bit below them, which is zero at first.
#[inline]
fn from_bit_below(scalar: &Words, start: u32) -> u128 {
    let from = |start: u32| {
        u128::from(bits(scalar, start, 48)) | u128::from(bits(scalar, start + 48, 48)) << 48
    };
    start.checked_sub(1).map_or_else(|| from(0) << 1, from)
}

/// Adds `a · b` as integers. The sum must stay below 2⁵¹².
#[inline]
fn add_product(sum: &mut [u64; 8], a: [u64; 2], b: &[u64]) {
    for (at, a) in a.into_iter().enumerate() {
        let mut carry = 0;
        for (word, b) in sum[at..].iter_mut().zip(b.iter().copied().chain([0; 4])) {
            (*word, carry) = a.carrying_mul_add(b, *word, carry);
        }
    }
}

/// Takes out two words from `at` on, and adds what they are worth, given the `worth` of a one there.
#[inline(always)]
fn fold(integer: &mut [u64; 8], at: usize, worth: &Words) {
    let top = [take(&mut integer[at]), take(&mut integer[at + 1])];
    add_product(integer, top, worth);
}

/// The remainder by [`ORDER`], which is 2²⁵² and a number of two words.
#[inline]
fn reduce(mut integer: [u64; 8]) -> Words {
    // That leaves less than 2³⁸⁵, and then less than 2³²¹.
    fold(&mut integer, 6, &TWO_TO_THE_384);
    fold(&mut integer, 5, &TWO_TO_THE_320);
    let ([a, b, c, d, e, f, ..], mut excess) = (integer, [0; 8]);
    add_product(&mut excess, [d >> 60 | e << 4, e >> 60 | f << 4], &ORDER[..2]);
    difference([a, b, c, d & u64::MAX >> 4], &[excess[0], excess[1], excess[2], excess[3]])
}

/// `a − b`, plus [`ORDER`] if that is negative.
#[inline]
fn difference(mut a: Words, b: &Words) -> Words {
    let (mut borrow, mut carry) = (false, false);
    for (a, b) in a.iter_mut().zip(b) {
        (*a, borrow) = a.borrowing_sub(*b, borrow);
    }
    if borrow {
        for (a, b) in a.iter_mut().zip(ORDER) {
            (*a, carry) = a.carrying_add(b, carry);
        }
    }
    a
}

fn words(bytes: &[u8; 32]) -> Words {
    array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i]))
}
