//! After an adoption, has the reserve make again the settled payouts that its journal lacks.
//!
//! The books keep only a hash of those, so they are found by reading every record in the store. The
//! ledger remembers that this is due, so a guardian that is restarted in between begins again.

use std::{convert::Infallible, pin::pin, sync::Arc};

use commonware_macros::select;
use futures::StreamExt;
use harbormint_ledger::redemption_in;
use harbormint_protocol::{Acceptance, AdoptionStep, Digest, Finding};
use harbormint_reserve::{Reserve, Subject};

use crate::{
    Error, Runtime,
    guardian::Guardian,
    lane::spread::Admitted,
    limits::{
        CURSOR_CHECK_INTERVAL, DELIVERY_PAYOUTS_MIN, ENTRY_ORDERING_TIMEOUT, PAYOUT_INTERVAL,
        REPAY_INQUIRY_PAYOUTS,
    },
    payouts,
};

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    loop {
        let Some(generation) = due_other_than(&guardian, None).await else { continue };
        select! {
            _ = due_other_than(&guardian, Some(generation)) => {},
            ended = repay(&guardian, &reserve, generation) => ended?,
        }
    }
}

/// Waits until the generation for which repayment is due differs from `known`.
async fn due_other_than<E: Runtime>(
    guardian: &Guardian<E>,
    known: Option<Digest>,
) -> Option<Digest> {
    loop {
        guardian.context.sleep(CURSOR_CHECK_INTERVAL).await;
        let due = guardian.state.read().await.books.pinned().repayment_due_from(guardian.me);
        let due = due.filter(|_| guardian.may_order() && !guardian.is_paused());
        if due != known {
            return due;
        }
    }
}

/// Returns only if a damaged segment stops it, to be tried again after the repair.
async fn repay<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    generation: Digest,
) -> Result<(), Error> {
    let Some(mut lost) = find_lost(guardian, reserve).await else { return Ok(()) };
    tracing::warn!(payouts = lost.len(), "delivering the payouts that the adopted reserve lacks");
    // Oldest first, so that t guardians come to deliver the same ones at the same time.
    lost.sort_unstable_by_key(|redemption| redemption.position);
    for part in lost.chunks(DELIVERY_PAYOUTS_MIN) {
        while pay(guardian, reserve, part).await != Some(part.len()) {
            guardian.context.sleep(PAYOUT_INTERVAL).await;
        }
    }
    while let Some(entry) =
        Admitted::adoption(AdoptionStep::Repaid(generation), &guardian.federation)
    {
        guardian.lane.send(entry).await.map_err(|_| Error::Stopped)?;
        guardian.context.sleep(ENTRY_ORDERING_TIMEOUT).await;
    }
    Ok(())
}

/// The redemptions in the ledger whose payouts the reserve cursor does not cover.
async fn find_lost<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
) -> Option<Vec<Acceptance>> {
    let pieces = guardian.state.read().await.store.scan(redemption_in);
    let (mut pieces, mut unasked, mut lost) = (pin!(pieces), Vec::new(), Vec::new());
    while let Some(piece) = pieces.next().await {
        unasked.extend(piece.ok()?);
        while let Some(rest) = unasked.len().checked_sub(REPAY_INQUIRY_PAYOUTS) {
            lost.extend(unpaid(guardian, reserve, unasked.split_off(rest)).await);
        }
    }
    lost.extend(unpaid(guardian, reserve, unasked).await);
    Some(lost)
}

async fn unpaid<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    mut redemptions: Vec<Acceptance>,
) -> Vec<Acceptance> {
    loop {
        let subject = Subject::Redemptions(redemptions.iter().map(|it| it.id).collect());
        let finding = guardian.excerpt(reserve, subject).await.map(|it| it.finding);
        if let Some(Finding::Unpaid(ids)) = finding {
            redemptions.retain(|redemption| ids.contains(&redemption.id));
            return redemptions;
        }
        guardian.context.sleep(CURSOR_CHECK_INTERVAL).await;
    }
}

/// Delivers `part`, and returns how many of its payouts the reserve cursor then covers.
async fn pay<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    part: &[Acceptance],
) -> Option<usize> {
    guardian.may_order().then_some(())?;
    let paid = payouts::deliver(guardian, reserve, part).await?;
    match guardian.pinned_excerpt(reserve, Subject::Paid(paid)).await?.finding {
        Finding::Paid(pinned) => Some(pinned.len()),
        _ => None,
    }
}
