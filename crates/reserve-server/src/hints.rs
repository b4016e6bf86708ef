//! Keeps the [hints](Hint) of payout accounts, and shows them once the mint may be gone.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{
        Path, Query, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    routing::{get, post},
};
use harbormint_protocol::{Account, Amount, Digest, FederationId};
use harbormint_reserve::{Hint, Hints, Rejection, Standing, wire::Signed};
use rusqlite::Result;

use crate::{
    book::Book,
    price,
    server::{Bookmark, Caller, Desk, Reply, malformed},
};

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS hints (
        number INTEGER PRIMARY KEY,
        account BLOB NOT NULL UNIQUE,
        inputs_digest BLOB NOT NULL
    ) STRICT;
";

/// How many hints a page looks at.
const PAGE_HINTS: usize = if cfg!(test) { 2 } else { 2_048 };

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new().route("/hints", post(leave)).route("/mints/{mint}/hints", get(list))
}

/// It is mirrored, but waits for no pin: no money depends on it while the mint runs.
async fn leave(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Signed<Hint>>, JsonRejection>,
) -> Reply<()> {
    let Json(signed) = body.map_err(malformed)?;
    desk.witnesses.hold().until_confirmed().await?;
    let payment = caller.book.pay(price::TRANSFER).await;
    let hint = Hint::open(signed).ok_or(Rejection::BadSignature)?;
    Ok(Json(desk.call(payment, move |book| book.keep_hint(hint)).await?))
}

async fn list(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    query: Result<Query<Bookmark>, QueryRejection>,
) -> Reply<Hints> {
    let (Path(mint), Query(Bookmark { after })) =
        (path.map_err(malformed)?, query.map_err(malformed)?);
    // Every restore asks, and the ledger serves those better.
    if desk.federation(mint)?.amendments().wind_down().is_none()
        && desk.witnesses.standing() != Standing::Alone
    {
        return Ok(Json(Hints::default()));
    }
    let payment = caller.book.pay(price::hints(PAGE_HINTS)).await;
    Ok(Json(desk.call(payment, move |book| book.hints(after)).await?))
}

impl Book {
    /// Only a movement can give an account money, so strangers add no more rows than the journal has lines.
    fn keep_hint(&self, Hint { account, inputs_digest }: Hint) -> Result<()> {
        if self.tables.is_copy()? || self.tables.balance(account)? == Amount::ZERO {
            return Ok(());
        }
        let insert = "INSERT OR IGNORE INTO hints VALUES (NULL, ?, ?)";
        self.tables.write(insert, (account.0, inputs_digest.0))
    }

    fn hints(&self, after: u64) -> Result<Hints> {
        let query = "SELECT * FROM hints WHERE number > ? ORDER BY number LIMIT ?";
        let (mut query, mut page) = (self.tables.0.prepare_cached(query)?, Hints::default());
        let rows =
            query.query_map((after.min(i64::MAX as u64), PAGE_HINTS), |row| row.try_into())?;
        for (count, row) in (1..).zip(rows) {
            let (number, account, inputs_digest) = row?;
            let hint = Hint { account: Account(account), inputs_digest: Digest(inputs_digest) };
            page.hints.extend((self.tables.balance(hint.account)? > Amount::ZERO).then_some(hint));
            page.next = (count == PAGE_HINTS).then_some(number);
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_protocol::Nonce;
    use harbormint_reserve::{Adjustment, Direction, Movement, Terms};
    use rusqlite::Connection;

    use super::*;

    #[test]
    fn the_pages_have_the_first_hint_of_each_account_that_holds_money() {
        let (database, key) =
            (Connection::open_in_memory().unwrap(), SigningKey::from_seed([1; 32]));
        let mut book = Book::open(database, key, Terms::PLAY, 0).unwrap();
        let hint =
            |of, digest| Hint { account: Account([of; 32]), inputs_digest: Digest([digest; 32]) };
        let enter = |book: &mut Book, direction, of| {
            let (account, reference) = (Account([of; 32]), Nonce([of; 32]));
            let entry = Adjustment { account, direction, amount: Amount(5), reference };
            book.make(&Movement::Adjustment(entry)).unwrap();
        };
        (1..=5).for_each(|of| enter(&mut book, Direction::Credit, of));
        for digest in [7, 8] {
            (0..=5).for_each(|of| book.keep_hint(hint(of, digest)).unwrap());
        }
        [3, 4].into_iter().for_each(|of| enter(&mut book, Direction::Debit, of));
        enter(&mut book, Direction::Credit, 0);
        let pages = std::iter::successors(book.hints(0).ok(), |it| book.hints(it.next?).ok());
        assert_eq!(Vec::from_iter(pages.flat_map(|it| it.hints)), [1, 2, 5].map(|of| hint(of, 7)));
    }
}
