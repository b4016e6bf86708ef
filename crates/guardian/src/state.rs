//! The ledger's two halves, which always stand at the same position.

use std::{collections::BTreeMap, convert::Infallible, ops::Range, sync::Arc};

use futures::future::BoxFuture;
use harbormint_ledger::{Books, Credit, Credited, ReadSet};
use harbormint_protocol::{LedgerKey, Position, RequestId};
use harbormint_store::{Error, Files, Store};
use tokio::sync::RwLockReadGuard;

use crate::{
    Runtime,
    limits::SAMPLE_INTERVAL,
    lock::{WriteGuard, WriterFirst},
    metrics::{Metrics, show},
    status::Auditable,
};

pub(crate) struct State<E: Runtime> {
    pub books: Books,
    pub store: Store<E>,
}

/// The state, for the stages that read it.
pub(crate) struct Ledger<E: Runtime>(WriterFirst<State<E>>);

/// The one handle that can change the state. `apply` owns it.
pub(crate) struct LedgerWriter<E: Runtime>(Arc<Ledger<E>>);

/// What memory alone says about some keys.
pub(crate) struct Glance<T> {
    /// It lacks the keys that need the disk.
    pub read_set: ReadSet,
    /// What was read of the books, at the same position.
    pub books: T,
    /// How many pages each of those keys needs.
    cold: BTreeMap<LedgerKey, u32>,
}

impl<T> Glance<T> {
    /// How many pages a look-up of `keys` would read. If none, the read set has them all.
    pub fn pages(&self, keys: impl IntoIterator<Item = LedgerKey>) -> u32 {
        keys.into_iter().filter_map(|key| self.cold.get(&key)).sum()
    }
}

impl<E: Runtime> LedgerWriter<E> {
    pub fn new(state: State<E>) -> Self {
        Self(Arc::new(Ledger(WriterFirst::new(state))))
    }

    pub fn reader(&self) -> &Arc<Ledger<E>> {
        &self.0
    }

    pub async fn write(&self) -> WriteGuard<'_, State<E>> {
        self.0.0.write().await
    }
}

impl<E: Runtime> Ledger<E> {
    pub async fn read(&self) -> RwLockReadGuard<'_, State<E>> {
        self.0.read().await
    }

    /// Looks up those of `keys` that need no disk, and reads the books at the same position.
    pub async fn glance<T>(&self, keys: &[LedgerKey], read: impl FnOnce(&Books) -> T) -> Glance<T> {
        let ((values, pages), books) = {
            let state = self.read().await;
            (state.store.glance(keys), read(&state.books))
        };
        let mut cold = BTreeMap::new();
        for pages in pages().chunk_by(usize::eq) {
            cold.insert(keys[pages[0]], pages.len() as u32);
        }
        let known = keys.iter().copied().zip(values).filter(|(key, _)| !cold.contains_key(key));
        let (keys, values) = known.unzip();
        Glance { read_set: ReadSet::new(keys, values), books, cold }
    }

    /// Looks up all of `keys` at one position, and says which. No lock is held while the disk works.
    pub async fn read_set(&self, keys: Vec<LedgerKey>) -> Result<(ReadSet, Position), Error> {
        self.read_set_with(keys, |books| books.mark().position).await
    }

    /// Looks up all of `keys`, and reads the books at the same position.
    pub async fn read_set_with<T>(
        &self,
        keys: Vec<LedgerKey>,
        read: impl FnOnce(&Books) -> T,
    ) -> Result<(ReadSet, T), Error> {
        let (values, read) = {
            let state = self.read().await;
            (state.store.lookup(&keys), read(&state.books))
        };
        Ok((ReadSet::new(keys, values.await?), read))
    }
}

impl<E: Runtime> Auditable for Ledger<E> {
    fn credits(&self, range: Range<u64>) -> BoxFuture<'_, Option<Vec<Credit>>> {
        Box::pin(async move {
            let keys = Credited::keys(range.clone());
            let (read_set, list) =
                self.read_set_with(keys, |books| books.credited().clone()).await.ok()?;
            list.read(&read_set, range)
        })
    }

    fn redemptions<'a>(
        &'a self,
        end: Position,
        ids: &'a [RequestId],
    ) -> BoxFuture<'a, Option<Vec<Option<Position>>>> {
        Box::pin(async move {
            let keys = ids.iter().map(RequestId::redemption_key).collect();
            let (read_set, position) = self.read_set(keys).await.ok()?;
            let find = |id: &RequestId| read_set.redemption(*id).filter(|it| *it <= end);
            (position >= end).then(|| ids.iter().map(find).collect())
        })
    }
}

/// Keeps the index's gauges up to date.
/// Shows what the index holds, and what it costs in reads that it holds no more.
pub(crate) async fn show_index<E: Runtime>(
    context: E,
    ledger: Arc<Ledger<E>>,
    metrics: Arc<Metrics>,
    files: Files<E>,
) -> Result<Infallible, crate::Error> {
    loop {
        let page_reads = &metrics.page_reads;
        page_reads.inc_by(files.page_reads() - page_reads.get());
        show(&metrics.index_bytes, ledger.read().await.store.index_bytes());
        context.sleep(SAMPLE_INTERVAL).await;
    }
}
