//! What the process has measured of the disk. The guardian only reads it.

use std::{
    mem::replace,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use tokio::sync::watch;

/// Whether the data folder's disk has room, and answers.
#[derive(Default)]
pub struct DiskHealth {
    is_tight: watch::Sender<bool>,
    is_short: AtomicBool,
    is_stuck: AtomicBool,
}

impl DiskHealth {
    /// While this is set, nothing is kept for peers that are behind.
    pub fn set_tight(&self, is_tight: bool) {
        self.is_tight.send_if_modified(|was| replace(was, is_tight) != is_tight);
    }

    /// While this is set, new requests are turned away. Returns what it was before.
    pub fn set_short(&self, is_short: bool) -> bool {
        self.is_short.swap(is_short, Relaxed)
    }

    /// While this is set, the guardian is not ready: a check of the disk is overdue, or has failed.
    pub fn set_stuck(&self, is_stuck: bool) {
        self.is_stuck.store(is_stuck, Relaxed);
    }

    /// Whether new requests are turned away for lack of room.
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    pub(crate) fn is_stuck(&self) -> bool {
        self.is_stuck.load(Relaxed)
    }

    pub(crate) fn is_tight(&self) -> watch::Receiver<bool> {
        self.is_tight.subscribe()
    }
}
