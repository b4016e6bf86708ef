//! What a guardian shows its operator: an [`Overview`], as JSON and as a web page.
//!
//! It only looks. Nothing here is signed, and nothing that a guardian decides depends on it.

pub(crate) mod amendments;
mod backing;
mod client_ports;
mod door;
mod headroom;
mod history;
mod invitation;
mod local_password;
mod overview;
mod reconciliation;
mod recorder;
mod versions;
mod workers;

use std::{path::PathBuf, sync::Arc};

use axum::{
    Json, Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    middleware::{from_fn_with_state, map_response},
    response::{IntoResponse, Response},
    routing::get,
};
use commonware_runtime::{Spawner, Supervisor};
use harbormint_reserve::HttpReserve;
use harbormint_runtime::Context;

pub use backing::{Backing, Verdict};
pub(super) use door::Door;
pub use headroom::Headroom;
use invitation::Invitation;
pub use local_password::local_passwords;
pub(super) use local_password::user_folder;
pub use overview::{Charge, Health, Overview, Peer, PeerState, Sample, in_unit};
use recorder::Recorder;
pub(super) use versions::{VERSION_PATH, ask_version};
pub use workers::Worker;

use harbormint_guardian::Setup;

/// Where the [`Overview`] is served.
pub const OVERVIEW_PATH: &str = "/dashboard.json";

/// Other organizations choose the names on the page. Should one ever become markup, it cannot run.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// What the dashboard takes from the guardian's options.
#[derive(Clone)]
pub(super) struct Settings {
    pub door: Door,
    pub version: &'static str,
    pub invite: Option<String>,
    /// On a tmpfs.
    pub run_folder: PathBuf,
}

/// Starts recording, and returns the pages. They need the caller's address as an extension.
pub(super) fn start(context: Context, setup: &Setup<HttpReserve>, settings: &Settings) -> Router {
    let recorder = Arc::new(Recorder::new(context.child("health"), setup, settings));
    let (sampler, asker, reserve) = (recorder.clone(), recorder.clone(), setup.reserve.clone());
    context.child("traffic").spawn(|_| async move { sampler.follow_traffic().await });
    context.child("reserve").spawn(|rng| async move { asker.follow_reserve(reserve, rng).await });

    let (federation, invite, historian) =
        (setup.federation.clone(), settings.invite.clone(), recorder.clone());
    let file = |kind: &'static str, text: &'static str| {
        get(async move || ([(CONTENT_TYPE, format!("{kind}; charset=utf-8"))], text))
    };
    Router::new()
        .route("/", file("text/html", include_str!("page.html")))
        .route("/dashboard.css", file("text/css", include_str!("page.css")))
        .route("/dashboard.js", file("text/javascript", include_str!("page.js")))
        .route("/dashboard-parts.js", file("text/javascript", include_str!("parts.js")))
        .route(OVERVIEW_PATH, get(async move || Json(recorder.overview().await)))
        .route("/dashboard-day.json", get(async move || Json(historian.day())))
        .route(
            "/dashboard-invite.json",
            get(async move || Json(Invitation::new(&federation, invite.as_deref()))),
        )
        .route_layer(from_fn_with_state(settings.door, door::guard))
        .route_layer(map_response(confine))
}

async fn confine(response: Response) -> impl IntoResponse {
    let headers = [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, response)
}
