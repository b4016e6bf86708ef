//! What an operator can say about any of our HTTP servers.

use std::{io, net::SocketAddr, path::PathBuf};

use tokio::net::{TcpListener, TcpSocket};

use super::proxies::{Network, Proxies};
use crate::{http::tls::Tls, limits::LISTEN_BACKLOG};

/// The options that all servers share.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Serve HTTPS, with this certificate chain in PEM. A renewed one is taken up by itself.
    // Gain: the network cannot read members' calls, and a web wallet served over HTTPS can call at
    // all. That gain has no figure. Off, since it needs a certificate, and a connection takes more
    // memory: a gateway holds about 3,000 in HTTP/2 over TLS, and 16,384 in plain HTTP/1.1. Turn it
    // on for any public server that has no proxy with TLS. See journal/bugs/bug-46-http2-burst.md.
    #[arg(long, value_name = "FILE")]
    pub tls_certificate: Option<PathBuf>,

    /// The certificate's private key, in PEM.
    #[arg(long, value_name = "FILE")]
    pub tls_key: Option<PathBuf>,

    /// Reverse proxies whose `X-Forwarded-For` is believed, as addresses or networks.
    #[arg(long, value_name = "IP[/BITS],...", value_delimiter = ',')]
    pub trusted_proxies: Vec<Network>,

    /// Serve /metrics only here, in plain HTTP [default: with the other pages, to anyone].
    #[arg(long, value_name = "IP:PORT")]
    pub listen_metrics: Option<SocketAddr>,
}

/// Where clients come in. A plain socket converts into one.
pub struct Entrance {
    /// See [`listen`].
    pub listener: TcpListener,
    /// If there is one, nothing is served without it,
    pub tls: Option<Tls>,
    /// unless the server is also known by an `http://` URL.
    pub is_plain_too: bool,
    /// Who may call on behalf of others.
    pub proxies: Proxies,
    /// The only socket that serves `/metrics`, if they are not public.
    pub metrics: Option<TcpListener>,
}

impl Options {
    /// Reads the certificate, and listens at `address`. It needs a Tokio runtime.
    pub fn open(&self, address: SocketAddr) -> io::Result<Entrance> {
        let tls = match (&self.tls_certificate, &self.tls_key) {
            (Some(certificate), Some(key)) => Some(Tls::read(certificate, key)?),
            (None, None) => None,
            _ => return Err(io::Error::other("TLS needs both --tls-certificate and --tls-key")),
        };
        Ok(Entrance {
            tls,
            proxies: Proxies::new(&self.trusted_proxies),
            metrics: self.listen_metrics.map(listen).transpose()?,
            ..listen(address)?.into()
        })
    }
}

impl From<TcpListener> for Entrance {
    fn from(listener: TcpListener) -> Self {
        let proxies = Proxies::default();
        Self { listener, tls: None, is_plain_too: false, proxies, metrics: None }
    }
}

/// Listens at `address`, with room for a crowd that comes all at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    listen().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}
