//! One HTTP/2 connection that carries many calls, and is dialled again when it is lost.
//!
//! A general client passes each call through a pool, a channel and a task of its own, which costs
//! more than the call. Whoever multiplexes has many calls to make.

use std::sync::{
    Arc, Mutex, MutexGuard, PoisonError,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use h2::client::{Builder, SendRequest};
use harbormint_client::gateway::{
    Failure, Gateway, Http, Response,
    limits::{CONNECT_TIMEOUT, POOL_TIMEOUT, RESPONSE_BYTES_MAX},
};
use http::{HeaderMap, Method, Request, Uri, uri::Authority};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs, pki_types::CertificateDer};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::{Instant, timeout},
};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};

/// What a gateway may send ahead of a client's reading, on one HTTP/2 connection.
const WINDOW_BYTES: u32 = 4 << 20;

/// Calls that a client begins on such a connection before the gateway has said how many it takes.
const STREAMS_AT_FIRST: usize = 100;

/// The way to one gateway, for up to 1,024 calls under way. Clones share the connection.
#[derive(Clone, Debug)]
pub struct Http2 {
    authority: Authority,
    tls: Option<Arc<ClientConfig>>,
    bytes: Arc<[AtomicU64; 2]>,
    connection: Arc<Mutex<Option<Connection>>>,
    /// Held while one call dials for all. A lock of this kind passes to the next in line, who may wait
    /// seconds for a thread. If every call took it, a busy client would make next to none.
    dialling: Arc<tokio::sync::Mutex<()>>,
}

/// With when it was last used.
type Connection = (SendRequest<Bytes>, Instant);

/// The gateway at `url`, which is `http://host:port` with no path.
pub fn multiplexed(url: &str) -> Result<Gateway<Http2>, Failure> {
    let address = url.strip_prefix("http://").ok_or("the URL must begin with http://")?;
    Ok(Gateway::over(Http2::new(address.trim_end_matches('/'), None)?))
}

impl Http for Http2 {
    async fn call(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response, Failure> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let uri = Uri::builder().scheme(scheme).authority(self.authority.clone());
        let mut head = Request::new(());
        (*head.method_mut(), *head.headers_mut()) = (method, headers);
        *head.uri_mut() = uri.path_and_query(path).build()?;
        let (response, mut sending) = self.ready().await?.send_request(head, body.is_empty())?;
        if !body.is_empty() {
            // A gateway may have answered from the head alone. Any real failure shows below.
            _ = sending.send_data(body, true);
        }
        let (head, mut chunks) = response.await?.into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = chunks.data().await.transpose()? {
            if body.len() + chunk.len() > RESPONSE_BYTES_MAX {
                return Err("its response is too large".into());
            }
            body.extend_from_slice(&chunk);
            chunks.flow_control().release_capacity(chunk.len())?;
        }
        Ok(Response { status: head.status.as_u16(), body: body.into() })
    }
}

impl Http2 {
    /// Calls `host:port`. With a `certificate`, it uses TLS and trusts no other.
    pub fn new(address: &str, certificate: Option<&CertificateDer<'_>>) -> Result<Self, Failure> {
        let (tls, (bytes, connection, dialling)) =
            (certificate.map(trusting).transpose()?, Default::default());
        Ok(Self { authority: address.parse()?, tls, bytes, connection, dialling })
    }

    /// What it has written to its sockets, and what it has read from them.
    pub fn bytes(&self) -> [u64; 2] {
        self.bytes.each_ref().map(|count| count.load(Relaxed))
    }

    async fn ready(&self) -> Result<SendRequest<Bytes>, Failure> {
        if let Some(sender) = self.open().await {
            return Ok(sender);
        }
        let _turn = self.dialling.lock().await;
        if let Some(sender) = self.open().await {
            return Ok(sender);
        }
        let sender = Box::pin(timeout(CONNECT_TIMEOUT, self.dial())).await??;
        *self.connection() = Some((sender.clone(), Instant::now()));
        Ok(sender)
    }

    /// The connection, unless it is lost or has been idle for too long.
    async fn open(&self) -> Option<SendRequest<Bytes>> {
        let sender = {
            let (mut connection, now) = (self.connection(), Instant::now());
            let (sender, used_at) =
                connection.as_mut().filter(|(_, used_at)| now < *used_at + POOL_TIMEOUT)?;
            *used_at = now;
            sender.clone()
        };
        sender.ready().await.ok()
    }

    fn connection(&self) -> MutexGuard<'_, Option<Connection>> {
        self.connection.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn dial(&self) -> Result<SendRequest<Bytes>, Failure> {
        let port = self.authority.port_u16().unwrap_or(80);
        let stream = TcpStream::connect(format!("{}:{port}", self.authority.host())).await?;
        stream.set_nodelay(true)?;
        let count = |direction: usize| {
            let bytes = self.bytes.clone();
            move |chunk: &[u8]| _ = bytes[direction].fetch_add(chunk.len() as u64, Relaxed)
        };
        let stream = InspectReader::new(InspectWriter::new(stream, count(0)), count(1));
        let Some(tls) = self.tls.clone() else { return handshake(stream).await };
        let name = self.authority.host().to_owned().try_into()?;
        handshake(TlsConnector::from(tls).connect(name, stream).await?).await
    }
}

async fn handshake(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Result<SendRequest<Bytes>, Failure> {
    let (sender, connection) = Builder::new()
        .enable_push(false)
        .initial_max_send_streams(STREAMS_AT_FIRST)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .handshake(stream)
        .await?;
    // It ends with the last sender and the last call. Those see how it failed.
    tokio::spawn(connection);
    Ok(sender)
}

fn trusting(certificate: &CertificateDer<'_>) -> Result<Arc<ClientConfig>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    let mut config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config))
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Waker},
    };

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_call_that_waits_for_a_thread_holds_up_no_other() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let http = Http2::new(&listener.local_addr().unwrap().to_string(), None).unwrap();
        let context = &mut Context::from_waker(Waker::noop());
        let (mut first, mut starved) = (pin!(http.ready()), pin!(http.ready()));
        assert!(first.as_mut().poll(context).is_pending());
        assert!(starved.as_mut().poll(context).is_pending());
        first.await.unwrap();
        assert!(pin!(http.ready()).poll(context).is_ready());
    }
}
