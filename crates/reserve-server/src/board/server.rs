//! The board's part of the HTTP API.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{
        Path, Query, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    http::StatusCode,
    routing::{get, post},
};
use harbormint_protocol::{Approval, Eras, FederationId, Link, encode};
use harbormint_reserve::{
    FreshMinutes, LinkReport,
    wire::{Challenge, Hex, Signed},
};
use serde::Deserialize;

use crate::{
    price,
    server::{Caller, Desk, Failure, Reply, malformed},
};

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new()
        .route("/mints/{mint}/approvals", post(approve))
        .route("/mints/{mint}/amendments", post(amend))
        .route("/mints/{mint}/amendments/{number}", get(link))
        .route("/mints/{mint}/eras", post(remind))
        .route("/mints/{mint}/federation", get(federation))
        .route("/mints/{mint}/minutes", get(minutes))
}

/// With this and the links, a wallet can be made for a mint whose own servers are gone.
async fn federation(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
) -> Reply<harbormint_protocol::Federation> {
    let Path(mint) = path.map_err(malformed)?;
    let federation = desk.federation(mint)?;
    let _payment = caller.book.pay(price::page(federation.n(), federation.n())).await;
    Ok(Json(federation.share()))
}

async fn approve(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Hex<Approval>>, JsonRejection>,
) -> Reply<()> {
    let (Path(mint), Json(Hex(approval))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let payment = caller.book.pay(price::receipt(desk.federation(mint)?.n())).await;
    Ok(Json(desk.call(payment, move |book| book.approve(mint, approval)).await??))
}

async fn remind(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Hex<Eras>>, JsonRejection>,
) -> Reply<()> {
    let (Path(mint), Json(Hex(eras))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    // The check ends at the first false step, and true ones are few.
    let payment = caller.book.pay(price::receipt(usize::MAX)).await;
    Ok(Json(desk.call(payment, move |book| book.remind(mint, &eras)).await?))
}

/// The ledger that a link comes from.
#[derive(Deserialize)]
struct Origin {
    report: Option<Hex<LinkReport>>,
}

async fn amend(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    query: Result<Query<Origin>, QueryRejection>,
    body: Result<Json<Hex<Link>>, JsonRejection>,
) -> Reply<u64> {
    let Query(Origin { report }) = query.map_err(malformed)?;
    let report = report.map(|Hex(it)| it);
    let (Path(mint), Json(Hex(link))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let payment = caller.book.pay(price::receipt(link.endorsements.len() + 1)).await;
    Ok(Json(desk.call(payment, move |book| book.amend(mint, link, report)).await??))
}

/// As guardians and gateways serve it.
async fn link(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<(FederationId, u64)>, PathRejection>,
) -> Result<Result<Vec<u8>, StatusCode>, Failure> {
    let Path((mint, number)) = path.map_err(malformed)?;
    let payment = caller.book.pay(price::page(1, desk.federation(mint)?.n())).await;
    let link = desk.call(payment, move |book| Ok(book.link(mint, number))).await?;
    Ok(link.map(|it| encode(&it)).ok_or(StatusCode::NOT_FOUND))
}

async fn minutes(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    query: Result<Query<Challenge>, QueryRejection>,
) -> Reply<Signed<FreshMinutes>> {
    let (Path(mint), Query(Challenge { nonce })) =
        (path.map_err(malformed)?, query.map_err(malformed)?);
    let payment = caller.book.pay(price::page(desk.federation(mint)?.n(), 1)).await;
    let minutes = desk.call(payment, move |book| book.minutes(mint)).await?;
    Ok(Json(desk.sign(FreshMinutes { mint, nonce, run: minutes.run, minutes })))
}
