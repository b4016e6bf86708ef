//! The mint, reached through a gateway.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};
use harbormint_client::{Answer, Attempt, Error, Issued, Mint, Readings};
use harbormint_protocol::{
    Certificate, Deposit, Federation, Nonce, Proof, Request, Serial, Summary, Tag, TransferId,
    decode, encode,
};
use reqwest::{Client, ClientBuilder, RequestBuilder, header::CONTENT_TYPE, redirect};
use serde::de::DeserializeOwned;

use crate::{
    Endpoint, GUARDIAN_HEADER, Hints, Problem, PublishedProof, RETRY_HEADER,
    limits::{CALL_TIMEOUT, CONNECT_TIMEOUT, POOL_TIMEOUT, RESPONSE_BYTES_MAX},
};

/// Calls one gateway, on a Tokio runtime. It verifies nothing: the caller must.
///
/// Clones share their connections.
#[derive(Clone, Debug)]
pub struct Gateway {
    http: Client,
    url: Arc<str>,
}

/// What a gateway sent back, byte for byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// Borsh, or a [`Problem`] as JSON.
    pub body: Bytes,
}

impl Gateway {
    /// Uses HTTP/1.1, with a connection for each call under way. `url` is like `http://host:port`.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::build(url, Client::builder())
    }

    /// Uses HTTP/2, with one connection for up to 1,024 calls under way.
    pub fn multiplexed(url: &str) -> Result<Self, Error> {
        Self::build(url, Client::builder().http2_prior_knowledge())
    }

    /// Makes one call with any bytes as its body.
    ///
    /// It fails only if no whole response came.
    pub async fn post(
        &self,
        endpoint: Endpoint,
        body: Bytes,
        Hints { first, attempt }: Hints,
    ) -> Result<Response, Error> {
        let mut request = self.http.post(format!("{}{}", self.url, endpoint.path()));
        if let Some(guardian) = first {
            request = request.header(GUARDIAN_HEADER, u16::from(guardian.0));
        }
        if attempt == Attempt::Later {
            request = request.header(RETRY_HEADER, 1);
        }
        send(request.header(CONTENT_TYPE, "application/octet-stream").body(body)).await
    }

    /// The federation file, to be held against the fingerprint in an invite code.
    pub async fn federation(&self) -> Result<Federation, Error> {
        self.get("/federation").await?.json()
    }

    /// The proofs that the gateway holds.
    pub async fn proofs(&self) -> Result<Vec<PublishedProof>, Error> {
        self.get("/proofs").await?.json()
    }

    /// Succeeds if the gateway has sessions with t guardians.
    pub async fn ready(&self) -> Result<(), Error> {
        self.get("/ready").await?.success().map(drop)
    }

    fn build(url: &str, builder: ClientBuilder) -> Result<Self, Error> {
        let http = builder
            .no_proxy()
            .redirect(redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(CALL_TIMEOUT)
            .pool_idle_timeout(POOL_TIMEOUT)
            .build();
        Ok(Self { http: http.map_err(unreachable)?, url: url.trim_end_matches('/').into() })
    }

    async fn get(&self, path: &str) -> Result<Response, Error> {
        send(self.http.get(format!("{}{path}", self.url))).await
    }

    async fn call<T: BorshDeserialize>(
        &self,
        endpoint: Endpoint,
        question: impl BorshSerialize,
    ) -> Result<T, Error> {
        self.post(endpoint, encode(&question).into(), Hints::default()).await?.decode()
    }
}

impl Mint for Gateway {
    async fn submit(&self, request: Arc<Request>) -> Result<Answer, Error> {
        self.submit_as(request, Attempt::First).await
    }

    async fn submit_as(&self, request: Arc<Request>, attempt: Attempt) -> Result<Answer, Error> {
        let hints = Hints { first: None, attempt };
        self.post(Endpoint::Submit, encode(&request).into(), hints).await?.decode()
    }

    async fn collect(&self, summary: Summary) -> Result<Issued, Error> {
        self.call(Endpoint::Collect, summary).await
    }

    async fn check(&self, nonce: Nonce, serials: Vec<Serial>) -> Result<Readings, Error> {
        self.call(Endpoint::Check, (nonce, serials)).await
    }

    async fn find(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.call(Endpoint::Find, (nonce, tags)).await
    }

    async fn attest_deposit(&self, transfer: TransferId) -> Result<Certificate<Deposit>, Error> {
        self.call(Endpoint::AttestDeposit, transfer).await
    }

    async fn accuse(&self, proof: Proof) -> Result<(), Error> {
        self.call(Endpoint::Accuse, proof).await
    }
}

impl Response {
    /// The answer or the error that these bytes claim. See [`Endpoint`] for each call's `T`.
    pub fn decode<T: BorshDeserialize>(&self) -> Result<T, Error> {
        decode(self.success()?).map_err(|_| self.garbled())
    }

    fn json<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(self.success()?).map_err(|_| self.garbled())
    }

    fn success(&self) -> Result<&[u8], Error> {
        if self.status == 200 {
            return Ok(&self.body);
        }
        let problem = serde_json::from_slice::<Problem>(&self.body);
        Err(problem.map_or_else(|_| self.garbled(), Error::from))
    }

    fn garbled(&self) -> Error {
        Error::Unknown(format!("the gateway's response makes no sense (status {})", self.status))
    }
}

async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let mut response = request.send().await.map_err(unreachable)?;
    let mut body = BytesMut::new();
    while let Some(chunk) = response.chunk().await.map_err(unreachable)? {
        if body.len() + chunk.len() > RESPONSE_BYTES_MAX {
            return Err(Error::Unknown("the gateway's response is too large".into()));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(Response { status: response.status().as_u16(), body: body.freeze() })
}

fn unreachable(error: reqwest::Error) -> Error {
    // Only the innermost error says what went wrong.
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |e| e.source());
    let cause = causes.last().map(ToString::to_string).unwrap_or_default();
    Error::Unknown(format!("cannot reach the gateway: {cause}"))
}
