//! Start-time fair queueing (Goyal, Vin and Cheng, SIGCOMM 1996), among sources and within each.
//!
//! A flow's *tag* is the virtual time at which it has had its share of what went before. The lowest
//! tag is served next. So a flow that asks little is served almost at once, however much others ask.
//!
//! We depart from the paper twice. Virtual time also moves on with each service, since connections
//! are free, and an endless supply of new ones would hold it still. And items are ranked by where
//! they would finish, so that cheap ones pass a dear one while the budget saves for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use super::nanoseconds;
use crate::source::Source;

/// Items that wait, each with its price.
pub(super) struct Queue<T> {
    sources: BTreeMap<Source, Line<T>>,
    /// The sources that have items, by [`Line::finish`].
    due: BTreeSet<(u64, Source)>,
    virtual_now: u64,
    /// The sum of all prices. No tag is above it.
    total: u64,
    pushed: u64,
    len: usize,
    /// How many sources were left when the idle ones were last forgotten.
    swept_len: usize,
}

/// One connection.
pub(super) struct Flow {
    pub source: Source,
    tag: AtomicU64,
}

/// Names an item that waits.
#[derive(Clone, Copy)]
pub(super) struct Ticket(Source, (u64, u64));

/// One source's items.
struct Line<T> {
    tag: u64,
    /// How many sources it counts as. Its tag moves so much slower.
    weight: u64,
    /// The virtual time among its flows.
    virtual_now: u64,
    /// By their flow's tag once they are served, and then in the order of their coming.
    items: BTreeMap<(u64, u64), (T, Duration)>,
}

impl Flow {
    pub fn new(source: Source) -> Self {
        Self { source, tag: AtomicU64::new(0) }
    }

    /// Moves its tag on by `price`, and returns it.
    fn advance(&self, virtual_now: u64, price: u64) -> u64 {
        let tag = self.tag.load(Relaxed).max(virtual_now) + price;
        self.tag.store(tag, Relaxed);
        tag
    }
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many sources have items.
    pub fn sources(&self) -> u64 {
        self.due.len() as u64
    }

    /// Adds an item, and gives its source this `weight` from now on.
    pub fn push(&mut self, flow: &Flow, weight: u64, price: Duration, item: T) -> Ticket {
        (self.len, self.pushed) = (self.len + 1, self.pushed + 1);
        let number = self.pushed;
        let place = self.change(flow.source, |line| {
            line.weight = weight;
            let place = (flow.advance(line.virtual_now, nanoseconds(price)), number);
            line.items.insert(place, (item, price));
            place
        });
        self.total += nanoseconds(price);
        Ticket(flow.source, place)
    }

    /// Holds a cost against `flow` and its source, as if it had been served.
    pub fn charge(&mut self, flow: &Flow, cost: Duration) {
        // While nobody waits, nobody is owed anything.
        if self.len > 0 {
            self.change(flow.source, |line| {
                flow.advance(line.virtual_now, nanoseconds(cost));
                line.tag += line.weighted(cost);
            });
            self.total += nanoseconds(cost);
        }
    }

    /// Gives the source of `flow` its turn back for `amount`, if it is waiting for another.
    pub fn refund(&mut self, flow: &Flow, amount: Duration) {
        if self.sources.contains_key(&flow.source) {
            self.change(flow.source, |line| {
                line.tag = line.tag.saturating_sub(line.weighted(amount))
            });
        }
    }

    /// The price of the item that is next.
    pub fn next_price(&self) -> Option<Duration> {
        self.sources[&self.due.first()?.1].next_price()
    }

    pub fn pop(&mut self) -> Option<(T, Duration)> {
        let (&(finish, source), sources) = (self.due.first()?, self.sources());
        let tag = self.sources[&source].tag;
        let (item, price) = self.change(source, |line| {
            let items = line.items.len() as u64;
            let ((finish, _), (item, price)) = line.items.pop_first().expect("it is due");
            let tag = finish - nanoseconds(price);
            line.virtual_now = tag.max(line.virtual_now + nanoseconds(price) / items);
            line.tag += line.weighted(price);
            (item, price)
        });
        let moved_on = (self.virtual_now + nanoseconds(price) / sources).clamp(tag, finish);
        self.virtual_now = self.virtual_now.max(moved_on);
        self.len -= 1;
        Some((item, price))
    }

    /// Takes an item out, if it still waits.
    pub fn remove(&mut self, Ticket(source, place): Ticket) {
        if self.sources.get(&source).is_some_and(|line| line.items.contains_key(&place)) {
            self.change(source, |line| line.items.remove(&place));
            self.len -= 1;
        }
    }

    /// Changes a source's line, and keeps `due` true of it.
    fn change<R>(&mut self, source: Source, change: impl FnOnce(&mut Line<T>) -> R) -> R {
        self.forget_the_idle();
        let new = || Line { tag: 0, weight: 1, virtual_now: self.total, items: BTreeMap::new() };
        let line = self.sources.entry(source).or_insert_with(new);
        match line.finish() {
            Some(finish) => _ = self.due.remove(&(finish, source)),
            None => line.tag = line.tag.max(self.virtual_now),
        }
        let result = change(line);
        self.due.extend(line.finish().map(|finish| (finish, source)));
        result
    }

    /// A source that waits for nothing and is owed its turn is as good as new.
    fn forget_the_idle(&mut self) {
        if self.sources.len() > 2 * self.swept_len {
            let is_contended = !self.due.is_empty();
            self.sources.retain(|_, line| {
                !line.items.is_empty() || is_contended && line.tag > self.virtual_now
            });
            self.swept_len = self.sources.len();
        }
    }
}

impl<T> Line<T> {
    fn next_price(&self) -> Option<Duration> {
        self.items.values().next().map(|(_, price)| *price)
    }

    /// What its tag will be once its next item is served.
    fn finish(&self) -> Option<u64> {
        Some(self.tag + self.weighted(self.next_price()?))
    }

    fn weighted(&self, price: Duration) -> u64 {
        nanoseconds(price) / self.weight
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (sources, due) = Default::default();
        Self { sources, due, virtual_now: 0, total: 0, pushed: 0, len: 0, swept_len: 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use super::*;

    const PRICE: Duration = Duration::from_millis(1);

    fn flow(address: u32) -> Flow {
        Flow::new(IpAddr::from(Ipv4Addr::from_bits(address)).into())
    }

    #[test]
    fn endless_new_connections_and_addresses_starve_nobody() {
        for stride in [0, 1] {
            let newcomer = |number: u32| flow((number + 1) * stride);
            let (mut queue, old) = (Queue::default(), flow(0));
            (0..2).for_each(|_| _ = queue.push(&old, 1, PRICE, true));
            (0..10).for_each(|number| _ = queue.push(&newcomer(number), 1, PRICE, false));
            let served = (10..50).filter(|&number| {
                queue.push(&newcomer(number), 1, PRICE, false);
                queue.pop().is_some_and(|(is_old, _)| is_old)
            });
            assert_eq!(served.count(), 2);
        }
    }

    #[test]
    fn sources_that_have_come_and_gone_take_no_memory() {
        let (mut queue, stayer) = (Queue::default(), flow(0));
        queue.push(&stayer, 1, PRICE, ());
        for number in 1..10_000 {
            let ticket = queue.push(&flow(number), 1, PRICE, ());
            if number % 2 == 0 { queue.remove(ticket) } else { _ = queue.pop() }
        }
        assert!(queue.len() == 1 && queue.sources.len() < 20, "{}", queue.sources.len());
    }
}
