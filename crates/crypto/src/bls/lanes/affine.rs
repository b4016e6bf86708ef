//! Points as (x, y). Infinity has no such form, so callers keep track of it.

use super::{Curve, fast};
use crate::bls::field::{Fe, Field, Lanes, loose};

/// One point in each lane.
#[derive(Clone, Copy)]
pub struct Affine<F> {
    pub(super) x: Fe<F>,
    pub(super) y: Fe<F>,
}

impl<F: Field> Affine<F> {
    /// `other` in the given lanes, and `self` in the rest.
    #[inline(always)]
    pub(super) fn select(&self, lanes: Lanes, other: &Self) -> Self {
        Self { x: self.x.select(lanes, &other.x), y: self.y.select(lanes, &other.y) }
    }

    /// Negates the given lanes.
    #[inline(always)]
    pub(super) fn negate(&self, lanes: Lanes) -> Self {
        Self { x: self.x, y: self.y.select(lanes, &self.y.negative()) }
    }

    /// The sum with another point, given the slope of the line through both.
    #[inline(always)]
    fn add_along(&self, slope: &Fe<F>, other_x: &Fe<F>) -> Self {
        let x = slope.square_sub([&self.x, other_x]);
        Self { y: slope.mul_sub(&loose([&self.x], [&x]), [&self.y]), x }
    }
}

impl<F: Field> Curve<F> {
    /// −ω times any point, where ω·(x, y) = (β·x, y) is a cube root of one. In G1 that is Z² times it.
    #[inline(always)]
    pub(super) fn times_z_squared(&self, point: &Affine<F>) -> Affine<F> {
        Affine { x: point.x.mul(&self.beta), y: point.y.negative() }
    }

    /// Adds `terms` to `sums`, for six products each and one inversion in all.
    ///
    /// If any two are equal or opposite, it changes nothing and gives `None`.
    #[must_use]
    pub(super) fn add_distinct(&self, sums: &mut [Affine<F>], terms: &[Affine<F>]) -> Option<()> {
        assert_eq!(sums.len(), terms.len());
        fast!(self, {
            // Each rise times all the runs before it. Their inverse then makes it the slope.
            let mut slopes = Vec::with_capacity(sums.len());
            let (mut runs, mut product) = (Vec::with_capacity(sums.len()), self.one);
            for (i, (a, b)) in sums.iter().zip(terms).enumerate() {
                runs.push(loose([&b.x], [&a.x]));
                slopes.push(product);
                product.mul_assign(&runs[i]);
                slopes[i].mul_assign(&loose([&b.y], [&a.y]));
            }
            let Some(last) = slopes.last_mut() else { return Some(()) };
            let mut inverse = self.invert(&product)?;
            last.mul_assign(&inverse);
            for (i, sum) in sums.iter_mut().enumerate().rev() {
                if i > 0 {
                    inverse.mul_assign(&runs[i]);
                }
                let x = slopes[i].square_sub([&sum.x, &terms[i].x]);
                // Each slope is made a step ahead, so that no product waits for the one before.
                if i > 0 {
                    slopes[i - 1].mul_assign(&inverse);
                }
                sum.y = slopes[i].mul_sub(&loose([&sum.x], [&x]), [&sum.y]);
                sum.x = x;
            }
            Some(())
        })
    }

    /// Adds any points of our curve. Returns the lanes that came to infinity, which hold some point.
    pub(super) fn add_any(&self, sums: &mut [Affine<F>], terms: &[Affine<F>]) -> Vec<Lanes> {
        if self.add_distinct(sums, terms).is_some() {
            return vec![0; sums.len()];
        }
        fast!(self, {
            let (mut rises, mut runs, mut infinite) = (Vec::new(), Vec::new(), Vec::new());
            for (a, b) in sums.iter().zip(terms) {
                // Where x is the same, the point is doubled.
                let (same, xx) = (a.x.equal(&b.x), a.x.square());
                infinite.push(same & !a.y.equal(&b.y));
                rises.push(loose([&b.y], [&a.y]).select(same, &loose([&xx, &xx, &xx], [])));
                runs.push(loose([&b.x], [&a.x]).select(same, &loose([&a.y, &a.y], [])));
            }
            let inverses = self.inverses(&runs).expect("no point has order two");
            for (i, sum) in sums.iter_mut().enumerate() {
                *sum = sum.add_along(&rises[i].mul(&inverses[i]), &terms[i].x);
            }
            infinite
        })
    }
}
