//! TLS for HTTP, on both ends. It hides what is said. What is believed rests on signatures alone.

mod server;

use reqwest::{Client, ClientBuilder, redirect};

pub use server::Tls;

/// Begins an HTTP client for `urls`.
///
/// If any has TLS, it trusts the system's authorities, or those in the file `SSL_CERT_FILE`.
/// Otherwise it reads none, which saves time and works on a system that has none.
///
/// It speaks HTTP/1.1, so a call that times out takes its connection with it. With HTTP/2 all later
/// calls would go on using one that has fallen silent.
///
/// It follows no redirect, or a server could have it call any address, with the first call's headers.
pub fn client_for<'a>(urls: impl IntoIterator<Item = &'a str>) -> ClientBuilder {
    let client = Client::builder().no_proxy().http1_only().redirect(redirect::Policy::none());
    let has_tls = |url: &str| url.get(..6).is_some_and(|s| s.eq_ignore_ascii_case("https:"));
    if urls.into_iter().any(has_tls) { client } else { client.tls_certs_only([]) }
}

#[cfg(test)]
mod tests {
    use axum::{Router, response::Redirect, routing::any};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_redirect_is_not_followed() {
        let router = Router::new()
            .route("/", any(async || Redirect::temporary("/elsewhere")))
            .route("/elsewhere", any(async || "followed"));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let response = client_for([&*url]).build().unwrap().post(&url).send().await.unwrap();
        assert_eq!(response.status(), 307);
    }
}
