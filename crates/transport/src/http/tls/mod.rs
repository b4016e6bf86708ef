//! TLS for HTTP, on both ends. It hides what is said. What is believed rests on signatures alone.

mod server;

use reqwest::{Client, ClientBuilder, redirect};

pub use server::Tls;

/// Some firewalls refuse a call that has none. A version would help to tell members apart.
pub const USER_AGENT: &str = "harbormint";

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
    let client = Client::builder()
        .user_agent(USER_AGENT)
        .no_proxy()
        .http1_only()
        .redirect(redirect::Policy::none());
    let has_tls = |url: &str| url.get(..6).is_some_and(|s| s.eq_ignore_ascii_case("https:"));
    if urls.into_iter().any(has_tls) { client } else { client.tls_certs_only([]) }
}

#[cfg(test)]
mod tests {
    use axum::{Router, http::HeaderMap, response::Redirect, routing::any};
    use tokio::net::TcpListener;

    use super::*;

    async fn call(router: Router) -> reqwest::Response {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        client_for([&*url]).build().unwrap().post(&url).send().await.unwrap()
    }

    #[tokio::test]
    async fn a_redirect_is_not_followed() {
        let router = Router::new()
            .route("/", any(async || Redirect::temporary("/elsewhere")))
            .route("/elsewhere", any(async || "followed"));
        assert_eq!(call(router).await.status(), 307);
    }

    #[tokio::test]
    async fn a_call_names_the_program_and_not_its_version() {
        let echo = async |headers: HeaderMap| headers["user-agent"].as_bytes().to_vec();
        let response = call(Router::new().route("/", any(echo))).await;
        assert_eq!(response.text().await.unwrap(), "harbormint");
    }
}
