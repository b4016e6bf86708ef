//! After an adoption, puts each claim of a deposit behind the reserve's word that it is still there.
//!
//! So members need no new kind of certificate, and one that they hold stays good if its deposit does.

use std::{convert::Infallible, pin::pin, sync::Arc};

use commonware_utils::sync::Mutex;
use futures::{StreamExt, stream};
use harbormint_protocol::{Finding, RequestId, Topic, TransferId};
use harbormint_reserve::{Reserve, Subject};
use harbormint_transport::fair::Reservation;
use tokio::sync::mpsc;

use super::CursorWatch;
use crate::{
    Error, Runtime, clients::reply::Outbox, lane::spread::Admitted, limits::RESERVE_CALLS_MAX,
    sign::watches::Watches,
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
    cursor: Arc<CursorWatch<E>>,
    watches: Arc<Mutex<Watches>>,
    lane: mpsc::Sender<Admitted>,
    reserve: impl Reserve,
    mut claims: mpsc::Receiver<Claim>,
) -> Result<Infallible, Error> {
    let (cursor, reserve) = (&*cursor, &reserve);
    let look_up = |claim: Claim| async move {
        let _call = cursor.calls.acquire().await;
        let excerpt = cursor.pinned_excerpt(reserve, Subject::Deposit(claim.transfer)).await;
        let found = excerpt.filter(|it| it.finding == Finding::Deposited(claim.transfer));
        (found.and_then(|it| Admitted::excerpt(it, &cursor.seat.federation)), claim)
    };
    let claims = stream::poll_fn(|cx| claims.poll_recv(cx));
    let mut claims = pin!(claims.map(look_up).buffer_unordered(RESERVE_CALLS_MAX));
    while let Some((excerpt, Claim { id, entry, outbox, reservation, .. })) = claims.next().await {
        let Some(excerpt) = excerpt else {
            outbox.put_off(Topic::Request(id), cursor.is_paused());
            continue;
        };
        watches.lock().mark_admitted(id, reservation, cursor.context.current());
        // Only this task orders such excerpts, so no other comes between the two.
        for entry in [excerpt, entry] {
            lane.send(entry).await.map_err(|_| Error::Stopped)?;
        }
    }
    Err(Error::Stopped)
}
