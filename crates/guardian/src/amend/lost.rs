//! After a signed restart, takes in the amendments that the reserve has and the ledger has lost.
//!
//! Wallets may have followed them too. Neither they nor the reserve ever follow a rival.

use harbormint_protocol::AmendmentStep;
use harbormint_reserve::Board;

use super::Amender;
use crate::{
    Error, Runtime,
    lane::spread::Admitted,
    limits::{ENTRY_ORDERING_TIMEOUT, RESERVE_RETRY_INTERVAL},
    reserve::ask_reserve,
};

/// Returns once the ledger has the head that the last restart names, or cannot get there.
pub(super) async fn take_in<E: Runtime>(
    amender: &Amender<E>,
    reserve: &impl Board,
) -> Result<(), Error> {
    let Amender { context, seat, monitor, .. } = amender;
    let federation = &seat.federation;
    let Some(named) = seat.eras.restarts().last().and_then(|it| it.amendments) else {
        return Ok(());
    };
    // How long the chain was when a link was last put in the lane, and when to do that again.
    let mut offered = None;
    loop {
        let may_answer = monitor.lifecycle().may_answer();
        let amendments = monitor.amendments();
        if amendments.chain.passes(federation.id(), named) {
            return Ok(());
        }
        let length = amendments.chain.0.len() as u64;
        let is_offered =
            offered.is_some_and(|(at, until)| at == length && context.current() < until);
        if may_answer
            && !is_offered
            && let Ok(link) = ask_reserve(context, reserve.link(length + 1)).await
        {
            let next =
                link.filter(|it| it.amendment.previous == amendments.chain.head(federation.id()));
            let Some(entry) =
                next.and_then(|it| Admitted::amendment(AmendmentStep::Lost(it), federation))
            else {
                tracing::error!(
                    "the reserve no longer shows an amendment that the restart has kept"
                );
                return Ok(());
            };
            amender.lane.send(entry).await.map_err(|_| Error::Stopped)?;
            offered = Some((length, context.current() + ENTRY_ORDERING_TIMEOUT));
        }
        context.sleep(RESERVE_RETRY_INTERVAL).await;
    }
}
