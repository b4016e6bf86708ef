//! Getting the federation file that an invite pins.

use std::time::Duration;

use harbormint_protocol::{Federation, Invite, UncheckedFederation};
use harbormint_transport::{address::check_gateway_via, http::proxy::Proxy, read_body};

use crate::{Error, Miss, Party, Routes, limits::FEDERATION_BYTES_MAX};

/// Fetches the file from the first place that has the right one. None of them is trusted.
pub async fn fetch_federation(
    invite: &Invite,
    proxy: &Proxy,
    timeout: Duration,
) -> Result<Federation, Error> {
    fetch_federation_at(invite.urls().collect(), invite, proxy, timeout).await
}

/// [`fetch_federation`], which asks only at `urls`.
pub async fn fetch_federation_at(
    urls: Vec<&str>,
    invite: &Invite,
    proxy: &Proxy,
    timeout: Duration,
) -> Result<Federation, Error> {
    Routes::new(Party::Mint, urls).ask(timeout, |url| fetch(url, proxy, invite)).await
}

/// [`fetch_federation`] from `gateways` alone. Only with none does it show the guardians the member's address.
pub async fn fetch_federation_via(
    invite: &Invite,
    gateways: &[String],
    proxy: &Proxy,
    timeout: Duration,
) -> Result<Federation, Error> {
    gateways.iter().try_for_each(|url| check_gateway_via(url, proxy))?;
    let urls = match gateways {
        [] => invite.guardians.iter(),
        _ => gateways.iter(),
    };
    fetch_federation_at(urls.map(String::as_str).collect(), invite, proxy, timeout).await
}

async fn fetch(url: &str, proxy: &Proxy, invite: &Invite) -> Result<Federation, Miss> {
    let http = proxy.client_for(url).build()?;
    let url = format!("{}/federation", url.trim_end_matches('/'));
    let mut response = http.get(url).send().await?.error_for_status()?;
    let file = read_body(&mut response, FEDERATION_BYTES_MAX).await?;
    let file = file.ok_or_else(|| Miss::new("the federation file is too large"))?;
    let federation: UncheckedFederation = serde_json::from_slice(&file)?;
    let other = || Miss::new("the federation file is not the one that the invite names");
    Ok(federation.pinned_by(invite).ok_or_else(other)??)
}
