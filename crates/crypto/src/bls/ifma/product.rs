//! Montgomery multiplication, where nearly all the time goes. Every result is below 2p.

use std::arch::x86_64::*;

use super::{
    bound::Bound,
    field::{Fp, Sum, splat, unroll},
    limbs::{MINUS_P_INVERSE, P},
};

impl Fp {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Self) -> Self {
        self.mul_lazy(other).carry()
    }

    /// A product that is not yet carried, since `linear!` will do that.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul_lazy(&self, other: &Self) -> Sum {
        let mut product = Product::new();
        unroll!(i => {
            product.add_row(i, self.limbs[i], other);
            product.reduce(i);
        });
        product.finish(1)
    }

    /// See [`Self::mul_lazy`].
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_lazy(&self) -> Sum {
        let mut product = Product::square(self);
        unroll!(i => product.reduce(i));
        product.finish(1)
    }

    /// `Σ a · b` over a few pairs, for the price of one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn dot<'a>(pairs: impl Iterator<Item = (&'a Self, &'a Self)>) -> Sum {
        let (mut product, mut count) = (Product::new(), 0);
        for (a, b) in pairs {
            unroll!(i => product.add_row(i, a.limbs[i], b));
            count += 1;
        }
        unroll!(i => product.reduce(i));
        product.finish(count)
    }
}

/// The sixteen columns of a Montgomery product.
///
/// They hold 2⁴¹⁶ − 1 more than the product, and the reduction fills the lower eight with ones
/// where the textbook's leaves zeros. The upper eight come out the same. But a column can be filled
/// with ones without a carry, so the multiple of p's lowest limb that does it is never computed.
struct Product([__m512i; 16]);

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new() -> Self {
        Self([_mm512_setzero_si512(); 16]).with_ones()
    }

    /// `a²`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn square(Fp { limbs: a, .. }: &Fp) -> Self {
        let mut square = Self([_mm512_setzero_si512(); 16]);
        unroll!(i => {
            // Rows up to this one have now put all their cross terms in columns 2i and 2i + 1.
            unroll!(j => if j > i { square.add(i + j, a[i], a[j]) });
            square.double(2 * i);
            square.add(2 * i, a[i], a[i]);
        });
        square.with_ones()
    }

    /// Adds 2⁴¹⁶ − 1.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn with_ones(mut self) -> Self {
        self.0[0] = _mm512_sub_epi64(self.0[0], splat(1));
        self.0[8] = _mm512_add_epi64(self.0[8], splat(1));
        self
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

    /// Doubles `column` and the one above it.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double(&mut self, column: usize) {
        self.0[column] = _mm512_slli_epi64::<1>(self.0[column]);
        self.0[column + 1] = _mm512_slli_epi64::<1>(self.0[column + 1]);
    }

    /// Adds the multiple of p that sets the lower 52 bits of `column`, and carries the rest away.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn reduce(&mut self, column: usize) {
        let (low, inverse) = (self.0[column], splat(MINUS_P_INVERSE));
        // (low + 1) · −1/p. It may have a 53rd bit, which the multiplier ignores.
        let factor = _mm512_madd52lo_epu64(inverse, low, inverse);
        let high = _mm512_madd52hi_epu64(_mm512_srai_epi64::<52>(low), factor, splat(P[0]));
        unroll!(j => if j > 0 { self.add(column + j, factor, splat(P[j])) });
        self.0[column + 1] = _mm512_add_epi64(self.0[column + 1], high);
    }

    /// The upper columns, once the lower ones of a sum of `products` products are reduced.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn finish(&self, products: i64) -> Sum {
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!(i => limbs[i] = self.0[8 + i]);
        Sum(Fp { limbs, bound: Bound::reduced(products) })
    }
}
