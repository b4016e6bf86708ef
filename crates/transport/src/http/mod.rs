//! An HTTP/1.1 and HTTP/2 server that strangers cannot fill or hold up. It needs a Tokio runtime.

pub(crate) mod body;
mod calls;
mod connection;
mod memory;
pub(crate) mod metered;
mod metrics;
mod options;
mod pages;
mod proxies;
pub mod proxy;
pub mod tls;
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
    http::tls::Tls,
    limits::{ACCEPT_RETRY_DELAY, CLOSING_MAX, HTTP_RUNNING_PARTS, METRICS_CONNECTIONS_MAX},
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
    announce_start();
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

/// Tells systemd, if it runs this process, that the start has succeeded. A guardian may rightly
/// wait for hours after that, so it says nothing of `/ready`.
pub fn announce_start() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        warn!(%error, "cannot tell systemd that this server has started");
    }
}

/// [`serve`] for a server beside the main one: it has no metrics, and tells systemd nothing.
pub async fn accept<T: Clone + Send + Sync + 'static>(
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
    };
    tokio::select! {
        never = budget.run(sleep) => never,
        never = accepting => never,
    }
}
