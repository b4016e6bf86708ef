//! The mint, reached through a gateway.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_protocol::{
    Certificate, Deposit, Federation, Nonce, NoticePage, Proof, Request, Serial, Summary, Tag,
    TransferId, decode, encode, limits::AMENDMENT_BYTES_MAX,
};
use harbormint_transport::{http::proxy::Proxy, version::VERSION};
use http::{HeaderMap, HeaderValue, Method, StatusCode, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::{
    Dialer, Endpoint, GUARDIAN_HEADER, Hints, Link, Problem, PublishedProof, RETRY_HEADER,
    VERSION_HEADER,
    dialer::TurnedAway,
    joint::Joint,
    limits::{CALL_TIMEOUT, TURNED_AWAY_RETRY_AFTER},
};
pub use crate::pages::Failure;
use crate::{
    Answer, Attempt, Error, Issued, Mint, Readings,
    amendments::follow_at_gateway,
    pages::{Pages, TOO_LARGE},
};

/// Calls one gateway, on a Tokio runtime. It verifies nothing: the caller must.
///
/// Clones share their connections.
#[derive(Clone, Debug)]
pub struct Gateway<H = Link> {
    http: H,
    probing: Arc<Joint<bool>>,
}

/// The way to one gateway.
pub trait Http: Clone + Send + Sync + 'static {
    /// Makes one call, and reads at most [`RESPONSE_BYTES_MAX`](super::limits::RESPONSE_BYTES_MAX) of the response.
    fn call(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> impl Future<Output = Result<Response, Failure>> + Send;

    /// As [`Mint::is_connected`].
    fn is_connected(&self) -> bool {
        true
    }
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
    /// `url` is like `https://host:port`.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::via(url, &Proxy::default())
    }

    /// [`Self::new`], through a member's proxy.
    pub fn via(url: &str, proxy: &Proxy) -> Result<Self, Error> {
        Link::new(url, Dialer::via(proxy)).map(Self::over).map_err(unreachable)
    }
}

impl<H: Http> Gateway<H> {
    /// Takes a way that the caller has made.
    pub fn over(http: H) -> Self {
        Self { http, probing: Arc::default() }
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
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
        headers.insert(VERSION_HEADER, VERSION.into());
        if let Some(guardian) = first {
            headers.insert(GUARDIAN_HEADER, u16::from(guardian.0).into());
        }
        if attempt == Attempt::Later {
            headers.insert(RETRY_HEADER, HeaderValue::from_static("1"));
        }
        self.send(Method::POST, endpoint.path(), headers, body).await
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

    async fn get(&self, path: &str) -> Result<Response, Error> {
        self.send(Method::GET, path, HeaderMap::new(), Bytes::new()).await
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response, Error> {
        let response = timeout(CALL_TIMEOUT, self.http.call(method, path, headers, body)).await;
        response.unwrap_or_else(|late| Err(late.into())).map_err(unreachable)
    }

    async fn call<T: BorshDeserialize>(
        &self,
        endpoint: Endpoint,
        question: impl BorshSerialize,
    ) -> Result<T, Error> {
        self.post(endpoint, encode(&question).into(), Hints::default()).await?.decode()
    }
}

impl<H: Http> Mint for Gateway<H> {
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

    async fn recall(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.call(Endpoint::Recall, (nonce, tags)).await
    }

    async fn list(&self, nonce: Nonce, page: NoticePage) -> Result<Readings, Error> {
        self.call(Endpoint::List, (nonce, page)).await
    }

    async fn attest_deposit(&self, transfer: TransferId) -> Result<Certificate<Deposit>, Error> {
        self.call(Endpoint::AttestDeposit, transfer).await
    }

    async fn is_there(&self) -> bool {
        let gateway = self.clone();
        let probe = async move {
            match gateway.get("/ready").await {
                // One that turns a further connection away still works on the calls of the first.
                Err(Error::Busy { .. }) => gateway.is_connected(),
                response => response.is_ok(),
            }
        };
        self.probing.join(probe).await
    }

    fn is_connected(&self) -> bool {
        self.http.is_connected()
    }

    async fn follow_amendments(&self, federation: &Federation) -> Result<(), Error> {
        follow_at_gateway(federation, self).await.map_err(|failure| match failure.downcast() {
            Ok(error) => *error,
            Err(failure) => Error::Unknown(failure.to_string()),
        })
    }

    async fn accuse(&self, proof: Proof) -> Result<(), Error> {
        self.call(Endpoint::Accuse, proof).await
    }
}

impl<H: Http> Pages for Gateway<H> {
    async fn read(&self, path: &str) -> Result<Option<Bytes>, Failure> {
        let response = self.get(path).await?;
        if response.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        if response.success()?.len() > AMENDMENT_BYTES_MAX {
            return Err(TOO_LARGE.into());
        }
        Ok(Some(response.body))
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
        Error::Unknown(match self.status {
            404 => {
                "status 404: the gateway is of an older release and must be upgraded, or this URL \
                    is not a gateway's"
                    .into()
            }
            status => format!("the gateway's response makes no sense (status {status})"),
        })
    }
}

fn unreachable(failure: Failure) -> Error {
    if failure.is::<TurnedAway>() {
        return Error::Busy { retry_after: TURNED_AWAY_RETRY_AFTER };
    }
    // Only the innermost error says what went wrong.
    let causes = std::iter::successors(Some(&*failure as &dyn std::error::Error), |e| e.source());
    let cause = causes.last().map(ToString::to_string).unwrap_or_default();
    Error::Unknown(format!("cannot reach the gateway: {cause}"))
}
