//! One element of the field in which the pairing has its values, spread over the lanes.
//!
//! That field is `Fp[i][w]`, where i² = −1 and w⁶ = ξ = 1 + i. Lane k holds the coefficient of wᵏ,
//! so multiplying by w moves each coefficient up a lane, and the last comes round times ξ.
//! The two lanes that are left over hold numbers that nothing reads.

use std::array;

use blst::blst_fp12;

use super::{
    convert::vector,
    field::{Fp, Sum, linear},
    limbs::ONE,
};
use crate::bls::field::Lanes;

/// The lanes of the odd powers of w.
const ODD: Lanes = 0b1010_1010;

/// Both parts are at most 256p, and a product's at most 2p.
#[derive(Clone, Copy)]
pub struct Fp12 {
    re: Fp,
    im: Fp,
}

/// The lanes of a second factor, with the negative that i² makes of its imaginary part.
struct Factor {
    re: Fp,
    im: Fp,
    minus_im: Fp,
}

impl Fp12 {
    /// blst keeps the even powers of w first, and then the odd ones.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn load(element: &blst_fp12) -> Self {
        let part = |part: usize| array::from_fn(|k| element.fp6[k % 2].fp2[k % 6 / 2].fp[part]);
        Self { re: Fp::load(part(0)), im: Fp::load(part(1)) }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn store(&self) -> blst_fp12 {
        let (re, im) = (self.re.store(), self.im.store());
        let mut element = blst_fp12::default();
        for k in 0..6 {
            element.fp6[k % 2].fp2[k / 2].fp = [re[k], im[k]];
        }
        element
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Self) -> Self {
        let (wrapped, minus_im) = (self.times_xi(), linear!(-1 * other.im; + 256 p));
        // `map` would lack the instructions, and so copy each element through memory.
        macro_rules! each {
            ($k:ident => $item:expr) => { each!($k, $item, 0 1 2 3 4 5) };
            ($k:ident, $item:expr, $($n:literal)*) => { [$({ let $k = $n; $item }),*] };
        }
        let shifted = each!(k => self.times_w(k, &wrapped));
        let coefficients = each!(k => Factor {
            re: other.re.broadcast(k),
            im: other.im.broadcast(k),
            minus_im: minus_im.broadcast(k),
        });
        let [re, im] = Self::dot(&shifted, &coefficients, None);
        Self { re: re.carry(), im: im.carry() }
    }

    /// The square of an element whose order divides p⁴ − p² + 1 (Granger and Scott, 2010).
    ///
    /// Write it as A + B·w + C·w² over the field of w³, in which a bar negates w³. Its square is
    /// then (3A² − 2Ā) + (3C²·w³ + 2B̄)·w + (3B² − 2C̄)·w².
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn cyclotomic_square(&self) -> Self {
        // A coefficient of A², B² or C²·w³ is a sum of two products. 8 and up mean "times ξ".
        const LEFT: [[u64; 8]; 2] = [[0, 10, 1, 0, 2, 1, 0, 0], [11, 10, 12, 0, 13, 1, 0, 0]];
        const RIGHT: [[u64; 8]; 2] = [[0, 5, 1, 3, 2, 4, 0, 0], [3, 5, 4, 3, 5, 4, 0, 0]];

        let wrapped = self.times_xi();
        let (re, im) = (linear!(3 * self.re), linear!(3 * self.im));
        let minus_im = linear!(-3 * self.im; + 768 p);
        let factor = |lanes| Factor {
            re: re.shuffle(vector(lanes), &re),
            im: im.shuffle(vector(lanes), &im),
            minus_im: minus_im.shuffle(vector(lanes), &minus_im),
        };
        let right = [factor(RIGHT[0]), factor(RIGHT[1])];
        let twos = linear!(2 * Fp::splat(&ONE)).negate(!ODD);
        let left = [self.shuffle(LEFT[0], &wrapped), self.shuffle(LEFT[1], &wrapped)];
        let [re, im] = Self::dot(&left, &right, Some((self, &twos)));
        Self { re: re.carry(), im: im.carry() }
    }

    /// Negates w in a product. That inverts an element whose order divides p⁶ + 1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn conjugate(&self) -> Self {
        Self { re: self.re.negate(ODD), im: self.im.negate(ODD) }
    }

    /// `Σ left · right` lane by lane, and one more term whose second factor is real.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn dot(left: &[Self], right: &[Factor], real: Option<(&Self, &Fp)>) -> [Sum; 2] {
        let [mut re, mut im] = [[(&left[0].re, &left[0].re); 12]; 2];
        let mut len = 0;
        for (a, b) in left.iter().zip(right) {
            re[len..len + 2].copy_from_slice(&[(&a.re, &b.re), (&a.im, &b.minus_im)]);
            im[len..len + 2].copy_from_slice(&[(&a.re, &b.im), (&a.im, &b.re)]);
            len += 2;
        }
        if let Some((a, b)) = real {
            (re[len], im[len]) = ((&a.re, b), (&a.im, b));
            len += 1;
        }
        [Fp::dot(&re[..len]), Fp::dot(&im[..len])]
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn times_xi(&self) -> Self {
        Self {
            re: linear!(1 * self.re, -1 * self.im; + 256 p),
            im: linear!(1 * self.re, 1 * self.im),
        }
    }

    /// Multiplies by w to the `power`, which is below 6. `wrapped` is ξ times `self`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn times_w(&self, power: u64, wrapped: &Self) -> Self {
        let source = |k: u64| if k >= power { k - power } else { 8 + k + 6 - power };
        self.shuffle([0, 1, 2, 3, 4, 5, 6, 7].map(source), wrapped)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn shuffle(&self, lanes: [u64; 8], other: &Self) -> Self {
        let lanes = vector(lanes);
        Self { re: self.re.shuffle(lanes, &other.re), im: self.im.shuffle(lanes, &other.im) }
    }
}
