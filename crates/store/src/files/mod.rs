//! The folder of segment files, shared by the store, the scrub and the transfer.
//!
//! Only whoever created a file ever writes to it. Repair removes the file and creates another,
//! so finished files may be hard-linked between folders.
//!
//! A file that was once whole is copied to the quarantine before it is replaced. One that never was
//! is only an unfinished write or fetch, so no peer can fill the quarantine by cutting fetches short.

mod blobs;
mod damage;
mod outlines;
mod retention;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use commonware_utils::sync::Mutex;
use harbormint_disk::{Partition, Quarantine};
use tokio::sync::{Mutex as AsyncMutex, watch};

use crate::descriptor::{Descriptor, OpenFiles};
use crate::frozen::Frozen;
use crate::outline;
use crate::remnant::Remnant;
use crate::segment::Segment;
use crate::{Error, Hash, Key, Manifest, Runtime, SegmentRef};

/// The storage partition that holds the files. On a real disk it is a folder of this name, in
/// which each file is named by its hash in hex.
pub const PARTITION: &str = Partition::SEGMENTS.name;

/// The folder of segment files. Open it once, and clone it.
pub struct Files<E: Runtime>(Arc<Folder<E>>);

struct Folder<E: Runtime> {
    context: E,
    partition: Partition<'static>,
    quarantine: Quarantine,
    open_files: Arc<OpenFiles<E>>,
    files: Mutex<BTreeMap<Hash, Arc<File<E>>>>,
    /// Files written here that the caller of [`Files::retain`] may not know yet, oldest first.
    unclaimed: Mutex<Vec<Hash>>,
    /// Files that were here at the start, and that nobody has named or written since.
    strays: Mutex<BTreeSet<Hash>>,
    /// Files whose outlines have been saved.
    outlined: Mutex<BTreeSet<Hash>>,
    page_reads: AtomicU64,
    damaged: watch::Sender<Vec<SegmentRef>>,
    /// The first read of a file in use that the system refused.
    failure: watch::Sender<Option<Error>>,
}

/// One name in the folder. Holding it keeps [`Files::retain`] from removing the file.
pub(crate) struct File<E: Runtime> {
    hash: Hash,
    /// Held while the file is checked, written or removed, and never while waiting for a peer.
    disk: Arc<AsyncMutex<Disk<E>>>,
    /// Set once the file has matched its hash. Later damage leaves its other pages usable.
    segment: Mutex<Option<Arc<Segment<E>>>>,
    /// Set while it does not match its hash, if the hashes of its chunks are known.
    remnant: Mutex<Option<Arc<Remnant<E>>>>,
    /// Whether what lies under this name is known to have been complete once.
    was_whole: AtomicBool,
    /// Held by the one fetch that is getting the file.
    pub fetching: Arc<AsyncMutex<()>>,
}

enum Disk<E: Runtime> {
    Absent,
    Unopened,
    Opened(Arc<Descriptor<E>>),
}

impl<E: Runtime> Files<E> {
    /// Lists the folder, and reads no file yet. All background work of the store runs under
    /// `context`, and stops with it.
    pub async fn open(context: E) -> Result<Self, Error> {
        Self::open_with(context, Quarantine::default()).await
    }

    /// Like [`Files::open`], with the quarantine of a real data folder.
    pub async fn open_with(context: E, quarantine: Quarantine) -> Result<Self, Error> {
        Self::list(context, Partition::SEGMENTS, quarantine).await
    }

    /// Like [`Files::open`], for several guardians that share one simulated disk.
    pub async fn open_in(context: E, name: &'static str) -> Result<Self, Error> {
        Self::list(context, Partition { name, ..Partition::SEGMENTS }, Quarantine::default()).await
    }

    async fn list(
        context: E,
        partition: Partition<'static>,
        quarantine: Quarantine,
    ) -> Result<Self, Error> {
        let names = partition.names(&context).await?;
        let hashes: BTreeSet<_> = names.into_iter().flat_map(Hash::try_from).collect();
        let files = hashes.iter().map(|&hash| (hash, File::new(hash, Disk::Unopened))).collect();
        let outlined = outline::PARTITION.names(&context).await?;
        Ok(Self(Arc::new(Folder {
            outlined: Mutex::new(outlined.into_iter().flat_map(Hash::try_from).collect()),
            page_reads: AtomicU64::new(0),
            open_files: OpenFiles::new(context.child("open"), partition, quarantine.clone()),
            context,
            partition,
            quarantine,
            files: Mutex::new(files),
            unclaimed: Mutex::default(),
            strays: Mutex::new(hashes),
            damaged: watch::Sender::default(),
            failure: watch::Sender::default(),
        })))
    }

    /// Makes a durable segment of the entries that `entries` returns, in any order. All the work,
    /// that call too, runs on a thread of its own, so await several at once to use several cores.
    pub async fn build<V: AsRef<[u8]>>(
        &self,
        entries: impl FnOnce() -> Vec<(Key, V)> + Send + 'static,
    ) -> Result<SegmentRef, Error> {
        self.offload(|files| async move {
            let log = Frozen::of(entries().iter().map(|(key, value)| (*key, value.as_ref())));
            files.write(&log).await
        })
        .await
    }

    /// Whether the file of this name has matched its hash, and no damage was found since.
    pub fn holds(&self, hash: &Hash) -> bool {
        let file = self.0.files.lock().get(hash).cloned();
        file.is_some_and(|file| self.is_sound(&file))
    }

    /// Reads the manifest's tail, and tells whether it is sound. So is none at all.
    pub async fn has_tail(&self, manifest: &Manifest) -> Result<bool, Error> {
        let Some(tail) = manifest.tail else { return Ok(true) };
        self.recheck(&self.file(tail.hash)).await
    }

    /// How many pages look-ups have read, of segments and of the index. The page cache may have had them.
    pub fn page_reads(&self) -> u64 {
        self.0.page_reads.load(Ordering::Relaxed)
    }

    pub(crate) fn count_page_read(&self) {
        self.0.page_reads.fetch_add(1, Ordering::Relaxed);
    }

    /// For the files of another partition on the same disk.
    pub(crate) fn open_files_in(&self, partition: Partition<'static>) -> Arc<OpenFiles<E>> {
        OpenFiles::new(self.0.context.child("index"), partition, self.0.quarantine.clone())
    }

    pub(crate) fn context(&self) -> &E {
        &self.0.context
    }

    /// Runs `work` off the async threads. It starts at once, and finishes even if the returned
    /// future is dropped, so no change to the folder is left half done.
    pub(crate) fn offload<T, F, W>(
        &self,
        work: W,
    ) -> impl Future<Output = Result<T, Error>> + use<E, T, F, W>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
        W: FnOnce(Self) -> F,
    {
        let work = work(self.clone());
        let task = self.0.context.child("worker").shared(true).spawn(|_| work);
        async move { task.await? }
    }

    /// The file of this name, whether or not it exists yet.
    pub(crate) fn file(&self, hash: Hash) -> Arc<File<E>> {
        self.0.files.lock().entry(hash).or_insert_with(|| File::new(hash, Disk::Absent)).clone()
    }

    /// Every file that has matched its hash.
    pub(crate) fn segments(&self) -> Vec<Arc<Segment<E>>> {
        self.0.files.lock().values().filter_map(|file| file.segment()).collect()
    }

    /// Whether the file has matched its hash, and no damage was found since.
    pub(crate) fn is_sound(&self, file: &File<E>) -> bool {
        file.segment().is_some_and(|segment| !self.0.damaged.borrow().contains(&segment.reference))
    }

    /// A file to donate. One that nobody has read since the start, such as an older tail, is
    /// checked now, but only once: a peer must not be able to keep us hashing.
    pub(crate) async fn offer(&self, hash: &Hash) -> Option<Arc<File<E>>> {
        let file = self.0.files.lock().get(hash)?.clone();
        if file.disk.try_lock().is_ok_and(|disk| matches!(*disk, Disk::Unopened)) {
            self.recheck(&file).await.ok()?;
        }
        Some(file)
    }

    /// [`Self::check`], off the async threads.
    pub(crate) async fn recheck(&self, file: &Arc<File<E>>) -> Result<bool, Error> {
        let file = file.clone();
        self.offload(|files| async move { files.check(&file, |_| ()).await }).await
    }
}

impl<E: Runtime> Clone for Files<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime> Disk<E> {
    async fn retire(&self) {
        if let Self::Opened(descriptor) = self {
            descriptor.retire().await;
        }
    }
}

impl<E: Runtime> File<E> {
    /// The hashes of its chunks, if they are known.
    pub fn chunk_hashes(&self) -> Option<Vec<Hash>> {
        let of_segment = self.segment().map(|segment| segment.chunk_hashes.clone());
        of_segment.or_else(|| Some(self.remnant()?.chunk_hashes.clone()))
    }

    pub fn remnant(&self) -> Option<Arc<Remnant<E>>> {
        self.remnant.lock().clone()
    }

    pub fn segment(&self) -> Option<Arc<Segment<E>>> {
        self.segment.lock().clone()
    }

    fn new(hash: Hash, disk: Disk<E>) -> Arc<Self> {
        Arc::new(Self {
            hash,
            disk: Arc::new(AsyncMutex::new(disk)),
            segment: Mutex::new(None),
            remnant: Mutex::new(None),
            was_whole: AtomicBool::new(false),
            fetching: Arc::default(),
        })
    }
}
