//! Posting each event to the owner's program until that takes it.
//!
//! The headers and the signature are those of Standard Webhooks (<https://www.standardwebhooks.com>),
//! so its libraries can check them.

use std::{path::Path, sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use harbormint_wallet::now_s;
use hmac::{Hmac, Mac};
use reqwest::{Client, Url, header::CONTENT_TYPE};
use rusqlite::Connection;
use serde_json::json;
use sha2::Sha256;
use tokio::{task::JoinSet, time::sleep};
use tracing::warn;

use crate::{
    books,
    error::Error,
    events::{self, Event},
    limits::{WEBHOOK_ATTEMPTS_MAX, WEBHOOK_PAUSE_S_MAX, WEBHOOKS_AT_ONCE_MAX},
    shop::Shop,
};

/// Where events go.
pub struct Webhook {
    pub http: Client,
    pub url: Url,
    pub secret: Vec<u8>,
}

/// What the receiver needs to check the webhooks of the shop in `folder`.
pub fn webhook_secret(folder: &Path) -> anyhow::Result<String> {
    Ok(format!("whsec_{}", BASE64_STANDARD.encode(secret(&books::open(folder)?)?)))
}

pub fn secret(books: &Connection) -> rusqlite::Result<Vec<u8>> {
    books.query_row("SELECT webhook_secret FROM shop", (), |row| row.get(0))
}

pub async fn post_events(shop: Arc<Shop>, webhook: Arc<Webhook>) -> Result<(), Error> {
    // That takes up those which were under way when the shop stopped.
    shop.with_books(|shop, books| {
        Ok(shop.metrics.pending_webhooks.set(events::hasten(books)? as i64))
    })
    .await?;
    let mut under_way = JoinSet::new();
    loop {
        while under_way.try_join_next().is_some() {}
        let room = WEBHOOKS_AT_ONCE_MAX - under_way.len();
        let due = shop.books.run(move |books| {
            let (due, later) = (events::due(books, room)?, Some(now_s() + WEBHOOK_PAUSE_S_MAX));
            due.iter().try_for_each(|event| events::schedule(books, event, later))?;
            Ok(due)
        });
        for event in due.await? {
            under_way.spawn(attempt(shop.clone(), webhook.clone(), event));
        }
        tokio::select! {
            () = shop.new_event.notified() => {}
            Some(_) = under_way.join_next() => {}
            () = sleep(Duration::from_secs(1)) => {}
        }
    }
}

async fn attempt(shop: Arc<Shop>, webhook: Arc<Webhook>, mut event: Event) -> Result<(), Error> {
    let mut due = None;
    if let Err(why) = webhook.post(&event).await {
        let pause_s = 2u64.saturating_pow(event.attempts).min(WEBHOOK_PAUSE_S_MAX);
        event.attempts += 1;
        shop.metrics.webhook_failures.inc();
        due = (event.attempts < WEBHOOK_ATTEMPTS_MAX).then(|| now_s() + pause_s);
        warn!(
            event = event.id,
            why = format!("{why:#}"),
            will_retry = due.is_some(),
            "a webhook has failed"
        );
    }
    shop.metrics.pending_webhooks.dec_by(due.is_none().into());
    shop.books.run(move |books| events::schedule(books, &event, due)).await
}

impl Webhook {
    async fn post(&self, event: &Event) -> anyhow::Result<()> {
        let (body, time_s) = (json!(event).to_string(), now_s());
        let call = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", &event.id)
            .header("webhook-timestamp", time_s)
            .header("webhook-signature", sign(&self.secret, &event.id, time_s, &body));
        // The URL may hold a password.
        let status = call.body(body).send().await.map_err(|it| it.without_url())?.status();
        anyhow::ensure!(status.is_success(), "HTTP status {status}");
        Ok(())
    }
}

fn sign(secret: &[u8], id: &str, time_s: u64, body: &str) -> String {
    let mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes a key of any length");
    let mac = mac.chain_update(format!("{id}.{time_s}.{body}")).finalize().into_bytes();
    format!("v1,{}", BASE64_STANDARD.encode(mac))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signature_is_that_of_standard_webhooks() {
        let secret = BASE64_STANDARD.decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
        let signed =
            sign(&secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, r#"{"test": 2432232314}"#);
        assert_eq!(signed, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }
}
