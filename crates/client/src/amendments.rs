//! Following a mint's amendments. Guardians and gateways serve them alike, and neither is trusted.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use harbormint_protocol::{Federation, Guardian, Link, decode, limits::AMENDMENT_BYTES_MAX};
use harbormint_transport::{proxy::Proxy, read_body};
use reqwest::StatusCode;
use tokio::time::timeout;

use crate::gateway::Failure;

/// Has `federation` follow every later link that the server at `url` shows. It needs a Tokio runtime.
///
/// It fails if the server does not answer, or shows a false link. The links before that stay.
pub async fn follow(federation: &Federation, url: &str, proxy: &Proxy) -> Result<(), Failure> {
    let http = proxy.client_for(url).build()?;
    loop {
        let number = federation.amendments().0.len() + 1;
        let page = format!("{}/amendments/{number}", url.trim_end_matches('/'));
        let response = http.get(page).send().await?;
        if response.status() == StatusCode::NOT_FOUND {
            return Ok(());
        }
        let bytes = read_body(&mut response.error_for_status()?, AMENDMENT_BYTES_MAX).await?;
        federation.follow(&[decode::<Link>(&bytes.ok_or("its amendment is too large")?)?]);
        if federation.amendments().0.len() < number {
            return Err("it shows an amendment that the guardians have not endorsed".into());
        }
    }
}

/// [`follow`] at all guardians at once, until t have answered. It waits for each for at most `patience`.
///
/// Returns whether t did.
pub async fn follow_guardians(federation: &Federation, proxy: &Proxy, patience: Duration) -> bool {
    let ask = async |it: Guardian| timeout(patience, follow(federation, &it.url, proxy)).await;
    // One round may learn where the guardians are that did not answer.
    loop {
        let known = federation.amendments().0.len();
        let calls: FuturesUnordered<_> = federation.roster().into_iter().map(ask).collect();
        let answers = calls.filter(|it| ready(matches!(it, Ok(Ok(())))));
        let is_quorum = answers.take(federation.t()).count().await == federation.t();
        if is_quorum || federation.amendments().0.len() == known {
            return is_quorum;
        }
    }
}
