//! The batch check of ZIP-215 on AVX2. Half of a library's time goes to square roots, one at a time.
//!
//! With random z, and k the hash of each claim, 8·(Σ z·R + Σ z·k·A − (Σ z·s)·B) must be nothing. That
//! sum is made by buckets (Pippenger), and each lane takes another window of the same scalar.

#![allow(unsafe_code)]

mod field;
mod points;
#[cfg(test)]
mod tests;

use std::array;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use field::bits;
use points::{Affine, Curve, Extended};
use rand_chacha::ChaCha20Rng;
use rand_core::Rng;
use sha2::{Digest, Sha512};

use super::{Signed, prefixed};
use crate::fma;

/// The library is faster for fewer, since its doublings use all lanes.
pub const ITEMS_MIN: usize = 10;

/// Each z has this many bits, and each other scalar this many. A window's digit takes one more.
const SHORT_BITS: u32 = 127;
const LONG_BITS: u32 = 253;

/// A point as it travels, or a scalar, in little-endian words.
type Words = [u64; 4];

/// # Panics
///
/// If the processor lacks the instructions.
pub fn all_valid(items: &[Signed], mut rng: ChaCha20Rng) -> bool {
    assert!(fma::is_supported());
    let (mut short, mut long, mut total) = (Vec::new(), Vec::new(), Scalar::ZERO);
    for Signed { key, message, signature } in items {
        let ([r, s], _) = signature.0.as_chunks() else {
            unreachable!("a signature has two halves")
        };
        let Some(s) = Scalar::from_canonical_bytes(*s).into_option() else { return false };
        let hash =
            Sha512::new().chain_update(r).chain_update(key.0).chain_update(prefixed(message));
        let k = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let random = u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64());
        let z = Scalar::from(random >> (128 - SHORT_BITS));
        short.push((words(r), words(z.as_bytes())));
        long.push((words(&key.0), words((z * k).as_bytes())));
        total -= z * s;
    }
    long.push((words(&ED25519_BASEPOINT_COMPRESSED.0), words(total.as_bytes())));
    let (encoded, scalars): (Vec<_>, Vec<_>) = long.into_iter().chain(short).unzip();
    // SAFETY: the processor has the instructions.
    unsafe { is_small(&encoded, &scalars, items.len() + 1) }
}

/// Whether all are points, and eight times their weighted sum is nothing. Those after the first
/// `long` have short scalars.
#[target_feature(enable = "avx2,fma")]
fn is_small(encoded: &[Words], scalars: &[Words], long: usize) -> bool {
    let (curve, mut points) = (Curve::new(), Vec::with_capacity(encoded.len().div_ceil(4) + 1));
    for eight in encoded.chunks(8) {
        let group = |half: usize| array::from_fn(|lane| eight[(4 * half + lane) % eight.len()]);
        let Some(two) = curve.decompress(&[group(0), group(1)]) else { return false };
        points.extend(two);
    }

    let groups = |bits: u32, width: u32| (bits + 1).div_ceil(4 * width);
    let additions = |width: &u32| {
        let per_group = long + (5 << width) / 4;
        groups(LONG_BITS, *width) as usize * per_group
            + groups(SHORT_BITS, *width) as usize * (scalars.len() - long)
    };
    let width = (2..=10).min_by_key(additions).expect("the range is not empty");
    // From here on, every lane of this is the same.
    let mut total = curve.identity;
    for group in (0..groups(LONG_BITS, width)).rev() {
        let count = if group < groups(SHORT_BITS, width) { scalars.len() } else { long };
        let sums = window_sums(&curve, &points, &scalars[..count], 4 * group, width);
        for sum in sums.scatter().iter().rev() {
            (0..width).for_each(|_| total = curve.add(&total, &total));
            total = curve.add(&total, &Extended::gather([sum; 4]));
        }
    }
    (0..3).for_each(|_| total = curve.add(&total, &total));
    total.is_identity()[0]
}

/// `Σ digit · point` for four windows, from the `first` up.
#[target_feature(enable = "avx2,fma")]
fn window_sums(
    curve: &Curve,
    points: &[Affine],
    scalars: &[Words],
    first: u32,
    width: u32,
) -> Extended {
    // Nothing reads the bucket of zero.
    let mut buckets = vec![curve.identity.scatter(); (1 << (width - 1)) + 1];
    for (index, scalar) in scalars.iter().enumerate() {
        let digits: [_; 4] = array::from_fn(|lane| digit(scalar, first + lane as u32, width));
        let at = digits.map(|digit| digit.unsigned_abs() as usize);
        let sums = Extended::gather(array::from_fn(|lane| &buckets[at[lane]][lane]));
        let sums = sums.add_lane(&points[index / 4], index % 4, digits.map(i64::is_negative));
        for (lane, sum) in sums.scatter().into_iter().enumerate() {
            buckets[at[lane]][lane] = sum;
        }
    }
    let (mut running, mut total) = (curve.identity, curve.identity);
    for bucket in buckets[1..].iter().rev() {
        running = curve.add(&running, &Extended::gather(bucket.each_ref()));
        total = curve.add(&total, &running);
    }
    total
}

/// Booth's digit, within 2^(`width` − 1) of zero: a window's top bit counts as minus, and again in the next.
#[inline]
fn digit(scalar: &Words, window: u32, width: u32) -> i64 {
    let own = bits(scalar, window * width, width) as i64;
    let below = (window * width).checked_sub(1).map_or(0, |start| bits(scalar, start, 1) as i64);
    own + below - (own >> (width - 1) << width)
}

fn words(bytes: &[u8; 32]) -> Words {
    array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i]))
}
