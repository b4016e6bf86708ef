//! Eight points as (X/Z², Y/Z³), whose doubling is the cheapest.
//!
//! The addition is incomplete. Given equal or opposite points it makes Z zero, and Z then stays
//! zero through every later step. So a result is either right or comes out as infinity.

use super::{
    affine::Affine,
    constants::ONE,
    convert::invert_all,
    field::{Fp, linear},
};
use crate::bls::curve::Z;

/// X is at most 18p, Y at most 2p and Z at most 4p.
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
        let yy = self.y.square();
        let slope = linear!(3 * self.x.square_lazy());
        let xyy = self.x.mul_lazy(&yy);
        let x = linear!(1 * slope.square_lazy(), -8 * xyy; + 16 p);
        // Y and Z are both the textbook's negated. That is the same point, and Y is then a sum.
        let z = linear!(-2 * self.y.mul_lazy(&self.z); + 4 p);
        let y = slope.mul_add_eight_squares(&linear!(1 * x, -4 * xyy; + 8 p), &yy);
        Self { x, y, z }
    }

    /// `other` must not be infinity in a lane whose result matters: (0, 0) would pass for a point.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Affine) -> Self {
        let zz = self.z.square();
        let run = linear!(1 * other.x.mul_lazy(&zz), -1 * self.x; + 18 p);
        let rise = linear!(1 * other.y.mul_lazy(&zz.mul(&self.z)), -1 * self.y; + 2 p);
        let run2 = run.square();
        let (run3, scaled_x) = (run2.mul(&run), run2.mul_lazy(&self.x));
        let x = linear!(1 * rise.square_lazy(), -1 * run3, -2 * scaled_x; + 6 p);
        // Negated as in `double`.
        let z = linear!(-1 * self.z.mul_lazy(&run); + 2 p);
        let y = rise.mul_add(&linear!(1 * x, -1 * scaled_x; + 2 p), &self.y, &run3);
        Self { x, y, z }
    }

    /// Multiplies by the curve's parameter, which is public.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn times_z(&self) -> Self {
        // (X, Y) is a point of the curve y² = x³ + 4·Z⁶, and the formulas never use that constant.
        let base = Affine { x: self.x, y: self.y };
        let mut multiple = Self::new(&base);
        for bit in (0..Z.ilog2()).rev() {
            multiple = multiple.double();
            if Z >> bit & 1 == 1 {
                multiple = multiple.add(&base);
            }
        }
        Self { z: multiple.z.mul(&self.z), ..multiple }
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
