//! All requests, each with the time at which it next needs a look.
//!
//! Most requests are answered before anything falls due. A sweep passes over those without touching
//! their memory, which would otherwise be a gateway's largest cost after the curve.

mod pending;
mod submission;
mod tally;

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::SystemTime,
};

use harbormint_protocol::{RequestId, Summary};

pub use self::{
    pending::{PendingRequest, Shared},
    submission::Submission,
};
use crate::{
    evidence::Evidence,
    limits::{SWEEP_ALL_MAX, SWEEP_INTERVAL_MAX},
    session::Sessions,
    set::Set,
    work::shares::Gathered,
};

pub struct Requests {
    slots: BTreeMap<RequestId, Slot>,
    pub shared: Shared,
}

struct Slot {
    pending: Box<PendingRequest>,
    due: SystemTime,
    is_answered: bool,
}

const AT_ONCE: SystemTime = SystemTime::UNIX_EPOCH;

impl Requests {
    pub fn new(shared: Shared) -> Self {
        Self { slots: BTreeMap::new(), shared }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Makes sure that there is an unanswered request for a caller to join. An answer is never
    /// reused: guardians are asked anew.
    pub fn open(&mut self, id: RequestId, summary: Summary, now: SystemTime) {
        if self.slots.get(&id).is_none_or(|slot| slot.is_answered) {
            let Shared { federation, signers, .. } = &mut self.shared;
            let pending = Box::new(PendingRequest::new(id, summary, federation.n(), signers, now));
            let fresh = Slot { pending, due: AT_ONCE, is_answered: false };
            if let Some(mut answered) = self.slots.insert(id, fresh) {
                answered.pending.cross_check(&mut self.shared, now);
            }
        }
    }

    /// Changes a request, if there is one, and does what follows from that or has the next sweep do it.
    pub fn update(
        &mut self,
        id: RequestId,
        evidence: &mut Evidence,
        sessions: &mut Sessions,
        now: SystemTime,
        change: impl FnOnce(&mut PendingRequest, &mut Shared, &mut Evidence, &mut Sessions),
    ) {
        if let Entry::Occupied(mut entry) = self.slots.entry(id) {
            let slot = entry.get_mut();
            change(&mut slot.pending, &mut self.shared, evidence, sessions);
            if slot.pending.is_crowded() {
                slot.due = AT_ONCE;
            } else if !slot.advance(&mut self.shared, sessions, evidence.banned(now), now) {
                entry.remove();
            }
        }
    }

    /// Changes every request, and has the next sweep look at them all.
    pub fn wake_all(&mut self, mut change: impl FnMut(&mut PendingRequest)) {
        for slot in self.slots.values_mut() {
            change(&mut slot.pending);
            slot.due = AT_ONCE;
        }
    }

    /// See [`PendingRequest::gathered`].
    pub fn gathered(
        &mut self,
        id: &RequestId,
        sessions: &Sessions,
        banned: Set,
        now: SystemTime,
    ) -> Option<Gathered> {
        let slot = self.slots.get_mut(id)?;
        let gathered = slot.pending.gathered(&self.shared.pace, sessions, banned, now);
        if gathered.is_none() {
            slot.due = AT_ONCE;
        }
        gathered
    }

    /// Does what is due. Returns how many requests are answered, and wait only for late shares.
    pub fn sweep(&mut self, sessions: &mut Sessions, banned: Set, now: SystemTime) -> usize {
        self.shared.signers.review(sessions.connected().without(banned));
        sessions.avoid(self.shared.signers.wish());
        let (are_many, mut lingering) = (self.len() > SWEEP_ALL_MAX, 0);
        self.slots.retain(|_, slot| {
            let goes_on = (are_many && now < slot.due)
                || slot.advance(&mut self.shared, sessions, banned, now);
            lingering += usize::from(goes_on && slot.is_answered);
            goes_on
        });
        lingering
    }
}

impl Slot {
    fn advance(
        &mut self,
        shared: &mut Shared,
        sessions: &mut Sessions,
        banned: Set,
        now: SystemTime,
    ) -> bool {
        let goes_on = self.pending.advance(shared, sessions, banned, now);
        let latest = now + SWEEP_INTERVAL_MAX;
        let due = self.pending.due(shared, sessions.connected(), now);
        self.due = due.map_or(latest, |due| due.min(latest));
        self.is_answered = self.pending.is_answered();
        goes_on
    }
}
