//! Eight points as (x, y), the form in which they come from blst and go back to it.

use std::array;

use blst::blst_p1_affine;

use super::{
    constants::BETA,
    field::{Fp, Lanes, linear},
};

/// As in blst, (0, 0) stands for infinity.
#[derive(Clone, Copy)]
pub struct Affine {
    pub x: Fp,
    pub y: Fp,
}

impl Affine {
    /// Takes up to eight points. The remaining lanes are infinity.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn load(mut points: impl Iterator<Item = blst_p1_affine>) -> Self {
        let points: [_; 8] = array::from_fn(|_| points.next().unwrap_or_default());
        Self { x: Fp::load(points.map(|point| point.x)), y: Fp::load(points.map(|point| point.y)) }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn store(&self) -> [blst_p1_affine; 8] {
        let (x, y) = (self.x.store(), self.y.store());
        array::from_fn(|lane| blst_p1_affine { x: x[lane], y: y[lane] })
    }

    /// The sum, given the inverse of `other.x − self.x`.
    ///
    /// If no coordinate is above `bound` times p, none of the sum's is above `2·bound + 2` times.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Self, inverse_run: &Fp, bound: u64) -> Self {
        let slope = linear!(1 * other.y, -1 * self.y; + bound p).mul(inverse_run);
        let x = linear!(1 * slope.square_lazy(), -1 * self.x, -1 * other.x; + (2 * bound) p);
        let back = linear!(1 * self.x, -1 * x; + (2 * bound + 2) p);
        Self { x, y: linear!(1 * slope.mul_lazy(&back), -1 * self.y; + bound p) }
    }

    /// Z² times a member of G1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn times_z_squared(&self) -> Self {
        Self { x: self.x.mul(&Fp::splat(&BETA)), y: linear!(-1 * self.y; + 2 p) }
    }

    /// `other` in the given lanes, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn select(&self, lanes: Lanes, other: &Self) -> Self {
        Self { x: self.x.select(lanes, &other.x), y: self.y.select(lanes, &other.y) }
    }

    /// Infinity in the given lanes.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn erase(&self, lanes: Lanes) -> Self {
        let zero = linear!(0 * self.x);
        self.select(lanes, &Self { x: zero, y: zero })
    }
}

/// The first `len` points in `groups`.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn store_all(groups: &[Affine], len: usize) -> Vec<blst_p1_affine> {
    groups.iter().flat_map(|group| group.store()).take(len).collect()
}
