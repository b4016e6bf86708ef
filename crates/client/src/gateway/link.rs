//! The connections to one gateway. A handshake costs a gateway more than a call, so there are few.
//!
//! With TLS all calls share one HTTP/2 connection. In the plain, or if the server lacks HTTP/2, each
//! call under way needs its own, but a command's first calls take turns on one.

use std::{
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use h2::Reason;
use harbormint_transport::http::{Gathered, tls::USER_AGENT};
use http::{HeaderMap, HeaderValue, Method, Request, Uri, header};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::{
    body::Incoming,
    client::conn::{http1, http2},
};
use hyper_util::{
    client::proxy::matcher::Matcher,
    rt::{TokioExecutor, TokioIo},
};
use reqwest::Url;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout, timeout_at},
};
use tokio_util::io::{InspectReader, InspectWriter};

use super::{
    Dialer, Failure, Http, Response,
    dialer::TurnedAway,
    joint::Joint,
    limits::{
        CONNECT_TIMEOUT, POOL_TIMEOUT, RESPONSE_BYTES_MAX, SILENCE_MAX, TURNS_FOR,
        UNHANDLED_REPEATS_MAX,
    },
};

/// The way to one gateway. It connects when it is first used. Clones share the connections.
#[derive(Clone, Debug)]
pub struct Link(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    /// With no user, and no slash at its end.
    url: String,
    target: Uri,
    dialer: Dialer,
    /// What each call says about its caller.
    headers: HeaderMap,
    is_forwarded: bool,
    state: Mutex<Option<Connected>>,
    dialling: Joint<Result<(), Arc<dyn Error + Send + Sync>>>,
    turn: tokio::sync::Mutex<()>,
    /// Tells a call that waits for a connection that one is idle.
    freed: Notify,
    bytes: Arc<[AtomicU64; 2]>,
    connections: AtomicU64,
}

#[derive(Debug)]
struct Connected {
    opened_at: Instant,
    used_at: Instant,
    /// When the first call since the last response was made.
    silent_since: Option<Instant>,
    multiplexed: Option<http2::SendRequest<Full<Bytes>>>,
    /// Each with when it was last used.
    idle: Vec<(http1::SendRequest<Full<Bytes>>, Instant)>,
}

enum Sender {
    Multiplexed(http2::SendRequest<Full<Bytes>>),
    Single(http1::SendRequest<Full<Bytes>>),
}

impl Link {
    /// `url` is like `https://host:port`, and may have a path.
    pub fn new(url: &str, dialer: Dialer) -> Result<Self, Failure> {
        let (mut url, mut headers): (Url, _) = (url.parse()?, HeaderMap::new());
        if !["http", "https"].contains(&url.scheme()) {
            return Err("its URL must begin with http:// or https://".into());
        }
        headers.insert(header::USER_AGENT, HeaderValue::from_static(USER_AGENT));
        headers.extend(credentials(&url).map(|it| (header::AUTHORIZATION, it)));
        _ = (url.set_username(""), url.set_password(None));
        let target: Uri = url.as_str().parse()?;
        let forwarder = dialer.forwarder(&target);
        let password = forwarder.as_ref().and_then(|it| it.basic_auth());
        headers.extend(password.map(|it| (header::PROXY_AUTHORIZATION, it.clone())));
        Ok(Self(Arc::new(Shared {
            url: url.as_str().trim_end_matches('/').into(),
            target,
            dialer,
            headers,
            is_forwarded: forwarder.is_some(),
            state: Mutex::default(),
            dialling: Joint::default(),
            turn: Default::default(),
            freed: Notify::new(),
            bytes: Arc::default(),
            connections: AtomicU64::new(0),
        })))
    }

    /// What it has written to its connections, and what it has read from them.
    pub fn bytes(&self) -> [u64; 2] {
        self.0.bytes.each_ref().map(|count| count.load(Relaxed))
    }

    /// How many connections it has begun.
    pub fn connections(&self) -> u64 {
        self.0.connections.load(Relaxed)
    }

    /// Returns once there is a connection. All who wait for it share one try.
    async fn connect(&self) -> Result<(), Failure> {
        let dialled = {
            let mut state = self.0.state.lock();
            if state.as_ref().is_some_and(Connected::is_sound) {
                return Ok(());
            }
            *state = None;
            let link = self.0.clone();
            self.0.dialling.join(async move {
                let connected = Connected::by(link.dial().await?);
                *link.state.lock() = Some(connected);
                Ok(())
            })
        };
        dialled.await.map_err(|failure| match failure.is::<TurnedAway>() {
            true => TurnedAway.into(),
            false => failure.into(),
        })
    }

    async fn call_once(&self, request: Request<Full<Bytes>>) -> Result<Response, Failure> {
        self.connect().await?;
        let link = &*self.0;
        let turns_end =
            link.with_state(|it| it.multiplexed.is_none().then_some(it.opened_at + TURNS_FOR));
        let _turn = match turns_end {
            Some(end) => timeout_at(end, link.turn.lock()).await.ok(),
            None => None,
        };
        let sender = tokio::select! {
            biased;
            kept = link.free_connection() => kept,
            dialled = self.dial_another() => dialled?,
        };
        link.send(sender, request).await
    }

    /// If the caller finds another connection meanwhile, this one is kept for a later call.
    async fn dial_another(&self) -> Result<Sender, Failure> {
        let (link, (give, dialled)) = (self.0.clone(), oneshot::channel());
        tokio::spawn(async move {
            if let Err(Ok(Sender::Single(sender))) = give.send(link.dial().await) {
                link.keep(sender);
            }
        });
        dialled.await?
    }
}

impl Http for Link {
    async fn call(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response, Failure> {
        let mut request = Request::new(Full::new(body));
        (*request.method_mut(), *request.headers_mut()) = (method, headers);
        request.headers_mut().extend(self.0.headers.clone());
        *request.uri_mut() = format!("{}{path}", self.0.url).parse()?;
        for _ in 0..UNHANDLED_REPEATS_MAX {
            match self.call_once(request.clone()).await {
                Err(failure) if is_unhandled(&failure) => {}
                response => return response,
            }
        }
        // A server that takes few calls on each connection would turn most of those that wait away again.
        self.0.send(self.0.dial().await?, request).await
    }

    fn is_connected(&self) -> bool {
        self.0.state.lock().is_some()
    }
}

impl Shared {
    fn with_state<T>(&self, change: impl FnOnce(&mut Connected) -> Option<T>) -> Option<T> {
        self.state.lock().as_mut().and_then(change)
    }

    async fn free_connection(&self) -> Sender {
        loop {
            let freed = self.freed.notified();
            if let Some(sender) = self.with_state(Connected::take) {
                return sender;
            }
            freed.await;
        }
    }

    fn keep(&self, sender: http1::SendRequest<Full<Bytes>>) {
        if let Some(connected) = self.state.lock().as_mut() {
            connected.idle.push((sender, Instant::now()));
            self.freed.notify_one();
        }
    }

    async fn dial(&self) -> Result<Sender, Failure> {
        let count = |direction: usize| {
            let bytes = self.bytes.clone();
            move |chunk: &[u8]| _ = bytes[direction].fetch_add(chunk.len() as u64, Relaxed)
        };
        self.connections.fetch_add(1, Relaxed);
        let dial = async {
            let stream = self.dialer.reach(&self.target).await?;
            let stream = InspectReader::new(InspectWriter::new(stream, count(0)), count(1));
            let (stream, is_multiplexed) = self.dialer.secure(&self.target, stream).await?;
            // A connection's task ends with its last sender and its last call. Those see how it failed.
            Ok(if is_multiplexed {
                let stream = TokioIo::new(Gathered::new(stream));
                let handshake = http2::handshake(TokioExecutor::new(), stream);
                let (sender, connection) = handshake.await?;
                tokio::spawn(connection);
                Sender::Multiplexed(sender)
            } else {
                let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
                tokio::spawn(connection);
                Sender::Single(sender)
            })
        };
        Box::pin(timeout(CONNECT_TIMEOUT, dial)).await?
    }

    async fn send(
        &self,
        sender: Sender,
        request: Request<Full<Bytes>>,
    ) -> Result<Response, Failure> {
        match sender {
            Sender::Multiplexed(mut sender) => self.read(sender.send_request(request).await?).await,
            Sender::Single(sender) => self.call_alone(sender, request).await,
        }
    }

    /// Makes a call over HTTP/1.1, and keeps the connection for the next.
    async fn call_alone(
        &self,
        mut sender: http1::SendRequest<Full<Bytes>>,
        mut request: Request<Full<Bytes>>,
    ) -> Result<Response, Failure> {
        let host = self.target.authority().map_or("", |it| it.as_str());
        request.headers_mut().insert(header::HOST, host.parse()?);
        if let Some(path) = request.uri().path_and_query().filter(|_| !self.is_forwarded) {
            *request.uri_mut() = path.clone().into();
        }
        let response = self.read(sender.send_request(request).await?).await?;
        // It fails if the server closes the connection after this answer.
        if timeout(TURNS_FOR, sender.ready()).await.is_ok_and(|it| it.is_ok()) {
            self.keep(sender);
        }
        Ok(response)
    }

    async fn read(&self, response: http::Response<Incoming>) -> Result<Response, Failure> {
        self.with_state(|it| it.silent_since.take());
        let (head, body) = response.into_parts();
        match Limited::new(body, RESPONSE_BYTES_MAX).collect().await {
            Ok(body) => Ok(Response { status: head.status.as_u16(), body: body.to_bytes() }),
            Err(error) if error.is::<LengthLimitError>() => Err("its response is too large".into()),
            Err(error) => Err(error),
        }
    }
}

impl Connected {
    fn by(sender: Sender) -> Self {
        let now = Instant::now();
        let (multiplexed, idle) = match sender {
            Sender::Multiplexed(sender) => (Some(sender), Vec::new()),
            Sender::Single(sender) => (None, vec![(sender, now)]),
        };
        Self { opened_at: now, used_at: now, silent_since: None, multiplexed, idle }
    }

    /// A connection that has died without a word would otherwise swallow all later calls.
    fn is_sound(&self) -> bool {
        let is_silent = self.silent_since.is_some_and(|it| it.elapsed() > SILENCE_MAX);
        self.used_at.elapsed() < POOL_TIMEOUT
            && self.multiplexed.as_ref().is_none_or(|it| !it.is_closed() && !is_silent)
    }

    fn take(&mut self) -> Option<Sender> {
        self.used_at = Instant::now();
        self.silent_since.get_or_insert(self.used_at);
        self.idle.retain(|(it, used_at)| !it.is_closed() && used_at.elapsed() < POOL_TIMEOUT);
        let multiplexed = self.multiplexed.clone().map(Sender::Multiplexed);
        multiplexed.or_else(|| Some(Sender::Single(self.idle.pop()?.0)))
    }
}

/// Whether the server had ended the connection in good order before the call came: RFC 9113, section 8.7.
fn is_unhandled(failure: &Failure) -> bool {
    let Some(error) = failure.downcast_ref::<hyper::Error>() else { return false };
    let is_refused = |it: &h2::Error| {
        let reason = if it.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
        it.is_remote() && it.reason() == Some(reason)
    };
    error.is_canceled() || error.source().and_then(|it| it.downcast_ref()).is_some_and(is_refused)
}

/// The user and password in `url`, as a header. The library reads them only from a proxy's URL.
fn credentials(url: &Url) -> Option<HeaderValue> {
    let url = Some(url).filter(|it| !it.username().is_empty() || it.password().is_some())?;
    let matcher = Matcher::builder().all(url.as_str()).build_lossy();
    matcher.intercept(&Uri::from_static("http://host"))?.basic_auth().cloned()
}
