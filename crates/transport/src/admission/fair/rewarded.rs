//! Which pieces of useful work have been rewarded.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::limits::REWARDS_REMEMBERED;

/// The numbers of the latest pieces of work, so that one which is shown again earns nothing again.
pub struct Rewarded(Box<[AtomicU64]>);

impl Rewarded {
    /// Notes that piece `number` is rewarded now, and says whether it had not been. Numbers begin at 1.
    pub fn is_first(&self, number: u64) -> bool {
        self.0[number as usize % REWARDS_REMEMBERED].fetch_max(number, Relaxed) < number
    }
}

impl Default for Rewarded {
    fn default() -> Self {
        Self((0..REWARDS_REMEMBERED).map(|_| AtomicU64::new(0)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_rewarded_once_even_after_its_place_is_taken() {
        let (rewarded, later) = (Rewarded::default(), 7 + REWARDS_REMEMBERED as u64);
        let firsts = [8, 7, 7, later, 7, later].map(|it| rewarded.is_first(it));
        assert_eq!(firsts, [true, true, false, true, false, false]);
    }
}
