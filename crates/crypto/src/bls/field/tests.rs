//! Each back end against blst, for every shape of sum that compiles, at the edges of what it may hold.

use std::array;

use rand_core::Rng;

use super::*;
use crate::bls::{backend::on, fixtures::*, fp, lanes::Curve};

/// An integer as a back end holds it, and the element that it is as blst would hold it.
struct Both<F>(F, Words);

#[test]
fn every_operation_is_right_and_tight_at_the_edges() {
    repeat(|backend, rng| on!(backend, curve => (0..300).for_each(|_| compare(curve, rng))));
}

fn compare<F: Field>(_: &Curve<F>, rng: &mut impl Rng) {
    // Each sum is largest or least when all its terms of one sign are, so those share an edge.
    let (plus, minus) = (edge::<F>(rng), edge::<F>(rng));
    let (a, b) = (edge::<F>(rng), edge::<F>(rng));
    macro_rules! each {
        ($(($p:literal, $n:literal))*) => { $(sums::<F, $p, $n>(&plus, &minus);)* };
    }
    each!((0, 1)(0, 2)(0, 3)(1, 0)(1, 1)(1, 2)(1, 3)(2, 0)(2, 1)(2, 2)(3, 0)(3, 1)(3, 2));
    products::<F, 0>(&a, &b, &minus);
    products::<F, 1>(&a, &b, &minus);
    products::<F, 2>(&a, &b, &minus);
    products::<F, 3>(&a, &b, &minus);

    let eighth = fp::invert(&fp::reduce(&[8])).unwrap();
    let expected = |i| fp::add(&product::<F>(&a.1[i], &b.1[i]), &fp::mul(&plus.1[i], &eighth));
    let (mut sum, mut factor) = (plus.0, a.0);
    sum.eighth_add_mul(&a.0, &b.0);
    assert_tight(sum, expected);
    factor.mul_assign(&b.0);
    assert_tight(factor, |i| product::<F>(&a.1[i], &b.1[i]));
    let (lanes, equal) = (rng.next_u32() as Lanes, a.0.equal(&b.0));
    assert_tight(F::tight([&a.0.select(lanes, &b.0)], []), |i| {
        [a.1, b.1][usize::from(lanes >> i & 1)][i]
    });
    assert!((0..8).all(|i| (equal >> i & 1 == 1) == (i < F::LANES && a.1[i] == b.1[i])));

    let mut singles = Vec::new();
    a.0.scatter(|_, single| singles.push(single));
    let last = F::LANES - 1;
    assert_tight(F::tight([&F::gather(|i| &singles[last - i])], []), |i| a.1[last - i]);
}

fn sums<F: Field, const A: usize, const N: usize>(plus: &Both<F>, minus: &Both<F>) {
    let expected = |i| fp::sub(&multiple(A, &plus.1[i]), &multiple(N, &minus.1[i]));
    assert_tight(F::tight([&plus.0; A], [&minus.0; N]), expected);
    // These are the largest factors.
    let loose = F::loose([&plus.0; A], [&minus.0; N]);
    for square in [loose.square_sub([]), loose.mul_sub(&loose, [])] {
        assert_tight(square, |i| product::<F>(&expected(i), &expected(i)));
    }
}

fn products<F: Field, const N: usize>(a: &Both<F>, b: &Both<F>, minus: &Both<F>) {
    let expected =
        |i, b: &Both<F>| fp::sub(&product::<F>(&a.1[i], &b.1[i]), &multiple(N, &minus.1[i]));
    assert_tight(a.0.mul_sub(&b.0, [&minus.0; N]), |i| expected(i, b));
    assert_tight(a.0.square_sub([&minus.0; N]), |i| expected(i, a));
}

/// A result that is not tight cannot pass: `to_words` takes off p at most once, or else checks.
#[track_caller]
fn assert_tight<F: Field>(result: F, expected: impl Fn(usize) -> blst_fp) {
    let expected: Vec<_> = (0..F::LANES).map(expected).collect();
    assert_eq!(result.to_words()[..F::LANES], expected);
    // A limb that was not carried would pack right, and multiply wrongly.
    let squares: Vec<_> = expected.iter().map(|it| product::<F>(it, it)).collect();
    assert_eq!(result.square_sub([]).to_words()[..F::LANES], squares);
}

fn multiple(times: usize, element: &blst_fp) -> blst_fp {
    fp::mul(element, &fp::reduce(&[times as u8]))
}

/// Montgomery's product for `F`.
fn product<F: Field>(a: &blst_fp, b: &blst_fp) -> blst_fp {
    // For each shift, 2³⁸⁴ over two to that power.
    static FACTORS: std::sync::LazyLock<Vec<blst_fp>> = std::sync::LazyLock::new(|| {
        let half = fp::invert(&fp::reduce(&[2])).unwrap();
        let first = fp::reduce(&[&[1][..], &[0; 48]].concat());
        std::iter::successors(Some(first), |it| Some(fp::mul(it, &half))).take(417).collect()
    });
    fp::mul(&fp::mul(a, b), &FACTORS[F::SHIFT as usize])
}

/// In each lane an integer of at most 2p: at or near a multiple of p, or runs of ones, or random.
fn edge<F: Field>(rng: &mut impl Rng) -> Both<F> {
    let (mut held, mut elements) = (Words::default(), Words::default());
    for (held, element) in held.iter_mut().zip(&mut elements) {
        let mut words = [0; 6];
        match rng.next_u32() % 7 {
            0 | 1 => words[0] = pick(rng, &[0, 0, 1, 2]),
            2 => words = array::from_fn(|_| pick(rng, &[0, u64::MAX, u64::MAX])),
            3 => words[5] = rng.next_u64() >> (rng.next_u32() % 64),
            4 | 5 => {
                // Limbs with a sign are largest at half their radix, and the others just below it.
                let bits = pick(rng, &[49, 49, 51]);
                let limbs = [(1u64 << (bits - 1)) - 1, 1 << (bits - 1), (1 << bits) - 1];
                let (usual, is_mixed) = (pick(rng, &limbs), rng.next_u32() & 1 == 1);
                let limbs = [(); 8].map(|()| if is_mixed { pick(rng, &limbs) } else { usual });
                (0..384).for_each(|at| {
                    words[at / 64] |= (limbs[at / bits] >> (at % bits) & 1) << (at % 64)
                });
            }
            _ => words = array::from_fn(|_| rng.next_u64()),
        }
        words[5] &= u64::MAX >> 4;
        let small = blst_fp { l: words };
        *element = pick(rng, &[small, fp::sub(&blst_fp::default(), &small)]);
        *held = *element;
        // blst's own field holds nothing from p up.
        let most = if F::SHIFT == 384 { 0 } else { 1 + u32::from(*element == blst_fp::default()) };
        for _ in 0..rng.next_u32() % (most + 1) {
            let mut carry = false;
            for (word, of_p) in held.l.iter_mut().zip(P) {
                (*word, carry) = word.carrying_add(of_p, carry);
            }
        }
    }
    // SAFETY: the caller has this back end's `Curve`.
    Both(unsafe { F::from_words(&held) }, elements)
}
