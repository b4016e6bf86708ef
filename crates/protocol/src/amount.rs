//! Money. It has no `+`: every sum says what happens when it does not fit.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::DENOMINATIONS;

/// A number of the backing asset's smallest units.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Amount(pub u64);

/// The value of one note: a power of two from 2^0 to 2^39.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Denomination(u8);

/// A sum or difference that is no [`Amount`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the amount is out of range")]
pub struct Overflow;

/// Adds up amounts.
pub trait TrySum: Iterator<Item = Amount> + Sized {
    /// The total, if it fits.
    fn try_sum(mut self) -> Result<Amount, Overflow> {
        self.try_fold(Amount::ZERO, Amount::try_add)
    }
}

impl<I: Iterator<Item = Amount>> TrySum for I {}

impl Amount {
    /// No money.
    pub const ZERO: Self = Self(0);

    /// The sum, if it fits.
    pub fn try_add(self, other: Self) -> Result<Self, Overflow> {
        self.0.checked_add(other.0).map(Self).ok_or(Overflow)
    }

    /// The difference, if it is not negative.
    pub fn try_sub(self, other: Self) -> Result<Self, Overflow> {
        self.0.checked_sub(other.0).map(Self).ok_or(Overflow)
    }

    /// The fewest notes that make this amount, smallest first.
    pub fn denominations(self) -> impl Iterator<Item = Denomination> {
        let largest = Denomination::LARGEST;
        let below = Denomination::all().filter(move |d| *d < largest && self.0 >> d.0 & 1 == 1);
        below.chain((0..self.0 >> largest.0).map(move |_| largest))
    }
}

impl Denomination {
    /// 2^39.
    pub const LARGEST: Self = Self(DENOMINATIONS as u8 - 1);

    /// 2^`exponent`, if notes come in that size.
    pub fn new(exponent: u8) -> Option<Self> {
        (exponent <= Self::LARGEST.0).then_some(Self(exponent))
    }

    /// Every denomination, smallest first.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator {
        (0..=Self::LARGEST.0).map(Self)
    }

    /// Which power of two this is.
    pub fn exponent(self) -> u8 {
        self.0
    }

    /// What a note of this denomination is worth.
    pub fn amount(self) -> Amount {
        Amount(1 << self.0)
    }
}

impl BorshDeserialize for Denomination {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(u8::deserialize_reader(reader)?).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }
}
