//! The two signed pages that `harbormint audit` reads.

use axum::{Router, extract::Path, http::StatusCode, routing::get};
use harbormint_protocol::{Nonce, encode};

use crate::{Phase, Report, Setup, Totals};

pub(super) fn pages<R>(setup: &Setup<R>) -> Router {
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.monitor.clone();
    let report = async move |Path(nonce): Path<Nonce>| {
        let (totals, epoch, phase) =
            monitor.read(|status| (Totals::from(status), status.certified_epoch, status.phase));
        // Only a live guardian is past all that it has signed, which an auditor relies on. A halted
        // one says that it is not, and an auditor needs to hear that most of all.
        let is_halted = matches!(phase, Phase::Halted { .. });
        let sign = || Report::sign(&keys.identity, &federation, nonce, totals, epoch, is_halted);
        (phase == Phase::Live || is_halted)
            .then(|| encode(&sign()))
            .ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let monitor = setup.monitor.clone();
    let checkpoint = async move || monitor.certified.lock().clone().ok_or(StatusCode::NOT_FOUND);
    Router::new().route("/report/{nonce}", get(report)).route("/checkpoint", get(checkpoint))
}
