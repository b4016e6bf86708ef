//! Reads the pages that guardians and gateways serve, with or without TLS.

use std::{net::IpAddr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use harbormint_transport::{read_body, tls};
use reqwest::Url;
use serde::de::DeserializeOwned;

/// A page's server said no, with this status and this first line.
#[derive(Debug, thiserror::Error)]
#[error("HTTP status {0}: {1:?}")]
pub struct Refused(pub u16, pub String);

const TIMEOUT: Duration = Duration::from_secs(60);
const PAGE_BYTES_MAX: usize = 256 << 20;
const REFUSAL_BYTES_MAX: usize = 1024;

/// A server's URL as an operator types it. With no scheme it is plain HTTP.
pub fn parse_url(text: &str) -> Result<Url> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    let url: Url = format!("{scheme}{}", text.trim()).parse()?;
    ensure!(["http", "https"].contains(&url.scheme()), "expected HOST:PORT, or a URL with http(s)");
    Ok(url)
}

/// Whether `url` names the caller's own machine.
pub fn is_local(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// The JSON at `path` of the server at `url`.
pub fn get<T: DeserializeOwned>(url: &str, path: &str, password: Option<&str>) -> Result<T> {
    get_within(TIMEOUT, url, path, password)
}

/// [`get`], for a caller with less patience.
pub fn get_within<T: DeserializeOwned>(
    timeout: Duration,
    url: &str,
    path: &str,
    password: Option<&str>,
) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let http = tls::client_for([url]).timeout(timeout).build()?;
        let mut request = http.get(format!("{}{path}", url.trim_end_matches('/')));
        if password.is_some() {
            request = request.basic_auth("", password);
        }
        let mut response = request.send().await?;
        if !response.status().is_success() {
            let why = read_body(&mut response, REFUSAL_BYTES_MAX).await?.unwrap_or_default();
            let why = String::from_utf8_lossy(&why).lines().take(1).collect();
            bail!(Refused(response.status().as_u16(), why));
        }
        let page =
            read_body(&mut response, PAGE_BYTES_MAX).await?.context("the page is too large")?;
        Ok(serde_json::from_slice(&page)?)
    })
}
