//! The ledger's two halves, which always stand at the same position.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use futures::future::BoxFuture;
use harbormint_ledger::{Amendments, Books, Credit, Credited, ReadSet};
use harbormint_protocol::{LedgerKey, Position, RequestId};
use harbormint_store::{Error, Store};

use crate::{Runtime, guardian::Guardian, metrics::show};

pub(crate) struct State<E: Runtime> {
    pub books: Books,
    pub store: Store<E>,
}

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

impl<E: Runtime> Guardian<E> {
    /// Looks up those of `keys` that need no disk, and reads the books at the same position.
    pub async fn glance<T>(&self, keys: &[LedgerKey], read: impl FnOnce(&Books) -> T) -> Glance<T> {
        let ((values, pages), books) = {
            let state = self.state.read().await;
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
            let state = self.state.read().await;
            (state.store.lookup(&keys), read(&state.books))
        };
        Ok((ReadSet::new(keys, values.await?), read))
    }

    /// Tells the other tasks of the ledger's amendments, once their keysets can be used.
    pub fn show_amendments(&self, amendments: &Arc<Amendments>) {
        let shown = &self.monitor.ballots.ledger;
        if !shown.are(amendments) {
            if let Some(keys) = self.keyring.follow(amendments) {
                self.workers.set_keys(keys);
            }
            shown.set(amendments);
        }
    }

    /// Tells the other tasks and operators what the books now say. A closed keyset is logged once in each run.
    pub fn show_books(&self, books: &Books) {
        self.show_amendments(books.amendments());
        let closed = books.supply().closed();
        for keyset in closed {
            if self.monitor.read(|status| !status.closed.contains(keyset)) {
                tracing::error!(%keyset, "a keyset is closed: more was spent of it than was issued");
            }
        }
        let pin = self.monitor.read(|status| status.pin);
        self.monitor.show_books(books);
        if books.pinned().pin() != pin {
            self.pin.note_move();
        }
        let unpaid = books.unpaid().count_in(self.me);
        self.payout_room.set_unpaid(unpaid);
        show(&self.metrics.own_unpaid, unpaid);
        show(&self.metrics.closed_keysets, closed.len());
        show(&self.metrics.position, books.mark().position.0);
    }
}

/// The deposits and redemptions in the ledger, for those who do not know the guardian's runtime.
pub trait Auditable: Send + Sync {
    /// `None` if it is not yet so long, or a segment is damaged.
    fn credits(&self, range: Range<u64>) -> BoxFuture<'_, Option<Vec<Credit>>>;

    /// Where each of `ids` was accepted, up to `end`. `None` if the ledger is shorter, or damaged.
    fn redemptions<'a>(
        &'a self,
        end: Position,
        ids: &'a [RequestId],
    ) -> BoxFuture<'a, Option<Vec<Option<Position>>>>;
}

impl<E: Runtime> Auditable for Guardian<E> {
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
