//! Writes, checks and removes one file, under its lock.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use commonware_runtime::{Blob, ReadOptions, WriteOptions};
use harbormint_disk::Error as FileError;

use super::{Disk, File, Files, Folder};
use crate::descriptor::Descriptor;
use crate::frozen::Frozen;
use crate::limits::{CHUNK_BYTES, FILE_BYTES_MAX, PAGE_BYTES, SCAN_BYTES};
use crate::outline::Outline;
use crate::remnant::Remnant;
use crate::segment::{self, ReadError, Segment};
use crate::{Error, Hash, Runtime, SegmentRef, page};

impl<E: Runtime> Files<E> {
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

    pub(super) async fn check_locked(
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
            if are_hashes_sound {
                let chunk_hashes = hashes.as_chunks().0.to_vec();
                *file.remnant.lock() = Some(Arc::new(Remnant { descriptor, len, chunk_hashes }));
            }
        }
        if let Some(segment) = file.segment() {
            self.report_damage(segment.reference);
        }
        Ok(false)
    }

    /// The open file and its length, unless it is missing or its header is damaged.
    pub(super) async fn open_blob(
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
    pub(super) async fn create(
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

    pub(super) async fn set_aside(&self, file: &File<E>, disk: &mut Disk<E>) -> Result<(), Error> {
        let Folder { context, partition, quarantine, .. } = &*self.0;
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

    pub(super) async fn remove(&self, file: &File<E>, disk: &mut Disk<E>) -> Result<(), Error> {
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

    pub(super) fn adopt(&self, file: &File<E>, segment: Segment<E>) {
        *file.segment.lock() = Some(Arc::new(segment));
        *file.remnant.lock() = None;
        file.was_whole.store(true, Ordering::Relaxed);
        self.clear_damage(file);
    }
}
