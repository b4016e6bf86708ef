//! The field in which the pairing has its values, with one element in each lane.
//!
//! It is `Fp[i][v][w]`, where i² = −1, v³ = 1 + i and w² = v. Each level multiplies by Karatsuba's method.

use super::fast;
use crate::bls::field::{Fe, Field, loose, tight};

#[derive(Clone, Copy)]
pub(super) struct Fp2<F> {
    pub re: Fe<F>,
    pub im: Fe<F>,
}

/// The coefficients of 1, v and v².
type Fp6<F> = [Fp2<F>; 3];

/// The coefficients of 1 and w.
pub(super) type Fp12<F> = [Fp6<F>; 2];

impl<F: Field> super::Curve<F> {
    pub(super) fn mul_fp12(&self, [a, b]: &mut Fp12<F>, [c, d]: &Fp12<F>) {
        fast!(self, {
            let (ac, bd) = (self.mul_fp6(a, c), self.mul_fp6(b, d));
            let both = self.mul_fp6(&add_fp6(a, b), &add_fp6(c, d));
            let times_v = [&bd[2].times_xi(), &bd[0], &bd[1]];
            for k in 0..3 {
                a[k] = sum([&ac[k], times_v[k]], []);
                b[k] = sum([&both[k]], [&ac[k], &bd[k]]);
            }
        })
    }

    #[inline(never)]
    fn mul_fp6(&self, a: &Fp6<F>, b: &Fp6<F>) -> Fp6<F> {
        fast!(self, {
            let own = [a[0].mul(&b[0]), a[1].mul(&b[1]), a[2].mul(&b[2])];
            let top = sum([&crossed(a, b, 1, 2)], [&own[1], &own[2]]);
            [
                sum([&own[0], &top.times_xi()], []),
                sum([&crossed(a, b, 0, 1), &own[2].times_xi()], [&own[0], &own[1]]),
                sum([&crossed(a, b, 0, 2), &own[1]], [&own[0], &own[2]]),
            ]
        })
    }
}

impl<F: Field> Fp2<F> {
    /// `self · factor − minus`.
    #[inline(always)]
    pub fn scale_sub(&self, factor: &Fe<F>, minus: &Self) -> Self {
        Self { re: self.re.mul_sub(factor, [&minus.re]), im: self.im.mul_sub(factor, [&minus.im]) }
    }

    #[inline(always)]
    pub fn scale(&self, factor: &Fe<F>) -> Self {
        Self { re: self.re.mul(factor), im: self.im.mul(factor) }
    }

    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        let last = self.im.mul(&other.im);
        let re = self.re.mul_sub(&other.re, [&last]);
        let (left, right) = (loose([&self.re, &self.im], []), loose([&other.re, &other.im], []));
        Self { im: left.mul_sub(&right, [&re, &last, &last]), re }
    }

    /// Times 1 + i.
    #[inline(always)]
    fn times_xi(&self) -> Self {
        Self { re: tight([&self.re], [&self.im]), im: tight([&self.re, &self.im], []) }
    }
}

/// (aⱼ + aₖ)·(bⱼ + bₖ).
#[inline(always)]
fn crossed<F: Field>(a: &Fp6<F>, b: &Fp6<F>, j: usize, k: usize) -> Fp2<F> {
    sum([&a[j], &a[k]], []).mul(&sum([&b[j], &b[k]], []))
}

#[inline(always)]
fn add_fp6<F: Field>(a: &Fp6<F>, b: &Fp6<F>) -> Fp6<F> {
    [sum([&a[0], &b[0]], []), sum([&a[1], &b[1]], []), sum([&a[2], &b[2]], [])]
}

/// `Σ plus − Σ minus`.
#[inline(always)]
fn sum<F: Field, const P: usize, const N: usize>(
    plus: [&Fp2<F>; P],
    minus: [&Fp2<F>; N],
) -> Fp2<F> {
    Fp2 {
        re: tight(plus.map(|it| &it.re), minus.map(|it| &it.re)),
        im: tight(plus.map(|it| &it.im), minus.map(|it| &it.im)),
    }
}
