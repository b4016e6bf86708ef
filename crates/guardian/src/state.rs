//! The ledger's two halves, which always stand at the same position.

use harbormint_ledger::{Books, View};
use harbormint_protocol::{LedgerKey, Position};
use harbormint_store::{Error, Store};

use crate::{Runtime, guardian::Guardian};

pub(crate) struct State<E: Runtime> {
    pub books: Books,
    pub store: Store<E>,
}

impl<E: Runtime> Guardian<E> {
    /// Looks up all of `keys` at one position, and says which. No lock is held while the disk works.
    pub async fn view(&self, keys: Vec<LedgerKey>) -> Result<(View, Position), Error> {
        let (values, position) = {
            let state = self.state.read().await;
            (state.store.lookup(&keys), state.books.mark().position)
        };
        Ok((View::new(keys, values.await?), position))
    }
}
