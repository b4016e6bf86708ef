//! Tells those who wait what the ledger has decided, while it goes on to the next requests.

use std::{convert::Infallible, sync::Arc};

use harbormint_ledger::Decision;
use harbormint_ordering::Batch;
use harbormint_protocol::{Notice, Statement, price};
use tokio::sync::mpsc;

use crate::{
    Error, Runtime,
    guardian::Guardian,
    lane::checked::Checked,
    sign::{Awaited, Drafts},
};

/// What has come of some batches of the block at `height`.
pub(crate) struct Decided {
    pub height: u64,
    pub decisions: Vec<Decision>,
    /// They hold the drafted shares, and freeing them takes time too.
    pub batches: Vec<Batch<Checked>>,
}

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    mut decided: mpsc::Receiver<Decided>,
) -> Result<Infallible, Error> {
    while let Some(Decided { height, decisions, batches }) = decided.recv().await {
        let mut drafts = Drafts::default();
        batches.into_iter().filter_map(|it| it.checked).for_each(|it| drafts.take_over(&it.drafts));
        let awaited = announce(&guardian, decisions, &drafts);
        guardian.signer.release(height, awaited).await;
    }
    Err(Error::Stopped)
}

/// Sends the refusals, and returns what is to be signed. Nothing is signed that nobody waits for.
fn announce<E: Runtime>(
    guardian: &Guardian<E>,
    mut decisions: Vec<Decision>,
    drafts: &Drafts,
) -> Vec<Awaited> {
    let refused = decisions.iter().filter(|d| matches!(d, Decision::Refused(_))).count();
    let deferred = decisions.iter().filter(|d| matches!(d, Decision::Deferred { .. })).count();
    guardian.metrics.count("refused", refused);
    guardian.metrics.count("deferred", deferred);
    guardian.metrics.count("accepted", decisions.len() - refused - deferred);

    // A copy in another's full lane ends no watch, or a cheat could end them at will.
    decisions.retain(|it| !matches!(it, Decision::Deferred { lane, .. } if *lane != guardian.me));
    let ended: Vec<_> = {
        let mut watches = guardian.watches.lock();
        decisions.iter().map(|decision| watches.take(decision.id())).collect()
    };
    let mut awaited = Vec::with_capacity(decisions.len());
    for (decision, watch) in decisions.into_iter().zip(ended) {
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
