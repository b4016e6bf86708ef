//! Posting each event to the owner's program until that takes it.
//!
//! The headers and the signature are those of Standard Webhooks (<https://www.standardwebhooks.com>),
//! so its libraries can check them.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use harbormint_wallet::now_s;
use hmac::{Hmac, Mac};
use jiff::fmt::rfc2822;
use reqwest::{
    Client, StatusCode, Url,
    header::{CONTENT_TYPE, HeaderMap, RETRY_AFTER},
};
use serde_json::json;
use sha2::Sha256;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};
use tracing::warn;

use crate::{
    error::Error,
    events::{self, Event},
    limits::{WEBHOOK_AGE_S_MAX, WEBHOOK_PAUSE_S_MAX, WEBHOOKS_AT_ONCE_MAX},
    secrets,
    shop::Shop,
};

/// Where events go.
pub struct Webhook {
    pub http: Client,
    pub url: Url,
}

pub async fn post_events(shop: Arc<Shop>, webhook: Arc<Webhook>) -> Result<(), Error> {
    // That takes up those which were under way when the shop stopped.
    shop.with_books(|shop, books| {
        Ok(shop.metrics.pending_webhooks.set(events::hasten(books)? as i64))
    })
    .await?;
    let mut under_way = JoinSet::new();
    loop {
        let room = WEBHOOKS_AT_ONCE_MAX - under_way.len();
        let due = shop.books.run(move |books| {
            let (due, later) = (events::due(books, room)?, Some(now_s() + WEBHOOK_PAUSE_S_MAX));
            due.iter().try_for_each(|event| events::schedule(books, event, later))?;
            Ok((due, secrets::in_use(books)?))
        });
        let (due, secrets) = due.await?;
        for event in due {
            under_way.spawn(attempt(shop.clone(), webhook.clone(), secrets.clone(), event));
        }
        let first = tokio::select! {
            () = shop.new_event.notified() => None,
            Some(ended) = under_way.join_next() => Some(ended),
            () = sleep(Duration::from_secs(1)) => None,
        };
        // A receiver that asks for a pause means every event.
        let ended = first.into_iter().chain(std::iter::from_fn(|| under_way.try_join_next()));
        if let Some(asked) = ended.flatten().flatten().max() {
            sleep_until(asked).await;
        }
    }
}

/// Returns the time until which the receiver has asked to be left alone.
async fn attempt(
    shop: Arc<Shop>,
    webhook: Arc<Webhook>,
    secrets: Vec<Vec<u8>>,
    mut event: Event,
) -> Result<Instant, Error> {
    let (why, is_gone, asked_s) = match webhook.post(&event, &secrets).await {
        Ok(answer) if answer.status().is_success() => (None, false, 0),
        Ok(answer) => (
            Some(format!("HTTP status {}", answer.status())),
            answer.status() == StatusCode::GONE,
            retry_after_s(answer.headers()).unwrap_or(0).min(WEBHOOK_PAUSE_S_MAX),
        ),
        // The URL may hold a password.
        Err(error) => (Some(format!("{:#}", anyhow::Error::from(error.without_url()))), false, 0),
    };
    let (mut due, asked) = (None, Instant::now() + Duration::from_secs(asked_s));
    if let Some(why) = why {
        let pause_s = 2u64.saturating_pow(event.attempts).min(WEBHOOK_PAUSE_S_MAX);
        // Events that have failed together do not all come back together.
        let pause_s = pause_s - rand::random_range(0..=pause_s / 4);
        let is_given_up = is_gone || event.created + WEBHOOK_AGE_S_MAX <= now_s();
        due = (!is_given_up).then(|| now_s() + pause_s.max(asked_s));
        event.attempts += 1;
        shop.metrics.webhook_failures.inc();
        shop.metrics.webhooks_given_up.inc_by(is_given_up.into());
        warn!(event = event.id, why, will_retry = !is_given_up, "a webhook has failed");
    }
    shop.metrics.pending_webhooks.dec_by(due.is_none().into());
    shop.books.run(move |books| events::schedule(books, &event, due)).await.map(|()| asked)
}

/// The header has a number of seconds, or a date.
fn retry_after_s(headers: &HeaderMap) -> Option<u64> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || {
        let date_s = u64::try_from(rfc2822::parse(text).ok()?.timestamp().as_second());
        date_s.ok()?.checked_sub(now_s())
    };
    text.parse().ok().or_else(until_date)
}

impl Webhook {
    async fn post(&self, event: &Event, secrets: &[Vec<u8>]) -> reqwest::Result<reqwest::Response> {
        let (body, time_s) = (json!(event).to_string(), now_s());
        let signatures = secrets.iter().map(|secret| sign(secret, &event.id, time_s, &body));
        let call = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", &event.id)
            .header("webhook-timestamp", time_s)
            .header("webhook-signature", Vec::from_iter(signatures).join(" "));
        call.body(body).send().await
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
    fn a_pause_is_asked_for_in_seconds_or_by_a_date() {
        let asked =
            |text: &str| retry_after_s(&HeaderMap::from_iter([(RETRY_AFTER, text.parse().ok()?)]));
        assert_eq!(asked("600"), Some(600));
        assert!(asked("Tue, 31 Dec 2999 23:59:59 GMT") > Some(WEBHOOK_PAUSE_S_MAX));
        assert_eq!(["Fri, 31 Dec 1999 23:59:59 GMT", "soon", "-1"].map(asked), [None; 3]);
    }

    #[test]
    fn the_signature_is_that_of_standard_webhooks() {
        let secret = BASE64_STANDARD.decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
        let signed =
            sign(&secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, r#"{"test": 2432232314}"#);
        assert_eq!(signed, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }
}
