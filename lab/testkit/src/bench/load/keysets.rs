//! Members follow the mint's rotations, and make their prepared requests anew for the active keyset.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use commonware_utils::sync::Mutex;
use harbormint_client::amendments::follow_guardians;
use harbormint_protocol::{Change, Federation, Inputs, KeysetId, Request, Terms};
use tokio::time::sleep;

use crate::bench::{
    Seed, Setup,
    clock::Clock,
    limits::{POLL_TIMEOUT, ROTATION_POLL_INTERVAL},
    prepare::{self, OutputsName, Prepared},
    workload::FaultKind,
};

/// The last roster of each size, newest first. An answer may be signed just before a guardian is added.
pub fn each_size(federation: &Federation) -> impl Iterator<Item = Federation> {
    let mut later = None;
    let is_last = move |it: &Federation| later.replace(it.n()) != Some(it.n());
    federation.under_each_roster().filter(is_last)
}

/// Which keyset each request is to have. A retry gets the one that its original had.
pub struct Keysets {
    seed: Seed,
    federation: Arc<Federation>,
    /// No request so far has had this number or a higher one.
    next_number: AtomicU64,
    /// The keyset of the requests from each number on.
    since: Mutex<BTreeMap<u64, KeysetId>>,
    /// The requests that a retirement has overtaken.
    moved: Mutex<BTreeMap<OutputsName, KeysetId>>,
}

impl Keysets {
    pub fn new(seed: Seed, federation: Arc<Federation>) -> Self {
        let since = Mutex::new([(0, federation.active_keyset().id())].into());
        Self { seed, federation, next_number: 0.into(), since, moved: Mutex::default() }
    }

    /// Follows the amendments until the workload's last rotation is over. Returns whether it is.
    pub async fn follow(&self, setup: &Setup, clock: Clock) -> bool {
        let is_over = || {
            let chain = self.federation.amendments();
            chain.activated().count() == setup.workload.rotations()
                && matches!(chain.changes().next_back(), None | Some(Change::RetireBefore(_)))
        };
        while !is_over() && clock.now_s() < setup.healed_s() {
            sleep(ROTATION_POLL_INTERVAL).await;
            follow_guardians(&self.federation, &Default::default(), POLL_TIMEOUT).await;
            let mut since = self.since.lock();
            since.insert(self.next_number.load(Relaxed), self.federation.active_keyset().id());
        }
        is_over()
    }

    /// Whether `is_true` holds, perhaps only once it has asked for amendments, as a wallet would.
    pub async fn confirm<F: Future<Output = bool>>(
        &self,
        setup: &Setup,
        is_true: impl Fn() -> F,
    ) -> bool {
        let is_growing = setup.workload.faults.iter().any(|it| it.kind == FaultKind::AddGuardian);
        is_true().await
            || is_growing && {
                follow_guardians(&self.federation, &Default::default(), POLL_TIMEOUT).await;
                is_true().await
            }
    }

    /// Has the request with this name go to the active keyset from now on.
    pub fn move_on(&self, name: OutputsName) {
        self.moved.lock().insert(name, self.federation.active_keyset().id());
    }

    /// `prepared` in the keyset that it is to have, if it has another.
    pub fn renew(&self, Prepared { request, outputs: name }: &Prepared) -> Option<Prepared> {
        let since = self.since.lock();
        self.next_number.fetch_max(name.number + 1, Relaxed);
        let usual = *since.range(..=name.number).next_back()?.1;
        drop(since);
        let keyset = self.moved.lock().get(name).copied().unwrap_or(usual);
        (keyset != request.terms.keyset && !request.terms.outputs.is_empty()).then_some(())?;

        let mut keys = vec![prepare::tag_key(self.seed, *name)];
        let notes = 0..request.inputs.notes().len();
        keys.extend(notes.map(|index| prepare::note_key(self.seed, name.origin(), *name, index)));
        if let Inputs::Deposit(_) = request.inputs {
            keys.push(prepare::claim_key(self.seed, *name));
        }
        let (inputs, terms) = (request.inputs.clone(), Terms { keyset, ..request.terms.clone() });
        let request = Request::signed(self.federation.id(), inputs, terms, &keys);
        Some(Prepared { request: Arc::new(request), outputs: *name })
    }
}
