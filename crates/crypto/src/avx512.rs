//! What both curves' fields need of AVX-512 IFMA. Both have limbs of 51 bits, and eight lanes.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq")
}

/// Lets the instructions be inlined in `work`.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn run<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn splat(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

// Each function below needs the instructions. `target_feature` cannot go with `inline(always)`.

/// Limb `index` of integers in 64-bit `words`.
#[inline(always)]
pub unsafe fn limb(words: &[__m512i; 8], index: usize) -> __m512i {
    let (word, shift) = (51 * index / 64, 51 * index as u64 % 64);
    // SAFETY: the caller's.
    unsafe {
        let low = _mm512_srlv_epi64(words[word], splat(shift));
        let high = _mm512_sllv_epi64(words[word + 1], splat(64 - shift));
        _mm512_and_si512(_mm512_or_si512(low, high), splat((1 << 51) - 1))
    }
}

#[inline(always)]
pub unsafe fn transpose(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    // SAFETY: the caller's.
    unsafe {
        // These overwrite neither argument, so no register need be copied first.
        let old = rows;
        for i in 0..4 {
            rows[i] = _mm512_unpacklo_epi64(old[2 * i], old[2 * i + 1]);
            rows[i + 4] = _mm512_unpackhi_epi64(old[2 * i], old[2 * i + 1]);
        }
        for _ in 0..2 {
            let old = rows;
            for i in 0..4 {
                rows[i] = _mm512_shuffle_i64x2::<0b10_00_10_00>(old[2 * i], old[2 * i + 1]);
                rows[i + 4] = _mm512_shuffle_i64x2::<0b11_01_11_01>(old[2 * i], old[2 * i + 1]);
            }
        }
    }
    rows
}
