//! A distribution of waiting times, in which a request without an answer waits for ever.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Times are rounded up, never down.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Waits {
    ended_us: Histogram<u64>,
    open: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    /// Each time, with how many waited that long.
    ended_us: Vec<(u64, u64)>,
    open: u64,
}

impl Waits {
    /// Right to 1%, and small enough to keep for every second.
    pub fn coarse() -> Self {
        Self::with_digits(2)
    }

    pub fn begin(&mut self) {
        self.open += 1;
    }

    /// Ends one wait that has begun.
    pub fn end(&mut self, seconds: f64) {
        self.open -= 1;
        self.add((seconds * 1e6).ceil() as u64, 1);
    }

    /// Forgets one wait that has begun.
    pub fn excuse(&mut self) {
        self.open -= 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.open += other.open;
        other.counts().for_each(|(us, count)| self.add(us, count));
    }

    /// How many waits have begun, and were not excused.
    pub fn count(&self) -> u64 {
        self.ended_us.len() + self.open
    }

    /// The time within which this fraction ended. It may be infinite, and is `None` of no waits.
    pub fn quantile_ms(&self, fraction: f64) -> Option<f64> {
        let all = self.count();
        let mut missing = ((fraction * all as f64).ceil() as u64).max(1);
        let reached = self.counts().find(|(_, count)| {
            missing = missing.saturating_sub(*count);
            missing == 0
        });
        (all > 0).then(|| reached.map_or(f64::INFINITY, |(us, _)| us as f64 / 1000.0))
    }

    fn with_digits(digits: u8) -> Self {
        Self { ended_us: Histogram::new(digits).expect("up to five digits are allowed"), open: 0 }
    }

    fn add(&mut self, us: u64, count: u64) {
        self.ended_us.record_n(us, count).expect("the histogram grows as needed");
    }

    fn counts(&self) -> impl Iterator<Item = (u64, u64)> {
        self.ended_us.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()))
    }
}

impl Default for Waits {
    /// Right to 0.1%.
    fn default() -> Self {
        Self::with_digits(3)
    }
}

impl From<Stored> for Waits {
    fn from(stored: Stored) -> Self {
        let mut waits = Self { open: stored.open, ..Self::default() };
        stored.ended_us.into_iter().for_each(|(us, count)| waits.add(us, count));
        waits
    }
}

impl From<Waits> for Stored {
    fn from(waits: Waits) -> Self {
        Self { ended_us: waits.counts().collect(), open: waits.open }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_requests_are_infinitely_slow_even_after_a_merge() {
        let mut part = Waits::default();
        assert_eq!(part.quantile_ms(0.5), None);
        (0..100).for_each(|_| part.begin());
        (1..100).for_each(|tens| part.end(f64::from(tens) / 100.0));

        let mut whole: Waits = serde_json::from_slice(&serde_json::to_vec(&part).unwrap()).unwrap();
        whole.merge(&part);
        assert!((500.0..501.0).contains(&whole.quantile_ms(0.5).unwrap()));
        assert!((990.0..991.0).contains(&whole.quantile_ms(0.99).unwrap()));
        assert_eq!(whole.quantile_ms(1.0), Some(f64::INFINITY));
        whole.begin();
        assert_eq!(whole.quantile_ms(0.99), Some(f64::INFINITY));
    }
}
