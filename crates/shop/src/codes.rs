//! Printed codes, which any number of customers can pay.
//!
//! The ledger takes one payment for each request. So a code opens a page of the shop's, which signs a
//! new request for each customer. Anybody can ask for those, so the books hear of one only with its payment.

use harbormint_protocol::{Amount, PaymentRequest, parse_amount};
use harbormint_wallet::{self as wallet, now_s};
use rusqlite::{Connection, Params};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    api_keys::Role,
    books::{id_from, new_id, read, write},
    error::Error,
    limits::{CODES_MAX, ORDER_LIFE_S},
    orders::code_of,
    revocations,
    shop::Shop,
};

/// A printed code, as the API shows it.
#[derive(Serialize)]
pub struct Code {
    id: String,
    memo: String,
    amount: Option<Amount>,
    price: Option<String>,
    pub link: String,
}

/// What a caller says to make one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewCode {
    memo: String,
    amount: Option<Amount>,
    price: Option<String>,
}

/// What a customer says to pay one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Purchase {
    price: Option<String>,
}

/// The same memo and amount give the same code, so a printed one outlives the loss of the books.
pub fn create(shop: &Shop, books: &Connection, asked: NewCode) -> Result<Code, Error> {
    let amount = match (asked.amount, asked.price) {
        (amount, None) => amount,
        (None, Some(price)) => Some(read_price(shop, &price)?),
        _ => return Err(Error::BadCall("give `amount` or `price`, and not both".into())),
    };
    let memo = asked.memo.trim();
    if memo.is_empty() {
        return Err(Error::BadCall("say what the code is for: customers see that".into()));
    }
    let id = id_from("code", &(memo, amount));
    // This refuses a memo or an amount that no request can have.
    sign(shop, &id, memo, amount.unwrap_or(wallet::limits::AMOUNT_MAX))?;
    if get(shop, books, &id).is_err() && list(shop, books)?.len() >= CODES_MAX {
        return Err(Error::BadCall(format!("a shop has at most {CODES_MAX} codes: remove one")));
    }
    let query = "INSERT OR IGNORE INTO codes VALUES (?, ?, ?)";
    if write(books, query, (&id, memo, amount.map(|it| it.0)))? > 0 {
        revocations::grant(books, &revocations::of_code(&id))?;
    }
    get(shop, books, &id)
}

pub fn get(shop: &Shop, books: &Connection, id: &str) -> Result<Code, Error> {
    select(shop, books, "id = ?", [id])?.pop().ok_or(Error::NotFound("code"))
}

pub fn list(shop: &Shop, books: &Connection) -> Result<Vec<Code>, Error> {
    select(shop, books, "TRUE ORDER BY rowid", ())
}

pub fn remove(shop: &Shop, books: &Connection, id: &str, role: Role) -> Result<(), Error> {
    if write(books, "DELETE FROM codes WHERE id = ?", [id])? > 0 {
        let subject = revocations::of_code(id);
        let sales = "SELECT 1 FROM orders WHERE id > ?1 || '.' AND id < ?1 || '/'";
        if books.prepare_cached(sales)?.exists([id])? {
            revocations::allow(books, &subject)?;
        }
        revocations::revoke(books, &subject)?;
        // An image may have any code.
        if revocations::due_for(books, &subject)?.is_none() && role.may_file(shop, books)? {
            revocations::make_due(books, &subject)?;
        }
    }
    Ok(())
}

/// Whether `request`, which the shop has signed, is of a code that is in use, and can still be paid.
pub fn takes(books: &Connection, request: &PaymentRequest) -> Result<bool, Error> {
    let terms = request.terms();
    let Some(id) = code_of(&terms.id).filter(|_| terms.expires > Some(now_s())) else {
        return Ok(false);
    };
    Ok(books.prepare_cached("SELECT 1 FROM codes WHERE id = ?")?.exists([id])?)
}

impl Code {
    /// A new request for one customer.
    pub fn request(&self, shop: &Shop, purchase: Purchase) -> Result<Value, Error> {
        let amount = match (self.amount, purchase.price) {
            (Some(amount), None) => amount,
            (None, Some(price)) => read_price(shop, &price)?,
            _ => return Err(Error::BadCall("give a `price` only if the code has none".into())),
        };
        let request = sign(shop, &self.id, &self.memo, amount)?.to_string();
        Ok(json!({ "link": shop.link(&request), "request": request }))
    }
}

fn sign(shop: &Shop, code: &str, memo: &str, amount: Amount) -> Result<PaymentRequest, Error> {
    let (id, expires) = (format!("{code}.{}", new_id("ord")), Some(now_s() + ORDER_LIFE_S));
    Ok(shop.request(wallet::Order { amount, id, memo: memo.into(), expires })?)
}

fn read_price(shop: &Shop, price: &str) -> Result<Amount, Error> {
    let unit = shop.wallet.federation().charter().unit.as_ref();
    Ok(parse_amount(price, unit).map_err(wallet::Error::from)?)
}

fn select(
    shop: &Shop,
    books: &Connection,
    which: &str,
    values: impl Params,
) -> Result<Vec<Code>, Error> {
    read(books, &format!("SELECT id, memo, amount FROM codes WHERE {which}"), values, |row| {
        let (id, amount) = (row.get::<_, String>(0)?, row.get::<_, Option<u64>>(2)?.map(Amount));
        let (link, price) = (format!("{}/code#{id}", shop.url), amount.map(|it| it.to_string()));
        Ok(Code { id, memo: row.get(1)?, amount, price, link })
    })
}
