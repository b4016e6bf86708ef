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
    let known = federation.clone();
    let link = async move |Path(number): Path<u64>| {
        known.amendments().link(number).map(encode).ok_or(StatusCode::NOT_FOUND)
    };
    let ballots = monitor.ballots.clone();
    let list = async move || {
        let (ledger, handed_in) = (ballots.ledger.borrow().clone(), ballots.handed_in.borrow());
        encode(&[&ledger.ballots, &handed_in].map(|all| Vec::from_iter(all.values())))
    };
    let ballots = monitor.ballots.clone();
    let cast = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                           body: Bytes| {
        let _payment = allowance.pay(price::PAGE).await;
        let ballot = decode::<Ballot>(&body).ok().filter(|ballot| ballot.verify(&federation));
        ballot.map(|ballot| ballots.hand_in(ballot)).ok_or(StatusCode::BAD_REQUEST)
    };
    Router::new()
        .route("/amendments/{number}", get(link))
        .route("/ballots", get(list).post(cast).layer(DefaultBodyLimit::max(AMENDMENT_BYTES_MAX)))
}
