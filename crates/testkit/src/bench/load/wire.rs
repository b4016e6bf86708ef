//! One connection to a gateway, or with TLS one pool of them. Every try goes into the record.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::OptionFuture;
use harbormint_client::Error;
use harbormint_gateway::{Endpoint, Gateway, Hints};
use harbormint_protocol::encode;
use tokio::sync::Semaphore;

use super::diary::Diary;
use crate::{bench::Setup, history::Event};

pub struct Wire {
    pub gateway: Gateway,
    url: String,
    /// A pool takes a socket for each call under way. In a stall, that must not be all the process has.
    sockets: Option<Semaphore>,
    diary: Diary,
}

static CALLS: AtomicU64 = AtomicU64::new(0);

impl Wire {
    pub fn new(setup: &Setup, url: &str, calls_max: usize, diary: Diary) -> Result<Self> {
        let sockets = setup.workload.network.tls.then(|| Semaphore::new(calls_max));
        Ok(Self { gateway: setup.gateway_client(url)?, url: url.into(), sockets, diary })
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
        let _socket = OptionFuture::from(self.sockets.as_ref().map(Semaphore::acquire)).await;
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
