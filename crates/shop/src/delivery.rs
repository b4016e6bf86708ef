//! Answering a payer who posts a token. `docs/payments.md` has the table that this follows.

use std::sync::Arc;

use futures::FutureExt;
use harbormint_protocol::{Digest, PaymentRequest, TextError, Token};
use harbormint_wallet::{self as wallet, GenuineToken, ShopRefusal};
use rusqlite::Connection;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    error::Error,
    limits::{PATIENCE, RETRY_DELAY, TOKEN_NOTES_MAX},
    orders::{self, Status},
    shop::Shop,
};

/// One of this shop's requests, and a genuine token for it.
pub struct Delivery {
    pub request: PaymentRequest,
    pub token: GenuineToken,
    pub token_id: Digest,
}

enum Verdict {
    Paid,
    Pending,
    Refused(ShopRefusal),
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
    if let Err(wallet::Error::UnknownKeyset(_)) = delivery {
        // Anyone can name a keyset, so the mint is asked about one at most once a second.
        let Ok(turn) = shop.learning.clone().try_lock_owned() else {
            return Ok(json!({ "status": "pending" }));
        };
        tokio::spawn(sleep(RETRY_DELAY).map(|()| drop(turn)));
        shop.network.follow_amendments(PATIENCE).await;
        delivery = read().await?;
    }
    let delivery = match delivery {
        Ok(delivery) => Arc::new(delivery),
        Err(wallet::Error::OtherMint) => return Ok(refusal(ShopRefusal::OtherMint)),
        Err(_) => return Ok(refusal(ShopRefusal::Invalid)),
    };
    // In a task of its own, or a payer who hangs up could leave an order pending with nobody at work on it.
    let verdict = tokio::spawn(settle(shop.clone(), delivery.clone()));
    Ok(match verdict.await.or(Err(Error::Stopping))?? {
        Verdict::Refused(why) => refusal(why),
        Verdict::Pending => json!({ "status": "pending" }),
        Verdict::Paid => {
            let signature = shop.wallet.acknowledge(&delivery.request, delivery.token_id);
            json!({ "status": "paid", "signature": signature })
        }
    })
}

async fn settle(shop: Arc<Shop>, delivery: Arc<Delivery>) -> Result<Verdict, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (change, judged) = (shop.changes.next(&delivery.request.terms().id), delivery.clone());
        match shop.with_books(move |shop, books| judged.judge(shop, books)).await? {
            Some(Verdict::Pending) if timeout_at(deadline, change).await.is_ok() => {}
            Some(verdict) => return Ok(verdict),
            None => break,
        }
    }
    Ok(match timeout_at(deadline, shop.take(delivery)).await {
        Ok(Ok(true)) => Verdict::Paid,
        Ok(Ok(false)) => Verdict::Refused(ShopRefusal::Spent),
        Ok(Err(_)) | Err(_) => Verdict::Pending,
    })
}

impl Delivery {
    /// All that can be checked without the books. It takes a few milliseconds.
    pub fn read(shop: &Shop, request: &str, token: &str) -> Result<Self, wallet::Error> {
        let (request, token): (PaymentRequest, Token) = (request.parse()?, token.parse()?);
        shop.wallet.check_payee(&request.terms().payee).or(Err(wallet::Error::OtherPayee))?;
        if token.notes.len() > TOKEN_NOTES_MAX {
            return Err(TextError::TooLong.into());
        }
        Ok(Self {
            request,
            token_id: token.id(),
            token: GenuineToken::verify(shop.wallet.federation(), token)?,
        })
    }

    /// `None` if the token is now written down for its order, and must go to the cashier.
    fn judge(&self, shop: &Shop, books: &Connection) -> Result<Option<Verdict>, Error> {
        use ShopRefusal::*;
        let order = match orders::get(shop, books, &self.request.terms().id) {
            Ok(order) if order.request == self.request.to_string() => order,
            Ok(_) | Err(Error::NotFound(_)) => return Ok(Some(Verdict::Refused(Invalid))),
            Err(error) => return Err(error),
        };
        Ok(Some(match order.status {
            Status::Paid if order.token_id == Some(self.token_id) => Verdict::Paid,
            Status::Pending => Verdict::Pending,
            Status::Paid | Status::Expired | Status::Cancelled => Verdict::Refused(Late),
            Status::Open if self.token.amount() < order.amount => Verdict::Refused(TooLittle),
            Status::Open if self.token.amount() > order.amount => Verdict::Refused(TooMuch),
            Status::Open => {
                let token = self.token.token().to_string();
                return orders::begin_payment(books, &order.id, self.token_id, &token)
                    .map(|()| None);
            }
        }))
    }
}
