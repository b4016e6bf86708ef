//! Between our field elements and blst's, which are six 64-bit words times 2³⁸⁴.

use std::{arch::x86_64::*, mem};

use super::{
    IfmaField,
    field::Fp,
    limbs::{Constant, SHIFT},
};
use crate::bls::field::{Field, Words};

impl Fp {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn load(elements: Words) -> Self {
        // SAFETY: this function has the instructions.
        let IfmaField(foreign) = unsafe { IfmaField::from_words(&elements) };
        foreign.mul(&Self::splat(&const { Constant::power_of_two(2 * SHIFT - 384) }))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn store(&self) -> Words {
        IfmaField(self.mul(&Self::splat(&const { Constant::power_of_two(384) }))).to_words()
    }
}

/// One word in each lane.
#[inline]
pub fn vector(words: [u64; 8]) -> __m512i {
    // SAFETY: both are 64 bytes, and any bytes are a value of either.
    unsafe { mem::transmute(words) }
}
