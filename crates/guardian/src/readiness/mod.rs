//! Whether this guardian and the mint serve, judged by progress.
//!
//! `judge.rs` has the rules. This file feeds it, and passes on what it says. No vote or answer
//! depends on the verdict. It is shown, and stops admissions while too few disks have room.

mod judge;
#[cfg(test)]
mod tests;
pub(crate) mod watchdog;

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use commonware_runtime::telemetry::metrics::{Gauge, GaugeFamily, MetricsExt};
use harbormint_ordering::{Handle, Role};
use harbormint_protocol::Federation;
use judge::{Judge, Observation};

use self::watchdog::Pulse;
use crate::{
    DiskHealth, Error, Obstacle, Outage, Phase, Readiness, Runtime, Status,
    lag::Lag,
    lane::{backpressure::Backpressure, checked::Checked},
    limits::READINESS_INTERVAL,
    metrics::show,
    status::Publisher,
};

type Reasons = GaugeFamily<[(&'static str, &'static str); 1]>;

pub(crate) struct Gauges {
    ready: Gauge,
    obstacle: Reasons,
    outage: Reasons,
}

/// Where the judge gets its facts, and leaves its verdict.
pub(crate) struct Observer<E> {
    pub context: E,
    pub federation: Arc<Federation>,
    pub backpressure: Arc<Backpressure>,
    pub disk: Arc<DiskHealth>,
    pub lag: Lag,
    pub pulse: Arc<Pulse>,
    pub monitor: Publisher,
}

pub(crate) async fn run<E: Runtime>(
    observer: Observer<E>,
    ordering: Handle<Checked>,
    gauges: Arc<Gauges>,
) -> Result<Infallible, Error> {
    let Observer { context, federation, backpressure, disk, lag, pulse, monitor } = &observer;
    let mut judge = Judge::new(federation.n(), federation.t(), context.current());
    let (lanes, heard) = (ordering.status(), ordering.heard());
    *pulse.gauges.lock() = Arc::downgrade(&gauges);
    loop {
        pulse.misses.store(0, Relaxed);
        let (lanes, before) = (lanes.borrow().clone(), monitor.status());
        let observation = Observation {
            is_live: before.phase == Phase::Live,
            is_voting: lanes.role == Role::Voting,
            awaited_batch: lanes.awaited,
            ordered_at: lanes.ordered_at,
            is_window_full: lanes.is_window_full,
            is_disk_stuck: disk.is_stuck(),
            is_short_of_disk: disk.is_short(),
            is_turning_away: backpressure.shortage(context.current()).is_some(),
            is_keyset_closed: before.closed.contains(&federation.active_keyset().id()),
            finalized_height: lanes.finalized_height,
            applied: (before.height, before.mark.position),
            peers: heard.borrow().iter().flatten().copied().collect(),
        };
        let readiness = judge.observe(&observation, context.current());
        ordering.set_ready(Obstacle::lets_sign(readiness.obstacle));
        ordering.set_short_of_disk(observation.is_short_of_disk);
        let is_room_scarce = readiness.obstacle == Some(Obstacle::PeersShortOfDisk);
        backpressure.are_peers_short_of_disk.store(is_room_scarce, Relaxed);
        monitor.update(|status| status.readiness = readiness);
        gauges.show(&readiness);
        log_change(&before, readiness);
        // The mint may fall quiet while our own ledger is stuck.
        if readiness.is_ready() && before.height >= lanes.finalized_height {
            lag.pause(context, READINESS_INTERVAL).await;
        } else {
            context.sleep(READINESS_INTERVAL).await;
        }
    }
}

fn log_change(before: &Status, readiness: Readiness) {
    match (before.readiness.is_ready(), readiness.is_ready()) {
        (false, true) => tracing::info!("ready: ordering works"),
        (true, false) => tracing::warn!("not ready: {}", readiness.explain(&before.phase)),
        _ => {}
    }
}

impl Gauges {
    pub fn new(context: &impl commonware_runtime::Metrics) -> Self {
        Self {
            ready: context.gauge("ready", "1 while this guardian and the mint both serve"),
            obstacle: context.family("obstacle", "1 for what keeps this guardian from serving"),
            outage: context.family("outage", "1 for what keeps the mint from serving"),
        }
    }

    pub fn show(&self, readiness: &Readiness) {
        show(&self.ready, u8::from(readiness.is_ready()));
        let set = |family: &Reasons, reason, holds: bool| {
            family.get_or_create(&[("reason", reason)]).set(holds.into());
        };
        for (obstacle, reason) in [
            (Obstacle::NotLive, "not_live"),
            (Obstacle::NotApplying, "not_applying"),
            (Obstacle::NoQuorum, "no_quorum"),
            (Obstacle::WindowFull, "window_full"),
            (Obstacle::NotOrdered, "not_ordered"),
            (Obstacle::DiskStuck, "disk_stuck"),
            (Obstacle::Behind, "behind"),
            (Obstacle::ShortOfDisk, "short_of_disk"),
            (Obstacle::PeersShortOfDisk, "peers_short_of_disk"),
            (Obstacle::TurningAway, "turning_away"),
            (Obstacle::Frozen, "frozen"),
        ] {
            set(&self.obstacle, reason, readiness.obstacle == Some(obstacle));
        }
        for (outage, reason) in [
            (Outage::Unknown, "unknown"),
            (Outage::NoQuorum, "no_quorum"),
            (Outage::NotCertifying, "not_certifying"),
            (Outage::NotOrdering, "not_ordering"),
            (Outage::TooFewReady, "too_few_ready"),
            (Outage::KeysetClosed, "keyset_closed"),
        ] {
            set(&self.outage, reason, readiness.outage == Some(outage));
        }
    }
}
