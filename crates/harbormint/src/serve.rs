//! `harbormint serve`: a gateway and the web wallet on one port, with a certificate that renews itself.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use clap::Args;
use harbormint_gateway::{Config, Extras, serve_with};

use crate::{
    acme::{self, Certificate},
    web_wallet,
};

const FAILING: &str = "harbormint_tls_renewal_failing";

/// Serve a gateway and the web wallet on one port, and get their certificate.
///
/// Whoever serves the web wallet can take the money of all who open it. Anybody may run `gateway`.
#[derive(Args)]
#[command(mut_arg("listen", |it| it.required(false).default_value("[::]:443")))]
pub struct Command {
    #[command(flatten)]
    acme: acme::Options,

    #[command(flatten)]
    gateway: Config,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let (gateway, certificate) = self.split();
        let is_failing = certificate.map(Certificate::keep).transpose()?;
        let metrics = move || {
            let Some(is_failing) = &is_failing else { return String::new() };
            format!(
                "# HELP {FAILING} 1 while the last try to renew the certificate has failed.\n\
                 # TYPE {FAILING} gauge\n{FAILING} {}\n",
                u8::from(is_failing.load(Relaxed))
            )
        };
        Ok(serve_with(gateway, Extras { pages: web_wallet::pages(), metrics: Box::new(metrics) })?)
    }

    /// Fails if it has another domain.
    pub fn with_domain(mut self, domain: &str) -> Result<Self> {
        let old = self.acme.domain.get_or_insert_with(|| domain.into());
        ensure!(old == domain, "this machine serves {old}: to change that, edit serve.toml");
        Ok(self)
    }

    /// The gateway's settings, and the certificate to keep for it if a domain is given.
    pub fn split(self) -> (Config, Option<Certificate>) {
        let Self { acme, mut gateway } = self;
        let (folder, http) = (gateway.federation.with_file_name("tls"), &mut gateway.http);
        let certificate = acme.certificate(
            http.tls_certificate.clone().unwrap_or_else(|| folder.join("fullchain.pem")),
            http.tls_key.clone().unwrap_or_else(|| folder.join("privkey.pem")),
        );
        if let Some(Certificate { chain, key, .. }) = &certificate {
            (http.tls_certificate, http.tls_key) = (Some(chain.clone()), Some(key.clone()));
        }
        (gateway, certificate)
    }
}
