//! One client's connection, and what each of its calls is charged.

use std::{
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use axum::{
    BoxError, Router,
    body::{Body, to_bytes},
    extract::Request,
    http::{
        HeaderMap, HeaderValue, StatusCode, Version,
        header::{CONNECTION, CONTENT_LENGTH},
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use futures::{StreamExt, TryStreamExt, channel::mpsc, future::OptionFuture};
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader},
    net::TcpStream,
    sync::Notify,
    task::yield_now,
    time::timeout,
};
use tokio_util::either::Either;
use tracing::debug;

use super::{
    CallProgress, Gathered, Site, calls::Calls, memory::Memory, metered::Metered, pages::Pages,
    toll::Toll, visit::Visit,
};
use crate::{
    Holder, Permit,
    admission::{fair::Allowance, price, source::Source},
    http::tls::Tls,
    limits::{
        HEAD_BYTES_MAX, IDLE_TIMEOUT, PIECE_BYTES, STREAMS_MAX, TLS_BYTES, TLS_HANDSHAKE_BYTES,
        WINDOW_BYTES,
    },
};

/// The first byte of a TLS connection, and of no HTTP call.
const TLS_HANDSHAKE: u8 = 0x16;

/// What all connections to one socket share.
pub(super) struct Server {
    pub site: Site,
    pub tls: Option<Tls>,
    pub is_plain_too: bool,
    pub pages: Arc<Pages>,
}

pub(super) struct Connection {
    visit: Arc<Visit>,
    /// Renewed by each call.
    seat: Mutex<Permit>,
    memory: Arc<Memory>,
    server: Arc<Server>,
    calls: Arc<Calls>,
    /// Whether it speaks HTTP/2.
    is_multiplexed: AtomicBool,
    go_away: Notify,
}

impl Connection {
    pub fn new(server: Arc<Server>, visit: Visit, seat: Permit, memory: Memory) -> Self {
        let visit = Arc::new(visit);
        let (seat, memory, (calls, is_multiplexed)) =
            (Mutex::new(seat), Arc::new(memory), Default::default());
        Self { visit, seat, memory, server, calls, is_multiplexed, go_away: Notify::new() }
    }

    /// `greeting` tells from a call's headers whose it is, and what it gets as an extension.
    pub async fn attend<T: Clone + Send + Sync + 'static>(
        self,
        stream: TcpStream,
        greeting: impl Fn(&HeaderMap) -> (Source, T) + Send + Sync,
    ) {
        // Failing to set this option only makes a connection slower.
        let _ = stream.set_nodelay(true);
        let mut served = pin!(async {
            let mut first = [TLS_HANDSHAKE];
            if self.server.is_plain_too {
                stream.peek(&mut first).await?;
            }
            let tls = self.server.tls.as_ref().filter(|_| first == [TLS_HANDSHAKE]);
            let stream = Metered::new(stream, &self.visit, self.memory.clone());
            let Some(tls) = tls else { return self.converse(stream, 0, greeting).await };
            // It is large, and would take up room in every plain connection too.
            Box::pin(async {
                let handshake = self.memory.buffer(TLS_HANDSHAKE_BYTES);
                let stream = tls.accept(stream).await?;
                drop(handshake);
                self.converse(stream, TLS_BYTES, greeting).await
            })
            .await
        });
        let idle = async {
            self.calls.idle().await;
            // Without GOAWAY a client cannot tell what became of a call that it was just sending.
            if self.is_multiplexed.load(Relaxed) {
                self.go_away.notify_one();
                self.calls.idle().await;
            }
        };
        tokio::select! {
            biased;
            () = self.memory.holder.evicted() => {}
            served = &mut served => {
                return served.unwrap_or_else(|error| debug!(%error, "a connection failed"));
            }
            () = idle => return,
        }
        if self.calls.turn_out() {
            tokio::select! {
                biased;
                _ = served => {}
                () = self.calls.told(self.is_multiplexed.load(Relaxed)) => {}
            }
        }
    }

    async fn converse<T: Clone + Send + Sync + 'static>(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        stream_bytes: usize,
        greeting: impl Fn(&HeaderMap) -> (Source, T) + Send + Sync,
    ) -> Result<(), BoxError> {
        let mut stream = BufReader::with_capacity(b"PRI".len(), stream);
        let opening = stream.fill_buf().await?;
        let is_multiplexed = opening == b"PRI";
        self.is_multiplexed.store(is_multiplexed, Relaxed);
        self.memory.open(opening, stream_bytes);
        let stream = if is_multiplexed {
            Either::Left(Gathered::new(stream))
        } else {
            Either::Right(stream)
        };
        let stream = Toll::new(stream, self.visit.allowance.clone(), self.memory.clone());
        let site = &self.server.site;
        let router = TowerToHyperService::new(site.router.clone());
        let service = service_fn(|mut request: Request<Incoming>| {
            let (caller, greeting) = greeting(request.headers());
            request.extensions_mut().insert(greeting);
            Box::pin(self.call(caller, request, &router, site.turned_out))
        });
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(HEAD_BYTES_MAX);
        http.http2()
            .max_header_list_size(HEAD_BYTES_MAX as u32)
            .max_concurrent_streams(STREAMS_MAX)
            // A client whose calls wait gives many up. Each has paid its toll, and the rest are sound.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .initial_connection_window_size(WINDOW_BYTES);
        let mut served = pin!(http.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            outcome = &mut served => return outcome,
            () = self.go_away.notified() => served.as_mut().graceful_shutdown(),
        }
        served.await
    }

    /// Has `router` answer a call, unless the call is turned out first.
    fn call(
        &self,
        caller: Source,
        request: Request<Incoming>,
        router: &TowerToHyperService<Router>,
        turned_out: fn(CallProgress) -> Response,
    ) -> impl Future<Output = Result<Response, axum::Error>> + use<> {
        let (is_multiplexed, is_safe) =
            (request.version() == Version::HTTP_2, request.method().is_safe());
        self.is_multiplexed.store(is_multiplexed, Relaxed);
        // An HTTP/2 call makes way alone, and its connection goes on.
        let alone = is_multiplexed.then(|| self.memory.holder.companion());
        let is_whole = Arc::new(AtomicBool::new(false));
        let (request, take_in) =
            self.arriving(request, alone.as_ref().unwrap_or(&self.memory.holder), is_whole.clone());
        let page = is_safe.then(|| (self.server.pages.clone(), request.uri().clone()));
        // A server that clients refuse for its certificate is not ready, whatever the site thinks.
        let probed = self.server.tls.as_ref().filter(|_| request.uri().path() == "/ready");
        let expired = probed.and_then(|tls| tls.check_expiry().err());
        let (mut under_way, router) = (self.calls.begin(), router.clone());
        let (memory, visit) = (self.memory.clone(), self.visit.clone());
        let turn = visit.clone().turn(caller, is_multiplexed, memory.behind_since());
        async move {
            let (allowance, mut is_let_in) = (&visit.allowance, false);
            let answer = async {
                if turn.await.is_none() {
                    // One read can bring hundreds of calls, so each refusal waits for its price.
                    if !is_multiplexed && !visit.is_proxy {
                        let _payment = allowance.pay(price::MESSAGE).await;
                        yield_now().await;
                    }
                    // Its connection can carry the next call only once this one's body has come.
                    let body = request.into_body().into_data_stream().count();
                    _ = timeout(IDLE_TIMEOUT, body).await;
                    return Ok(leaving(turned_out(CallProgress::None), &memory, allowance)
                        .await?
                        .0);
                }
                is_let_in = true;
                let prepaid = page.as_ref().map_or(0, |(pages, uri)| pages.length(uri.path()));
                if prepaid > 0 {
                    drop(allowance.pay(price::bytes(prepaid)).await);
                }
                let Ok(mut response) = router.call(request).await;
                if let Some(why) = expired.filter(|_| response.status().is_success()) {
                    response = (StatusCode::SERVICE_UNAVAILABLE, why + "\n").into_response();
                }
                visit.settle(caller);
                let (response, length) = leaving(response, &memory, allowance).await?;
                allowance.charge(price::bytes(length.saturating_sub(prepaid)));
                page.inspect(|(pages, uri)| pages.note(uri.path(), length));
                Ok(response)
            };
            tokio::select! {
                biased;
                () = under_way.turned_out() => {}
                Some(()) = OptionFuture::from(alone.as_ref().map(Holder::evicted)) => {}
                never = take_in => match never {},
                answer = answer => return answer,
            }
            let has_begun = is_let_in && !is_safe && is_whole.load(Relaxed);
            let mut response =
                turned_out(if has_begun { CallProgress::Unknown } else { CallProgress::None });
            if !is_multiplexed {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok(leaving(response, &memory, allowance).await?.0)
        }
    }

    /// Counts a call's memory against `holder` as the bytes come, so announcing takes nothing.
    ///
    /// The future takes in the body, also while the call waits, since the library would keep it
    /// uncounted. It is to be polled until the call is answered, and holds the call's permit.
    fn arriving(
        &self,
        request: Request<Incoming>,
        holder: &Holder,
        is_whole: Arc<AtomicBool>,
    ) -> (Request, impl Future<Output = Infallible> + use<>) {
        // All that is kept is copied: a part of the library's buffer would keep the whole.
        let (mut head, body) = request.into_parts();
        let uri = head.uri.to_string();
        let has_earnings = !self.visit.allowance.balance().is_zero();
        let permit = self.memory.call(holder, &head, uri.len(), has_earnings);
        head.uri = uri.parse().unwrap_or_default();
        let mut seat = self.seat.lock();
        seat.renew();
        if has_earnings {
            seat.excuse();
        }

        let ((pieces, taken_in), memory) = (mpsc::unbounded(), self.memory.clone());
        let take_in = async move {
            let mut body = Body::new(body).into_data_stream();
            while let Some(piece) = body.next().await {
                let piece = piece.map(|piece| Bytes::copy_from_slice(&piece));
                let bytes = piece.as_ref().map_or(0, Bytes::len);
                permit.grow(PIECE_BYTES + bytes);
                memory.note_body(bytes);
                if has_earnings {
                    permit.excuse();
                }
                let is_broken = piece.is_err();
                if pieces.unbounded_send(piece).is_err() || is_broken {
                    break;
                }
            }
            is_whole.store(true, Relaxed);
            drop((body, pieces));
            pending().await
        };
        let allowance = self.visit.allowance.clone();
        let body = Body::from_stream(taken_in.and_then(move |piece| {
            let allowance = allowance.clone();
            async move {
                drop(allowance.pay(price::CHUNK).await);
                Ok(piece)
            }
        }));
        (Request::from_parts(head, body), take_in)
    }
}

/// Counts an answer until it has been written. Also returns the length of what was made for it,
/// which `HEAD` does not send.
async fn leaving(
    response: Response,
    memory: &Memory,
    allowance: &Allowance,
) -> Result<(Response, usize), axum::Error> {
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await?;
    let announced = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    let length = announced.unwrap_or(bytes.len());
    let _permit = memory.hold(bytes.len(), !allowance.balance().is_zero());
    Ok((Response::from_parts(head, Bytes::from_owner(Unread { bytes, _permit }).into()), length))
}

struct Unread {
    bytes: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
