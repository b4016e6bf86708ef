//! The TLS that QUIC insists on. A listener makes up a certificate, and a caller takes any.
//!
//! Someone on the path who poses as the listener gets only bytes that are encrypted already, and
//! can only break the connection, as with TCP.

use std::sync::{Arc, LazyLock};

use quinn::{
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
    rustls::{
        ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme,
        client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        crypto::{CryptoProvider, aws_lc_rs},
        pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
        version::TLS13,
    },
};

pub const NAME: &str = "harbormint";

const SUPPORTED: &str = "the library supports these fixed choices";

pub fn server() -> quinn::ServerConfig {
    static CONFIG: LazyLock<Arc<QuicServerConfig>> = LazyLock::new(|| {
        let made = rcgen::generate_simple_self_signed([NAME.to_owned()]).expect(SUPPORTED);
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect(SUPPORTED)
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.into()], key.into())
            .expect(SUPPORTED);
        config.send_tls13_tickets = 0;
        Arc::new(config.try_into().expect(SUPPORTED))
    });
    quinn::ServerConfig::with_crypto(CONFIG.clone())
}

pub fn client() -> quinn::ClientConfig {
    let config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anyone))
        .with_no_client_auth();
    quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(config).expect(SUPPORTED)))
}

/// With one small key share, the caller's first flight is one packet.
fn provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![aws_lc_rs::kx_group::X25519];
    Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() })
}

#[derive(Debug)]
struct Anyone;

impl ServerCertVerifier for Anyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        provider().signature_verification_algorithms.supported_schemes()
    }
}
