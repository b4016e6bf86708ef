//! The gateways' certificate. It follows from the seed, so every machine of a run makes the same.

use std::{ffi::OsString, fs, path::Path};

use anyhow::Result;
use rand::RngExt;
use rcgen::{Certificate, CertificateParams, KeyPair};

use super::{Hosts, Setup};

/// What RFC 8410 puts before the 32 bytes of an Ed25519 key.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Tls {
    pub certificate: Certificate,
    key: KeyPair,
}

impl Tls {
    /// `None` unless the workload asks for TLS.
    pub fn of(setup: &Setup, hosts: &Hosts) -> Result<Option<Self>> {
        if !setup.workload.network.tls {
            return Ok(None);
        }
        let secret: [u8; 32] = setup.seed.rng("tls", ()).random();
        let key = KeyPair::try_from([PKCS8_PREFIX, &secret].concat())?;
        // Real wallets call a gateway by its address, so that not each has to look its name up.
        let addresses = hosts.gateways.iter().filter_map(|it| Hosts::look_up(it).ok());
        let names = addresses.map(|it| it.to_string()).chain(hosts.gateways.clone());
        let certificate = CertificateParams::new(Vec::from_iter(names))?.self_signed(&key)?;
        Ok(Some(Self { certificate, key }))
    }

    /// Writes both into `folder`, and returns the flags with which a gateway uses them.
    pub fn install(&self, folder: &Path) -> Result<[OsString; 4]> {
        let (certificate, key) = (folder.join("gateways.pem"), folder.join("gateways.key"));
        fs::write(&certificate, self.certificate.pem())?;
        fs::write(&key, self.key.serialize_pem())?;
        Ok(["--tls-certificate".into(), certificate.into(), "--tls-key".into(), key.into()])
    }
}
