//! Which sources have brought the latest useful work.

use std::collections::BTreeMap;

use crate::{admission::source::Source, limits::WEIGHTS_MAX};

/// Counts deeds by source. The counts age with further deeds and not with time, so a quiet night
/// costs a gateway nothing.
#[derive(Default)]
pub(super) struct Weights {
    counts: BTreeMap<Source, u64>,
    total: u64,
}

impl Weights {
    pub fn add(&mut self, source: Source) {
        if self.total == WEIGHTS_MAX {
            self.counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
            self.total = self.counts.values().sum();
        }
        *self.counts.entry(source).or_default() += 1;
        self.total += 1;
    }

    pub fn remove(&mut self, source: Source) {
        let Some(count) = self.counts.get_mut(&source) else { return };
        (*count, self.total) = (*count - 1, self.total - 1);
        if *count == 0 {
            self.counts.remove(&source);
        }
    }

    /// Spreading deeds over many addresses gains nothing, since their weights add up to the same.
    pub fn of(&self, source: Source) -> u64 {
        self.counts.get(&source).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use super::*;

    fn source(number: u64) -> Source {
        IpAddr::from(Ipv4Addr::from_bits(number as u32)).into()
    }

    #[test]
    fn old_deeds_give_way_to_new_ones_and_take_bounded_memory() {
        let mut weights = Weights::default();
        (0..WEIGHTS_MAX).for_each(|_| weights.add(source(0)));
        (1..=2 * WEIGHTS_MAX).for_each(|number| weights.add(source(number)));
        assert!(weights.of(source(0)) < weights.total / 4);
        assert!(weights.counts.len() as u64 <= WEIGHTS_MAX);
    }
}
