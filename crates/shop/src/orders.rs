//! Orders in the books.
//!
//! ```text
//! expired, cancelled ← open ⇄ pending → paid
//! ```
//!
//! A token makes an open order pending, and only the wallet's word on that token moves it on.

use harbormint_protocol::{Amount, Digest, PaymentRequest, parse_amount};
use harbormint_wallet::{self as wallet, now_s};
use rusqlite::{Connection, Params, Row};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    books::{new_id, read, write},
    error::Error,
    events,
    idempotency::IdempotencyKey,
    limits::ORDER_LIFE_S,
    shop::Shop,
};

/// An order, as the API shows it.
#[derive(Serialize)]
pub struct Order {
    pub id: String,
    number: u64,
    pub status: Status,
    pub amount: Amount,
    price: String,
    memo: String,
    created: u64,
    pub expires: u64,
    pub request: String,
    pub link: Option<String>,
    paid_at: Option<u64>,
    operation: Option<u64>,
    pub refunded: Amount,
    #[serde(skip)]
    pub token_id: Option<Digest>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Open,
    Pending,
    Paid,
    Expired,
    Cancelled,
}

/// What a caller says to make one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    amount: Option<Amount>,
    price: Option<String>,
    id: Option<String>,
    memo: Option<String>,
    expires_in: Option<u64>,
}

/// The order that a call makes, unless it repeats an earlier one.
pub struct Draft {
    call: Value,
    terms: wallet::Order,
    /// A failure counts only for a new order: the mint's fee may have risen since the first call.
    request: Result<PaymentRequest, wallet::Error>,
}

impl NewOrder {
    /// Does all that needs no books.
    pub fn draft(self, shop: &Shop) -> Result<Draft, Error> {
        let unit = shop.wallet.federation().charter().unit.as_ref();
        let amount = match (self.amount, &self.price) {
            (Some(amount), None) => amount,
            (None, Some(price)) => parse_amount(price, unit).map_err(wallet::Error::from)?,
            _ => return Err(Error::BadCall("give either `amount` or `price`".into())),
        };
        let id = self.id.clone().unwrap_or_else(|| new_id("ord"));
        if ["", ".", ".."].contains(&id.as_str()) {
            return Err(Error::BadCall("an `id` must be fit to stand in a URL's path".into()));
        }
        let expires = Some(now_s().saturating_add(self.expires_in.unwrap_or(ORDER_LIFE_S)));
        let terms = wallet::Order { amount, id, memo: self.memo.unwrap_or_default(), expires };
        Ok(Draft {
            call: json!(["order", amount, self.id, terms.memo, self.expires_in]),
            request: shop.wallet.request_at(terms.clone(), &shop.deliver_to),
            terms,
        })
    }
}

impl Status {
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Pending => "pending",
            Self::Paid => "paid",
            Self::Expired => "expired",
            Self::Cancelled => "cancelled",
        }
    }
}

/// The same `id` or `key` gives the same order.
pub fn create(
    shop: &Shop,
    books: &Connection,
    key: IdempotencyKey,
    Draft { call, terms, request }: Draft,
) -> Result<Order, Error> {
    let id = key.once(books, &call, || match get(shop, books, &terms.id) {
        Ok(first) if first.amount == terms.amount && first.memo == terms.memo => Ok(first.id),
        Ok(_) => Err(Error::Reused("id")),
        Err(Error::NotFound(_)) => {
            let query = "INSERT INTO orders (id, amount, memo, created, expires, request)
                VALUES (?, ?, ?, ?, ?, ?)";
            let request = request?.to_string();
            let values = (&terms.id, terms.amount.0, &terms.memo, now_s(), terms.expires, request);
            write(books, query, values).map(|_| terms.id)
        }
        Err(error) => Err(error),
    })?;
    get(shop, books, &id)
}

pub fn get(shop: &Shop, books: &Connection, id: &str) -> Result<Order, Error> {
    select(shop, books, "id = ?", [id])?.pop().ok_or(Error::NotFound("order"))
}

pub fn list(
    shop: &Shop,
    books: &Connection,
    status: Option<Status>,
    (after, limit): (i64, u32),
) -> Result<Vec<Order>, Error> {
    let which = status.map_or("TRUE".into(), |it| format!("state = '{}'", it.name()));
    select(shop, books, &format!("{which} AND number > ? ORDER BY number LIMIT ?"), (after, limit))
}

pub fn cancel(shop: &Shop, books: &Connection, id: &str) -> Result<Order, Error> {
    if let status @ (Status::Pending | Status::Paid) = get(shop, books, id)?.status {
        return Err(Error::OrderIs(status.name()));
    }
    write(books, "UPDATE orders SET state = 'cancelled' WHERE id = ?", [id])?;
    shop.changes.announce(id);
    get(shop, books, id)
}

/// Writes down the one token that may now pay an open order.
pub fn begin_payment(
    books: &Connection,
    id: &str,
    token_id: Digest,
    token: &str,
) -> Result<(), Error> {
    let query = "UPDATE orders SET state = 'pending', token_id = ?, token = ? WHERE id = ?";
    write(books, query, (token_id.0, token, id)).map(drop)
}

/// Records which `operation` of the wallet has taken that token. With none, the order is open again.
pub fn end_payment(
    shop: &Shop,
    books: &Connection,
    id: &str,
    operation: Option<u64>,
) -> Result<(), Error> {
    let (state, paid) = if operation.is_some() { ("paid", Some(now_s())) } else { ("open", None) };
    let query = "UPDATE orders SET state = ?, paid = ?, operation = ?, token = NULL
        WHERE id = ? AND state = 'pending'";
    let ended = write(books, query, (state, paid, operation, id))?;
    assert_eq!(ended, 1, "each pending order is with the cashier once");
    shop.changes.announce(id);
    if operation.is_some() {
        events::add(shop, books, "order.paid", &json!({ "order": get(shop, books, id)? }))?;
    }
    Ok(())
}

/// The request and the token of each pending order.
pub fn pending(books: &Connection) -> Result<Vec<(String, String)>, Error> {
    let query = "SELECT request, token FROM orders WHERE state = 'pending' ORDER BY number";
    read(books, query, (), |row| Ok((row.get(0)?, row.get(1)?)))
}

fn select(
    shop: &Shop,
    books: &Connection,
    which: &str,
    values: impl Params,
) -> Result<Vec<Order>, Error> {
    // Whoever hears of an expiry may release the goods, so it must outlast a clock that is put back.
    let expiry = "UPDATE orders INDEXED BY open_orders SET state = 'expired'
        WHERE state = 'open' AND expires <= ?";
    write(books, expiry, [now_s()])?;
    let query = format!(
        "SELECT id, number, state, amount, memo, created, expires, request, paid, operation, token_id, (
            SELECT coalesce(sum(iif(status IN ('pending', 'unknown'), transfers.amount, transfers.paid)), 0)
            FROM transfers WHERE order_id = orders.id
        ) FROM orders WHERE {which}"
    );
    read(books, &query, values, |row: &Row| {
        let (amount, expires, request) =
            (Amount(row.get(3)?), row.get(6)?, row.get::<_, String>(7)?);
        let status = match row.get_ref(2)?.as_str()? {
            "pending" => Status::Pending,
            "paid" => Status::Paid,
            "cancelled" => Status::Cancelled,
            "expired" => Status::Expired,
            _ => Status::Open,
        };
        Ok(Order {
            id: row.get(0)?,
            number: row.get(1)?,
            status,
            amount,
            price: amount.to_string(),
            memo: row.get(4)?,
            created: row.get(5)?,
            expires,
            link: shop.link(&request),
            request,
            paid_at: row.get(8)?,
            operation: row.get(9)?,
            token_id: row.get::<_, Option<_>>(10)?.map(Digest),
            refunded: Amount(row.get(11)?),
        })
    })
}
