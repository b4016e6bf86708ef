//! Field elements whose type says whether they are tight. A formula that could leave the bounds of
//! [`Field`] does not compile, and `tests.rs` tries each back end at the edges of those bounds.

use super::{Field, Lanes, Words};

/// One element in each lane.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Element<F, const TIGHT: bool>(F);

/// Within its back end's bound, and good for anything.
pub type Fe<F> = Element<F, true>;

/// A sum that was not reduced, and is good only as a factor.
pub type Loose<F> = Element<F, false>;

/// `Σ plus − Σ minus`, at the least cost.
#[inline(always)]
pub fn loose<F: Field, const P: usize, const N: usize>(
    plus: [&Fe<F>; P],
    minus: [&Fe<F>; N],
) -> Loose<F> {
    const { assert!(fits(P, N)) };
    Element(F::loose(raw(plus), raw(minus)))
}

/// `Σ plus − Σ minus`.
#[inline(always)]
pub fn tight<F: Field, const P: usize, const N: usize>(
    plus: [&Fe<F>; P],
    minus: [&Fe<F>; N],
) -> Fe<F> {
    const { assert!(fits(P, N)) };
    Element(F::tight(raw(plus), raw(minus)))
}

impl<F: Field, const TIGHT: bool> Element<F, TIGHT> {
    #[inline(always)]
    pub fn mul<const T: bool>(&self, other: &Element<F, T>) -> Fe<F> {
        self.mul_sub(other, [])
    }

    #[inline(always)]
    pub fn square(&self) -> Fe<F> {
        self.square_sub([])
    }

    /// `self · other − Σ minus`.
    #[inline(always)]
    pub fn mul_sub<const T: bool, const N: usize>(
        &self,
        other: &Element<F, T>,
        minus: [&Fe<F>; N],
    ) -> Fe<F> {
        const { assert!(fits(1, N)) };
        Element(self.0.mul_sub(&other.0, raw(minus)))
    }

    /// `self² − Σ minus`.
    #[inline(always)]
    pub fn square_sub<const N: usize>(&self, minus: [&Fe<F>; N]) -> Fe<F> {
        const { assert!(fits(1, N)) };
        Element(self.0.square_sub(raw(minus)))
    }

    /// `other` in the given lanes, and `self` in the rest. The lanes may be secret.
    #[inline(always)]
    pub fn select(&self, lanes: Lanes, other: &Self) -> Self {
        Self(self.0.select(lanes, &other.0))
    }
}

impl<F: Field> Fe<F> {
    /// 2^`SHIFT` times less than each of `words`, which must be below p, if the processor can.
    pub fn detect(words: &Words) -> Option<Self> {
        // SAFETY: it has just been checked.
        F::is_supported().then(|| Self(unsafe { F::from_words(words) }))
    }

    /// `self` times integers below 2³⁸¹, over 2^`SHIFT`: the way in from any other form.
    #[inline(always)]
    pub fn mul_words(&self, words: &Words) -> Self {
        // SAFETY: `self` exists.
        Self(unsafe { F::from_words(words) }.mul_sub(&self.0, []))
    }

    /// The integers of `self · other`, below p: the way out.
    #[inline(always)]
    pub fn mul_to_words(&self, other: &Self) -> Words {
        self.mul(other).0.to_words()
    }

    #[inline(always)]
    pub fn mul_assign<const T: bool>(&mut self, other: &Element<F, T>) {
        self.0.mul_assign(&other.0);
    }

    /// Makes it `self / 8 + a · b`.
    #[inline(always)]
    pub fn eighth_add_mul<const T: bool>(&mut self, a: &Self, b: &Element<F, T>) {
        self.0.eighth_add_mul(&a.0, &b.0);
    }

    /// See [`Field::turn`]. The lanes may be secret.
    #[inline(always)]
    pub fn turn(&self, lanes: [Lanes; 2], powers: [&Self; 3]) -> Self {
        Self(self.0.turn(lanes, raw(powers)))
    }

    #[inline(always)]
    pub fn negative(&self) -> Self {
        // A sum of one term is tight.
        Self(F::loose([], [&self.0]))
    }

    #[inline(always)]
    pub fn equal(&self, other: &Self) -> Lanes {
        self.0.equal(&other.0)
    }

    /// Takes each lane's element from memory.
    #[inline(always)]
    pub fn gather<'a>(single: impl Fn(usize) -> &'a F::Single) -> Self
    where
        F::Single: 'a,
    {
        Self(F::gather(single))
    }

    /// Hands out each lane's element.
    #[inline(always)]
    pub fn scatter(&self, put: impl FnMut(usize, F::Single)) {
        self.0.scatter(put);
    }

    /// See [`Field::with_instructions`].
    #[inline(always)]
    pub fn with_instructions<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.with_instructions(work)
    }
}

const fn fits(plus: usize, minus: usize) -> bool {
    plus + minus > 0 && plus <= 3 && plus + 2 * minus <= 7
}

#[inline(always)]
fn raw<F, const N: usize>(terms: [&Fe<F>; N]) -> [&F; N] {
    terms.map(|term| &term.0)
}
