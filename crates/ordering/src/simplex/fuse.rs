//! Turns a failure of the engine's disk into an error that an operator can read.
//!
//! Simplex panics when it cannot use its journal. So it is never told: the call hangs, no vote
//! that depends on it leaves, and ordering stops with the cause.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use tokio::sync::mpsc;

/// Reports the first failure.
#[derive(Clone)]
pub(super) struct Fuse(mpsc::Sender<Error>);

/// A file whose reads and changes succeed or never return.
pub(super) struct Fused<B>(pub B, pub Fuse);

impl Fuse {
    /// Also returns a task that ends when the fuse blows.
    pub fn new() -> (Self, impl Future<Output = Result<(), crate::Error>>) {
        let (report, mut reported) = mpsc::channel(1);
        let blown = async move {
            match reported.recv().await {
                Some(cause) => Err(crate::Error::disk(cause)),
                // The engine has ended, and its own task says why.
                None => std::future::pending().await,
            }
        };
        (Self(report), blown)
    }

    pub async fn pass<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        let Err(cause) = result else { return result };
        let _ = self.0.try_send(cause);
        std::future::pending().await
    }
}

impl<B: Blob> Blob for Fused<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.1.pass(self.0.read_at_buf(offset, length, buffers, options).await).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.1.pass(self.0.read_at(offset, length, options).await).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.1.pass(self.0.write_at(offset, buffers, options).await).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.1.pass(self.0.resize(length).await).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.1.pass(self.0.sync().await).await
    }

    /// The engine waits for each sync at once, so nothing is lost by finishing it here.
    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
