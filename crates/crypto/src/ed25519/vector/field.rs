//! Several integers modulo p = 2²⁵⁵ − 19 at once. Nothing here is secret.

use crate::instructions::Instructions;

/// One bit for each lane.
pub type Lanes = u8;

/// A point as it travels, or a scalar, in little-endian words.
pub type Words = [u64; 4];

/// A back end. A value is *carried* unless it is a sum or a difference, and only carried ones can be added.
///
/// Only [`Self::new`] makes a value out of nothing, so a value proves that the processor has the
/// back end's instructions. All `unsafe` calls of those rest on that.
pub trait Field: Copy + Instructions {
    const LANES: usize;
    /// The library is faster for fewer signatures, since its doublings use all lanes.
    const ITEMS_MIN: usize;
    /// One lane of four values.
    type Single: Copy;

    /// Takes the lower 255 bits of each lane, whether or not those are below p.
    ///
    /// # Safety
    ///
    /// [`Instructions::is_supported`] must hold.
    unsafe fn new(lanes: &[Words; 8]) -> Self;

    fn mul(&self, other: &Self) -> Self;
    fn square(&self) -> Self;
    fn add(&self, other: &Self) -> Self;
    fn sub(&self, other: &Self) -> Self;
    fn negate(&self, lanes: Lanes) -> Self;
    /// `other` in the given lanes, and `self` in the rest.
    fn select(&self, lanes: Lanes, other: &Self) -> Self;
    /// One lane's element in all of them.
    fn broadcast(&self, lane: usize) -> Self;
    /// The lanes that are zero modulo p.
    fn zeros(&self) -> Lanes;
    /// The lanes that are odd as integers below p.
    fn odds(&self) -> Lanes;
    fn gather<'a>(single: impl Fn(usize) -> &'a Self::Single) -> [Self; 4]
    where
        Self::Single: 'a;
    fn scatter(four: &[Self; 4], put: impl FnMut(usize, Self::Single));
}

/// A sum of `TERMS` carried values. A formula that could overflow does not compile.
#[derive(Clone, Copy)]
pub struct Element<F, const TERMS: u8>(pub F);

pub type Fe<F> = Element<F, 1>;

impl<F: Field, const TERMS: u8> Element<F, TERMS> {
    #[inline(always)]
    pub fn mul<const T: u8>(&self, other: &Element<F, T>) -> Fe<F> {
        Element(self.0.mul(&other.0))
    }

    #[inline(always)]
    pub fn square(&self) -> Fe<F> {
        Element(self.0.square())
    }

    #[inline(always)]
    pub fn negate(&self, lanes: Lanes) -> Self {
        Self(self.0.negate(lanes))
    }

    #[inline(always)]
    pub fn select(&self, lanes: Lanes, other: &Self) -> Self {
        Self(self.0.select(lanes, &other.0))
    }

    #[inline(always)]
    pub fn broadcast(&self, lane: usize) -> Self {
        Self(self.0.broadcast(lane))
    }

    #[inline(always)]
    pub fn zeros(&self) -> Lanes {
        self.0.zeros()
    }
}

impl<F: Field> Fe<F> {
    #[inline(always)]
    pub fn add(&self, other: &Self) -> Element<F, 2> {
        Element(self.0.add(&other.0))
    }

    #[inline(always)]
    pub fn sub(&self, other: &Self) -> Element<F, 2> {
        Element(self.0.sub(&other.0))
    }
}

/// `count` bits of a little-endian integer, from `start` up. There are zeros beyond its end.
#[inline]
pub fn bits(words: &Words, start: u32, count: u32) -> u64 {
    let word = |n: u32| u128::from(words.get(n as usize).copied().unwrap_or(0));
    ((word(start / 64) | word(start / 64 + 1) << 64) >> (start % 64)) as u64 & ((1 << count) - 1)
}
