//! Tells those who wait what the ledger has decided, while it goes on to the next requests.

use std::{convert::Infallible, sync::Arc};

use commonware_utils::sync::Mutex;
use harbormint_ledger::Decision;
use harbormint_ordering::Batch;
use harbormint_protocol::{GuardianId, Notice, Statement, price};
use harbormint_steps::{self as steps, Step};
use harbormint_transport::fair::Rewarded;
use tokio::sync::mpsc;

use crate::{
    Error, Runtime,
    lane::checked::Checked,
    metrics::Metrics,
    sign::{Awaited, Drafts, Signer, watches::Watches},
};

/// The way from the ledger back to the sessions that wait.
pub(crate) struct Announcer<E> {
    pub me: GuardianId,
    pub watches: Arc<Mutex<Watches>>,
    pub rewarded: Arc<Rewarded>,
    pub signer: Arc<Signer<E>>,
    pub metrics: Arc<Metrics>,
}

/// What has come of some batches of the block at `height`.
pub(crate) struct Decided {
    pub height: u64,
    pub decisions: Vec<Decision>,
    /// They hold the drafted shares, and freeing them takes time too.
    pub batches: Vec<Batch<Checked>>,
}

pub(crate) async fn run<E: Runtime>(
    announcer: Announcer<E>,
    mut decided: mpsc::Receiver<Decided>,
) -> Result<Infallible, Error> {
    while let Some(Decided { height, decisions, batches }) = decided.recv().await {
        steps::requests(Step::Decided(height), decisions.iter().map(Decision::id));
        let mut drafts = Drafts::default();
        batches.into_iter().filter_map(|it| it.checked).for_each(|it| drafts.take_over(&it.drafts));
        let awaited = announce(&announcer, decisions, &drafts);
        announcer.signer.release(height, awaited).await;
    }
    Err(Error::Stopped)
}

/// Sends the refusals, and returns what is to be signed. Nothing is signed that nobody waits for.
fn announce<E: Runtime>(
    announcer: &Announcer<E>,
    mut decisions: Vec<Decision>,
    drafts: &Drafts,
) -> Vec<Awaited> {
    let refused = decisions.iter().filter(|d| matches!(d, Decision::Refused(_))).count();
    let deferred = decisions.iter().filter(|d| matches!(d, Decision::Deferred { .. })).count();
    announcer.metrics.count("refused", refused);
    announcer.metrics.count("deferred", deferred);
    announcer.metrics.count("accepted", decisions.len() - refused - deferred);

    // A copy in another's full lane ends no watch, or a cheat could end them at will.
    decisions.retain(|it| !matches!(it, Decision::Deferred { lane, .. } if *lane != announcer.me));
    let ended: Vec<_> = {
        let mut watches = announcer.watches.lock();
        decisions.iter().map(|decision| watches.take(decision.id())).collect()
    };
    let mut awaited = Vec::with_capacity(decisions.len());
    for (decision, watch) in decisions.into_iter().zip(ended) {
        match decision {
            Decision::Accepted(accepted) => {
                let reward = accepted.verified().map(|it| price::reward(it.request()));
                let watchers = watch.accepted(reward.unwrap_or_default());
                if let Some(first) = watchers.first() {
                    first.outbox.give_weight(&announcer.rewarded, accepted.acceptance());
                    awaited.extend(Awaited::new(accepted, watchers, drafts));
                }
            }
            Decision::Deferred { id, .. } => {
                watch.refused().iter().for_each(|it| it.outbox.notify(Notice::NoPayoutRoom(id)));
            }
            Decision::Refused(refusal) => {
                for watcher in watch.refused() {
                    watcher.outbox.state(vec![Statement::Refused(refusal)]);
                }
            }
        }
    }
    awaited
}
