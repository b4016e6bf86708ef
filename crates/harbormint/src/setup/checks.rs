//! Finds out now what would otherwise fail on a member's phone, or at the first deposit.

use std::{
    io,
    net::IpAddr,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, ensure};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Federation, ReserveInfo};
use reqwest::Url;
use serde::de::DeserializeOwned;

use crate::pages;

const TIMEOUT: Duration = Duration::from_secs(5);

/// Fails if another reserve answers at the URL. One that does not run yet is only warned of.
pub fn before_founding(reserve: &ReserveInfo) -> Result<()> {
    if let Err(error) = check_browsers_may_call(&reserve.url) {
        eprintln!("warning: {error}, so the web wallet will not be able to deposit.\n");
    }
    match ask(&reserve.url, "/identity") {
        Ok(key) => check_key(reserve, key)?,
        Err(error) => eprintln!("warning: the reserve's key is not checked: {error:#}.\n"),
    }
    Ok(())
}

/// Fails unless a browser that opens `wallet` can use every gateway and the reserve, as they run now.
pub fn for_phones(federation: &Federation, gateways: &[String], wallet: &str) -> Result<()> {
    let gateways = federation.amendments().gateways(gateways);
    ensure!(!gateways.is_empty(), "the web wallet needs a --gateway");
    let reserve =
        ReserveInfo { url: federation.reserve_url(), identity: federation.reserve_identity() };
    for url in gateways.iter().map(String::as_str).chain([wallet, &reserve.url]) {
        check_browsers_may_call(url)?;
        ensure!(is_local(wallet) || !is_local(url), "on a phone, {url} is the phone itself");
    }
    for url in &gateways {
        let served: Federation = ask_once_up(url, "/federation")?;
        ensure!(served.id() == federation.id(), "the gateway at {url} serves another mint");
        ensure!(
            served.fingerprint() == federation.fingerprint(),
            "the gateway at {url} has a federation file with other addresses: after a `setup move`, it needs the same as this"
        );
    }
    reserve_answers(&reserve)?;
    ask_once_up::<serde_json::Value>(wallet, "/manifest.webmanifest").map(drop)
}

/// Fails unless the reserve with this key answers at this URL.
pub fn reserve_answers(reserve: &ReserveInfo) -> Result<()> {
    check_key(reserve, ask_once_up(&reserve.url, "/identity")?)
}

/// Browsers let a page with HTTPS call only such URLs, and the machine that they run on.
fn check_browsers_may_call(url: &str) -> Result<()> {
    ensure!(
        url.starts_with("https://") || is_local(url),
        "a phone's browser blocks {url} for lack of https://"
    );
    Ok(())
}

fn is_local(url: &str) -> bool {
    let url: Option<Url> = url.parse().ok();
    let host = url.as_ref().and_then(Url::host_str).unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn check_key(ReserveInfo { identity, url }: &ReserveInfo, found: PublicKey) -> Result<()> {
    ensure!(found == *identity, "the reserve at {url} has the key {found}, and not {identity}");
    Ok(())
}

/// [`ask`], of a server that may have been started a moment ago.
fn ask_once_up<T: DeserializeOwned>(url: &str, path: &str) -> Result<T> {
    let is_refused = |error: &Error| {
        let cause = error.root_cause().downcast_ref::<io::Error>();
        cause.is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused)
    };
    let began = Instant::now();
    loop {
        match ask(url, path) {
            Err(error) if is_refused(&error) && began.elapsed() < TIMEOUT => {
                thread::sleep(TIMEOUT / 20)
            }
            answer => return answer,
        }
    }
}

fn ask<T: DeserializeOwned>(url: &str, path: &str) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime
        .block_on(async {
            tokio::time::timeout(TIMEOUT, pages::ask(url, path, None, TIMEOUT)).await?
        })
        .with_context(|| format!("cannot read {path} at {url}"))
}
