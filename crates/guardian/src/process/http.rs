//! The pages that tell operators and auditors how a guardian is doing. They change nothing.

use std::{convert::Infallible, net::SocketAddr, sync::Arc};

use axum::{Json, Router, extract::State, http::StatusCode, routing::get};
use commonware_runtime::Metrics;
use harbormint_protocol::{Federation, encode};
use harbormint_transport::{descriptors_max, http};
use serde_json::json;

use crate::{
    Conviction, Error, Monitor, Phase,
    limits::{HTTP_BYTES_MAX, HTTP_CONNECTIONS_MAX},
};

pub(super) async fn serve(
    context: impl Metrics,
    address: SocketAddr,
    federation: Arc<Federation>,
    monitor: Monitor,
    others: Router,
) -> Result<Infallible, Error> {
    let context = Arc::new(context);
    let file = bytes::Bytes::from(serde_json::to_vec(&*federation).expect("the file is JSON"));
    let pages = Router::new()
        .route("/ready", get(async |State(monitor)| ready(&monitor)))
        .route("/status", get(async |State::<Monitor>(monitor)| Json(monitor.status())))
        .route("/proofs", get(async |State(monitor)| proofs(&monitor)))
        .route("/metrics", get(async move || context.encode()))
        .route("/federation", get(async move || ([("content-type", "application/json")], file)))
        .with_state(monitor)
        .merge(others);

    let listener =
        http::listen(address).map_err(|error| Error::Listen(address, error.to_string()))?;
    let connections = HTTP_CONNECTIONS_MAX.min(descriptors_max() / 16);
    let capacity = http::Capacity { connections, bytes: HTTP_BYTES_MAX };
    Ok(http::serve(listener, pages, capacity, |caller| caller).await)
}

fn ready(monitor: &Monitor) -> (StatusCode, String) {
    let phase = monitor.read(|status| status.phase);
    let code = if phase == Phase::Live { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (code, format!("{phase}\n"))
}

/// Each `proof` is a proof file, in hex.
fn proofs(monitor: &Monitor) -> Json<Vec<serde_json::Value>> {
    let show = |Conviction { guardian, misconduct }| json!({ "guardian": guardian, "offence": misconduct.offence(), "proof": hex::encode(encode(&misconduct)) });
    Json(monitor.convictions().into_iter().map(show).collect())
}
