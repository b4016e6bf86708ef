//! The two signed pages that `harbormint audit` reads.

use axum::{Router, extract::Path, http::StatusCode, routing::get};
use harbormint_protocol::{Nonce, encode};

use crate::{Phase, Report, Setup, Totals};

pub(super) fn pages<R>(setup: &Setup<R>) -> Router {
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.monitor.clone();
    let report = async move |Path(nonce): Path<Nonce>| {
        // Only a live guardian is past all that it has signed, which an auditor relies on.
        let live = monitor.read(|status| {
            (status.phase == Phase::Live).then(|| (Totals::from(status), status.certified_epoch))
        });
        let (totals, epoch) = live.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(encode(&Report::sign(
            &keys.identity,
            &federation,
            nonce,
            totals,
            epoch,
        )))
    };
    let monitor = setup.monitor.clone();
    let checkpoint = async move || monitor.certified.lock().clone().ok_or(StatusCode::NOT_FOUND);
    Router::new().route("/report/{nonce}", get(report)).route("/checkpoint", get(checkpoint))
}
