//! Who may see the dashboard. It shares a port with pages that anyone may see.

use std::net::{IpAddr, SocketAddr};

use axum::{
    Extension,
    extract::{Request, State},
    http::{
        HeaderMap, HeaderName, StatusCode, Version,
        header::{AUTHORIZATION, FORWARDED, HOST, VIA, WWW_AUTHENTICATE},
        uri::Authority,
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use harbormint_protocol::{Digest, hash};
use harbormint_transport::fair::Allowance;

use crate::{Error, limits::PASSWORD_CHARS_MIN};

#[derive(Clone, Copy)]
pub(crate) enum Door {
    ThisMachine,
    /// Anyone who knows the password with this hash, under any user name.
    Password(Digest),
}

impl Door {
    pub fn locked(password: &[u8]) -> Result<Self, Error> {
        if String::from_utf8_lossy(password).chars().count() < PASSWORD_CHARS_MIN {
            let need = format!("the dashboard's password needs {PASSWORD_CHARS_MIN} characters");
            return Err(Error::Config(need));
        }
        Ok(Self::Password(digest(password)))
    }

    fn admits(self, caller: IpAddr, request: &Request) -> bool {
        match self {
            // A bare `proxy_pass` in nginx names us as the host and adds no header, but speaks this.
            Self::ThisMachine if request.version() == Version::HTTP_10 => false,
            Self::ThisMachine => {
                caller.to_canonical().is_loopback() && is_meant_for_us(request.headers())
            }
            // The time that it takes to compare hashes says nothing of the password.
            Self::Password(right) => offered(request.headers()) == Some(right),
        }
    }
}

pub(super) async fn guard(
    State(door): State<Door>,
    Extension((caller, _)): Extension<(SocketAddr, Allowance)>,
    request: Request,
    next: Next,
) -> Response {
    match door {
        _ if door.admits(caller.ip(), &request) => next.run(request).await,
        Door::ThisMachine => {
            let why = "This dashboard has no password, so it is shown only at localhost.\n";
            (StatusCode::FORBIDDEN, why).into_response()
        }
        Door::Password(_) => {
            let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="Harbormint", charset="UTF-8""#)];
            let why = "This dashboard needs its password.\n";
            (StatusCode::UNAUTHORIZED, challenge, why).into_response()
        }
    }
}

/// A proxy on this machine calls from loopback too. So does a browser here, for any web site
/// that points its own name at 127.0.0.1.
fn is_meant_for_us(headers: &HeaderMap) -> bool {
    let is_local = |host: &str| {
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || address.is_ok_and(|address| address.is_loopback())
    };
    let host = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_from_proxy = |name: &HeaderName| {
        [FORWARDED, VIA].contains(name)
            || name == "x-real-ip"
            || name.as_str().starts_with("x-forwarded-")
    };
    host.is_some_and(|host| is_local(host.host())) && !headers.keys().any(is_from_proxy)
}

fn offered(headers: &HeaderMap) -> Option<Digest> {
    let encoded = headers.get(AUTHORIZATION)?.as_bytes().strip_prefix(b"Basic ")?;
    let pair = BASE64_STANDARD.decode(encoded).ok()?;
    pair.splitn(2, |byte| *byte == b':').nth(1).map(digest)
}

fn digest(password: &[u8]) -> Digest {
    hash("harbormint/1/dashboard-password", &password)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(door: Door, caller: &str, headers: &[(&'static str, &str)]) -> bool {
        let parse = |(name, value): &(&str, &str)| (name.parse().unwrap(), value.parse().unwrap());
        let mut request = Request::default();
        *request.headers_mut() = headers.iter().map(parse).collect();
        door.admits(caller.parse().unwrap(), &request)
    }

    #[test]
    fn with_no_password_only_this_machine_gets_in() {
        let door = Door::ThisMachine;
        for (caller, host) in [("127.0.0.1", "localhost:1"), ("::ffff:127.0.0.1", "[::1]:1")] {
            assert!(admits(door, caller, &[("host", host)]));
            assert!(!admits(door, "192.0.2.1", &[("host", host)]));
            for name in ["forwarded", "via", "x-real-ip", "x-forwarded-for", "x-forwarded-proto"] {
                assert!(!admits(door, caller, &[("host", host), (name, "192.0.2.1")]), "{name}");
            }
            let old = Request::builder().version(Version::HTTP_10).header("host", host);
            assert!(!door.admits(caller.parse().unwrap(), &old.body(().into()).unwrap()));
            assert!(!admits(door, caller, &[("host", "localhost.example")]));
            assert!(!admits(door, caller, &[]));
        }
    }

    #[test]
    fn a_password_lets_in_those_who_know_it_and_nobody_else() {
        assert!(Door::locked(b"short").is_err());
        let door = Door::locked(b"long:enough to be one").unwrap();
        let basic = |pair| format!("Basic {}", BASE64_STANDARD.encode(pair));
        let tries = |pair| admits(door, "192.0.2.1", &[("authorization", &basic(pair))]);
        assert!(tries("me:long:enough to be one"));
        assert!(!tries("me:long") && !tries("long:enough to be one") && !tries(""));
        assert!(!admits(door, "127.0.0.1", &[("host", "localhost")]));
    }
}

#[cfg(test)]
mod fuzz {
    use axum::http::HeaderValue;
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn headers() {
        let seeds = ["Basic bWU6c2VjcmV0", "localhost:7402", "[::1]:7402"];
        let decode = |bytes: &[u8]| {
            let value = HeaderValue::from_bytes(bytes).ok()?;
            let headers = HeaderMap::from_iter([(HOST, value.clone()), (AUTHORIZATION, value)]);
            (is_meant_for_us(&headers) | offered(&headers).is_some()).then_some(())
        };
        Target::new("dashboard's headers", seeds).run(decode, drop);
    }
}
