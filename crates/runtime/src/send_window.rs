//! Bounds in bytes what waits to be sent, behind a queue that counts only messages.

use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::IoBuf;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Room for messages. Each gives its room back when the network drops it, sent or not. Clones share it.
#[derive(Clone)]
pub struct SendWindow(Arc<Semaphore>);

struct Unsent {
    bytes: IoBuf,
    _room: OwnedSemaphorePermit,
}

impl SendWindow {
    /// No message may be longer than `bytes`.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes)))
    }

    /// Waits until there is room for a message, and returns it for sending.
    pub async fn admit(&self, bytes: IoBuf) -> Bytes {
        let room = self.0.clone().acquire_many_owned(bytes.len() as u32).await;
        Bytes::from_owner(Unsent { bytes, _room: room.expect("it is never closed") })
    }

    /// The same, if there is room now.
    pub fn try_admit(&self, bytes: IoBuf) -> Option<Bytes> {
        let _room = self.0.clone().try_acquire_many_owned(bytes.len() as u32).ok()?;
        Some(Bytes::from_owner(Unsent { bytes, _room }))
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}
