//! Has the workers sign the requests that sessions wait for, and releases the shares once the
//! ledger has accepted them.
//!
//! Shares are *drafted* before the decision, by the job that verifies a request. A guardian that has not
//! verified it signs only for a session that asks for its shares in any case.

pub(crate) mod watches;

use std::{collections::HashMap, mem, pin::pin, sync::Arc};

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use harbormint_ledger::Accepted;
use harbormint_protocol::{
    Entry, Federation, Notice, Rejection, RequestId, ShareForm, Statement, Verified, VerifiedEntry,
};
use harbormint_worker::{Begun, Class, Pool, Sealed, Sound, pieces};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::sign::watches::{Wanted, Watchers, share_form};
use crate::{
    Runtime,
    lag::Lag,
    limits::{DRAFT_JOB_OUTPUTS_MIN, DRAFT_OUTPUTS_PER_CORE, UNSIGNED_OUTPUT_BYTES},
    metrics::{Metrics, Stage},
    sign::watches::Watches,
};

/// The guardian's way to its workers.
pub(crate) struct Signer<E> {
    context: E,
    federation: Arc<Federation>,
    workers: Pool,
    watches: Arc<Mutex<Watches>>,
    lag: Lag,
    metrics: Arc<Metrics>,
    budget: DraftBudget,
    /// A permit for each output of an accepted request that may wait to be signed.
    unsigned: Arc<Semaphore>,
    unsigned_max: usize,
}

/// The shares of some requests, made or in the making. Dropping them cancels the work.
#[derive(Default)]
pub(crate) struct Drafts(Mutex<HashMap<RequestId, Sealed>>);

/// How much of each lane may wait to be drafted.
///
/// A cheat can have its lane drafted for nothing, with watched requests that are never accepted. If
/// that filled the line for signing, we would take ourselves for overloaded and admit nobody.
struct DraftBudget(Vec<Arc<Semaphore>>);

/// A request that has just been accepted, and who is waiting for it.
pub(crate) struct Awaited {
    accepted: Accepted,
    watchers: Watchers,
    form: ShareForm,
    draft: Option<Sealed>,
}

impl<E: Runtime> Signer<E> {
    pub fn new(
        context: E,
        federation: Arc<Federation>,
        workers: Pool,
        watches: Arc<Mutex<Watches>>,
        lag: Lag,
        metrics: Arc<Metrics>,
        unsigned_bytes_max: usize,
    ) -> Self {
        let budget = DraftBudget::new(federation.n());
        let unsigned_max = unsigned_bytes_max / UNSIGNED_OUTPUT_BYTES;
        let unsigned = Arc::new(Semaphore::new(unsigned_max));
        Self { context, federation, workers, watches, lag, metrics, budget, unsigned, unsigned_max }
    }

    /// Has `entries` verified, and signed by the same job, since their watches may be only late. A guardian
    /// that is behind signs none: by the time that it has applied them, others will have answered.
    ///
    /// The work is ordered at once. Dropping the future cancels it.
    pub fn verify(
        &self,
        class: Class,
        entries: Vec<Entry>,
        begun: &Begun,
    ) -> impl Future<Output = Vec<Result<Sound, Rejection>>> + Send + use<'_, E> {
        let wanted = |ids: Vec<_>| {
            if self.lag.is_behind() {
                return vec![None; ids.len()];
            }
            self.forms(ids).into_iter().map(|form| form.or(Some(ShareForm::Divided))).collect()
        };
        let verdicts = self.workers.verify(&self.federation, class, entries, wanted, begun);
        self.metrics.time(class.into(), &self.context, verdicts)
    }

    /// For each entry, the form of the shares that someone waits for.
    pub fn wanted<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Vec<Option<ShareForm>> {
        self.forms(entries.map(|it| Some(it.request()?.id(self.federation.id()))).collect())
    }

    fn forms(&self, ids: Vec<Option<RequestId>>) -> Vec<Option<ShareForm>> {
        let watches = self.watches.lock();
        ids.into_iter().map(|id| watches.share_form(id?)).collect()
    }

    /// Keeps the shares that came with a valid batch, and starts on those that someone wants of a spare.
    ///
    /// The requests may yet be refused, so this is a bet that anyone can make us lose. Few are placed at a time.
    pub fn draft(&self, author: u8, batch: Vec<Sound>) -> (Vec<VerifiedEntry>, Drafts) {
        let (mut entries, mut drafts, mut lacking) = (Vec::new(), HashMap::new(), Vec::new());
        for Sound { entry, shares, .. } in batch {
            match shares {
                Some(shares) => _ = drafts.insert(shares.id(), shares),
                None => lacking.extend(entry.request().cloned()),
            }
            entries.push(entry);
        }
        if !lacking.is_empty() && !self.lag.is_behind() {
            let watches = self.watches.lock();
            let watched =
                |it: Arc<Verified>| watches.share_form_of_spare(it.id()).map(|form| (it, form));
            let lacking = lacking.into_iter().filter_map(watched).collect();
            drop(watches);
            let outputs = |(it, _): &(Arc<Verified>, _)| it.request().terms.outputs.len().max(1);
            for (requests, outputs) in pieces(lacking, outputs) {
                let Some(turn) = self.budget.take(author, outputs, self.workers.cores()) else {
                    break;
                };
                self.metrics.count("signed_unverified", requests.len());
                drafts.extend(
                    self.workers.draft(&requests, turn).into_iter().map(|it| (it.id(), it)),
                );
            }
        }
        (entries, Drafts(Mutex::new(drafts)))
    }

    /// Gives the watchers their shares, in the background. Waits only if signing is far behind.
    ///
    /// Once the block at `height` is stale, its watchers most likely have their shares from others.
    /// They are then only told to collect ours, if they still want them.
    pub async fn release(&self, height: u64, awaited: Vec<Awaited>) {
        let (mut drafted, mut rest): (Vec<_>, _) =
            awaited.into_iter().partition(|it| it.draft.is_some());
        self.metrics.count("drafted", drafted.len());
        drafted.sort_by_key(|it| !it.draft.as_ref().is_some_and(Sealed::is_made));
        self.metrics.count("signed_late", rest.len());
        if self.lag.is_stale(height) {
            leave_to_collect(&self.metrics, &mem::take(&mut rest));
        }
        if drafted.is_empty() && rest.is_empty() {
            return;
        }
        let outputs: usize = rest.iter().map(|it| it.accepted.terms().outputs.len().max(1)).sum();
        let turn = self.unsigned.clone().acquire_many_owned(outputs.min(self.unsigned_max) as u32);
        let turn = turn.await.expect("it is never closed");
        let shares = self.workers.sign(rest.iter().map(|it| (&it.accepted, it.form)));
        rest.iter_mut().zip(shares).for_each(|(awaited, shares)| awaited.draft = Some(shares));

        let (lag, metrics) = (self.lag.clone(), self.metrics.clone());
        self.context.child("release").spawn(move |clock| async move {
            let tell_all = async {
                for mut awaited in drafted {
                    awaited.tell().await;
                }
                let mut stale = pin!(lag.until_stale(height));
                for next in 0..rest.len() {
                    select! {
                        () = rest[next].tell() => {},
                        () = &mut stale => return leave_to_collect(&metrics, &rest[next..]),
                    }
                }
            };
            metrics.time(Stage::Sign, &clock, tell_all).await;
            drop(turn);
        });
    }

    /// For each request, this guardian's part of its receipt and its shares.
    pub async fn sign_again(&self, requests: &[Accepted], form: ShareForm) -> Vec<Vec<Statement>> {
        let shares = self.workers.sign(requests.iter().map(|it| (it, form)));
        let answers = requests.iter().zip(shares).map(|(it, shares)| answer(it, shares));
        self.metrics
            .time(Stage::Background, &self.context, futures::future::join_all(answers))
            .await
    }
}

impl Drafts {
    /// Moves `other`'s drafts here. Two drafts of one request are alike, so either will do.
    pub fn take_over(&mut self, other: &Self) {
        self.0.lock().extend(mem::take(&mut *other.0.lock()));
    }
}

impl DraftBudget {
    /// With one core. Workers come and go, so more cores make an output cheaper.
    const PERMITS_PER_OUTPUT: usize = 1 << 10;

    fn new(guardians: usize) -> Self {
        let permits = DRAFT_OUTPUTS_PER_CORE * Self::PERMITS_PER_OUTPUT / guardians;
        Self((0..guardians).map(|_| Arc::new(Semaphore::new(permits))).collect())
    }

    fn take(&self, author: u8, outputs: usize, cores: usize) -> Option<OwnedSemaphorePermit> {
        let permits = outputs.max(DRAFT_JOB_OUTPUTS_MIN) * Self::PERMITS_PER_OUTPUT / cores;
        self.0[usize::from(author)].clone().try_acquire_many_owned(permits.try_into().ok()?).ok()
    }
}

impl Awaited {
    /// Claims the request's draft, if it has one among `drafts`. Without one, those who want only a
    /// verifier's shares are told so. Returns `None` if no others are left.
    pub fn new(accepted: Accepted, mut watchers: Watchers, drafts: &Drafts) -> Option<Self> {
        let id = accepted.acceptance().id;
        let draft = drafts.0.lock().remove(&id);
        if draft.is_none() {
            let passed = watchers.iter().filter(|it| it.wanted == Wanted::IfVerifier);
            passed.for_each(|it| it.outbox.notify(Notice::Known(id)));
            watchers.retain(|it| it.wanted == Wanted::Always);
        }
        let form = share_form(&watchers)?;
        Some(Self { accepted, watchers, form, draft: draft.filter(|draft| draft.form() == form) })
    }

    async fn tell(&mut self) {
        let Some(draft) = self.draft.take() else { return };
        let answer = answer(&self.accepted, draft).await;
        let known = Notice::Known(self.accepted.acceptance().id);
        let copies = std::iter::repeat_n(answer, self.watchers.len());
        for (watcher, answer) in self.watchers.iter().zip(copies) {
            if watcher.outbox.share_form() == self.form {
                watcher.outbox.state(answer)
            } else {
                watcher.outbox.notify(known)
            }
        }
    }
}

fn leave_to_collect(metrics: &Metrics, awaited: &[Awaited]) {
    metrics.count("left_to_collect", awaited.len());
    for Awaited { accepted, watchers, .. } in awaited {
        watchers.iter().for_each(|it| it.outbox.notify(Notice::Known(accepted.acceptance().id)));
    }
}

async fn answer(accepted: &Accepted, shares: Sealed) -> Vec<Statement> {
    let shares = shares.open(accepted).await;
    [Statement::Accepted(accepted.acceptance())].into_iter().chain(shares).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_drafts_only_its_part_however_it_is_cut() {
        let (budget, part) = (DraftBudget::new(4), DRAFT_OUTPUTS_PER_CORE / 2);
        let fill = |author, outputs| {
            Vec::from_iter(std::iter::from_fn(|| budget.take(author, outputs, 2)))
        };
        let large = fill(1, 256);
        assert_eq!(large.len(), part / 256);
        assert_eq!(fill(2, 0).len(), part / DRAFT_JOB_OUTPUTS_MIN);
        assert!(fill(1, 1).is_empty());
        drop(large);
        assert_eq!(fill(1, 256).len(), part / 256);
    }
}
