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
use x509_parser::{parse_x509_certificate, prelude::Validity, time::ASN1Time};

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
    validity: Validity,
    /// Whether an authority has issued it, and no certificate of that authority comes with it.
    lacks_issuer: bool,
}

impl Tls {
    /// Reads two PEM files. The first holds the server's certificate, and then the rest of its chain.
    pub fn read(certificates: &Path, key: &Path) -> io::Result<Self> {
        let files = Arc::new([certificates, key].map(PathBuf::from));
        Ok(Self { current: Arc::new(Mutex::new(Loaded::read(&files)?)), files })
    }

    /// When the certificate in use expires.
    pub(crate) fn expiry(&self) -> ASN1Time {
        self.current.lock().validity.not_after
    }

    /// Fails once clients would refuse the certificate for its age.
    pub fn check_expiry(&self) -> Result<(), String> {
        let expiry = self.expiry();
        let is_valid = ASN1Time::now() <= expiry;
        is_valid.then_some(()).ok_or_else(|| format!("the TLS certificate expired on {expiry}"))
    }

    /// Takes up each renewed certificate. Files that cannot be used, as when only one of the two
    /// has been replaced yet, leave the last one in use. So does one outside its dates, while the last is valid.
    pub(crate) async fn follow_files(&self) -> Infallible {
        self.current.lock().announce("serving a TLS certificate");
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
        let mut current = self.current.lock();
        if found.chain == current.chain {
            return Ok(());
        }
        if current.validity.is_valid() && !found.validity.is_valid() {
            let Validity { not_before, not_after } = found.validity;
            let why = format!("it is valid only from {not_before} to {not_after}");
            return Err(unusable(&self.files[0])(why));
        }
        *current = found;
        current.announce("serving a renewed TLS certificate");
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
        let validity = own.validity().clone();
        let lacks_issuer = chain.len() == 1 && own.issuer() != own.subject();
        let secret = PrivateKeyDer::from_pem_file(key).map_err(unusable(key))?;
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|it| it.with_no_client_auth().with_single_cert(chain.clone(), secret))
            .map_err(unusable(certificates))?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        // A resumed session would tell the server that two visits are by one member.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), chain, validity, lacks_issuer })
    }

    fn announce(&self, news: &str) {
        tracing::info!(expires = %self.validity.not_after, "{news}");
        if self.lacks_issuer {
            tracing::warn!(
                "the TLS certificate comes without its issuer's, so only clients that trust that \
                 issuer directly will accept it: use the full chain, such as fullchain.pem"
            );
        }
    }
}

fn unusable<E: Display>(path: &Path) -> impl FnOnce(E) -> io::Error {
    move |error| io::Error::other(format!("cannot use {} for TLS: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, Issuer, KeyPair, date_time_ymd};
    use tempfile::TempDir;

    use super::*;

    /// Writes a certificate for these years, and gives the paths of its two files.
    fn issue(folder: &TempDir, [from, to]: [i32; 2]) -> [PathBuf; 2] {
        let (mut terms, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        (terms.not_before, terms.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(to, 1, 1));
        write(folder, &terms.self_signed(&key).unwrap().pem(), &key)
    }

    fn write(folder: &TempDir, chain: &str, key: &KeyPair) -> [PathBuf; 2] {
        let files = ["chain", "key"].map(|name| folder.path().join(name));
        fs::write(&files[0], chain).unwrap();
        fs::write(&files[1], key.serialize_pem()).unwrap();
        files
    }

    #[tokio::test]
    async fn a_valid_certificate_gives_way_only_to_another_valid_one() {
        let folder = TempDir::new().unwrap();
        let [chain, key] = issue(&folder, [2000, 2001]);
        let tls = Tls::read(&chain, &key).unwrap();
        for (years, is_taken, expiry) in [
            ([2000, 2002], true, 2002),
            ([2000, 3000], true, 3000),
            ([2000, 2003], false, 3000),
            ([2999, 4000], false, 3000),
            ([2000, 2500], true, 2500),
        ] {
            issue(&folder, years);
            assert_eq!(tls.renew().await.is_ok(), is_taken, "{years:?}");
            assert_eq!(tls.expiry().to_datetime().year(), expiry);
        }
    }

    #[test]
    fn a_certificate_lacks_its_issuer_only_if_it_is_alone_and_not_its_own() {
        let (folder, mut authority) = (TempDir::new().unwrap(), CertificateParams::default());
        authority.distinguished_name.push(DnType::CommonName, "authority");
        let [key, authority_key] = [(); 2].map(|()| KeyPair::generate().unwrap());
        let root = authority.self_signed(&authority_key).unwrap().pem();
        let issuer = Issuer::new(authority, authority_key);
        let leaf = CertificateParams::default().signed_by(&key, &issuer).unwrap().pem();
        let lacks_issuer = |files| Loaded::read(&files).unwrap().lacks_issuer;
        assert!(lacks_issuer(write(&folder, &leaf, &key)));
        assert!(!lacks_issuer(write(&folder, &(leaf + &root), &key)));
        assert!(!lacks_issuer(issue(&folder, [2000, 3000])));
    }
}
