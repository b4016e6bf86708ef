//! The base field, several elements at once. Each back end implements [`Field`], and the algorithms
//! in `lanes` see it only through [`Element`], whose types keep them within its bounds.
//!
//! Nothing here branches on an element or on lanes, or uses either as an address.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
mod element;
mod portable;
#[cfg(test)]
mod tests;

#[cfg(target_arch = "x86_64")]
pub use avx2::Avx2Field;
use blst::blst_fp;
pub use element::{Element, Fe, loose, tight};
pub use portable::BlstField;

use crate::instructions::Instructions;

/// One bit for each lane.
pub type Lanes = u8;

/// An integer of 384 bits for each lane. Those beyond a back end's own lanes mean nothing.
pub type Words = [blst_fp; 8];

/// The field's order p, a little under 2³⁸¹.
pub const P: [u64; 6] = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];

/// [`Self::LANES`] field elements, each kept times 2^[`Self::SHIFT`] and not always below p.
///
/// An element is *tight* if it is within a back end's bound, such as 2p. Every result is, but that of
/// [`Self::loose`], and every argument must be, but a factor. A sum has P terms plus and N minus, with P ≤ 3 and P + 2N ≤ 7.
///
/// Only [`Self::from_words`] makes a value out of nothing, so a value proves that the processor has
/// this back end's instructions. All `unsafe` calls of those rest on that.
pub trait Field: Copy + Instructions {
    const LANES: usize;
    const SHIFT: u32;
    /// From this many points on, signing by `lanes/chain.rs` makes up for its inversions.
    const CHAIN_POINTS_MIN: usize;
    /// One lane's element by itself.
    type Single: Copy;

    /// Takes integers of at most 2p, with no factor. [`BlstField`] takes those from p up only as factors.
    ///
    /// # Safety
    ///
    /// [`Instructions::is_supported`] must hold.
    unsafe fn from_words(words: &Words) -> Self;
    /// The integers of a product, each reduced below p.
    fn to_words(&self) -> Words;
    fn gather<'a>(single: impl Fn(usize) -> &'a Self::Single) -> Self
    where
        Self::Single: 'a;
    fn scatter(&self, put: impl FnMut(usize, Self::Single));

    /// `self · other − Σ minus`.
    fn mul_sub<const N: usize>(&self, other: &Self, minus: [&Self; N]) -> Self;
    /// `self² − Σ minus`.
    fn square_sub<const N: usize>(&self, minus: [&Self; N]) -> Self;
    /// Makes it `self · other`. A back end may do that without the copy.
    #[inline(always)]
    fn mul_assign(&mut self, other: &Self) {
        *self = self.mul_sub(other, []);
    }
    /// Makes it `self / 8 + a · b`.
    fn eighth_add_mul(&mut self, a: &Self, b: &Self);
    /// Multiplies some lanes by β and some by β², given the `powers` 1, β and β². No lane is in both.
    #[inline(always)]
    fn turn(&self, [once, twice]: [Lanes; 2], powers: [&Self; 3]) -> Self {
        self.mul_sub(&powers[0].select(once, powers[1]).select(twice, powers[2]), [])
    }
    /// `Σ plus − Σ minus`, which may be larger by that bound for each term.
    fn loose<const P: usize, const N: usize>(plus: [&Self; P], minus: [&Self; N]) -> Self;
    /// `Σ plus − Σ minus`.
    fn tight<const P: usize, const N: usize>(plus: [&Self; P], minus: [&Self; N]) -> Self;

    /// The lanes that are equal modulo p.
    fn equal(&self, other: &Self) -> Lanes;
    /// `other` in the given lanes, and `self` in the rest. Both are read whole.
    fn select(&self, lanes: Lanes, other: &Self) -> Self;
}

/// `len` bits of `words`, from `start` up.
#[inline(always)]
#[cfg(target_arch = "x86_64")]
pub const fn bits(words: &[u64; 6], start: usize, len: usize) -> u64 {
    let (word, shift) = (start / 64, start % 64);
    let next = if word < 5 { words[word + 1] } else { 0 };
    ((words[word] as u128 | (next as u128) << 64) >> shift) as u64 & ((1 << len) - 1)
}

/// The number of at most 384 bits that has these limbs.
#[inline(always)]
#[cfg(target_arch = "x86_64")]
pub fn pack<const N: usize>(limbs: [u64; N], bits: usize) -> blst_fp {
    let mut words = [0; 7];
    for (index, limb) in limbs.into_iter().enumerate() {
        let shifted = u128::from(limb) << (bits * index % 64);
        words[bits * index / 64] |= shifted as u64;
        words[bits * index / 64 + 1] |= (shifted >> 64) as u64;
    }
    blst_fp { l: std::array::from_fn(|i| words[i]) }
}
