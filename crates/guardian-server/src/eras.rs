//! The page at which `harbormint recover` hands in a seal, or reads the eras, when the reserve cannot.
//! And the one at which gateways show handovers.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Extension, Router,
    body::Bytes,
    extract::DefaultBodyLimit,
    http::StatusCode,
    routing::{MethodRouter, get, post},
};
use harbormint_protocol::{Eras, Federation, decode, encode, price};
use harbormint_transport::fair::Allowance;
use tokio::sync::watch;

use harbormint_guardian::{Controls, era::MESSAGE_BYTES_MAX};

/// A body has at most one signature for so many bytes.
pub(super) const SIGNATURE_BYTES: usize = 64;

pub(super) fn pages(federation: Arc<Federation>, controls: &Controls) -> Router {
    let known = controls.eras.subscribe();
    let show = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>| {
        let eras = encode(&*known.borrow());
        let _payment = allowance.pay(price::PAGE).await;
        eras
    };
    Router::new()
        .route("/eras", get(show).merge(take(federation.clone(), controls.eras.clone())))
        .route("/handovers", take(federation, controls.handovers.clone()))
}

/// Adds a part of the eras to those that were `handed_in`.
fn take(federation: Arc<Federation>, handed_in: watch::Sender<Eras>) -> MethodRouter {
    let take = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                           body: Bytes| {
        let _payment = allowance.pay(price::PAGE * (body.len() / SIGNATURE_BYTES) as u32).await;
        let part = decode::<Eras>(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        let mut eras = handed_in.borrow().clone();
        if !eras.gather(&part, &federation) {
            return Err(StatusCode::BAD_REQUEST);
        }
        // A guardian that was still closed at the first showing is woken by the next.
        handed_in.send_modify(|known| {
            if eras.extends(known, &federation) {
                *known = eras;
            }
        });
        Ok(())
    };
    // The last part is all that a guardian lacks, if it can still give receipts.
    post(take).layer(DefaultBodyLimit::max(MESSAGE_BYTES_MAX))
}
