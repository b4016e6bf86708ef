//! Work that waits for a thread, and leaves in batches.
//!
//! A batch of pairings pays for its keys once, so few large batches beat many small ones. Work that
//! comes after a pause starts at once all the same, and the busier we are the longer a batch may grow.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use crate::limits::{
    BATCH_GAP_GROWTH_MAX, BATCH_GAP_PER_OUTPUT, BATCH_OUTPUTS_MAX, BATCH_OUTPUTS_MIN, since,
};

pub struct Backlog<T> {
    waiting: VecDeque<Waiting<T>>,
    items_max: usize,
    outputs: usize,
    running: usize,
    workers: usize,
    /// The least between two batches that are not full.
    gap: Duration,
    last_outputs: usize,
    last_start: SystemTime,
}

struct Waiting<T> {
    item: T,
    outputs: usize,
    since: SystemTime,
}

impl<T> Backlog<T> {
    pub fn new(items_max: usize, workers: usize, gap: Duration) -> Self {
        Self {
            waiting: VecDeque::new(),
            items_max,
            outputs: 0,
            running: 0,
            workers,
            gap,
            last_outputs: 0,
            last_start: SystemTime::UNIX_EPOCH,
        }
    }

    /// Whoever adds work must ask this first.
    pub fn is_full(&self) -> bool {
        self.waiting.len() >= self.items_max
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.running == 0
    }

    /// How long the oldest item has waited.
    pub fn delay(&self, now: SystemTime) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |oldest| since(oldest.since, now))
    }

    /// Adds an item that costs about as much as signing for `outputs`.
    pub fn push(&mut self, item: T, outputs: usize, now: SystemTime) {
        let outputs = outputs.max(1);
        self.outputs += outputs;
        self.waiting.push_back(Waiting { item, outputs, since: now });
    }

    /// When the next batch is due, unless more work or a free worker comes first.
    pub fn due(&self) -> Option<SystemTime> {
        let oldest = self.waiting.front().filter(|_| self.running < self.workers)?;
        // What the last batch left behind does not wait a whole gap again.
        let growth = (BATCH_GAP_PER_OUTPUT * self.last_outputs as u32).min(BATCH_GAP_GROWTH_MAX);
        Some(self.last_start.min(oldest.since) + self.gap + growth)
    }

    /// The next batch, if it is time for one. It occupies a worker until [`Self::done`].
    pub fn take(&mut self, now: SystemTime) -> Option<Vec<T>> {
        let due = self.due()?;
        if self.outputs < BATCH_OUTPUTS_MIN && now < due {
            return None;
        }
        let fair_part = self.outputs / (self.workers - self.running);
        let leave =
            self.outputs.saturating_sub(fair_part.clamp(BATCH_OUTPUTS_MIN, BATCH_OUTPUTS_MAX));
        self.last_outputs = self.outputs - leave;
        let mut batch = Vec::new();
        while self.outputs > leave {
            let Waiting { item, outputs, .. } = self.waiting.pop_front()?;
            self.outputs -= outputs;
            batch.push(item);
        }
        self.running += 1;
        self.last_start = now;
        Some(batch)
    }

    pub fn done(&mut self) {
        self.running -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::BATCH_GAP;

    #[test]
    fn the_first_item_and_a_full_batch_do_not_wait_and_the_rest_do() {
        let (mut backlog, now) =
            (Backlog::new(9, 9, BATCH_GAP), SystemTime::UNIX_EPOCH + BATCH_GAP);
        backlog.push(0, 1, now);
        assert_eq!(backlog.take(now), Some(vec![0]));
        backlog.done();
        backlog.push(1, 1, now);
        assert_eq!(backlog.take(now), None);
        backlog.push(2, BATCH_OUTPUTS_MIN, now);
        backlog.push(3, 1, now);
        assert_eq!(backlog.take(now), Some(vec![1, 2]));
        assert_eq!(backlog.take(now), None);
        assert_eq!(backlog.take(now + BATCH_GAP), None, "a large batch is followed by a long gap");
        assert_eq!(backlog.take(now + BATCH_GAP + BATCH_GAP_GROWTH_MAX), Some(vec![3]));
    }
}
