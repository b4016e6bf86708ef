//! The disk as commonware's journal sees it when it opens its files.
//!
//! It stamps no version of ours, and cuts off in silence whatever fails its checksum, taking that
//! for a torn write. This wrapper stamps the version, and keeps a copy of what may be damaged.

use std::{
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, Supervisor,
    WriteOptions,
};
use harbormint_disk::{Partition, Quarantine};
use harbormint_runtime::Overlay;

use super::mirror::{PAIR_BYTES, STAMP};
use crate::limits::JOURNAL_COPY_BYTES as PAGE_BYTES;

/// What a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

/// The runtime `E`, for the files of one partition.
pub(crate) type Inspected<E> = Overlay<E, E, InspectedDisk<E>>;

pub(crate) struct InspectedDisk<E>(Arc<Rules<E>>);

struct Rules<E> {
    disk: E,
    partition: Partition<'static>,
    quarantine: Quarantine,
}

pub(crate) struct InspectedBlob<E: Storage> {
    inner: E::Blob,
    name: Vec<u8>,
    /// How much is left of what the file held when it was opened.
    found_len: AtomicU64,
    rules: Arc<Rules<E>>,
}

pub(crate) fn inspected<E: Supervisor + Storage>(
    context: E,
    partition: Partition<'static>,
    quarantine: Quarantine,
) -> Inspected<E> {
    let rules = Rules { disk: context.child("disk"), partition, quarantine };
    Overlay::new(context).with_disk(InspectedDisk(Arc::new(rules)))
}

impl<E: Storage> InspectedBlob<E> {
    /// The library passes on a failed read without saying of which file.
    fn name_in(&self, cause: Error) -> Error {
        match cause {
            Error::Io(_) | Error::ReadFailed => {
                io::Error::other(self.rules.partition.read_error(&self.name, cause)).into()
            }
            _ => cause,
        }
    }

    async fn before_cut(&self, old: u64, len: u64) -> Result<(), Error> {
        let Rules { disk, partition, quarantine } = &*self.rules;
        let cut = self.read_at(len, (old - len) as usize, ReadOptions::default()).await?;
        if looks_torn(cut.coalesce().as_ref()) {
            return Ok(());
        }
        let copy = quarantine.keep_copy(disk, *partition, &self.name, (&self.inner, old));
        copy.await.map_err(|cause| io::Error::other(cause).into())
    }
}

/// Whether neither copy of the first page of `cut` was ever written whole. A page begins with an
/// entry and ends with checksums, so neither of those sectors is blank unless it never reached the disk.
///
/// A page that was torn between them passes for damage, which costs only a needless copy.
fn looks_torn(cut: &[u8]) -> bool {
    let is_blank = |sector: &[u8]| sector.iter().all(|byte| *byte == 0);
    let lacks_an_end = |page: &[u8]| {
        is_blank(&page[..SECTOR_BYTES])
            || is_blank(&page[PAGE_BYTES - SECTOR_BYTES..PAGE_BYTES - STAMP.len()])
    };
    cut.first_chunk::<PAIR_BYTES>().is_none_or(|pair| pair.chunks(PAGE_BYTES).all(lacks_an_end))
}

impl<E: Storage> Blob for InspectedBlob<E> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let read = self.inner.read_at_buf(offset, length, buffers, options).await;
        read.map_err(|cause| self.name_in(cause))
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.inner.read_at(offset, length, options).await.map_err(|cause| self.name_in(cause))
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.inner.write_at(offset, buffers, options).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        let old = self.found_len.fetch_min(length, Ordering::Relaxed);
        if length < old {
            self.before_cut(old, length).await?;
        }
        self.inner.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.inner.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.inner.start_sync().await
    }
}

impl<E: Storage> Storage for InspectedDisk<E> {
    type Blob = InspectedBlob<E>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        _: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let versions = self.0.partition.versions();
        let (inner, len, version) = self.0.disk.open_versioned(partition, name, versions).await?;
        let (name, rules) = (name.to_vec(), self.0.clone());
        Ok((InspectedBlob { inner, name, found_len: len.into(), rules }, len, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.0.disk.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let mut names = self.0.disk.scan(partition).await?;
        names.retain(|name| self.0.partition.can_hold(name));
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_page_that_is_short_or_lacks_an_end_looks_torn() {
        let (mut page, last) = (vec![0; PAGE_BYTES], PAGE_BYTES - STAMP.len() - 1);
        page[last + 1..].copy_from_slice(STAMP);
        (page[0], page[last]) = (1, 1);
        assert!(!looks_torn(&page.repeat(2)) && looks_torn(&page.repeat(2)[..PAIR_BYTES - 1]));
        for end in [0, last] {
            let mut torn = page.clone();
            torn[end] = 0;
            assert!(looks_torn(&torn.repeat(2)));
            assert!(!looks_torn(&[&torn[..], &page].concat()));
            assert!(!looks_torn(&[&page[..], &torn].concat()));
        }
    }
}
