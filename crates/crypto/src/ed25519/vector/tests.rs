//! Against `curve25519-dalek`. `tests/ed25519.rs` has the edges of ZIP-215, and runs on each back end.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use rand_core::SeedableRng;

use super::*;

const P: Words = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1];

macro_rules! on_each_field {
    ($test:ident) => {
        let rng = &mut ChaCha20Rng::seed_from_u64(0);
        Curve::<IfmaField>::detect().inspect(|curve| $test(curve, rng));
        Curve::<Avx2Field>::detect().inspect(|curve| $test(curve, rng));
    };
}

/// Near 0, p or 2²⁵⁵, or with every limb at its largest, or random.
fn edge(rng: &mut ChaCha20Rng) -> Words {
    let near = rng.next_u64() % 22;
    match rng.next_u32() % 6 {
        0 => [near, 0, 0, 0],
        1 => [u64::MAX - near, P[1], P[2], P[3]],
        2 | 3 => {
            let (mut words, below) = ([0; 4], rng.next_u64());
            for (limb, range) in [0, 43, 85, 128, 170, 213, 255].windows(2).enumerate() {
                let is_set = |at: &usize| {
                    (*at == range[1] - 1) != (below >> (limb * (near as usize % 2)) & 1 == 1)
                };
                (range[0]..range[1]).filter(is_set).for_each(|at| words[at / 64] |= 1 << (at % 64));
            }
            words
        }
        4 => {
            // Each limb of 51 bits is all ones, or zero.
            let full = rng.next_u64() | rng.next_u64();
            let bit = |at: usize| (full >> (at / 51) & 1) << (at % 64);
            array::from_fn(|word| (64 * word..64 * word + 64).map(bit).sum())
        }
        _ => array::from_fn(|_| rng.next_u64()),
    }
}

/// A rounding would break these laws. The factors are as large as any can be.
#[test]
fn products_of_the_largest_sums_are_exact() {
    fn test<F: Field>(curve: &Curve<F>, rng: &mut ChaCha20Rng) {
        let (zero, one, all) = (curve.read(&[[0; 4]; 8]), curve.one, Curve::<F>::ALL);
        let p = curve.read(&[P; 8]);
        assert_eq!(
            [p.zeros(), p.sub(&zero).zeros(), p.add(&p).zeros(), p.add(&one).0.odds()],
            [all; 4]
        );
        assert_eq!([zero.sub(&one).0.odds(), p.0.odds(), one.zeros(), p.sub(&one).zeros()], [0; 4]);
        for _ in 0..5000 {
            let [a, b] = [(); 2].map(|()| curve.read(&array::from_fn(|_| edge(rng))));
            let (ab, twice) = (a.mul(&b), a.add(&a));
            let two_ab = ab.add(&ab).mul(&one);
            for (left, right) in [
                (twice.mul(&b.add(&b)), two_ab.add(&two_ab)),
                (twice.square(), twice.mul(&a).add(&a.mul(&twice))),
                (a.add(&b).mul(&a.sub(&b)), a.square().sub(&b.square())),
                (a.add(&b).square(), a.sub(&b).square().add(&two_ab.add(&two_ab).mul(&one))),
            ] {
                assert!(
                    left.sub(&right.mul(&one)).zeros() == all && left.0.odds() == right.0.odds()
                );
            }
        }
    }
    on_each_field!(test);
}

#[test]
fn just_the_points_that_the_library_reads_are_read() {
    fn test<F: Field>(curve: &Curve<F>, rng: &mut ChaCha20Rng) {
        let mut read = 0;
        for index in 0..400 {
            let (point, mut all) = (edge(rng), [[[1, 0, 0, 0]; 8]; 2]);
            all[index / F::LANES % 2][index % F::LANES] = point;
            let bytes = point.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
            let is_point = CompressedEdwardsY(bytes).decompress().is_some();
            assert_eq!(curve.decompress(&all).is_some(), is_point, "{point:x?}");
            read += usize::from(is_point);
        }
        assert!((100..300).contains(&read));
    }
    on_each_field!(test);
}

#[test]
fn remainders_are_those_of_the_library() {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    for _ in 0..20_000 {
        // A multiple of the order and a little more or less, or words at their edges, or random ones.
        let mut word = || [0, 1, u64::MAX, 1 << 60, rng.next_u64()][rng.next_u32() as usize % 5];
        let (any, mut near): ([u64; 8], _) = (array::from_fn(|_| word()), [0; 8]);
        near[0] = any[2] % 3;
        add_product(&mut near, [any[0], any[1]], &ORDER);
        near[0] = near[0].wrapping_sub(1);
        for integer in [any, near, [u64::MAX; 8], array::from_fn(|_| rng.next_u64())] {
            let bytes = integer.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
            let expected = words(Scalar::from_bytes_mod_order_wide(&bytes).as_bytes());
            assert_eq!(reduce(integer), expected, "{integer:x?}");
        }
    }
}

/// These sizes take windows of different widths.
#[test]
fn a_sum_is_small_just_if_the_library_says_so() {
    fn test<F: Field>(curve: &Curve<F>, rng: &mut ChaCha20Rng) {
        for len in [1, 2, 5, 13, 40, 130, 400, 1000, 3000] {
            let point = |_| {
                EdwardsPoint::mul_base(&rng.next_u64().into())
                    + EIGHT_TORSION[rng.next_u32() as usize % 8]
            };
            let few: Vec<_> = (0..len.min(50)).map(point).collect();
            let mut points: Vec<_> = few.into_iter().cycle().take(len).collect();
            let scalar = |index| {
                let random = u128::from(rng.next_u64()) << 63 | u128::from(rng.next_u64());
                let short =
                    Scalar::from([random, random, 0, u128::MAX >> 1][rng.next_u32() as usize % 4]);
                if index < len / 2 { -short * Scalar::from(random >> (index % 128)) } else { short }
            };
            let mut scalars: Vec<_> = (0..len).map(scalar).collect();
            points.insert(0, EdwardsPoint::vartime_multiscalar_mul(&scalars, &points));
            scalars.insert(0, -Scalar::ONE);

            let mut encoded: Vec<_> = points.iter().map(|it| words(&it.compress().0)).collect();
            let scalars: Vec<_> = scalars.iter().map(|it| words(it.as_bytes())).collect();
            assert!(is_small(curve, &encoded, &scalars, 1 + len / 2), "{len}");
            encoded[0] = words(&(points[0] + EdwardsPoint::mul_base(&Scalar::ONE)).compress().0);
            assert!(!is_small(curve, &encoded, &scalars, 1 + len / 2), "{len}");
        }
    }
    on_each_field!(test);
}
