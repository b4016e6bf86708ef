//! A server's certificate, which follows its files.

use std::{
    convert::Infallible,
    fmt::Display,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use commonware_utils::sync::Mutex;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{task::spawn_blocking, time::sleep};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use x509_parser::{parse_x509_certificate, time::ASN1Time};

use crate::{
    http::metered::Metered,
    limits::{TLS_READ_INTERVAL, TLS_UNSENT_BYTES_MAX},
};

/// A server's certificate and key. Clones share them.
#[derive(Clone)]
pub struct Tls {
    /// Of the chain and of the key.
    files: Arc<[PathBuf; 2]>,
    current: Arc<Mutex<Loaded>>,
}

struct Loaded {
    acceptor: TlsAcceptor,
    chain: Vec<CertificateDer<'static>>,
    expiry: ASN1Time,
}

impl Tls {
    /// Reads two PEM files. The first holds the server's certificate, and then the rest of its chain.
    pub fn read(certificates: &Path, key: &Path) -> io::Result<Self> {
        let files = Arc::new([certificates, key].map(PathBuf::from));
        Ok(Self { current: Arc::new(Mutex::new(Loaded::read(&files)?)), files })
    }

    /// When the certificate in use expires.
    pub(crate) fn expiry(&self) -> ASN1Time {
        self.current.lock().expiry
    }

    /// Fails once clients would refuse the certificate for its age.
    pub fn check_expiry(&self) -> Result<(), String> {
        let expiry = self.expiry();
        let is_valid = ASN1Time::now() <= expiry;
        is_valid.then_some(()).ok_or_else(|| format!("the TLS certificate expired on {expiry}"))
    }

    /// Takes up each renewed certificate. Files that cannot be used, as when only one of the two
    /// has been replaced yet, leave the last one in use.
    pub(crate) async fn follow_files(&self) -> Infallible {
        tracing::info!(expires = %self.expiry(), "serving a TLS certificate");
        let mut reported = [None, None];
        loop {
            let unusable = self.renew().await.err().map(|it| format!("{it}. The last one stays"));
            for (trouble, last) in
                [unusable, self.check_expiry().err()].into_iter().zip(&mut reported)
            {
                if let Some(news) = trouble.as_ref().filter(|_| trouble != *last) {
                    tracing::error!("{news}");
                }
                *last = trouble;
            }
            sleep(TLS_READ_INTERVAL).await;
        }
    }

    pub(crate) async fn accept(&self, stream: Metered) -> io::Result<TlsStream<Metered>> {
        let acceptor = self.current.lock().acceptor.clone();
        acceptor.accept_with(stream, |tls| tls.set_buffer_limit(Some(TLS_UNSENT_BYTES_MAX))).await
    }

    async fn renew(&self) -> io::Result<()> {
        let files = self.files.clone();
        let found = spawn_blocking(move || Loaded::read(&files)).await??;
        if found.chain != self.current.lock().chain {
            *self.current.lock() = found;
            tracing::info!(expires = %self.expiry(), "serving a renewed TLS certificate");
        }
        Ok(())
    }
}

impl Loaded {
    fn read([certificates, key]: &[PathBuf; 2]) -> io::Result<Self> {
        let pem = fs::read(certificates).map_err(unusable(certificates))?;
        let chain = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>();
        let chain = chain.map_err(unusable(certificates))?;
        let own = chain.first().ok_or("it has no certificate").map_err(unusable(certificates))?;
        let (_, own) = parse_x509_certificate(own).map_err(unusable(certificates))?;
        let expiry = own.validity().not_after;
        let secret = PrivateKeyDer::from_pem_file(key).map_err(unusable(key))?;
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|it| it.with_no_client_auth().with_single_cert(chain.clone(), secret))
            .map_err(unusable(certificates))?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        // A resumed session would tell the server that two visits are by one member.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), chain, expiry })
    }
}

fn unusable<E: Display>(path: &Path) -> impl FnOnce(E) -> io::Error {
    move |error| io::Error::other(format!("cannot use {} for TLS: {error}", path.display()))
}
