//! Answering a payer who posts a cheque or a token. `docs/payments.md` has the table that this follows.

use std::{cmp::Ordering, sync::Arc};

use futures::FutureExt;
use harbormint_protocol::{Cheque, PaymentRequest};
use harbormint_wallet::{self as wallet, PaidBy, ShopRefusal, Tender};
use rusqlite::Connection;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    codes,
    error::Error,
    limits::{PATIENCE, RETRY_DELAY},
    orders::{self, Status},
    recall,
    shop::{Shop, Stage},
};

/// One of this shop's requests, and a genuine cheque or token for it.
pub struct Delivery {
    pub request: PaymentRequest,
    pub tender: Tender,
    text: String,
}

enum Verdict {
    Paid,
    Pending,
    Refused(ShopRefusal),
}

/// What the books make of a delivery.
enum Judgement {
    Final(Verdict),
    /// It is now written down for its order, and must go to the cashier.
    Begun,
    /// They take no payment for its request. But a copy of the shop may have taken this one.
    Late,
}

#[derive(Deserialize)]
struct Body {
    request: String,
    token: String,
}

pub async fn answer(shop: Arc<Shop>, body: &[u8]) -> Result<Value, Error> {
    let refusal =
        |refusal: ShopRefusal| json!({ "status": refusal, "message": refusal.to_string() });
    let Ok(body) = serde_json::from_slice::<Body>(body) else {
        return Ok(refusal(ShopRefusal::Invalid));
    };
    let body = Arc::new(body);
    let read = async || {
        let (permit, shop, body) =
            (shop.verifiers.clone().acquire_owned().await, shop.clone(), body.clone());
        let read =
            spawn_blocking(move || (Delivery::read(&shop, &body.request, &body.token), permit).0);
        read.await.or(Err(Error::Stopping))
    };
    let mut delivery = read().await?;
    if let (Err(wallet::Error::UnknownKeyset(_)), Ok(request)) = (&delivery, body.request.parse()) {
        if !learn_keysets(&shop, &request).await {
            return Ok(json!({ "status": "pending" }));
        }
        delivery = read().await?;
    }
    let delivery = match delivery {
        Ok(delivery) => Arc::new(delivery),
        Err(wallet::Error::OtherMint) => return Ok(refusal(ShopRefusal::OtherMint)),
        Err(wallet::Error::UnknownKeyset(_)) if body.token.parse::<Cheque>().is_ok() => {
            return Ok(refusal(ShopRefusal::Stale));
        }
        Err(_) => return Ok(refusal(ShopRefusal::Invalid)),
    };
    // In a task of its own, or a payer who hangs up could leave an order pending with nobody at work on it.
    let verdict = tokio::spawn(settle(shop.clone(), delivery.clone()));
    Ok(match verdict.await.or(Err(Error::Stopping))?? {
        Verdict::Refused(why) => refusal(why),
        Verdict::Pending => json!({ "status": "pending" }),
        Verdict::Paid => {
            let signature = shop.wallet.acknowledge(&delivery.request, delivery.tender.token_id());
            json!({ "status": "paid", "signature": signature })
        }
    })
}

/// Whether the shop now knows all the keysets of any payment that `request` has had.
async fn learn_keysets(shop: &Shop, request: &PaymentRequest) -> bool {
    // Anyone can name a keyset, so the mint is asked about one at most once a second.
    let Ok(turn) = shop.learning.clone().try_lock_owned() else { return false };
    tokio::spawn(sleep(RETRY_DELAY).map(|()| drop(turn)));
    let (network, payee) = (shop.network(), [request.terms().payee]);
    // A route that shows a record must show its keyset too.
    let asked = timeout(PATIENCE, shop.wallet.find_sales(&network, &payee));
    matches!(tokio::join!(network.follow_amendments(PATIENCE), asked), (_, Ok(Ok(_))))
        && shop.keep_amendments().is_ok()
}

async fn settle(shop: Arc<Shop>, delivery: Arc<Delivery>) -> Result<Verdict, Error> {
    let deadline = Instant::now() + PATIENCE;
    if !shop.has_reached(Stage::Asking) {
        // These books may be from before its order was cancelled, or its code removed.
        let id = delivery.request.terms().id.clone();
        let order = shop.with_books(move |shop, books| orders::get(shop, books, &id)).await;
        if !order.is_ok_and(|it| it.status == Status::Paid)
            && shop.reach(Stage::Asking).await.is_err()
        {
            return Ok(Verdict::Pending);
        }
    }
    let is_late = loop {
        let (change, judged) = (shop.changes.next(&delivery.request.terms().id), delivery.clone());
        match shop.with_books(move |shop, books| judged.judge(shop, books)).await? {
            Judgement::Final(Verdict::Pending) if timeout_at(deadline, change).await.is_ok() => {}
            Judgement::Final(verdict) => return Ok(verdict),
            Judgement::Begun => break false,
            Judgement::Late => break true,
        }
    };
    if is_late {
        let asked = async {
            let _turn = shop.look_ups.acquire().await;
            let by = shop.wallet.paid_by(&shop.network(), &delivery.tender).await?;
            let order = [shop.asked(delivery.request.terms())];
            let paid =
                if by == PaidBy::Another { recall::find(&shop, &order).await?[0] } else { None };
            Ok::<_, wallet::Error>((by, paid))
        };
        match timeout_at(deadline, asked).await {
            // Two copies may have made orders of one id and different amounts.
            Ok(Ok((PaidBy::This, _))) if delivery.misfit().is_none() => {}
            Ok(Ok((_, None))) => return Ok(Verdict::Refused(ShopRefusal::Late)),
            Ok(Ok((_, Some(paid)))) => {
                let recorded = shop.with_books(move |shop, books| {
                    orders::record_payment(shop, books, &delivery.request, paid)
                });
                return recorded.await.map(|()| Verdict::Refused(ShopRefusal::Late));
            }
            Ok(Err(_)) | Err(_) => return Ok(Verdict::Pending),
        }
    }
    Ok(match timeout_at(deadline, shop.take(delivery)).await {
        Ok(Ok(Ok(refusal))) => refusal.map_or(Verdict::Paid, Verdict::Refused),
        _ => Verdict::Pending,
    })
}

impl Delivery {
    /// All that can be checked without the books. It takes a few milliseconds.
    pub fn read(shop: &Shop, request: &str, text: &str) -> Result<Self, wallet::Error> {
        let request: PaymentRequest = request.parse()?;
        // The wallet's own requests, which are paid in person, have the same kind of key.
        request.terms().deliver_to.as_ref().ok_or(wallet::Error::OtherPayee)?;
        Ok(Self { tender: shop.wallet.read_tender(&request, text)?, request, text: text.into() })
    }

    fn misfit(&self) -> Option<ShopRefusal> {
        match self.tender.amount().cmp(&self.request.terms().amount) {
            Ordering::Less => Some(ShopRefusal::TooLittle),
            Ordering::Equal => None,
            Ordering::Greater => Some(ShopRefusal::TooMuch),
        }
    }

    fn judge(&self, shop: &Shop, books: &Connection) -> Result<Judgement, Error> {
        let refused = |why| Judgement::Final(Verdict::Refused(why));
        let (terms, token_id) = (self.request.terms(), self.tender.token_id());
        let order = match orders::get(shop, books, &terms.id) {
            Ok(order) if order.is_asked_by(&self.request) => order,
            Err(Error::NotFound(_)) if codes::takes(books, &self.request)? => {
                if let Some(why) = self.misfit() {
                    return Ok(refused(why));
                }
                orders::insert(books, &self.request)?;
                orders::begin_payment(books, &terms.id, token_id, &self.text)?;
                return Ok(Judgement::Begun);
            }
            Ok(_) | Err(Error::NotFound(_)) => return Ok(Judgement::Late),
            Err(error) => return Err(error),
        };
        // No copy takes another amount, so the ledger need not be asked about that.
        Ok(match order.status {
            Status::Paid if order.token_id == Some(token_id) => Judgement::Final(Verdict::Paid),
            Status::Paid if order.token_id.is_some() => refused(ShopRefusal::Late),
            Status::Pending => Judgement::Final(Verdict::Pending),
            Status::Paid | Status::Expired | Status::Cancelled => Judgement::Late,
            // Its expiry is not written down until the shop has asked the ledger.
            Status::Open if order.expires <= wallet::now_s() => Judgement::Late,
            Status::Open => match self.misfit() {
                Some(why) => refused(why),
                None => {
                    orders::begin_payment(books, &order.id, token_id, &self.text)?;
                    Judgement::Begun
                }
            },
        })
    }
}
