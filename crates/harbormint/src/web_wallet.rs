//! The web wallet's files. They are built in `web/` and committed, so that cargo needs no Node.
//!
//! Whoever serves a wallet can take its money. So a plain gateway does not, since members do not trust one.

use std::{convert::Infallible, net::SocketAddr, time::Duration};

use anyhow::Result;
use axum::{
    Router,
    http::{
        HeaderMap, StatusCode, Uri,
        header::{
            CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH, REFERRER_POLICY,
            X_CONTENT_TYPE_OPTIONS, X_FRAME_OPTIONS,
        },
    },
    response::Redirect,
    routing::get,
};
use clap::Args;
use harbormint_protocol::hash;
use harbormint_transport::{
    descriptors_max,
    http::{self, Entrance},
};

/// Serve the wallet that members open on their phones. Whoever serves it can take their money.
#[derive(Args)]
pub struct Command {
    /// Where members connect. Browsers need HTTPS, from here or from a proxy, except at localhost.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,

    #[command(flatten)]
    http: http::Options,
}

impl Command {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let entrance = self.http.open(self.listen)?;
            tracing::info!(address = %self.listen, tls = entrance.tls.is_some(), "serving the web wallet");
            match serve(entrance).await {}
        })
    }
}

pub async fn serve(entrance: Entrance) -> Infallible {
    let router = pages().route("/ready", get(async || "ready\n"));
    let connections = CAPACITY.connections.min(descriptors_max() / 4 * 3);
    http::serve(entrance, router, http::Capacity { connections, ..CAPACITY }, |_, _| ()).await
}

pub fn pages() -> Router {
    FILES.into_iter().fold(Router::new().fallback(mend_link), |router, (path, kind, bytes)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CACHE_CONTROL, "no-cache"),
            (REFERRER_POLICY, "no-referrer"),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (X_FRAME_OPTIONS, "DENY"),
        ];
        let tag = format!("\"{}\"", hash("harbormint/1/web-wallet-file", bytes));
        let file = async move |asked: HeaderMap| {
            let (status, body) = match asked.get(IF_NONE_MATCH) {
                Some(held) if *held == tag => (StatusCode::NOT_MODIFIED, &[][..]),
                _ => (StatusCode::OK, bytes),
            };
            (status, headers, [(ETAG, tag)], body)
        };
        router.route(path, get(file))
    })
}

/// Some programs write a link's `#` as `%23`, and the code behind it then reaches the server as a path.
async fn mend_link(uri: Uri) -> Result<Redirect, StatusCode> {
    let code = uri.path().strip_prefix("/%23").filter(|it| it.chars().all(char::is_alphanumeric));
    code.map(|code| Redirect::to(&format!("./#{code}"))).ok_or(StatusCode::NOT_FOUND)
}

const CAPACITY: http::Capacity =
    http::Capacity { connections: 2048, bytes: 256 << 20, time_per_second: Duration::from_secs(1) };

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
