//! The index's work in the background: merging runs, and making damaged ones again.
//!
//! A new run replaces the old ones once it is durable, and only then are their files deleted. So a
//! power cut costs the job that was under way. Look-ups and seals never wait for any of it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::budget::{Budget, Cost, allot};
use super::build;
use super::merge::{Output, merge};
use super::run::Run;
use super::{Shared, View};
use crate::limits::{MERGE_REST, OLDEST_RUN_RATIO, UPKEEP_RETRY};
use crate::{Error, Runtime};

/// What is to be done to some runs of a shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// Memory has room for more of the planes in its file.
    LoadPlanes,
    /// One run alone is merged to move it to a file, or to give it more planes.
    Merge,
    /// It is damaged, so its segments are read again.
    Rebuild,
}

impl<E: Runtime> Shared<E> {
    /// Sees to it that all jobs that are due get done.
    pub fn wake(self: &Arc<Self>) {
        if self.is_awaited.swap(true, SeqCst) {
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
        let bytes = self.shard_bytes(&view);
        let jobs = view.shards.iter().enumerate().filter_map(|(shard, runs)| {
            due(runs, self.budget, bytes).map(|(job, runs)| (job, shard, runs))
        });
        jobs.min_by_key(|(job, shard, runs)| {
            (*job, view.shards[*shard][runs.clone()].iter().map(Run::entries).sum::<u64>())
        })
    }

    async fn work(&self, job: Job, shard: usize, runs: Range<usize>) -> Result<Run<E>, Error> {
        let view = self.view();
        let (old, bytes) = (&view.shards[shard][runs.clone()], self.shard_bytes(&view));
        let mut costs = Vec::from_iter(view.shards[shard].iter().map(Cost::of));
        if job == Job::LoadPlanes {
            let mut run = old[0].clone();
            run.load_planes(allot(&costs, bytes)[runs.start]).await;
            return Ok(run);
        }
        let entries = old.iter().map(Run::entries).sum();
        costs.splice(runs.clone(), [self.budget.cost(entries)]);
        let covered = old[0].source.segments.start..old[old.len() - 1].source.segments.end;
        let output = Output {
            label: view.label(shard, covered.clone()),
            planes: allot(&costs, bytes)[runs.start],
            file: self.file_for(entries),
            rest: MERGE_REST,
        };
        let mut sources = Vec::from_iter(old.iter().map(|run| run.source.clone()));
        // Planes that are dropped meanwhile must not stay in memory for our sake.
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

/// The job that is due in a shard whose runs may take so many bytes.
///
/// A run is merged with all later ones once they are as large as it. So an entry is written once for
/// each doubling. The oldest is merged sooner, since a filter does best if one run has most keys.
fn due<E: Runtime>(runs: &[Run<E>], budget: Budget, bytes: u64) -> Option<(Job, Range<usize>)> {
    let planes = allot(&Vec::from_iter(runs.iter().map(Cost::of)), bytes);
    let first = |job, is_due: &dyn Fn(&Run<E>, usize) -> bool| {
        let at = runs.iter().zip(&planes).position(|(run, planes)| is_due(run, *planes))?;
        Some((job, at..at + 1))
    };
    let is_outgrown = |at: &usize| {
        let later: u64 = runs[at + 1..].iter().map(Run::entries).sum();
        later * if *at == 0 { OLDEST_RUN_RATIO } else { 1 } >= runs[*at].entries()
    };
    let planes_made = |run: &Run<E>| run.plane_hashes.len().max(run.filter.planes.len());
    first(Job::Rebuild, &|run, _| run.source.table.is_damaged())
        .or_else(|| {
            Some((Job::Merge, (0..runs.len().checked_sub(1)?).find(is_outgrown)?..runs.len()))
        })
        .or_else(|| {
            first(Job::LoadPlanes, &|run, planes| {
                run.filter.planes.len() < planes.min(planes_made(run))
            })
        })
        .or_else(|| {
            first(Job::Merge, &|run, planes| {
                let is_large = run.entries() >= budget.file_entries_min();
                is_large && (!run.source.is_on_disk() || planes_made(run) + 2 <= planes)
            })
        })
}
