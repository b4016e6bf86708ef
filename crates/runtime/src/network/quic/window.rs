//! A congestion window that tells random loss from a full link by the queue that comes with it.
//!
//! It is cut after a round trip that has both lost a packet and seen a queue of [`QUEUE_MAX`]
//! throughout, as in TCP Veno (Fu and Liew, 2003), or when loss is heavy. A queue alone only slows
//! its growth: a window that yields to delay starves beside any TCP flow.
//!
//! Small changes here have had large effects. journal/quic.md lists the cases to run again.

use std::{
    any::Any,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use super::room::Room;
use crate::network::limits::QUEUE_MAX;

const PACKET: f64 = 1452.0;
const FIRST: f64 = 32.0 * PACKET;
/// The least that it begins with where TCP has seen no queue: a lane's round trip at 8,000 a second.
const OPEN: f64 = 128.0 * PACKET;
const LEAST: f64 = 4.0 * PACKET;
/// Below this many bytes a second only loss slows a flow, so no queue or jitter can starve it.
const RATE_ASSURED: f64 = 125e3;
/// A round lasts at least this long, so that near peers do not outgrow far ones.
const ROUND: Duration = Duration::from_millis(80);
/// The bare round trip is the least of the last one to two times this long.
const MEMORY: Duration = Duration::from_secs(4);
/// Loss is heavy once it is ahead of this share by [`LOSS_SLACK`] and a tenth of what is in flight.
const LOSS_BORNE: f64 = 0.05;
const LOSS_SLACK: f64 = 8.0 * PACKET;
/// The window grows to this many times what is in use, and stays there while idle.
const HEADROOM: f64 = 3.0;
/// A cut keeps this share of the delivered rate,
const KEPT: f64 = 0.9;
/// and at least this share of what was in flight, as CUBIC does.
const KEPT_IN_FLIGHT: f64 = 0.7;
/// After this many calm rounds the window doubles in each.
const CALM_MAX: u32 = 16;
/// On a link with no queue, it takes this many rounds to win back what a cut gave up.
const WARY_ROUNDS: u32 = 30;

#[derive(Clone)]
struct Veno {
    shared: super::Window,
    bytes: f64,
    /// Where a cut ends, and how much of the window each byte that leaves the network takes along.
    /// A cut all at once would stop votes too, until enough had been acknowledged.
    falling: Option<(f64, f64)>,
    cut_at: Instant,
    /// Rounds without a queue. The more there are, the faster it grows.
    calm: u32,
    excess_loss: f64,
    lossy_at: Option<Instant>,
    /// Rounds of creeping that are left. Heavy loss twice running shows a link with no queue.
    wary: u32,
    in_flight: f64,
    /// The last round's most in flight, and its delivered bytes a second.
    used: f64,
    rate: f64,
    bare: [Duration; 2],
    bare_since: Instant,
    round: Round,
    room: Room,
}

/// Ends when a packet that was sent after its start is acknowledged.
#[derive(Clone)]
struct Round {
    start: Instant,
    delivered: f64,
    used: f64,
    /// Of the packets sent since the last cut.
    quickest: Option<Duration>,
    has_loss: bool,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self { start, delivered: 0.0, used: 0.0, quickest: None, has_loss: false }
    }
}

impl ControllerFactory for super::Window {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        self.gauges.mtu.store(mtu, Relaxed);
        Box::new(Veno::new(Arc::unwrap_or_clone(self), now))
    }
}

impl Veno {
    fn new(shared: super::Window, now: Instant) -> Self {
        // Unless the link is full, TCP's window has been cut for nothing, and bytes wait behind it.
        let open = OPEN.max(HEADROOM * shared.tcp_bytes as f64).min(shared.bytes_max.into());
        Self {
            room: Room::new(shared.round_trip, !shared.has_queue, now),
            bytes: if shared.has_queue { FIRST } else { open },
            shared,
            falling: None,
            cut_at: now,
            calm: CALM_MAX,
            excess_loss: 0.0,
            lossy_at: None,
            wary: 0,
            in_flight: 0.0,
            used: 0.0,
            rate: 0.0,
            bare: [Duration::from_secs(60); 2],
            bare_since: now,
            round: Round::new(now),
        }
    }

    fn most(&self) -> f64 {
        self.shared.bytes_max.into()
    }

    fn bare(&self) -> Duration {
        self.bare[0].min(self.bare[1])
    }

    fn acknowledge(&mut self, now: Instant, sent: Instant, bytes: f64) {
        if sent > self.round.start && now - self.round.start >= ROUND {
            self.end_round(now);
        }
        self.round.delivered += bytes;
        if sent >= self.cut_at {
            let trip = now - sent;
            self.round.quickest = Some(self.round.quickest.map_or(trip, |it| it.min(trip)));
            self.excess_loss = (self.excess_loss - bytes * LOSS_BORNE).max(0.0);
        }
        if self.falling.is_some() {
            self.fall(bytes);
        } else if self.bytes < HEADROOM * self.used.max(self.round.used) {
            self.grow(bytes);
        }
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        // What came back in this round was sent in the one before.
        let was_idle = self.used <= LEAST && !self.is_full();
        self.used = round.used;
        self.wary = self.wary.saturating_sub(1);
        self.rate = round.delivered / (now - round.start).as_secs_f64().max(1e-6);
        let Some(trip) = round.quickest else { return };
        self.room.end_round(trip, round.has_loss, now);
        if was_idle {
            // Any queue is someone else's.
            (self.bare, self.bare_since) = ([trip; 2], now);
        } else if now - self.bare_since > MEMORY {
            (self.bare, self.bare_since) = ([trip, self.bare[0]], now);
        }
        self.bare[0] = self.bare[0].min(trip);

        let queue = trip.saturating_sub(self.bare());
        let assured = LEAST.max(RATE_ASSURED * trip.min(4 * ROUND).as_secs_f64());
        if queue < QUEUE_MAX / 2 && self.wary == 0 && self.excess_loss < LOSS_SLACK / 2.0 {
            self.calm = (self.calm + 1).min(CALM_MAX);
        } else if self.is_full() && queue >= QUEUE_MAX && round.has_loss {
            self.cut(now, assured.min(self.bytes));
        } else if self.is_full() {
            self.calm /= 2;
        }
    }

    fn is_full(&self) -> bool {
        self.used + 2.0 * PACKET >= self.bytes * 0.8
    }

    fn cut(&mut self, now: Instant, least: f64) {
        self.room.note_full(now);
        let goal = KEPT * self.bytes.min(self.rate * self.bare().as_secs_f64());
        let goal = goal.max(least).max(KEPT_IN_FLIGHT * self.bytes.min(self.used));
        self.bytes = self.bytes.min(self.in_flight + 2.0 * PACKET).max(goal);
        self.falling = Some((goal, 1.0 - goal / self.bytes));
        (self.cut_at, self.calm, self.excess_loss) = (now, 0, 0.0);
    }

    fn fall(&mut self, gone: f64) {
        let Some((goal, share)) = self.falling else { return };
        self.bytes = (self.bytes - gone * share).max(goal);
        self.falling = self.falling.filter(|_| self.bytes > goal);
    }

    /// In each [`ROUND`] by half a packet, and by 1% to 100%, the more the longer it has been calm.
    fn grow(&mut self, acknowledged: f64) {
        let share = 0.5_f64.powf(f64::from(CALM_MAX - self.calm) / 2.0).max(0.01);
        let creep = (1.0 - KEPT) / f64::from(WARY_ROUNDS);
        let length = self.bare().div_duration_f64(ROUND).min(1.0);
        let step = PACKET / 2.0 * length / self.bytes;
        let share = if self.wary > 0 { creep } else { share + step };
        self.bytes = (self.bytes + acknowledged * (share * length).min(1.0)).min(self.most());
    }
}

impl Controller for Veno {
    fn window(&self) -> u64 {
        self.bytes as u64
    }

    /// Bare acknowledgements are counted too, until the next that comes in corrects that.
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.in_flight += bytes as f64;
        self.round.used = self.round.used.max(self.in_flight.min(self.bytes));
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight = in_flight as f64;
        self.shared.gauges.window_bytes.store(self.window(), Relaxed);
        self.shared.gauges.sends_parity.store(self.room.is_free(), Relaxed);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.acknowledge(now, sent, bytes as f64);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persistent: bool, lost: u64) {
        self.fall(lost as f64);
        if persistent {
            (self.bytes, self.falling, self.cut_at, self.calm) = (LEAST, None, now, CALM_MAX);
        } else if sent >= self.cut_at {
            self.round.has_loss = true;
            // No bytes means a router's mark (ECN), which is never random. One burst is not enough.
            let slack = LOSS_SLACK + self.used / 10.0;
            self.excess_loss += if lost == 0 { slack } else { (lost as f64).min(slack / 4.0) };
            if self.excess_loss >= slack {
                if self.lossy_at.replace(now).is_some_and(|last| now - last < 2 * MEMORY) {
                    self.wary = WARY_ROUNDS;
                }
                self.cut(now, LEAST);
            }
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.shared.gauges.mtu.store(mtu, Relaxed);
    }

    fn initial_window(&self) -> u64 {
        FIRST as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::{Trust, limits::EARNED_WINDOW_BYTES as BYTES_MAX};

    /// Fills the window for `rounds` round trips of `trip_ms`, and loses every packet whose number
    /// `lose_every` divides. Returns the window.
    fn run((window, now): &mut (Veno, Instant), rounds: u32, trip_ms: u64, lose_every: u64) -> u64 {
        for _ in 0..rounds {
            let (sent, packets) =
                (*now + Duration::from_micros(1), window.window() / PACKET as u64);
            window.on_sent(sent, window.window(), 0);
            *now = sent + Duration::from_millis(trip_ms);
            for number in 1..=packets {
                match number % lose_every {
                    0 => window.on_congestion_event(*now, sent, false, PACKET as u64),
                    _ => window.acknowledge(*now, sent, PACKET),
                }
            }
            window.on_end_acks(*now, 0, false, None);
        }
        window.window()
    }

    fn open() -> (Veno, Instant) {
        let shared = super::super::Window::new(Trust::Earned, None);
        let now = Instant::now();
        let mut path = (Veno::new(shared, now), now);
        assert_eq!(run(&mut path, 10, 80, u64::MAX), u64::from(BYTES_MAX));
        path
    }

    #[test]
    fn neither_light_loss_nor_a_queue_cuts_it_alone() {
        assert_eq!(run(&mut open(), 20, 80, 50), u64::from(BYTES_MAX));
        assert_eq!(run(&mut open(), 20, 130, u64::MAX), u64::from(BYTES_MAX));
    }

    #[test]
    fn both_together_cut_it_and_so_does_heavy_loss_and_then_it_recovers() {
        for (trip_ms, lose_every) in [(130, 100), (80, 5)] {
            let path = &mut open();
            assert!(run(path, 20, trip_ms, lose_every) < u64::from(BYTES_MAX / 4));
            assert_eq!(run(path, 100, 80, u64::MAX), u64::from(BYTES_MAX));
        }
    }
}
