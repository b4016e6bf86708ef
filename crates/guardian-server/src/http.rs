//! The pages that tell operators and auditors how a guardian is doing. They change nothing.

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::SystemTime};

use axum::{Json, Router, extract::State, http::StatusCode, routing::get};
use commonware_runtime::{Metrics, telemetry::metrics::MetricsExt};
use commonware_utils::SystemTimeExt;
use harbormint_protocol::{Federation, encode};
use harbormint_transport::{descriptors_max, http};
use serde_json::json;

use super::dashboard::VERSION_PATH;
use crate::limits::{HTTP_BYTES_MAX, HTTP_CONNECTIONS_MAX, HTTP_TIME_PER_SECOND};
use harbormint_guardian::{Conviction, Error, Monitor, Phase};

/// Where and how the pages are served.
pub(super) struct Port(pub SocketAddr, pub http::Options);

pub(super) async fn serve(
    context: impl Metrics,
    port: Port,
    version: &'static str,
    federation: Arc<Federation>,
    monitor: Monitor,
    mirror: crate::mirror::Store,
    others: Router,
) -> Result<Infallible, Error> {
    let wall_clock = context.gauge("wall_clock_ms", "Unix time here, which only the log goes by");
    let context = Arc::new(context);
    let outages = {
        let context = context.clone();
        async move || outages(&context.encode())
    };
    let metrics = move || {
        #[expect(clippy::disallowed_methods, reason = "it is only shown")]
        wall_clock.set(SystemTime::now().epoch_millis().cast_signed());
        context.encode()
    };
    let file = bytes::Bytes::from(serde_json::to_vec(&*federation).expect("the file is JSON"));
    let pages = Router::new()
        .route("/ready", get(async move |State(monitor)| ready(&monitor, mirror.is_filling())))
        .route("/status", get(async |State::<Monitor>(monitor)| Json(monitor.status())))
        .route("/proofs", get(async |State(monitor)| proofs(&monitor)))
        .route("/metrics/outages", get(outages))
        .route(VERSION_PATH, get(async move || version))
        .route("/federation", get(async move || ([("content-type", "application/json")], file)))
        .with_state(monitor)
        .merge(others);
    port.serve(http::Site::from(pages).with_metrics(metrics)).await
}

impl Port {
    async fn serve(self, site: http::Site) -> Result<Infallible, Error> {
        let Self(address, options) = self;
        let entrance = options.open(address).map_err(|error| Error::Config(error.to_string()))?;
        let entrance = http::Entrance { is_plain_too: true, ..entrance };
        let capacity = http::Capacity {
            connections: HTTP_CONNECTIONS_MAX.min(descriptors_max() / 16),
            bytes: HTTP_BYTES_MAX,
            time_per_second: HTTP_TIME_PER_SECOND,
        };
        Ok(http::serve(entrance, site, capacity, |caller, allowance| (caller, allowance.clone()))
            .await)
    }
}

fn ready(monitor: &Monitor, is_filling_mirror: bool) -> (StatusCode, String) {
    monitor.read(|status| match &status.phase {
        Phase::Live if status.is_ready() && is_filling_mirror => (
            StatusCode::SERVICE_UNAVAILABLE,
            "live, and still filling the reserve's mirror\n".into(),
        ),
        Phase::Live if status.is_ready() => (StatusCode::OK, "live\n".into()),
        Phase::Live => {
            (StatusCode::SERVICE_UNAVAILABLE, status.readiness.explain(&status.phase) + "\n")
        }
        phase => (StatusCode::SERVICE_UNAVAILABLE, format!("{phase}\n")),
    })
}

/// The few of `metrics` that are worth scraping each second. They tell no more than `/status`.
fn outages(metrics: &str) -> String {
    let is_wanted = |line: &&str| {
        ["harbormint_outage{", "harbormint_obstacle{"].iter().any(|it| line.starts_with(it))
    };
    metrics.split_inclusive('\n').filter(is_wanted).collect()
}

/// Each `proof` is a proof file, in hex.
fn proofs(monitor: &Monitor) -> Json<Vec<serde_json::Value>> {
    let show = |Conviction { guardian, misconduct }| json!({ "guardian": guardian, "offence": misconduct.offence(), "proof": hex::encode(encode(&misconduct)) });
    Json(monitor.convictions().into_iter().map(show).collect())
}
