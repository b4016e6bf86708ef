//! Has each HTTP/2 call pay before the library sees it.
//!
//! Ten bytes make a call, and the library decodes all that it can read and gives each a task. A call
//! that paid only then would have had most of its cost already, and one that is turned out never pays.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::FutureExt;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::{JoinSet, yield_now},
};

use crate::{
    admission::{fair::Allowance, price},
    http::memory::Memory,
};

/// A connection, after TLS, whose reading stops in the frame that begins a call until that has paid.
pub(super) struct Toll<S> {
    stream: S,
    allowance: Allowance,
    memory: Arc<Memory>,
    next: Next,
    /// What was read beyond that point.
    held_back: Bytes,
    /// A task of its own, for the same reason as in [`Metered`](crate::http::metered::Metered).
    waiting: JoinSet<()>,
}

/// What the next byte of a connection is (RFC 9113, sections 3.4 and 4.1).
#[derive(Clone, Copy)]
enum Next {
    /// The preface's, after so many.
    Preface(usize),
    /// A frame's, after so many of its first three, which give its length.
    Head {
        seen: u8,
        length: usize,
    },
    /// One of so many that are left of a frame.
    Rest(usize),
    Http1,
}

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADERS: u8 = 1;
/// The flags and the stream's number.
const HEAD_BYTES_AFTER_TYPE: usize = 5;

impl<S> Toll<S> {
    pub fn new(stream: S, allowance: Allowance, memory: Arc<Memory>) -> Self {
        let (held_back, waiting) = Default::default();
        Self { stream, allowance, memory, next: Next::Preface(0), held_back, waiting }
    }

    /// Pays for a call at once, or else begins to wait for that and returns false.
    fn pay(&mut self) -> bool {
        if self.allowance.pay_at_once(price::MESSAGE).is_some() {
            return true;
        }
        let (allowance, memory) = (self.allowance.clone(), self.memory.clone());
        let mut payment = Box::pin(async move { allowance.pay(price::MESSAGE).await });
        if (&mut payment).now_or_never().is_some() {
            return true;
        }
        self.waiting.spawn(async move {
            let _payment = payment.await;
            memory.cleared().await;
            yield_now().await;
        });
        false
    }
}

impl Next {
    const FRAME: Self = Self::Head { seen: 0, length: 0 };

    /// Goes through `bytes` up to the type of a `HEADERS` frame, and returns those after it.
    fn pass_to_a_call<'a>(&mut self, mut bytes: &'a [u8]) -> Option<&'a [u8]> {
        loop {
            let (&byte, mut passed) = (bytes.first()?, 1);
            let is_call = matches!(self, Self::Head { seen: 3, .. }) && byte == HEADERS;
            *self = match *self {
                Self::Http1 => return None,
                Self::Preface(seen) if byte != PREFACE[seen] => Self::Http1,
                Self::Preface(seen) if seen + 1 < PREFACE.len() => Self::Preface(seen + 1),
                Self::Preface(_) => Self::FRAME,
                Self::Head { seen: 3, length } => Self::Rest(HEAD_BYTES_AFTER_TYPE + length),
                Self::Head { seen, length } => {
                    Self::Head { seen: seen + 1, length: length << 8 | usize::from(byte) }
                }
                Self::Rest(left) => {
                    passed = left.min(bytes.len());
                    if passed < left { Self::Rest(left - passed) } else { Self::FRAME }
                }
            };
            bytes = &bytes[passed..];
            if is_call {
                return Some(bytes);
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Toll<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), buffer.filled().len());
        ready!(this.waiting.poll_join_next(cx));
        if this.held_back.is_empty() {
            ready!(Pin::new(&mut this.stream).poll_read(cx, buffer))?;
        } else {
            let length = this.held_back.len().min(buffer.remaining());
            buffer.put_slice(&this.held_back.split_to(length));
        }
        let mut unseen = &buffer.filled()[before..];
        while let Some(rest) = this.next.pass_to_a_call(unseen) {
            if !this.pay() {
                this.held_back = [rest, &this.held_back].concat().into();
                buffer.set_filled(buffer.filled().len() - rest.len());
                break;
            }
            unseen = rest;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Toll<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calls_in(bytes: &[u8], read_length: usize) -> usize {
        let (mut next, mut calls) = (Next::Preface(0), 0);
        for mut read in bytes.chunks(read_length) {
            while let Some(rest) = next.pass_to_a_call(read) {
                (read, calls) = (rest, calls + 1);
            }
        }
        calls
    }

    #[test]
    fn calls_are_found_wherever_a_read_ends_and_never_in_a_body() {
        let call: &[u8] = &[0, 0, 3, 1, 4, 0, 0, 0, 1, 0x83, 0x86, 0x84];
        let body = [&[0, 1, 8, 0, 1, 0, 0, 0, 1], &call.repeat(22)[..]].concat();
        let frames = [&[0, 0, 0, 4, 0, 0, 0, 0, 0], call, &body, call, call].concat();
        for read_length in 1..400 {
            assert_eq!(calls_in(&[PREFACE, &frames].concat(), read_length), 3);
            assert_eq!(
                calls_in(&[b"POST / HTTP/1.1\r\na:b\r\n\r\n", &*frames].concat(), read_length),
                0
            );
        }
    }
}
