//! A stream that sends HTTP/2's small frames together.
//!
//! The library gives each call a task, and flushes whenever one of those has a frame. A payment would
//! take a dozen packets each way, and a packet costs both ends more than its frames do.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf},
    task::yield_now,
};

use crate::limits::GATHERED_BYTES_MAX;

/// Before it flushes, other tasks get one turn in which to add to what it holds.
pub struct Gathered<S> {
    stream: BufWriter<S>,
    turn: Option<BoxFuture<'static, ()>>,
}

impl<S: AsyncWrite> Gathered<S> {
    /// Gathers what is written to `stream`.
    pub fn new(stream: S) -> Self {
        Self { stream: BufWriter::with_capacity(GATHERED_BYTES_MAX, stream), turn: None }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Gathered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.stream.buffer().is_empty() {
            self.turn = Some(yield_now().boxed());
        }
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(turn) = &mut self.turn {
            ready!(turn.poll_unpin(cx));
            self.turn = None;
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::future::poll_fn;
    use tokio::io::AsyncWriteExt;
    use tokio_util::io::InspectWriter;

    use super::*;

    #[tokio::test]
    async fn what_is_written_while_a_flush_waits_leaves_with_it() {
        let writes = Arc::new(commonware_utils::sync::Mutex::new(Vec::new()));
        let note = |bytes: &[u8]| writes.lock().push(bytes.to_vec());
        let mut stream = Gathered::new(InspectWriter::new(tokio::io::sink(), note));
        stream.write_all(b"head").await.unwrap();
        assert!(poll_fn(|cx| Poll::Ready(Pin::new(&mut stream).poll_flush(cx))).await.is_pending());
        stream.write_all(b"body").await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(*writes.lock(), [b"headbody"]);
    }
}
