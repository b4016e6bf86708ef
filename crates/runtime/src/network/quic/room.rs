//! Tells whether a path has room for parity, which takes up to as many bytes again as it protects.
//!
//! On a full link parity would displace data, and hide the loss that the window must see. So a
//! queue or a cut of the window stops it. It begins again only after a pause, which doubles while
//! that recurs, and only for a loss that came without a queue.

use std::time::{Duration, Instant};

use crate::network::limits::QUEUE_MAX;

/// A burst, or a host that was paused, makes a queue for fewer rounds than this.
const QUEUED_ROUNDS: u32 = 3;
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(64);

#[derive(Clone)]
pub struct Room {
    /// The least round trips of this [`PAUSE_MAX`] and of the last, and when this one began. The
    /// window's own would not do: it takes the queue of other flows for part of the path.
    bare: ([Duration; 2], Instant),
    queued_rounds: u32,
    is_free: bool,
    /// When it was last found free or full.
    since: Instant,
    pause: Duration,
}

impl Room {
    /// For a path that has just lost a packet. `bare` is its least round trip so far.
    pub fn new(bare: Duration, is_free: bool, now: Instant) -> Self {
        Self { bare: ([bare; 2], now), queued_rounds: 0, is_free, since: now, pause: PAUSE_MIN / 2 }
    }

    pub fn is_free(&self) -> bool {
        self.is_free
    }

    /// Takes the quickest round trip of a round.
    pub fn end_round(&mut self, trip: Duration, has_loss: bool, now: Instant) {
        let ([current, before], began) = &mut self.bare;
        if now - *began > PAUSE_MAX {
            (*before, *current, *began) = (*current, trip, now);
        }
        *current = trip.min(*current);
        let queue = trip - *current.min(before);
        self.queued_rounds = if queue < QUEUE_MAX { 0 } else { self.queued_rounds + 1 };
        if self.queued_rounds >= QUEUED_ROUNDS {
            self.note_full(now);
        } else if !self.is_free
            && has_loss
            && queue < QUEUE_MAX / 2
            && now - self.since >= self.pause
        {
            (self.is_free, self.since) = (true, now);
        }
    }

    pub fn note_full(&mut self, now: Instant) {
        if self.is_free {
            let recurs = now - self.since < PAUSE_MAX;
            self.pause = if recurs { (2 * self.pause).min(PAUSE_MAX) } else { PAUSE_MIN };
        }
        (self.is_free, self.since) = (false, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BARE: Duration = Duration::from_millis(100);

    /// Runs up to `rounds` of 100 ms, and returns after how many the verdict changed.
    fn change((room, now): &mut (Room, Instant), rounds: u32, ms: u64, loss: bool) -> Option<u32> {
        let before = room.is_free();
        (1..=rounds).find(|_| {
            *now += BARE;
            room.end_round(BARE + Duration::from_millis(ms), loss, *now);
            room.is_free() != before
        })
    }

    fn free() -> (Room, Instant) {
        let now = Instant::now();
        (Room::new(BARE, true, now), now)
    }

    #[test]
    fn a_lasting_queue_stops_parity_for_a_time_that_doubles_while_it_recurs() {
        let path = &mut free();
        assert_eq!(change(path, 100, 10, true), None);
        for pause in [20, 40, 80] {
            assert_eq!(change(path, 100, 40, false), Some(QUEUED_ROUNDS));
            assert_eq!(change(path, 100, 0, true), Some(pause));
        }
        assert_eq!(change(path, 1_000, 0, true), None);
        path.0.note_full(path.1);
        assert_eq!(change(path, 100, 0, true), Some(20));
    }

    #[test]
    fn only_loss_without_a_queue_brings_it_back() {
        let path = &mut free();
        path.0.note_full(path.1);
        assert_eq!(change(path, 300, 40, true).or(change(path, 300, 0, false)), None);
        assert_eq!(change(path, 1, 0, true), Some(1));
    }

    #[test]
    fn a_route_that_has_grown_is_no_queue_for_ever() {
        let path = &mut free();
        assert!(change(path, 10, 40, true).is_some() && change(path, 1_400, 40, true).is_some());
    }
}
