//! The certificate authority of a run with `tls = true`.
//!
//! Its key follows from the seed. So each gateway's machine issues its own certificate, each
//! generator knows whom to trust, and nothing passes between them.

use std::{fs, path::Path};

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair,
    PKCS_ECDSA_P256_SHA256,
};

use super::Seed;

/// What stands before an Ed25519 key's 32 bytes in PKCS #8 (RFC 8410, section 10.3).
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn new(seed: Seed) -> Result<Self> {
        let key = KeyPair::try_from([ED25519_PKCS8_PREFIX, &seed.bytes("authority", ())].concat())?;
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Harbormint benchmark");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Ok(Self(CertifiedIssuer::self_signed(params, key)?))
    }

    /// Its own certificate, in PEM.
    pub fn certificate(&self) -> String {
        self.0.pem()
    }

    /// Writes a certificate for `host` and its new key, both in PEM, to one file. The key is ECDSA
    /// on P-256, as public authorities certify.
    pub fn issue(&self, host: &str, file: &Path) -> Result<()> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = CertificateParams::new([host.into()])?.signed_by(&key, &self.0)?;
        Ok(fs::write(file, certificate.pem() + &key.serialize_pem())?)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::{Router, routing::get};
    use harbormint_gateway::Gateway;
    use harbormint_transport::{http, tls::Tls};

    use super::*;

    #[tokio::test]
    async fn a_member_trusts_only_its_own_runs_certificate_for_the_host_that_it_called() {
        let file = tempfile::NamedTempFile::new().unwrap();
        Authority::new(Seed(1)).unwrap().issue("localhost", file.path()).unwrap();
        let listener = http::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        let tls = Some(Tls::read(file.path(), file.path()).unwrap());
        let time_per_second = Duration::from_secs(1);
        let capacity = http::Capacity { connections: 10, bytes: 1 << 20, time_per_second };
        let router = Router::new().route("/ready", get(async || ()));
        tokio::spawn(http::serve(http::Entrance { listener, tls }, router, capacity, |_, _| ()));

        let call = async |seed, host: &str| {
            let authority = Authority::new(Seed(seed)).unwrap().certificate();
            Gateway::trusting(&format!("https://{host}:{port}"), &authority).unwrap().ready().await
        };
        call(1, "localhost").await.unwrap();
        for (seed, host) in [(2, "localhost"), (1, "127.0.0.1")] {
            let error = call(seed, host).await.unwrap_err().to_string();
            assert!(error.contains("invalid peer certificate"), "{error}");
        }
    }
}
