//! Orders in the books.
//!
//! ```text
//! expired, cancelled ← open ⇄ pending → paid
//! ```
//!
//! A token makes an open order pending, and only the wallet's word on that token moves it on.
//! An order of any status becomes paid if the ledger shows that a copy of the shop has taken its payment.
//! Its id fixes the tag of that payment, so the books need not even have the order.

use std::sync::atomic::Ordering::Relaxed;

use harbormint_protocol::{Amount, Digest, Payee, PaymentRequest, PaymentTerms, parse_amount};
use harbormint_wallet::{self as wallet, now_s};
use rusqlite::{Connection, Params, Row};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tracing::warn;

use crate::{
    api_keys::Role,
    books::{new_id, read, write},
    error::Error,
    events,
    idempotency::IdempotencyKey,
    limits::ORDER_LIFE_S,
    revocations,
    shop::{Paid, Shop, Stage},
};

/// The expiry of an order that the shop knows only from the ledger.
const RECOVERED: u64 = 0;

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
    pub paid_at: Option<u64>,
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
    /// Whether the caller's `id` or key has fixed the id, so that a copy of the shop may have had this call.
    is_named: bool,
    /// A failure counts only for a new order: the mint's fee may have risen since the first call.
    request: Result<PaymentRequest, wallet::Error>,
}

impl NewOrder {
    /// Does all that needs no books.
    pub fn draft(self, shop: &Shop, key: &IdempotencyKey) -> Result<Draft, Error> {
        let unit = shop.wallet.federation().charter().unit.as_ref();
        let amount = match (self.amount, &self.price) {
            (Some(amount), None) => amount,
            (None, Some(price)) => parse_amount(price, unit).map_err(wallet::Error::from)?,
            _ => return Err(Error::BadCall("give either `amount` or `price`".into())),
        };
        let named = self.id.clone().or_else(|| key.id("ord"));
        let (is_named, id) = (named.is_some(), named.unwrap_or_else(|| new_id("ord")));
        if ["", ".", ".."].contains(&id.as_str()) {
            return Err(Error::BadCall("an `id` must be fit to stand in a URL's path".into()));
        }
        if code_of(&id).is_some() {
            return Err(Error::BadCall("that `id` has the form of a printed code's order".into()));
        }
        let expires = Some(now_s().saturating_add(self.expires_in.unwrap_or(ORDER_LIFE_S)));
        let terms = wallet::Order { amount, id, memo: self.memo.unwrap_or_default(), expires };
        Ok(Draft {
            call: json!(["order", amount, self.id, terms.memo, self.expires_in]),
            request: shop.request(terms.clone()),
            terms,
            is_named,
        })
    }
}

impl Draft {
    /// The address to ask the ledger about before the order is made, unless it repeats one or cannot be made.
    pub fn new_payee(
        &self,
        books: &Connection,
        key: &IdempotencyKey,
    ) -> Result<Option<Payee>, Error> {
        let is_new = self.is_named
            && !key.is_used(books)?
            && !books
                .prepare_cached("SELECT 1 FROM orders WHERE id = ?")?
                .exists([&self.terms.id])?;
        Ok(self.request.as_ref().ok().filter(|_| is_new).map(|it| it.terms().payee))
    }
}

impl Order {
    /// Whether `request` is this order's. Each copy of the shop that has made the order has given it another expiry.
    pub fn is_asked_by(&self, request: &PaymentRequest) -> bool {
        let PaymentTerms { payee, amount, .. } = *request.terms();
        self.request == request.to_string()
            || self.amount == amount && payee_of(&self.request) == Some(payee)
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

/// The printed code that an order with this id was made by. Such an id is the code's, a dot and a nonce.
pub fn code_of(id: &str) -> Option<&str> {
    id.split_once('.').map(|it| it.0).filter(|it| it.starts_with("code_") && it.len() == 29)
}

/// The same `id` or `key` gives the same order. `paid` is what the ledger has under [`Draft::new_payee`].
pub fn create(
    shop: &Shop,
    books: &Connection,
    key: IdempotencyKey,
    (Draft { call, terms, request, .. }, paid): (Draft, Option<Paid>),
) -> Result<Order, Error> {
    let id = key.once(books, &call, || match get(shop, books, &terms.id) {
        Ok(first) if first.amount == terms.amount && first.expires == RECOVERED => {
            let query = "UPDATE orders SET memo = ?, expires = ?, request = ? WHERE id = ?";
            let request = request.map_or(first.request, |it| it.to_string());
            write(books, query, (terms.memo, terms.expires, request, &first.id)).map(|_| first.id)
        }
        Ok(first) if first.amount == terms.amount && first.memo == terms.memo => Ok(first.id),
        Ok(_) => Err(Error::Reused("id")),
        Err(Error::NotFound(_)) => match paid {
            None => insert(books, &request?).map(|()| terms.id),
            Some(Paid { amount: Some(amount), .. }) if amount != terms.amount => {
                Err(Error::Reused("id"))
            }
            Some(paid) => record_payment(shop, books, &request?, paid).map(|()| terms.id),
        },
        Err(error) => Err(error),
    })?;
    get(shop, books, &id)
}

/// Writes down an order of which the ledger shows only the `amount`. Repeating its call adds the rest.
pub fn recover(
    shop: &Shop,
    books: &Connection,
    id: &str,
    amount: Amount,
    paid: Paid,
) -> Result<Order, Error> {
    let terms =
        wallet::Order { amount, id: id.into(), memo: String::new(), expires: Some(RECOVERED) };
    record_payment(shop, books, &shop.request(terms)?, paid)?;
    get(shop, books, id)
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

pub fn cancel(shop: &Shop, books: &Connection, id: &str, role: Role) -> Result<Order, Error> {
    let subject = revocations::of_order(id);
    match get(shop, books, id)?.status {
        status @ (Status::Pending | Status::Paid) => return Err(Error::OrderIs(status.name())),
        Status::Open if revocations::is_in_backup(books, &subject)? => {
            revocations::revoke(books, &subject)?;
        }
        // An empty shop could file it only after a sale, which gives an image away by itself.
        // At a mint that winds down, each would pay a whole note out to the shop's account.
        Status::Open
            if shop.wallet.wind_down().is_none()
                && !shop.holds_nothing()?
                && role.may_file(shop, books)? =>
        {
            revocations::make_due(books, &revocations::of_cancelled(id))?;
        }
        Status::Open | Status::Expired | Status::Cancelled => {}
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

/// Makes an order open again, if it is pending with this token.
pub fn end_payment(
    shop: &Shop,
    books: &Connection,
    request: &PaymentRequest,
    token_id: Digest,
) -> Result<(), Error> {
    // Anybody can make a printed code's orders, so those take room only once they are paid.
    let change = match code_of(&request.terms().id) {
        Some(_) => "DELETE FROM orders",
        // A backup may have it pending, although it was cancelled later.
        None => {
            "UPDATE orders SET token_id = NULL, token = NULL, state = iif(
                (SELECT was_revoked FROM revocable WHERE subject = 'order ' || id), 'cancelled', 'open')"
        }
    };
    let PaymentTerms { id, .. } = request.terms();
    let is_its_order = match get(shop, books, id) {
        Err(Error::NotFound(_)) => false,
        found => found?.is_asked_by(request),
    };
    if is_its_order {
        let query = format!("{change} WHERE id = ? AND token_id = ? AND state = 'pending'");
        write(books, &query, (id, token_id.0))?;
    }
    shop.changes.announce(&request.terms().id);
    Ok(())
}

/// Records that the ledger has a payment of `request`, and announces that once.
///
/// Books from a backup may lack the order.
pub fn record_payment(
    shop: &Shop,
    books: &Connection,
    request: &PaymentRequest,
    Paid { amount: paid, token_id, operation }: Paid,
) -> Result<(), Error> {
    let PaymentTerms { id, amount, payee, .. } = request.terms();
    if let Some(paid) = paid.filter(|it| it != amount) {
        warn!(id, %amount, %paid, "an order with this id and another amount was paid");
        return Ok(());
    }
    let token_id = token_id.map(|it| it.0);
    let order = match get(shop, books, id) {
        Err(Error::NotFound(_)) => insert(books, request).and_then(|()| get(shop, books, id))?,
        found => found?,
    };
    match order.status {
        _ if !order.is_asked_by(request) => {
            warn!(id, %amount, "an earlier order with this id was paid, and the books have lost it");
        }
        // The cashier will find the same in the ledger.
        Status::Pending => {}
        Status::Paid => {
            let query = "UPDATE orders SET token_id = coalesce(token_id, ?),
                operation = coalesce(operation, ?) WHERE id = ?";
            write(books, query, (token_id, operation, id))?;
        }
        Status::Open | Status::Expired | Status::Cancelled => {
            let query = "UPDATE orders SET state = 'paid', paid = ?, token_id = ?, operation = ? WHERE id = ?";
            // A payment that the wallet has swept long ago belongs to that day.
            let sweep =
                operation.filter(|_| token_id.is_none()).map(|it| shop.wallet.operation(it));
            let paid_at = sweep.transpose()?.flatten().map_or_else(now_s, |it| it.began_at_s);
            write(books, query, (paid_at, token_id, operation, id))?;
            shop.changes.announce(id);
            shop.till_marks.store(0, Relaxed);
            shop.vain_marks.store(0, Relaxed);
            let data = json!({ "order": get(shop, books, id)? });
            // Every copy of the shop gives the event one id. Release 0.5 took it from the request.
            let is_fixed = *payee == shop.wallet.order_payee(id);
            let about = if is_fixed { payee.to_string() } else { request.to_string() };
            events::add(shop, books, ("order.paid", &about), &data)?;
        }
    }
    Ok(())
}

/// The request of each order that nobody has been told the end of.
pub fn open(books: &Connection) -> Result<Vec<PaymentRequest>, Error> {
    let query = "SELECT request FROM orders WHERE state = 'open'";
    let texts: Vec<String> = read(books, query, (), |row| row.get(0))?;
    Ok(texts.iter().flat_map(|it| it.parse()).collect())
}

/// After a restore the wallet may have another history, so this finds each order's sweep in that.
pub fn find_sweeps(shop: &Shop, books: &Connection) -> Result<(), Error> {
    let query = "SELECT id, request FROM orders WHERE operation IS NOT NULL";
    for row in read(books, query, (), |row| row.try_into())? {
        let (id, request): (String, String) = row;
        let sweep = payee_of(&request).map(|it| shop.wallet.sweep_of(&it)).transpose()?;
        write(books, "UPDATE orders SET operation = ? WHERE id = ?", (sweep.flatten(), id))?;
    }
    Ok(())
}

pub fn payee_of(request: &str) -> Option<Payee> {
    Some(request.parse::<PaymentRequest>().ok()?.terms().payee)
}

/// The request and the token of each pending order.
pub fn pending(books: &Connection) -> Result<Vec<(String, String)>, Error> {
    let query = "SELECT request, token FROM orders WHERE state = 'pending' ORDER BY number";
    read(books, query, (), |row| Ok((row.get(0)?, row.get(1)?)))
}

pub fn insert(books: &Connection, request: &PaymentRequest) -> Result<(), Error> {
    let PaymentTerms { id, amount, memo, expires, .. } = request.terms();
    let query = "INSERT INTO orders (id, amount, memo, created, expires, request)
        VALUES (?, ?, ?, ?, ?, ?)";
    let values = (id, amount.0, memo, now_s(), expires.unwrap_or_default(), request.to_string());
    write(books, query, values).map(drop)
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
    if shop.has_reached(Stage::Current) {
        write(books, expiry, [now_s()])?;
    }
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
            // A pending refund that does not fit has yet to hear so from the ledger.
            refunded: amount.min(Amount(row.get(11)?)),
        })
    })
}
