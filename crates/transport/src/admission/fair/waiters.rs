//! Those who wait for a budget. Half of it goes by source alone, and half by weight.
//!
//! Each half is a fair queue with a virtual time of its own. So a source with a little weight is
//! served well for as long as no heavier one waits, and no weight takes from the other half.

use std::{collections::BTreeMap, time::Duration};

use super::queue::{Flow, Queue, Ticket};
use crate::admission::{bucket::nanoseconds, source::Source};

pub(super) struct Waiters<T> {
    /// Each item, with its ticket in either queue. Only a source with weight stands in the second.
    items: BTreeMap<u64, (T, [Option<Ticket>; 2])>,
    queues: [Queue<u64>; 2],
    /// How much more has been served by weight than by source, while both had items.
    lead_ns: i64,
    next_number: u64,
}

/// One connection, in each of the queues.
pub(super) struct Flows([Flow; 2]);

const BY_SOURCE: usize = 0;
const BY_WEIGHT: usize = 1;

impl Flows {
    pub fn new(source: Source) -> Self {
        Self([(); 2].map(|()| Flow::new(source)))
    }

    pub fn source(&self) -> Source {
        self.0[BY_SOURCE].source
    }
}

impl<T> Waiters<T> {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Returns the number by which the item can be [removed](Self::remove).
    pub fn push(&mut self, flows: &Flows, weight: u64, price: Duration, item: T) -> u64 {
        self.next_number += 1;
        let number = self.next_number;
        let tickets = [(BY_SOURCE, 1), (BY_WEIGHT, weight)].map(|(half, weight)| {
            (weight > 0).then(|| self.queues[half].push(&flows.0[half], weight, price, number))
        });
        self.items.insert(number, (item, tickets));
        number
    }

    /// See [`Queue::is_ahead`].
    pub fn is_ahead(&self, flows: &Flows) -> bool {
        self.queues[BY_SOURCE].is_ahead(flows.source())
    }

    /// See [`Queue::charge`].
    pub fn charge(&mut self, flows: &Flows, cost: Duration) {
        self.queues.iter_mut().zip(&flows.0).for_each(|(queue, flow)| queue.charge(flow, cost));
    }

    /// See [`Queue::refund`].
    pub fn refund(&mut self, flows: &Flows, amount: Duration) {
        self.queues[BY_SOURCE].refund(&flows.0[BY_SOURCE], amount);
    }

    /// The price of the item that is next.
    pub fn next_price(&self) -> Option<Duration> {
        self.queues[self.next_half()].next_price()
    }

    pub fn pop(&mut self) -> Option<(T, Duration)> {
        let half = self.next_half();
        let (number, price) = self.queues[half].pop()?;
        if half == BY_WEIGHT {
            self.queues[BY_SOURCE].skip(self.items[&number].1[BY_SOURCE]?);
        }
        self.lead_ns = match half {
            // A little under half, since those with weight also have their turns among all sources.
            BY_WEIGHT => self.lead_ns + signed(price) * 20 / 19,
            _ if self.queues[BY_WEIGHT].len() == 0 => (self.lead_ns - signed(price)).max(0),
            _ => self.lead_ns - signed(price),
        };
        Some((self.remove(number)?, price))
    }

    /// Takes an item out, if it still waits.
    pub fn remove(&mut self, number: u64) -> Option<T> {
        let (item, tickets) = self.items.remove(&number)?;
        for (queue, ticket) in self.queues.iter_mut().zip(tickets) {
            ticket.into_iter().for_each(|ticket| queue.remove(ticket));
        }
        Some(item)
    }

    /// The one whose next item would finish first.
    fn next_half(&self) -> usize {
        match self.queues.each_ref().map(Queue::next_price) {
            [Some(plain), Some(weighted)] if self.lead_ns + signed(weighted) <= signed(plain) => {
                BY_WEIGHT
            }
            _ => BY_SOURCE,
        }
    }
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), queues: Default::default(), lead_ns: 0, next_number: 0 }
    }
}

fn signed(price: Duration) -> i64 {
    nanoseconds(price).try_into().unwrap_or(i64::MAX)
}
