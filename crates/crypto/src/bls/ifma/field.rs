//! Eight elements of the base field at once, one in each 64-bit lane of a vector.
//!
//! An element is kept times 2⁴⁰⁸, in eight limbs of 51 bits. That is 27 bits more than p needs, so
//! nothing is ever reduced conditionally: a product is below 2p, and a sum is simply larger. A
//! difference adds a multiple of p to stay positive. `bound.rs` checks all of this.
//!
//! Nothing here branches on an element or uses one as an address.

use std::arch::x86_64::*;

use super::{
    bound::Bound,
    limbs::{BITS, Constant, MASK, P},
};
use crate::{avx512::splat, bls::field::Lanes};

/// Eight field elements. Every limb is below 2⁵¹, so that the multiplier takes the sum of two.
#[derive(Clone, Copy)]
pub struct Fp {
    pub(super) limbs: [__m512i; 8],
    pub(super) bound: Bound,
}

/// A sum whose limbs are signed and not yet carried. Use [`linear!`].
#[derive(Clone, Copy)]
pub struct Sum(pub(super) Fp);

/// What [`linear!`] adds up: an element, or a product that is not yet carried.
pub trait Term {
    fn parts(&self) -> (&[__m512i; 8], Bound);
}

/// A sum of small multiples: `linear!(3 * a, -2 * b; + 4 p)`, where 4p keeps it from being negative.
macro_rules! linear {
    ($($coefficient:literal * $term:expr),+ $(; + $offset:tt p)?) => {
        super::field::Sum::multiple_of_p(0 $(+ $offset)?)
            $(.add::<$coefficient>(&$term))+
            .carry()
    };
}
pub(super) use linear;

/// Repeats `$body` for each limb, so that every index is a constant and limbs stay in registers.
macro_rules! unroll {
    ($i:ident => $body:expr) => {
        unroll!(@ $i, $body, 0 1 2 3 4 5 6 7)
    };
    (@ $i:ident, $body:expr, $($n:literal)*) => {
        { $({ let $i: usize = $n; $body; })* }
    };
}
pub(super) use unroll;

impl Fp {
    /// The same constant in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn splat(constant: &Constant) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!(i => limbs[i] = splat(constant.0[i]));
        Self { limbs, bound: Bound::at_most(1) }
    }

    /// `other` in the given lanes, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn select(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.limbs;
        unroll!(i => limbs[i] = _mm512_mask_blend_epi64(lanes, limbs[i], other.limbs[i]));
        Self { limbs, bound: self.bound.either(other.bound) }
    }

    /// Lane i takes the lane that `lanes[i]` names: 0 to 7 are of `self`, and 8 to 15 of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn shuffle(&self, lanes: __m512i, other: &Self) -> Self {
        let mut limbs = self.limbs;
        unroll!(i => limbs[i] = _mm512_permutex2var_epi64(limbs[i], lanes, other.limbs[i]));
        Self { limbs, bound: self.bound.either(other.bound) }
    }

    /// One lane's element in all of them.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn broadcast(&self, lane: u64) -> Self {
        self.shuffle(splat(lane), self)
    }

    /// Negates the given lanes of a product or a constant.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn negate(&self, lanes: Lanes) -> Self {
        self.select(lanes, &linear!(-1 * self; + 2 p))
    }
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiple_of_p(times: u64) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!(i => limbs[i] = splat(times.wrapping_mul(P[i])));
        Self(Fp { limbs, bound: Bound::exactly(times as i64) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add<const TIMES: i64>(self, term: &impl Term) -> Self {
        let (Self(Fp { mut limbs, bound }), (term, term_bound)) = (self, term.parts());
        unroll!(i => {
            // The compiler turns a product with a small constant into shifts and additions.
            let multiple = _mm512_mullo_epi64(term[i], _mm512_set1_epi64(TIMES));
            limbs[i] = _mm512_add_epi64(limbs[i], multiple);
        });
        Self(Fp { limbs, bound: bound.add(TIMES, term_bound) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn carry(self) -> Fp {
        let Self(Fp { mut limbs, bound }) = self;
        carry(&mut limbs);
        Fp { limbs, bound: bound.carry() }
    }
}

impl Term for Fp {
    #[inline]
    fn parts(&self) -> (&[__m512i; 8], Bound) {
        (&self.limbs, self.bound)
    }
}

impl Term for Sum {
    #[inline]
    fn parts(&self) -> (&[__m512i; 8], Bound) {
        self.0.parts()
    }
}

impl<T: Term> Term for &T {
    #[inline]
    fn parts(&self) -> (&[__m512i; 8], Bound) {
        T::parts(self)
    }
}

/// Brings all limbs but the last into 0..2⁵¹. The last takes the sign.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn carry(limbs: &mut [__m512i; 8]) {
    for i in 0..7 {
        limbs[i + 1] = _mm512_add_epi64(limbs[i + 1], _mm512_srai_epi64::<BITS>(limbs[i]));
        limbs[i] = _mm512_and_si512(limbs[i], splat(MASK));
    }
}
