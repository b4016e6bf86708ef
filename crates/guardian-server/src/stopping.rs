//! What the process's guardian does between SIGTERM and its end.

use std::{thread, time::Instant};

use commonware_utils::sync::Mutex;
use harbormint_guardian::{Controls, Outage, Phase, limits::FOLLOW_INTERVAL};
use tracing::{info, warn};

use crate::limits::DEPARTURE_TIMEOUT;

/// Those of the present run. A signal is for the whole process, so there is one place.
static CONTROLS: Mutex<Option<Controls>> = Mutex::new(None);

pub(crate) fn attach(controls: &Controls) {
    *CONTROLS.lock() = Some(controls.clone());
}

/// Has this process's guardian, if there is one, hand its term and its lane to its peers.
///
/// It blocks until that is done, or is of no use, or has taken too long. The caller then ends the process.
pub fn hand_over() {
    let Some(controls) = CONTROLS.lock().clone() else { return };
    info!("stopping: handing over to the other guardians");
    controls.departure.begin();
    let began = Instant::now();
    while !controls.departure.is_complete() {
        let status = controls.monitor().status();
        if status.phase != Phase::Live || status.readiness.outage == Some(Outage::NoQuorum) {
            return info!("stopping at once, since this guardian or the mint does not serve");
        }
        if began.elapsed() > DEPARTURE_TIMEOUT {
            return warn!("stopping although the handover is not complete");
        }
        thread::sleep(FOLLOW_INTERVAL);
    }
    info!(ms = began.elapsed().as_millis(), "handed over");
}
