//! Eight elements of the base field at once, one in each 64-bit lane of a vector.
//!
//! An element is kept times 2⁴¹⁶, in eight limbs of 52 bits. That is 35 bits more than p needs, so
//! nothing is ever reduced conditionally: a product is below 2p, and a sum is simply larger. A
//! difference adds a multiple of p to stay positive. `bound.rs` checks all of this.
//!
//! Nothing here branches on an element or uses one as an address.

use std::{arch::x86_64::*, hint::black_box};

use super::{
    bound::Bound,
    limbs::{Constant, MASK, P},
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
        $({ let $i: usize = $n; $body; })*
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

    /// In each lane, the candidate that the three lowest bits of `indices` name. All are read.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn look_up(candidates: [&Self; 8], indices: __m512i) -> Self {
        let bit = |bit: u32| _mm512_movm_epi64(_mm512_test_epi64_mask(indices, splat(1 << bit)));
        // A compiler that knew these for masks would put them on the loads, which might then skip.
        let [ones, twos, fours] = black_box([bit(0), bit(1), bit(2)]);
        let blend = |mask, clear, set| _mm512_ternarylogic_epi64::<0xca>(mask, set, clear);
        let (mut limbs, mut bound) = ([_mm512_setzero_si512(); 8], candidates[0].bound);
        unroll!(i => {
            let limb = |n: usize| candidates[n].limbs[i];
            let of_two = |n: usize| blend(ones, limb(n), limb(n + 1));
            let of_four = |n: usize| blend(twos, of_two(n), of_two(n + 2));
            limbs[i] = blend(fours, of_four(0), of_four(4));
        });
        unroll!(n => bound = bound.either(candidates[n].bound));
        Self { limbs, bound }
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

    /// A square root of each element, or else of its negative: the power (p + 1)/4.
    ///
    /// Each squaring waits for the one before, so two chains take little longer than one.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn roots(elements: &[Self; 2]) -> [Self; 2] {
        const WINDOW: usize = 5;
        // The lowest limb of p is not all ones, so adding one carries nothing.
        let bit = |n: usize| (P[(n + 2) / 52] + u64::from(n + 2 < 52)) >> ((n + 2) % 52) & 1;
        let odd_powers = elements.each_ref().map(|element| {
            let (square, mut odd_powers) = (element.square(), [*element; 1 << (WINDOW - 1)]);
            for i in 1..odd_powers.len() {
                odd_powers[i] = odd_powers[i - 1].mul(&square);
            }
            odd_powers
        });

        let ([mut a, mut b], mut left) = (*elements, 378);
        while left > 0 {
            // The longest window that starts and ends with a one, or else a single zero.
            let longest = (1..=WINDOW.min(left)).rev().find(|len| bit(left - len) == 1);
            let len = if bit(left - 1) == 1 { longest.unwrap_or(1) } else { 1 };
            let mut window = 0;
            for _ in 0..len {
                left -= 1;
                window = 2 * window + bit(left);
                a = a.square();
                b = b.square();
            }
            if window > 0 {
                a = a.mul(&odd_powers[0][window as usize / 2]);
                b = b.mul(&odd_powers[1][window as usize / 2]);
            }
        }
        [a, b]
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
