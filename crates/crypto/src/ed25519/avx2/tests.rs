//! Against `curve25519-dalek`. `tests/ed25519.rs` has the edges of ZIP-215, and runs on each back end.

use curve25519_dalek::{
    EdwardsPoint, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use rand_core::SeedableRng;

use super::{field::Fe, *};

const P: Words = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1];

fn with_instructions(test: unsafe fn(&mut ChaCha20Rng)) {
    if fma::is_supported() {
        // SAFETY: the processor has the instructions.
        unsafe { test(&mut ChaCha20Rng::seed_from_u64(0)) };
    }
}

/// Near 0, p or 2²⁵⁵, or with every limb at its largest, or random.
fn edge(rng: &mut ChaCha20Rng) -> Words {
    let near = rng.next_u64() % 22;
    match rng.next_u32() % 5 {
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
        _ => array::from_fn(|_| rng.next_u64()),
    }
}

/// A rounding would break these laws. The factors are as large as any can be.
#[test]
fn products_of_the_largest_sums_are_exact() {
    #[target_feature(enable = "avx2,fma")]
    fn test(rng: &mut ChaCha20Rng) {
        let (zero, one) = (Fe::new(&[[0; 4]; 4]), Fe::new(&[[1, 0, 0, 0]; 4]));
        assert_eq!(Fe::new(&[P; 4]).sub(&zero).is_zero(), [true; 4]);
        assert_eq!((zero.sub(&one).is_odd(), one.is_zero()), ([false; 4], [false; 4]));
        for _ in 0..5000 {
            let [a, b] = [(); 2].map(|()| Fe::new(&array::from_fn(|_| edge(rng))));
            let (ab, twice) = (a.mul(&b), a.add(&a));
            let two_ab = ab.add(&ab).mul(&one);
            for (left, right) in [
                (twice.mul(&b.add(&b)), two_ab.add(&two_ab)),
                (twice.square(), twice.mul(&a).add(&a.mul(&twice))),
                (a.add(&b).mul(&a.sub(&b)), a.square().sub(&b.square())),
                (a.add(&b).square(), a.sub(&b).square().add(&two_ab.add(&two_ab).mul(&one))),
            ] {
                assert!((0..4).all(|lane| left.reduced(lane) == right.reduced(lane)));
            }
        }
    }
    with_instructions(test);
}

#[test]
fn just_the_points_that_the_library_reads_are_read() {
    #[target_feature(enable = "avx2,fma")]
    fn test(rng: &mut ChaCha20Rng) {
        let (curve, mut read) = (Curve::new(), 0);
        for index in 0..400 {
            let (point, mut all) = (edge(rng), [[[1, 0, 0, 0]; 4]; 2]);
            all[index / 4 % 2][index % 4] = point;
            let bytes = point.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
            let is_point = CompressedEdwardsY(bytes).decompress().is_some();
            assert_eq!(curve.decompress(&all).is_some(), is_point, "{point:x?}");
            read += usize::from(is_point);
        }
        assert!((100..300).contains(&read));
    }
    with_instructions(test);
}

/// These sizes take windows of different widths.
#[test]
fn a_sum_is_small_just_if_the_library_says_so() {
    #[target_feature(enable = "avx2,fma")]
    fn test(rng: &mut ChaCha20Rng) {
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
            assert!(is_small(&encoded, &scalars, 1 + len / 2), "{len}");
            encoded[0] = words(&(points[0] + EdwardsPoint::mul_base(&Scalar::ONE)).compress().0);
            assert!(!is_small(&encoded, &scalars, 1 + len / 2), "{len}");
        }
    }
    with_instructions(test);
}
