//! All exchanges, each with the time at which it next needs a look.
//!
//! Most requests are answered before anything falls due. A sweep passes over those without touching
//! their memory, which would otherwise be a gateway's largest cost after the curve.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::SystemTime,
};

use harbormint_protocol::{RequestId, Summary};

use crate::{
    exchange::Exchange,
    limits::{SWEEP_ALL_MAX, SWEEP_INTERVAL_MAX},
    shares::Gathered,
    world::World,
};

#[derive(Default)]
pub struct Exchanges(BTreeMap<RequestId, Slot>);

struct Slot {
    exchange: Box<Exchange>,
    due: SystemTime,
    is_answered: bool,
}

const AT_ONCE: SystemTime = SystemTime::UNIX_EPOCH;

impl Exchanges {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Lets a caller `join` an unanswered exchange. An answer is never reused: guardians are asked anew.
    pub fn open(
        &mut self,
        id: RequestId,
        summary: Summary,
        world: &mut World,
        join: impl FnOnce(&mut Exchange),
    ) {
        if self.0.get(&id).is_none_or(|slot| slot.is_answered) {
            let exchange = Box::new(Exchange::new(id, summary, world));
            let fresh = Slot { exchange, due: AT_ONCE, is_answered: false };
            if let Some(mut answered) = self.0.insert(id, fresh) {
                answered.exchange.cross_check(world);
            }
        }
        self.update(id, world, |exchange, _| join(exchange));
    }

    /// Changes an exchange, if there is one, and does what follows from that or has the next sweep do it.
    pub fn update(
        &mut self,
        id: RequestId,
        world: &mut World,
        change: impl FnOnce(&mut Exchange, &mut World),
    ) {
        if let Entry::Occupied(mut entry) = self.0.entry(id) {
            change(&mut entry.get_mut().exchange, world);
            if entry.get().exchange.is_crowded() {
                entry.get_mut().due = AT_ONCE;
            } else if !entry.get_mut().advance(world) {
                entry.remove();
            }
        }
    }

    /// Changes every exchange, and has the next sweep look at them all.
    pub fn wake_all(&mut self, mut change: impl FnMut(&mut Exchange)) {
        for slot in self.0.values_mut() {
            change(&mut slot.exchange);
            slot.due = AT_ONCE;
        }
    }

    /// See [`Exchange::gathered`].
    pub fn gathered(&mut self, id: &RequestId, world: &World) -> Option<Gathered> {
        let slot = self.0.get_mut(id)?;
        let gathered = slot.exchange.gathered(world);
        if gathered.is_none() {
            slot.due = AT_ONCE;
        }
        gathered
    }

    /// Does what is due. Returns how many exchanges are answered, and wait only for late shares.
    pub fn sweep(&mut self, world: &mut World) -> usize {
        let (are_many, mut lingering) = (self.len() > SWEEP_ALL_MAX, 0);
        self.0.retain(|_, slot| {
            let goes_on = (are_many && world.now < slot.due) || slot.advance(world);
            lingering += usize::from(goes_on && slot.is_answered);
            goes_on
        });
        lingering
    }
}

impl Slot {
    fn advance(&mut self, world: &mut World) -> bool {
        let goes_on = self.exchange.advance(world);
        let latest = world.now + SWEEP_INTERVAL_MAX;
        self.due = self.exchange.due(world).map_or(latest, |due| due.min(latest));
        self.is_answered = self.exchange.is_answered();
        goes_on
    }
}
