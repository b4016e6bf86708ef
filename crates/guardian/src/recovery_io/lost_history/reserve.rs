//! Holds the ledger against the receipts of the reserve's latest payouts.
//!
//! The reserve only carries them: what lacks t guardians' signatures counts for nothing. Deposits
//! prove nothing, since a sound ledger lacks any that is not claimed yet.

use std::{cmp::Reverse, convert::Infallible, sync::Arc};

use harbormint_recovery::permissions::Comparison;
use harbormint_reserve::{Reserve, limits::SHOWN_PAYOUTS_MAX};

use super::LostHistory;
use crate::{
    Error, Runtime,
    limits::{COMPARE_INTERVAL, RESERVE_RETRY_INTERVAL},
    reserve::ask_reserve,
};

pub(crate) async fn run<E: Runtime>(
    lost_history: Arc<LostHistory<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    let context = &lost_history.context;
    let reach = |step: Comparison| {
        let comparison = &mut lost_history.known.lock().comparison;
        *comparison = step.max(*comparison);
    };
    loop {
        let Ok(mut receipts) = ask_reserve(context, reserve.latest_payouts()).await else {
            context.sleep(RESERVE_RETRY_INTERVAL).await;
            continue;
        };
        reach(Comparison::Examining);
        receipts.truncate(SHOWN_PAYOUTS_MAX);
        receipts.sort_by_key(|receipt| Reverse(receipt.fact.position));
        for receipt in receipts {
            lost_history.examine(Arc::new(receipt.into())).await;
        }
        reach(Comparison::Done);
        context.sleep(COMPARE_INTERVAL).await;
    }
}
