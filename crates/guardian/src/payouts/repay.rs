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

use super::Payer;
use crate::{
    Error, Runtime,
    lane::spread::Admitted,
    limits::{
        CURSOR_CHECK_INTERVAL, DELIVERY_PAYOUTS_MIN, ENTRY_ORDERING_TIMEOUT, PAYOUT_INTERVAL,
        REPAY_INQUIRY_PAYOUTS,
    },
};

pub(crate) async fn run<E: Runtime>(
    payer: Arc<Payer<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    loop {
        let Some(generation) = due_other_than(&payer, None).await else { continue };
        select! {
            _ = due_other_than(&payer, Some(generation)) => {},
            ended = repay(&payer, &reserve, generation) => ended?,
        }
    }
}

/// Waits until the generation for which repayment is due differs from `known`.
async fn due_other_than<E: Runtime>(payer: &Payer<E>, known: Option<Digest>) -> Option<Digest> {
    loop {
        payer.context.sleep(CURSOR_CHECK_INTERVAL).await;
        let due = payer.ledger.read().await.books.pinned().repayment_due_from(payer.seat.me);
        let due = due.filter(|_| payer.cursor.may_order() && !payer.cursor.is_paused());
        if due != known {
            return due;
        }
    }
}

/// Returns only if a damaged segment stops it, to be tried again after the repair.
async fn repay<E: Runtime>(
    payer: &Payer<E>,
    reserve: &impl Reserve,
    generation: Digest,
) -> Result<(), Error> {
    let Some(mut lost) = find_lost(payer, reserve).await else { return Ok(()) };
    tracing::warn!(payouts = lost.len(), "delivering the payouts that the adopted reserve lacks");
    // Oldest first, so that t guardians come to deliver the same ones at the same time.
    lost.sort_unstable_by_key(|redemption| redemption.position);
    for part in lost.chunks(DELIVERY_PAYOUTS_MIN) {
        while pay(payer, reserve, part).await != Some(part.len()) {
            payer.context.sleep(PAYOUT_INTERVAL).await;
        }
    }
    while let Some(entry) =
        Admitted::adoption(AdoptionStep::Repaid(generation), &payer.seat.federation)
    {
        payer.lane.send(entry).await.map_err(|_| Error::Stopped)?;
        payer.context.sleep(ENTRY_ORDERING_TIMEOUT).await;
    }
    Ok(())
}

/// The redemptions in the ledger whose payouts the reserve cursor does not cover.
async fn find_lost<E: Runtime>(
    payer: &Payer<E>,
    reserve: &impl Reserve,
) -> Option<Vec<Acceptance>> {
    let pieces = payer.ledger.read().await.store.scan(redemption_in);
    let (mut pieces, mut unasked, mut lost) = (pin!(pieces), Vec::new(), Vec::new());
    while let Some(piece) = pieces.next().await {
        unasked.extend(piece.ok()?);
        while let Some(rest) = unasked.len().checked_sub(REPAY_INQUIRY_PAYOUTS) {
            lost.extend(unpaid(payer, reserve, unasked.split_off(rest)).await);
        }
    }
    lost.extend(unpaid(payer, reserve, unasked).await);
    Some(lost)
}

async fn unpaid<E: Runtime>(
    payer: &Payer<E>,
    reserve: &impl Reserve,
    mut redemptions: Vec<Acceptance>,
) -> Vec<Acceptance> {
    loop {
        let subject = Subject::Redemptions(redemptions.iter().map(|it| it.id).collect());
        let finding = payer.cursor.excerpt(reserve, subject).await.map(|it| it.finding);
        if let Some(Finding::Unpaid(ids)) = finding {
            redemptions.retain(|redemption| ids.contains(&redemption.id));
            return redemptions;
        }
        payer.context.sleep(CURSOR_CHECK_INTERVAL).await;
    }
}

/// Delivers `part`, and returns how many of its payouts the reserve cursor then covers.
async fn pay<E: Runtime>(
    payer: &Payer<E>,
    reserve: &impl Reserve,
    part: &[Acceptance],
) -> Option<usize> {
    payer.cursor.may_order().then_some(())?;
    let paid = super::deliver(payer, reserve, part).await?;
    match payer.cursor.pinned_excerpt(reserve, Subject::Paid(paid)).await?.finding {
        Finding::Paid(pinned) => Some(pinned.len()),
        _ => None,
    }
}
