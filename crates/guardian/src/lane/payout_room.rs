//! Shares this guardian's room for unpaid payouts among its clients.
//!
//! Anybody may take a place until an eighth is left. Then a client may only while it holds fewer than
//! are free: the dynamic threshold of Choudhury and Hahne, "Dynamic queue length thresholds for
//! shared-memory packet switches" (1998). So one flooder leaves an eighth of the room, many leave as
//! much as each of them has, and a newcomer finds a place at once.
//!
//! This is only admission. The ledger enforces the room itself.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use commonware_utils::sync::Mutex;
use harbormint_transport::Source;

use crate::{lane::checked::Waiting, limits::PAYOUT_ROOM_KEPT_PARTS};

pub(crate) struct PayoutRoom {
    places: usize,
    /// Redemptions in this guardian's lane that are not applied yet.
    unapplied: Arc<AtomicUsize>,
    /// Those that the ledger has accepted from it, and not settled.
    unpaid: AtomicUsize,
    holders: Mutex<Holders>,
}

/// Places are freed in the order in which they were taken, so their holders are the latest comers.
#[derive(Default)]
struct Holders {
    latest: VecDeque<Source>,
    counts: BTreeMap<Source, usize>,
}

impl PayoutRoom {
    pub fn new(places: usize) -> Self {
        let (unapplied, unpaid, holders) = Default::default();
        Self { places, unapplied, unpaid, holders }
    }

    pub fn set_unpaid(&self, unpaid: usize) {
        self.unpaid.store(unpaid, Relaxed);
    }

    /// Whether `client` would now get a place.
    pub fn is_open_to(&self, client: Source) -> bool {
        self.admits(&mut self.holders.lock(), client)
    }

    /// A place for one redemption, to be kept until it is applied or lost.
    pub fn take(&self, client: Source) -> Option<Waiting> {
        let mut holders = self.holders.lock();
        self.admits(&mut holders, client).then(|| {
            holders.latest.push_back(client);
            *holders.counts.entry(client).or_default() += 1;
            Waiting::new(&self.unapplied, 1)
        })
    }

    fn admits(&self, holders: &mut Holders, client: Source) -> bool {
        let taken = self.unapplied.load(Relaxed) + self.unpaid.load(Relaxed);
        holders.keep_latest(taken);
        let free = self.places.saturating_sub(taken);
        free > self.places / PAYOUT_ROOM_KEPT_PARTS
            || holders.counts.get(&client).copied().unwrap_or(0) < free
    }
}

impl Holders {
    fn keep_latest(&mut self, taken: usize) {
        for client in self.latest.drain(..self.latest.len().saturating_sub(taken)) {
            if *self.counts.entry(client).and_modify(|count| *count -= 1).or_default() == 0 {
                self.counts.remove(&client);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::limits::{GUARDIANS_MAX, UNPAID_MAX};

    use super::*;

    fn client(number: u8) -> Source {
        std::net::IpAddr::from([10, 0, 0, number]).into()
    }

    /// Takes every place that the client can get.
    fn flood(room: &PayoutRoom, number: u8) -> Vec<Waiting> {
        std::iter::from_fn(|| room.take(client(number))).collect()
    }

    #[test]
    fn a_stranger_with_ten_addresses_leaves_room_while_nothing_is_paid() {
        let room = PayoutRoom::new(UNPAID_MAX / 7);
        let _places = Vec::from_iter((1..=10).map(|number| flood(&room, number)));
        harbormint_known_bug::fails(407, "no room", || {
            assert!(room.is_open_to(client(0)), "no room is left")
        });
    }

    #[test]
    fn flooders_that_outrun_the_reserve_leave_room_for_a_newcomer() {
        let (room, mut unpaid) = (PayoutRoom::new(4_000), 0);
        for _ in 0..100 {
            let places = [1, 2].map(|number| flood(&room, number));
            assert!(room.is_open_to(client(3)));
            unpaid += places.iter().map(Vec::len).sum::<usize>();
            assert!(unpaid <= 3_750, "{unpaid}");
            unpaid -= 300;
            room.set_unpaid(unpaid);
        }
    }

    /// An alert tells operators this figure.
    #[test]
    fn redemptions_are_turned_away_at_ten_thousand_and_no_crowd_leaves_many_more() {
        for n in 4..=GUARDIANS_MAX {
            let room = PayoutRoom::new(UNPAID_MAX / n);
            let held: Vec<_> = (0..=u8::MAX).map(|number| flood(&room, number)).collect();
            let (first, all) = (n * held[0].len(), n * held.iter().map(Vec::len).sum::<usize>());
            assert!(first.abs_diff(10_000) <= n && !held[6].is_empty(), "{first} of {n}");
            assert!(all < 11_500, "{all} of {n}");
        }
    }

    #[test]
    fn the_last_eighth_is_for_other_clients_and_a_lost_batch_frees_its_places() {
        let room = PayoutRoom::new(4_000);
        let (first, second) = (flood(&room, 1), flood(&room, 2));
        assert_eq!([first.len(), second.len()], [3_500, 250]);
        drop((first, second));
        assert_eq!(flood(&room, 2).len(), 3_500);
        room.set_unpaid(4_000);
        assert!(!room.is_open_to(client(3)));
    }
}
