//! Eight elements of the base field at once, one in each 64-bit lane of a vector.
//!
//! An element is kept times 2⁴¹⁶, in eight limbs of 52 bits. That is 35 bits more than p needs, so
//! nothing is ever reduced conditionally: a product is below 2p, and a sum is simply larger. A
//! difference adds a multiple of p to stay positive. `bound.rs` checks all of this.
//!
//! Nothing here branches on an element or uses one as an address.

use std::arch::x86_64::*;

use super::{
    bound::{Bound, PRODUCTS_MAX},
    limbs::{Constant, MASK, MINUS_P_INVERSE, P},
};

/// One bit for each lane.
pub type Lanes = __mmask8;

/// Eight field elements. Every limb is below 2⁵², since the multiplier ignores higher bits.
#[derive(Clone, Copy)]
pub struct Fp {
    pub(super) limbs: [__m512i; 8],
    pub(super) bound: Bound,
}

/// A sum whose limbs are signed and not yet carried. Use [`linear!`].
#[derive(Clone, Copy)]
pub struct Sum(Fp);

/// A sum of small multiples: `linear!(3 * a, -2 * b; + 4 p)`, where 4p keeps it from being negative.
macro_rules! linear {
    ($($coefficient:literal * $term:expr),+ $(; + $offset:literal p)?) => {
        super::field::Sum::multiple_of_p::<{ 0 $(+ $offset)? }>()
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
        $({ let $i: usize = $n; $body; })*
    };
}

impl Fp {
    /// The same constant in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn splat(constant: &Constant) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!(i => limbs[i] = splat(constant.0[i]));
        Self { limbs, bound: Bound::at_most(1) }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Self) -> Self {
        let mut product = Product::new();
        unroll!(i => {
            product.add_row(i, self.limbs[i], other);
            product.reduce(i);
        });
        product.finish()
    }

    /// `self · a + b · c`, for the price of one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul_add(&self, a: &Self, b: &Self, c: &Self) -> Self {
        let mut product = Product::new();
        unroll!(i => {
            product.add_row(i, self.limbs[i], a);
            product.add_row(i, b.limbs[i], c);
            product.reduce(i);
        });
        product.finish()
    }

    /// `Σ a · b` over a few pairs, for the price of one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn dot<'a>(pairs: impl Iterator<Item = (&'a Self, &'a Self)>) -> Self {
        let mut product = Product::new();
        for (index, (a, b)) in pairs.enumerate() {
            assert!(index < PRODUCTS_MAX);
            unroll!(i => product.add_row(i, a.limbs[i], b));
        }
        unroll!(i => product.reduce(i));
        product.finish()
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Self {
        let (mut product, a) = (Product::new(), &self.limbs);
        unroll!(i => {
            // Rows up to this one have now put all their cross terms in columns 2i and 2i + 1.
            unroll!(j => if j > i { product.add(i + j, a[i], a[j]) });
            product.double(2 * i);
            product.double(2 * i + 1);
            product.add(2 * i, a[i], a[i]);
        });
        unroll!(i => product.reduce(i));
        product.finish()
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

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_zero(&self) -> Lanes {
        let mut any = _mm512_setzero_si512();
        let limbs = self.times_power_of_two(&const { Constant::power_of_two(0) });
        unroll!(i => any = _mm512_or_si512(any, limbs[i]));
        _mm512_testn_epi64_mask(any, any)
    }

    /// Whether the element, as an integer below p, is odd.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_odd(&self) -> Lanes {
        let limbs = self.times_power_of_two(&const { Constant::power_of_two(0) });
        _mm512_test_epi64_mask(limbs[0], splat(1))
    }

    /// The limbs of the element times `power`, as an integer below p.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn times_power_of_two(&self, power: &Constant) -> [__m512i; 8] {
        let product = self.mul(&Self::splat(power));
        let mut less = product;
        unroll!(i => less.limbs[i] = _mm512_sub_epi64(less.limbs[i], splat(P[i])));
        carry(&mut less.limbs);
        let negative = _mm512_movepi64_mask(less.limbs[7]);
        less.select(negative, &product).limbs
    }

    /// A square root of the element, or else of its negative: the power (p + 1)/4.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn root(&self) -> Self {
        const WINDOW: usize = 5;
        // The lowest limb of p is not all ones, so adding one carries nothing.
        let bit = |n: usize| (P[(n + 2) / 52] + u64::from(n + 2 < 52)) >> ((n + 2) % 52) & 1;
        let (square, mut odd_powers) = (self.square(), [*self; 1 << (WINDOW - 1)]);
        for i in 1..odd_powers.len() {
            odd_powers[i] = odd_powers[i - 1].mul(&square);
        }

        let (mut power, mut left) = (*self, 378);
        while left > 0 {
            // The longest window that starts and ends with a one, or else a single zero.
            let longest = (1..=WINDOW.min(left)).rev().find(|len| bit(left - len) == 1);
            let len = if bit(left - 1) == 1 { longest.unwrap_or(1) } else { 1 };
            let mut window = 0;
            for _ in 0..len {
                left -= 1;
                window = 2 * window + bit(left);
                power = power.square();
            }
            if window > 0 {
                power = power.mul(&odd_powers[window as usize / 2]);
            }
        }
        power
    }
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiple_of_p<const TIMES: u64>() -> Self {
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!(i => limbs[i] = splat(TIMES * P[i]));
        Self(Fp { limbs, bound: Bound::exactly(TIMES as i64) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add<const TIMES: i64>(self, term: &Fp) -> Self {
        let Self(Fp { mut limbs, bound }) = self;
        unroll!(i => {
            // The compiler turns a product with a small constant into shifts and additions.
            let multiple = _mm512_mullo_epi64(term.limbs[i], _mm512_set1_epi64(TIMES));
            limbs[i] = _mm512_add_epi64(limbs[i], multiple);
        });
        Self(Fp { limbs, bound: bound.add(TIMES, term.bound) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn carry(self) -> Fp {
        let Self(Fp { mut limbs, bound }) = self;
        carry(&mut limbs);
        Fp { limbs, bound: bound.carry() }
    }
}

/// The sixteen columns of a Montgomery product. Each takes at most 208 terms below 2⁵², and a carry.
struct Product([__m512i; 16]);

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new() -> Self {
        Self([_mm512_setzero_si512(); 16])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add(&mut self, column: usize, a: __m512i, b: __m512i) {
        self.0[column] = _mm512_madd52lo_epu64(self.0[column], a, b);
        self.0[column + 1] = _mm512_madd52hi_epu64(self.0[column + 1], a, b);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_row(&mut self, column: usize, a: __m512i, b: &Fp) {
        unroll!(j => self.add(column + j, a, b.limbs[j]));
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double(&mut self, column: usize) {
        self.0[column] = _mm512_add_epi64(self.0[column], self.0[column]);
    }

    /// Adds the multiple of p that makes `column` a multiple of 2⁵², and carries it away.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn reduce(&mut self, column: usize) {
        let low = self.0[column];
        let factor = _mm512_madd52lo_epu64(_mm512_setzero_si512(), low, splat(MINUS_P_INVERSE));
        // That multiple's lowest limb rounds the column up, so it need not be computed.
        let carry = _mm512_srli_epi64::<52>(_mm512_add_epi64(low, splat(MASK)));
        let high = _mm512_madd52hi_epu64(carry, factor, splat(P[0]));
        unroll!(j => if j > 0 { self.add(column + j, factor, splat(P[j])) });
        self.0[column + 1] = _mm512_add_epi64(self.0[column + 1], high);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn finish(&self) -> Fp {
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!(i => limbs[i] = self.0[8 + i]);
        carry(&mut limbs);
        Fp { limbs, bound: Bound::at_most(2) }
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn splat(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

/// Brings all limbs but the last into 0..2⁵². The last takes the sign.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn carry(limbs: &mut [__m512i; 8]) {
    for i in 0..7 {
        limbs[i + 1] = _mm512_add_epi64(limbs[i + 1], _mm512_srai_epi64::<52>(limbs[i]));
        limbs[i] = _mm512_and_si512(limbs[i], splat(MASK));
    }
}
