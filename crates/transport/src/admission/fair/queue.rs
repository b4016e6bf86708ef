//! Start-time fair queueing (Goyal, Vin and Cheng, SIGCOMM 1996), among sources and within each.
//!
//! A flow's *tag* is the virtual time at which it has had its share of what went before. The lowest
//! tag is served next. So a flow that asks little is served almost at once, however much others ask.
//!
//! We depart from the paper in three ways.
//!
//! - Virtual time moves on with each service, since connections are free, and an endless supply of
//!   new ones would hold it still. It leaps only to the lowest tag that waits, as in WF²Q+.
//! - Items are ranked by where they would finish, so that cheap ones pass a dear one while the
//!   budget saves for it.
//! - Among sources, that rank is put back by a varying part of the item's price. Otherwise a crowd
//!   that came together is due together, and whoever is just behind it waits for them all.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use crate::admission::{bucket::nanoseconds, source::Source};

/// Items that wait, each with its price.
pub(super) struct Queue<T> {
    sources: BTreeMap<Source, Line<T>>,
    /// The sources that have items, by [`Line::rank`],
    due: BTreeSet<(u64, Source)>,
    /// and by their tags.
    tags: BTreeSet<(u64, Source)>,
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
    /// How far its last item was put back. It may come back so far behind the time, or it would lose that.
    put_back: u64,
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
    fn sources(&self) -> u64 {
        self.due.len() as u64
    }

    /// Whether `source` has items, or has had more than its share, while others wait.
    pub fn is_ahead(&self, source: Source) -> bool {
        let is_ahead = |line: &Line<T>| !line.items.is_empty() || line.tag > self.virtual_now;
        self.len > 0 && self.sources.get(&source).is_some_and(is_ahead)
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

    /// Puts a source that has been served elsewhere behind whoever is next. That builds up no debt.
    pub fn skip(&mut self, Ticket(source, _): Ticket) {
        if let Some(&(next, _)) = self.due.iter().find(|(_, other)| *other != source) {
            self.change(source, |line| line.tag = line.tag.max(next));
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
        let (&(rank, source), sources) = (self.due.first()?, self.sources());
        let (lowest_tag, _) = *self.tags.first()?;
        let (item, price) = self.change(source, |line| {
            let items = line.items.len() as u64;
            let ((finish, _), (item, price)) = line.items.pop_first().expect("it is due");
            let tag = finish - nanoseconds(price);
            line.virtual_now = tag.max(line.virtual_now + nanoseconds(price) / items);
            line.tag += line.weighted(price);
            line.put_back = rank - line.tag;
            (item, price)
        });
        let moved_on = (self.virtual_now + nanoseconds(price) / sources).clamp(lowest_tag, rank);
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

    /// Changes a source's line, and keeps `due` and `tags` true of it.
    fn change<R>(&mut self, source: Source, change: impl FnOnce(&mut Line<T>) -> R) -> R {
        self.forget_the_idle();
        let new = || Line {
            tag: 0,
            weight: 1,
            put_back: 0,
            virtual_now: self.total,
            items: BTreeMap::new(),
        };
        let line = self.sources.entry(source).or_insert_with(new);
        match line.rank() {
            Some(rank) => {
                self.due.remove(&(rank, source));
                self.tags.remove(&(line.tag, source));
            }
            None => line.tag = line.tag.max(self.virtual_now.saturating_sub(line.put_back)),
        }
        let result = change(line);
        if let Some(rank) = line.rank() {
            self.due.insert((rank, source));
            self.tags.insert((line.tag, source));
        }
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

    /// What its tag will be once its next item is served, and up to that item's price more.
    fn rank(&self) -> Option<u64> {
        let (&(_, number), &(_, price)) = self.items.first_key_value()?;
        let price = self.weighted(price);
        Some(self.tag + price + scramble(number) % price.max(1))
    }

    fn weighted(&self, price: Duration) -> u64 {
        nanoseconds(price).div_ceil(self.weight)
    }
}

/// Looks random, and is the same in every run. It is SplitMix64's last step.
fn scramble(number: u64) -> u64 {
    let number = (number ^ (number >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ (number >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ (number >> 31)
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (sources, due, tags) = Default::default();
        Self { sources, due, tags, virtual_now: 0, total: 0, pushed: 0, len: 0, swept_len: 0 }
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

    /// Each of the crowd has a dear item and then a cheap one, as a read and its reply are.
    #[test]
    fn a_crowd_that_came_together_is_never_served_in_one_block() {
        let (mut queue, crowd) = (Queue::default(), Vec::from_iter((0..250).map(flow)));
        let (gateway, dear, cheap) = (flow(250), 25 * PRICE, PRICE / 10);
        (0..250).for_each(|number| _ = queue.push(&crowd[number], 1, dear, Some(number)));
        let (mut served, mut in_a_row) = (0, 0);
        queue.push(&gateway, 251, PRICE, None);
        while served < 1_000 {
            match queue.pop().expect("all come back") {
                (Some(number), price) => {
                    let is_dear = usize::from(price == dear);
                    (served, in_a_row) = (served + is_dear, in_a_row + is_dear);
                    queue.push(&crowd[number], 1, [dear, cheap][is_dear], Some(number));
                }
                (None, _) => {
                    in_a_row = 0;
                    queue.push(&gateway, 251, PRICE, None);
                }
            }
            assert!(in_a_row <= 8, "the gateway waits for the whole crowd, after {served}");
        }
    }

    #[test]
    fn a_newcomers_cheap_items_pass_a_crowd_of_dear_ones_whenever_it_comes() {
        let (mut queue, crowd) = (Queue::default(), Vec::from_iter((0..250).map(flow)));
        let (dear, cheap) = (25 * PRICE, PRICE / 10);
        (0..250).for_each(|number| _ = queue.push(&crowd[number], 1, dear, Some(number)));
        for visit in 0..20 {
            for _ in 0..100 {
                let (Some(number), price) = queue.pop().expect("all come back") else { panic!() };
                queue.push(
                    &crowd[number],
                    1,
                    if price == dear { cheap } else { dear },
                    Some(number),
                );
            }
            let newcomer = flow(250 + visit);
            for _ in 0..5 {
                queue.push(&newcomer, 1, PRICE, None);
                assert_eq!(queue.pop(), Some((None, PRICE)), "visit {visit}");
            }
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
