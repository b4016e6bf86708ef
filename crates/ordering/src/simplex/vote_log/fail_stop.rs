//! Turns a failure of the engine's disk into an error that an operator can read.
//!
//! Simplex panics when it cannot use its journal. So it is never told: the call hangs, no vote
//! that depends on it leaves, and ordering stops with the cause.

use std::sync::atomic::{AtomicU64, Ordering};

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use tokio::sync::mpsc;

use super::{
    mirror::Mirrored,
    vote_watermark::{VoteWatermark, length_after},
};

/// Reports the first failure.
#[derive(Clone)]
pub(crate) struct FailStop(mpsc::Sender<Error>);

/// A section of the journal whose reads and changes succeed or never return. Its fsyncs are noted
/// in the watermark.
pub(crate) struct FailStopBlob<B> {
    pub blob: Mirrored<B>,
    pub fail_stop: FailStop,
    pub view: u64,
    pub watermark: VoteWatermark<B>,
    /// How far its entries have been written since it was opened.
    pub length: AtomicU64,
}

impl FailStop {
    /// Also returns a task that ends at the first error.
    pub fn new() -> (Self, impl Future<Output = Result<(), crate::Error>>) {
        let (report, mut reported) = mpsc::channel(1);
        let stopped = async move {
            match reported.recv().await {
                Some(cause @ (Error::BlobMissing(..) | Error::PartitionMissing(_))) => {
                    Err(crate::Error::damaged("the vote journal", cause))
                }
                // The engine has ended, or its tasks are being aborted. Its own task says why.
                Some(Error::Closed) | None => std::future::pending().await,
                Some(cause) => Err(crate::Error::disk(format_args!("the vote journal: {cause}"))),
            }
        };
        (Self(report), stopped)
    }

    pub async fn pass<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        let Err(cause) = result else { return result };
        let _ = self.0.try_send(cause);
        std::future::pending().await
    }
}

impl<B: Blob> Blob for FailStopBlob<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.fail_stop.pass(self.blob.read_at_buf(offset, length, buffers, options).await).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.fail_stop.pass(self.blob.read_at(offset, length, options).await).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let pages = buffers.into().coalesce();
        let length = length_after(offset, pages.as_ref()).unwrap_or_default();
        self.fail_stop.pass(self.blob.write_at(offset, pages, options).await).await?;
        self.length.fetch_max(length, Ordering::Relaxed);
        if options.contains(WriteOptions::SYNC) {
            self.fail_stop.pass(self.watermark.set(self.view, length).await).await?;
        }
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.fail_stop.pass(self.blob.resize(length).await).await
    }

    async fn sync(&self) -> Result<(), Error> {
        let length = self.length.load(Ordering::Relaxed);
        self.fail_stop.pass(self.blob.sync().await).await?;
        self.fail_stop.pass(self.watermark.set(self.view, length).await).await
    }

    /// The engine waits for each sync at once, so nothing is lost by finishing it here.
    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
