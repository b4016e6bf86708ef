//! [`Field`] on AVX2: four elements, each in fourteen limbs of 28 bits.
//!
//! Sums are made in the lower 32 bits of each lane, with a sign. The bounds of [`Field`] keep them
//! within eight times a limb: up to 2N + 1 times p is added to P terms, or 2P times taken from N.

use std::{
    arch::{naked_asm, x86_64::*},
    array,
    hint::black_box,
    mem::{MaybeUninit, transmute},
};

use super::{Field, Lanes, MINUS_P_INVERSE, P, Words, limb, pack};

/// Four elements. Every limb is below 2²⁸, and the rest of its 64-bit lane is zero.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Avx2Field(Limbs);

/// One element, with two limbs in each word.
#[derive(Clone, Copy)]
pub struct Single([__m256i; 2]);

type Limbs = [__m256i; 14];

const MASK: u64 = (1 << 28) - 1;

/// The limbs of p, then −1/p, and then the mask.
static TABLE: [__m256i; 16] = {
    let (mut table, mut i) = ([splat(MASK); 16], 0);
    while i < 14 {
        table[i] = splat(limb(&P, 28, i));
        i += 1;
    }
    table[14] = splat(MINUS_P_INVERSE & MASK);
    table
};

impl Field for Avx2Field {
    const LANES: usize = 4;
    const SHIFT: u32 = 392;
    const CHAIN_POINTS_MIN: usize = 40;
    type Single = Single;

    fn is_supported() -> bool {
        is_x86_feature_detected!("avx2")
    }

    #[inline(always)]
    fn with_instructions<T>(&self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` exists.
        unsafe { run(work) }
    }

    #[inline(always)]
    unsafe fn from_words(words: &Words) -> Self {
        let mut limbs = [[0; 4]; 14];
        for (i, lanes) in limbs.iter_mut().enumerate() {
            *lanes = array::from_fn(|lane| limb(&words[lane].l, 28, i));
        }
        // SAFETY: any bytes are a value of either type.
        Self(unsafe { transmute::<[[u64; 4]; 14], Limbs>(limbs) })
    }

    #[inline(always)]
    fn to_words(&self) -> Words {
        // SAFETY: any bytes are a value of either type.
        let limbs: [[u64; 4]; 14] = unsafe { transmute(self.0) };
        let mut words = Words::default();
        for (lane, words) in words.iter_mut().enumerate().take(4) {
            *words = pack::<14>(array::from_fn(|i| limbs[i][lane]), 28);
        }
        words
    }

    #[inline(always)]
    fn gather<'a>(single: impl Fn(usize) -> &'a Single) -> Self {
        let (a, b, c, d) = (&single(0).0, &single(1).0, &single(2).0, &single(3).0);
        let mut limbs = [splat(0); 14];
        // SAFETY: only `scatter` makes a `Single`.
        unsafe {
            let pairs = [transpose([a[0], b[0], c[0], d[0]]), transpose([a[1], b[1], c[1], d[1]])];
            for i in 0..7 {
                limbs[2 * i] = _mm256_and_si256(pairs[i / 4][i % 4], splat(MASK));
                limbs[2 * i + 1] = _mm256_srli_epi64::<32>(pairs[i / 4][i % 4]);
            }
        }
        Self(limbs)
    }

    #[inline(always)]
    fn scatter(&self, mut put: impl FnMut(usize, Single)) {
        let mut pairs = [[splat(0); 4]; 2];
        // SAFETY: `self` exists.
        let (low, high) = unsafe {
            for i in 0..7 {
                let upper = _mm256_slli_epi64::<32>(self.0[2 * i + 1]);
                pairs[i / 4][i % 4] = _mm256_or_si256(self.0[2 * i], upper);
            }
            (transpose(pairs[0]), transpose(pairs[1]))
        };
        for lane in 0..4 {
            put(lane, Single([low[lane], high[lane]]));
        }
    }

    #[inline(always)]
    fn mul_sub<const N: usize>(&self, other: &Self, minus: [&Self; N]) -> Self {
        self.product_sub::<0, N>(other, minus)
    }

    #[inline(always)]
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self {
        self.product_sub::<1, N>(self, minus)
    }

    #[inline(always)]
    fn mul_add_eighth(&self, other: &Self, term: &Self) -> Self {
        let mut limbs = self.mul_sub(other, []).0;
        // SAFETY: `self` exists.
        unsafe {
            // p is 3 modulo 8, so this multiple of it makes the term divisible.
            let factor = _mm256_and_si256(_mm256_mul_epu32(term.0[0], splat(5)), splat(7));
            for i in 0..14 {
                let whole = _mm256_add_epi64(term.0[i], _mm256_mul_epu32(factor, TABLE[i]));
                limbs[i] = _mm256_add_epi64(limbs[i], _mm256_srli_epi64::<3>(whole));
                if i > 0 {
                    let rest = _mm256_slli_epi64::<25>(_mm256_and_si256(whole, splat(7)));
                    limbs[i - 1] = _mm256_add_epi64(limbs[i - 1], rest);
                }
            }
            tighten(limbs)
        }
    }

    #[inline(always)]
    fn loose<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        let offset = const {
            let (mut offset, mut i) = ([splat(0); 14], 0);
            while i < 14 {
                offset[i] = splat(2 * N as u64 * limb(&P, 28, i));
                i += 1;
            }
            offset
        };
        // SAFETY: a term exists.
        unsafe { carry(total(offset, plus, minus)) }
    }

    #[inline(always)]
    fn tight<const A: usize, const N: usize>(plus: [&Self; A], minus: [&Self; N]) -> Self {
        const { assert!(A + N > 0) };
        // SAFETY: a term exists.
        unsafe { tighten(total([splat(0); 14], plus, minus)) }
    }

    #[inline(always)]
    fn equal(&self, other: &Self) -> Lanes {
        // The only multiple of p that `tighten` leaves is p itself.
        let (difference, mut any) = (Self::tight([self], [other]), splat(0));
        // SAFETY: `self` exists.
        unsafe {
            for (limb, of_p) in difference.0.iter().zip(&TABLE) {
                any = _mm256_or_si256(any, _mm256_xor_si256(*limb, *of_p));
            }
            _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(any, splat(0)))) as Lanes
        }
    }

    #[inline(always)]
    fn low_bits(&self) -> Lanes {
        // SAFETY: `self` exists.
        unsafe {
            _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_slli_epi64::<63>(self.0[0]))) as Lanes
        }
    }

    #[inline(always)]
    fn select(&self, lanes: Lanes, other: &Self) -> Self {
        let mut limbs = self.0;
        // SAFETY: `self` exists.
        unsafe {
            let bits = _mm256_setr_epi64x(1, 2, 4, 8);
            // A compiler that knew this for a mask might put it on the loads.
            let mask =
                black_box(_mm256_cmpeq_epi64(_mm256_and_si256(splat(lanes.into()), bits), bits));
            for (limb, other) in limbs.iter_mut().zip(&other.0) {
                *limb = _mm256_blendv_epi8(*limb, *other, mask);
            }
        }
        Self(limbs)
    }
}

impl Avx2Field {
    #[inline(always)]
    fn product_sub<const SQUARE: u8, const N: usize>(
        &self,
        other: &Self,
        minus: [&Self; N],
    ) -> Self {
        let mut out = MaybeUninit::uninit();
        // SAFETY: `self` exists, and `product` writes all of `out`.
        unsafe {
            product::<SQUARE>(out.as_mut_ptr(), self, other);
            if N == 0 { out.assume_init() } else { tighten(total(out.assume_init().0, [], minus)) }
        }
    }
}

// Each `unsafe` function below needs the instructions.

/// Montgomery's product, or with `SQUARE` = 1 the square of `a`, which `b` must then be.
///
/// Fourteen columns, a factor and a product fill all sixteen registers, so this is assembly. Row i
/// adds limb i of `a` times `b`, and the multiple of p that clears the lowest column. That column's
/// register then becomes the highest. A square takes each cross term once, with the factor doubled.
/// A column gets at most 28 terms below 2⁵⁶, or their equal, so it cannot overflow.
#[unsafe(naked)]
unsafe extern "sysv64" fn product<const SQUARE: u8>(
    out: *mut Avx2Field,
    a: &Avx2Field,
    b: &Avx2Field,
) {
    naked_asm!(
        r"
        .macro rows i, first, second, rest:vararg
          vmovdqa 32*(\i)(%rsi), %ymm14
          .set .Lj, 0
          .irp r, \first, \second, \rest
            .if {square} == 0 || .Lj >= (\i)
              .if (\i) == 0 || .Lj == 13
                vpmuludq 32*.Lj(%rdx), %ymm14, %ymm\r
              .else
                vpmuludq 32*.Lj(%rdx), %ymm14, %ymm15
                vpaddq %ymm15, %ymm\r, %ymm\r
              .endif
              .if {square} == 1 && .Lj == (\i)
                vpaddq %ymm14, %ymm14, %ymm14
              .endif
            .endif
            .set .Lj, .Lj + 1
          .endr
          vpmuludq 32*14(%rax), %ymm\first, %ymm14
          vpand 32*15(%rax), %ymm14, %ymm14
          .set .Lj, 0
          .irp r, \first, \second, \rest
            vpmuludq 32*.Lj(%rax), %ymm14, %ymm15
            vpaddq %ymm15, %ymm\r, %ymm\r
            .set .Lj, .Lj + 1
          .endr
          vpsrlq $28, %ymm\first, %ymm\first
          vpaddq %ymm\first, %ymm\second, %ymm\second
          .if (\i) < 13
            rows (\i+1), \second, \rest, \first
          .endif
        .endm
        lea {table}(%rip), %rax
        rows 0, 0,1,2,3,4,5,6,7,8,9,10,11,12,13
        .purgem rows
        vmovdqa 32*15(%rax), %ymm14
        .irp r, 0,1,2,3,4,5,6,7,8,9,10,11,12
          .if \r > 0
            vpaddq %ymm15, %ymm\r, %ymm\r
          .endif
          vpsrlq $28, %ymm\r, %ymm15
          vpand %ymm14, %ymm\r, %ymm\r
          vmovdqa %ymm\r, 32*\r(%rdi)
        .endr
        vmovdqa %ymm15, 32*13(%rdi)
        ret",
        square = const SQUARE,
        table = sym TABLE,
        options(att_syntax),
    )
}

#[inline(always)]
const fn splat(word: u64) -> __m256i {
    // SAFETY: any bytes are a value of either type.
    unsafe { transmute([word; 4]) }
}

#[inline(always)]
unsafe fn total<const A: usize, const N: usize>(
    mut limbs: Limbs,
    plus: [&Avx2Field; A],
    minus: [&Avx2Field; N],
) -> Limbs {
    // SAFETY: the caller's.
    unsafe {
        for (i, limb) in limbs.iter_mut().enumerate() {
            for term in plus {
                *limb = _mm256_add_epi32(*limb, term.0[i]);
            }
            for term in minus {
                *limb = _mm256_sub_epi32(*limb, term.0[i]);
            }
        }
    }
    limbs
}

/// The sum must not be negative.
#[inline(always)]
unsafe fn carry(mut limbs: Limbs) -> Avx2Field {
    // SAFETY: the caller's.
    unsafe {
        for i in 0..13 {
            limbs[i + 1] = _mm256_add_epi32(limbs[i + 1], _mm256_srai_epi32::<28>(limbs[i]));
            limbs[i] = _mm256_and_si256(limbs[i], splat(MASK));
        }
    }
    Avx2Field(limbs)
}

/// Takes a sum between −6p and 6p to above zero and below 1.1p, as `ifma/lanes.rs` does.
#[inline(always)]
unsafe fn tighten(mut limbs: Limbs) -> Avx2Field {
    const TOP: u64 = limb(&P, 28, 13) + 1;
    // SAFETY: the caller's.
    unsafe {
        let top = _mm256_add_epi32(limbs[13], splat(7 * TOP - 1024));
        let guess = _mm256_srli_epi64::<32>(_mm256_mul_epu32(top, splat((1 << 32) / TOP)));
        let times = _mm256_sub_epi32(splat(7), guess);
        for (limb, of_p) in limbs.iter_mut().zip(&TABLE) {
            *limb = _mm256_add_epi32(*limb, _mm256_mullo_epi32(times, *of_p));
        }
        carry(limbs)
    }
}

#[inline(always)]
unsafe fn transpose([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    // SAFETY: the caller's.
    unsafe {
        let (e, f) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
        let (g, h) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
        [
            _mm256_permute2x128_si256::<0x20>(e, g),
            _mm256_permute2x128_si256::<0x20>(f, h),
            _mm256_permute2x128_si256::<0x31>(e, g),
            _mm256_permute2x128_si256::<0x31>(f, h),
        ]
    }
}
