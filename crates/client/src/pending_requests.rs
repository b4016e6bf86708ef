//! All requests, each with the time at which it next needs a look.
//!
//! Most requests are answered before anything falls due. A sweep passes over those without touching
//! their memory, which would otherwise be a gateway's largest cost after the curve.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::SystemTime,
};

use harbormint_protocol::{RequestId, Summary};

use crate::{
    context::Context,
    limits::{SWEEP_ALL_MAX, SWEEP_INTERVAL_MAX},
    pending::PendingRequest,
    shares::Gathered,
};

#[derive(Default)]
pub struct PendingRequests(BTreeMap<RequestId, Slot>);

struct Slot {
    pending: Box<PendingRequest>,
    due: SystemTime,
    is_answered: bool,
}

const AT_ONCE: SystemTime = SystemTime::UNIX_EPOCH;

impl PendingRequests {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Lets a caller `join` an unanswered request. An answer is never reused: guardians are asked anew.
    pub fn open(
        &mut self,
        id: RequestId,
        summary: Summary,
        context: &mut Context,
        join: impl FnOnce(&mut PendingRequest),
    ) {
        if self.0.get(&id).is_none_or(|slot| slot.is_answered) {
            let pending = Box::new(PendingRequest::new(id, summary, context));
            let fresh = Slot { pending, due: AT_ONCE, is_answered: false };
            if let Some(mut answered) = self.0.insert(id, fresh) {
                answered.pending.cross_check(context);
            }
        }
        self.update(id, context, |pending, _| join(pending));
    }

    /// Changes a request, if there is one, and does what follows from that or has the next sweep do it.
    pub fn update(
        &mut self,
        id: RequestId,
        context: &mut Context,
        change: impl FnOnce(&mut PendingRequest, &mut Context),
    ) {
        if let Entry::Occupied(mut entry) = self.0.entry(id) {
            change(&mut entry.get_mut().pending, context);
            if entry.get().pending.is_crowded() {
                entry.get_mut().due = AT_ONCE;
            } else if !entry.get_mut().advance(context) {
                entry.remove();
            }
        }
    }

    /// Changes every request, and has the next sweep look at them all.
    pub fn wake_all(&mut self, mut change: impl FnMut(&mut PendingRequest)) {
        for slot in self.0.values_mut() {
            change(&mut slot.pending);
            slot.due = AT_ONCE;
        }
    }

    /// See [`PendingRequest::gathered`].
    pub fn gathered(&mut self, id: &RequestId, context: &Context) -> Option<Gathered> {
        let slot = self.0.get_mut(id)?;
        let gathered = slot.pending.gathered(context);
        if gathered.is_none() {
            slot.due = AT_ONCE;
        }
        gathered
    }

    /// Does what is due. Returns how many requests are answered, and wait only for late shares.
    pub fn sweep(&mut self, context: &mut Context) -> usize {
        let (are_many, mut lingering) = (self.len() > SWEEP_ALL_MAX, 0);
        self.0.retain(|_, slot| {
            let goes_on = (are_many && context.now < slot.due) || slot.advance(context);
            lingering += usize::from(goes_on && slot.is_answered);
            goes_on
        });
        lingering
    }
}

impl Slot {
    fn advance(&mut self, context: &mut Context) -> bool {
        let goes_on = self.pending.advance(context);
        let latest = context.now + SWEEP_INTERVAL_MAX;
        self.due = self.pending.due(context).map_or(latest, |due| due.min(latest));
        self.is_answered = self.pending.is_answered();
        goes_on
    }
}
