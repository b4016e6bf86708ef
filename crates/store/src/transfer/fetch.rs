//! Brings whole files to disk.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use commonware_macros::select;
use commonware_p2p::Sender;
use commonware_runtime::ReadOptions;
use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedMutexGuard, Semaphore, watch};

use super::donors::{CorruptCopy, Donors};
use super::repair::{mend, mend_list};
use super::wire::Part;
use crate::files::{File, Lacking};
use crate::limits::{ASK_AGAIN_AFTER, CHUNK_BYTES, FETCH_CHUNKS_MAX, FETCH_FILES_MAX};
use crate::{Error, Files, Hash, Runtime, SegmentRef, segment};

/// Gets files from all peers at once. Clones share the same windows.
pub struct Fetcher<E: Runtime, S: Sender> {
    files: Files<E>,
    donors: Arc<Donors<E, S>>,
    /// Searches among rotten copies take one core in all.
    searches: Arc<Semaphore>,
}

/// A fetch, which runs while it is awaited. Drop it to stop: the chunks on disk are kept.
#[must_use]
pub struct Fetch {
    work: BoxFuture<'static, Result<(), Error>>,
    progress: watch::Receiver<Progress>,
}

/// How far a fetch is. Files that were known to be sound at its start are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Bytes that were received, or found on disk.
    pub done_bytes: u64,
    /// Bytes in all.
    pub total_bytes: u64,
}

impl<E: Runtime, S: Sender> Fetcher<E, S> {
    /// Makes every file of `wanted` sound and durable, asking only for the chunks that are missing
    /// or damaged.
    ///
    /// It fails only if this guardian's own disk does. While no peer has some file, it gets the
    /// others and goes on asking, so the caller should drop it when it learns of a newer manifest.
    pub fn fetch(&self, wanted: &[SegmentRef]) -> Fetch {
        let held: Vec<_> =
            wanted.iter().map(|&wanted| (wanted, self.files.file(wanted.hash))).collect();
        let needed: Vec<_> =
            held.iter().filter(|(_, file)| !self.files.is_sound(file)).cloned().collect();
        let total_bytes = needed.iter().map(|(wanted, _)| wanted.len).sum();
        let (report, progress) = watch::channel(Progress { done_bytes: 0, total_bytes });

        let fetcher = self.clone();
        let work = async move {
            // Keeps `retain` away from all the files until the last has arrived.
            let _held = held;
            let fetch = |(wanted, file)| fetcher.fetch_file(wanted, file, &report);
            stream::iter(needed).map(Ok).try_for_each_concurrent(FETCH_FILES_MAX, fetch).await
        };
        Fetch { work: work.boxed(), progress }
    }

    pub(super) fn new(files: Files<E>, donors: Arc<Donors<E, S>>) -> Self {
        Self { files, donors, searches: Arc::new(Semaphore::new(1)) }
    }

    async fn fetch_file(
        &self,
        wanted: SegmentRef,
        file: Arc<File<E>>,
        report: &watch::Sender<Progress>,
    ) -> Result<(), Error> {
        let counted = Mutex::new(0);
        let count = |bytes: u64| {
            *counted.lock() += bytes;
            report.send_modify(|progress| progress.done_bytes += bytes);
        };
        let download = async {
            let turn = Arc::new(file.fetching.clone().lock_owned().await);
            // A file that was found damaged is written anew even if it now reads well, for the
            // page cache may hide what the scrub saw on the disk.
            if file.segment().is_none() && self.files.recheck(&file).await? {
                return Ok(());
            }
            self.download(wanted, &file, turn.clone(), &count).await?;
            if self.files.recheck(&file).await? {
                Ok(())
            } else {
                Err(Error::Damaged(vec![wanted]))
            }
        };
        // A snapshot may write the very file, perhaps one that no peer has.
        let written_here = async {
            while !self.files.is_sound(&file) {
                self.files.context().sleep(ASK_AGAIN_AFTER).await;
            }
        };
        select! {
            () = written_here => {},
            result = download => result?,
        }
        let rest = wanted.len - *counted.lock();
        count(rest);
        Ok(())
    }

    async fn download(
        &self,
        wanted: SegmentRef,
        file: &Arc<File<E>>,
        turn: Arc<OwnedMutexGuard<()>>,
        count: &(impl Fn(u64) + Sync),
    ) -> Result<(), Error> {
        let part = |chunk| Part { file: wanted.hash, chunk };
        let known = match file.chunk_hashes() {
            None if self.files.is_set_aside(wanted.hash).await? => {
                let turn = turn.clone();
                let find = |files: Files<E>| async move {
                    let _turn = turn;
                    files.hashes_set_aside(wanted).await
                };
                self.files.offload(find).await?
            }
            known => known,
        };
        let hashes = &match known {
            Some(hashes) => hashes,
            None => self.list(wanted, file).await?.as_chunks().0.to_vec(),
        };

        let (file, expected) = (file.clone(), hashes.clone());
        let salvage = |files: Files<E>| async move {
            // This goes on if the fetch is dropped, and the next fetch must wait for it.
            let _turn = turn;
            files.salvage(&file, wanted.len, &expected).await
        };
        let Some((blob, lacking)) = self.files.offload(salvage).await? else { return Ok(()) };
        let chunk_len = |Lacking { number, .. }: &Lacking| {
            wanted.len.saturating_sub((number * CHUNK_BYTES) as u64).min(CHUNK_BYTES as u64)
        };
        count(wanted.len - lacking.iter().map(chunk_len).sum::<u64>());

        let blob = &blob;
        let fetch_chunk = |Lacking { number, is_corrupt, stump }| async move {
            let offset = (number * CHUNK_BYTES) as u64;
            let own = segment::read(blob, offset, CHUNK_BYTES, wanted.len, ReadOptions::default());
            let own = if is_corrupt { own.await.ok() } else { stump };
            let chunk = self.chunk(part(Some(number as u32)), hashes[number], own).await?;
            let len = chunk.len() as u64;
            segment::write_chunk(blob, number, chunk).await.map(|()| count(len))
        };
        stream::iter(lacking).map(Ok).try_for_each_concurrent(FETCH_CHUNKS_MAX, fetch_chunk).await
    }

    /// The file's list of hashes from the donors, or from what is left of it there and here.
    async fn list(&self, wanted: SegmentRef, file: &File<E>) -> Result<Bytes, Error> {
        let part = Part { file: wanted.hash, chunk: None };
        let is_right = |bytes: &[u8]| segment::file_hash(bytes) == wanted.hash;
        let Some(remnant) = file.remnant() else {
            return Ok(self.donors.get(part, None, is_right).await);
        };
        let bytes = remnant.stored_list(wanted.len).await;
        let own = CorruptCopy { bytes, others: watch::Sender::default() };
        select! {
            given = self.donors.get(part, Some(&own), is_right) => Ok(given),
            found = mend_list(&self.files, &self.searches, (&own, remnant), wanted) => found,
        }
    }

    /// A chunk from the donors, or from what is left of it there and in our `own` rotten copy.
    async fn chunk(&self, part: Part, hash: Hash, own: Option<Bytes>) -> Result<Bytes, Error> {
        let is_right = |bytes: &[u8]| segment::chunk_hash(bytes) == hash;
        let Some(bytes) = own else { return Ok(self.donors.get(part, None, is_right).await) };
        let own = CorruptCopy { bytes, others: watch::Sender::default() };
        select! {
            given = self.donors.get(part, Some(&own), is_right) => Ok(given),
            found = mend(&self.files, &self.searches, &own, hash) => found,
        }
    }
}

impl<E: Runtime, S: Sender> Clone for Fetcher<E, S> {
    fn clone(&self) -> Self {
        Self {
            files: self.files.clone(),
            donors: self.donors.clone(),
            searches: self.searches.clone(),
        }
    }
}

impl Fetch {
    /// Follows this fetch.
    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }
}

impl Future for Fetch {
    type Output = Result<(), Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.work.poll_unpin(cx)
    }
}
