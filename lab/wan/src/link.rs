//! One direction of a host's link: a rate, and a queue that drops what it has no room for.

use std::time::{Duration, Instant};

/// The queue holds what the link carries in this time.
const QUEUE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Link {
    seconds_per_byte: f64,
    /// When the queue will be empty.
    idle_at: Option<Instant>,
    /// All that it has taken.
    pub bytes: u64,
}

impl Link {
    pub fn new(mbit_s: Option<f64>) -> Self {
        Self { seconds_per_byte: mbit_s.map_or(0.0, |it| 8e-6 / it), idle_at: None, bytes: 0 }
    }

    /// When a packet that comes `now` will have crossed, or `None` if the queue is full.
    pub fn cross(&mut self, bytes: usize, now: Instant) -> Option<Instant> {
        let is_capped = self.seconds_per_byte > 0.0;
        let turn = self.idle_at.filter(|_| is_capped).map_or(now, |idle_at| idle_at.max(now));
        if turn > now + QUEUE {
            return None;
        }
        self.bytes += bytes as u64;
        self.idle_at = Some(turn + Duration::from_secs_f64(bytes as f64 * self.seconds_per_byte));
        self.idle_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_burst_leaves_at_the_rate_and_its_tail_is_dropped() {
        let (mut link, start) = (Link::new(Some(12.0)), Instant::now());
        let crossed: Vec<_> = (0..100).map_while(|_| link.cross(1500, start)).collect();
        assert_eq!(crossed, Vec::from_iter((1..=51).map(|ms| start + ms * MS)));
        assert_eq!(link.bytes, 51 * 1500);
        assert_eq!(link.cross(1500, start + MS), Some(start + 52 * MS));
        assert_eq!(link.cross(1500, start + 1000 * MS), Some(start + 1001 * MS));
    }

    #[test]
    fn a_link_without_a_rate_holds_up_nothing_even_if_its_callers_clocks_differ() {
        let (mut link, start) = (Link::new(None), Instant::now());
        for now in [start + 1000 * MS, start] {
            assert_eq!(link.cross(1500, now), Some(now));
        }
    }
}
