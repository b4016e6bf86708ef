//! What the client tells its operator.

use commonware_runtime::{
    Metrics as Registry,
    telemetry::metrics::{Counter, Gauge, MetricsExt},
};

#[derive(Clone)]
pub struct Metrics {
    pub connected: Gauge,
    pub banned: Gauge,
    pub waiting: Gauge,
    pub backlog_delay_ms: Gauge,
    pub limit: Gauge,
    pub handed_on: Counter,
    pub spares_asked: Counter,
    pub callers_seen: Counter,
    pub batches: Counter,
    pub spoiled_batches: Counter,
    pub combined: Counter,
    pub convictions: Counter,
}

impl Metrics {
    pub fn new(registry: &impl Registry) -> Self {
        Self {
            connected: registry.gauge("connected", "Guardians with a session"),
            banned: registry.gauge("banned", "Guardians whose shares are used last"),
            waiting: registry.gauge("waiting", "Requests and reads without an answer"),
            backlog_delay_ms: registry
                .gauge("backlog_delay_ms", "How long shares wait for a worker"),
            limit: registry.gauge("limit", "Requests that may be in flight, or 0 for no limit"),
            handed_on: registry.counter("handed_on", "Requests handed to a further guardian"),
            spares_asked: registry.counter("spares_asked", "Requests whose shares were late"),
            callers_seen: registry.counter("callers_seen", "Looks at a call that waits"),
            batches: registry.counter("batches", "Batches of shares combined"),
            spoiled_batches: registry.counter("spoiled_batches", "Batches that held a wrong share"),
            combined: registry.counter("combined", "Requests in those batches"),
            convictions: registry.counter("convictions", "Proofs held against guardians"),
        }
    }
}
