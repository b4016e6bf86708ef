//! After an adoption, puts each claim of a deposit behind the reserve's word that it is still there.
//!
//! So members need no new kind of certificate, and one that they hold stays good if its deposit does.

use std::{convert::Infallible, pin::pin, sync::Arc};

use futures::{StreamExt, stream};
use harbormint_protocol::{Finding, RequestId, Topic, TransferId};
use harbormint_reserve::{Reserve, Subject};
use harbormint_transport::fair::Reservation;
use tokio::sync::mpsc;

use crate::{
    Error, Runtime, guardian::Guardian, lane::spread::Admitted, limits::RESERVE_CALLS_MAX,
    serve::reply::Outbox,
};

/// A verified request that claims `transfer`.
pub(crate) struct Claim {
    pub transfer: TransferId,
    pub id: RequestId,
    pub entry: Admitted,
    pub outbox: Outbox,
    pub reservation: Reservation,
}

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
    mut claims: mpsc::Receiver<Claim>,
) -> Result<Infallible, Error> {
    let (guardian, reserve) = (&*guardian, &reserve);
    let look_up = |claim: Claim| async move {
        let _call = guardian.reserve_calls.acquire().await;
        let excerpt = guardian.pinned_excerpt(reserve, Subject::Deposit(claim.transfer)).await;
        let found = excerpt.filter(|it| it.finding == Finding::Deposited(claim.transfer));
        (found.and_then(|it| Admitted::excerpt(it, &guardian.federation)), claim)
    };
    let claims = stream::poll_fn(|cx| claims.poll_recv(cx));
    let mut claims = pin!(claims.map(look_up).buffer_unordered(RESERVE_CALLS_MAX));
    while let Some((excerpt, Claim { id, entry, outbox, reservation, .. })) = claims.next().await {
        let Some(excerpt) = excerpt else {
            outbox.put_off(Topic::Request(id), guardian.is_paused());
            continue;
        };
        guardian.watches.lock().mark_admitted(id, reservation, guardian.context.current());
        // Only this task orders such excerpts, so no other comes between the two.
        for entry in [excerpt, entry] {
            guardian.lane.send(entry).await.map_err(|_| Error::Stopped)?;
        }
    }
    Err(Error::Stopped)
}
