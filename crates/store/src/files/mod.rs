//! The folder of segment files, shared by the store, the scrub and the transfer.
//!
//! Only whoever created a file ever writes to it. Repair removes the file and creates another,
//! so finished files may be hard-linked between folders.
//!
//! A file that was once whole is copied to the quarantine before it is replaced. One that never was
//! is only an unfinished write or fetch, so no peer can fill the quarantine by cutting fetches short.

mod outlines;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use commonware_runtime::{Blob, ReadOptions, WriteOptions};
use commonware_utils::sync::Mutex;
use harbormint_disk::{Error as FileError, Partition, Quarantine};
use tokio::sync::{Mutex as AsyncMutex, watch};

use crate::chunk::{self, Chunk};
use crate::frozen::Frozen;
use crate::limits::{CHUNK_BYTES, FILE_BYTES_MAX, PAGE_BYTES, SCAN_BYTES};
use crate::remnant::Remnant;
use crate::segment::descriptor::{Descriptor, OpenFiles};
use crate::segment::outline::{self, Outline};
use crate::segment::{self, ReadError, Segment};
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

/// A chunk that a file has no sound copy of.
pub(crate) struct Lacking {
    pub number: usize,
    /// Whether a rotten copy lies in its place.
    pub is_corrupt: bool,
    /// If none does, what is left of it in a file that was whole and is cut short. It is not
    /// written, and so not donated: its zeros would spoil the others' votes and splices.
    pub stump: Option<Bytes>,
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

    /// The files that a look-up, the scrub or a donation found damaged. Each leaves the list when
    /// it has been fetched again, or when [`Files::retain`] is not asked to keep it.
    pub fn damaged(&self) -> watch::Receiver<Vec<SegmentRef>> {
        self.0.damaged.subscribe()
    }

    /// Returns once the system has failed to read a file in use, and other files too. It is not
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

    /// Moves aside a file that no store is using, if it has been complete on this disk.
    pub async fn give_up(&self, hash: Hash) -> Result<(), Error> {
        self.offload(|files| async move {
            let file = files.file(hash);
            let mut disk = file.disk.lock().await;
            if file.was_whole.load(Ordering::Relaxed) {
                *file.segment.lock() = None;
                files.set_aside(&file, &mut disk).await?;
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

    /// Reads the manifest's tail, and tells whether it is sound. So is none at all.
    pub async fn has_tail(&self, manifest: &Manifest) -> Result<bool, Error> {
        let Some(tail) = manifest.tail else { return Ok(true) };
        self.recheck(&self.file(tail.hash)).await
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
                    // This frees only memory.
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

    /// Reports the files in use that are no longer in the folder. One that is still open is then
    /// repaired from its own bytes.
    pub(crate) async fn miss_deleted(&self) {
        let in_use = self.segments();
        let Ok(names) = self.0.partition.names(&self.0.context).await else { return };
        for segment in in_use {
            let hash = segment.reference.hash;
            let now = self.0.files.lock().get(&hash).and_then(|file| file.segment());
            if names.binary_search_by(|name| name[..].cmp(&hash)).is_err()
                && now.is_some_and(|now| Arc::ptr_eq(&now, &segment))
            {
                self.report_damage(segment.reference);
            }
        }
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

    /// Whether the quarantine has a copy of this file.
    pub(crate) async fn is_set_aside(&self, hash: Hash) -> Result<bool, Error> {
        Ok(self.0.quarantine.entries(&self.0.context).await?.iter().any(|it| it.name == hash))
    }

    /// The file's chunk hashes, if a copy in the quarantine has them. A repair that was cut short
    /// may have left them nowhere else.
    pub(crate) async fn hashes_set_aside(
        &self,
        SegmentRef { hash, len, .. }: SegmentRef,
    ) -> Result<Option<Vec<Hash>>, Error> {
        let Folder { context, partition, quarantine, .. } = &*self.0;
        for (copy, end) in quarantine.open_copies(context, *partition, &hash).await? {
            if end > len
                && let Ok(hashes) =
                    segment::read(&copy, len, CHUNK_BYTES, end, ReadOptions::default()).await
                && segment::file_hash(&hashes) == hash
            {
                return Ok(Some(hashes.as_chunks().0.to_vec()));
            }
        }
        Ok(None)
    }

    /// Replaces a partial or damaged file by a new one with what is left of its chunks. Returns the
    /// new blob and the chunks that it lacks, or `None` if the file is sound by now.
    pub(crate) async fn salvage(
        &self,
        file: &File<E>,
        len: u64,
        chunk_hashes: &[Hash],
    ) -> Result<Option<(Arc<E::Blob>, Vec<Lacking>)>, Error> {
        let mut disk = file.disk.lock().await;
        if self.is_sound(file) {
            return Ok(None);
        }
        // A removed blob stays readable while it is open.
        let old = self.open_blob(file, &mut disk).await?;
        // An earlier repair may have been cut short before it had taken over every good chunk.
        let Folder { context, partition, quarantine, .. } = &*self.0;
        let copies = quarantine.open_copies(context, *partition, &file.hash).await?;
        let is_unfinished = old.is_some() && !file.was_whole.load(Ordering::Relaxed);
        let (descriptor, new) = self.create(file, &mut disk, len, chunk_hashes).await?;
        let old = old.iter().map(|(_, blob, len)| (&**blob, *len));
        let sources: Vec<_> = old.chain(copies.iter().map(|(blob, len)| (blob, *len))).collect();
        let once_whole = &sources[usize::from(is_unfinished)..];
        let mut lacking = Vec::new();
        for (number, hash) in chunk_hashes.iter().enumerate() {
            match Chunk::find(&sources, number, len, hash).await {
                Some(Chunk::Sound(bytes)) => segment::write_chunk(&new, number, bytes).await?,
                Some(Chunk::Corrupt(bytes)) => {
                    segment::write_chunk(&new, number, bytes).await?;
                    lacking.push(Lacking { number, is_corrupt: true, stump: None });
                }
                None => {
                    let stump = chunk::stump(once_whole, number, len).await;
                    lacking.push(Lacking { number, is_corrupt: false, stump });
                }
            }
        }
        let chunk_hashes = chunk_hashes.to_vec();
        let remnant = Remnant { descriptor, len, chunk_hashes, is_list_sound: true };
        *file.remnant.lock() = Some(Arc::new(remnant));
        Ok(Some((new, lacking)))
    }

    /// Reads the whole file and tells whether it matches its hash. `visit` sees each page
    /// *before* that is known.
    pub(crate) async fn check(
        &self,
        file: &File<E>,
        visit: impl FnMut(&[u8]),
    ) -> Result<bool, Error> {
        self.check_locked(file, &mut *file.disk.lock().await, visit).await
    }

    /// Makes a durable file of the entries, unless there already is one.
    ///
    /// Its name is its hash. So it is laid out twice, which spares holding all of it in memory.
    pub(crate) async fn write(&self, entries: &Frozen) -> Result<SegmentRef, Error> {
        let (sorted, mut outline) = (entries.sorted(), Outline::default());
        page::encode(sorted.iter()).for_each(|chunk| outline.extend(&chunk));
        let reference = outline.reference();
        assert!(
            reference.len <= FILE_BYTES_MAX as u64,
            "the tail must be sealed before it is this long"
        );
        let file = self.spare(reference.hash);

        // A sound copy must stay: a checkpoint may name it, and we may crash while replacing it.
        let mut disk = file.disk.lock().await;
        if !self.check_locked(&file, &mut disk, |_| ()).await? {
            let hashes = outline.chunk_hashes();
            let (descriptor, blob) = self.create(&file, &mut disk, reference.len, &hashes).await?;
            for (number, chunk) in page::encode(sorted.iter()).enumerate() {
                segment::write_chunk(&blob, number, chunk.into()).await?;
            }
            blob.sync().await?;
            self.adopt(&file, Segment::new(descriptor, outline));
        }
        Ok(reference)
    }

    /// Whether a file that was written before is still sound. If so, it counts as written again.
    pub(crate) fn reuse(&self, hash: Hash) -> bool {
        self.is_sound(&self.spare(hash))
    }

    /// Records why a file in use could not be read, and returns the error that tells of it.
    pub(crate) fn report(&self, reference: SegmentRef, error: ReadError) -> Error {
        let cause = match error {
            ReadError::Damage => return self.report_damage(reference),
            ReadError::Removed => return Error::Damaged(vec![reference]),
            ReadError::Failed(cause) => cause,
        };
        let error = Error::File(self.0.partition.read_error(&reference.hash, cause));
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
    fn spare(&self, hash: Hash) -> Arc<File<E>> {
        let file = self.file(hash);
        self.0.strays.lock().remove(&hash);
        let mut unclaimed = self.0.unclaimed.lock();
        unclaimed.retain(|other| *other != hash);
        unclaimed.push(hash);
        file
    }

    async fn check_locked(
        &self,
        file: &File<E>,
        disk: &mut Disk<E>,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<bool, Error> {
        if let Some((descriptor, blob, stored_len)) = self.open_blob(file, disk).await? {
            let len = segment::pages_len(stored_len);
            // A bad sector gives no bytes, so the hash will not match.
            let (partition, source) = (self.0.partition, &descriptor);
            let read = move |offset, most, end| async move {
                match source.read(offset, most, end, ReadOptions::default()).await {
                    Err(ReadError::Failed(cause)) => Err(partition.read_error(&file.hash, cause)),
                    read => Ok(read.ok()),
                }
            };
            let mut outline = Outline::default();
            for offset in (0..len).step_by(SCAN_BYTES) {
                for page in
                    read(offset, SCAN_BYTES, len).await?.unwrap_or_default().chunks(PAGE_BYTES)
                {
                    outline.extend(page);
                    visit(page);
                }
            }
            let hashes = read(len, CHUNK_BYTES, stored_len).await?.unwrap_or_default();
            let are_hashes_sound = segment::file_hash(&hashes) == file.hash;
            let segment = Segment::new(descriptor.clone(), outline);
            if segment.reference.hash == file.hash {
                if !are_hashes_sound {
                    tracing::warn!(file = ?segment.reference, "mending a segment's chunk hashes");
                    let hashes = segment.chunk_hashes.concat();
                    blob.write_at(len, hashes, WriteOptions::default()).await?;
                }
                // A fetch may have written it and not synced. Otherwise this costs nothing.
                blob.sync().await?;
                self.adopt(file, segment);
                return Ok(true);
            }
            if are_hashes_sound || file.chunk_hashes().is_none() {
                let (chunk_hashes, is_list_sound) =
                    (hashes.as_chunks().0.to_vec(), are_hashes_sound);
                let remnant = Remnant { descriptor, len, chunk_hashes, is_list_sound };
                *file.remnant.lock() = Some(Arc::new(remnant));
            }
        }
        if let Some(segment) = file.segment() {
            self.report_damage(segment.reference);
        }
        Ok(false)
    }

    /// The open file and its length, unless it is missing or its header is damaged.
    async fn open_blob(
        &self,
        file: &File<E>,
        disk: &mut Disk<E>,
    ) -> Result<Option<(Arc<Descriptor<E>>, Arc<E::Blob>, u64)>, Error> {
        let descriptor = match disk {
            Disk::Absent => return Ok(None),
            Disk::Unopened => self.0.open_files.descriptor(file.hash),
            Disk::Opened(descriptor) => descriptor.clone(),
        };
        match descriptor.open().await {
            Ok((blob, len)) => {
                *disk = Disk::Opened(descriptor.clone());
                Ok(Some((descriptor, blob, len)))
            }
            Err(ReadError::Damage | ReadError::Removed) => Ok(None),
            Err(ReadError::Failed(cause)) => Err(self.0.partition.error(&file.hash, cause).into()),
        }
    }

    /// Puts a file in this one's place that has the chunk hashes, and `len` blank bytes before them.
    async fn create(
        &self,
        file: &File<E>,
        disk: &mut Disk<E>,
        len: u64,
        chunk_hashes: &[Hash],
    ) -> Result<(Arc<Descriptor<E>>, Arc<E::Blob>), Error> {
        if file.was_whole.load(Ordering::Relaxed) {
            self.set_aside(file, disk).await?;
        }
        self.remove(file, disk).await?;
        // A failed open may still leave a file behind.
        *disk = Disk::Unopened;
        let opened = self.open_blob(file, disk).await?;
        let (descriptor, blob, _) = opened.ok_or(commonware_runtime::Error::WriteFailed)?;
        // If a fetch is cut short, the next must find blank chunks, and not reads that fail.
        let hashes = chunk_hashes.concat();
        let stored_len = len + hashes.len() as u64;
        blob.resize(stored_len).await?;
        descriptor.set_len(stored_len).await;
        blob.write_at(len, hashes, WriteOptions::default()).await?;
        Ok((descriptor, blob))
    }

    async fn set_aside(&self, file: &File<E>, disk: &mut Disk<E>) -> Result<(), Error> {
        let Folder { context, partition, quarantine, .. } = &*self.0;
        // A long repair must not fill the quarantine with files that it has already replaced.
        let mut replaced = quarantine.entries(context).await?;
        let is_held = |name: &[u8]| name.try_into().is_ok_and(|hash| self.holds(hash));
        replaced.retain(|it| it.partition == *partition && is_held(&it.name));
        quarantine.make_room(context, replaced).await?;
        if let Some((_, blob, len)) = self.open_blob(file, disk).await? {
            match quarantine.keep_copy(context, *partition, &file.hash, (&*blob, len)).await {
                Err(FileError::Unreadable { .. }) => {
                    quarantine.take_unread(*partition, &file.hash)?
                }
                copied => copied?,
            }
        } else if !matches!(disk, Disk::Absent) {
            disk.retire().await;
            quarantine.take(context, *partition, &file.hash).await?;
        }
        self.remove(file, disk).await
    }

    async fn remove(&self, file: &File<E>, disk: &mut Disk<E>) -> Result<(), Error> {
        self.forget_outline(file).await?;
        if !matches!(disk, Disk::Absent) {
            disk.retire().await;
            self.0.partition.remove(&self.0.context, &file.hash).await?;
            *disk = Disk::Absent;
        }
        *file.remnant.lock() = None;
        self.0.strays.lock().remove(&file.hash);
        file.was_whole.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn adopt(&self, file: &File<E>, segment: Segment<E>) {
        *file.segment.lock() = Some(Arc::new(segment));
        *file.remnant.lock() = None;
        file.was_whole.store(true, Ordering::Relaxed);
        self.clear_damage(file);
    }

    fn clear_damage(&self, file: &File<E>) {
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
        of_segment
            .or_else(|| Some(self.remnant().filter(|it| it.is_list_sound)?.chunk_hashes.clone()))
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
