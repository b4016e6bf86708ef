//! Reads the pages that guardians and gateways serve, with or without TLS.

use std::{ffi::OsStr, pin::pin, time::Duration};

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Arg, Command, builder::TypedValueParser, error::ErrorKind};
use harbormint_transport::{http::tls, read_body};
use percent_encoding::percent_decode_str;
use reqwest::{Url, header::AUTHORIZATION};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::operator::PATIENCE;

/// A page's server said no, with this status and this first line.
#[derive(Debug, thiserror::Error)]
#[error("HTTP status {0}: {1:?}")]
pub struct Refused(pub u16, pub String);

/// For a whole page.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// After this long, the operator is told what the command waits for.
const SLOW: Duration = Duration::from_secs(3);
const PAGE_BYTES_MAX: usize = 256 << 20;
const REFUSAL_BYTES_MAX: usize = 1024;

/// Reads a server's address as people type it: `localhost:7402` is plain HTTP.
pub fn parse_url(text: &str) -> Result<Url> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    let url = format!("{scheme}{}", text.trim()).parse().ok();
    url.filter(|url: &Url| ["http", "https"].contains(&url.scheme()))
        .context("expected an address such as http://localhost:7402")
}

/// [`parse_url`] for an argument. Clap's own error would quote it, password and all.
#[derive(Clone)]
pub struct UrlParser;

impl TypedValueParser for UrlParser {
    type Value = Url;

    fn parse_ref(
        &self,
        command: &Command,
        _: Option<&Arg>,
        text: &OsStr,
    ) -> Result<Url, clap::Error> {
        parse_url(&text.to_string_lossy())
            .map_err(|why| command.clone().error(ErrorKind::ValueValidation, why))
    }
}

/// The address without its user name and password, so that it can be shown.
pub fn without_login(url: &Url) -> Url {
    let mut url = url.clone();
    _ = (url.set_password(None), url.set_username(""));
    url
}

/// [`ask`], for a command that has no runtime and asks one server. It soon says if that is silent.
pub fn get<T: DeserializeOwned>(url: &str, path: &str, password: Option<&[u8]>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut page = pin!(ask(url, path, password, PATIENCE));
        if let Ok(page) = timeout(SLOW, &mut page).await {
            return page;
        }
        let url = without_login(&parse_url(url)?);
        eprintln!("{url} has not answered in {SLOW:?}. It is paused, overloaded or out of reach.");
        page.await
    })
}

/// The JSON at `path` of the server at `url`, which may be silent for `patience` at a time.
pub async fn ask<T: DeserializeOwned>(
    url: &str,
    path: &str,
    password: Option<&[u8]>,
    patience: Duration,
) -> Result<T> {
    let url = parse_url(url)?;
    let in_link = url.password().map(|it| Vec::from_iter(percent_decode_str(it)));
    let user = if password.is_some() { "" } else { url.username() };
    let user = Vec::from_iter(percent_decode_str(user));
    let password = password.or(in_link.as_deref());
    let url = String::from(if password.is_some() { without_login(&url) } else { url });
    let http = tls::client_for([&*url]).timeout(TIMEOUT).read_timeout(patience).build()?;
    let mut request = http.get(format!("{}{path}", url.trim_end_matches('/')));
    // `basic_auth` takes only text, and a password is any bytes.
    if let Some(password) = password {
        let login = BASE64_STANDARD.encode([&user[..], b":", password].concat());
        request = request.header(AUTHORIZATION, format!("Basic {login}"));
    }
    let mut response = request.send().await?;
    if !response.status().is_success() {
        let why = read_body(&mut response, REFUSAL_BYTES_MAX).await?.unwrap_or_default();
        let why = String::from_utf8_lossy(&why).lines().take(1).collect();
        bail!(Refused(response.status().as_u16(), why));
    }
    let page = read_body(&mut response, PAGE_BYTES_MAX).await?.context("the page is too large")?;
    Ok(serde_json::from_slice(&page)?)
}
