//! Something scarce that strangers share, such as connections or memory.
//!
//! To refuse newcomers when it is full would hand it to whoever came first and stays. So the one
//! who has held a place the longest is thrown out. An honest client's places are short-lived.

use std::{collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;
use tokio::sync::Notify;

/// A budget. Clones share it.
#[derive(Clone)]
pub struct Room(Arc<Mutex<Places>>);

/// One connection, which must end when it is [`evicted`](Self::evicted). Clones are the same guest.
#[derive(Clone, Default)]
pub struct Guest(Arc<Notify>);

/// A part of a [`Room`], given back when dropped.
pub struct Place {
    room: Room,
    number: u64,
}

struct Places {
    capacity: usize,
    used: usize,
    next_number: u64,
    /// Oldest first.
    taken: BTreeMap<u64, (Guest, usize)>,
}

impl Room {
    /// An empty room.
    pub fn new(capacity: usize) -> Self {
        let places = Places { capacity, used: 0, next_number: 0, taken: BTreeMap::new() };
        Self(Arc::new(Mutex::new(places)))
    }

    /// Gives `guest` a place of this size, at the cost of the oldest places if need be.
    pub fn take(&self, guest: &Guest, size: usize) -> Place {
        Place { room: self.clone(), number: self.0.lock().add(guest.clone(), size) }
    }
}

impl Guest {
    /// Returns once any of this guest's places has been taken from it. Only one task may wait.
    pub async fn evicted(&self) {
        self.0.notified().await;
    }
}

impl Place {
    /// Makes the place larger, and no younger.
    pub fn grow(&self, more: usize) {
        let mut places = self.room.0.lock();
        if let Some((_, size)) = places.taken.get_mut(&self.number) {
            *size += more;
            places.count(more);
        }
    }

    /// Makes this the youngest place.
    pub fn renew(&mut self) {
        let mut places = self.room.0.lock();
        if let Some((guest, size)) = places.remove(self.number) {
            self.number = places.add(guest, size);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.room.0.lock().remove(self.number);
    }
}

impl Places {
    fn add(&mut self, guest: Guest, size: usize) -> u64 {
        self.next_number += 1;
        self.taken.insert(self.next_number, (guest, size));
        self.count(size);
        self.next_number
    }

    fn remove(&mut self, number: u64) -> Option<(Guest, usize)> {
        self.taken.remove(&number).inspect(|(_, size)| self.used -= size)
    }

    fn count(&mut self, more: usize) {
        self.used += more;
        while self.used > self.capacity
            && let Some((_, (guest, size))) = self.taken.pop_first()
        {
            self.used -= size;
            guest.0.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_oldest_place_goes_first_and_only_when_the_room_is_full() {
        let (room, guests) = (Room::new(10), [(); 3].map(|()| Guest::default()));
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
