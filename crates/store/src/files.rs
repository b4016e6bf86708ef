//! The folder of segment files, shared by the store, the scrub and the transfer.
//!
//! Only whoever created a file ever writes to it. Repair removes the file and creates another,
//! so finished files may be hard-linked between folders.
//!
//! A file that was once whole is copied to the quarantine before it is replaced. One that never was
//! is only an unfinished write or fetch, so no peer can fill the quarantine by cutting fetches short.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use commonware_runtime::{Blob, ReadOptions};
use commonware_utils::sync::Mutex;
use harbormint_disk::{Error as FileError, Partition, Quarantine};
use tokio::sync::{Mutex as AsyncMutex, watch};

use crate::limits::{CHUNK_BYTES, FILE_BYTES_MAX, PAGE_BYTES, SCAN_BYTES};
use crate::segment::{self, Outline, ReadError, Segment};
use crate::{Error, Hash, Key, Manifest, Runtime, SegmentRef, page};

/// The storage partition that holds the files. On a real disk it is a folder of this name, in
/// which each file is named by its hash in hex.
pub const PARTITION: &str = Partition::SEGMENTS.name;

/// The folder of segment files. Open it once, and clone it.
pub struct Files<E: Runtime>(Arc<Folder<E>>);

struct Folder<E: Runtime> {
    context: E,
    partition: Partition<'static>,
    quarantine: Quarantine,
    files: Mutex<BTreeMap<Hash, Arc<File<E::Blob>>>>,
    /// Files written here that the caller of [`Files::retain`] may not know yet, oldest first.
    unclaimed: Mutex<Vec<Hash>>,
    /// Files that were here at the start, and that nobody has named or written since.
    strays: Mutex<BTreeSet<Hash>>,
    damaged: watch::Sender<Vec<SegmentRef>>,
    /// The first read of a file in use that the system refused.
    failure: watch::Sender<Option<Error>>,
}

/// One name in the folder. Holding it keeps [`Files::retain`] from removing the file.
pub(crate) struct File<B> {
    hash: Hash,
    /// Held while the file is checked, written or removed, and never while waiting for a peer.
    disk: Arc<AsyncMutex<Disk<B>>>,
    /// Set once the file has matched its hash. Later damage leaves its other pages usable.
    segment: Mutex<Option<Arc<Segment<B>>>>,
    /// Whether what lies under this name is known to have been complete once.
    was_whole: AtomicBool,
    /// Held by the one fetch that is getting the file.
    pub fetching: Arc<AsyncMutex<()>>,
}

enum Disk<B> {
    Absent,
    Unopened,
    Open { blob: Arc<B>, len: u64 },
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
        Ok(Self(Arc::new(Folder {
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
            let bytes = page::encode(entries().iter().map(|(k, v)| (*k, v.as_ref())).collect());
            files.write(bytes).await
        })
        .await
    }

    /// The files that a look-up, the scrub or a donation found damaged. Each leaves the list when
    /// it has been fetched again, or when [`Files::retain`] is not asked to keep it.
    pub fn damaged(&self) -> watch::Receiver<Vec<SegmentRef>> {
        self.0.damaged.subscribe()
    }

    /// Returns once the system has failed to read a file in use. That may pass, so the file is not
    /// taken for damaged: the caller should stop.
    pub async fn failure(&self) -> Error {
        let mut failures = self.0.failure.subscribe();
        let failure = failures.wait_for(Option::is_some).await.expect("`self` holds the sender");
        failure.clone().expect("it was waited for")
    }

    /// Says that the files of `manifest` have been complete on this disk. From now on, one that
    /// does not match its hash is damaged, and not unfinished.
    pub fn expect_whole(&self, manifest: &Manifest) {
        for SegmentRef { hash, .. } in manifest.files() {
            self.0.strays.lock().remove(&hash);
            self.file(hash).was_whole.store(true, Ordering::Relaxed);
        }
    }

    /// Moves aside the files that were here at the start, and that have been neither
    /// [expected](Self::expect_whole) nor written since. A caller that has lost a manifest must do
    /// this before it calls [`Files::retain`], which would take that manifest's files for old ones.
    pub async fn set_aside_strays(&self) -> Result<(), Error> {
        self.offload(|files| async move {
            let strays = files.0.strays.lock().clone();
            for file in strays.into_iter().map(|hash| files.file(hash)) {
                let mut disk = file.disk.lock().await;
                if files.0.strays.lock().remove(&file.hash) {
                    *file.segment.lock() = None;
                    files.set_aside(&file, &mut disk).await?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Whether the file of this name has matched its hash, and no damage was found since.
    pub fn holds(&self, hash: &Hash) -> bool {
        let file = self.0.files.lock().get(hash).cloned();
        file.is_some_and(|file| self.is_sound(&file))
    }

    /// Removes the files that none of `manifests` names.
    ///
    /// It spares an open store's segments, the files of a running fetch, and whatever snapshots
    /// wrote after the newest file named, so it cannot race with a snapshot on its way to the
    /// caller. To keep the work of a fetch that has ended or was cut short, name its manifest.
    pub async fn retain(&self, manifests: &[Manifest]) -> Result<(), Error> {
        let mut kept: BTreeSet<_> =
            manifests.iter().flat_map(Manifest::files).map(|f| f.hash).collect();
        let mut doomed = Vec::new();
        {
            let (files, mut unclaimed) = (self.0.files.lock(), self.0.unclaimed.lock());
            if let Some(newest) = unclaimed.iter().rposition(|hash| kept.contains(hash)) {
                unclaimed.drain(..=newest);
            }
            kept.extend(unclaimed.iter());
            for file in files.values().filter(|file| !kept.contains(&file.hash)) {
                // Peers drop old tails too. A repair would ask for ever, and hold on to the file.
                self.clear_damage(file);
                if Arc::strong_count(file) == 1
                    && let Ok(disk) = file.disk.clone().try_lock_owned()
                {
                    // The blob stays open in `disk`, so this frees only memory.
                    *file.segment.lock() = None;
                    doomed.push((file.clone(), disk));
                }
            }
        }
        self.offload(|files| async move {
            for (file, mut disk) in doomed {
                files.remove(&file, &mut disk).await?;
                files.clear_damage(&file);
                let mut known = files.0.files.lock();
                // Unless someone has asked for it meanwhile, only the map and this loop hold it.
                if Arc::strong_count(&file) == 2 {
                    known.remove(&file.hash);
                }
            }
            Ok(())
        })
        .await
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
    pub(crate) fn file(&self, hash: Hash) -> Arc<File<E::Blob>> {
        self.0.files.lock().entry(hash).or_insert_with(|| File::new(hash, Disk::Absent)).clone()
    }

    /// Every file that has matched its hash.
    pub(crate) fn segments(&self) -> Vec<Arc<Segment<E::Blob>>> {
        self.0.files.lock().values().filter_map(|file| file.segment()).collect()
    }

    /// Whether the file has matched its hash, and no damage was found since.
    pub(crate) fn is_sound(&self, file: &File<E::Blob>) -> bool {
        file.segment().is_some_and(|segment| !self.0.damaged.borrow().contains(&segment.reference))
    }

    /// A file to donate. One that nobody has read since the start, such as an older tail, is
    /// checked now, but only once: a peer must not be able to keep us hashing.
    pub(crate) async fn offer(&self, hash: &Hash) -> Option<Arc<Segment<E::Blob>>> {
        let file = self.0.files.lock().get(hash)?.clone();
        if file.disk.try_lock().is_ok_and(|disk| matches!(*disk, Disk::Unopened)) {
            self.recheck(&file).await.ok()?;
        }
        file.segment()
    }

    /// [`Self::check`], off the async threads.
    pub(crate) async fn recheck(&self, file: &Arc<File<E::Blob>>) -> Result<bool, Error> {
        let file = file.clone();
        self.offload(|files| async move { files.check(&file, |_| ()).await }).await
    }

    /// Replaces a partial or damaged file by a new one with only its good chunks. Returns the new
    /// blob and the numbers of the chunks that it lacks, or `None` if the file is sound by now.
    pub(crate) async fn salvage(
        &self,
        file: &File<E::Blob>,
        len: u64,
        chunk_hashes: &[Hash],
    ) -> Result<Option<(Arc<E::Blob>, Vec<usize>)>, Error> {
        let mut disk = file.disk.lock().await;
        if self.is_sound(file) {
            return Ok(None);
        }
        // A removed blob stays readable while it is open.
        let old = self.open_blob(file, &mut disk).await?;
        let new = self.create(file, &mut disk, len).await?;
        let mut lacking = Vec::new();
        for (number, hash) in chunk_hashes.iter().enumerate() {
            let offset = (number * CHUNK_BYTES) as u64;
            let end = len.min(offset + CHUNK_BYTES as u64);
            if let Some((old, _)) = old.as_ref().filter(|(_, old_len)| *old_len >= end)
                && let chunk =
                    segment::read(old, offset, CHUNK_BYTES, len, ReadOptions::default()).await?
                && segment::chunk_hash(&chunk) == *hash
            {
                segment::write_chunk(&new, number, chunk).await?;
            } else {
                lacking.push(number);
            }
        }
        Ok(Some((new, lacking)))
    }

    /// Reads the whole file and tells whether it matches its hash. `visit` sees each page
    /// *before* that is known.
    pub(crate) async fn check(
        &self,
        file: &File<E::Blob>,
        visit: impl FnMut(&[u8]),
    ) -> Result<bool, Error> {
        self.check_locked(file, &mut *file.disk.lock().await, visit).await
    }

    /// Makes `bytes` a durable file, unless it already is one.
    pub(crate) async fn write(&self, bytes: Vec<u8>) -> Result<SegmentRef, Error> {
        assert!(bytes.len() <= FILE_BYTES_MAX, "the tail must be sealed before it is this long");
        let mut outline = Outline::default();
        outline.extend(&bytes);
        let reference = outline.reference();
        let file = self.spare(reference.hash);

        // A sound copy must stay: a checkpoint may name it, and we may crash while replacing it.
        let mut disk = file.disk.lock().await;
        if !self.check_locked(&file, &mut disk, |_| ()).await? {
            let blob = self.create(&file, &mut disk, reference.len).await?;
            let bytes = Bytes::from(bytes);
            for (number, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
                segment::write_chunk(&blob, number, bytes.slice_ref(chunk)).await?;
            }
            blob.sync().await?;
            self.adopt(&file, Segment::new(blob, outline));
        }
        Ok(reference)
    }

    /// Whether a file that was written before is still sound. If so, it counts as written again.
    pub(crate) fn reuse(&self, hash: Hash) -> bool {
        self.is_sound(&self.spare(hash))
    }

    /// Records why a file in use could not be read, and returns the error that tells of it.
    pub(crate) fn report(&self, reference: SegmentRef, error: ReadError) -> Error {
        let ReadError::Failed(cause) = error else { return self.report_damage(reference) };
        let error = Error::File(self.0.partition.error(&reference.hash, cause));
        self.0.failure.send_modify(|first| _ = first.get_or_insert(error.clone()));
        error
    }

    fn report_damage(&self, reference: SegmentRef) -> Error {
        let files = self.0.files.lock();
        self.0.damaged.send_if_modified(|damaged| {
            let is_news = files.contains_key(&reference.hash) && !damaged.contains(&reference);
            if is_news {
                tracing::error!(file = ?reference, "a segment file is damaged");
                damaged.push(reference);
            }
            is_news
        });
        Error::Damaged(vec![reference])
    }

    /// Keeps [`Files::retain`] from a file until it is told of this one or a later one.
    fn spare(&self, hash: Hash) -> Arc<File<E::Blob>> {
        let file = self.file(hash);
        self.0.strays.lock().remove(&hash);
        let mut unclaimed = self.0.unclaimed.lock();
        unclaimed.retain(|other| *other != hash);
        unclaimed.push(hash);
        file
    }

    async fn check_locked(
        &self,
        file: &File<E::Blob>,
        disk: &mut Disk<E::Blob>,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<bool, Error> {
        if let Some((blob, len)) = self.open_blob(file, disk).await? {
            let mut outline = Outline::default();
            for offset in (0..len).step_by(SCAN_BYTES) {
                let pages = segment::read(&blob, offset, SCAN_BYTES, len, ReadOptions::default());
                let pages =
                    pages.await.map_err(|cause| self.0.partition.error(&file.hash, cause))?;
                for page in pages.chunks(PAGE_BYTES) {
                    outline.extend(page);
                    visit(page);
                }
            }
            let segment = Segment::new(blob.clone(), outline);
            if segment.reference.hash == file.hash {
                // A fetch may have written it and not synced. Otherwise this costs nothing.
                blob.sync().await?;
                self.adopt(file, segment);
                return Ok(true);
            }
        }
        if let Some(segment) = file.segment() {
            self.report_damage(segment.reference);
        }
        Ok(false)
    }

    /// The blob and its length, unless it is missing or its header is damaged.
    async fn open_blob(
        &self,
        file: &File<E::Blob>,
        disk: &mut Disk<E::Blob>,
    ) -> Result<Option<(Arc<E::Blob>, u64)>, Error> {
        if let Disk::Unopened = disk {
            match self.0.partition.open(&self.0.context, &file.hash).await {
                Ok((blob, len)) => *disk = Disk::Open { blob: Arc::new(blob), len },
                Err(FileError::Damaged { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(match disk {
            Disk::Open { blob, len } => Some((blob.clone(), *len)),
            Disk::Absent | Disk::Unopened => None,
        })
    }

    /// Puts a blank blob in the file's place, to be filled with `len` bytes.
    async fn create(
        &self,
        file: &File<E::Blob>,
        disk: &mut Disk<E::Blob>,
        len: u64,
    ) -> Result<Arc<E::Blob>, Error> {
        if file.was_whole.load(Ordering::Relaxed) {
            self.set_aside(file, disk).await?;
        }
        self.remove(file, disk).await?;
        // A failed open may still leave a file behind.
        *disk = Disk::Unopened;
        let blob = Arc::new(self.0.partition.open(&self.0.context, &file.hash).await?.0);
        // If a fetch is cut short, the next must find blank chunks, and not reads that fail.
        blob.resize(len).await?;
        *disk = Disk::Open { blob: blob.clone(), len };
        Ok(blob)
    }

    async fn set_aside(&self, file: &File<E::Blob>, disk: &mut Disk<E::Blob>) -> Result<(), Error> {
        let Folder { context, partition, quarantine, .. } = &*self.0;
        match disk {
            Disk::Absent => {}
            Disk::Unopened => quarantine.take(context, *partition, &file.hash).await?,
            Disk::Open { blob, len } => {
                quarantine.keep_copy(context, *partition, &file.hash, (&**blob, *len)).await?;
            }
        }
        self.remove(file, disk).await
    }

    async fn remove(&self, file: &File<E::Blob>, disk: &mut Disk<E::Blob>) -> Result<(), Error> {
        if !matches!(disk, Disk::Absent) {
            self.0.partition.remove(&self.0.context, &file.hash).await?;
            *disk = Disk::Absent;
        }
        self.0.strays.lock().remove(&file.hash);
        file.was_whole.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn adopt(&self, file: &File<E::Blob>, segment: Segment<E::Blob>) {
        *file.segment.lock() = Some(Arc::new(segment));
        file.was_whole.store(true, Ordering::Relaxed);
        self.clear_damage(file);
    }

    fn clear_damage(&self, file: &File<E::Blob>) {
        self.0.damaged.send_if_modified(|damaged| {
            damaged.extract_if(.., |reference| reference.hash == file.hash).count() > 0
        });
    }
}

impl<E: Runtime> Clone for Files<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<B> File<B> {
    pub fn segment(&self) -> Option<Arc<Segment<B>>> {
        self.segment.lock().clone()
    }

    fn new(hash: Hash, disk: Disk<B>) -> Arc<Self> {
        Arc::new(Self {
            hash,
            disk: Arc::new(AsyncMutex::new(disk)),
            segment: Mutex::new(None),
            was_whole: AtomicBool::new(false),
            fetching: Arc::default(),
        })
    }
}
