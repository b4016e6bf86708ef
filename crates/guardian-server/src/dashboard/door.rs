//! Who may see the dashboard. It shares a port with pages that anyone may see.
//!
//! It always takes a password, since nothing in a call tells a local user from a local proxy.

use std::net::{IpAddr, SocketAddr};

use axum::{
    Extension,
    extract::{Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{AUTHORIZATION, WWW_AUTHENTICATE},
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use harbormint_protocol::{Digest, hash};
use harbormint_transport::fair::Allowance;

use super::local_password;
use crate::limits::PASSWORD_CHARS_MIN;
use harbormint_guardian::Error;

/// Any user name will do.
#[derive(Clone, Copy)]
pub(crate) enum Door {
    /// Callers on this machine who know the [`local_password`] of this port.
    Local(u16),
    /// Anyone who knows the password with this hash.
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

    /// The time that it takes to compare hashes says nothing of the password.
    fn admit(self, caller: IpAddr, headers: &HeaderMap) -> Result<(), &'static str> {
        let local = "For a link to this dashboard, run `sudo harbormint status --link` on the \
                     guardian's machine.\n";
        let (right, why) = match self {
            Self::Password(right) => (right, "This dashboard needs its password.\n"),
            Self::Local(_) if !caller.to_canonical().is_loopback() => return Err(local),
            Self::Local(port) => {
                let password = local_password::own(port).map_err(|error| {
                    tracing::warn!(%error, "cannot keep the dashboard's password in /dev/shm");
                    "This dashboard is closed: give the guardian `--dashboard-password-file`.\n"
                })?;
                (digest(password.as_bytes()), local)
            }
        };
        (offered(headers) == Some(right)).then_some(()).ok_or(why)
    }
}

pub(super) async fn guard(
    State(door): State<Door>,
    Extension((caller, _)): Extension<(SocketAddr, Allowance)>,
    request: Request,
    next: Next,
) -> Response {
    let Err(why) = door.admit(caller.ip(), request.headers()) else {
        return next.run(request).await;
    };
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="Harbormint", charset="UTF-8""#)];
    (StatusCode::UNAUTHORIZED, challenge, why).into_response()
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

    fn admits(door: Door, caller: &str, pair: Option<&str>) -> bool {
        let basic = |pair| format!("Basic {}", BASE64_STANDARD.encode(pair)).parse().unwrap();
        let headers = HeaderMap::from_iter(pair.map(|pair| (AUTHORIZATION, basic(pair))));
        door.admit(caller.parse().unwrap(), &headers).is_ok()
    }

    #[test]
    fn with_no_password_set_it_takes_both_this_machine_and_the_users_secret() {
        let (door, pair) =
            (Door::Local(7402), |port| format!(":{}", local_password::own(port).unwrap()));
        for caller in ["127.0.0.1", "::ffff:127.0.0.1", "::1"] {
            assert!(admits(door, caller, Some(&pair(7402))));
            assert!(!admits(door, caller, Some(&pair(7403))) && !admits(door, caller, None));
        }
        assert!(!admits(door, "192.0.2.1", Some(&pair(7402))));
    }

    #[test]
    fn a_password_lets_in_those_who_know_it_and_nobody_else() {
        assert!(Door::locked(b"short").is_err());
        let door = Door::locked(b"long:enough to be one").unwrap();
        let tries = |pair| admits(door, "192.0.2.1", Some(pair));
        assert!(tries("me:long:enough to be one"));
        assert!(!tries("me:long") && !tries("long:enough to be one") && !tries(""));
        assert!(!admits(door, "127.0.0.1", None));
    }
}

#[cfg(test)]
mod fuzz {
    use axum::http::HeaderValue;
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn headers() {
        let seeds = ["Basic bWU6c2VjcmV0"];
        let decode = |bytes: &[u8]| {
            let value = HeaderValue::from_bytes(bytes).ok()?;
            offered(&HeaderMap::from_iter([(AUTHORIZATION, value)]))
        };
        Target::new("dashboard's headers", seeds).run(decode, drop);
    }
}
