//! Following a mint's amendments. Guardians, gateways and the reserve serve them, and none is trusted.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_protocol::{Federation, Link, decode, limits::AMENDMENT_BYTES_MAX};
use harbormint_transport::{proxy::Proxy, read_body};
use reqwest::StatusCode;
use tokio::time::timeout;

use crate::gateway::Failure;

/// With a guardian's ballots, the id of the amendment that its ledger has carried, and that is no link yet.
pub const CARRIED_HEADER: &str = "harbormint-carried";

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
pub async fn follow_guardians(federation: &Federation, proxy: &Proxy, patience: Duration) {
    follow_quorum(federation, proxy, patience).await;
}

/// Returns whether t guardians have answered.
async fn follow_quorum(federation: &Federation, proxy: &Proxy, patience: Duration) -> bool {
    let ask = async |(guardian, url): (usize, String)| {
        matches!(timeout(patience, follow(federation, &url, proxy)).await, Ok(Ok(())))
            .then_some(guardian)
    };
    // A round may run out of patience in the middle of a long chain.
    loop {
        let known = federation.amendments().0.len();
        let (mut asked, mut answered) = (BTreeSet::new(), BTreeSet::new());
        let mut calls = FuturesUnordered::new();
        while answered.len() < federation.t() {
            // Each answer may say where the guardians are that have not answered.
            let roster = federation.roster().into_iter().map(|it| it.url).enumerate();
            calls.extend(roster.filter(|it| asked.insert(it.clone())).map(ask));
            let Some(answer) = calls.next().await else { break };
            answered.extend(answer);
        }
        let is_quorum = answered.len() >= federation.t();
        if is_quorum || federation.amendments().0.len() == known {
            return is_quorum;
        }
    }
}

/// Gets today's roster from whoever is still where `federation` says: the guardians, or else the reserve.
///
/// `reserve_url` overrides the federation's. Returns whether t guardians or the reserve have answered.
pub async fn follow_mint(
    federation: &Federation,
    reserve_url: Option<&str>,
    patience: Duration,
) -> bool {
    let proxy = Proxy::default();
    // The reserve comes last, since it keeps a link that a signed restart has lost.
    if follow_quorum(federation, &proxy, patience).await {
        return true;
    }
    let known = federation.amendments().0.len();
    let url = reserve_url.map_or_else(|| federation.reserve_url(), String::from);
    let url = format!("{}/mints/{}", url.trim_end_matches('/'), federation.id());
    let answer = timeout(patience, follow(federation, &url, &proxy)).await;
    let has_learnt = federation.amendments().0.len() > known;
    has_learnt && follow_quorum(federation, &proxy, patience).await || matches!(answer, Ok(Ok(())))
}
