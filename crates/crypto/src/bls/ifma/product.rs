//! Montgomery multiplication, where nearly all the time goes. Every result is below 2p.
//!
//! A core adds on other units than it multiplies on, so products of limbs are traded for sums: by
//! Karatsuba's method in the multiplication, and by Winograd's inner product (1968) in the reduction.
//! That leaves 182 multiplying instructions of the textbook's 256. Both methods multiply sums of two
//! limbs, which is why a limb has one bit less than the multiplier takes.

use std::arch::x86_64::*;

use super::{
    bound::Bound,
    field::{Fp, Sum, unroll},
    limbs::{BITS, FOLD_CORRECTION, FOLDED, FOLDS, MASK, MINUS_P_INVERSE, P},
};
use crate::avx512::splat;

impl Fp {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Self) -> Self {
        // SAFETY: this function has the instructions.
        unsafe { Product::of(&[(self, other)]).reduce().carry() }
    }

    /// `Σ a · b` over a few pairs, for the price of one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn dot(pairs: &[(&Self, &Self)]) -> Sum {
        // SAFETY: this function has the instructions.
        unsafe { Product::of(pairs).reduce() }
    }
}

/// The sixteen columns of a sum of products. Each is `low + 2·high`, and may be negative.
///
/// The multiplier splits a product at bit 52, so its upper part counts twice in the next column.
/// Every method needs the instructions: `target_feature` cannot go with `inline(always)`.
pub struct Product {
    low: [__m512i; 16],
    high: [__m512i; 16],
    terms: i64,
}

impl Product {
    /// `Σ a · b`. With B = 2²⁰⁴, a·b is (1 − B)·(a₀·b₀ − B·a₁·b₁) + B·(a₀ + a₁)·(b₀ + b₁).
    #[inline(always)]
    pub unsafe fn of(pairs: &[(&Fp, &Fp)]) -> Self {
        // SAFETY: the caller's.
        unsafe {
            // a₀·b₀ and then a₁·b₁. All upper parts come first, and are doubled together.
            let mut outer = [splat(0); 16];
            for (Fp { limbs: a, .. }, Fp { limbs: b, .. }) in pairs {
                unroll!(i => unroll!(j => if i / 4 == j / 4 {
                    outer[i + j + 1] = _mm512_madd52hi_epu64(outer[i + j + 1], a[i], b[j]);
                }));
            }
            for column in &mut outer {
                *column = _mm512_add_epi64(*column, *column);
            }
            for (Fp { limbs: a, .. }, Fp { limbs: b, .. }) in pairs {
                unroll!(i => unroll!(j => if i / 4 == j / 4 {
                    outer[i + j] = _mm512_madd52lo_epu64(outer[i + j], a[i], b[j]);
                }));
            }

            let mut product = Self::new(outer, pairs.len());
            for k in 0..4 {
                let shared = _mm512_sub_epi64(outer[4 + k], outer[8 + k]);
                product.low[4 + k] = _mm512_sub_epi64(shared, outer[k]);
                product.low[8 + k] =
                    _mm512_sub_epi64(_mm512_sub_epi64(outer[8 + k], outer[4 + k]), outer[12 + k]);
            }
            for (Fp { limbs: a, .. }, Fp { limbs: b, .. }) in pairs {
                unroll!(i => unroll!(j => if i < 4 && j < 4 {
                    let (left, right) = (_mm512_add_epi64(a[i], a[i | 4]), _mm512_add_epi64(b[j], b[j | 4]));
                    product.add(4 + i + j, left, right);
                }));
            }
            product
        }
    }

    /// `a²`.
    #[inline(always)]
    pub unsafe fn square(Fp { limbs: a, .. }: &Fp) -> Self {
        // SAFETY: the caller's.
        unsafe {
            let mut square = Self::new([splat(0); 16], 1);
            unroll!(i => {
                square.add(2 * i, a[i], a[i]);
                let doubled = _mm512_add_epi64(a[i], a[i]);
                unroll!(j => if j > i { square.add(i + j, doubled, a[j]) });
            });
            square
        }
    }

    /// Adds what the reduction will make an eighth of `term`, which must be at most 2p.
    #[inline(always)]
    pub unsafe fn plus_eighth(mut self, term: &Fp) -> Self {
        // SAFETY: the caller's.
        unsafe {
            unroll!(j => self.add(7 + j, term.limbs[j], splat(1 << (BITS - 3))));
        }
        self.terms += 1;
        self
    }

    /// Divides by 2⁴⁰⁸ modulo p.
    #[inline(always)]
    pub unsafe fn reduce(mut self) -> Sum {
        // SAFETY: the caller's.
        unsafe {
            self.fold();
            self.clear(6);
            self.clear(7);
            let mut limbs = [splat(0); 8];
            unroll!(i => limbs[i] = self.column(8 + i));
            Sum(Fp { limbs, bound: Bound::reduced(self.terms) })
        }
    }

    /// Replaces the lowest six limbs by their multiples of [`FOLDS`], six columns up.
    ///
    /// For two limbs x and y, x·c + y·d is (x + d)·(y + c) − x·y − c·d. The first product is the only
    /// one that each column needs for itself. [`FOLD_CORRECTION`] makes up for every c·d.
    #[inline(always)]
    unsafe fn fold(&mut self) {
        // SAFETY: the caller's.
        unsafe {
            let mut limbs = [splat(0); 8];
            unroll!(i => if i < FOLDED {
                let column = self.column(i);
                limbs[i] = _mm512_and_si512(column, splat(MASK));
                self.low[i + 1] = _mm512_add_epi64(self.low[i + 1], _mm512_srai_epi64::<BITS>(column));
            });
            let (mut low, mut high) = (splat(0), splat(0));
            unroll!(i => if i < FOLDED / 2 {
                let ([x, y], [c, d]) = (limbs.as_chunks().0[i], FOLDS.as_chunks().0[i]);
                (low, high) = (_mm512_madd52lo_epu64(low, x, y), _mm512_madd52hi_epu64(high, x, y));
                unroll!(j => {
                    let (left, right) = (_mm512_add_epi64(x, splat(d[j])), _mm512_add_epi64(y, splat(c[j])));
                    self.add(FOLDED + j, left, right)
                });
            });
            let high = _mm512_add_epi64(high, high);
            let both = _mm512_add_epi64(low, high);
            self.low[FOLDED] = _mm512_sub_epi64(self.low[FOLDED], low);
            unroll!(j => {
                let column = &mut self.low[FOLDED + 1 + j];
                *column = _mm512_sub_epi64(*column, if j < 7 { both } else { high })
            });
        }
    }

    /// Adds the multiple of p that clears the lower 51 bits of `column`, and carries the rest away.
    #[inline(always)]
    unsafe fn clear(&mut self, column: usize) {
        // SAFETY: the caller's.
        unsafe {
            let value = self.column(column);
            let doubled = _mm512_madd52lo_epu64(splat(0), value, splat(2 * MINUS_P_INVERSE));
            let factor = _mm512_srli_epi64::<1>(doubled);
            unroll!(j => if j > 0 { self.add(column + j, factor, splat(P[j])) });
            // The lower part of the factor times p's lowest limb just rounds the column up.
            let carry = _mm512_srai_epi64::<BITS>(_mm512_add_epi64(value, splat(MASK)));
            let carry = _mm512_madd52hi_epu64(carry, doubled, splat(P[0]));
            self.low[column + 1] = _mm512_add_epi64(self.low[column + 1], carry);
        }
    }

    /// `low`, and the [`FOLD_CORRECTION`], which costs nothing here.
    #[inline(always)]
    unsafe fn new(low: [__m512i; 16], terms: usize) -> Self {
        // SAFETY: the caller's.
        unsafe {
            let mut high = [splat(0); 16];
            unroll!(j => high[FOLDED + 1 + j] = splat(FOLD_CORRECTION[j]));
            Self { low, high, terms: terms as i64 }
        }
    }

    /// Both factors must be below 2⁵².
    #[inline(always)]
    unsafe fn add(&mut self, column: usize, a: __m512i, b: __m512i) {
        // SAFETY: the caller's.
        unsafe {
            self.low[column] = _mm512_madd52lo_epu64(self.low[column], a, b);
            self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], a, b);
        }
    }

    #[inline(always)]
    unsafe fn column(&self, index: usize) -> __m512i {
        // SAFETY: the caller's.
        unsafe { _mm512_add_epi64(self.low[index], _mm512_slli_epi64::<1>(self.high[index])) }
    }
}
