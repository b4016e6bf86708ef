//! Exact products of large integers on the floating-point units of AVX2, four at once.
//!
//! A fused multiply-add rounds only once, so two give both halves of a product of limbs exactly (Emmart,
//! Zheng and Weems, 2018). The first adds it to a *bias* so large that the sum is rounded to a multiple
//! of the radix, and the second finds what the rounding lost.

#![allow(unsafe_code)]

use std::arch::{asm, x86_64::*};

/// Repeats `$body` for each number, so that every index is a constant and columns stay in registers.
macro_rules! unroll {
    ($i:ident in [$($n:literal),*] => $body:expr) => {{ $({ const $i: usize = $n; $body; })* }};
    ($i:ident => $body:expr) => { unroll!($i in [0, 1, 2, 3, 4, 5, 6, 7] => $body) };
}
pub(crate) use unroll;

/// A sum of products of limbs: `high − bias + low`.
///
/// The bias is 1.5·2⁵² times the radix, and the sum must stay within 2⁵¹ times the radix of zero.
#[derive(Clone, Copy)]
pub struct Column {
    pub high: __m256d,
    pub low: __m256d,
}

impl Column {
    /// Adds `a · limbs[J]`. Given intrinsics, the compiler reorders them until a third are spills.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add<const J: usize, const N: usize>(&mut self, a: __m256d, limbs: &[__m256d; N]) {
        assert!(J < N);
        // SAFETY: it reads only that limb.
        unsafe {
            asm!(
                "vmovapd {new}, [{limbs} + 32 * {j}]",
                "vfmadd213pd {new}, {a}, {old}",
                "vsubpd {old}, {old}, {new}",
                "vfmadd231pd {old}, {a}, [{limbs} + 32 * {j}]",
                "vaddpd {low}, {low}, {old}",
                new = out(ymm_reg) self.high,
                old = inout(ymm_reg) self.high => _,
                low = inout(ymm_reg) self.low,
                a = in(ymm_reg) a,
                limbs = in(reg) limbs,
                j = const J,
                options(nostack, preserves_flags),
            );
        }
    }
}

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

/// Lets the instructions be inlined in `work`.
#[target_feature(enable = "avx2,fma")]
pub fn run<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// `other` in the lanes whose `mask` has a sign, and `vector` in the rest. The mask may be secret.
///
/// Given the intrinsic, the compiler puts the mask on loads and stores, whose time may depend on it.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn blend(vector: __m256d, other: __m256d, mask: __m256d) -> __m256d {
    let blended;
    // SAFETY: it touches only these registers.
    unsafe {
        asm!(
            "vblendvpd {}, {}, {}, {}",
            lateout(ymm_reg) blended,
            in(ymm_reg) vector,
            in(ymm_reg) other,
            in(ymm_reg) mask,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    blended
}

/// Bit i of `lanes` as the sign of lane i. The other bits mean nothing.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn signs(lanes: u8) -> __m256d {
    let shifts = _mm256_setr_epi64x(63, 62, 61, 60);
    _mm256_castsi256_pd(_mm256_sllv_epi64(_mm256_set1_epi64x(lanes.into()), shifts))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn splat(number: f64) -> __m256d {
    _mm256_set1_pd(number)
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn transpose([a, b, c, d]: [__m256d; 4]) -> [__m256d; 4] {
    let (e, f) = (_mm256_unpacklo_pd(a, b), _mm256_unpackhi_pd(a, b));
    let (g, h) = (_mm256_unpacklo_pd(c, d), _mm256_unpackhi_pd(c, d));
    [
        _mm256_permute2f128_pd::<0x20>(e, g),
        _mm256_permute2f128_pd::<0x20>(f, h),
        _mm256_permute2f128_pd::<0x31>(e, g),
        _mm256_permute2f128_pd::<0x31>(f, h),
    ]
}
