//! The two signed pages that `harbormint audit` reads.

use std::sync::atomic::Ordering::SeqCst;

use axum::{Router, extract::Path, http::StatusCode, routing::get};
use harbormint_protocol::{Nonce, encode};

use crate::{Phase, Report, Setup, Totals};

pub(super) fn pages<R>(setup: &Setup<R>) -> Router {
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.monitor.clone();
    let report = async move |Path(nonce): Path<Nonce>| {
        let is_settled = monitor.is_settled.load(SeqCst);
        let (totals, epoch, phase) =
            monitor.read(|status| (Totals::from(status), status.certified_epoch, status.phase));
        // An auditor relies on a guardian being past all that it has signed. A halted one that has
        // replayed all it can reports too, since an auditor needs to hear of that most of all.
        let is_halted = matches!(phase, Phase::Halted { .. });
        let sign = || Report::sign(&keys.identity, &federation, nonce, totals, epoch, is_halted);
        (phase == Phase::Live || is_halted && is_settled)
            .then(|| encode(&sign()))
            .ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let monitor = setup.monitor.clone();
    let checkpoint = async move || monitor.certified.lock().clone().ok_or(StatusCode::NOT_FOUND);
    Router::new().route("/report/{nonce}", get(report)).route("/checkpoint", get(checkpoint))
}
