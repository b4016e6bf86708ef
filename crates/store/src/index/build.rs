//! Reads segments into sorted tables, from which one merge for each shard makes a run.
//!
//! It is an external sort: what does not fit in memory is spilled to a file for each shard.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};

use super::entry::Salt;
use super::table::{Source, Table, Writer};
use super::{Sealed, Shared};
use crate::limits::{INDEX_SHARDS, LOAD_BYTES_MIN, LOADS_MAX};
use crate::{Error, Key, Runtime, SegmentRef, page};

/// For each shard, the segments that are to be read for it.
pub(super) type Wanted = [Range<u32>; INDEX_SHARDS];

/// Entries, as they are dealt out to their shards.
pub(super) struct Sorter {
    salt: Salt,
    wanted: Wanted,
    shards: Vec<Vec<u64>>,
}

impl Sorter {
    /// For about so many keys.
    pub fn new(salt: Salt, wanted: Wanted, keys: u64) -> Self {
        let each = (keys + keys / 32) as usize / INDEX_SHARDS;
        let room =
            |wanted: &Range<u32>| Vec::with_capacity(if wanted.is_empty() { 0 } else { each });
        Self { salt, shards: wanted.iter().map(room).collect(), wanted }
    }

    pub fn add(&mut self, segment: u32, keys: impl Iterator<Item = Key>) {
        keys.for_each(|key| {
            let (shard, entry) = self.salt.place(&key);
            if self.wanted[shard].contains(&segment) {
                self.shards[shard].push(entry | u64::from(segment));
            }
        });
    }

    /// Each shard's entries, sorted, and the segments wanted for it.
    pub fn finish(self) -> impl Iterator<Item = (Vec<u64>, Range<u32>)> {
        self.shards.into_iter().zip(self.wanted).map(|(mut entries, segments)| {
            entries.sort_unstable();
            (entries, segments)
        })
    }
}

/// How many tasks may work at once in so much memory.
pub(super) fn tasks(bytes: u64) -> usize {
    ((bytes / LOAD_BYTES_MIN) as usize).clamp(1, LOADS_MAX)
}

/// Verifies the wanted segments, and returns the tables of each shard. It takes about `bytes` of
/// memory. If segments are damaged, the error lists them all.
pub(super) async fn tables<E: Runtime>(
    index: &Shared<E>,
    (salt, segments): (Salt, &[Sealed<E>]),
    wanted: Wanted,
    bytes: u64,
) -> Result<Vec<Vec<Source<E>>>, Error> {
    let is_wanted = |(number, _): &(u32, _)| wanted.iter().any(|it| it.contains(number));
    let numbered: Vec<_> = (0..).zip(segments.iter().cloned()).filter(is_wanted).collect();
    let shards = wanted.iter().filter(|it| !it.is_empty()).count() as u64;
    let bytes_of =
        |segment: &Sealed<E>| 8 * segment.reference.entries * shards / INDEX_SHARDS as u64;
    let total_bytes: u64 = numbered.iter().map(|(_, segment)| bytes_of(segment)).sum();

    // The other half of the memory is for reading and writing.
    let tasks = tasks(bytes);
    let group_bytes = (bytes / 2).min(total_bytes) / tasks as u64;
    let (mut groups, mut held): (Vec<Vec<_>>, _) = (Vec::new(), 0);
    for (number, segment) in numbered {
        held += bytes_of(&segment);
        if groups.is_empty() || held > group_bytes {
            groups.push(Vec::new());
            held = bytes_of(&segment);
        }
        groups.last_mut().expect("one has been pushed").push((number, segment));
    }
    let mut spills = Vec::new();
    for wanted in &wanted {
        let must_spill = total_bytes > bytes / 2 && groups.len() > 1 && !wanted.is_empty();
        let spill = must_spill.then(|| Writer::create(index.folder.new_file()));
        spills.push(futures::future::OptionFuture::from(spill).await.transpose()?);
    }

    let spills = Arc::new(spills);
    let load = |group: Vec<(u32, Sealed<E>)>| {
        let (spills, wanted) = (spills.clone(), wanted.clone());
        index.files.offload(move |files| async move {
            let keys = group.iter().map(|(_, segment)| segment.reference.entries).sum();
            let (mut sorter, mut damaged) = (Sorter::new(salt, wanted, keys), Vec::new());
            for (number, Sealed { reference, file }) in group {
                let visit = |page: &[u8]| sorter.add(number, page::entries(page).map(|it| it.0));
                damaged.extend((!files.check(&file, visit).await?).then_some(reference));
            }
            let mut sources = Vec::new();
            for ((entries, segments), spill) in sorter.finish().zip(&*spills) {
                let table = match spill {
                    Some(spill) => Table::Disk(spill.append(&entries).await?),
                    None => Table::Memory(entries),
                };
                sources.push(Source { table: Arc::new(table), segments });
            }
            Ok((sources, damaged))
        })
    };
    let mut loads = stream::iter(groups).map(load).buffer_unordered(tasks);
    let (mut tables, mut damaged) = (vec![Vec::new(); INDEX_SHARDS], Vec::<SegmentRef>::new());
    while let Some((sources, more)) = loads.try_next().await? {
        tables.iter_mut().zip(sources).for_each(|(tables, source)| tables.push(source));
        damaged.extend(more);
    }
    if damaged.is_empty() { Ok(tables) } else { Err(Error::Damaged(damaged)) }
}
