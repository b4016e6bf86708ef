//! Money that leaves the shop: refunds of orders, and payouts at the reserve.

use harbormint_protocol::{Address, Amount};
use harbormint_wallet::{
    self as wallet, AnyToken, Destination, Failure, Label, Operation, Payment, Recipient, now_s,
};
use rusqlite::{Connection, Params};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    books::{read, write},
    error::Error,
    events,
    idempotency::IdempotencyKey,
    orders::{self, Status},
    shop::Shop,
};

/// A refund or a payout, as the API shows it.
#[derive(Serialize)]
pub struct Transfer {
    pub id: String,
    number: u64,
    status: String,
    pub order: Option<String>,
    amount: Amount,
    to: Option<String>,
    created: u64,
    paid: Amount,
    operation: Option<u64>,
    token: Option<String>,
    link: Option<String>,
    error: Option<Value>,
}

/// What a caller says to make one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewTransfer {
    amount: Option<Amount>,
    /// All that is left of an order. A program that has lost its amount must not get that.
    #[serde(default)]
    all: bool,
    to: Option<String>,
}

/// The wallet's last word on one.
pub enum Outcome {
    Done(Operation, Option<AnyToken>),
    Failed(Operation, Failure),
    NotBegun(wallet::Error),
    /// Another copy of the shop has paid so much of it, and may yet pay the rest.
    Unknown(Amount),
}

impl Transfer {
    pub fn is_pending(&self) -> bool {
        self.status == "pending"
    }
}

/// Makes a refund of `order`, or else a payout. Returns its id.
pub fn create(
    shop: &Shop,
    books: &Connection,
    key: IdempotencyKey,
    order: Option<&str>,
    NewTransfer { amount, all, to }: NewTransfer,
) -> Result<String, Error> {
    let id = key.payment_id(if order.is_some() { "ref" } else { "out" })?;
    key.once(books, &json!(["transfer", order, amount, all, to]), || {
        let amount = match (order, amount, all) {
            (Some(order), Some(_), false) | (Some(order), None, true) => {
                refundable(shop, books, order, amount)?
            }
            (None, Some(amount), false) => amount,
            (Some(_), ..) => {
                return Err(Error::BadCall("give either an `amount` or `\"all\": true`".into()));
            }
            (None, ..) => return Err(Error::BadCall("a payout needs an `amount`".into())),
        };
        let payment = payment(&id, order, amount, to.as_deref())?;
        if shop.wallet.paid_before(&payment)?.is_none() {
            shop.wallet.cost_of(&payment)?;
        }
        let to = match payment.to {
            Recipient::Payee(_) if order.is_none() => {
                return Err(Error::BadCall("a payout goes to an account, `hmaddr1…`".into()));
            }
            to => to.address(),
        };
        let query = "INSERT INTO transfers (id, order_id, amount, recipient, created) VALUES (?, ?, ?, ?, ?)";
        write(books, query, (&id, order, amount.0, to, now_s()))?;
        shop.new_transfer.notify_one();
        Ok(id)
    })
}

pub fn get(shop: &Shop, books: &Connection, id: &str) -> Result<Option<Transfer>, Error> {
    Ok(select(shop, books, "id = ?", [id])?.pop())
}

/// The refunds of `order`, or else the payouts.
pub fn list(
    shop: &Shop,
    books: &Connection,
    order: Option<&str>,
    (after, limit): (i64, u32),
) -> Result<Vec<Transfer>, Error> {
    select(
        shop,
        books,
        "order_id IS ? AND number > ? ORDER BY number LIMIT ?",
        (order, after, limit),
    )
}

/// What the wallet is to pay. Each key is a transfer's id.
pub fn pending(books: &Connection) -> Result<Vec<Payment>, Error> {
    let query = "SELECT id, order_id, amount, recipient FROM transfers WHERE status = 'pending' ORDER BY number";
    let rows = read(books, query, (), |row| {
        let (id, order, to) = (row.get_ref(0)?, row.get_ref(1)?, row.get_ref(3)?);
        Ok(payment(
            id.as_str()?,
            order.as_str_or_null()?,
            Amount(row.get(2)?),
            to.as_str_or_null()?,
        ))
    });
    rows?.into_iter().collect()
}

pub fn end(shop: &Shop, books: &Connection, id: &str, outcome: Outcome) -> Result<(), Error> {
    let error = |code, message| Some(json!({ "code": code, "message": message }).to_string());
    let status = match outcome {
        Outcome::Done(..) => "done",
        Outcome::Failed(..) | Outcome::NotBegun(_) => "failed",
        Outcome::Unknown(_) => "unknown",
    };
    let (paid, operation, token, error) = match outcome {
        Outcome::Unknown(paid) => (paid, None, None, None),
        Outcome::Done(done, token) => {
            (done.amount, Some(done), token.map(|it| it.to_string()), None)
        }
        Outcome::Failed(failed, why) => {
            (failed.paid_out(), Some(failed), None, error(why.code(), why.to_string()))
        }
        Outcome::NotBegun(why) => (Amount::ZERO, None, None, error(why.code(), why.to_string())),
    };
    let payout = operation.as_ref().and_then(|it| it.payouts().next());
    let (account, number) =
        (payout.map(|it| Address(it.account).to_string()), operation.map(|it| it.number));
    let query = "UPDATE transfers SET status = ?, paid = ?, operation = ?, token = ?, error = ?,
        recipient = coalesce(recipient, ?) WHERE id = ?";
    write(books, query, (status, paid.0, number, token, error, account, id))?;
    shop.changes.announce(id);

    // A token is money, and webhooks end up in logs.
    let ended = get(shop, books, id)?.ok_or(Error::NotFound("transfer"))?;
    let kind = if ended.order.is_some() { "refund" } else { "payout" };
    let data = json!({ kind: Transfer { token: None, link: None, ..ended } });
    events::add(shop, books, (&format!("{kind}.{status}"), id), &data)
}

/// What is `asked`, or else all that is left of the order.
fn refundable(
    shop: &Shop,
    books: &Connection,
    order: &str,
    asked: Option<Amount>,
) -> Result<Amount, Error> {
    let order = orders::get(shop, books, order)?;
    if order.status != Status::Paid {
        return Err(Error::OrderIs(order.status.name()));
    }
    let left = order.amount.try_sub(order.refunded).expect("no refund exceeds what is left");
    let fits = |amount: &Amount| *amount <= left && left > Amount::ZERO;
    Some(asked.unwrap_or(left)).filter(fits).ok_or(Error::RefundTooLarge(left))
}

fn payment(
    id: &str,
    order: Option<&str>,
    amount: Amount,
    to: Option<&str>,
) -> Result<Payment, Error> {
    let (usual, memo) = match order {
        Some(order) => (Recipient::Bearer, format!("Refund of {order}")),
        None => (Recipient::Reserve(Destination::Own), "Payout".into()),
    };
    let to = to.map_or(Ok(usual), str::parse)?;
    Ok(Payment { label: Label { key: id.into(), memo }, to, amount })
}

fn select(
    shop: &Shop,
    books: &Connection,
    which: &str,
    values: impl Params,
) -> Result<Vec<Transfer>, Error> {
    read(books, &format!("SELECT * FROM transfers WHERE {which}"), values, |row| {
        let (token, error): (Option<String>, Option<String>) =
            (row.get("token")?, row.get("error")?);
        Ok(Transfer {
            id: row.get("id")?,
            number: row.get("number")?,
            status: row.get("status")?,
            order: row.get("order_id")?,
            amount: Amount(row.get("amount")?),
            to: row.get("recipient")?,
            created: row.get("created")?,
            paid: Amount(row.get("paid")?),
            operation: row.get("operation")?,
            link: token.as_ref().and_then(|token| shop.link(token)),
            token,
            error: error.and_then(|error| error.parse().ok()),
        })
    })
}
