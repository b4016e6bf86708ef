//! Indexes more segments: one that has just been sealed, or all that a manifest adds.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use super::budget::{Cost, with_spare};
use super::build::{self, Sorter, Wanted};
use super::merge::{Output, merge};
use super::run::Run;
use super::table::{Source, Table};
use super::{Index, Sealed, Shared, View};
use crate::limits::{INDEX_SHARDS, LOADS_MAX, SEGMENTS_MAX};
use crate::{Error, Key, Runtime, SegmentRef};

/// The runs for more segments, which no look-up sees yet.
pub(crate) struct Extension<E: Runtime>(View<E>);

impl<E: Runtime> Index<E> {
    /// For one more segment, which has these keys. It uses no disk, so it cannot hold up a seal.
    pub async fn extension_by_keys(
        &self,
        segment: SegmentRef,
        keys: impl Iterator<Item = Key>,
    ) -> Result<Extension<E>, Error> {
        let (index, (mut new, first)) = (&self.0, self.0.with_segments(&[segment]));
        let wanted: Wanted = std::array::from_fn(|_| first..first + 1);
        let mut sorter = Sorter::new(new.salt, wanted, segment.entries);
        sorter.add(first, keys);
        for (shard, (entries, segments)) in sorter.finish().enumerate() {
            let layers = with_spare(index.allot_with(&new, shard, entries.len() as u64).1);
            let label = new.label(shard, segments.clone());
            let output = Output { label, layers, file: None, rest: Duration::ZERO };
            let source = Source { table: Arc::new(Table::Memory(entries)), segments };
            new.shards[shard].push(merge(index.files.context(), &[source], output).await?);
        }
        Ok(Extension(new))
    }

    /// For more segments, of which it reads and verifies those that no file of the index covers.
    pub async fn extension(&self, more: &[SegmentRef]) -> Result<Extension<E>, Error> {
        let (index, (mut new, first)) = (&self.0, self.0.with_segments(more));
        if first == 0 && !more.is_empty() {
            adopt(index, &mut new).await?;
            // The disk may have room for one build only.
            index.folder.sweep(index.files.context()).await?;
        }
        let end = new.segments.len() as u32;
        let covered = |shard: usize| new.shards[shard].last().map(|run| run.source.segments.end);
        let wanted: Wanted = std::array::from_fn(|shard| covered(shard).unwrap_or(first)..end);

        let unread = wanted.iter().map(|it| it.start).min().unwrap_or(first);
        let recall = |segment: Sealed<E>| {
            index.files.offload(move |files| async move {
                Ok((!files.recall(&segment.file).await?).then_some(segment.reference))
            })
        };
        let recalls = new.segments[first as usize..unread as usize].to_vec();
        let recalls = stream::iter(recalls).map(recall).buffer_unordered(LOADS_MAX);
        let mut damaged: Vec<_> = recalls.try_filter_map(futures::future::ok).try_collect().await?;

        let bytes = index.free_bytes();
        let tables = build::tables(index, (new.salt, &new.segments), wanted.clone(), bytes).await;
        if let Err(Error::Damaged(more)) = &tables {
            damaged.extend(more);
        }
        if !damaged.is_empty() {
            drop(tables);
            index.folder.sweep(index.files.context()).await?;
            damaged.sort_unstable();
            return Err(Error::Damaged(damaged));
        }
        let tables = tables?;

        let known = &new;
        let complete = |(shard, (sources, wanted)): (usize, (Vec<Source<E>>, Range<u32>))| {
            let entries = sources.iter().map(|source| source.table.entries()).sum();
            let (layers, last) = index.allot_with(known, shard, entries);
            // Our runs make room first, since the new ones may be as large.
            index.update(|view| {
                let runs = view.shards[shard].iter_mut();
                runs.zip(&layers).for_each(|(run, layers)| run.filter.layers.truncate(*layers));
            });
            let output = Output {
                label: known.label(shard, wanted),
                layers: with_spare(last),
                file: index.file_for(entries),
                rest: Duration::ZERO,
            };
            let (mut runs, index) = (known.shards[shard].clone(), index.clone());
            self.0.files.offload(move |files| async move {
                // Runs are adopted only when we have none, so either these or ours are in `layers`.
                for (run, layers) in runs.iter_mut().zip(layers) {
                    run.load_layers(layers).await;
                }
                if !output.label.segments.is_empty() {
                    let mut run = merge(files.context(), &sources, output).await?;
                    run.filter.layers.truncate(last);
                    runs.push(run);
                }
                drop(sources);
                index.folder.sweep(files.context()).await.map(|()| runs)
            })
        };
        if !more.is_empty() {
            let shards = stream::iter(tables.into_iter().zip(wanted).enumerate()).map(complete);
            new.shards = shards.buffered(build::tasks(bytes)).try_collect().await?;
        }
        Ok(Extension(new))
    }

    /// Shows the new segments to look-ups. No other extension may have been made since this one.
    pub fn extend(&self, Extension(new): Extension<E>) {
        if new.segments.is_empty() {
            return;
        }
        self.0.update(|view| {
            (view.salt, view.segments) = (new.salt, new.segments);
            view.shards.iter_mut().zip(new.shards).for_each(|(runs, more)| runs.extend(more));
        });
        self.0.folder.found.lock().clear();
        self.0.wake();
    }
}

impl<E: Runtime> Shared<E> {
    /// A view with no runs, whose segments are ours and then `more`, and the number of the first of those.
    fn with_segments(&self, more: &[SegmentRef]) -> (View<E>, u32) {
        let view = self.view();
        let sealed = |it: &SegmentRef| Sealed { reference: *it, file: self.files.file(it.hash) };
        let segments = view.segments.iter().cloned().chain(more.iter().map(sealed));
        let new = View { segments: segments.collect(), ..View::empty(view.salt) };
        assert!(new.segments.len() <= SEGMENTS_MAX, "the charter seals segments far too often");
        (new, view.segments.len() as u32)
    }

    /// How many layers our runs of a shard and those of `new` may have, and a last run of so many entries.
    fn allot_with(&self, new: &View<E>, shard: usize, entries: u64) -> (Vec<usize>, usize) {
        let ours = self.view();
        let costs = ours.shards[shard].iter().chain(&new.shards[shard]).map(Cost::of);
        let costs = Vec::from_iter(costs.chain([self.budget.cost(entries)]));
        let mut layers = self.budget.allot_in_shard(new, &costs);
        let last = layers.pop().expect("it has one for each cost");
        (layers, last)
    }
}

/// Takes the runs that an earlier start has left, as far as they are of the view's segments.
///
/// A run may reach further than the manifest, and a merge that was cut short leaves runs that overlap.
/// The other files are let go.
async fn adopt<E: Runtime>(index: &Shared<E>, view: &mut View<E>) -> Result<(), Error> {
    let files = index.folder.found.lock().clone();
    let open = |file| index.files.offload(|_| async { Ok(Run::open(file).await) });
    let opened = stream::iter(files).map(open).buffered(LOADS_MAX);
    let mut found: Vec<_> = opened.try_filter_map(futures::future::ok).try_collect().await?;
    for (label, run) in &mut found {
        let ours = view.segments.iter().skip(label.first_segment as usize);
        let shared = ours.zip(&label.segments).take_while(|(it, hash)| it.reference.hash == **hash);
        run.source.segments.end = label.first_segment + shared.count() as u32;
    }
    let longest = found.iter().max_by_key(|(_, run)| run.source.segments.len());
    view.salt = longest.map_or(view.salt, |(label, _)| label.salt);
    for shard in 0..INDEX_SHARDS {
        let mut next = 0;
        while let Some(run) = (found.iter())
            .filter(|(label, _)| label.salt == view.salt && usize::from(label.shard) == shard)
            .map(|(_, run)| run)
            .filter(|run| run.source.segments.contains(&next))
            .max_by_key(|run| (run.source.segments.end, run.layer_hashes.len()))
        {
            let mut run = run.clone();
            (run.source.segments.start, next) = (next, run.source.segments.end);
            view.shards[shard].push(run);
        }
    }
    let file = |run: &Run<E>| match &*run.source.table {
        Table::Disk(pages) => Some(pages.file.clone()),
        Table::Memory(_) => None,
    };
    *index.folder.found.lock() = view.shards.iter().flatten().filter_map(file).collect();
    Ok(())
}
