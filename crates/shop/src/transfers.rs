//! Money that leaves the shop: refunds of orders, and payouts at the reserve.

use std::sync::Arc;

use harbormint_protocol::{Address, Amount};
use harbormint_wallet::{
    self as wallet, AnyToken, Destination, KeyUse, Label, Operation, Payment, Recipient, now_s,
};
use rusqlite::{Connection, Params};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    books::{read, write},
    error::Error,
    events,
    idempotency::IdempotencyKey,
    limits::PATIENCE,
    recall,
    refunds::{Listed, must_be_listed},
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

/// One that the wallet is to pay. The payment's key is its id.
pub struct Pending {
    pub order: Option<String>,
    pub payment: Payment,
    /// Whether the shop held nothing when it was asked. It then fails, once there is a note to close its key with.
    pub is_unfunded: bool,
}

/// The wallet's last word on one.
pub enum Outcome {
    Done(Operation, Option<AnyToken>),
    /// The error's code and message. No copy of the shop can pay any more of it.
    Failed(u16, String, Option<Operation>),
    /// Another copy of the shop has paid so much of it, and may yet pay the rest.
    Unknown(Amount),
    /// The ledger has another payment under its key, from a call that the books have lost.
    KeyReused,
}

/// What the ledger says of a transfer that is new to the books.
struct Past {
    used: KeyUse,
    refunds: Listed,
    /// Its key has paid a refund of another order.
    is_foreign: bool,
}

impl Transfer {
    pub fn is_pending(&self) -> bool {
        self.status == "pending"
    }
}

/// Makes a refund of `order`, or else a payout. Returns its id.
pub async fn create(
    shop: &Arc<Shop>,
    key: IdempotencyKey,
    order: Option<String>,
    asked: NewTransfer,
) -> Result<String, Error> {
    let id = key.payment_id(if order.is_some() { "ref" } else { "out" })?;
    let call = json!(["transfer", order, asked.amount, asked.all, asked.to]);
    let repeated = key.clone();
    let is_repeat = shop.books.run(move |books| repeated.is_used(books)).await?;
    match (&order, asked.amount, asked.all) {
        _ if is_repeat => {}
        (_, Some(_), false) | (Some(_), None, true) => {}
        (Some(_), ..) => {
            return Err(Error::BadCall("give either an `amount` or `\"all\": true`".into()));
        }
        (None, ..) => return Err(Error::BadCall("a payout needs an `amount`".into())),
    }
    if !is_repeat && let Some(to) = &asked.to {
        refuse_stranding(shop, to.parse()?).await?;
    }
    let past = if is_repeat { None } else { past_of(shop, &id, order.as_deref()).await? };
    let made = shop.with_books(move |shop, books| {
        key.once(books, &call, || {
            insert(shop, books, (&id, order.as_deref()), asked, past).map(|()| id)
        })
    });
    made.await
}

/// An account that a copy of the shop has paid has been used, and so is not refused.
async fn refuse_stranding(shop: &Arc<Shop>, to: Recipient) -> Result<(), Error> {
    let asker = shop.clone();
    let asked = shop.cashier.threads.spawn(async move {
        asker.wallet.refuse_stranding(&asker.network(), &asker.ways.proxy, [to]).await
    });
    asked.await.or(Err(Error::Stopping))?.map_err(|error| match error {
        wallet::Error::CashOut(_) | wallet::Error::Storage(_) => error.into(),
        _ => Error::NotYetKnown,
    })
}

/// `None` means that the ledger has not been heard. The treasurer asks it again in any case.
async fn past_of(shop: &Arc<Shop>, id: &str, order: Option<&str>) -> Result<Option<Past>, Error> {
    let Some(order) = order else { return Ok(None) };
    recall::order_to_refund(shop, order).await?;
    let (asker, ids, order) = (shop.clone(), [id.to_owned()], order.to_owned());
    let asked = shop.cashier.threads.spawn(timeout(PATIENCE, async move {
        recall_returns(&asker, Some(&order), true).await?;
        let network = asker.network();
        let list = || Listed::read(&asker, &order);
        let (mut uses, mut refunds) =
            tokio::try_join!(asker.wallet.uses_of(&network, &ids), list())?;
        // A copy may have listed and paid it between the two reads.
        let mut is_foreign = false;
        if matches!(uses[0], KeyUse::Paid(_)) && refunds.amount_of(&ids[0]).is_none() {
            refunds = list().await?;
            is_foreign = refunds.amount_of(&ids[0]).is_none()
                && must_be_listed(&asker, &order, &ids[0]).await?;
        }
        Ok::<_, Error>(Past { used: uses.remove(0), refunds, is_foreign })
    }));
    Ok(asked.await.or(Err(Error::Stopping))?.ok().and_then(Result::ok))
}

fn insert(
    shop: &Shop,
    books: &Connection,
    (id, order): (&str, Option<&str>),
    NewTransfer { amount: asked, to, .. }: NewTransfer,
    past: Option<Past>,
) -> Result<(), Error> {
    // The books alone cannot refuse a call that a copy may have paid, nor tell what is left.
    let is_heard = past.is_some();
    let refusal = |why| if is_heard { why } else { Error::NotYetKnown };
    let Past { used, refunds, is_foreign } =
        past.unwrap_or(Past { used: KeyUse::Free, refunds: Listed::default(), is_foreign: false });
    let (first, is_settled) = match (&used, refunds.amount_of(id)) {
        (KeyUse::Closed(mark), _) => (Some(mark.amount), true),
        (_, Some(listed)) => (Some(listed), true),
        _ if is_foreign => return Err(Error::Reused("Idempotency-Key")),
        (KeyUse::Paid(amount), None) => (Some(*amount), false),
        (KeyUse::Free, None) => (None, false),
    };
    if first.zip(asked).is_some_and(|(first, asked)| first != asked) {
        return Err(Error::Reused("Idempotency-Key"));
    }
    let amount = match (order, first.or(asked)) {
        (_, Some(amount)) if is_settled || order.is_none() => amount,
        (Some(order), wanted) if is_heard || wanted.is_some() => {
            let left = refunds.left(shop, books, order, id)?;
            let fits = |amount: &Amount| *amount <= left && left > Amount::ZERO;
            Some(wanted.unwrap_or(left)).filter(fits).ok_or(refusal(Error::RefundTooLarge(left)))?
        }
        _ => return Err(Error::NotYetKnown),
    };
    let payment = payment(id, order, amount, to.as_deref())?;
    if order.is_none() && matches!(payment.to, Recipient::Payee(_)) {
        return Err(Error::BadCall("a payout goes to an account, `hmaddr1…`".into()));
    }
    let paid_before = match shop.wallet.paid_before(&payment) {
        Err(wallet::Error::KeyReused(_)) => return Err(Error::Reused("Idempotency-Key")),
        found => found?,
    };
    let is_new = paid_before.is_none() && used == KeyUse::Free;
    if is_new {
        shop.wallet.cost_of(&payment)?;
    }
    // An empty error marks it as unfunded, and shows as none: nobody may rely on it before its key is closed.
    let error = (is_new && shop.holds_nothing()?).then_some("");
    let query = "INSERT INTO transfers (id, order_id, amount, recipient, created, error)
        VALUES (?, ?, ?, ?, ?, ?)";
    write(books, query, (id, order, amount.0, payment.to.address(), now_s(), error))?;
    shop.new_transfer.notify_one();
    Ok(())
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

/// Oldest first.
pub fn pending(books: &Connection) -> Result<Vec<Pending>, Error> {
    let query = "SELECT id, order_id, amount, recipient, error IS NOT NULL FROM transfers
        WHERE status = 'pending' ORDER BY number";
    let parse =
        |(id, order, amount, to, is_unfunded): (String, Option<String>, _, Option<String>, _)| {
            Ok(Pending {
                payment: payment(&id, order.as_deref(), Amount(amount), to.as_deref())?,
                order,
                is_unfunded,
            })
        };
    read(books, query, (), |row| row.try_into())?.into_iter().map(parse).collect()
}

pub fn end(shop: &Shop, books: &Connection, id: &str, outcome: Outcome) -> Result<(), Error> {
    shop.changes.announce(id);
    let (status, paid, operation, token, error) = match outcome {
        Outcome::Done(back, _) if back.is_taken_back() => {
            ("done", back.lost, Some(back), None, None)
        }
        Outcome::Done(done, token) => {
            ("done", done.amount, Some(done), token.map(|it| it.to_string()), None)
        }
        Outcome::Failed(code, message, failed) => {
            let paid = failed.as_ref().map(Operation::paid_out).unwrap_or_default();
            let error = json!({ "code": code, "message": message }).to_string();
            ("failed", paid, failed, None, Some(error))
        }
        Outcome::Unknown(paid) => ("unknown", paid, None, None, None),
        // The key belongs to the first call, which must still be able to repeat it.
        Outcome::KeyReused => {
            write(books, "DELETE FROM idempotency_keys WHERE made = ?", [id])?;
            return write(books, "DELETE FROM transfers WHERE id = ?", [id]).map(drop);
        }
    };
    let payout = operation.as_ref().and_then(|it| it.payouts().next());
    let (account, number) =
        (payout.map(|it| Address(it.account).to_string()), operation.map(|it| it.number));
    let query = "UPDATE transfers SET status = ?, paid = ?, operation = ?, token = ?, error = ?,
        recipient = coalesce(recipient, ?) WHERE id = ?";
    write(books, query, (status, paid.0, number, token, error, account, id))?;

    // A token is money, and webhooks end up in logs.
    let ended = get(shop, books, id)?.ok_or(Error::NotFound("transfer"))?;
    let kind = if ended.order.is_some() { "refund" } else { "payout" };
    let event = format!("{kind}.{}", ended.status);
    let data = json!({ kind: Transfer { token: None, link: None, ..ended } });
    // Another shop may have the same key, and the same receiver.
    let about = format!("{id} {}", shop.wallet.address());
    events::add(shop, books, (&event, &about), &data)
}

/// Ends those refunds of `order`, or of any, whose tokens the owner has taken back while the shop was stopped.
///
/// Returns the others, each with whether the wallet has word of it. One that was restored from its words has none.
pub fn note_returns(
    shop: &Shop,
    books: &Connection,
    order: Option<&str>,
) -> Result<Vec<(Label, bool)>, Error> {
    let query = format!(
        "SELECT id, order_id FROM transfers WHERE order_id {} ? AND status = 'done'
            AND paid = amount AND recipient IS NULL",
        if order.is_some() { "=" } else { "IS NOT" }
    );
    let mut others = Vec::new();
    for row in read(books, &query, [order], |row| row.try_into())? {
        let (key, order): (String, String) = row;
        match shop.wallet.last_under(&key)? {
            Some(it) if it.is_taken_back() => end(shop, books, &key, Outcome::Done(it, None))?,
            known => others.push((Label { key, memo: refund_memo(&order) }, known.is_some())),
        }
    }
    Ok(others)
}

/// The same, with what the ledger says of those that the wallet has no word of, or of `all` the others.
pub async fn recall_returns(shop: &Arc<Shop>, order: Option<&str>, all: bool) -> Result<(), Error> {
    let note = || {
        let order = order.map(str::to_owned);
        shop.with_books(move |shop, books| note_returns(shop, books, order.as_deref()))
    };
    let others = note().await?;
    let labels =
        Vec::from_iter(others.iter().filter(|(_, is_known)| all || !is_known).map(|it| &it.0));
    if !labels.is_empty() {
        shop.wallet.recall_payments(&shop.network(), &labels).await?;
        note().await?;
    }
    Ok(())
}

/// A restored wallet numbers its history anew, so an old number may now be another payment's.
pub fn renumber(shop: &Shop, books: &Connection) -> Result<(), Error> {
    let query = "SELECT id FROM transfers WHERE operation IS NOT NULL";
    for id in read(books, query, (), |row| row.get::<_, String>(0))? {
        let number = shop.wallet.last_under(&id)?.map(|it| it.number);
        write(books, "UPDATE transfers SET operation = ? WHERE id = ?", (number, id))?;
    }
    Ok(())
}

fn refund_memo(order: &str) -> String {
    format!("Refund of {order}")
}

fn payment(
    id: &str,
    order: Option<&str>,
    amount: Amount,
    to: Option<&str>,
) -> Result<Payment, Error> {
    let (usual, memo) = match order {
        Some(order) => (Recipient::Bearer, refund_memo(order)),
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
    let query = format!(
        "SELECT *, iif(status = 'done' AND paid < amount, 'taken_back', status) AS shown
        FROM transfers WHERE {which}"
    );
    read(books, &query, values, |row| {
        let (token, error): (Option<String>, Option<String>) =
            (row.get("token")?, row.get("error")?);
        Ok(Transfer {
            id: row.get("id")?,
            number: row.get("number")?,
            status: row.get("shown")?,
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
