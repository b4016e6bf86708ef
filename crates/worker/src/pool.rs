//! The guardian's handle on all its workers.

use std::{
    future::pending,
    num::NonZeroUsize,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, Metrics, Spawner};
use futures::FutureExt;
use harbormint_crypto::bls::Hint;
use harbormint_ledger::Accepted;
use harbormint_protocol::{
    Entry, Federation, Rejection, RequestId, ShareForm, Terms, Verified, VerifiedEntry,
};
use rand_core::CryptoRng;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};

use crate::{
    Begun, Class, Cost, Keys, Sealed, WorkerStatus,
    dispatch::{self, Event, Load},
    job::{Outcome, Task, pieces},
    queue::Order,
    sealed::Content,
    vouched,
};

/// Takes work at once, and never refuses it: each caller bounds how much it has waiting.
///
/// Dropping what a call returns cancels its work. While the guardian stops, no answer comes.
#[derive(Clone)]
pub struct Pool {
    pub(crate) events: mpsc::UnboundedSender<Event>,
    /// How many links to workers there have been.
    pub(crate) links: Arc<AtomicU64>,
    load: watch::Receiver<Load>,
}

/// An entry that is known to be valid, and what a worker has made for it.
pub struct Sound {
    /// The entry.
    pub entry: VerifiedEntry,
    /// Its shares, if they were asked for.
    pub shares: Option<Sealed>,
    /// What would save its next verifier time, if it is a request that came without.
    pub hints: Vec<Hint>,
}

impl From<VerifiedEntry> for Sound {
    fn from(entry: VerifiedEntry) -> Self {
        Self { entry, shares: None, hints: Vec::new() }
    }
}

impl Pool {
    /// Starts with one worker: `cores` threads of this process. `charge` hears what each order cost.
    pub fn start(
        context: impl Spawner + Clock + Metrics + CryptoRng,
        keys: Keys,
        cores: NonZeroUsize,
        charge: impl Fn(Class, Cost) + Send + 'static,
    ) -> Self {
        let (events, load) = dispatch::start(context, keys, cores, charge);
        Self { events, links: Arc::default(), load }
    }

    /// Gives each entry the verdict that it would get alone. The same job signs those for which
    /// `wanted` names a form, given each request's id.
    pub fn verify<W: FnOnce(Vec<Option<RequestId>>) -> Vec<Option<ShareForm>>>(
        &self,
        federation: &Federation,
        class: Class,
        entries: Vec<Entry>,
        wanted: W,
        begun: &Begun,
    ) -> impl Future<Output = Vec<Result<Sound, Rejection>>> + Send + use<W> {
        // A worker's word covers the cryptography alone. The limits and sums are checked here.
        let formed = vouched(federation, &entries);
        let forms =
            wanted(formed.iter().map(|it| Some(it.as_ref().ok()?.request()?.id())).collect());
        assert_eq!(forms.len(), entries.len(), "each entry is signed or not");
        let tasks =
            entries.into_iter().zip(&forms).map(|(entry, &sign)| Task::Verify { entry, sign });
        let order = |(tasks, weight)| self.order(class, tasks, weight, None, begun.clone());
        let orders: Vec<_> = pieces(tasks.collect(), Task::weight).into_iter().map(order).collect();
        let sound = |(Outcome { verdict, shares, hints }, (formed, form))| {
            let entry: VerifiedEntry = verdict.expect("it was to be verified").and(formed)?;
            let seal = |((verified, shares), form): ((&Arc<Verified>, _), _)| Sealed {
                id: verified.id(),
                form,
                content: Content::Made(shares),
            };
            Ok(Sound { shares: entry.request().zip(shares).zip(form).map(seal), entry, hints })
        };
        async move {
            let (mut verdicts, mut forms) = (Vec::new(), formed.into_iter().zip(forms));
            for order in orders {
                verdicts.extend(order.await.into_iter().zip(&mut forms).map(sound));
            }
            verdicts
        }
    }

    /// Signs requests that may yet be refused. `turn` is given back when the work is done.
    pub fn draft(
        &self,
        requests: &[(Arc<Verified>, ShareForm)],
        turn: OwnedSemaphorePermit,
    ) -> Vec<Sealed> {
        self.seal(
            requests.iter().map(|(it, form)| (it.id(), &it.request().terms, *form)),
            Some(Arc::new(turn)),
        )
    }

    /// Signs requests that the ledger has accepted.
    pub fn sign<'a>(
        &self,
        requests: impl Iterator<Item = (&'a Accepted, ShareForm)>,
    ) -> Vec<Sealed> {
        self.seal(requests.map(|(it, form)| (it.acceptance().id, it.terms(), form)), None)
    }

    /// Has all later jobs use `keys`. Call it before any work that needs a new keyset is ordered.
    pub fn set_keys(&self, keys: Keys) {
        let _ = self.events.send(Event::Keys(keys));
    }

    /// How long the oldest order has waited for a core.
    pub fn longest_wait(&self, now: SystemTime) -> Duration {
        self.load.borrow().oldest.and_then(|it| now.duration_since(it).ok()).unwrap_or_default()
    }

    /// How long a lane's batch has lately waited for its verdict.
    pub fn turnaround(&self) -> Duration {
        self.load.borrow().turnaround
    }

    /// The cores of all workers that are relied on.
    pub fn cores(&self) -> usize {
        WorkerStatus::cores(&self.load.borrow().workers)
    }

    /// Every worker, the guardian's own threads first.
    pub fn workers(&self) -> Vec<WorkerStatus> {
        self.load.borrow().workers.clone()
    }

    fn seal<'a>(
        &self,
        requests: impl Iterator<Item = (RequestId, &'a Terms, ShareForm)>,
        turn: Option<Arc<OwnedSemaphorePermit>>,
    ) -> Vec<Sealed> {
        let tasks = requests
            .map(|(id, terms, form)| ((id, form), Task::Sign(Arc::new(terms.clone()), form)))
            .collect();
        let mut sealed = Vec::new();
        for (piece, weight) in pieces(tasks, |(_, task)| task.weight()) {
            let (ids, tasks): (Vec<_>, _) = piece.into_iter().unzip();
            let outcomes = self.order(Class::Sign, tasks, weight, turn.clone(), Begun::default());
            let outcomes = outcomes.map(Arc::from).boxed().shared();
            let seal = |(at, (id, form))| Sealed {
                id,
                form,
                content: Content::Ordered(outcomes.clone(), at),
            };
            sealed.extend(ids.into_iter().enumerate().map(seal));
        }
        sealed
    }

    fn order(
        &self,
        class: Class,
        tasks: Vec<Task>,
        weight: usize,
        _turn: Option<Arc<OwnedSemaphorePermit>>,
        begun: Begun,
    ) -> impl Future<Output = Vec<Outcome>> + Send + use<> {
        let (answer, outcomes) = oneshot::channel();
        let _ =
            self.events.send(Event::Order(Order { class, tasks, weight, answer, _turn, begun }));
        async move {
            match outcomes.await {
                Ok(outcomes) => outcomes,
                // The guardian is stopping. To make up a verdict would be an accusation.
                Err(_) => pending().await,
            }
        }
    }
}
