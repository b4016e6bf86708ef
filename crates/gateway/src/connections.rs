//! Members' connections: many at once, HTTP/1.1 or HTTP/2, and none kept for nothing.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use axum::Router;
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::sleep,
};
use tracing::{debug, warn};

use crate::limits::{
    ACCEPT_RETRY_DELAY, CONNECTIONS_MAX, HEAD_BYTES_MAX, IDLE_TIMEOUT, SPARE_DESCRIPTORS,
    STREAMS_MAX, WINDOW_BYTES,
};

/// Serves `router` for ever.
pub async fn accept(listener: TcpListener, router: Router) -> io::Result<()> {
    let places = Arc::new(Semaphore::new(connections_max()));
    loop {
        let place = places.clone().acquire_owned().await.map_err(io::Error::other)?;
        match listener.accept().await {
            Ok((stream, _)) => {
                let connection = converse(stream, router.clone());
                tokio::spawn(async move {
                    connection.await;
                    drop(place);
                });
            }
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Counts one connection's calls.
#[derive(Default)]
struct Calls {
    begun: AtomicU64,
    ended: AtomicU64,
}

/// Ends a call when dropped, which is also how a member cancels one.
struct UnderWay(Arc<Calls>);

impl Calls {
    fn begin(self: &Arc<Self>) -> UnderWay {
        self.begun.fetch_add(1, Relaxed);
        UnderWay(self.clone())
    }

    /// Returns once no call has been under way for [`IDLE_TIMEOUT`].
    ///
    /// This one rule ends a connection that sends nothing, drips its headers or does not read.
    async fn idle(&self) {
        loop {
            let ended = self.ended.load(Relaxed);
            sleep(IDLE_TIMEOUT).await;
            if self.begun.load(Relaxed) == ended {
                return;
            }
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, Relaxed);
    }
}

async fn converse(stream: TcpStream, router: Router) {
    // Failing to set this option only makes a connection slower.
    let _ = stream.set_nodelay(true);
    let (calls, router) = (Arc::new(Calls::default()), TowerToHyperService::new(router));
    let service = service_fn(|request| {
        let (under_way, response) = (calls.begin(), router.call(request));
        async move {
            let _under_way = under_way;
            response.await
        }
    });
    let mut http = Builder::new(TokioExecutor::new());
    http.http1().max_buf_size(HEAD_BYTES_MAX);
    http.http2()
        .max_header_list_size(HEAD_BYTES_MAX as u32)
        .max_concurrent_streams(STREAMS_MAX)
        .initial_connection_window_size(WINDOW_BYTES);
    tokio::select! {
        served = http.serve_connection(TokioIo::new(stream), service) => {
            served.unwrap_or_else(|error| debug!(%error, "a member's connection failed"));
        }
        () = calls.idle() => {}
    }
}

/// Raises the limit on open files as far as is allowed, and fits the connections under it.
fn connections_max() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // What we got is read back below.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let files = getrlimit(Resource::Nofile).current.and_then(|files| usize::try_from(files).ok());
    let allowed = files.unwrap_or(usize::MAX).saturating_sub(SPARE_DESCRIPTORS).max(1);
    if allowed < CONNECTIONS_MAX {
        warn!(allowed, "the limit on open files leaves room for fewer connections than usual");
    }
    allowed.min(CONNECTIONS_MAX)
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_idle_only_while_no_call_is_under_way() {
        let calls = Arc::new(Calls::default());
        let call = calls.begin();
        assert!(timeout(10 * IDLE_TIMEOUT, calls.idle()).await.is_err());
        drop(call);
        assert!(timeout(2 * IDLE_TIMEOUT, calls.idle()).await.is_ok());
    }
}
