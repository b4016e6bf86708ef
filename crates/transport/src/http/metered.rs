//! A socket whose reading is paid for beforehand.
//!
//! TLS and HTTP/2 have frames that belong to no call, such as pings, padding and unknown types. The
//! libraries work on those unseen, so the only place where they can be charged is the socket.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take},
    net::TcpStream,
    task::{JoinSet, coop, yield_now},
};

use super::{memory::Memory, visit::Visit};
use crate::{
    admission::{fair::Allowance, price},
    limits::{READ_BYTES_MIN, READ_BYTES_PREPAID},
};

pub(crate) struct Metered {
    /// Its limit is what has been paid for and not yet read.
    stream: Take<TcpStream>,
    allowance: Allowance,
    memory: Arc<Memory>,
    /// A task of its own, since HTTP may stop reading for as long as its client likes, and a payment
    /// that nobody takes up would count as running all that time.
    waiting: JoinSet<()>,
}

impl Metered {
    /// Its first read has been paid for at the door. A proxy's is free, and long enough for a call.
    pub(super) fn new(stream: TcpStream, visit: &Visit, memory: Arc<Memory>) -> Self {
        let first = if visit.is_proxy { READ_BYTES_PREPAID } else { memory.take_dense_read() };
        let (stream, allowance) = (stream.take(first as u64), visit.allowance.clone());
        Self { stream, allowance, memory, waiting: JoinSet::new() }
    }

    /// Ready when there is something paid for, and memory for what it may bring.
    ///
    /// It is never ready at once after a payment. So HTTP hands on all that the last one bought.
    fn poll_turn(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.waiting.poll_join_next(cx));
            if self.stream.limit() == 0 {
                self.stream.set_limit(READ_BYTES_PREPAID as u64);
                let price = price::bytes(READ_BYTES_PREPAID);
                if self.allowance.pay_leaving(price, Duration::ZERO).is_some() {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                if !self.memory.is_http1() {
                    self.stream.set_limit(self.memory.take_dense_read() as u64);
                }
                if self.allowance.pay_at_once(price).is_some() {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                let (allowance, memory) = (self.allowance.clone(), self.memory.clone());
                self.waiting.spawn(async move {
                    // It runs while it waits for memory or a thread. So frames that cost more than
                    // their price still queue at the budget, which is fair, and not for the threads.
                    let _payment = allowance.pay(price).await;
                    memory.cleared().await;
                    yield_now().await;
                });
            } else if self.memory.is_overfull() {
                let memory = self.memory.clone();
                self.waiting.spawn(async move { memory.cleared().await });
            } else {
                return Poll::Ready(());
            }
        }
    }

    fn socket(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        Pin::new(self.get_mut().stream.get_mut())
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(this.poll_turn(cx));
        let stream = &mut this.stream;
        let before = stream.limit();
        let read = Pin::new(&mut *stream).poll_read(cx, buffer);
        // Tokio also says "pending" to a task that has had its share of a turn.
        if read.is_ready() || coop::has_budget_remaining() {
            this.memory.note_read(read.is_ready());
        }
        ready!(read)?;
        this.memory.wear((before - stream.limit()) as usize);
        stream.set_limit(stream.limit().min(before.saturating_sub(READ_BYTES_MIN as u64)));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.get_ref().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_shutdown(cx)
    }
}
