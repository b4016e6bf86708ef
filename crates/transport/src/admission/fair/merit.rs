//! Which sources have brought the latest useful work.

use std::collections::BTreeMap;

use crate::{admission::source::Source, limits::MERITS_MAX};

/// Counts deeds by source. The counts age with further deeds and not with time, so a quiet night
/// costs a gateway nothing.
#[derive(Default)]
pub(super) struct Merits {
    counts: BTreeMap<Source, u64>,
    total: u64,
}

impl Merits {
    pub fn add(&mut self, source: Source) {
        if self.total == MERITS_MAX {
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

    /// How many sources `source` counts as, in a `crowd` of so many.
    ///
    /// Merit adds up to one more crowd, so it takes at most half from those who have none, and
    /// spreading it over many addresses gains nothing.
    pub fn weight(&self, source: Source, crowd: u64) -> u64 {
        1 + self.counts.get(&source).map_or(0, |count| crowd * count / self.total)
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
    fn weight_goes_by_the_part_of_all_deeds() {
        let mut merits = Merits::default();
        [0, 0, 0, 1].into_iter().for_each(|number| merits.add(source(number)));
        assert_eq!([0, 1, 2].map(|number| merits.weight(source(number), 100)), [76, 26, 1]);
    }

    #[test]
    fn old_deeds_give_way_to_new_ones_and_take_bounded_memory() {
        let mut merits = Merits::default();
        (0..MERITS_MAX).for_each(|_| merits.add(source(0)));
        (1..=2 * MERITS_MAX).for_each(|number| merits.add(source(number)));
        assert!(merits.weight(source(0), 100) < 25);
        assert!(merits.counts.len() as u64 <= MERITS_MAX);
    }
}
