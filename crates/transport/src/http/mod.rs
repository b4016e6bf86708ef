//! An HTTP/1.1 and HTTP/2 server that strangers cannot fill or hold up. It needs a Tokio runtime.

mod calls;
mod connection;
mod memory;
pub(crate) mod metered;
mod metrics;
mod options;
mod pages;
mod proxies;
mod toll;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use axum::http::HeaderMap;
use futures::future::OptionFuture;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};
use tracing::warn;

use crate::{
    Holder, Quota,
    admission::fair::{Allowance, Budget, Size},
    limits::{ACCEPT_RETRY_DELAY, CLOSING_MAX, HTTP_RUNNING_PARTS, METRICS_CONNECTIONS_MAX},
    tls::Tls,
};
pub use calls::{CallProgress, Site};
use connection::{Connection, Server};
use memory::Quotas;
pub use options::{Entrance, Options, listen};
pub use proxies::{Network, Proxies};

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

/// Serves `site`. Each call has as an extension what `greet` made of its caller's address and its
/// connection's allowance. Behind a named proxy, the caller is whom that calls for.
pub async fn serve<T: Clone + Send + Sync + 'static>(
    entrance: impl Into<Entrance>,
    site: impl Into<Site>,
    capacity: Capacity,
    greet: impl Fn(SocketAddr, &Allowance) -> T + Send + Sync + 'static,
) -> Infallible {
    let (mut entrance, mut site) = (entrance.into(), site.into());
    let tls = entrance.tls.clone();
    let page = metrics::page(site.metrics.clone(), tls.clone());
    let private = entrance.metrics.take().map(|listener| {
        let capacity = Capacity { connections: METRICS_CONNECTIONS_MAX, ..capacity };
        accept(listener.into(), page.clone().into(), capacity, |_, _| ())
    });
    if private.is_none() {
        site.router = site.router.merge(page);
    }
    tokio::select! {
        never = accept(entrance, site, capacity, greet) => never,
        Some(never) = OptionFuture::from(private) => never,
        Some(never) = OptionFuture::from(tls.as_ref().map(Tls::follow_files)) => never,
    }
}

async fn accept<T: Clone + Send + Sync + 'static>(
    Entrance { listener, tls, is_plain_too, proxies, .. }: Entrance,
    site: Site,
    capacity: Capacity,
    greet: impl Fn(SocketAddr, &Allowance) -> T + Send + Sync + 'static,
) -> Infallible {
    let (start, time) = (Instant::now(), capacity.time_per_second);
    let budget = Budget::with_running_parts(
        Size { per_second: time, burst: time },
        HTTP_RUNNING_PARTS,
        move || start.elapsed(),
    );
    let (seats, quotas) = (Quota::new(capacity.connections), Quotas::new(capacity.bytes));
    let sockets = Arc::new(Semaphore::new(capacity.connections + CLOSING_MAX));
    let server = Arc::new(Server { site, tls, is_plain_too, pages: Arc::default() });
    let greet = Arc::new(greet);
    let accepting = async {
        loop {
            let socket = sockets.clone().acquire_owned().await.expect("it is never closed");
            let (stream, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (holder, allowance) = (Holder::new(peer.ip()), budget.allowance(peer.ip()));
            let (seat, memory) = (seats.take(&holder, 1), quotas.enter(holder));
            let connection = Connection::new(server.clone(), allowance.clone(), seat, memory);
            let (own, greet, proxies) = (greet(peer, &allowance), greet.clone(), proxies.clone());
            let greeting = move |headers: &HeaderMap| match proxies.caller(peer.ip(), headers) {
                caller if caller == peer.ip() => own.clone(),
                caller => greet((caller, 0).into(), &allowance),
            };
            tokio::spawn(async move {
                connection.attend(stream, greeting).await;
                drop(socket);
            });
        }
<<<<<<< HEAD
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
||||||| c2d3a44c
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

        let (pieces, taken_in) = mpsc::unbounded();
        let take_in = async move {
            let mut body = Body::new(body).into_data_stream();
            while let Some(piece) = body.next().await {
                let piece = piece.map(|piece| Bytes::copy_from_slice(&piece));
                permit.grow(PIECE_BYTES + piece.as_ref().map_or(0, Bytes::len));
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
=======
    };
    tokio::select! {
        never = budget.run(sleep) => never,
        never = accepting => never,
>>>>>>> refused
    }
}
