//! The proxy that a member has named in the environment, such as Tor's.
//!
//! A member sets one to hide its address. So any of the usual variables covers every call, whatever
//! its scheme, and a value that cannot be used is an error. Only `NO_PROXY` makes exceptions.

use std::env;

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use reqwest::{ClientBuilder, NoProxy, Url};

/// A proxy for all calls, or none.
#[derive(Clone, Debug, Default)]
pub struct Proxy(Option<Setting>);

/// The variable of this name holds no proxy that can be used. Its value may hold a password.
#[derive(Debug, thiserror::Error)]
#[error("{0} is not the URL of an HTTP or SOCKS proxy, such as socks5h://127.0.0.1:9050")]
pub struct BadProxy(&'static str);

#[derive(Clone, Debug)]
struct Setting {
    proxy: reqwest::Proxy,
    url: Url,
    exceptions: String,
}

const SOCKS_PORT: u16 = 1080;

const VARIABLES: [&str; 6] =
    ["ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy"];

impl Proxy {
    /// Reads the first of `ALL_PROXY`, `HTTPS_PROXY` and `HTTP_PROXY` that is set, in either case.
    pub fn from_env() -> Result<Self, BadProxy> {
        let set = |name| Some((name, env::var_os(name).filter(|value| !value.is_empty())?));
        let Some((name, value)) = VARIABLES.into_iter().find_map(set) else {
            return Ok(Self::default());
        };
        let exceptions = ["NO_PROXY", "no_proxy"].into_iter().find_map(set).unwrap_or_default().1;
        Self::new(&value.to_string_lossy(), &exceptions.to_string_lossy()).ok_or(BadProxy(name))
    }

    /// Begins an HTTP client for `url`, as [`client_for`](crate::http::tls::client_for) does.
    pub fn client_for(&self, url: &str) -> ClientBuilder {
        match &self.0 {
            Some(via) => {
                crate::http::tls::client_for([url, via.url.as_str()]).proxy(via.proxy.clone())
            }
            None => crate::http::tls::client_for([url]),
        }
    }

    /// Whether the member has named one.
    pub fn is_set(&self) -> bool {
        self.0.is_some()
    }

    /// Whether a connection to `url` must go through the proxy.
    pub fn covers(&self, url: &str) -> bool {
        self.is_set() && url.parse().map_or(true, |url| self.intercept(&url).is_some())
    }

    /// The proxy that a connection to `url` must go through, if any.
    pub fn intercept(&self, url: &hyper::Uri) -> Option<Intercept> {
        self.0.as_ref().and_then(|via| matcher(&via.url, &via.exceptions).intercept(url))
    }

    fn new(value: &str, exceptions: &str) -> Option<Self> {
        let (scheme, rest) = value.trim().split_once("://").unwrap_or(("http", value.trim()));
        // The proxy must resolve names, or the member's resolver would learn where each call goes.
        let scheme = match scheme.to_ascii_lowercase().as_str() {
            "socks" | "socks5" | "socks5h" => "socks5h",
            "socks4" | "socks4a" => "socks4a",
            "http" => "http",
            "https" => "https",
            _ => return None,
        };
        let mut url: Url = format!("{scheme}://{rest}").parse().ok()?;
        url.set_port(url.port_or_known_default().or(Some(SOCKS_PORT))).ok()?;
        // The HTTP client would go round a proxy whose URL its matcher cannot read.
        matcher(&url, "").intercept(&hyper::Uri::from_static("http://host"))?;
        let proxy =
            reqwest::Proxy::all(url.clone()).ok()?.no_proxy(NoProxy::from_string(exceptions));
        Some(Self(Some(Setting { proxy, url, exceptions: exceptions.into() })))
    }
}

fn matcher(proxy: &Url, exceptions: &str) -> Matcher {
    Matcher::builder().all(proxy.as_str()).no(exceptions).build_lossy()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_with_no_port_has_the_usual_one_of_its_kind() {
        for (value, called) in [
            ("socks5h://10.0.0.1", "socks5h://10.0.0.1:1080/"),
            ("socks4://10.0.0.1:9050", "socks4a://10.0.0.1:9050/"),
            ("https://10.0.0.1", "https://10.0.0.1/"),
            ("10.0.0.1", "http://10.0.0.1/"),
        ] {
            let proxy = Proxy::new(value, "").unwrap();
            let via = proxy.intercept(&hyper::Uri::from_static("https://mint.example")).unwrap();
            assert_eq!(via.uri().to_string(), called);
        }
    }
}
