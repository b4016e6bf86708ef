//! The web wallet's files. They are built in `web/` and committed, so that cargo needs no Node.
//!
//! Whoever serves a wallet can take its money. So no gateway does, since members do not trust one.

use std::{io, net::SocketAddr, time::Duration};

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_TYPE, X_FRAME_OPTIONS},
    routing::get,
};
use harbormint_transport::http;

/// Serves the wallet for as long as the current Tokio runtime lasts.
pub fn spawn(address: SocketAddr) -> io::Result<()> {
    let router = FILES.into_iter().fold(Router::new(), |router, (path, kind, bytes)| {
        let headers =
            [(CONTENT_TYPE, kind), (CACHE_CONTROL, "no-cache"), (X_FRAME_OPTIONS, "DENY")];
        router.route(path, get(async move || (headers, bytes)))
    });
    tokio::spawn(http::serve(http::listen(address)?, router, CAPACITY, |_, _| ()));
    Ok(())
}

const CAPACITY: http::Capacity =
    http::Capacity { connections: 256, bytes: 16 << 20, time_per_second: Duration::from_secs(1) };

macro_rules! built {
    ($name:literal) => {
        include_bytes!(concat!("../../../web/dist/", $name))
    };
}

const FILES: [(&str, &str, &[u8]); 7] = [
    ("/", "text/html", built!("index.html")),
    ("/wallet.js", "text/javascript", built!("wallet.js")),
    ("/wallet.css", "text/css", built!("wallet.css")),
    ("/crew.js", "text/javascript", built!("crew.js")),
    ("/worker.js", "text/javascript", built!("worker.js")),
    ("/icon.svg", "image/svg+xml", built!("icon.svg")),
    ("/manifest.webmanifest", "application/manifest+json", built!("manifest.webmanifest")),
];
