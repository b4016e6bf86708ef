//! How many notes there are of each denomination, which is all that most decisions need.

use std::{
    array, iter,
    ops::{Index, IndexMut},
};

use harbormint_protocol::{Amount, Denomination, Note, Overflow, limits::DENOMINATIONS};

/// A count for each denomination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tally([u64; DENOMINATIONS]);

impl Tally {
    pub const EMPTY: Self = Self([0; _]);

    pub fn of(notes: &[Note]) -> Self {
        notes.iter().map(|note| note.denomination).collect()
    }

    pub fn count(&self) -> usize {
        self.0.iter().sum::<u64>() as usize
    }

    pub fn worth(&self) -> Result<Amount, Overflow> {
        self.worth_up_to(Denomination::LARGEST).try_into().map(Amount).or(Err(Overflow))
    }

    pub fn worth_up_to(&self, largest: Denomination) -> u128 {
        let small = Denomination::all().filter(|d| *d <= largest);
        small.map(|d| u128::from(self[d]) << d.exponent()).sum()
    }

    /// The largest amount up to which these notes can pay every price exactly.
    pub fn reach(&self) -> Result<Amount, Overflow> {
        let mut reach = Amount::ZERO;
        for d in Denomination::all() {
            if d.amount().0 - 1 <= reach.0 {
                reach =
                    reach.try_add(Amount(self[d].checked_mul(d.amount().0).ok_or(Overflow)?))?;
            }
        }
        Ok(reach)
    }

    /// What it has more of than `other`.
    pub fn beyond(&self, other: &Self) -> Self {
        Self(array::from_fn(|at| self.0[at].saturating_sub(other.0[at])))
    }

    /// What [`select`](crate::plan::change::select) takes for `amount`.
    pub fn select(&self, Amount(mut missing): Amount) -> Self {
        let mut taken = Self::EMPTY;
        for d in Denomination::all().rev() {
            taken[d] = self[d].min(missing >> d.exponent());
            missing -= taken[d] << d.exponent();
        }
        taken
    }

    /// One for each note, smallest first.
    pub fn denominations(self) -> impl DoubleEndedIterator<Item = Denomination> {
        Denomination::all().flat_map(move |d| iter::repeat_n(d, self[d] as usize))
    }
}

impl Index<Denomination> for Tally {
    type Output = u64;

    fn index(&self, denomination: Denomination) -> &u64 {
        &self.0[usize::from(denomination.exponent())]
    }
}

impl IndexMut<Denomination> for Tally {
    fn index_mut(&mut self, denomination: Denomination) -> &mut u64 {
        &mut self.0[usize::from(denomination.exponent())]
    }
}

impl Extend<Denomination> for Tally {
    fn extend<I: IntoIterator<Item = Denomination>>(&mut self, denominations: I) {
        denominations.into_iter().for_each(|d| self[d] += 1);
    }
}

impl FromIterator<Denomination> for Tally {
    fn from_iter<I: IntoIterator<Item = Denomination>>(denominations: I) -> Self {
        let mut tally = Self::EMPTY;
        tally.extend(denominations);
        tally
    }
}
