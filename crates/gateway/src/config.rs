//! A gateway's settings, from flags, the environment or a file.

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, str::FromStr};

use harbormint_protocol::GuardianId;
use serde::{Deserialize, Serialize};

/// Serve the members' HTTP API.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The federation file.
    #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
    pub federation: PathBuf,

    /// Where members connect.
    #[arg(long, env = "HARBORMINT_GATEWAY_LISTEN", value_name = "IP:PORT")]
    pub listen: SocketAddr,

    /// Reach a guardian at another address than the federation file's. May be repeated.
    #[arg(long = "guardian", value_name = "NUMBER=HOST:PORT")]
    #[serde(default)]
    pub guardians: Vec<GuardianAddress>,

    /// Threads for combining shares. The default is one for each core.
    #[arg(long, env = "HARBORMINT_GATEWAY_THREADS")]
    #[serde(default)]
    pub threads: Option<NonZeroUsize>,
}

/// Where one guardian is reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GuardianAddress {
    /// Its place in the roster, from 0.
    pub guardian: GuardianId,
    /// `host:port`.
    pub address: String,
}

impl Config {
    /// The default for everything else.
    pub fn new(federation: PathBuf, listen: SocketAddr) -> Self {
        Self { federation, listen, guardians: Vec::new(), threads: None }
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
