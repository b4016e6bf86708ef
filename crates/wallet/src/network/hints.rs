//! The calls about [hints](Hint).

use harbormint_reserve::{Accounts, Hint, Hints, wire::Signed};

use super::Network;
use crate::{Error, Miss};

impl<M, R: Accounts> Network<M, R> {
    /// Tries once. The payout is made, and a reserve of release 0.5 keeps none.
    pub(crate) async fn leave_hint(&self, hint: &Signed<Hint>) {
        let leave = |at| async move { Ok(R::leave_hint(at, hint.clone()).await) };
        _ = self.reserve.ask(self.timeout, leave).await;
    }

    pub(crate) async fn hints(&self, after: u64) -> Result<Hints, Error> {
        let list = |at| async move { R::hints(at, after).await.map_err(Miss::of_reserve) };
        self.reserve.ask(self.timeout, list).await
    }
}
