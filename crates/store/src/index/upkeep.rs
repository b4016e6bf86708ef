//! The index's work in the background: merging runs, and making damaged ones again.
//!
//! A new run replaces the old ones once it is durable, and only then are their files deleted. So a
//! power cut costs the job that was under way. Look-ups and seals never wait for any of it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::budget::{Budget, Cost, with_spare};
use super::build;
use super::merge::{Output, merge};
use super::run::Run;
use super::{Shared, View};
use crate::limits::{MERGE_REST, OLDEST_RUN_RATIO, UPKEEP_RETRY};
use crate::{Error, Runtime};

/// What is to be done to some runs of a shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// Memory has room for more of the layers in its file.
    LoadLayers,
    /// One run alone is merged to move it to a file, or to give it more layers.
    Merge,
    /// It is damaged, so its segments are read again.
    Rebuild,
}

impl<E: Runtime> Shared<E> {
    /// Sees to it that all jobs that are due get done.
    pub fn wake(self: &Arc<Self>) {
        let is_idle = self.folder.is_empty() && self.next_job().is_none();
        if is_idle || self.is_awaited.swap(true, SeqCst) {
            return;
        }
        let index = self.clone();
        drop(self.files.offload(|files| async move {
            let turn = index.upkeep.lock().await;
            index.is_awaited.store(false, SeqCst);
            while let Err(error) = index.settle().await {
                tracing::warn!(%error, "cannot tidy the index just now: look-ups may be slower");
                files.context().sleep(UPKEEP_RETRY).await;
            }
            drop(turn);
            Ok(())
        }));
    }

    /// Does jobs until none is due. The caller holds `upkeep`.
    pub async fn settle(&self) -> Result<(), Error> {
        while !self.is_closed.load(SeqCst) {
            self.folder.sweep(self.files.context()).await?;
            let Some((job, shard, runs)) = self.next_job() else {
                return self.save_outlines().await;
            };
            let new = match self.work(job, shard, runs.clone()).await {
                Ok(new) => new,
                // The job has found damage, which is the next job.
                Err(_) if job == Job::Merge && self.is_damaged(shard, runs.clone()) => continue,
                Err(error) => return Err(error),
            };
            // Others only add runs at the end, so these are still in their places.
            self.update(|view| drop(view.shards[shard].splice(runs, [new])));
        }
        Ok(())
    }

    /// The smallest first, so that runs do not pile up in memory behind 16 long merges.
    fn next_job(&self) -> Option<(Job, usize, Range<usize>)> {
        let view = self.view();
        let jobs =
            self.budget.allot(&view).into_iter().enumerate().filter_map(|(shard, layers)| {
                due(&view, shard, self.budget, &layers).map(|(job, runs)| (job, shard, runs))
            });
        jobs.min_by_key(|(job, shard, runs)| {
            (*job, view.shards[*shard][runs.clone()].iter().map(Run::entries).sum::<u64>())
        })
    }

    async fn work(&self, job: Job, shard: usize, runs: Range<usize>) -> Result<Run<E>, Error> {
        let view = self.view();
        let old = &view.shards[shard][runs.clone()];
        if job == Job::LoadLayers {
            let mut run = old[0].clone();
            run.load_layers(self.budget.allot(&view)[shard][runs.start]).await;
            return Ok(run);
        }
        let entries = old.iter().map(Run::entries).sum();
        let mut costs = Vec::from_iter(view.shards[shard].iter().map(Cost::of));
        costs.splice(runs.clone(), [self.budget.cost(entries)]);
        let covered = old[0].source.segments.start..old[old.len() - 1].source.segments.end;
        let output = Output {
            label: view.label(shard, covered.clone()),
            layers: with_spare(self.budget.allot_in_shard(&view, &costs)[runs.start]),
            file: self.file_for(entries),
            rest: MERGE_REST,
        };
        let mut sources = Vec::from_iter(old.iter().map(|run| run.source.clone()));
        // Layers that are dropped meanwhile must not stay in memory for our sake.
        let (salt, segments) = (view.salt, view.segments.clone());
        drop(view);
        if job == Job::Rebuild {
            let wanted = std::array::from_fn(|it| if it == shard { covered.clone() } else { 0..0 });
            let tables = build::tables(self, (salt, &segments), wanted, self.free_bytes());
            sources = tables.await?.swap_remove(shard);
        }
        merge(self.files.context(), &sources, output).await
    }

    fn is_damaged(&self, shard: usize, runs: Range<usize>) -> bool {
        self.view().shards[shard][runs].iter().any(|run| run.source.table.is_damaged())
    }

    /// A start reads no segment that the index's files cover, so it needs their outlines.
    async fn save_outlines(&self) -> Result<(), Error> {
        let (segments, covered) = {
            let View { segments, shards, .. } = &*self.view();
            let in_files = shards.iter().flatten().filter(|run| run.source.is_on_disk());
            (segments.clone(), in_files.map(|run| run.source.segments.end).max().unwrap_or(0))
        };
        for segment in &segments[..covered as usize] {
            self.files.save_outline(&segment.file).await?;
        }
        Ok(())
    }
}

/// The job that is due in a shard whose runs may have so many layers.
///
/// A run is merged with all later ones once they are as large as it. So an entry is written once for
/// each doubling. The oldest is merged sooner, since a filter does best if one run has most keys.
fn due<E: Runtime>(
    view: &View<E>,
    shard: usize,
    budget: Budget,
    layers: &[usize],
) -> Option<(Job, Range<usize>)> {
    let runs = &view.shards[shard];
    let first = |job, is_due: &dyn Fn(usize, &Run<E>) -> bool| {
        let at = runs.iter().enumerate().position(|(at, run)| is_due(at, run))?;
        Some((job, at..at + 1))
    };
    let is_outgrown = |at: usize, run: &Run<E>| {
        let later: u64 = runs[at + 1..].iter().map(Run::entries).sum();
        at + 1 < runs.len() && later * if at == 0 { OLDEST_RUN_RATIO } else { 1 } >= run.entries()
    };
    let possible = budget.allot_in_shard(view, &Vec::from_iter(runs.iter().map(Cost::of)));
    let is_outdated = |at: usize, run: &Run<E>| {
        let is_large = run.entries() >= budget.file_entries_min();
        is_large && (!run.source.is_on_disk() || run.layers_made() < possible[at])
    };
    first(Job::Rebuild, &|_, run| run.source.table.is_damaged())
        .or_else(|| first(Job::Merge, &is_outgrown).map(|(job, at)| (job, at.start..runs.len())))
        .or_else(|| first(Job::LoadLayers, &|at, run| run.filter.layers.len() < layers[at]))
        .or_else(|| first(Job::Merge, &is_outdated))
}
