//! A shop's settings.

use std::net::SocketAddr;

use clap::Args;
use harbormint_transport::{address::check_gateway, http};
use reqwest::Url;

/// Leaves room for `/pay` in a request, and for the longest request in a QR code.
const URL_BYTES_MAX: usize = 250;

/// A shop's settings, beside its folder.
#[derive(Args)]
#[group(id = "shop")]
pub struct Config {
    /// The mint's invite code. Only the first start needs it.
    #[arg(long, env = "HARBORMINT_INVITE")]
    pub invite: Option<String>,

    /// Where to serve HTTP.
    #[arg(long, env = "HARBORMINT_LISTEN", default_value = "127.0.0.1:7420")]
    pub listen: SocketAddr,

    /// Where payers' wallets reach this server [default: the address that it listens at]
    #[arg(long, env = "HARBORMINT_PUBLIC_URL", value_name = "URL", value_parser = public_url)]
    pub public_url: Option<Url>,

    /// The mint's web wallet. With it, each order has a link, which a phone's camera can open.
    #[arg(long, env = "HARBORMINT_WALLET_URL", value_name = "URL", value_parser = wallet_url)]
    pub wallet_url: Option<Url>,

    /// Where to post each event, such as a paid order.
    #[arg(long, env = "HARBORMINT_WEBHOOK", value_name = "URL", value_parser = http_url)]
    pub webhook: Option<Url>,

    /// Use this gateway in place of those in the invite. May be repeated.
    #[arg(long, env = "HARBORMINT_GATEWAY", value_name = "URL")]
    pub gateway: Vec<String>,

    /// TLS and proxies.
    #[command(flatten)]
    pub http: http::Options,
}

/// Reads the web wallet's URL. The link that a mint hands out has its invite after a `#`.
pub fn wallet_url(text: &str) -> Result<Url, String> {
    public_url(text.split_once('#').map_or(text, |(url, _)| url))
}

/// Reads a URL that payers can safely be sent to.
pub fn public_url(text: &str) -> Result<Url, String> {
    let url = http_url(text)?;
    let is_bare = url.username().is_empty()
        && url.password().is_none()
        && url.query().or(url.fragment()).is_none();
    if !is_bare || url.as_str().len() > URL_BYTES_MAX {
        return Err(format!("it has at most {URL_BYTES_MAX} characters, and no `@`, `?` or `#`"));
    }
    check_gateway(url.as_str()).or(Err("wallets need https:// for a host on the internet"))?;
    Ok(url)
}

fn http_url(text: &str) -> Result<Url, String> {
    let url = text.parse().ok().filter(|url: &Url| ["http", "https"].contains(&url.scheme()));
    url.ok_or_else(|| "it must be a URL that begins with https:// or http://".into())
}
