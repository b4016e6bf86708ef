//! A set of guardians.

use harbormint_protocol::GuardianId;

/// Some of at most 32 guardians.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Set(u32);

impl Set {
    /// Every guardian, however many there are.
    pub const ALL: Self = Self(u32::MAX);

    /// Returns whether `guardian` is new.
    pub fn insert(&mut self, guardian: GuardianId) -> bool {
        let is_new = !self.contains(guardian);
        self.0 |= 1 << guardian.0;
        is_new
    }

    pub fn remove(&mut self, guardian: GuardianId) {
        self.0 &= !(1 << guardian.0);
    }

    /// Takes any number, also one that no guardian has.
    pub fn contains(self, guardian: GuardianId) -> bool {
        self.0.checked_shr(guardian.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    /// Those that are also among `better`, or all if none is.
    pub fn narrowed(self, better: Self) -> Self {
        Some(self.among(better)).filter(|both| !both.is_empty()).unwrap_or(self)
    }

    /// A bit for each.
    pub fn bits(self) -> u32 {
        self.0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = GuardianId> {
        let end = (u32::BITS - self.0.leading_zeros()) as u8;
        (0..end).map(GuardianId).filter(move |guardian| self.contains(*guardian))
    }
}

impl FromIterator<GuardianId> for Set {
    fn from_iter<I: IntoIterator<Item = GuardianId>>(guardians: I) -> Self {
        Self(guardians.into_iter().fold(0, |bits, guardian| bits | 1 << guardian.0))
    }
}
