//! The pages of amendments: the links for everyone, and the ballots for `harbormint amend`.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Extension, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path},
    http::StatusCode,
    routing::get,
};
use harbormint_protocol::{Ballot, Federation, decode, encode, limits::AMENDMENT_BYTES_MAX, price};
use harbormint_transport::fair::Allowance;

use crate::Monitor;

pub(super) fn pages(federation: Arc<Federation>, monitor: &Monitor) -> Router {
    let (known, status) = (federation.clone(), monitor.clone());
    let link =
        async move |Path(number): Path<u64>| link(status.lifecycle().may_testify(), &known, number);
    let ballots = monitor.ballots.clone();
    let list = async move || {
        let (ledger, handed_in) = (ballots.ledger.get(), ballots.handed_in.borrow());
        encode(&[&ledger.ballots, &handed_in].map(|all| Vec::from_iter(all.values())))
    };
    let monitor = monitor.clone();
    let cast = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                           body: Bytes| {
        let _payment = allowance.pay(price::PAGE).await;
        let ballot = decode::<Ballot>(&body).ok().filter(|ballot| ballot.verify(&federation));
        ballot.map(|ballot| monitor.hand_in(ballot)).ok_or(StatusCode::BAD_REQUEST)
    };
    Router::new()
        .route("/amendments/{number}", get(link))
        .route("/ballots", get(list).post(cast).layer(DefaultBodyLimit::max(AMENDMENT_BYTES_MAX)))
}

/// Callers take "not found" from t guardians to mean that there is no such link. So a guardian says
/// that only if its ledger `is_current`: one that is starting may hold the link and not have replayed it.
fn link(is_current: bool, federation: &Federation, number: u64) -> Result<Vec<u8>, StatusCode> {
    let missing = if is_current { StatusCode::NOT_FOUND } else { StatusCode::SERVICE_UNAVAILABLE };
    federation.amendments().link(number).map(encode).ok_or(missing)
}
