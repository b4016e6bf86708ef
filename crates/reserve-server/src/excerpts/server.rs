//! The call for an excerpt.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{
        Path, State,
        rejection::{JsonRejection, PathRejection},
    },
};
use harbormint_protocol::{Excerpt, FederationId};
use harbormint_reserve::{Question, wire::Hex};

use crate::{
    price,
    server::{Caller, Desk, Reply, malformed},
};

pub(crate) async fn excerpt(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Hex<Question>>, JsonRejection>,
) -> Reply<Hex<Excerpt>> {
    let (Path(mint), Json(Hex(question))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let payment = caller.book.pay(price::excerpt(&question.subject)).await;
    Ok(Json(Hex(desk.call(payment, move |book| book.excerpt(mint, &question)).await??)))
}
