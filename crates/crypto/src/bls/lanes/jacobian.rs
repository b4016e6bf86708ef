//! Points as (X/Z², Y/Z³), which need no inversion.
//!
//! The addition is incomplete. Given equal or opposite points it makes Z zero, and Z then stays
//! zero through every later step. So a result is either right or known to be void.

use super::{Affine, Curve, fast};
use crate::bls::field::{Fe, Field, Lanes, loose};

/// One point in each lane.
#[derive(Clone, Copy)]
pub struct Jacobian<F> {
    pub x: Fe<F>,
    pub y: Fe<F>,
    pub z: Fe<F>,
}

impl<F: Field> Jacobian<F> {
    /// `other` in the given lanes, and `self` in the rest.
    #[inline(always)]
    pub fn select(&self, lanes: Lanes, other: &Self) -> Self {
        Self {
            x: self.x.select(lanes, &other.x),
            y: self.y.select(lanes, &other.y),
            z: self.z.select(lanes, &other.z),
        }
    }

    /// The same point on the curve y² = x³ + 4·Z⁶. No formula here uses that constant, so its
    /// multiples can be made there, and brought back by multiplying their Z by this one's.
    #[inline(always)]
    pub fn scaled(&self) -> Affine<F> {
        Affine { x: self.x, y: self.y }
    }
}

impl<F: Field> Curve<F> {
    #[inline(always)]
    pub(super) fn lift(&self, point: &Affine<F>) -> Jacobian<F> {
        Jacobian { x: point.x, y: point.y, z: self.one }
    }

    pub(super) fn double(&self, Jacobian { x, y, z }: &mut Jacobian<F>) {
        fast!(self, {
            let (xx, yy) = (x.square(), y.square());
            *z = loose([y, y], []).mul(z);
            let (slope, yy2) = (loose([&xx, &xx, &xx], []), loose([&yy, &yy], []));
            let xyy4 = loose([x, x], []).mul(&yy2);
            *x = slope.square_sub([&xyy4, &xyy4]);
            let yyyy4 = yy2.square();
            *y = slope.mul_sub(&loose([&xyy4], [x]), [&yyyy4, &yyyy4]);
        });
    }

    pub(super) fn add(&self, Jacobian { x, y, z }: &mut Jacobian<F>, other: &Affine<F>) {
        fast!(self, {
            let (zz, yz) = (z.square(), other.y.mul(z));
            let (run, rise) = (other.x.mul_sub(&zz, [x]), yz.mul_sub(&zz, [y]));
            let run2 = run.square();
            *z = z.mul(&run);
            let (scaled, run3) = (run2.mul(x), run2.mul(&run));
            *x = rise.square_sub([&run3, &scaled, &scaled]);
            let lower = y.mul(&run3);
            *y = rise.mul_sub(&loose([&scaled], [x]), [&lower]);
        });
    }

    /// Converts all of `points` with one inversion, and gives the lanes of each that are void.
    pub(super) fn normalize(&self, points: &[Jacobian<F>]) -> (Vec<Affine<F>>, Vec<Lanes>) {
        fast!(self, {
            let (mut zs, mut void) = (Vec::with_capacity(points.len()), Vec::new());
            for point in points {
                let lanes = point.z.equal(&self.zero);
                zs.push(point.z.select(lanes, &self.one));
                void.push(lanes);
            }
            let mut affine = Vec::with_capacity(points.len());
            for (point, inverse) in points.iter().zip(&self.inverses(&zs).expect("none is zero")) {
                let (squared, y) = (inverse.square(), point.y.mul(inverse));
                affine.push(Affine { x: point.x.mul(&squared), y: y.mul(&squared) });
            }
            (affine, void)
        })
    }
}
