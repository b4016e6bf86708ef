//! The only place where a key share is used. No share leaves this file without an [`Accepted`].
//!
//! Ordering leaves the cores idle for three network delays, so shares are *drafted* meanwhile. A
//! draft stays sealed until the ledger has accepted the request with its id, which fixes the outputs.
//!
//! Shares are deterministic, so they are made again on request and never stored.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;
use harbormint_crypto::bls::{self, BlindedMessage, EncodedPoint};
use harbormint_ledger::Accepted;
use harbormint_protocol::{
    GuardianKeys, Notice, RequestId, Shares, Statement, Terms, Verified, VerifiedEntry,
};
use rand_chacha::ChaCha20Rng;
use rand_core::Rng;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::reply::Outbox;
use crate::{
    Runtime,
    cpu_pool::holding,
    guardian::Guardian,
    limits::{DRAFT_JOB_OUTPUTS_MIN, DRAFT_OUTPUTS_PER_CORE, SIGN_OUTPUTS_TARGET},
    metrics::{Metrics, Stage},
};

/// The shares of some requests, made or in the making. Dropping them cancels the work.
#[derive(Default)]
pub(crate) struct Drafts(Mutex<BTreeMap<RequestId, Draft>>);

type Draft = oneshot::Receiver<Signed>;

/// One request's shares. There are none if an output is no valid point, for which t
/// guardians must have vouched falsely.
type Signed = Option<Vec<EncodedPoint>>;

/// How much of each lane may wait to be drafted.
///
/// A cheat can have its lane drafted for nothing, with watched requests that are never accepted. If
/// that filled the line for signing, we would take ourselves for overloaded and admit nobody.
pub(crate) struct DraftBudget(Vec<Arc<Semaphore>>);

/// A request that has just been accepted, and who is waiting for it.
pub(crate) struct Awaited {
    accepted: Accepted,
    watchers: Vec<Outbox>,
    draft: Option<Draft>,
}

impl Drafts {
    /// Starts on the requests that someone waits for.
    ///
    /// They may yet be refused, so this is a bet that anyone can make us lose. Few are placed at a time.
    pub fn start<E: Runtime>(
        guardian: &Arc<Guardian<E>>,
        author: u8,
        entries: &[VerifiedEntry],
    ) -> Self {
        if guardian.lag.is_behind() {
            return Self::default();
        }
        let mut watched: Vec<_> =
            entries.iter().filter_map(VerifiedEntry::request).cloned().collect();
        let watches = guardian.watches.lock();
        watched.retain(|verified| watches.contains(verified.id()));
        drop(watches);

        let mut drafts = BTreeMap::new();
        for job in jobs(watched, |verified| &verified.request().terms) {
            let outputs = job.iter().map(|verified| verified.request().terms.outputs.len()).sum();
            let Some(turn) = guardian.draft_budget.take(author, outputs) else { break };
            let place = |verified: Arc<Verified>| {
                let (sender, draft) = oneshot::channel();
                drafts.insert(verified.id(), draft);
                (verified, sender)
            };
            let mut job: Vec<_> = job.into_iter().map(place).collect();
            in_background(guardian, turn, move |keys, rng| {
                job.retain(|(_, sender)| !sender.is_closed());
                let requests = job.iter().map(|(it, _)| (&it.request().terms, it.blinded()));
                let shares = shares(keys, requests, rng);
                job.into_iter()
                    .zip(shares)
                    .for_each(|((_, sender), shares)| drop(sender.send(shares)));
            });
        }
        Self(Mutex::new(drafts))
    }

    /// Moves `other`'s drafts here. Two drafts of one request are alike, so either will do.
    pub fn take_over(&mut self, other: &Self) {
        self.0.lock().extend(std::mem::take(&mut *other.0.lock()));
    }
}

impl DraftBudget {
    pub fn new(guardians: usize, cores: usize) -> Self {
        let outputs = DRAFT_OUTPUTS_PER_CORE * cores / guardians;
        Self((0..guardians).map(|_| Arc::new(Semaphore::new(outputs))).collect())
    }

    fn take(&self, author: u8, outputs: usize) -> Option<OwnedSemaphorePermit> {
        let outputs = outputs.max(DRAFT_JOB_OUTPUTS_MIN).try_into().ok()?;
        self.0[usize::from(author)].clone().try_acquire_many_owned(outputs).ok()
    }
}

impl Awaited {
    /// Claims the request's draft, if it has one among `drafts`.
    pub fn new(accepted: Accepted, watchers: Vec<Outbox>, drafts: &Drafts) -> Self {
        let draft = drafts.0.lock().remove(&accepted.acceptance().id);
        Self { accepted, watchers, draft }
    }

    fn tell(&self, answer: Vec<Statement>) {
        let Some((last, others)) = self.watchers.split_last() else { return };
        others.iter().for_each(|watcher| watcher.state(answer.clone()));
        last.state(answer);
    }
}

/// Gives the watchers their shares, in the background. Waits only if signing is far behind.
///
/// Once the block at `height` is stale, its watchers most likely have their shares from others.
/// They are then only told to collect ours, if they still want them.
pub(crate) async fn release<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    height: u64,
    awaited: Vec<Awaited>,
) {
    let (drafted, undrafted): (Vec<_>, _) = awaited.into_iter().partition(|it| it.draft.is_some());
    guardian.metrics.count("drafted", drafted.len());
    if !drafted.is_empty() {
        guardian.context.child("release").spawn(|_| async move {
            for mut awaited in drafted {
                let Some(draft) = awaited.draft.take() else { continue };
                // Only a guardian that is stopping abandons a draft.
                let Ok(shares) = draft.await else { return };
                awaited.tell(answer(&awaited.accepted, shares));
            }
        });
    }
    if guardian.lag.is_stale(height) {
        return leave_to_collect(&guardian.metrics, &undrafted);
    }
    for job in jobs(undrafted, |awaited| awaited.accepted.terms()) {
        let turn = guardian.sign_jobs.clone().acquire_owned().await.expect("it is never closed");
        let (lag, metrics) = (guardian.lag.clone(), guardian.metrics.clone());
        in_background(guardian, turn, move |keys, rng| {
            if lag.is_stale(height) {
                return leave_to_collect(&metrics, &job);
            }
            let answers = sign(keys, job.iter().map(|awaited| &awaited.accepted), rng);
            job.iter().zip(answers).for_each(|(awaited, answer)| awaited.tell(answer));
        });
    }
}

/// For each request, this guardian's part of its receipt and its shares.
pub(crate) fn sign<'a>(
    keys: &GuardianKeys,
    requests: impl Iterator<Item = &'a Accepted> + Clone,
    rng: &mut impl Rng,
) -> Vec<Vec<Statement>> {
    let outputs =
        requests.clone().map(|it| (it.terms(), it.verified().and_then(Verified::blinded)));
    requests.zip(shares(keys, outputs, rng)).map(|(it, shares)| answer(it, shares)).collect()
}

/// Cuts `items` into jobs of about equal work.
pub(crate) fn jobs<T>(items: Vec<T>, terms: fn(&T) -> &Terms) -> Vec<Vec<T>> {
    let weigh = |item: &T| terms(item).outputs.len().max(1);
    let total: usize = items.iter().map(weigh).sum();
    let target = total.div_ceil((total / SIGN_OUTPUTS_TARGET).max(1));
    let (mut jobs, mut outputs) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let weight = weigh(&item);
        match jobs.last_mut() {
            Some(job) if outputs < target => job.push(item),
            _ => {
                jobs.push(vec![item]);
                outputs = 0;
            }
        }
        outputs += weight;
    }
    jobs
}

fn leave_to_collect(metrics: &Metrics, awaited: &[Awaited]) {
    metrics.count("left_to_collect", awaited.len());
    for Awaited { accepted, watchers, .. } in awaited {
        watchers.iter().for_each(|watcher| watcher.notify(Notice::Known(accepted.acceptance().id)));
    }
}

fn answer(accepted: &Accepted, shares: Signed) -> Vec<Statement> {
    let acceptance = accepted.acceptance();
    let shares = shares.map(|shares| Statement::Shares(Shares { id: acceptance.id, shares }));
    [Statement::Accepted(acceptance)].into_iter().chain(shares).collect()
}

fn in_background<E: Runtime>(
    guardian: &Arc<Guardian<E>>,
    turn: OwnedSemaphorePermit,
    job: impl FnOnce(&GuardianKeys, &mut ChaCha20Rng) + Send + 'static,
) {
    let (guardian, keys) = (guardian.clone(), guardian.keys.clone());
    let job = holding(turn, move |rng| job(&keys, rng));
    guardian
        .context
        .child("sign")
        .spawn(|_| async move { guardian.pool.run(Stage::Sign, job).await });
}

/// Each request comes with its outputs as points, if this process has checked them already.
fn shares<'a>(
    keys: &GuardianKeys,
    requests: impl Iterator<Item = (&'a Terms, Option<&'a [BlindedMessage]>)>,
    rng: &mut impl Rng,
) -> Vec<Signed> {
    let requests = check_outputs(requests.collect());
    let mut pairs = Vec::new();
    for (terms, blinded) in requests.iter().flatten() {
        let share =
            |denomination| keys.share(terms.keyset, denomination).expect("the keyset was verified");
        pairs.extend(terms.outputs.iter().map(|o| share(o.denomination)).zip(blinded.iter()));
    }
    let shares = bls::sign_all(&pairs);
    // A wrong share would convict us. A fault in the vector code or the processor stops us instead.
    if let Some(spot) = (rng.next_u32() as usize).checked_rem(pairs.len()) {
        let (key, message) = pairs[spot];
        assert!(
            shares[spot] == bls::sign_plainly(key, message),
            "this machine computes wrong shares"
        );
    }
    let mut shares = shares.into_iter();
    let mut take = |terms: &Terms| shares.by_ref().take(terms.outputs.len()).collect();
    requests.iter().map(|request| request.as_ref().map(|(terms, _)| take(terms))).collect()
}

type Points<'a> = Cow<'a, [BlindedMessage]>;

/// A key share never touches a point that this process has not checked itself.
fn check_outputs<'a>(
    requests: Vec<(&'a Terms, Option<&'a [BlindedMessage]>)>,
) -> Vec<Option<(&'a Terms, Points<'a>)>> {
    let unchecked = requests.iter().filter(|(_, checked)| checked.is_none());
    let points: Vec<_> =
        unchecked.flat_map(|(terms, _)| &terms.outputs).map(|o| o.blinded).collect();
    let mut decoded = BlindedMessage::decode_all(&points).into_iter();
    let complete = |(terms, checked): (&'a Terms, Option<_>)| match checked {
        Some(checked) => Some((terms, Cow::Borrowed(checked))),
        None => {
            // All its points are taken, also after a bad one, or the next request would get them.
            let own: Vec<_> = decoded.by_ref().take(terms.outputs.len()).collect();
            Some((terms, own.into_iter().collect::<Option<_>>()?))
        }
    };
    requests.into_iter().map(complete).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_with_a_bad_point_gets_no_shares_and_its_neighbours_get_theirs() {
        use harbormint_protocol::{Dealt, Denomination, OutputSecret, Tag};
        use rand_core::SeedableRng;

        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let dealt = Dealt::new(4, rng, |_| ()).unwrap();
        let output = |seed| OutputSecret::from_seed(Denomination::LARGEST, &[seed; 32]).output();
        let terms = |seed| Terms {
            tag: Tag([seed; 32]),
            keyset: dealt.federation.active_keyset().id(),
            outputs: vec![output(seed), output(seed + 1)],
            payout: None,
        };
        let (mut bad, good) = (terms(1), terms(3));
        bad.outputs[0].blinded = EncodedPoint([0; 96]);

        let keys = &dealt.guardians[0];
        let alone = shares(keys, [(&good, None)].into_iter(), rng).remove(0);
        assert!(alone.is_some());
        assert_eq!(shares(keys, [(&bad, None), (&good, None)].into_iter(), rng), [None, alone]);
    }

    #[test]
    fn a_lane_drafts_only_its_part_however_it_is_cut() {
        let (budget, part) = (DraftBudget::new(4, 2), DRAFT_OUTPUTS_PER_CORE / 2);
        let fill =
            |author, outputs| Vec::from_iter(std::iter::from_fn(|| budget.take(author, outputs)));
        let large = fill(1, 256);
        assert_eq!(large.len(), part / 256);
        assert_eq!(fill(2, 0).len(), part / DRAFT_JOB_OUTPUTS_MIN);
        assert!(fill(1, 1).is_empty());
        drop(large);
        assert_eq!(fill(1, 256).len(), part / 256);
    }
}
