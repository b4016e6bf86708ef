//! The rows' part of the HTTP API.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{
        Path, Query, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    routing::post,
};
use harbormint_protocol::FederationId;
use harbormint_reserve::{
    CursorReport, FreshTips, RecordedTip, StoredTip,
    wire::{Challenge, Hex, Signed},
};
use serde::Deserialize;

use super::book::ValidTip;
use crate::{
    price,
    server::{Caller, Desk, Reply, malformed},
};

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new().route("/mints/{mint}/rows", post(record_tip).get(rows))
}

/// The part of a row that comes in the query, and is not stored.
#[derive(Deserialize)]
struct Beside {
    cursor: Option<Hex<CursorReport>>,
}

async fn record_tip(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    query: Result<Query<Challenge>, QueryRejection>,
    beside: Result<Query<Beside>, QueryRejection>,
    body: Result<Json<Hex<RecordedTip>>, JsonRejection>,
) -> Reply<Signed<StoredTip>> {
    let (Path(mint), Json(Hex(row))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let Query(Beside { cursor }) = beside.map_err(malformed)?;
    let Query(Challenge { nonce }) = query.map_err(malformed)?;
    let federation = desk.federation(mint)?;
    let payment = caller.book.pay(price::receipt(federation.n())).await;
    if let Some(Hex(report)) = cursor {
        desk.hear_cursor(mint, report, caller.source);
    }
    let signature = row.signature;
    let row = ValidTip::verify(federation, row)?;
    desk.call(payment, move |book| book.record_tip(mint, row)).await??;
    Ok(Json(desk.sign(StoredTip { mint, nonce, signature })))
}

async fn rows(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    query: Result<Query<Challenge>, QueryRejection>,
) -> Reply<Signed<FreshTips>> {
    let (Path(mint), Query(Challenge { nonce })) =
        (path.map_err(malformed)?, query.map_err(malformed)?);
    let payment = caller.book.pay(price::page(desk.federation(mint)?.n(), 1)).await;
    let rows = desk.call(payment, move |book| book.rows(mint)).await?;
    Ok(Json(desk.sign(FreshTips { mint, nonce, rows })))
}
