//! Following a mint's amendments. Guardians, gateways and the reserve serve them, and none is trusted.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_protocol::{Federation, Guardian, Link, decode, limits::AMENDMENT_BYTES_MAX};
use harbormint_transport::{proxy::Proxy, read_body};
use reqwest::StatusCode;
use tokio::time::timeout;

use crate::gateway::Failure;

/// With a guardian's ballots, the id of the amendment that its ledger has carried, and that is no link yet.
pub const CARRIED_HEADER: &str = "harbormint-carried";

/// How long the last guardians of a closed mint may take, before the reserve is asked in their place.
const GRACE: Duration = Duration::from_secs(1);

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
/// Returns whether t have shown all that they have.
pub async fn follow_guardians(federation: &Federation, proxy: &Proxy, patience: Duration) -> bool {
    follow_quorum(federation, proxy, patience, None).await == Heard::Quorum
}

/// How the guardians have answered.
#[derive(PartialEq)]
enum Heard {
    /// t have shown all that they have.
    Quorum,
    /// Fewer have, and each has had its time.
    Few,
    /// t have answered, but not all of them have caught up. The rest were not waited out.
    Behind,
}

/// Once t have answered, if only that they have not caught up, it waits `grace` for each further answer.
async fn follow_quorum(
    federation: &Federation,
    proxy: &Proxy,
    patience: Duration,
    grace: Option<Duration>,
) -> Heard {
    let ask_at = |site: Guardian| async move {
        match timeout(patience, follow(federation, &site.url, proxy)).await {
            Ok(Ok(())) => Ok(true),
            Ok(Err(failure)) if is_behind(&failure) => Ok(false),
            _ => Err(()),
        }
    };
    let ask = |id| async move { Some((id, federation.reach(id, ask_at).await.ok()?)) };
    // A round may run out of patience in the middle of a long chain.
    loop {
        let known = federation.amendments().0.len();
        let (mut asked, mut answered, mut current) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut calls = FuturesUnordered::new();
        while current.len() < federation.t() {
            // Each answer may say where the guardians are that have not answered.
            let roster =
                federation.guardian_ids().map(|id| (id, federation.sites(id)[0].url.clone()));
            calls.extend(roster.filter(|it| asked.insert(it.clone())).map(|(id, _)| ask(id)));
            let links = federation.amendments().0.len();
            let next = match grace.filter(|_| answered.len() >= federation.t()) {
                Some(grace) => timeout(grace, calls.next()).await,
                None => Ok(calls.next().await),
            };
            match next {
                Ok(Some(Some((guardian, is_current)))) => {
                    answered.insert(guardian);
                    current.extend(is_current.then_some(guardian));
                }
                Ok(None) => break,
                Err(_) if federation.amendments().0.len() == links => return Heard::Behind,
                Ok(Some(None)) | Err(_) => {}
            }
        }
        if current.len() >= federation.t() {
            return Heard::Quorum;
        }
        if federation.amendments().0.len() == known {
            return Heard::Few;
        }
    }
}

fn is_behind(failure: &Failure) -> bool {
    let status = failure.downcast_ref().and_then(reqwest::Error::status);
    status == Some(StatusCode::SERVICE_UNAVAILABLE)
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
    let ask_guardians = |grace| follow_quorum(federation, &proxy, patience, grace);
    // The reserve comes last, since it keeps a link that a signed restart has lost.
    let heard = ask_guardians(Some(GRACE)).await;
    if heard == Heard::Quorum {
        return true;
    }
    let known = federation.amendments().0.len();
    let url = reserve_url.map_or_else(|| federation.reserve_url(), String::from);
    let url = format!("{}/mints/{}", url.trim_end_matches('/'), federation.id());
    let answer = timeout(patience, follow(federation, &url, &proxy)).await;
    let has_learnt = federation.amendments().0.len() > known;
    let has_reserve = matches!(answer, Ok(Ok(())));
    // Without the reserve, a slow guardian may be the only one that knows.
    let asks_again = has_learnt || heard == Heard::Behind && !has_reserve;
    asks_again && ask_guardians(has_reserve.then_some(GRACE)).await == Heard::Quorum || has_reserve
}
