//! An HTTP/1.1 and HTTP/2 server that strangers cannot fill or hold up. It needs a Tokio runtime.

mod calls;
mod memory;
pub(crate) mod metered;
mod pages;
mod toll;

use std::{
    convert::Infallible,
    future::pending,
    io,
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    BoxError, Router,
    body::{Body, to_bytes},
    extract::Request,
    http::{
        HeaderValue, Version,
        header::{CONNECTION, CONTENT_LENGTH},
    },
    response::Response,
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
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    task::yield_now,
    time::{Instant, sleep},
};
use tracing::{debug, warn};

use crate::{
    Holder, Permit, Quota,
    admission::{
        fair::{Allowance, Budget, Size},
        price,
    },
    http::{
        memory::{Memory, Quotas},
        metered::Metered,
        pages::Pages,
    },
    limits::{
        ACCEPT_RETRY_DELAY, CLOSING_MAX, HEAD_BYTES_MAX, HTTP_RUNNING_PARTS, LISTEN_BACKLOG,
        PIECE_BYTES, STREAMS_MAX, TLS_BYTES, TLS_HANDSHAKE_BYTES, WINDOW_BYTES,
    },
    tls::Tls,
};
use calls::Calls;
pub use calls::{CallProgress, Site};
use toll::Toll;

/// What all of a server's clients may hold between them. See [`Quota`].
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Open connections.
    pub connections: usize,
    /// Calls that are not yet answered, and answers that have not been read. The connections' own
    /// buffers get as much again.
    pub bytes: usize,
    /// The time that they may take each second, beyond what they have earned. See [`fair`](crate::admission::fair).
    pub time_per_second: Duration,
}

/// Where clients come in. A plain socket converts into one.
pub struct Entrance {
    /// See [`listen`].
    pub listener: TcpListener,
    /// If there is one, nothing is served without it.
    pub tls: Option<Tls>,
}

impl From<TcpListener> for Entrance {
    fn from(listener: TcpListener) -> Self {
        Self { listener, tls: None }
    }
}

/// Listens at `address`, with room for a crowd that comes all at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Serves `site`. Each call has as an extension what `greet` made of its connection's address
/// and allowance.
pub async fn serve<T: Clone + Send + Sync + 'static>(
    entrance: impl Into<Entrance>,
    site: impl Into<Site>,
    capacity: Capacity,
    greet: impl Fn(SocketAddr, &Allowance) -> T,
) -> Infallible {
    let (start, time) = (Instant::now(), capacity.time_per_second);
    let budget = Budget::with_running_parts(
        Size { per_second: time, burst: time },
        HTTP_RUNNING_PARTS,
        move || start.elapsed(),
    );
    tokio::select! {
        never = budget.run(sleep) => never,
        never = accept(entrance.into(), site.into(), capacity, &budget, greet) => never,
    }
}

async fn accept<T: Clone + Send + Sync + 'static>(
    Entrance { listener, tls }: Entrance,
    site: Site,
    capacity: Capacity,
    budget: &Budget,
    greet: impl Fn(SocketAddr, &Allowance) -> T,
) -> Infallible {
    let (seats, quotas) = (Quota::new(capacity.connections), Quotas::new(capacity.bytes));
    let sockets = Arc::new(Semaphore::new(capacity.connections + CLOSING_MAX));
    let pages = Arc::new(Pages::default());
    loop {
        let socket = sockets.clone().acquire_owned().await.expect("it is never closed");
        match listener.accept().await {
            Ok((stream, address)) => {
                let (holder, allowance) =
                    (Holder::new(address.ip()), budget.allowance(address.ip()));
                let greeting = greet(address, &allowance);
                let (seat, memory) =
                    (Mutex::new(seats.take(&holder, 1)), Arc::new(quotas.enter(holder)));
                let (pages, (calls, is_multiplexed)) = (pages.clone(), Default::default());
                let connection =
                    Connection { allowance, seat, memory, pages, calls, is_multiplexed };
                let conversation = connection.attend(stream, tls.clone(), site.clone(), greeting);
                tokio::spawn(async move {
                    conversation.await;
                    drop(socket);
                });
            }
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

struct Connection {
    allowance: Allowance,
    /// Renewed by each call.
    seat: Mutex<Permit>,
    memory: Arc<Memory>,
    pages: Arc<Pages>,
    calls: Arc<Calls>,
    /// Whether its calls have come in HTTP/2.
    is_multiplexed: AtomicBool,
}

impl Connection {
    async fn attend<T: Clone + Send + Sync + 'static>(
        self,
        stream: TcpStream,
        tls: Option<Tls>,
        site: Site,
        greeting: T,
    ) {
        // Failing to set this option only makes a connection slower.
        let _ = stream.set_nodelay(true);
        let stream = Metered::new(stream, self.allowance.clone(), self.memory.clone());
        let mut served = pin!(async {
            let Some(tls) = tls else { return self.converse(stream, 0, site, greeting).await };
            // It is large, and would take up room in every plain connection too.
            Box::pin(async {
                drop(self.allowance.pay(price::HANDSHAKE).await);
                let handshake = self.memory.buffer(TLS_HANDSHAKE_BYTES);
                let stream = tls.accept(stream).await?;
                drop(handshake);
                self.converse(stream, TLS_BYTES, site, greeting).await
            })
            .await
        });
        tokio::select! {
            biased;
            () = self.memory.holder.evicted() => {}
            served = &mut served => {
                return served.unwrap_or_else(|error| debug!(%error, "a connection failed"));
            }
            () = self.calls.idle() => return,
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
        site: Site,
        greeting: T,
    ) -> Result<(), BoxError> {
        let mut stream = BufReader::with_capacity(b"PRI".len(), stream);
        self.memory.open(stream.fill_buf().await?, stream_bytes);
        let stream = Toll::new(stream, self.allowance.clone(), self.memory.clone());
        let router = TowerToHyperService::new(site.router);
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(greeting.clone());
            Box::pin(self.call(request, &router, site.turned_out))
        });
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(HEAD_BYTES_MAX);
        http.http2()
            .max_header_list_size(HEAD_BYTES_MAX as u32)
            .max_concurrent_streams(STREAMS_MAX)
            .initial_connection_window_size(WINDOW_BYTES);
        http.serve_connection(TokioIo::new(stream), service).await
    }

    /// Has `router` answer a call, unless the call is turned out first.
    fn call(
        &self,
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
        let page = is_safe.then(|| (self.pages.clone(), request.uri().clone()));
        let (mut under_way, response) = (self.calls.begin(), router.call(request));
        let (memory, allowance) = (self.memory.clone(), self.allowance.clone());
        async move {
            let answer = async {
                // No handler runs until its future is polled. HTTP/2 has paid its toll.
                if !is_multiplexed {
                    // It runs while it waits for a thread, or pipelined calls would queue there.
                    let _payment = allowance.pay(price::MESSAGE).await;
                    yield_now().await;
                }
                let prepaid = page.as_ref().map_or(0, |(pages, uri)| pages.length(uri.path()));
                if prepaid > 0 {
                    drop(allowance.pay(price::bytes(prepaid)).await);
                }
                let Ok(response) = response.await;
                let (response, length) = leaving(response, &memory, &allowance).await?;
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
            let has_begun = !is_safe && is_whole.load(Relaxed);
            let mut response =
                turned_out(if has_begun { CallProgress::Unknown } else { CallProgress::None });
            if !is_multiplexed {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok(leaving(response, &memory, &allowance).await?.0)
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
        let has_earnings = !self.allowance.balance().is_zero();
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
        let allowance = self.allowance.clone();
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
