//! Work that is done once for all who want it at the same time.

use commonware_utils::sync::Mutex;
use futures::{
    FutureExt,
    future::{BoxFuture, WeakShared},
};

/// The work goes on while anyone waits for it, and is dropped with the last of them.
#[derive(Debug)]
pub(super) struct Joint<T>(Mutex<Option<WeakShared<BoxFuture<'static, T>>>>);

impl<T> Default for Joint<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> Joint<T> {
    /// The outcome of the work that is under way. If there is none, it does `work`.
    pub fn join<W: Future<Output = T> + Send + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        let mut current = self.0.lock();
        let under_way = current.as_ref().and_then(WeakShared::upgrade);
        let shared = under_way.filter(|it| it.peek().is_none());
        let shared = shared.unwrap_or_else(|| work.boxed().shared());
        *current = shared.downgrade();
        shared
    }
}
