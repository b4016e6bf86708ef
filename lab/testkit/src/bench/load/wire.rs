//! A member's way to one gateway, on which every try goes into the record.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_client::{
    Error,
    gateway::{Endpoint, Failure, Gateway, Hints, Http, Response},
};
use harbormint_http2::Http2;
use harbormint_protocol::encode;
use reqwest::{Method, header::HeaderMap};

use super::{device::Line, diary::Diary};
use crate::history::Event;

pub struct Wire {
    pub gateway: Gateway<Recorded>,
    /// If it is a real wallet's own.
    pub line: Option<Arc<Line>>,
}

/// Whose connections the calls take.
#[derive(Clone)]
pub enum Carrier {
    /// One that many members share.
    Shared(Http2),
    /// Those of one real wallet.
    Own(Arc<Line>),
}

#[derive(Clone)]
pub struct Recorded {
    carrier: Carrier,
    url: Arc<str>,
    diary: Diary,
}

static CALLS: AtomicU64 = AtomicU64::new(0);

impl Wire {
    pub fn new(url: Arc<str>, carrier: Carrier, diary: Diary) -> Self {
        let line = if let Carrier::Own(line) = &carrier { Some(line.clone()) } else { None };
        Self { gateway: Gateway::over(Recorded { carrier, url, diary }), line }
    }

    pub async fn ask<T: BorshDeserialize>(
        &self,
        endpoint: Endpoint,
        question: impl BorshSerialize,
    ) -> Result<T, Error> {
        self.post(endpoint, encode(&question).into(), Hints::default()).await
    }

    pub async fn post<T: BorshDeserialize>(
        &self,
        endpoint: Endpoint,
        body: Bytes,
        hints: Hints,
    ) -> Result<T, Error> {
        self.gateway.post(endpoint, body, hints).await?.decode()
    }
}

impl Http for Recorded {
    async fn call(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response, Failure> {
        // The caller records a submission and its answer. Twice, they would double the record.
        let is_submission = path == Endpoint::Submit.path();
        // So would the questions that a wallet asks before each, which the history checker cannot judge.
        let is_routine = [Endpoint::List, Endpoint::Find].iter().any(|it| it.path() == path);
        let number = (method == Method::POST && !is_routine).then(|| CALLS.fetch_add(1, Relaxed));
        if let Some(number) = number {
            let kept =
                if is_submission { blake3::hash(&body).as_bytes().into() } else { body.to_vec() };
            self.diary.note(Event::Call { number, url: format!("{}{path}", self.url), body: kept });
        }
        let response = match &self.carrier {
            Carrier::Shared(http) => http.call(method, path, headers, body).await,
            Carrier::Own(line) => Box::pin(line.call(method, path, headers, body)).await,
        };
        if let Some(number) = number {
            let whole = response.as_ref().ok();
            let kept = whole.filter(|it| !is_submission || it.status != 200);
            let body = kept.map(|it| it.body.to_vec()).unwrap_or_default();
            self.diary.note(Event::Response { number, status: whole.map(|it| it.status), body });
        }
        response
    }

    fn is_connected(&self) -> bool {
        match &self.carrier {
            Carrier::Shared(http) => http.is_connected(),
            Carrier::Own(line) => line.is_connected(),
        }
    }
}
