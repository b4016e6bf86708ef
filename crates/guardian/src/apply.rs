//! Puts a finalized block through the ledger, and tells those who wait.

use std::sync::Arc;

use harbormint_ledger::{Decision, View, keys};
use harbormint_ordering::{Batch, Block};
use harbormint_protocol::{Statement, VerifiedEntry};

use crate::{
    Error, Runtime,
    checked::Checked,
    entries::vouched,
    guardian::Guardian,
    limits::{APPLY_ENTRIES_TARGET, FOLLOW_INTERVAL},
    metrics::{Stage, show},
    sign::{self, Awaited, Drafts},
};

/// Batches that are applied at one go.
///
/// Each go waits for the lock and perhaps the disk. On a busy machine that takes longer than the
/// work on a small batch, so a block's batches go together.
#[derive(Default)]
struct Stretch {
    entries: Vec<VerifiedEntry>,
    drafts: Drafts,
}

pub(crate) async fn block<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    block: &Block<Checked>,
) -> Result<(), Error> {
    let (since, _queued) = (guardian.context.current(), guardian.metrics.enqueue(Stage::Apply));
    let (mut awaited, mut batches) = (Vec::new(), block.batches.iter().peekable());
    while batches.peek().is_some() {
        let mut stretch = Stretch::default();
        while stretch.entries.len() < APPLY_ENTRIES_TARGET
            && let Some(batch) = batches.next()
        {
            stretch.add(guardian, batch).ok_or(Error::InvalidBlock(block.anchor.height()))?;
        }
        let decisions = decide(guardian, &stretch.entries).await?;
        awaited.extend(announce(guardian, decisions, &stretch.drafts));
    }
    guardian.metrics.observe(Stage::Apply, since, guardian.context.current());
    sign::release(guardian, block.anchor.height(), awaited).await;
    Ok(())
}

impl Stretch {
    /// `None` if the batch does not decode.
    fn add<E: Runtime>(&mut self, guardian: &Guardian<E>, batch: &Batch<Checked>) -> Option<()> {
        if let Some(checked) = &batch.checked {
            guardian.metrics.observe(Stage::Order, checked.since, guardian.context.current());
            self.entries.extend_from_slice(&checked.entries);
            self.drafts.take_over(&checked.drafts);
        } else {
            let decode = || vouched(&guardian.federation, &batch.payload);
            self.entries.extend(guardian.metrics.charge(Stage::Apply, decode)?);
        }
        Some(())
    }
}

async fn decide<E: Runtime>(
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
