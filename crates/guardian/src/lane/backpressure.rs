//! Says when a guardian must shed load: the signs of overload for which `serve/admit.rs` turns requests away.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::SystemTime,
};

use harbormint_worker::Pool;
use tokio::sync::mpsc;

use super::{departure::Departure, spread::Admitted, unapplied::Unapplied};
use crate::{DiskHealth, lag::Lag, limits::POOL_WAIT_MAX};

pub(crate) struct Backpressure {
    pub workers: Pool,
    pub unapplied: Unapplied,
    pub lane: mpsc::Sender<Admitted>,
    pub lag: Lag,
    pub departure: Arc<Departure>,
    pub disk: Arc<DiskHealth>,
    /// Set by `readiness` while no more than f guardians have room.
    pub are_peers_short_of_disk: AtomicBool,
}

impl Backpressure {
    /// What there is too little of for another request.
    pub fn shortage(&self, now: SystemTime) -> Option<&'static str> {
        let causes = [
            (self.departure.has_begun(), "stopping"),
            (self.workers.longest_wait(now) > POOL_WAIT_MAX, "cores"),
            (self.unapplied.is_late(now), "ordering"),
            (self.lane.capacity() == 0, "lane"),
            (self.lag.is_window_full(), "checkpoints"),
            (self.lag.is_congested(), "links"),
            (self.disk.is_short(), "disk"),
            (self.are_peers_short_of_disk.load(Relaxed), "disk"),
        ];
        causes.into_iter().find_map(|(is_short, cause)| is_short.then_some(cause))
    }
}
