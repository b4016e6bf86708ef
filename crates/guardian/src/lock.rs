//! A lock whose writer never waits for a reader to be scheduled.
//!
//! A fair lock is handed to the readers in its queue, who hold it until their tasks next run. In a
//! flood that takes long, and applying would go at the pace of the sessions. So readers do not queue.

use std::ops::{Deref, DerefMut};

use tokio::sync::{Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};

pub(crate) struct WriterFirst<T> {
    lock: RwLock<T>,
    released: Notify,
}

pub(crate) struct WriteGuard<'a, T> {
    guard: RwLockWriteGuard<'a, T>,
    /// After the guard, so that it is dropped after it.
    _wake: WakeOnDrop<'a>,
}

struct WakeOnDrop<'a>(&'a Notify);

impl<T> WriterFirst<T> {
    pub fn new(value: T) -> Self {
        Self { lock: RwLock::new(value), released: Notify::new() }
    }

    pub async fn read(&self) -> RwLockReadGuard<'_, T> {
        loop {
            let released = self.released.notified();
            match self.lock.try_read() {
                Ok(guard) => return guard,
                Err(_) => released.await,
            }
        }
    }

    pub async fn write(&self) -> WriteGuard<'_, T> {
        // A writer that gives up its wait has kept readers out too.
        let _wake = WakeOnDrop(&self.released);
        WriteGuard { guard: self.lock.write().await, _wake }
    }
}

impl<T> Deref for WriteGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.guard
    }
}

impl<T> DerefMut for WriteGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.guard
    }
}

impl Drop for WakeOnDrop<'_> {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_reader_that_is_not_polled_keeps_no_writer_waiting() {
        let lock = WriterFirst::new(0);
        let (first, mut read) = (lock.write().now_or_never(), pin!(lock.read()));
        assert!((&mut read).now_or_never().is_none());
        drop(first);
        *lock.write().now_or_never().expect("the reader holds nothing") = 1;
        assert_eq!(read.now_or_never().as_deref(), Some(&1));
    }

    #[test]
    fn a_writer_that_gives_up_lets_readers_in() {
        let lock = WriterFirst::new(());
        let _held = lock.read().now_or_never();
        let (mut write, mut read) = (Box::pin(lock.write()), pin!(lock.read()));
        assert!((&mut write).now_or_never().is_none() && (&mut read).now_or_never().is_none());
        drop(write);
        assert!(read.now_or_never().is_some());
    }
}
