//! Counts what each session holds, so that all of them together cannot fill our memory.

use commonware_runtime::{Error, IoBufs, Stream};
use harbormint_transport::{Guest, Place, Room};

use crate::limits::{FRAME_HEADER_BYTES_MAX, FRAME_WEIGHT};

/// One session's use of the memory that sessions share.
#[derive(Clone)]
pub(crate) struct Memory {
    pub room: Room,
    pub guest: Guest,
}

/// Counts a frame from when it is announced until the next is asked for.
pub(crate) struct Counted<I> {
    stream: I,
    memory: Memory,
    frame: Option<Place>,
}

impl Memory {
    pub fn hold(&self, bytes: usize) -> Place {
        self.room.take(&self.guest, bytes)
    }

    pub fn count<I>(&self, stream: I) -> Counted<I> {
        Counted { stream, memory: self.clone(), frame: None }
    }

    #[cfg(test)]
    pub fn plenty() -> Self {
        Self { room: Room::new(usize::MAX), guest: Guest::default() }
    }
}

impl<I: Stream> Stream for Counted<I> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        self.frame = (len > FRAME_HEADER_BYTES_MAX).then(|| self.memory.hold(len * FRAME_WEIGHT));
        self.stream.recv(len).await
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}
