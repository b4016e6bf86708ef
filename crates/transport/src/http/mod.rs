//! An HTTP/1.1 and HTTP/2 server that strangers cannot fill or hold up. It needs a Tokio runtime.

pub(crate) mod body;
mod calls;
mod connection;
mod door;
mod gathered;
mod memory;
pub(crate) mod metered;
mod metrics;
mod newcomers;
mod options;
mod pages;
mod proxies;
pub mod proxy;
pub mod tls;
mod toll;
mod visit;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use axum::http::HeaderMap;
use futures::future::OptionFuture;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};
use tracing::warn;

use crate::{
    Holder, Quota,
    admission::fair::{Allowance, Budget, Size},
    http::tls::Tls,
    limits::{
        CLOSING_MAX, HTTP_RUNNING_PARTS, LINE_MIN, LINE_PARTS, METRICS_CONNECTIONS_MAX,
        PLACES_PER_THREAD,
    },
};
pub use calls::{CallProgress, Site};
use connection::{Connection, Server};
use door::Door;
pub use gathered::Gathered;
use memory::Quotas;
use newcomers::{Newcomer, last_words, receive, turn_away};
pub use options::{Entrance, Options, listen};
pub use proxies::{Network, Proxies};
use visit::Visit;

/// What all of a server's clients may hold between them. See [`Quota`].
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Open connections. An eighth of them is kept for those that wait to be let in.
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
    let door = door_for(&site, capacity);
    let page = metrics::page(site.metrics.clone(), tls.clone(), door.clone());
    let private = entrance.metrics.take().map(|listener| {
        let capacity = Capacity { connections: METRICS_CONNECTIONS_MAX, ..capacity };
        accept(listener.into(), page.clone().into(), capacity, |_, _| ())
    });
    if private.is_none() {
        site.router = site.router.merge(page);
    }
    tokio::select! {
        never = accept_at(door, entrance, site, capacity, greet) => never,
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
    entrance: Entrance,
    site: Site,
    capacity: Capacity,
    greet: impl Fn(SocketAddr, &Allowance) -> T + Send + Sync + 'static,
) -> Infallible {
    accept_at(door_for(&site, capacity), entrance, site, capacity, greet).await
}

fn door_for(site: &Site, capacity: Capacity) -> Door {
    let places = PLACES_PER_THREAD * Handle::current().metrics().num_workers();
    Door::new(places, capacity.connections / LINE_PARTS, site.patience)
}

async fn accept_at<T: Clone + Send + Sync + 'static>(
    door: Door,
    Entrance { listener, tls, is_plain_too, proxies, .. }: Entrance,
    site: Site,
    capacity: Capacity,
    greet: impl Fn(SocketAddr, &Allowance) -> T + Send + Sync + 'static,
) -> Infallible {
    let (start, time) = (Instant::now(), capacity.time_per_second);
    // A gateway's visits keep what they have paid until their requests are accepted.
    let burst = if door.takes_calls() { 2 * time } else { time };
    let budget = Budget::with_running_parts(
        Size { per_second: time, burst },
        HTTP_RUNNING_PARTS,
        move || start.elapsed(),
    );
    let seats = Quota::new(capacity.connections - capacity.connections / LINE_PARTS);
    let (quotas, greet) = (Quotas::new(capacity.bytes), Arc::new(greet));
    let last_words = last_words((site.turned_out)(CallProgress::None)).await;
    let last_words = (tls.is_none() || is_plain_too).then(|| Arc::<[u8]>::from(last_words));
    let server = Arc::new(Server { site, tls, is_plain_too, pages: Arc::default() });
    let attend = |Newcomer { stream, peer, socket }, place| {
        let (holder, allowance) = (Holder::new(peer.ip()), budget.allowance(peer.ip()));
        let (server, seat, door) = (server.clone(), seats.take(&holder, 1), door.clone());
        let (source, memory) = (holder.source(), quotas.enter(holder));
        let (greet, proxies, last_words) = (greet.clone(), proxies.clone(), last_words.clone());
        tokio::spawn(async move {
            let (own, has_tls) = (greet(peer, &allowance), server.tls.is_some());
            let visit = tokio::select! {
                biased;
                visit = Visit::begin((door, place), source, allowance.clone(), has_tls) => visit,
                () = memory.holder.evicted() => None,
            };
            let Some(visit) = visit else { return turn_away(stream, last_words.as_deref()) };
            let greeting = move |headers: &HeaderMap| match proxies.caller(peer.ip(), headers) {
                caller if caller == peer.ip() => (source, own.clone()),
                caller => (caller.into(), greet((caller, 0).into(), &allowance)),
            };
            Connection::new(server, visit, seat, memory).attend(stream, greeting).await;
            drop(socket);
        });
    };
    let sockets = capacity.connections + LINE_MIN + CLOSING_MAX;
    let accepting = receive(listener, sockets, &door, &proxies, last_words.as_deref(), attend);
    tokio::select! {
        never = budget.run(sleep) => never,
        never = accepting => never,
    }
}
