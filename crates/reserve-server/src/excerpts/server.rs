//! The call for an excerpt.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{
        Path, State,
        rejection::{JsonRejection, PathRejection},
    },
    http::HeaderMap,
};
use harbormint_protocol::{Excerpt, FederationId};
use harbormint_reserve::{Pass, Question, Subject, wire::Hex};

use super::shows_deposit;
use crate::{
    book::Book,
    price,
    server::{Caller, Desk, Reply, malformed},
};

pub(crate) async fn excerpt(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Hex<Question>>, JsonRejection>,
) -> Reply<Hex<Excerpt>> {
    let (Path(mint), Json(Hex(question))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let pinnable = match question.subject {
        // Only this kind moves a pin. A guardian asks for the hashes before the line that it needs.
        Subject::Extension { hashes } => {
            let wanted = question.pin.head.length.saturating_add(u64::from(hashes) + 1);
            desk.pinnable_length(mint, wanted).await
        }
        _ => 0,
    };
    let payment = caller.book.pay(price::excerpt(&question.subject)).await;
    let pass = Pass::shown(&headers);
    let answer = move |book: &mut Book| {
        let excerpt = book.excerpt(mint, &question, pinnable)?;
        if excerpt.as_ref().is_ok_and(shows_deposit) {
            book.note_attester(mint, pass)?;
        }
        Ok(excerpt)
    };
    Ok(Json(Hex(desk.call(payment, answer).await??)))
}
