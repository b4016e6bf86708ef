//! A member takes back the cash that waits for them at the counter.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{State, rejection::JsonRejection},
};
use harbormint_protocol::Digest;
use harbormint_reserve::{CashRecall, Direction, Rejection, wire::Signed};

use crate::{
    book::{Answer, Book},
    price,
    server::{Caller, Desk, Reply, malformed},
};

pub(super) async fn recall_cash(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Signed<CashRecall>>, JsonRejection>,
) -> Reply<()> {
    let Json(signed) = body.map_err(malformed)?;
    let hold = desk.witnesses.hold();
    hold.until_confirmed().await?;
    let payment = caller.book.pay(price::TRANSFER).await;
    let asked = CashRecall::open(signed, &desk.identity.public()).ok_or(Rejection::BadSignature)?;
    let work = move |book: &mut Book| Ok((book.recall_cash(&asked)?, book.tables.length()));
    let (outcome, length) = desk.call(payment, work).await?;
    outcome?;
    hold.until_pinned(length).await?;
    Ok(Json(()))
}

impl Book {
    /// A teller's debit is of the same account, so the money goes to one of the two.
    fn recall_cash(&mut self, asked: &CashRecall) -> Answer<()> {
        // The original of a copy may have handed the money out, and so may a teller whose debit waits.
        if self.tables.is_copy()? {
            return Ok(Err(Rejection::Copy));
        }
        let counter = self.counter_account(asked.member);
        if self.is_in_arrears(counter)? {
            return Ok(Err(Rejection::Arrears));
        }
        let waiting = self.tables.balance(counter)?;
        // A stranger's call must write nothing.
        if waiting.0 > 0 {
            let name = Digest(self.secret_hash("cash-recall", asked)).to_string();
            self.post(Direction::Debit, counter, waiting, ("recalled", &name))?;
            self.post(Direction::Credit, asked.member, waiting, ("recalled", &name))?;
        }
        Ok(Ok(()))
    }
}
