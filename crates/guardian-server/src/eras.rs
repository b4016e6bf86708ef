//! The page at which `harbormint recover` hands in a seal, or reads the eras, when the reserve cannot.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Extension, Router, body::Bytes, extract::DefaultBodyLimit, http::StatusCode, routing::get,
};
use harbormint_protocol::{Eras, Federation, decode, encode, price};
use harbormint_transport::fair::Allowance;
use tokio::sync::watch;

use harbormint_guardian::era::MESSAGE_BYTES_MAX;

/// A body has at most one signature for so many bytes.
pub(super) const SIGNATURE_BYTES: usize = 64;

pub(super) fn page(federation: Arc<Federation>, handed_in: watch::Sender<Eras>) -> Router {
    let known = handed_in.subscribe();
    let show = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>| {
        let eras = encode(&*known.borrow());
        let _payment = allowance.pay(price::PAGE).await;
        eras
    };
    let take = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                           body: Bytes| {
        let _payment = allowance.pay(price::PAGE * (body.len() / SIGNATURE_BYTES) as u32).await;
        let part = decode::<Eras>(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        let mut eras = handed_in.borrow().clone();
        if !eras.gather(&part, &federation) {
            return Err(StatusCode::BAD_REQUEST);
        }
        if eras.extends(&handed_in.borrow(), &federation) {
            handed_in.send_replace(eras);
        }
        Ok(())
    };
    // The last part is all that a guardian lacks, if it can still give receipts.
    Router::new()
        .route("/eras", get(show).post(take).layer(DefaultBodyLimit::max(MESSAGE_BYTES_MAX)))
}
