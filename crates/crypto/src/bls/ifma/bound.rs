//! In tests, every field element carries bounds on its value, in multiples of p. Elsewhere this
//! compiles to nothing.
//!
//! The bounds follow from the formulas and not from the data. So a test that passes through a
//! formula once shows that it cannot overflow or go negative on any input.

/// This many products may share a reduction.
#[cfg(test)]
const PRODUCTS_MAX: i64 = 12;

/// Factors up to this keep the sum of those products below 2⁴⁰⁷·p, as the reduction needs:
/// 12·(2¹¹·p)² < 2²⁶·p². It leaves half of p of that, and adds little more than p.
#[cfg(test)]
const FACTOR_MAX: i64 = 1 << 11;

/// A sum's weight bounds its limbs, in multiples of 2⁵². Up to this, they stay within 2⁶².
#[cfg(test)]
const WEIGHT_MAX: i64 = 1 << 10;

#[derive(Clone, Copy)]
pub struct Bound {
    #[cfg(test)]
    low: i64,
    #[cfg(test)]
    high: i64,
    #[cfg(test)]
    weight: i64,
}

#[cfg(test)]
impl Bound {
    pub fn at_most(high: i64) -> Self {
        Self { low: 0, high, weight: 1 }
    }

    /// A column takes less than 32·2⁵² from each product, and as much from the reduction.
    pub fn reduced(products: i64) -> Self {
        assert!(products <= PRODUCTS_MAX, "too many products share this reduction");
        Self { low: 0, high: 2, weight: 32 * (products + 1) }
    }

    pub fn exactly(multiple: i64) -> Self {
        Self { low: multiple, high: multiple, weight: multiple }
    }

    pub fn add(self, coefficient: i64, term: Self) -> Self {
        Self {
            low: self.low + coefficient.min(0) * term.high,
            high: self.high + coefficient.max(0) * term.high,
            weight: self.weight + coefficient.abs() * term.weight,
        }
    }

    pub fn carry(self) -> Self {
        assert!(self.low >= 0, "this sum needs {} more times p", -self.low);
        assert!(self.high <= FACTOR_MAX && self.weight <= WEIGHT_MAX, "this sum is too large");
        Self::at_most(self.high)
    }

    pub fn either(self, other: Self) -> Self {
        Self::at_most(self.high.max(other.high))
    }
}

#[cfg(not(test))]
impl Bound {
    pub fn at_most(_: i64) -> Self {
        Self {}
    }

    pub fn reduced(_: i64) -> Self {
        Self {}
    }

    pub fn exactly(_: i64) -> Self {
        Self {}
    }

    pub fn add(self, _: i64, _: Self) -> Self {
        self
    }

    pub fn carry(self) -> Self {
        self
    }

    pub fn either(self, _: Self) -> Self {
        self
    }
}
