//! Puts a finalized block through the ledger, and tells those who wait.

use std::sync::Arc;

use harbormint_ledger::{Decision, Ordered, ReadSet, keys};
use harbormint_ordering::{Batch, Block};
use harbormint_protocol::{GuardianId, Notice, Statement, price};

use crate::{
    Error, Runtime,
    checked::Checked,
    entries::vouched,
    guardian::Guardian,
    limits::{APPLY_ENTRIES_TARGET, FOLLOW_INTERVAL},
    metrics::Stage,
    serve::sign::{Awaited, Drafts},
};

/// Batches that are applied at one go.
///
/// Each go waits for the lock and perhaps the disk. On a busy machine that takes longer than the
/// work on a small batch, so a block's batches go together.
#[derive(Default)]
struct Stretch {
    entries: Vec<Ordered>,
    drafts: Drafts,
}

pub(crate) async fn block<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    block: &Block<Checked>,
) -> Result<(), Error> {
    let (since, _queued) = (guardian.context.current(), guardian.metrics.enqueue(Stage::Apply));
    let era = guardian.eras.number_at(block.anchor.height()) as u32;
    let era_start = guardian.eras.start_at(block.anchor.height());
    if guardian.monitor.read(|status| status.mark.position) < era_start {
        let mut state = guardian.state.write().await;
        state.books.skip_to(era_start, era);
        guardian.show_books(&state.books);
    }
    let (mut awaited, mut batches) = (Vec::new(), block.batches.iter().peekable());
    while batches.peek().is_some() {
        let mut stretch = Stretch::default();
        while stretch.entries.len() < APPLY_ENTRIES_TARGET
            && let Some(batch) = batches.next()
        {
            if stretch.add(guardian, batch).is_none() {
                let height = block.anchor.height();
                tracing::error!(height, "skipping a malformed batch: more than f guardians cheat");
                guardian.metrics.void_batches.inc();
            }
        }
        let decisions = decide(guardian, era, &stretch.entries).await?;
        awaited.extend(announce(guardian, decisions, &stretch.drafts));
    }
    guardian.metrics.observe(Stage::Apply, since, guardian.context.current());
    guardian.signer.release(block.anchor.height(), awaited).await;
    Ok(())
}

impl Stretch {
    /// `None` if the batch is malformed. Every guardian then leaves out all of it.
    fn add<E: Runtime>(&mut self, guardian: &Guardian<E>, batch: &Batch<Checked>) -> Option<()> {
        let in_lane = |entry| (GuardianId(batch.author), entry);
        if let Some(checked) = &batch.checked {
            guardian.metrics.observe(Stage::Order, checked.since, guardian.context.current());
            self.entries.extend(checked.entries.iter().cloned().map(in_lane));
            self.drafts.take_over(&checked.drafts);
        } else {
            let decode = || vouched(&guardian.federation, &batch.payload);
            self.entries
                .extend(guardian.metrics.charge(Stage::Apply, decode)?.into_iter().map(in_lane));
        }
        Some(())
    }
}

async fn decide<E: Runtime>(
    guardian: &Guardian<E>,
    era: u32,
    entries: &[Ordered],
) -> Result<Vec<Decision>, Error> {
    // Only this task writes to the state, so the read set is still true when the lock is taken.
    let read_set = read_set(guardian, entries).await?;
    let mut state = guardian.state.write().await;
    guardian.metrics.charge(Stage::Apply, || {
        let applied = state.books.apply(&guardian.federation, era, read_set, entries)?;
        for (key, value) in &applied.inserts {
            state.store.insert(*key, value);
        }
        guardian.show_books(&state.books);
        Ok(applied.decisions)
    })
}

/// Waits for the repair of a damaged segment, since no block can be skipped.
async fn read_set<E: Runtime>(
    guardian: &Guardian<E>,
    entries: &[Ordered],
) -> Result<ReadSet, Error> {
    loop {
        match guardian.read_set(keys(entries)).await {
            Ok((read_set, _)) => return Ok(read_set),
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
    let deferred = decisions.iter().filter(|d| matches!(d, Decision::Deferred { .. })).count();
    guardian.metrics.count("refused", refused);
    guardian.metrics.count("deferred", deferred);
    guardian.metrics.count("accepted", decisions.len() - refused - deferred);

    let mut awaited = Vec::new();
    let mut watches = guardian.watches.lock();
    for decision in decisions {
        // A copy in another's full lane ends no watch, or a cheat could end them at will.
        if matches!(decision, Decision::Deferred { lane, .. } if lane != guardian.me) {
            continue;
        }
        let watch = watches.take(decision.id());
        match decision {
            Decision::Accepted(accepted) => {
                let reward = accepted.verified().map(|it| price::reward(it.request()));
                let watchers = watch.accepted(reward.unwrap_or_default());
                if let Some(first) = watchers.first() {
                    guardian.give_weight(first, accepted.acceptance());
                    awaited.push(Awaited::new(accepted, watchers, drafts));
                }
            }
            Decision::Deferred { id, .. } => {
                watch.refused().iter().for_each(|it| it.notify(Notice::NoPayoutRoom(id)));
            }
            Decision::Refused(refusal) => {
                for watcher in watch.refused() {
                    watcher.state(vec![Statement::Refused(refusal)]);
                }
            }
        }
    }
    awaited
}
