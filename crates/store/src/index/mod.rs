//! Tells which segments may hold a key, in a set amount of memory. It may name too many, never too few.
//!
//! Nearly every look-up is of an absent key. So the [entries](entry) are on disk, and memory holds a
//! [filter] of them, with as many bits for a key as the [budget] allows. It is a log-structured merge
//! tree: each seal adds a [run], and [upkeep] merges them. Keys are dealt out to 16 *shards*, each
//! with runs of its own, so that no merge needs more than a 16th again of the memory or the disk.
//!
//! The index is this guardian's alone. What is missing or damaged is [made again](build) from the
//! segments, and until then a look-up asks every segment that the damaged page stood for.

mod budget;
mod build;
mod entry;
mod extend;
mod filter;
mod folder;
mod merge;
mod run;
mod table;
mod upkeep;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use commonware_utils::sync::Mutex;
use rand_core::Rng;
use tokio::sync::Mutex as AsyncMutex;

use crate::files::File;
use crate::limits::{INDEX_SHARDS, LOAD_BYTES_MAX, LOADS_MAX, PROBED_KEYS_MAX};
use crate::segment::descriptor::Descriptor;
use crate::segment::outline::Outline;
use crate::{Error, Files, Key, Runtime, SegmentRef};
use budget::Budget;
use entry::Salt;
use folder::Folder;
use run::{Label, Run};
use table::Source;

/// Its upkeep ends when it is dropped.
pub(crate) struct Index<E: Runtime>(Arc<Shared<E>>);

struct Shared<E: Runtime> {
    files: Files<E>,
    folder: Folder<E>,
    budget: Budget,
    view: Mutex<Arc<View<E>>>,
    /// Held by the one task that does jobs,
    upkeep: AsyncMutex<()>,
    /// and set while another waits for its turn.
    is_awaited: AtomicBool,
    is_closed: AtomicBool,
}

/// The index at one moment. Each shard's runs cover all segments, oldest first.
struct View<E: Runtime> {
    salt: Salt,
    segments: Arc<[Sealed<E>]>,
    shards: Vec<Vec<Run<E>>>,
}

/// A segment in use.
pub(crate) struct Sealed<E: Runtime> {
    pub reference: SegmentRef,
    pub file: Arc<File<E>>,
}

/// Pairs of a place among some keys and a hint for that key, by place and then from old to new.
pub(crate) type Hints<E> = Vec<(usize, Hint<E>)>;

/// A run that may hold a key, as far as memory can tell.
pub(crate) struct Hint<E: Runtime> {
    index: Arc<Shared<E>>,
    segments: Arc<[Sealed<E>]>,
    source: Source<E>,
    entry: u64,
}

impl<E: Runtime> Index<E> {
    /// An index of no segments, which may hold so many bytes of memory.
    pub async fn open(rng: &mut impl Rng, files: Files<E>, bytes: u64) -> Result<Self, Error> {
        let (salt, mut seed) = (Salt::draw(rng), [0; 32]);
        rng.fill_bytes(&mut seed);
        Ok(Self(Arc::new(Shared {
            folder: Folder::list(&files, seed).await?,
            files,
            budget: Budget(bytes),
            view: Mutex::new(Arc::new(View::empty(salt))),
            upkeep: AsyncMutex::default(),
            is_awaited: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        })))
    }

    pub fn segments(&self) -> Arc<[Sealed<E>]> {
        self.0.view().segments.clone()
    }

    pub fn hints(&self, keys: &[Key]) -> Hints<E> {
        let (view, mut hints, mut probes) = (self.0.view(), Vec::new(), Vec::new());
        for (batch, keys) in keys.chunks(PROBED_KEYS_MAX).enumerate() {
            for (at, key) in (batch * PROBED_KEYS_MAX..).zip(keys) {
                let (shard, entry) = view.salt.place(key);
                let runs = view.shards[shard].iter();
                probes.extend(runs.map(|run| (run.filter.probe(entry), (at, run, entry))));
            }
            filter::retain_passing(&mut probes);
            for (_, (at, Run { source, .. }, entry)) in probes.drain(..) {
                if source.find_in_memory(entry).is_none_or(|found| !found.is_empty()) {
                    let (index, segments) = (self.0.clone(), view.segments.clone());
                    hints.push((at, Hint { index, segments, source: source.clone(), entry }));
                }
            }
        }
        hints
    }

    /// What it holds of memory, with the segments' outlines.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes()
    }

    /// Returns once no merge is due, and a start would find all that is to be in files.
    pub async fn settle(&self) -> Result<(), Error> {
        let index = self.0.clone();
        let settle = |_| async move {
            let _turn = index.upkeep.lock().await;
            index.settle().await
        };
        self.0.files.offload(settle).await
    }
}

impl<E: Runtime> Drop for Index<E> {
    fn drop(&mut self) {
        self.0.is_closed.store(true, SeqCst);
    }
}

impl<E: Runtime> Hint<E> {
    /// The segments that may hold the key, oldest first. It reads a page of the index.
    pub async fn segments(self) -> Vec<Arc<File<E>>> {
        if self.source.is_on_disk() {
            self.index.files.count_page_read();
        }
        let numbers = self.source.find(self.entry).await.unwrap_or_else(|| {
            self.index.wake();
            self.source.segments.clone().collect()
        });
        numbers.into_iter().map(|number| self.segments[number as usize].file.clone()).collect()
    }
}

impl<E: Runtime> Shared<E> {
    fn view(&self) -> Arc<View<E>> {
        self.view.lock().clone()
    }

    /// Changes the view, and drops the layers for which there is no longer room.
    fn update(&self, change: impl FnOnce(&mut View<E>)) {
        let mut newest = self.view.lock();
        // What is dropped is freed with this, and not while look-ups wait for the lock.
        let before = newest.clone();
        let view = Arc::make_mut(&mut newest);
        change(view);
        let layers = self.budget.allot(view).into_iter().flatten();
        let runs = view.shards.iter_mut().flatten();
        runs.zip(layers).for_each(|(run, layers)| run.filter.layers.truncate(layers));
        drop(newest);
        drop(before);
    }

    fn memory_bytes(&self) -> u64 {
        let view = self.view();
        view.outline_bytes() + view.shards.iter().flatten().map(Run::memory_bytes).sum::<u64>()
    }

    /// What a sort may use. At a first start that is the whole budget, if it has use for so much.
    fn free_bytes(&self) -> u64 {
        let free = self.budget.0.saturating_sub(self.memory_bytes());
        free.max(self.budget.working_bytes()).min(LOADS_MAX as u64 * LOAD_BYTES_MAX)
    }

    /// A new file, unless a run of so many entries is to stay in memory.
    fn file_for(&self, entries: u64) -> Option<Arc<Descriptor<E>>> {
        (entries >= self.budget.file_entries_min()).then(|| self.folder.new_file())
    }
}

impl<E: Runtime> View<E> {
    fn empty(salt: Salt) -> Self {
        Self { salt, segments: Arc::default(), shards: vec![Vec::new(); INDEX_SHARDS] }
    }

    fn outline_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| Outline::memory_bytes(segment.reference.len)).sum()
    }

    fn label(&self, shard: usize, Range { start, end }: Range<u32>) -> Label {
        let segments = self.segments[start as usize..end as usize].iter();
        let segments = segments.map(|segment| segment.reference.hash).collect();
        Label { salt: self.salt, shard: shard as u8, first_segment: start, segments }
    }
}

impl<E: Runtime> Clone for View<E> {
    fn clone(&self) -> Self {
        Self { salt: self.salt, segments: self.segments.clone(), shards: self.shards.clone() }
    }
}

impl<E: Runtime> Clone for Sealed<E> {
    fn clone(&self) -> Self {
        Self { reference: self.reference, file: self.file.clone() }
    }
}
