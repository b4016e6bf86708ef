//! The deterministic runtime with a disk for each guardian, which can lose power on its own.
//!
//! The simulator in `testkit` has a richer machine, whose clock is off and whose fsyncs take a
//! random time. These tests measure timeouts, so here all clocks agree and each fsync is alike.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions, deterministic::Context,
};
use commonware_utils::sync::Mutex;
use harbormint_runtime::Overlay;
use rand::{Rng, RngExt as _};

const FSYNC: Duration = Duration::from_millis(1);

#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Files>>);

#[derive(Default)]
struct Files {
    by_name: BTreeMap<(String, Vec<u8>), Arc<Mutex<Contents>>>,
    /// Writes to this partition fail.
    full: Option<&'static str>,
    /// An fsync in this partition never returns, if it has anything to save.
    hung: Option<&'static str>,
    /// What an fsync takes beyond the usual.
    slowness: Duration,
    /// What an fsync of a folder takes. Files are made and deleted one at a time, as on a real disk.
    folder_fsync: Duration,
    folder_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Contents {
    written: Vec<u8>,
    synced: Vec<u8>,
}

impl Disk {
    /// What a power cut would leave now: any part of each write that was not fsynced.
    pub fn after_power_cut(&self, rng: &mut impl Rng) -> Self {
        let copy = Self::default();
        for (name, contents) in &self.0.lock().by_name {
            let Contents { written, synced } = &*contents.lock();
            let mut left = synced.clone();
            left.resize(rng.random_range(left.len()..=left.len().max(written.len())), 0);
            let survival = [0.0, 0.9, 1.0][rng.random_range(0..3)];
            for (old, new) in left.chunks_mut(64).zip(written.chunks(64)) {
                let shared = old.len().min(new.len());
                if old != new && rng.random_bool(survival) {
                    old[..shared].copy_from_slice(&new[..shared]);
                }
            }
            let contents = Contents { written: left.clone(), synced: left };
            copy.0.lock().by_name.insert(name.clone(), Arc::new(Mutex::new(contents)));
        }
        copy
    }

    /// Makes each partition whose name starts with `prefix` as it is on `other`.
    pub fn take_from(&self, other: &Self, prefix: &str) {
        let (files, other) = (&mut self.0.lock().by_name, other.0.lock());
        files.retain(|(partition, _), _| !partition.starts_with(prefix));
        let taken =
            other.by_name.iter().filter(|((partition, _), _)| partition.starts_with(prefix));
        files.extend(taken.map(|(name, contents)| (name.clone(), contents.clone())));
    }

    /// Saves all that has been written, as the system does soon after a kill.
    pub fn write_back(&self) {
        for contents in self.0.lock().by_name.values() {
            let Contents { written, synced } = &mut *contents.lock();
            synced.clone_from(written);
        }
    }

    /// Undoes every write that was not fsynced, as the worst power cut does.
    pub fn drop_unsynced(&self) {
        for contents in self.0.lock().by_name.values() {
            let Contents { written, synced } = &mut *contents.lock();
            written.clone_from(synced);
        }
    }

    /// The name and the fsynced contents of each file in `partition`.
    pub fn files(&self, partition: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
        let files = &self.0.lock().by_name;
        let files = files.iter().filter(|(key, _)| key.0 == partition);
        files.map(|(key, contents)| (key.1.clone(), contents.lock().synced.clone())).collect()
    }

    pub fn flip(&self, partition: &str, name: &[u8], offset: usize) {
        let contents = self.0.lock().by_name[&(partition.into(), name.into())].clone();
        let Contents { written, synced } = &mut *contents.lock();
        written[offset] ^= 1;
        synced[offset] ^= 1;
    }

    pub fn delete(&self, partition: &str, name: &[u8]) {
        self.0.lock().by_name.remove(&(partition.into(), name.into()));
    }

    /// Turns each file of `partition` for which `is_hit` to zeros.
    pub fn blank(&self, partition: &str, is_hit: impl Fn(&[u8]) -> bool) {
        let files = &self.0.lock().by_name;
        for (_, contents) in files.iter().filter(|(key, _)| key.0 == partition && is_hit(&key.1)) {
            let Contents { written, synced } = &mut *contents.lock();
            written.fill(0);
            synced.fill(0);
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().by_name.values().map(|contents| contents.lock().written.len()).sum()
    }

    pub fn slow_down(&self, by: Duration) {
        self.0.lock().slowness = by;
    }

    pub fn slow_down_folders(&self, by: Duration) {
        self.0.lock().folder_fsync = by;
    }

    pub fn hang(&self, partition: &'static str) {
        self.0.lock().hung = Some(partition);
    }

    pub fn fill(&self, partition: &'static str) {
        self.0.lock().full = Some(partition);
    }
}

pub struct File {
    contents: Arc<Mutex<Contents>>,
    partition: String,
    disk: Disk,
    clock: Arc<Context>,
}

impl Blob for File {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        drop(buffers);
        self.read_at(offset, length, options).await
    }

    async fn read_at(&self, at: u64, length: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let contents = self.contents.lock();
        let bytes = contents.written.get(at as usize..at as usize + length);
        Ok(IoBufMut::from(bytes.ok_or(Error::BlobInsufficientLength)?).into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        if self.disk.0.lock().full == Some(&self.partition) {
            return Err(Error::WriteFailed);
        }
        {
            let bytes = buffers.into().coalesce();
            let (start, end) = (offset as usize, offset as usize + bytes.len());
            let written = &mut self.contents.lock().written;
            written.resize(written.len().max(end), 0);
            written[start..end].copy_from_slice(bytes.as_ref());
        }
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.contents.lock().written.resize(length as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        let written = self.contents.lock().written.clone();
        let is_hung = self.disk.0.lock().hung == Some(&self.partition);
        if is_hung && written != self.contents.lock().synced {
            std::future::pending().await
        }
        let slowness = self.disk.0.lock().slowness;
        self.clock.sleep(FSYNC + slowness).await;
        self.contents.lock().synced = written;
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

pub type Machine = Overlay<Context, Context, Drive>;

/// A [`Disk`] in a running machine, where its fsyncs take time.
pub struct Drive {
    pub disk: Disk,
    pub clock: Arc<Context>,
}

impl Drive {
    async fn change_folder(&self, fsyncs: u32) {
        let (fsync, lock) = {
            let files = self.disk.0.lock();
            (files.folder_fsync, files.folder_lock.clone())
        };
        if !fsync.is_zero() {
            let _turn = lock.lock().await;
            self.clock.sleep(fsync * fsyncs).await;
        }
    }
}

impl Storage for Drive {
    type Blob = File;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File, u64, BlobVersion), Error> {
        let key = (partition.to_owned(), name.to_vec());
        if !self.disk.0.lock().by_name.contains_key(&key) {
            // Its folder, the folder above that, and its header.
            self.change_folder(3).await;
        }
        let contents = self.disk.0.lock().by_name.entry(key).or_default().clone();
        let size = contents.lock().written.len() as u64;
        let (disk, clock) = (self.disk.clone(), self.clock.clone());
        Ok((File { contents, partition: partition.into(), disk, clock }, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.change_folder(1).await;
        let files = &mut self.disk.0.lock().by_name;
        files.retain(|key, _| key.0 != partition || name.is_some_and(|name| key.1 != name));
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let files = &self.disk.0.lock().by_name;
        Ok(files.keys().filter(|key| key.0 == partition).map(|key| key.1.clone()).collect())
    }
}
