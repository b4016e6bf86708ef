//! Counts what HTTP connections hold in memory.
//!
//! In HTTP/2, ten bytes make a call and one byte a header, and the library decodes all that it can
//! read before it shows us any. So a connection is read a little at a time, what that brought is
//! counted, and nobody is read while the evicted have yet to make way.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use axum::http::request::Parts;
use commonware_utils::sync::Mutex;
use tokio::time::Instant;

use crate::{
    Holder, Permit, Quota,
    limits::{
        CALL_BYTES, HTTP1_BYTES, HTTP2_BYTES, MODEST_BYTES, PIECE_BYTES, READ_BYTES_DENSE,
        READ_BYTES_PREPAID, WEAR_BYTES_MAX, WEAR_BYTES_PER_CALL,
    },
};

/// One server's memory. Clones share it.
#[derive(Clone)]
pub(crate) struct Quotas {
    calls: Quota,
    /// Apart, so that a flood of calls does not turn out a connection that has made none yet.
    buffers: Quota,
}

/// One connection's part.
pub(crate) struct Memory {
    pub holder: Holder,
    quotas: Quotas,
    /// Renewed by each call.
    buffers: Mutex<Option<Permit>>,
    /// What they have grown by, likewise. It counts among the calls, where idle connections take
    /// nothing. Otherwise a crowd of those would turn out the busiest.
    wear: Mutex<Option<Permit>>,
    /// How much more they can grow.
    wear_left: AtomicUsize,
    is_http1: AtomicBool,
    /// See [`Self::note_body`].
    read_credit: AtomicUsize,
    /// Since when every read has found bytes waiting in the socket.
    behind_since: Mutex<Option<Instant>>,
}

impl Quotas {
    /// So many `bytes` for calls and answers, and as many for the connections' buffers.
    pub fn new(bytes: usize) -> Self {
        Self { calls: Quota::new(bytes), buffers: Quota::with_modest(bytes, MODEST_BYTES) }
    }

    pub fn enter(&self, holder: Holder) -> Memory {
        let (buffers, wear, wear_left, is_http1, read_credit, behind_since) = Default::default();
        let quotas = self.clone();
        Memory { holder, quotas, buffers, wear, wear_left, is_http1, read_credit, behind_since }
    }
}

impl Memory {
    /// Counts buffers that the connection has for as long as the permit is kept.
    pub fn buffer(&self, bytes: usize) -> Permit {
        self.quotas.buffers.take(&self.holder, bytes)
    }

    /// Counts the buffers of a connection whose first bytes are `opening`, and so much `besides`.
    pub fn open(&self, opening: &[u8], besides: usize) {
        let is_http2 = b"PRI * HTTP/2.0".starts_with(opening);
        let (bytes, wear) = if is_http2 { (HTTP2_BYTES, WEAR_BYTES_MAX) } else { (HTTP1_BYTES, 0) };
        *self.buffers.lock() = Some(self.buffer(bytes + besides));
        *self.wear.lock() = is_http2.then(|| self.quotas.calls.take(&self.holder, 0));
        self.wear_left.store(wear, Relaxed);
        self.is_http1.store(!is_http2, Relaxed);
    }

    /// Whether the connection is known to speak HTTP/1.1, and so to make one call at a time.
    pub fn is_http1(&self) -> bool {
        self.is_http1.load(Relaxed)
    }

    /// Notes that so many bytes were one piece of a body, and not the small frames that they were priced as.
    /// The connection may read the difference later.
    ///
    /// Calls that an overloaded server refuses earn nothing. At the dense price it could not refuse them as fast as they come.
    pub fn note_body(&self, bytes: usize) {
        let plain = bytes.saturating_sub(PIECE_BYTES);
        let overpaid = plain - plain.div_ceil(READ_BYTES_PREPAID / READ_BYTES_DENSE);
        let most = READ_BYTES_PREPAID - READ_BYTES_DENSE;
        self.read_credit.update(Relaxed, Relaxed, |credit| (credit + overpaid).min(most));
    }

    /// How much HTTP/2 the next payment from the budget buys.
    pub fn take_dense_read(&self) -> usize {
        READ_BYTES_DENSE + self.read_credit.swap(0, Relaxed)
    }

    /// Notes whether a read has found bytes waiting.
    pub fn note_read(&self, has_found: bool) {
        let mut since = self.behind_since.lock();
        *since = has_found.then(|| since.unwrap_or_else(Instant::now));
    }

    /// Since when the connection's calls have been queueing in its socket, where no door sees them.
    pub fn behind_since(&self) -> Option<Instant> {
        self.behind_since.lock().filter(|_| !self.is_http1())
    }

    /// Counts what the buffers may have grown by.
    pub fn wear(&self, bytes: usize) {
        let left = self.wear_left.update(Relaxed, Relaxed, |left| left.saturating_sub(bytes));
        if left > 0 {
            self.wear.lock().iter().for_each(|permit| permit.grow(bytes.min(left)));
        }
    }

    /// Counts a call that has come with this `head`. It is `holder` that makes way for it.
    ///
    /// The connection's own permits become younger than the call's, so they are the last to go. They
    /// are also excused as far as they may be, or strangers who each hold less would turn them out.
    pub fn call(
        &self,
        holder: &Holder,
        head: &Parts,
        uri_bytes: usize,
        has_earnings: bool,
    ) -> Permit {
        let headers = head
            .headers
            .iter()
            .map(|(name, value)| PIECE_BYTES + name.as_str().len() + value.len());
        let bytes = CALL_BYTES + head.method.as_str().len() + uri_bytes + headers.sum::<usize>();
        let call = self.quotas.calls.take(holder, bytes);
        self.wear(WEAR_BYTES_PER_CALL);
        let (mut buffers, mut wear) = (self.buffers.lock(), self.wear.lock());
        buffers.iter_mut().chain(&mut *wear).for_each(Permit::renew);
        wear.iter().for_each(Permit::excuse_as_wear);
        if has_earnings {
            buffers.iter().chain(&*wear).chain([&call]).for_each(Permit::excuse);
        }
        call
    }

    /// Counts an answer of this length.
    pub fn hold(&self, bytes: usize, has_earnings: bool) -> Permit {
        let answer = self.quotas.calls.take(&self.holder, CALL_BYTES + bytes);
        if has_earnings {
            answer.excuse();
        }
        answer
    }

    pub fn is_overfull(&self) -> bool {
        self.quotas.calls.is_overfull() || self.quotas.buffers.is_overfull()
    }

    pub async fn cleared(&self) {
        self.quotas.calls.cleared().await;
        self.quotas.buffers.cleared().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_pieces_of_a_body_buy_more_reading_and_only_once() {
        let memory = Quotas::new(1 << 20).enter(Holder::new([10, 0, 0, 1].into()));
        let bought_by = |pieces: &[usize]| {
            pieces.iter().for_each(|bytes| memory.note_body(*bytes));
            memory.take_dense_read()
        };
        assert_eq!(bought_by(&[PIECE_BYTES; 100]), READ_BYTES_DENSE);
        assert_eq!(bought_by(&[PIECE_BYTES + 800]), READ_BYTES_DENSE + 700);
        assert_eq!(bought_by(&[1_900; 100]), READ_BYTES_PREPAID);
        assert_eq!(bought_by(&[]), READ_BYTES_DENSE);
    }
}
