//! One file on a simulated disk: what is safe, what is not yet, and how a write is torn.

use std::{sync::Arc, time::SystemTime};

use commonware_runtime::BlobVersion;
use commonware_utils::sync::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

pub struct File {
    pub version: BlobVersion,
    /// What reads see.
    pub cached: Vec<u8>,
    /// What is safe, but for `unsynced`.
    pub saved: Vec<u8>,
    /// Each with the time from which it is safe, if a sync has begun since.
    pub unsynced: Vec<(Change, Option<SystemTime>)>,
    pub is_poisoned: bool,
    pub lease: Arc<()>,
}

pub enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

/// A torn write is kept or lost in pieces of this size, or cut short at any byte.
const SECTOR_BYTES: usize = 512;

impl File {
    pub fn new(version: BlobVersion, saved: Vec<u8>) -> Arc<Mutex<Self>> {
        let (cached, unsynced, lease) = (saved.clone(), Vec::new(), Arc::default());
        Arc::new(Mutex::new(Self { version, cached, saved, unsynced, is_poisoned: false, lease }))
    }

    pub fn is_at_rest(&self, now: SystemTime) -> bool {
        !self.cached.is_empty()
            && self.unsynced.iter().all(|(_, at)| at.is_some_and(|at| at <= now))
    }

    pub fn save_all(&mut self) {
        self.saved.clone_from(&self.cached);
        self.unsynced.clear();
    }
}

impl Change {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Write(offset, data) => write(bytes, *offset, data),
            Self::Resize(len) => bytes.resize(*len, 0),
        }
    }

    pub fn tear(&self, bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
        let Self::Write(offset, data) = self else { return };
        match rng.random_range(0..3) {
            0 => {}
            1 => write(bytes, *offset, &data[..rng.random_range(0..=data.len())]),
            _ => (0..).zip(data.chunks(SECTOR_BYTES)).filter(|_| rng.random()).for_each(
                |(i, sector)| {
                    write(bytes, offset + i * SECTOR_BYTES, sector);
                },
            ),
        }
    }
}

fn write(bytes: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if !data.is_empty() {
        bytes.resize(bytes.len().max(offset + data.len()), 0);
        bytes[offset..][..data.len()].copy_from_slice(data);
    }
}
