//! What the reserve shows at `/metrics`.

use std::{sync::atomic::AtomicU64, time::Duration};

use axum::http::StatusCode;
use harbormint_reserve::Standing;
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

pub(crate) struct Metrics {
    registry: Registry,
    calls: Family<[(&'static str, u16); 1], Counter>,
    commit_seconds: Histogram,
    waiting: Gauge,
    mirror_written: Gauge,
    mirror_stored: Gauge,
    backup_age_seconds: Gauge<f64, AtomicU64>,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("harbormint_reserve");
        let (calls, commit_seconds) =
            (Family::default(), Histogram::new(exponential_buckets(0.001, 4.0, 8)));
        registry.register("calls", "Calls that were answered, by HTTP status", calls.clone());
        registry.register(
            "commit_seconds",
            "From a batch's start until it is on disk",
            commit_seconds.clone(),
        );
        let (waiting, backup_age_seconds) = (Gauge::default(), Gauge::default());
        registry.register(
            "waiting",
            "1 while members get no answer, since too few guardians have confirmed the folder",
            waiting.clone(),
        );
        registry.register(
            "backup_age_seconds",
            "Since the last `reserve backup` of this folder, or infinite",
            backup_age_seconds.clone(),
        );
        let (mirror_written, mirror_stored) = (Gauge::default(), Gauge::default());
        registry.register("mirror_written", "The mirror's newest record", mirror_written.clone());
        registry.register(
            "mirror_stored",
            "The newest that t guardians have stored",
            mirror_stored.clone(),
        );
        Self {
            registry,
            calls,
            commit_seconds,
            waiting,
            mirror_written,
            mirror_stored,
            backup_age_seconds,
        }
    }

    pub fn count_call(&self, status: StatusCode) {
        self.calls.get_or_create(&[("status", status.as_u16())]).inc();
    }

    pub fn count_commit(&self, time: Duration) {
        self.commit_seconds.observe(time.as_secs_f64());
    }

    pub fn encode(
        &self,
        standing: Standing,
        backup_age: Option<Duration>,
        (written, stored): (u64, u64),
    ) -> String {
        self.mirror_written.set(written.cast_signed());
        self.mirror_stored.set(stored.cast_signed());
        self.waiting.set(matches!(standing, Standing::Waiting | Standing::Outdated).into());
        self.backup_age_seconds.set(backup_age.map_or(f64::INFINITY, |it| it.as_secs_f64()));
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a string takes all");
        text
    }
}
