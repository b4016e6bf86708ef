//! How the index spends its memory.

use super::filter::Filter;
use super::run::Run;
use super::table::PAGE_ENTRIES;
use crate::limits::{FILTER_PLANES_MAX, INDEX_SHARDS, MEMORY_RUN_ENTRIES_MAX};
use crate::outline::Outline;
use crate::{Runtime, SegmentRef};

/// All the bytes that the index and the segments' outlines may hold.
#[derive(Clone, Copy)]
pub(super) struct Budget(pub u64);

/// What a run takes of memory.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    table_bytes: u64,
    plane_bytes: u64,
}

impl Budget {
    /// What is kept free for a merge, whose filter stands beside those that it will replace.
    pub fn working_bytes(self) -> u64 {
        self.0 / INDEX_SHARDS as u64
    }

    /// A run of so many entries goes to a file. The smaller ones take a 32nd of the budget at most.
    pub fn file_entries_min(self) -> u64 {
        (self.0 / (32 * 20 * INDEX_SHARDS as u64)).clamp(1, MEMORY_RUN_ENTRIES_MAX)
    }

    /// What the runs of one shard may take.
    pub fn shard_bytes(self, segments: impl Iterator<Item = SegmentRef>) -> u64 {
        let outlines: u64 = segments.map(|segment| Outline::memory_bytes(segment.len)).sum();
        (self.0 - self.working_bytes()).saturating_sub(outlines) / INDEX_SHARDS as u64
    }

    /// Of a run that is still to be made.
    pub fn cost(self, entries: u64) -> Cost {
        Cost::new(entries, entries >= self.file_entries_min())
    }
}

impl Cost {
    pub fn of<E: Runtime>(run: &Run<E>) -> Self {
        Self::new(run.entries(), run.source.is_on_disk())
    }

    /// It goes by the count alone, so a run costs the same once it has been made.
    fn new(entries: u64, is_on_disk: bool) -> Self {
        let table_bytes = 8 * if is_on_disk { entries / PAGE_ENTRIES as u64 + 1 } else { entries };
        Self { table_bytes, plane_bytes: Filter::plane_bytes(entries) }
    }
}

/// How many planes each of a shard's runs may have, so that the fewest absent keys pass.
///
/// Every run is asked for every key, and a small run's planes are cheap, so it gets more of them
/// (Dayan, Athanassoulis and Idreos, "Monkey", 2017).
pub(super) fn allot(costs: &[Cost], bytes: u64) -> Vec<usize> {
    let mut left = bytes.saturating_sub(costs.iter().map(|cost| cost.table_bytes).sum());
    let mut planes = vec![0; costs.len()];
    loop {
        let can_grow =
            |run: &usize| planes[*run] < FILTER_PLANES_MAX && costs[*run].plane_bytes <= left;
        let price = |run: &usize| costs[*run].plane_bytes << planes[*run];
        let Some(best) = (0..costs.len()).filter(can_grow).min_by_key(price) else { return planes };
        planes[best] += 1;
        left -= costs[best].plane_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_half_the_size_gets_one_plane_more_and_all_stay_within_the_bytes() {
        let costs = [800, 400, 100].map(|plane_bytes| Cost { table_bytes: 10, plane_bytes });
        assert_eq!(allot(&costs, 30 + 5 * 800 + 6 * 400 + 8 * 100), [5, 6, 8]);
        assert_eq!(allot(&costs, u64::MAX), [FILTER_PLANES_MAX; 3]);
        assert_eq!(allot(&costs, 0), [0; 3]);
        for bytes in (30..25_000).step_by(7) {
            let taken = costs
                .iter()
                .zip(allot(&costs, bytes))
                .map(|(cost, it)| cost.plane_bytes * it as u64);
            assert!(30 + taken.sum::<u64>() <= bytes);
        }
    }
}
