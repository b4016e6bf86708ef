//! Eight points as (X/Z², Y/Z³), whose doubling is the cheapest.
//!
//! The addition is incomplete. Given equal or opposite points it makes Z zero, and Z then stays
//! zero through every later step. So a result is either right or comes out as infinity.
//!
//! The products are in an order in which few wait for the one just before.

use super::{
    affine::Affine,
    constants::ONE,
    convert::invert_all,
    field::{Fp, linear},
};
use crate::bls::{curve::Z, recode::A};

/// After any step X is at most 18p, Y at most 2p and Z at most 4p.
#[derive(Clone, Copy)]
pub struct Jacobian {
    pub x: Fp,
    pub y: Fp,
    pub z: Fp,
}

impl Jacobian {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new(&Affine { x, y }: &Affine) -> Self {
        Self { x, y, z: Fp::splat(&ONE) }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn double(&self) -> Self {
        let (xx, yy) = (self.x.square_lazy(), self.y.square_lazy());
        let slope = linear!(3 * xx);
        let (slope2, yy) = (slope.square_lazy(), yy.carry());
        let (xyy, yz) = (self.x.mul_lazy(&yy), self.y.mul_lazy(&self.z));
        let x = linear!(1 * slope2, -8 * xyy; + 16 p);
        // Y and Z are both the textbook's negated. That is the same point, and Y is then a sum.
        let y = slope.mul_add_eight_squares(&linear!(1 * x, -4 * xyy; + 8 p), &yy);
        let z = linear!(-2 * yz; + 4 p);
        Self { x, y, z }
    }

    /// `other` must not be infinity in a lane whose result matters: (0, 0) would pass for a point.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Affine) -> Self {
        let (zz, yz) = (self.z.square(), other.y.mul(&self.z));
        let run = linear!(1 * other.x.mul_lazy(&zz), -1 * self.x; + 18 p);
        let rise = linear!(1 * yz.mul_lazy(&zz), -1 * self.y; + 2 p);
        let (run2, rise2) = (run.square(), rise.square_lazy());
        let (run3, scaled_x) = (run2.mul(&run), run2.mul_lazy(&self.x));
        // Negated as in `double`.
        let z = linear!(-1 * self.z.mul_lazy(&run); + 2 p);
        let x = linear!(1 * rise2, -1 * run3, -2 * scaled_x; + 6 p);
        let y = rise.mul_add(&linear!(1 * x, -1 * scaled_x; + 2 p), &self.y, &run3);
        Self { x, y, z }
    }

    /// Z times the point, and A times it, which is on the way there. Both are public.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn times_a_and_z(&self) -> [Self; 2] {
        // (X, Y) is a point of the curve y² = x³ + 4·Z⁶, and the formulas never use that constant.
        let base = Affine { x: self.x, y: self.y };
        let (mut multiple, mut times_a) = (Self::new(&base), *self);
        for bit in (0..Z.ilog2()).rev() {
            multiple = multiple.double();
            if Z >> bit & 1 == 1 {
                multiple = multiple.add(&base);
            }
            if Z >> bit == A {
                times_a = multiple;
            }
        }
        [times_a, multiple].map(|multiple| Self { z: multiple.z.mul(&self.z), ..multiple })
    }
}

/// Converts all of `points` with one inversion.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn normalize(points: &[Jacobian]) -> Vec<Affine> {
    let mut inverses: Vec<_> = points.iter().map(|point| point.z).collect();
    let infinite = invert_all(&mut inverses);
    let affine = |((point, inverse), infinite): ((&Jacobian, &Fp), _)| {
        let squared = inverse.square();
        Affine { x: point.x.mul(&squared), y: point.y.mul(&squared.mul(inverse)) }.erase(infinite)
    };
    points.iter().zip(&inverses).zip(infinite).map(affine).collect()
}
