//! Square roots, which are nine tenths of a hash that has no hint.

use super::{Curve, fast};
use crate::bls::field::{Fe, Field, P};

impl<F: Field> Curve<F> {
    /// A square root of each element, or else of its negative: the power (p + 1)/4.
    ///
    /// Each squaring waits for the one before, so two chains take little longer than one.
    pub(super) fn roots(&self, elements: &[Fe<F>; 2]) -> [Fe<F>; 2] {
        const WINDOW: usize = 5;
        // The lowest word of p is not all ones, so adding one carries nothing.
        let bit = |n: usize| (P[(n + 2) / 64] + u64::from(n + 2 < 64)) >> ((n + 2) % 64) & 1;
        fast!(self, {
            let squares = [elements[0].square(), elements[1].square()];
            let mut odd_powers = [*elements; 1 << (WINDOW - 1)];
            for i in 1..odd_powers.len() {
                let [a, b] = &odd_powers[i - 1];
                odd_powers[i] = [a.mul(&squares[0]), b.mul(&squares[1])];
            }

            let ([mut a, mut b], mut left) = (*elements, 378);
            while left > 0 {
                // The longest window that starts and ends with a one, or else a single zero.
                let longest = (1..=WINDOW.min(left)).rev().find(|len| bit(left - len) == 1);
                let len = if bit(left - 1) == 1 { longest.unwrap_or(1) } else { 1 };
                let mut window = 0;
                for _ in 0..len {
                    left -= 1;
                    window = 2 * window + bit(left) as usize;
                    a = a.square();
                    b = b.square();
                }
                if window > 0 {
                    a = a.mul(&odd_powers[window / 2][0]);
                    b = b.mul(&odd_powers[window / 2][1]);
                }
            }
            [a, b]
        })
    }
}
