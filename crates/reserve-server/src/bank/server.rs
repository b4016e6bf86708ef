//! The bank's part of the HTTP API: one call for the keeper, and one for members.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{State, rejection::JsonRejection},
    routing::post,
};
use harbormint_bank::orders::{Answer, Call, Order};
use harbormint_reserve::{BankAccount, Enrolled, Enrolment, Rejection, wire::Signed};

use crate::{
    book::Book,
    mirror::free_calls::FreeCall,
    price,
    server::{Caller, Desk, Reply, malformed},
};

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new()
        .route("/bank", post(bank))
        .route("/members", post(enrol))
        .route("/members/cash-recalls", post(super::recall::recall_cash))
        .merge(super::teller::routes())
}

async fn bank(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Signed<Call>>, JsonRejection>,
) -> Reply<Signed<Answer>> {
    let Json(call) = body.map_err(malformed)?;
    let payment = caller.book.pay(price::SIGNATURE).await;
    let call = call.open(&desk.identity.public()).ok_or(Rejection::BadSignature)?;
    if call.run != desk.run {
        return Err(Rejection::OtherRun.into());
    }
    let nonce = call.nonce;
    let may_repair = call.is_replay && !call.order.lets_money_out();
    let hold = desk.hold_unless_repairing(payment, move |_| may_repair).await?;
    // A name comes just before its entry, whose line confirms both.
    if matches!(call.order, Order::Name(_)) {
        let outcome = desk.work(move |book| book.bank(call, None), ()).await??;
        return Ok(Json(desk.sign(Answer { nonce, outcome })));
    }
    if call.order.lets_money_out() {
        desk.guard_exports().await?;
    }
    let lineage = match hold.as_ref().filter(|_| call.order.lets_money_out()) {
        Some(hold) => Some(hold.lineage(desk.run).await?),
        None => None,
    };
    let work = move |book: &mut Book| {
        // The keeper reads a restored folder's books before vouching for it, and no guardian pins a copy.
        if only_reads(&call.order) && book.tables.is_copy()? {
            return Ok((book.bank(Call { is_replay: true, ..call }, lineage)?, 0));
        }
        Ok((book.marked(|book| book.bank(call, lineage))?, book.tables.length()))
    };
    let (outcome, length) = desk.work(work, ()).await?;
    let outcome = outcome?;
    if let Some(hold) = hold {
        hold.until_pinned(length).await?;
    }
    Ok(Json(desk.sign(Answer { nonce, outcome })))
}

fn only_reads(order: &Order) -> bool {
    use Order::{Account, Known, Lines, ListTellers, Review, StandingBefore};
    matches!(
        order,
        Account | Known(_) | Lines { .. } | ListTellers | Review | StandingBefore { .. }
    )
}

async fn enrol(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Signed<Enrolment>>, JsonRejection>,
) -> Reply<Signed<Enrolled>> {
    let Json(signed) = body.map_err(malformed)?;
    let hold = desk.witnesses.hold();
    hold.until_confirmed().await?;
    let payment = caller.book.pay(price::TRANSFER).await;
    let asked = Enrolment::open(signed, &desk.identity.public()).ok_or(Rejection::BadSignature)?;
    if asked.payee.as_ref().is_some_and(|it| it.iban.len() + it.name.len() > BankAccount::BYTES_MAX)
    {
        return Err(Rejection::Malformed.into());
    }
    let unit = crate::common_unit(&desk.mints);
    // A wallet pays a cash-out address as soon as it has it, and only this row says whose that is.
    // A reference is derived, and money that comes for a lost one waits for the next enrolment.
    let needs_mark = asked.payee.is_some();
    let free = FreeCall { source: caller.source, member: asked.member, needs_mark };
    let enrol = move |book: &mut Book| book.enrol_self(asked, unit.as_ref());
    let work =
        move |book: &mut Book| Ok((book.for_free(free, enrol)?, book.bases.of_marks(needs_mark)));
    let (enrolled, basis) = desk.call(payment, work).await?;
    let enrolled = enrolled?;
    hold.until_pinned(basis).await?;
    Ok(Json(desk.sign(enrolled)))
}
