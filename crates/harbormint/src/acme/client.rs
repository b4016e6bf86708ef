//! The calls to a certificate authority. Its library would drop a refusal's `Retry-After` (RFC 8555, section 6.6).

use std::{pin::Pin, sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, to_bytes},
    http::{Request, Response, header::RETRY_AFTER},
};
use harbormint_transport::http::tls;
use instant_acme::{BodyWrapper, BytesResponse, Error, HttpClient};
use jiff::{Timestamp, fmt::rfc2822::DateTimeParser};

use super::memory::{Memory, RETRY_AFTER_MAX};

pub struct Client {
    http: reqwest::Client,
    memory: Arc<Memory>,
}

impl Client {
    /// It tells `memory` whenever the authority refuses a call and names a time.
    pub fn new(directory: &str, memory: Arc<Memory>) -> reqwest::Result<Self> {
        Ok(Self { http: tls::client_for([directory]).https_only(true).build()?, memory })
    }
}

impl HttpClient for Client {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, Error>> + Send>> {
        let (http, memory) = (self.http.clone(), self.memory.clone());
        let call = async move {
            let (head, body) = request.into_parts();
            let request = Request::from_parts(head, to_bytes(Body::new(body), usize::MAX).await?);
            let response = http.execute(request.try_into()?).await?;
            let asked =
                response.headers().get(RETRY_AFTER).filter(|_| !response.status().is_success());
            if let Some(pause) =
                asked.and_then(|it| parse_pause(it.to_str().ok()?, Timestamp::now()))
            {
                memory.set_pause(pause);
            }
            Ok(Response::<reqwest::Body>::from(response).into())
        };
        Box::pin(async { call.await.map_err(Error::Other) })
    }
}

/// It is a number of seconds, or a date.
fn parse_pause(text: &str, now: Timestamp) -> Option<Duration> {
    let until =
        || DateTimeParser::new().parse_timestamp(text).ok()?.duration_since(now).try_into().ok();
    let pause = text.trim().parse().ok().map(Duration::from_secs).or_else(until)?;
    Some(pause.min(RETRY_AFTER_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_given_in_seconds_or_as_a_date() {
        let seconds = |text| parse_pause(text, Timestamp::UNIX_EPOCH).map(|it| it.as_secs());
        let texts = ["3600", "Thu, 01 Jan 1970 00:02:00 GMT", "18446744073709551615", "soon"];
        assert_eq!(texts.map(seconds), [Some(3600), Some(120), Some(7 * 86_400), None]);
    }
}
