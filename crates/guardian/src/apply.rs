//! Puts a finalized block through the ledger, and tells those who wait.

use std::sync::Arc;

use harbormint_ledger::{Decision, View, keys};
use harbormint_ordering::{Batch, Block};
use harbormint_protocol::{Statement, VerifiedEntry};

use crate::{
    Error, Runtime,
    checked::Checked,
    guardian::Guardian,
    limits::FOLLOW_INTERVAL,
    metrics::{Stage, show},
    sign::{self, Awaited, Drafts},
    validate,
};

pub(crate) async fn block<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    block: &Block<Checked>,
) -> Result<(), Error> {
    let (since, _queued) = (guardian.context.current(), guardian.metrics.enqueue(Stage::Apply));
    let mut awaited = Vec::new();
    for Batch { payload, checked, .. } in &block.batches {
        let (entries, drafts) = match checked {
            Some(checked) => {
                guardian.metrics.observe(Stage::Order, checked.since, since);
                (checked.entries.clone(), checked.drafts.clone())
            }
            None => {
                let decode = || validate::vouched(&guardian.federation, payload);
                let entries = guardian.metrics.charge(Stage::Apply, decode);
                (entries.ok_or(Error::InvalidBlock(block.anchor.height()))?.into(), Arc::default())
            }
        };
        let decisions = batch(guardian, &entries).await?;
        awaited.extend(announce(guardian, decisions, &drafts));
    }
    guardian.metrics.observe(Stage::Apply, since, guardian.context.current());
    sign::release(guardian, awaited).await;
    Ok(())
}

async fn batch<E: Runtime>(
    guardian: &Guardian<E>,
    entries: &[VerifiedEntry],
) -> Result<Vec<Decision>, Error> {
    // Only this task writes to the state, so the view is still true when the lock is taken.
    let view = view(guardian, entries).await?;
    let mut state = guardian.state.write().await;
    guardian.metrics.charge(Stage::Apply, || {
        let applied = state.books.apply(view, entries)?;
        for (key, value) in &applied.inserts {
            state.store.insert(*key, value);
        }
        guardian.monitor.show_books(&state.books);
        show(&guardian.metrics.position, state.books.mark().position.0);
        Ok(applied.decisions)
    })
}

/// Waits for the repair of a damaged segment, since no block can be skipped.
async fn view<E: Runtime>(
    guardian: &Guardian<E>,
    entries: &[VerifiedEntry],
) -> Result<View, Error> {
    loop {
        match guardian.view(keys(entries)).await {
            Ok((view, _)) => return Ok(view),
            Err(harbormint_store::Error::Damaged(_)) => {
                guardian.context.sleep(FOLLOW_INTERVAL).await
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// Sends the refusals, and returns what is to be signed. Nothing is signed that nobody waits for.
fn announce<E: Runtime>(
    guardian: &Guardian<E>,
    decisions: Vec<Decision>,
    drafts: &Drafts,
) -> Vec<Awaited> {
    let refused = decisions.iter().filter(|d| matches!(d, Decision::Refused(_))).count();
    guardian.metrics.count("refused", refused);
    guardian.metrics.count("accepted", decisions.len() - refused);

    let mut awaited = Vec::new();
    let mut watches = guardian.watches.lock();
    for decision in decisions {
        let watchers = watches.take(decision.id());
        match decision {
            Decision::Accepted(_) if watchers.is_empty() => {}
            Decision::Accepted(accepted) => awaited.push(Awaited::new(accepted, watchers, drafts)),
            Decision::Refused(refusal) => {
                watchers
                    .iter()
                    .for_each(|watcher| watcher.state(vec![Statement::Refused(refusal)]));
            }
        }
    }
    awaited
}
