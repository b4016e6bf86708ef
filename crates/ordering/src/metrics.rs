//! What ordering tells Prometheus.

use commonware_runtime::{
    Metrics as Registry,
    telemetry::metrics::{Counter, Gauge, Histogram, MetricsExt as _},
};

pub(crate) struct Metrics {
    pub committed_height: Gauge,
    pub delivered_height: Gauge,
    pub leader: Gauge,
    pub leader_changes: Counter,
    pub leader_timeout_ms: Gauge,
    pub backlog_ms: Gauge,
    pub peers: Vec<PeerMetrics>,
}

/// Labelled with the guardian's number.
pub(crate) struct PeerMetrics {
    pub height: Gauge,
    pub silent_ms: Gauge,
    pub held_bytes: Gauge,
    pub wait_seconds: Histogram,
    pub ordered_batches: Counter,
    pub requests: Counter,
    pub unanswered: Counter,
    pub served_bytes: Counter,
    pub dropped: Counter,
    pub evidence: Counter,
}

impl Metrics {
    pub fn new(registry: &impl Registry, guardians: usize) -> Self {
        let peer = |guardian| {
            let peer = registry.child("peer").with_attribute("guardian", guardian);
            PeerMetrics {
                height: peer.gauge("height", "The committed height that it reports"),
                silent_ms: peer.gauge("silent_ms", "Time since its last report"),
                held_bytes: peer.gauge("held_bytes", "Weight of its lane held but not ordered"),
                wait_seconds: peer.histogram(
                    "wait_seconds",
                    "From a batch of its lane arriving to its being ordered",
                    (0..12).map(|doublings| 0.005 * f64::from(1 << doublings)),
                ),
                ordered_batches: peer.counter("ordered_batches", "Batches ordered from its lane"),
                requests: peer.counter("requests", "Requests sent to it for missing data"),
                unanswered: peer.counter("unanswered", "Requests to it that timed out"),
                served_bytes: peer.counter("served_bytes", "Bytes sent to it on request"),
                dropped: peer.counter("dropped", "Its messages that were malformed or too many"),
                evidence: peer.counter("evidence", "Kinds of cheating proven against it"),
            }
        };
        Self {
            committed_height: registry.gauge("committed_height", "The last block in the log"),
            delivered_height: registry.gauge("delivered_height", "The last block handed over"),
            leader: registry.gauge("leader", "The guardian that proposes blocks"),
            leader_changes: registry.counter("leader_changes", "Terms begun since the start"),
            leader_timeout_ms: registry.gauge("leader_timeout_ms", "The timeout now in force"),
            backlog_ms: registry.gauge("backlog_ms", "How long batches queue to reach a quorum"),
            peers: (0..guardians).map(peer).collect(),
        }
    }
}
