//! Asking for amendments just when an answer or a token shows that the wallet lacks some.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::pending;
use harbormint_client::{Attempt, Mint};
use harbormint_protocol::{Conflict, Inputs, KeysetId, Note, Request};
use harbormint_reserve::{Accounts, Reserve};

use super::Network;
use crate::{Miss, limits::ROUTE_TIMEOUT_MS, operations::rotation::successor};

impl<M: Mint, R: Accounts + Reserve> Network<M, R> {
    /// Follows the amendments of the first gateway that answers within `patience`.
    pub(super) async fn follow_first_gateway(&self, patience: Duration) {
        // Each is asked once unless it is busy, so that gateways which refuse calls do not use up the patience.
        let routes = self.mint.first(self.question_routes);
        let (tries, failures) = (&AtomicUsize::new(0), &AtomicUsize::new(0));
        let follow = |mint| async move {
            // No route has a second try before all have had their first.
            if tries.fetch_add(1, Relaxed) >= self.question_routes {
                pending().await
            }
            let Err(error) = M::follow_amendments(mint, &self.federation).await else {
                return Ok(());
            };
            if error.retry_after().is_some() {
                tries.fetch_sub(1, Relaxed);
            } else if failures.fetch_add(1, Relaxed) + 1 == self.question_routes {
                return Ok(());
            }
            Err(error.into())
        };
        _ = routes.ask(patience, follow).await;
    }

    /// Follows the amendments if `notes` are of an unknown keyset. That may be so afterwards too.
    pub(crate) async fn learn_keysets(&self, notes: &[Note]) {
        if notes.iter().any(|note| self.federation.keyset(note.keyset).is_none()) {
            let routes = self.mint.first(self.question_routes);
            let followed = routes.ask(self.timeout, |mint| async move {
                Ok(mint.follow_amendments(&self.federation).await?)
            });
            let _ = followed.await;
        }
    }

    /// An answer that does not verify may bear a newcomer's signature, and will at the next try.
    pub(super) async fn believe<T>(&self, mint: &M, verified: Option<T>) -> Result<T, Miss> {
        if verified.is_none() {
            _ = mint.follow_amendments(&self.federation).await;
        }
        verified.ok_or_else(|| Miss::new("an answer did not verify"))
    }

    /// `request`, with its deposit attested anew if a former roster has done that. Its id stays.
    ///
    /// `None` if it was accepted already. Nobody may be able to attest that again, since the reserve may have been replaced.
    pub(super) async fn for_this_roster(
        &self,
        mint: &M,
        request: &Arc<Request>,
        attempt: Attempt,
    ) -> Result<Option<Arc<Request>>, Miss> {
        let Inputs::Deposit(attested) = &request.inputs else { return Ok(Some(request.clone())) };
        if attempt == Attempt::Later {
            _ = mint.follow_amendments(&self.federation).await;
        }
        if self.federation.roster_number() == 0 || attested.verify(&self.federation) {
            return Ok(Some(request.clone()));
        }
        let record = self.look_up(mint, &[request.terms.tag], None).await?.pop().flatten();
        if record.is_some_and(|it| it.acceptance.id == request.summary().id(self.federation.id())) {
            return Ok(None);
        }
        let anew = mint.attest_deposit(attested.fact.transfer).await.map_err(Miss::of_pausable)?;
        let inputs = self
            .believe(mint, (anew.fact == attested.fact).then_some(Inputs::Deposit(anew)))
            .await?;
        Ok(Some(Arc::new(Request { inputs, ..Request::clone(request) })))
    }

    /// A route that shows records in these keysets must show the keysets too.
    pub(super) async fn learn_at(&self, mint: &M, keysets: BTreeSet<KeysetId>) -> Result<(), Miss> {
        let are_known = || keysets.iter().all(|id| self.federation.keyset(*id).is_some());
        if !are_known() {
            _ = mint.follow_amendments(&self.federation).await;
        }
        are_known().then_some(()).ok_or_else(withheld)
    }

    /// Asks whether a signed restart has lost `keyset`, after a request in it got no answer.
    ///
    /// A gateway that still has the lost links takes the guardians' rejections for lies, and says nothing.
    pub(super) async fn learn_of_loss(&self, keyset: KeysetId) {
        if self.federation.amendments().announced().any(|it| it.id() == keyset) {
            let patience = self.timeout.min(Duration::from_millis(ROUTE_TIMEOUT_MS));
            let asked = self.mint.ask(patience, |mint| async move {
                Ok(mint.follow_amendments(&self.federation).await?)
            });
            _ = asked.await;
        }
    }

    /// A retired keyset has a successor, and a closed one may.
    pub(super) async fn learn_successor(
        &self,
        mint: &M,
        keyset: KeysetId,
        conflict: Conflict,
    ) -> Result<(), Miss> {
        let is_known = || successor(&self.federation, keyset).is_some();
        if matches!(conflict, Conflict::KeysetRetired | Conflict::KeysetClosed) && !is_known() {
            _ = mint.follow_amendments(&self.federation).await;
        }
        (conflict != Conflict::KeysetRetired || is_known()).then_some(()).ok_or_else(withheld)
    }
}

fn withheld() -> Miss {
    Miss::new("it does not show the mint's new keys")
}
