//! One connection to a gateway, on which every try goes into the record.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_client::{
    Error,
    gateway::{Endpoint, Gateway, Hints},
};
use harbormint_http2::Http2;
use harbormint_protocol::encode;

use super::diary::Diary;
use crate::history::Event;

pub struct Wire {
    pub gateway: Gateway<Http2>,
    pub http: Http2,
    url: String,
    diary: Diary,
}

static CALLS: AtomicU64 = AtomicU64::new(0);

impl Wire {
    pub fn new((url, http): (String, Http2), diary: Diary) -> Self {
        Self { gateway: Gateway::over(http.clone()), http, url, diary }
    }

    pub async fn ask<T: BorshDeserialize>(
        &self,
        endpoint: Endpoint,
        question: impl BorshSerialize,
    ) -> Result<T, Error> {
        self.post(endpoint, encode(&question).into(), Hints::default()).await
    }

    /// The caller records a submission and its answer. Twice, they would double the record.
    pub async fn post<T: BorshDeserialize>(
        &self,
        endpoint: Endpoint,
        body: Bytes,
        hints: Hints,
    ) -> Result<T, Error> {
        let (number, is_submission) = (CALLS.fetch_add(1, Relaxed), endpoint == Endpoint::Submit);
        let url = format!("{}{}", self.url, endpoint.path());
        let kept =
            if is_submission { blake3::hash(&body).as_bytes().into() } else { body.to_vec() };
        self.diary.note(Event::Call { number, url, body: kept });

        let response = self.gateway.post(endpoint, body, hints).await.inspect_err(|_| {
            self.diary.note(Event::Response { number, status: None, body: Vec::new() });
        })?;
        let answer = response.decode();
        let body = if is_submission && answer.is_ok() { Vec::new() } else { response.body.into() };
        self.diary.note(Event::Response { number, status: Some(response.status), body });
        answer
    }
}
