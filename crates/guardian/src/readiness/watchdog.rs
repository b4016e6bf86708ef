//! Withdraws a verdict of readiness that the judge has stopped renewing.
//!
//! One call that hangs in a task, such as moving a damaged file, can stop the judge's whole runtime.
//! The pages are on another, and would go on showing its last verdict. So this runs beside them.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;

use super::Gauges;
use crate::{
    Obstacle, Outage, Phase,
    limits::{READINESS_MISSES_MAX, WATCHDOG_INTERVAL},
    status::Publisher,
};

/// What the judge shares with the tasks that watch from another runtime.
#[derive(Default)]
pub(crate) struct Pulse {
    /// The watchdog's turns since the judge's last. Unlike time, they stop when the whole process does.
    pub(super) misses: AtomicU32,

    pub(super) gauges: Mutex<Weak<Gauges>>,
}

pub(crate) async fn run(clock: impl Clock, monitor: Publisher, pulse: Arc<Pulse>) {
    let Pulse { misses, gauges } = &*pulse;
    loop {
        clock.sleep(WATCHDOG_INTERVAL).await;
        if misses.fetch_add(1, Relaxed) < READINESS_MISSES_MAX {
            continue;
        }
        let gauges = gauges.lock().upgrade();
        monitor.update(|status| {
            if status.phase == Phase::Live && status.readiness.obstacle.is_none() {
                status.readiness.obstacle = Some(Obstacle::Frozen);
                status.readiness.outage = Some(Outage::Unknown);
                gauges.inspect(|gauges| gauges.show(&status.readiness));
            }
        });
    }
}

#[cfg(test)]
mod tests {

    use commonware_runtime::{Metrics, Runner, Spawner, Supervisor, deterministic};

    use super::*;
    use crate::{Readiness, fixtures::DEALT};

    #[test]
    fn a_verdict_is_withdrawn_if_the_judge_has_stopped_and_not_if_it_is_slow() {
        deterministic::Runner::default().start(|context| async move {
            let (monitor, pulse) = (Publisher::new(&DEALT.federation), Arc::<Pulse>::default());
            let gauges = Arc::new(Gauges::new(&context));
            *pulse.gauges.lock() = Arc::downgrade(&gauges);
            let (watched, beat) = (monitor.clone(), pulse.clone());
            context.child("watchdog").spawn(|clock| run(clock, watched, beat));
            let patience = READINESS_MISSES_MAX * WATCHDOG_INTERVAL;
            context.sleep(2 * patience).await;
            assert_eq!(monitor.status().readiness.obstacle, Some(Obstacle::NotLive));

            let ready = Readiness { obstacle: None, outage: None, ..monitor.status().readiness };
            for _ in 0..3 {
                pulse.misses.store(0, Relaxed);
                monitor.update(|status| (status.phase, status.readiness) = (Phase::Live, ready));
                gauges.show(&ready);
                context.sleep(patience * 9 / 10).await;
                assert!(monitor.status().is_ready());
            }
            context.sleep(patience / 2).await;
            assert_eq!(monitor.status().readiness.obstacle, Some(Obstacle::Frozen));
            let metrics = context.encode();
            assert!(metrics.contains("ready 0\n") && metrics.contains("\"frozen\"} 1\n"));
        });
    }
}
