//! TLS for HTTP, on both ends. It hides what is said. What is believed rests on signatures alone.

use std::{io, path::Path, sync::Arc};

use reqwest::{Client, ClientBuilder, redirect};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::{http::metered::Metered, limits::TLS_UNSENT_BYTES_MAX};

/// A server's certificate and key.
#[derive(Clone)]
pub struct Tls(TlsAcceptor);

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

impl Tls {
    /// Reads two PEM files. The first holds the server's certificate, and then the rest of its chain.
    pub fn read(certificates: &Path, key: &Path) -> io::Result<Self> {
        let unusable = |path: &Path, error: &dyn std::error::Error| {
            io::Error::other(format!("cannot use {} for TLS: {error}", path.display()))
        };
        let chain = CertificateDer::pem_file_iter(certificates).and_then(Iterator::collect);
        let chain = chain.map_err(|error| unusable(certificates, &error))?;
        let key = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, &error))?;
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| unusable(certificates, &error))?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        // A resumed session would tell the server that two visits are by one member.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config).into()))
    }

    pub(crate) async fn accept(&self, stream: Metered) -> io::Result<TlsStream<Metered>> {
        self.0.accept_with(stream, |tls| tls.set_buffer_limit(Some(TLS_UNSENT_BYTES_MAX))).await
    }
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
