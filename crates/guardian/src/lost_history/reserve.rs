//! Holds the ledger against the receipts of the reserve's latest payouts.
//!
//! The reserve only carries them: what lacks t guardians' signatures counts for nothing. Deposits
//! prove nothing, since a sound ledger lacks any that is not claimed yet.

use std::{cmp::Reverse, convert::Infallible, sync::Arc};

use commonware_macros::select;
use harbormint_reserve::{Reserve, limits::SHOWN_PAYOUTS_MAX};

use crate::{
    Error, Runtime,
    guardian::Guardian,
    limits::{COMPARE_INTERVAL, COMPARE_PATIENCE, RESERVE_TIMEOUT},
};

/// How far the comparison has come since the guardian started.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Progress {
    /// The guardian does not serve yet.
    #[default]
    Asking,
    /// The reserve did not answer in time, and the guardian serves all the same.
    Postponed,
    Compared,
}

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    let Guardian { context, lost_history, .. } = &*guardian;
    let postpone = || {
        let progress = &mut lost_history.0.lock().reserve;
        if *progress == Progress::Asking {
            *progress = Progress::Postponed;
        }
    };
    loop {
        let give_up = async {
            context.sleep(COMPARE_PATIENCE).await;
            postpone();
            context.sleep(RESERVE_TIMEOUT).await;
        };
        let answer = select! {
            answer = reserve.latest_payouts() => answer.ok(),
            () = give_up => None,
        };
        let Some(mut receipts) = answer else {
            postpone();
            context.sleep(COMPARE_PATIENCE).await;
            continue;
        };
        receipts.truncate(SHOWN_PAYOUTS_MAX);
        receipts.sort_by_key(|receipt| Reverse(receipt.fact.position));
        for receipt in receipts {
            guardian.examine(Arc::new(receipt.into())).await;
        }
        lost_history.0.lock().reserve = Progress::Compared;
        context.sleep(COMPARE_INTERVAL).await;
    }
}
