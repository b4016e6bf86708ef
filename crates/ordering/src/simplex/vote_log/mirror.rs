//! Stores each page of the vote journal twice, with a stamp that no torn write can take away.
//!
//! A power cut may take the watermark's last notes, and rot then looks like a torn write. To fsync
//! the notes would double what each vote waits for. So a section must speak for itself:
//!
//! - Each of the library's pages is there as a pair of copies, which one write and one fsync save.
//!   [`spare`](super::spare) takes the better one at a start. That mends rot in a few bytes.
//! - Every copy ends with the same stamp. A pair begins as a first copy with nothing else, and the
//!   file grows past that only once it is fsynced. So if the stamp is missing then, the page has
//!   rotted as a whole, and has not merely been torn.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering},
};

use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};

use crate::limits::{JOURNAL_COPY_BYTES as COPY_BYTES, JOURNAL_PAGE_BYTES};

pub(crate) const STAMP: &[u8; COPY_BYTES - JOURNAL_PAGE_BYTES] = b"HM votes";
/// What the two copies of a page take in the file.
pub(crate) const PAIR_BYTES: usize = 2 * COPY_BYTES;

/// The disk `S`, on which every file is a section of the journal.
pub(crate) struct MirroredDisk<S>(pub S);

/// A section as the library sees it: each page once, and no stamps.
pub(crate) struct Mirrored<B> {
    file: B,
    /// How many pairs have a stamp that is fsynced.
    stamped: AtomicU64,
}

impl<B: Blob> Mirrored<B> {
    /// Makes the first `pages` ready to be written. Otherwise each one's first write waits for this.
    pub async fn stamp(&self, pages: u64) -> Result<(), Error> {
        for pair in self.stamped.load(Ordering::Relaxed)..pages {
            let page = [&[0; JOURNAL_PAGE_BYTES][..], STAMP].concat();
            self.file.write_at(pair * PAIR_BYTES as u64, page, WriteOptions::SYNC).await?;
            self.stamped.store(pair + 1, Ordering::Relaxed);
        }
        Ok(())
    }
}

/// How many pairs have been stamped for certain in a file of `len` bytes.
pub(crate) fn stamped_pairs(len: u64) -> u64 {
    len.saturating_sub(COPY_BYTES as u64).div_ceil(PAIR_BYTES as u64)
}

/// Where the first copy of the library's byte at `offset` lies.
fn in_file(offset: u64) -> u64 {
    let page = JOURNAL_PAGE_BYTES as u64;
    offset / page * PAIR_BYTES as u64 + offset % page
}

impl<B: Blob> Blob for Mirrored<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let at = offset + bytes.len() as u64;
            let in_page = JOURNAL_PAGE_BYTES - (at % JOURNAL_PAGE_BYTES as u64) as usize;
            let part = self.file.read_at(in_file(at), in_page.min(length - bytes.len()), options);
            bytes.extend_from_slice(part.await?.coalesce().as_ref());
        }
        Ok(IoBufMut::from(&bytes[..]).into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let (bytes, at) = (buffers.into().coalesce(), in_file(offset));
        self.stamp((offset + bytes.len() as u64).div_ceil(JOURNAL_PAGE_BYTES as u64)).await?;
        let in_page = (offset % JOURNAL_PAGE_BYTES as u64) as usize;
        if let (0, (pages, [])) = (in_page, bytes.as_ref().as_chunks::<JOURNAL_PAGE_BYTES>()) {
            let pairs = pages.iter().flat_map(|page| [&page[..], STAMP, page, STAMP]);
            return self.file.write_at(at, Vec::from_iter(pairs).concat(), options).await;
        }
        assert!(in_page + bytes.len() <= JOURNAL_PAGE_BYTES, "only a footer is written by itself");
        self.file.write_at(at, bytes.clone(), options).await?;
        self.file.write_at(at + COPY_BYTES as u64, bytes, options).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        assert!(length.is_multiple_of(JOURNAL_PAGE_BYTES as u64), "only whole pages are cut off");
        self.stamped.fetch_min(length / JOURNAL_PAGE_BYTES as u64, Ordering::Relaxed);
        self.file.resize(in_file(length)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.file.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.file.start_sync().await
    }
}

/// Takes a file of `len` bytes for a section, and returns the length that the library sees.
pub(crate) fn mirrored<B>(file: B, len: u64) -> (Mirrored<B>, u64) {
    let stamped = stamped_pairs(len).into();
    (Mirrored { file, stamped }, len / PAIR_BYTES as u64 * JOURNAL_PAGE_BYTES as u64)
}

impl<S: Storage> Storage for MirroredDisk<S> {
    type Blob = Mirrored<S::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (file, len, version) = self.0.open_versioned(partition, name, versions).await?;
        let (section, len) = mirrored(file, len);
        Ok((section, len, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.0.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.0.scan(partition).await
    }
}
