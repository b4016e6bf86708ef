//! Something scarce that strangers share, such as connections or memory.
//!
//! To refuse newcomers when it is full would hand it to whoever came first and stays. So a place
//! is taken from the source that holds the most, and it is the one that has been held the longest.
//! An honest client's places are short-lived.
//!
//! A place that is taken away is free only once its holder has noticed. Whoever lets in more should
//! wait while the room is [overfull](Room::is_overfull), or a burst outruns the evictions.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use commonware_utils::sync::Mutex;
use tokio::sync::Notify;

use crate::{limits::LEAVING_PARTS, source::Source};

/// A budget. Clones share it.
#[derive(Clone)]
pub struct Room(Arc<Mutex<Places>>);

/// One connection, which must end when it is [`evicted`](Self::evicted). Clones are the same guest.
#[derive(Clone)]
pub struct Guest(Source, Arc<Notify>);

/// A part of a [`Room`], given back when dropped.
pub struct Place {
    room: Room,
    source: Source,
    number: u64,
}

#[derive(Default)]
struct Places {
    capacity: usize,
    modest: usize,
    used: usize,
    next_number: u64,
    holdings: BTreeMap<Source, Holding>,
    /// The last is the next to lose a place.
    ranking: BTreeSet<(Rank, Source)>,
    /// The sizes of the places that have been taken away and are not yet dropped, and their sum.
    leaving: BTreeMap<u64, usize>,
    leaving_sum: usize,
    cleared: Arc<Notify>,
}

/// One source's places.
#[derive(Default)]
struct Holding {
    used: usize,
    /// How much of that is [excused](Place::excuse).
    excused: usize,
    /// Oldest first.
    taken: BTreeMap<u64, Taken>,
}

struct Taken {
    guest: Guest,
    size: usize,
    excused: usize,
}

/// How much a source holds, and the number of its oldest place.
type Rank = (usize, Reverse<u64>);

impl Room {
    /// An empty room.
    pub fn new(capacity: usize) -> Self {
        Self::with_modest(capacity, 0)
    }

    /// An empty room in which all sources that hold no more than `modest` rank alike.
    ///
    /// For a room that honest guests fill and then idle in. A newcomer who needs a little more than
    /// each of them would otherwise be the one to go.
    pub fn with_modest(capacity: usize, modest: usize) -> Self {
        Self(Arc::new(Mutex::new(Places { capacity, modest, ..Places::default() })))
    }

    /// Gives `guest` a place of this size, at the cost of other places if need be.
    pub fn take(&self, guest: &Guest, size: usize) -> Place {
        let number = self.0.lock().add(Taken { guest: guest.clone(), size, excused: 0 });
        Place { room: self.clone(), source: guest.0, number }
    }

    /// Whether much is still held by guests that have been evicted.
    pub fn is_overfull(&self) -> bool {
        self.0.lock().is_overfull()
    }

    /// Returns once it is not [overfull](Self::is_overfull).
    pub async fn cleared(&self) {
        let cleared = self.0.lock().cleared.clone();
        loop {
            let notified = cleared.notified();
            if !self.is_overfull() {
                return;
            }
            notified.await;
        }
    }
}

impl Guest {
    /// A connection from `address`.
    pub fn new(address: IpAddr) -> Self {
        Self(address.into(), Arc::default())
    }

    /// Whom it is counted against.
    pub fn source(&self) -> Source {
        self.0
    }

    /// Returns once any of this guest's places has been taken from it. Only one task may wait.
    pub async fn evicted(&self) {
        self.1.notified().await;
    }
}

impl Place {
    /// Makes the place larger, and no younger.
    pub fn grow(&self, more: usize) {
        let mut places = self.room.0.lock();
        if let Some(size) = places.leaving.get_mut(&self.number) {
            *size += more;
            places.leaving_sum += more;
            return;
        }
        places.change(self.source, |holding| {
            if let Some(taken) = holding.taken.get_mut(&self.number) {
                taken.size += more;
                holding.used += more;
            }
        });
        places.make_room();
    }

    /// Holds its present size against its source no longer. It still takes room.
    pub fn excuse(&self) {
        self.room.0.lock().change(self.source, |holding| {
            if let Some(taken) = holding.taken.get_mut(&self.number) {
                holding.excused += taken.size - taken.excused;
                taken.excused = taken.size;
            }
        });
    }

    /// Makes this the youngest place.
    pub fn renew(&mut self) {
        let mut places = self.room.0.lock();
        if let Some(taken) = places.remove(self.source, self.number) {
            self.number = places.add(taken);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut places = self.room.0.lock();
        match places.leaving.remove(&self.number) {
            Some(size) => places.has_left(size),
            None => _ = places.remove(self.source, self.number),
        }
    }
}

impl Places {
    fn add(&mut self, taken: Taken) -> u64 {
        self.next_number += 1;
        let number = self.next_number;
        self.change(taken.guest.0, |holding| {
            holding.used += taken.size;
            holding.excused += taken.excused;
            holding.taken.insert(number, taken);
        });
        self.make_room();
        number
    }

    fn remove(&mut self, source: Source, number: u64) -> Option<Taken> {
        self.change(source, |holding| {
            holding.taken.remove(&number).inspect(|taken| {
                holding.used -= taken.size;
                holding.excused -= taken.excused;
            })
        })
    }

    fn make_room(&mut self) {
        while self.used > self.capacity
            && let Some(&((_, Reverse(oldest)), source)) = self.ranking.last()
            && let Some(Taken { guest, size, .. }) = self.remove(source, oldest)
        {
            self.leaving.insert(oldest, size);
            self.leaving_sum += size;
            guest.1.notify_one();
        }
    }

    fn is_overfull(&self) -> bool {
        self.leaving_sum > self.capacity / LEAVING_PARTS
    }

    fn has_left(&mut self, size: usize) {
        let was_overfull = self.is_overfull();
        self.leaving_sum -= size;
        if was_overfull && !self.is_overfull() {
            self.cleared.notify_waiters();
        }
    }

    /// Changes a source's holding, and keeps the sum and the ranking true of it.
    fn change<T>(&mut self, source: Source, change: impl FnOnce(&mut Holding) -> T) -> T {
        let holding = self.holdings.entry(source).or_default();
        if let Some(rank) = holding.rank(self.modest) {
            self.ranking.remove(&(rank, source));
        }
        self.used -= holding.used;
        let result = change(holding);
        self.used += holding.used;
        match holding.rank(self.modest) {
            Some(rank) => _ = self.ranking.insert((rank, source)),
            None => _ = self.holdings.remove(&source),
        }
        result
    }
}

impl Holding {
    fn rank(&self, modest: usize) -> Option<Rank> {
        Some(((self.used - self.excused).max(modest), Reverse(*self.taken.keys().next()?)))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn guest(host: u8) -> Guest {
        Guest::new([10, 0, 0, host].into())
    }

    #[test]
    fn the_source_that_holds_most_makes_way_and_among_equals_the_oldest() {
        let (room, guests) = (Room::new(10), [1, 2, 3, 3].map(guest));
        let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
        let _held =
            [(0, 3), (1, 3), (2, 3), (3, 3)].map(|(who, size)| room.take(&guests[who], size));
        assert_eq!(evicted(), [false, false, true, false]);
        let _newcomer = room.take(&guest(4), 3);
        assert_eq!(evicted(), [true, false, false, false]);
    }

    #[test]
    fn among_the_modest_the_oldest_makes_way_even_for_a_larger_newcomer() {
        let (room, guests) = (Room::with_modest(6, 4), [1, 2, 3, 4].map(guest));
        let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
        let held =
            [(0, 2), (1, 2), (2, 1), (3, 3)].map(|(who, size)| room.take(&guests[who], size));
        assert_eq!(evicted(), [true, false, false, false]);
        held[3].grow(2);
        assert_eq!(evicted(), [false, false, false, true]);
    }

    #[test]
    fn what_is_excused_takes_room_but_is_not_held_against_its_source() {
        let (room, guests) = (Room::new(10), [1, 2, 3].map(guest));
        let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
        let (mut large, _small) = (room.take(&guests[0], 6), room.take(&guests[1], 3));
        large.excuse();
        large.renew();
        let _newcomer = room.take(&guests[2], 2);
        assert_eq!(evicted(), [false, true, false]);
        large.grow(3);
        assert_eq!(evicted(), [true, false, false]);
    }

    #[test]
    fn a_room_is_overfull_until_the_evicted_have_left() {
        let room = Room::new(80);
        let (first, second) = (room.take(&guest(1), 10), room.take(&guest(1), 70));
        let _third = room.take(&guest(2), 10);
        assert!(!room.is_overfull());
        first.grow(1);
        let mut cleared = room.cleared().boxed();
        assert!(room.is_overfull() && (&mut cleared).now_or_never().is_none());
        drop(second);
        assert!(room.is_overfull());
        drop(first);
        assert!(cleared.now_or_never().is_some());
    }

    #[test]
    fn the_oldest_place_goes_first_and_only_when_the_room_is_full() {
        let (room, guests) = (Room::new(10), [(); 3].map(|()| guest(1)));
        let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
        let (mut renewed, oldest) = (room.take(&guests[0], 4), room.take(&guests[1], 4));
        renewed.renew();
        drop(room.take(&guests[2], 2));
        let youngest = room.take(&guests[2], 2);
        assert_eq!(evicted(), [false; 3]);

        youngest.grow(1);
        assert_eq!(evicted(), [false, true, false]);
        // What was taken away is not given back a second time.
        drop(oldest);
        youngest.grow(4);
        assert_eq!(evicted(), [true, false, false]);
    }
}
