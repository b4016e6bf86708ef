//! Opening a connection to a gateway: through the member's proxy if there is one, and then TLS.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::{Arc, OnceLock},
};

use harbormint_transport::{http::proxy::Proxy, race::first_to_answer};
use http::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::{
    client::{
        legacy::connect::{
            HttpConnector,
            proxy::{SocksV4, SocksV5, Tunnel},
        },
        proxy::matcher::Intercept,
    },
    rt::TokioIo,
};
use rustls::{
    CipherSuite, ClientConfig, ConfigBuilder, RootCertStore, WantsVerifier,
    client::{Resumption, WantsClientCert},
    crypto::aws_lc_rs,
    pki_types::CertificateDer,
};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::lookup_host,
    time::sleep,
};
use tokio_rustls::TlsConnector;
use tower_service::Service;

use super::{Failure, limits::CONNECT_TIMEOUT};

/// How connections are made. By default they are direct, and trust the system's authorities or
/// those in the file `SSL_CERT_FILE`.
#[derive(Clone, Debug, Default)]
pub struct Dialer {
    proxy: Proxy,
    tls: Option<Arc<ClientConfig>>,
    source: Option<IpAddr>,
}

/// The gateway has closed a new connection before its handshake, which is how it says "try later" for free.
#[derive(Debug, thiserror::Error)]
#[error("it closes new connections")]
pub struct TurnedAway;

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl Dialer {
    /// Goes through a member's proxy.
    pub fn via(proxy: &Proxy) -> Self {
        Self { proxy: proxy.clone(), ..Self::default() }
    }

    /// Trusts this certificate and no other.
    pub fn trusting(certificate: &CertificateDer<'_>) -> Result<Self, rustls::Error> {
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        Ok(Self { tls: Some(finish(begin()?.with_root_certificates(roots))), ..Self::default() })
    }

    /// Calls from this address of the machine.
    pub fn from(self, source: IpAddr) -> Self {
        Self { source: Some(source), ..self }
    }

    /// The HTTP proxy that passes each call to `target` on, if it gets no tunnel.
    pub(super) fn forwarder(&self, target: &Uri) -> Option<Intercept> {
        let is_http =
            |via: &Intercept| via.uri().scheme_str().is_some_and(|it| it.starts_with("http"));
        self.proxy.intercept(target).filter(|via| is_http(via) && !has_tls(target))
    }

    /// A stream of bytes to `target`, or to its [forwarder](Self::forwarder).
    pub(super) async fn reach(&self, target: &Uri) -> Result<Box<dyn Stream>, Failure> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_local_address(self.source);
        // A proxy's addresses each get a part of this.
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let port = target.port_u16().unwrap_or(if has_tls(target) { 443 } else { 80 });
        let place = format!("{}:{port}", target.host().unwrap_or_default());
        let Some(via) = self.proxy.intercept(target) else {
            return open_any(tcp, lookup_host(place).await?).await;
        };

        // The proxy resolves the name, and must be told the port.
        let place: Uri = format!("http://{place}").parse()?;
        let proxy = via.uri().clone();
        match (proxy.scheme_str(), via.raw_auth()) {
            (Some("socks4a"), _) => open(SocksV4::new(proxy, tcp), &place).await,
            (Some("socks5h"), None) => open(SocksV5::new(proxy, tcp), &place).await,
            (Some("socks5h"), Some((user, password))) => {
                open(SocksV5::new(proxy, tcp).with_auth(user.into(), password.into()), &place).await
            }
            _ => {
                let mut tls = match has_tls(&proxy) {
                    true => ClientConfig::clone(&*self.tls()?),
                    false => begin()?
                        .with_root_certificates(RootCertStore::empty())
                        .with_no_client_auth(),
                };
                tls.alpn_protocols.clear();
                let to_proxy = HttpsConnector::from((tcp, tls));
                if !has_tls(target) {
                    return open(to_proxy, &proxy).await;
                }
                let tunnel = Tunnel::new(proxy, to_proxy);
                let tunnel = via.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
                open(tunnel, &place).await
            }
        }
    }

    /// Adds TLS if `target` has it. Also returns whether the server has chosen HTTP/2.
    pub(super) async fn secure(
        &self,
        target: &Uri,
        stream: impl Stream + 'static,
    ) -> Result<(Box<dyn Stream>, bool), Failure> {
        if !has_tls(target) {
            return Ok((Box::new(stream), false));
        }
        let name = target.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let handshake = TlsConnector::from(self.tls()?).connect(name.try_into()?, stream);
        let stream = handshake.await.map_err(|error| match is_hang_up(&error) {
            true => Failure::from(TurnedAway),
            false => error.into(),
        })?;
        let is_multiplexed = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        Ok((Box::new(stream), is_multiplexed))
    }

    /// The system's authorities are read once, and only if they are needed.
    fn tls(&self) -> Result<Arc<ClientConfig>, rustls::Error> {
        static SYSTEM: OnceLock<Result<Arc<ClientConfig>, rustls::Error>> = OnceLock::new();
        let read = || Ok(finish(begin()?.with_platform_verifier()?));
        self.tls.clone().map_or_else(|| SYSTEM.get_or_init(read).clone(), Ok)
    }
}

fn begin() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>, rustls::Error> {
    let mut provider = aws_lc_rs::default_provider();
    // Browsers put it first too. Processors have instructions for its hash, and few for the other's.
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()
}

fn finish(config: ConfigBuilder<ClientConfig, WantsClientCert>) -> Arc<ClientConfig> {
    let mut config = config.with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    // A resumed session would tell the server that two visits are by one member.
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

async fn open_any(
    tcp: HttpConnector,
    sockets: impl Iterator<Item = SocketAddr>,
) -> Result<Box<dyn Stream>, Failure> {
    let dial = |socket| {
        let tcp = tcp.clone();
        async move { open(tcp, &format!("http://{socket}").parse()?).await }
    };
    first_to_answer(sockets, dial, sleep).await.ok_or("its name has no address")?
}

async fn open<C>(mut connector: C, uri: &Uri) -> Result<Box<dyn Stream>, Failure>
where
    C: Service<Uri, Error: Into<Failure>>,
    C::Response: hyper::rt::Read + hyper::rt::Write + Send + Unpin + 'static,
{
    let stream = connector.call(uri.clone()).await.map_err(|error| {
        let failure: Failure = error.into();
        // A reset can come so soon that it fails the connecting itself.
        let cause = failure.source().and_then(|it| it.downcast_ref());
        if cause.is_some_and(is_hang_up) { TurnedAway.into() } else { failure }
    })?;
    Ok(Box::new(TokioIo::new(stream)))
}

fn has_tls(uri: &Uri) -> bool {
    uri.scheme_str() == Some("https")
}

fn is_hang_up(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionAborted | ConnectionReset | UnexpectedEof)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    use super::*;

    #[tokio::test]
    async fn a_name_is_reached_although_its_first_address_is_silent() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (full, live) =
            (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let sockets = [&full, &live].map(|it| it.local_addr().unwrap());
        let _last = TcpStream::connect(sockets[0]).await.unwrap();
        let opening = open_any(HttpConnector::new(), sockets.into_iter());
        let opening = tokio::time::timeout(std::time::Duration::from_secs(30), opening);
        let _stream = opening.await.expect("the second address is tried in time").unwrap();
        live.accept().await.unwrap();
    }
}
