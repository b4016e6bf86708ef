//! A socket whose reading is paid for beforehand.
//!
//! TLS and HTTP/2 have frames that belong to no call, such as pings, padding and unknown types. The
//! libraries work on those unseen, so the only place where they can be charged is the socket.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take},
    net::TcpStream,
    task::{JoinSet, yield_now},
};

use crate::{
    fair::Allowance,
    limits::{READ_BYTES_MIN, READ_BYTES_PREPAID},
    price,
};

pub(crate) struct Metered {
    /// Its limit is what has been paid for and not yet read.
    stream: Take<TcpStream>,
    allowance: Allowance,
    /// A task of its own, since HTTP may stop reading for as long as its client likes, and a payment
    /// that nobody takes up would count as running all that time.
    paying: JoinSet<()>,
}

impl Metered {
    pub fn new(stream: TcpStream, allowance: Allowance) -> Self {
        Self { stream: stream.take(0), allowance, paying: JoinSet::new() }
    }

    fn poll_pay(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.paying.is_empty() {
            let (allowance, price) = (self.allowance.clone(), price::bytes(READ_BYTES_PREPAID));
            if allowance.pay_leaving(price, Duration::ZERO).is_some() {
                return Poll::Ready(());
            }
            self.paying.spawn(async move {
                // It runs while it waits for a thread. So frames that cost more than their price
                // still queue at the budget, which is fair, and not for the threads.
                let _payment = allowance.pay(price).await;
                yield_now().await;
            });
        }
        self.paying.poll_join_next(cx).map(drop)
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
        if this.stream.limit() == 0 {
            ready!(this.poll_pay(cx));
            this.stream.set_limit(READ_BYTES_PREPAID as u64);
        }
        let stream = &mut this.stream;
        let left_at_most = stream.limit().saturating_sub(READ_BYTES_MIN as u64);
        ready!(Pin::new(&mut *stream).poll_read(cx, buffer))?;
        stream.set_limit(stream.limit().min(left_at_most));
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
