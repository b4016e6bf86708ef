//! Evaluates the functions of `bls/miller.rs` at points, with one of Z's digits in each lane.

use std::array;

use blst::blst_fp12;

use super::{
    Curve, fast,
    tower::{Fp2, Fp12},
};
use crate::bls::{
    curve::{CurvePoint, G2},
    field::{Fe, Field},
    fp2,
    miller::{self, DIGITS, TERMS},
};

/// What a key brings to every pairing: the coefficients for each group of digits. It takes 40 KiB.
///
/// All but the highest six are negated, as Horner's rule subtracts them.
pub struct Functions<F>(Vec<[Fp2<F>; TERMS]>);

impl<F: Field> Curve<F> {
    /// `key` must not be infinity.
    pub fn functions(&self, key: &G2) -> Functions<F> {
        let group = |digits: &[[_; TERMS]]| {
            array::from_fn(|n| {
                let signed = |term| if n < TERMS - 6 { fp2::negative(term) } else { term };
                let part =
                    |part: usize| fast!(self, self.load(|it| signed(digits[it][n]).fp[part]));
                Fp2 { re: part(0), im: part(1) }
            })
        };
        Functions(miller::functions(key).chunks(F::LANES).map(group).collect())
    }

    /// For each digit, the product of every key's function at its point. Infinity pairs to one.
    pub fn miller_values<'a>(
        &self,
        pairs: impl Iterator<Item = (CurvePoint, &'a Functions<F>)>,
    ) -> [blst_fp12; DIGITS]
    where
        F: 'a,
    {
        let mut products: Vec<Fp12<F>> = Vec::with_capacity(DIGITS / F::LANES);
        for (point, Functions(groups)) in pairs.filter(|it| !it.0.is_infinity()) {
            let monomials = self.monomials(&point);
            for (group, terms) in groups.iter().enumerate() {
                let value = self.evaluate(terms, &monomials);
                match products.get_mut(group) {
                    Some(product) => self.mul_fp12(product, &value),
                    None => products.push(value),
                }
            }
        }
        // blst's default is one.
        let mut values = [blst_fp12::default(); DIGITS];
        for (product, values) in products.iter().zip(values.chunks_mut(F::LANES)) {
            for (k, part) in product.as_flattened().iter().enumerate() {
                let (re, im) = fast!(self, (self.store(&part.re), self.store(&part.im)));
                for (lane, value) in values.iter_mut().enumerate() {
                    value.fp6[k / 3].fp2[k % 3].fp = [re[lane], im[lane]];
                }
            }
        }
        values
    }

    /// Those of the terms from 2 to 7, in every lane: x, y, x², x·y, x³ and x²·y.
    fn monomials(&self, CurvePoint(point): &CurvePoint) -> [Fe<F>; 6] {
        fast!(self, {
            let (x, y) = (self.load(|_| point.x), self.load(|_| point.y));
            let xx = x.square();
            [x, y, xx, x.mul(&y), xx.mul(&x), xx.mul(&y)]
        })
    }

    /// Terms that are six apart differ by x³, and belong to the same power of w.
    fn evaluate(&self, terms: &[Fp2<F>; TERMS], monomials: &[Fe<F>; 6]) -> Fp12<F> {
        fast!(self, {
            let (mut value, cube) = ([[terms[0]; 3]; 2], &monomials[4]);
            for (n, monomial) in (2..).zip(monomials) {
                let sum = terms[n + 12].scale_sub(cube, &terms[n + 6]).scale_sub(cube, &terms[n]);
                value[n % 2][n % 6 / 2] =
                    if n == 6 { sum.scale_sub(monomial, &terms[0]) } else { sum.scale(monomial) };
            }
            value
        })
    }
}
