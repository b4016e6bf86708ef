//! A gateway's settings, from flags, the environment or a file.

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::PathBuf,
    str::FromStr,
};

use harbormint_protocol::GuardianId;
use harbormint_transport::http;

use crate::{
    RateLimit,
    limits::{RATE_BURST_CALLS, RATE_CALLS_PER_S},
};

/// Serve the members' HTTP API.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args)]
#[command(mut_arg("tls_certificate", |it| it.env("HARBORMINT_GATEWAY_TLS_CERTIFICATE")))]
#[command(mut_arg("tls_key", |it| it.env("HARBORMINT_GATEWAY_TLS_KEY")))]
pub struct Config {
    /// The federation file.
    #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
    pub federation: PathBuf,

    /// Where members connect.
    #[arg(long, env = "HARBORMINT_GATEWAY_LISTEN", value_name = "IP:PORT")]
    pub listen: SocketAddr,

    /// Reach a guardian at another address than the federation file's. May be repeated.
    #[arg(long = "guardian", value_name = "NUMBER=HOST:PORT")]
    pub guardians: Vec<GuardianAddress>,

    /// Keep the newest receipt in this file, one for each gateway. Shown after a restart, it halts
    /// guardians that have all gone back to backups. It may be lost at any time. The default is
    /// `gateway-IP-PORT.receipt`, beside the federation file. A gateway that may not write there does
    /// not start, unless this is `none`.
    #[arg(long, env = "HARBORMINT_GATEWAY_RECEIPT_FILE", value_name = "FILE")]
    pub receipt_file: Option<PathBuf>,

    /// Prove the key in this file to the guardians, so that their operators can list this gateway.
    /// The file is made if it is missing, and the log shows the public key. The default is no key.
    #[arg(long, env = "HARBORMINT_GATEWAY_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,

    /// Threads for combining shares. The default is one for each core.
    #[arg(long, env = "HARBORMINT_GATEWAY_THREADS")]
    pub threads: Option<NonZeroUsize>,

    /// Calls a second from one IPv4 address or IPv6 /64. With 0 there is no limit.
    #[arg(long, env = "HARBORMINT_GATEWAY_RATE_LIMIT", value_name = "CALLS", default_value_t = RATE_CALLS_PER_S)]
    pub rate_limit: u32,

    /// Calls that such a client may make at once, after a rest.
    #[arg(long, env = "HARBORMINT_GATEWAY_RATE_BURST", value_name = "CALLS", default_value_t = RATE_BURST_CALLS)]
    pub rate_burst: NonZeroU32,

    /// TLS, proxies and metrics.
    #[command(flatten)]
    pub http: http::Options,
}

/// Where one guardian is reached.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuardianAddress {
    /// Its place in the federation file, from 0. Guardians that were added have the next numbers.
    pub guardian: GuardianId,
    /// `host:port`.
    pub address: String,
}

impl Config {
    pub(crate) fn receipt_file(&self) -> Option<PathBuf> {
        let name = format!("gateway-{}-{}.receipt", self.listen.ip(), self.listen.port());
        let file = self.receipt_file.clone();
        Some(file.unwrap_or_else(|| self.federation.with_file_name(name))).filter(|it| it != "none")
    }

    pub(crate) fn rate(&self) -> Option<RateLimit> {
        let calls_per_s = NonZeroU32::new(self.rate_limit)?;
        Some(RateLimit { calls_per_s, burst_calls: self.rate_burst })
    }
}

impl FromStr for GuardianAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('=').and_then(|(n, address)| Some((n.parse().ok()?, address)));
        let (number, address) = parts.ok_or("expected NUMBER=HOST:PORT")?;
        Ok(Self { guardian: GuardianId(number), address: address.into() })
    }
}
