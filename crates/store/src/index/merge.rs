//! Makes one run of several tables, a slice of hashes at a time, in little memory.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Blob, ReadOptions};

use super::entry::segment_of;
use super::filter::Builder;
use super::run::{Label, Run};
use super::table::{PAGE_ENTRIES, Source, Table, WRITE_ENTRIES, Writer};
use crate::limits::{MERGE_READ_PAGES, MERGE_READ_PAGES_MIN};
use crate::segment::descriptor::Descriptor;
use crate::{Error, Runtime};

/// What a merge is to make.
pub(super) struct Output<E: Runtime> {
    pub label: Label,
    pub layers: usize,
    /// Without one, the run stays in memory.
    pub file: Option<Arc<Descriptor<E>>>,
    /// After each write, which leaves the disk to the journals.
    pub rest: Duration,
}

struct Cursor<'a, E: Runtime> {
    source: &'a Source<E>,
    next_page: usize,
    buffer: Vec<u64>,
    /// How much has been taken of the buffer, or of a table in memory.
    taken: usize,
}

pub(super) async fn merge<E: Runtime>(
    clock: &E,
    sources: &[Source<E>],
    Output { label, layers, file, rest }: Output<E>,
) -> Result<Run<E>, Error> {
    let most: u64 = sources.iter().map(|source| source.table.entries()).sum();
    let pages_at_once = (MERGE_READ_PAGES / sources.len().max(1)).max(MERGE_READ_PAGES_MIN);
    let cursor = |source| Cursor { source, next_page: 0, buffer: Vec::new(), taken: 0 };
    let mut cursors: Vec<_> = sources.iter().map(cursor).collect();
    let writer = match file {
        Some(file) => Some(Writer::create(file).await?),
        None => None,
    };

    let mut filter = Builder::new(most, layers);
    let mut unwritten = Vec::with_capacity(if writer.is_some() { 0 } else { most as usize });
    let (mut entries, mut fences) = (0, Vec::new());
    while let Some(is_within) = filter.next_slice() {
        let start = unwritten.len();
        for cursor in &mut cursors {
            cursor.take_while(&is_within, pages_at_once, &mut unwritten).await?;
        }
        // This sort finds the parts that are sorted already, and only merges them.
        unwritten[start..].sort();
        filter.add_slice(&unwritten[start..]);

        let is_last = filter.next_slice().is_none();
        if let Some(writer) =
            writer.as_ref().filter(|_| is_last || unwritten.len() >= WRITE_ENTRIES)
        {
            let count = unwritten.len() - if is_last { 0 } else { unwritten.len() % PAGE_ENTRIES };
            fences.extend(writer.append(&unwritten[..count]).await?.fences);
            unwritten.drain(..count);
            entries += count as u64;
            if !is_last {
                writer.blob.sync().await?;
                clock.sleep(rest).await;
            }
        }
    }

    let Some(writer) = writer else {
        let segments = label.first_segment..label.first_segment + label.segments.len() as u32;
        let source = Source { table: Arc::new(Table::Memory(unwritten)), segments };
        return Ok(Run { source, filter: filter.finish(), layer_hashes: Arc::default() });
    };
    Run::finish(writer, label, (entries, fences), filter.finish()).await
}

impl<E: Runtime> Cursor<'_, E> {
    async fn take_while(
        &mut self,
        is_within: impl Fn(&u64) -> bool,
        pages_at_once: usize,
        taken: &mut Vec<u64>,
    ) -> Result<(), Error> {
        loop {
            let rest = match &*self.source.table {
                Table::Memory(entries) => &entries[self.taken..],
                Table::Disk(_) => &self.buffer[self.taken..],
            };
            let (within, beyond) = rest.split_at(rest.partition_point(&is_within));
            let is_wanted = |entry: &&u64| self.source.segments.contains(&segment_of(**entry));
            taken.extend(within.iter().filter(is_wanted));
            self.taken += within.len();

            let Table::Disk(pages) = &*self.source.table else { return Ok(()) };
            let next = self.next_page..pages.fences.len().min(self.next_page + pages_at_once);
            if !beyond.is_empty() || next.is_empty() {
                return Ok(());
            }
            self.buffer.clear();
            (self.next_page, self.taken) = (next.end, 0);
            pages.read(next, ReadOptions::DONT_CACHE, &mut self.buffer).await?;
        }
    }
}
