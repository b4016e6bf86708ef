//! Eight points as (X/Z, Y/Z), with the complete formulas of Renes, Costello and Batina.
//!
//! The curve has odd order, so they are right for every pair of points: equal, opposite, infinite
//! or of small order. All sums of points that come from outside are done here.

use super::{
    affine::Affine,
    constants::{BETA, ONE},
    convert::invert_all,
    field::{Fp, Lanes, linear},
};

/// X is at most 4p, and Y and Z at most 2p.
#[derive(Clone, Copy)]
pub struct Projective {
    pub x: Fp,
    pub y: Fp,
    pub z: Fp,
}

impl Projective {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn infinity() -> Self {
        let one = Fp::splat(&ONE);
        Self { x: linear!(0 * one), y: one, z: linear!(0 * one) }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new(&Affine { x, y }: &Affine) -> Self {
        // No point on the curve has y = 0, since that would have order two.
        Self { x, y, z: Fp::splat(&ONE) }.select(y.is_zero(), &Self::infinity())
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn double(&self) -> Self {
        let (yy, zz) = (self.y.square_lazy(), self.z.square());
        let less = linear!(1 * yy, -36 * zz; + 72 p);
        let yy8 = linear!(8 * yy);
        let zz12 = linear!(12 * zz);
        Self {
            x: less.mul(&linear!(2 * self.x.mul_lazy(&self.y))),
            y: less.mul_add(&linear!(1 * yy, 1 * zz12), &yy8, &zz12),
            z: yy8.mul(&self.y.mul(&self.z)),
        }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Self) -> Self {
        let (a, b) = (self, other);
        let (xx, yy, zz) = (a.x.mul_lazy(&b.x), a.y.mul_lazy(&b.y), a.z.mul(&b.z));
        // Each of these is a cross term, such as a.x·b.y + a.y·b.x.
        let xy = linear!(1 * a.x, 1 * a.y).mul_lazy(&linear!(1 * b.x, 1 * b.y));
        let yz = linear!(1 * a.y, 1 * a.z).mul_lazy(&linear!(1 * b.y, 1 * b.z));
        let xz = linear!(1 * a.x, 1 * a.z).mul_lazy(&linear!(1 * b.x, 1 * b.z));
        let xy = linear!(1 * xy, -1 * xx, -1 * yy; + 4 p);
        let yz = linear!(1 * yz, -1 * yy, -1 * zz; + 4 p);
        let xz12 = linear!(12 * xz, -12 * xx, -12 * zz; + 48 p);

        let (more, less) = (linear!(1 * yy, 12 * zz), linear!(1 * yy, -12 * zz; + 24 p));
        let xx3 = linear!(3 * xx);
        Self {
            x: xy.mul_add(&less, &linear!(-1 * yz; + 6 p), &xz12),
            y: more.mul_add(&less, &xx3, &xz12),
            z: yz.mul_add(&more, &xx3, &xy),
        }
    }

    /// β·X and β²·X, which with Y and Z make ω and ω² times the point.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn turned_x(&self) -> [Fp; 2] {
        let once = self.x.mul(&Fp::splat(&BETA));
        [once, linear!(-1 * once, -1 * self.x; + 4 p)]
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn negate(&self, lanes: Lanes) -> Self {
        Self { y: self.y.negate(lanes), ..*self }
    }

    /// `other` in the given lanes, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn select(&self, lanes: Lanes, other: &Self) -> Self {
        Self {
            x: self.x.select(lanes, &other.x),
            y: self.y.select(lanes, &other.y),
            z: self.z.select(lanes, &other.z),
        }
    }
}

/// Converts all of `points` with one inversion.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn normalize(points: &[Projective]) -> Vec<Affine> {
    let mut inverses: Vec<_> = points.iter().map(|point| point.z).collect();
    let infinite = invert_all(&mut inverses);
    let affine = |((point, inverse), infinite): ((&Projective, &Fp), _)| {
        Affine { x: point.x.mul(inverse), y: point.y.mul(inverse) }.erase(infinite)
    };
    points.iter().zip(&inverses).zip(infinite).map(affine).collect()
}
