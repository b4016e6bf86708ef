//! Keeps few files open, since the ledger grows for ever and a process's descriptors do not.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use commonware_runtime::{Error as RuntimeError, ReadOptions};
use commonware_utils::sync::Mutex;
use harbormint_disk::{Error as FileError, Partition, Quarantine};
use tokio::sync::{Mutex as AsyncMutex, Semaphore};

use crate::limits::{CLOSE_WAIT, CLOSE_WAITS_MAX, OPEN_FILES_MAX, REOPENS_MAX};
use crate::segment::{self, ReadError};
use crate::{Hash, Runtime};

/// The files of one folder that are kept open.
pub(crate) struct OpenFiles<E: Runtime> {
    context: E,
    partition: Partition<'static>,
    quarantine: Quarantine,
    /// The one that was used last is at the back.
    recent: Mutex<VecDeque<Arc<E::Blob>>>,
    reopens: Semaphore,
}

/// One file, which is opened whenever it is needed.
pub(crate) struct Descriptor<E: Runtime> {
    files: Arc<OpenFiles<E>>,
    name: Hash,
    state: AsyncMutex<State<E::Blob>>,
}

struct State<B> {
    /// The runtime opens a file only once, so all who use it share this.
    blob: Weak<B>,
    len: u64,
    /// Set once the name no longer leads to this file. If it was open then, it stays so.
    removed: Option<Option<Arc<B>>>,
}

impl<E: Runtime> OpenFiles<E> {
    pub fn new(context: E, partition: Partition<'static>, quarantine: Quarantine) -> Arc<Self> {
        let reopens = Semaphore::new(REOPENS_MAX);
        Arc::new(Self { context, partition, quarantine, recent: Mutex::default(), reopens })
    }

    /// Opens nothing yet.
    pub fn descriptor(self: &Arc<Self>, name: Hash) -> Arc<Descriptor<E>> {
        let state = AsyncMutex::new(State { blob: Weak::new(), len: 0, removed: None });
        Arc::new(Descriptor { files: self.clone(), name, state })
    }

    fn keep_open(&self, blob: &Arc<E::Blob>) {
        let mut recent = self.recent.lock();
        recent.retain(|other| !Arc::ptr_eq(other, blob));
        recent.push_back(blob.clone());
        let oldest = (recent.len() > OPEN_FILES_MAX).then(|| recent.pop_front());
        // Others need not wait for it to be closed.
        drop(recent);
        drop(oldest);
    }

    async fn open(&self, name: &Hash) -> Result<(E::Blob, u64), RuntimeError> {
        let Self { context, partition, .. } = self;
        let mut waits = 0;
        loop {
            match context.open_versioned(partition.name, name, partition.versions()).await {
                // Another thread is just closing it.
                Err(RuntimeError::BlobAlreadyOpen(..)) if waits < CLOSE_WAITS_MAX => waits += 1,
                opened => return opened.map(|(blob, len, _)| (blob, len)),
            }
            context.sleep(CLOSE_WAIT).await;
        }
    }
}

impl<E: Runtime> Descriptor<E> {
    pub fn name(&self) -> &Hash {
        &self.name
    }

    /// The open file and its length. One that does not exist is made.
    pub async fn open(&self) -> Result<(Arc<E::Blob>, u64), ReadError> {
        let mut state = self.state.lock().await;
        if let Some(kept) = &state.removed {
            return Ok((kept.clone().ok_or(ReadError::Removed)?, state.len));
        }
        let blob = match state.blob.upgrade() {
            Some(blob) => blob,
            None => {
                let _turn = self.files.reopens.acquire().await;
                let (blob, len) = self.files.open(&self.name).await.map_err(|cause| {
                    if FileError::is_damage(&cause) { ReadError::Damage } else { cause.into() }
                })?;
                let blob = Arc::new(blob);
                (state.blob, state.len) = (Arc::downgrade(&blob), len);
                blob
            }
        };
        self.files.keep_open(&blob);
        Ok((blob, state.len))
    }

    /// Reads `most` bytes at `offset`, or those before `end`. Nothing is verified.
    pub async fn read(
        &self,
        offset: u64,
        most: usize,
        end: u64,
        options: ReadOptions,
    ) -> Result<Bytes, ReadError> {
        let (blob, len) = self.open().await?;
        // It was cut short, or deleted, while it was closed.
        if len < end.min(offset + most as u64) {
            return Err(ReadError::Damage);
        }
        let read = || segment::read(&*blob, offset, most, end, options);
        let cause = match read().await {
            Ok(bytes) => return Ok(bytes),
            Err(cause) => cause,
        };
        // A bad sector fails again, and in this file alone. Other errors say nothing of the file.
        let OpenFiles { quarantine, partition, .. } = &*self.files;
        let _alone = self.state.lock().await;
        if quarantine.reads_beside(*partition, &self.name) {
            return read().await.map_err(|_| ReadError::Damage);
        }
        Err(cause.into())
    }

    /// Notes the length that the open file has been given.
    pub async fn set_len(&self, len: u64) {
        self.state.lock().await.len = len;
    }

    /// Call it before the file is removed, or a later read would make an empty one.
    pub async fn retire(&self) {
        let mut state = self.state.lock().await;
        let blob = state.blob.upgrade();
        if let Some(blob) = &blob {
            self.files.recent.lock().retain(|other| !Arc::ptr_eq(other, blob));
        }
        state.removed = Some(blob);
    }
}
