//! A disk that keeps no more than commonware's `Storage` promises.
//!
//! Creating and removing a file are durable at once. A write is durable only once a sync that
//! began after it has ended, and syncs take time.

use std::{
    collections::BTreeMap,
    io,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::BufMut;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, WriteOptions,
    deterministic,
};
use commonware_utils::sync::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    Stop,
    file::{Change, File},
};

/// One machine's disk.
pub struct Disk {
    clock: deterministic::Context,
    state: Mutex<State>,
}

/// The contents of a disk, as a backup would hold them.
#[derive(Clone, Default)]
pub struct Image(Partitions<(BlobVersion, Vec<u8>)>);

impl Image {
    /// The contents of a partition's files.
    pub fn files_of(&self, partition: &str) -> Vec<Vec<u8>> {
        let files = self.0.get(partition).into_iter().flat_map(BTreeMap::values);
        files.map(|(_, bytes)| bytes.clone()).collect()
    }
}

/// A way for a disk to fail, until the machine is next stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// No file can grow or be made.
    Full,
    /// One sync fails. What it should have saved is in doubt, and its file never syncs again.
    FailedSync,
}

/// An open file.
pub struct Blob {
    disk: Arc<Disk>,
    partition: String,
    file: Arc<Mutex<File>>,
    /// Its being shared shows that the file is open.
    _lease: Arc<()>,
}

type Partitions<T> = BTreeMap<String, BTreeMap<Vec<u8>, T>>;

struct State {
    partitions: Partitions<Arc<Mutex<File>>>,
    sync_time_max: Duration,
    is_erratic: bool,
    read_delay: Duration,
    stalled_until: SystemTime,
    hung_partition: Option<String>,
    fault: Option<DiskFault>,
    /// How many reads succeed before one fails.
    reads_left: Option<usize>,
    has_failed: bool,
    rng: ChaCha8Rng,
}

impl Disk {
    pub(super) fn new(mut clock: deterministic::Context) -> Arc<Self> {
        let mut rng = ChaCha8Rng::from_rng(&mut clock);
        let sync_time_max = Duration::from_millis(1 << rng.random_range(0..6));
        let state = State {
            partitions: BTreeMap::new(),
            sync_time_max,
            is_erratic: false,
            read_delay: Duration::ZERO,
            stalled_until: SystemTime::UNIX_EPOCH,
            hung_partition: None,
            fault: None,
            reads_left: None,
            has_failed: false,
            rng,
        };
        Arc::new(Self { clock, state: Mutex::new(state) })
    }

    /// Has syncs take up to `sync_time_max`.
    pub fn set_sync_time(&self, sync_time_max: Duration) {
        self.state.lock().sync_time_max = sync_time_max;
    }

    /// Has syncs take up to `sync_time_max`, and now and then far longer.
    pub fn make_erratic(&self, sync_time_max: Duration) {
        let state = &mut *self.state.lock();
        (state.sync_time_max, state.is_erratic) = (sync_time_max, true);
    }

    /// Has each read take `delay` longer.
    pub fn delay_reads(&self, delay: Duration) {
        self.state.lock().read_delay = delay;
    }

    /// Lets no new sync end before `duration` has passed.
    pub fn stall(&self, duration: Duration) {
        self.state.lock().stalled_until = self.clock.current() + duration;
    }

    /// The partitions that it holds.
    pub fn partitions(&self) -> Vec<String> {
        self.state.lock().partitions.keys().cloned().collect()
    }

    /// Lets no new sync in `partition` end, until the machine is next stopped.
    pub fn hang(&self, partition: &str) {
        self.state.lock().hung_partition = Some(partition.into());
    }

    /// Makes the disk fail, or stop failing.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.state.lock().fault = fault;
    }

    /// Fails a single read, open or listing, once `successes` of them have been made.
    pub fn fail_read_after(&self, successes: usize) {
        self.state.lock().reads_left = Some(successes);
    }

    /// Whether the running process has been given an error.
    pub fn has_failed(&self) -> bool {
        self.state.lock().has_failed
    }

    /// How much is written on it.
    pub fn bytes(&self) -> u64 {
        let state = self.state.lock();
        let files = state.partitions.values().flat_map(BTreeMap::values);
        files.map(|file| file.lock().cached.len() as u64).sum()
    }

    /// A copy of all that has been written.
    pub fn image(&self) -> Image {
        Image(map_files(&self.state.lock().partitions, |file| {
            let file = file.lock();
            (file.version, file.cached.clone())
        }))
    }

    /// What a power cut would be sure to leave of a partition's files.
    pub fn safe_files(&self, partition: &str) -> Vec<Vec<u8>> {
        let (state, now) = (self.state.lock(), self.clock.current());
        let safe = |file: &Arc<Mutex<File>>| {
            let file = file.lock();
            let mut bytes = file.saved.clone();
            let synced = file.unsynced.iter().filter(|(_, at)| at.is_some_and(|at| at <= now));
            synced.for_each(|(change, _)| change.apply(&mut bytes));
            bytes
        };
        state.partitions.get(partition).into_iter().flat_map(BTreeMap::values).map(safe).collect()
    }

    /// Replaces the contents. The machine must be off.
    pub fn restore(&self, image: &Image) {
        self.state.lock().partitions =
            map_files(&image.0, |(version, bytes)| File::new(*version, bytes.clone()));
    }

    /// Flips a bit in a file of `partition`. Returns whether there was one to flip.
    pub fn rot(&self, partition: &str) -> bool {
        let State { partitions, rng, .. } = &mut *self.state.lock();
        let files = partitions.get(partition).into_iter().flat_map(BTreeMap::values);
        let files: Vec<_> =
            files.filter(|file| file.lock().is_at_rest(self.clock.current())).collect();
        let Some(file) = files.choose(rng) else { return false };
        let mut file = file.lock();
        let index = rng.random_range(0..file.cached.len());
        file.cached[index] ^= 1 << rng.random_range(0..8);
        file.save_all();
        true
    }

    /// Decides what becomes of unsynced writes. Returns how many are not kept whole.
    pub(super) fn settle(&self, how: Stop) -> usize {
        let (state, now) = (&mut *self.state.lock(), self.clock.current());
        // Losing everything and losing a little find different bugs.
        let loss = *[1.0, 0.5, 0.1].choose(&mut state.rng).expect("the list is not empty");
        let mut harmed = 0;
        for slot in state.partitions.values_mut().flat_map(BTreeMap::values_mut) {
            let mut file = slot.lock();
            let is_at_risk = how == Stop::PowerCut || file.is_poisoned;
            let (version, mut bytes) = (file.version, file.saved.clone());
            for (change, safe_from) in file.unsynced.drain(..) {
                if is_at_risk && safe_from.is_none_or(|at| at > now) && state.rng.random_bool(loss)
                {
                    change.tear(&mut bytes, &mut state.rng);
                    harmed += 1;
                } else {
                    change.apply(&mut bytes);
                }
            }
            drop(file);
            // The old process's handles, which are dropped a little later, reach only the old file.
            *slot = File::new(version, bytes);
        }
        (state.fault, state.hung_partition, state.has_failed) = (None, None, false);
        state.reads_left = None;
        harmed
    }

    pub(super) async fn open(
        self: &Arc<Self>,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        self.clock.sleep(self.sync_time() / 8).await;
        let mut state = self.state.lock();
        state.count_read()?;
        if !state.partitions.get(partition).is_some_and(|files| files.contains_key(name)) {
            state.fail_if(DiskFault::Full)?;
        }
        let files = state.partitions.entry(partition.into()).or_default();
        let slot =
            files.entry(name.into()).or_insert_with(|| File::new(*versions.end(), Vec::new()));
        let mut file = slot.lock();
        if Arc::strong_count(&file.lease) > 1 {
            return Err(Error::BlobAlreadyOpen(partition.into(), hex::encode(name)));
        }
        if !versions.contains(&file.version) {
            return Err(Error::BlobVersionMismatch { expected: versions, found: file.version });
        }
        if file.is_poisoned {
            return Err(error(DiskFault::FailedSync));
        }
        file.save_all();
        let blob = Blob {
            disk: self.clone(),
            partition: partition.into(),
            file: slot.clone(),
            _lease: file.lease.clone(),
        };
        Ok((blob, file.cached.len() as u64, file.version))
    }

    pub(super) async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.clock.sleep(self.sync_time() / 8).await;
        let partitions = &mut self.state.lock().partitions;
        let missing = || Error::PartitionMissing(partition.into());
        let Some(name) = name else {
            return partitions.remove(partition).map(drop).ok_or_else(missing);
        };
        let removed = partitions.get_mut(partition).and_then(|files| files.remove(name));
        removed.map(drop).ok_or_else(|| Error::BlobMissing(partition.into(), hex::encode(name)))
    }

    pub(super) fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let mut state = self.state.lock();
        state.count_read()?;
        let files =
            state.partitions.get(partition).ok_or(Error::PartitionMissing(partition.into()))?;
        Ok(files.keys().cloned().collect())
    }

    /// While one sync stalls, those of other files overtake it.
    fn time_to_save(&self, partition: &str) -> Duration {
        let usual = self.sync_time();
        let state = &mut *self.state.lock();
        if state.hung_partition.as_deref() == Some(partition) {
            return Duration::from_hours(1);
        }
        if state.is_erratic && state.rng.random_ratio(1, 32) { usual * 16 } else { usual }
    }

    fn sync_time(&self) -> Duration {
        let state = &mut *self.state.lock();
        state.rng.random_range(state.sync_time_max / 8..=state.sync_time_max)
    }
}

impl Image {
    /// The same, but with `partition` as it is in `other`, or missing if it is not there.
    pub fn with_partition_of(mut self, other: &Self, partition: &str) -> Self {
        self.0.remove(partition);
        self.0.extend(other.0.get(partition).map(|files| (partition.into(), files.clone())));
        self
    }

    /// The same, but with a bit flipped at `offset` in one of its files.
    pub fn with_rot(mut self, partition: &str, name: &[u8], offset: usize) -> Self {
        let file = self.0.get_mut(partition).and_then(|files| files.get_mut(name));
        file.expect("the file exists").1[offset] ^= 1;
        self
    }

    /// The same, but with an empty file more.
    pub fn with_file(mut self, partition: &str, name: &[u8]) -> Self {
        let file = (BlobVersion::new(0), Vec::new());
        self.0.entry(partition.into()).or_default().insert(name.into(), file);
        self
    }

    /// Every file's partition, name and bytes.
    pub fn files(&self) -> BTreeMap<(&str, &[u8]), &[u8]> {
        let files = self.0.iter().flat_map(|(partition, files)| {
            files.iter().map(|(name, (_, bytes))| ((&partition[..], &name[..]), &bytes[..]))
        });
        files.collect()
    }
}

impl State {
    fn count_read(&mut self) -> Result<(), Error> {
        let fails = self.reads_left == Some(0);
        self.reads_left = self.reads_left.and_then(|left| left.checked_sub(1));
        self.has_failed |= fails;
        if fails { Err(Error::ReadFailed) } else { Ok(()) }
    }

    fn fail_if(&mut self, fault: DiskFault) -> Result<(), Error> {
        if self.fault != Some(fault) {
            return Ok(());
        }
        self.has_failed = true;
        self.fault = self.fault.filter(|fault| *fault == DiskFault::Full);
        Err(error(fault))
    }
}

impl Blob {
    fn change(&self, change: Change, end: usize) -> Result<(), Error> {
        let mut file = self.file.lock();
        if end > file.cached.len() {
            self.disk.state.lock().fail_if(DiskFault::Full)?;
        }
        change.apply(&mut file.cached);
        file.unsynced.push((change, None));
        Ok(())
    }

    /// Begins to save the last `count` changes, which goes on even if nobody waits.
    fn save(&self, count: usize) -> impl Future<Output = Result<(), Error>> + use<> {
        let now = self.disk.clock.current();
        let start = now.max(self.disk.state.lock().stalled_until);
        let done = start + self.disk.time_to_save(&self.partition);
        let file = &mut *self.file.lock();
        file.is_poisoned |= self.disk.state.lock().fail_if(DiskFault::FailedSync).is_err();
        let result = if file.is_poisoned { Err(error(DiskFault::FailedSync)) } else { Ok(()) };
        for (_, safe_from) in file.unsynced.iter_mut().rev().take(count).filter(|_| result.is_ok())
        {
            *safe_from = Some(safe_from.map_or(done, |earlier| earlier.min(done)));
        }
        let safe =
            file.unsynced.iter().take_while(|(_, at)| at.is_some_and(|at| at <= now)).count();
        file.unsynced.drain(..safe).for_each(|(change, _)| change.apply(&mut file.saved));
        let wait = self.disk.clock.sleep_until(done);
        async move {
            wait.await;
            result
        }
    }
}

impl commonware_runtime::Blob for Blob {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        // Reusing the caller's buffers takes `unsafe`, and callers use only what is returned.
        drop(bufs);
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let delay = self.disk.state.lock().read_delay;
        self.disk.clock.sleep(self.disk.sync_time() / 16 + delay).await;
        self.disk.state.lock().count_read()?;
        let file = self.file.lock();
        let bytes = file.cached.get(offset as usize..).and_then(|rest| rest.get(..len));
        let mut buffer = IoBufMut::with_capacity(len);
        buffer.put_slice(bytes.ok_or(Error::BlobInsufficientLength)?);
        Ok(buffer.into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let (offset, data) = (offset as usize, bufs.into().coalesce().as_ref().to_vec());
        let end = offset + data.len();
        self.change(Change::Write(offset, data), end)?;
        if options.contains(WriteOptions::SYNC) { self.save(1).await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.change(Change::Resize(len as usize), len as usize)
    }

    async fn sync(&self) -> Result<(), Error> {
        self.save(usize::MAX).await
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::from_future(self.save(usize::MAX))
    }
}

fn map_files<A, B>(partitions: &Partitions<A>, change: impl Fn(&A) -> B) -> Partitions<B> {
    let files =
        |files: &BTreeMap<Vec<u8>, A>| files.iter().map(|(n, f)| (n.clone(), change(f))).collect();
    partitions.iter().map(|(partition, all)| (partition.clone(), files(all))).collect()
}

fn error(fault: DiskFault) -> Error {
    match fault {
        DiskFault::Full => io::Error::from(io::ErrorKind::StorageFull).into(),
        DiskFault::FailedSync => io::Error::other("the disk failed to sync").into(),
    }
}
