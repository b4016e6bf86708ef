//! The teller's page, and the one call that it makes.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{State, rejection::JsonRejection},
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::get,
};
use harbormint_protocol::{Address, Amount, Unit, is_plain_line, parse_amount};
use harbormint_reserve::{Direction, Rejection};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Cash, Counter, Objection, Task};
use crate::{
    book::Book,
    price,
    server::{Caller, Desk, Reply, malformed},
};

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const SIGNED_OUT: &str = "this key does not work: ask the keeper for a new one";

/// Each text of a call.
const TEXT_BYTES_MAX: usize = 100;

/// An `amount` without an `entry` is only read, for the page to show it back.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Call {
    key: String,
    reference: Option<String>,
    amount: Option<String>,
    entry: Option<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    direction: Direction,
    receipt: String,
}

pub(crate) fn routes() -> Router<Arc<Desk>> {
    let file = |kind, text: &'static str| {
        get((
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")],
            text,
        ))
    };
    Router::new()
        .route("/teller", file("text/html; charset=utf-8", include_str!("teller.html")).post(serve))
        .route("/teller.css", file("text/css", include_str!("teller.css")))
        .route("/teller.js", file("text/javascript; charset=utf-8", include_str!("teller.js")))
}

/// An answer with an `objection` has changed nothing. After any other failure the entry may be made.
async fn serve(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Call>, JsonRejection>,
) -> Reply<Value> {
    let Json(Call { key, reference, amount, entry }) = body.map_err(malformed)?;
    let unit = crate::common_unit(&desk.mints);
    let step = unit.as_ref().and_then(harbormint_bank::currency::step).unwrap_or(Amount(1));
    let receipt = entry.as_ref().map(|it| &it.receipt);
    let texts = [Some(&key), reference.as_ref(), amount.as_ref(), receipt];
    let objection = |why: String| Ok(Json(json!({ "objection": why })));
    if texts.into_iter().flatten().any(|it| !is_plain_line(it, TEXT_BYTES_MAX)) {
        return objection("that is too long, or is not one line".into());
    }
    // It follows the teller's name in the entry's reference, so more words could spell another's name.
    if receipt.is_some_and(|it| it.is_empty() || !it.bytes().all(|it| it.is_ascii_alphanumeric())) {
        return objection("a receipt has only letters and digits".into());
    }
    let amount = match amount.map(|it| parse_amount(&it, unit.as_ref())).transpose() {
        Ok(Some(Amount::ZERO)) => return objection("the amount is zero".into()),
        Ok(Some(it)) if !it.0.is_multiple_of(step.0) => {
            return objection("there is no coin so small".into());
        }
        Ok(amount) => amount,
        Err(why) => return objection(why.to_string()),
    };
    let entry = match (entry, amount, &reference) {
        (None, ..) => None,
        (Some(it), Some(amount), Some(_)) => {
            Some(Cash { direction: it.direction, amount, receipt: it.receipt })
        }
        _ => return Err(Rejection::Malformed.into()),
    };
    let (hold, is_entry) = (desk.witnesses.hold(), entry.is_some());
    hold.until_confirmed().await?;
    let (lineage, task) = (hold.lineage(desk.run).await?, Task { key, reference, entry });
    let work = move |book: &mut Book| Ok((book.serve_teller(task, lineage)?, book.tables.length()));
    let (outcome, length) = desk.call(caller.book.pay(price::TRANSFER).await, work).await?;
    match outcome {
        Err(Objection::Copy) if is_entry => return Err(Rejection::Copy.into()),
        Err(Objection::Copy) => {}
        // Any other answer shows the drawer or the counter, or rests on them.
        _ => hold.until_pinned(length).await?,
    }
    Unit::show_on_this_thread(unit);
    let answer = describe(outcome, amount);
    Unit::show_on_this_thread(None);
    Ok(Json(answer))
}

fn describe(outcome: Result<Counter, Objection>, amount: Option<Amount>) -> Value {
    let why = match outcome {
        Ok(Counter { drawer, customer, maker, is_signed_out }) => {
            let customer = customer.map(|(it, waiting)| {
                json!({
                    "reference": it.reference, "waiting": waiting.to_string(),
                    "is_covered": amount <= Some(waiting),
                    "credit": Address(it.account).to_string(), "debit": Address(it.counter).to_string(),
                })
            });
            let mut answer = json!({
                "teller": drawer.name, "taken": drawer.taken.to_string(), "handed": drawer.handed.to_string(),
                "amount": amount.map(|it| it.to_string()), "customer": customer, "maker": maker,
            });
            if is_signed_out {
                (answer["objection"], answer["is_signed_out"]) = (SIGNED_OUT.into(), true.into());
            }
            return answer;
        }
        Err(Objection::UnknownKey) => {
            return json!({ "objection": SIGNED_OUT, "is_signed_out": true });
        }
        Err(Objection::Copy) => Rejection::Copy.to_string(),
        Err(Objection::UnknownMember) => {
            "that is not one member's reference. Check it, and have the member open Deposit in their wallet"
                .into()
        }
        Err(Objection::OverLimit(room)) => {
            format!("you can take only {room} more, until the keeper has emptied your drawer")
        }
        Err(Objection::NotCashedOut(waiting)) => {
            format!("the member has cashed out only {waiting}")
        }
        Err(Objection::Reserve(error)) => error.to_string(),
    };
    json!({ "objection": why })
}
