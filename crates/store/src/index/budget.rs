//! How the index spends its memory.

use super::View;
use super::filter::{Filter, planes_of};
use super::run::Run;
use super::table::PAGE_ENTRIES;
use crate::Runtime;
use crate::limits::{FILTER_LAYERS_MAX, INDEX_SHARDS, MEMORY_RUN_ENTRIES_MAX};

/// All the bytes that the index and the segments' outlines may hold.
#[derive(Clone, Copy)]
pub(super) struct Budget(pub u64);

/// What a run takes of memory.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    table_bytes: u64,
    plane_bytes: u64,
    layers_max: usize,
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

    /// How many layers each run of `view` may have in memory, shard by shard.
    pub fn allot<E: Runtime>(self, view: &View<E>) -> Vec<Vec<usize>> {
        let cost = |run: &Run<E>| Cost { layers_max: run.layers_made(), ..Cost::of(run) };
        let costs = Vec::from_iter(view.shards.iter().flatten().map(cost));
        let mut layers = allot(&costs, self.runs_bytes(view)).into_iter();
        view.shards.iter().map(|runs| layers.by_ref().take(runs.len()).collect()).collect()
    }

    /// The same for runs that share a shard's even part of the memory, some still to be made.
    pub fn allot_in_shard<E: Runtime>(self, view: &View<E>, costs: &[Cost]) -> Vec<usize> {
        allot(costs, self.runs_bytes(view) / INDEX_SHARDS as u64)
    }

    /// Of a run that is still to be made.
    pub fn cost(self, entries: u64) -> Cost {
        Cost::new(entries, entries >= self.file_entries_min())
    }

    fn runs_bytes<E: Runtime>(self, view: &View<E>) -> u64 {
        (self.0 - self.working_bytes()).saturating_sub(view.outline_bytes())
    }
}

impl Cost {
    pub fn of<E: Runtime>(run: &Run<E>) -> Self {
        Self::new(run.entries(), run.source.is_on_disk())
    }

    /// It goes by the count alone, so a run costs the same once it has been made.
    fn new(entries: u64, is_on_disk: bool) -> Self {
        let table_bytes = 8 * if is_on_disk { entries / PAGE_ENTRIES as u64 + 1 } else { entries };
        Self {
            table_bytes,
            plane_bytes: Filter::plane_bytes(entries),
            layers_max: FILTER_LAYERS_MAX,
        }
    }
}

/// How many layers to make for a run that has been allotted so many. Memory that is too little to
/// give each shard another layer goes to some of them, so its file has one to spare.
pub(super) fn with_spare(layers: usize) -> usize {
    FILTER_LAYERS_MAX.min(layers + 1)
}

/// How many layers each run may have, so that the fewest absent keys pass.
///
/// Every run of a shard is asked for each of its keys, and a small run's layers are cheap, so it gets
/// more of them (Dayan, Athanassoulis and Idreos, "Monkey", 2017).
fn allot(costs: &[Cost], bytes: u64) -> Vec<usize> {
    let mut left = bytes.saturating_sub(costs.iter().map(|cost| cost.table_bytes).sum());
    let prices = |(run, cost): (usize, &Cost)| {
        let plane_bytes = cost.plane_bytes;
        // Its bytes, over the share of absent keys that it stops.
        let price = move |layer| plane_bytes << planes_of(layer).start.max(1);
        (0..cost.layers_max).map(move |layer| (price(layer), run, layer))
    };
    let mut offers = Vec::from_iter(costs.iter().enumerate().flat_map(prices));
    offers.sort_unstable();
    let mut layers = vec![0; costs.len()];
    for (_, run, layer) in offers {
        let bytes = costs[run].plane_bytes * planes_of(layer).len() as u64;
        if let Some(rest) = left.checked_sub(bytes).filter(|_| layers[run] == layer) {
            (left, layers[run]) = (rest, layers[run] + 1);
        }
    }
    layers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_half_the_size_gets_one_layer_more_and_all_stay_within_the_bytes() {
        let costs = [800, 400, 100].map(|plane_bytes| Cost {
            table_bytes: 10,
            plane_bytes,
            layers_max: FILTER_LAYERS_MAX,
        });
        assert_eq!(allot(&costs, 30 + 5 * 800 + 6 * 400 + 8 * 100), [2, 3, 5]);
        assert_eq!(allot(&costs, u64::MAX), [FILTER_LAYERS_MAX; 3]);
        assert_eq!(allot(&costs, 0), [0; 3]);
        for bytes in (30..25_000).step_by(7) {
            let taken = costs
                .iter()
                .zip(allot(&costs, bytes))
                .map(|(cost, it)| cost.plane_bytes * planes_of(it).start as u64);
            assert!(30 + taken.sum::<u64>() <= bytes);
        }
    }
}
