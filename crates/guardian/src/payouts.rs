//! Delivers redemptions to the reserve until its acknowledgement is in the ledger.
//!
//! Each guardian delivers only its own attestation. The reserve pays when it has t.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use harbormint_protocol::{Acceptance, Receipt, Statement};
use harbormint_reserve::Reserve;

use crate::{
    Error, Phase, Runtime,
    guardian::Guardian,
    limits::{PAYOUT_DELIVERY_MAX, PAYOUT_INTERVAL, PAYOUT_ORDERING_PATIENCE, RESERVE_TIMEOUT},
    spread::Admitted,
};

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    // Acknowledgements that are on their way through our lane, and since when.
    let mut acknowledged = BTreeMap::new();
    let mut was_reachable = true;
    loop {
        guardian.context.sleep(PAYOUT_INTERVAL).await;
        if guardian.monitor.read(|status| status.phase != Phase::Live || status.unpaid == 0) {
            continue;
        }
        let now = guardian.context.current();
        acknowledged.retain(|_, since| now < *since + PAYOUT_ORDERING_PATIENCE);
        let due: Vec<_> = {
            let state = guardian.state.read().await;
            let due = state.books.unpaid().filter(|unpaid| !acknowledged.contains_key(&unpaid.id));
            due.take(PAYOUT_DELIVERY_MAX).copied().collect()
        };
        if due.is_empty() {
            continue;
        }

        let (reserve, receipts) = (reserve.clone(), endorse(&guardian, due));
        let delivery = async move { reserve.endorse(receipts).await };
        let paid =
            guardian.context.timeout(RESERVE_TIMEOUT, delivery).await.ok().and_then(Result::ok);
        if was_reachable && paid.is_none() {
            tracing::warn!("the reserve does not answer: payouts wait until it does");
        }
        was_reachable = paid.is_some();

        for paid in paid.into_iter().flatten().take(PAYOUT_DELIVERY_MAX) {
            if let Some(entry) = Admitted::paid(paid, &guardian.federation) {
                guardian.lane.send(entry).await.map_err(|_| Error::Stopped)?;
                acknowledged.insert(paid.request, now);
            }
        }
    }
}

fn endorse<E: Runtime>(guardian: &Guardian<E>, due: Vec<Acceptance>) -> Vec<Receipt> {
    let bulletin = guardian.attest(due.iter().copied().map(Statement::Accepted).collect());
    let receipt = |(index, fact)| Receipt::new(fact, vec![bulletin.attestation(index)]);
    due.into_iter().enumerate().map(receipt).collect()
}
