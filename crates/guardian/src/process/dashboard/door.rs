//! Who may see the dashboard. It shares a port with pages that anyone may see.
//!
<<<<<<< HEAD
//! It always takes a password, since nothing in a call tells a local user from a local proxy.
||||||| c2d3a44c
=======
//! It always takes a password, since nothing in a call tells a local user from a local proxy. If the
//! operator sets none, it is derived from a secret that only the guardian's user can read, as with
//! Bitcoin Core's cookie file.
>>>>>>> refused

use std::{
    fs::{self, DirBuilder},
    io::{self, Write},
    net::{IpAddr, SocketAddr},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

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
use rustix::process::geteuid;
use tempfile::NamedTempFile;

use super::local_password;
use crate::{Error, limits::PASSWORD_CHARS_MIN};

<<<<<<< HEAD
/// Any user name will do.
||||||| c2d3a44c
=======
/// Each has a password's hash. Any user name will do.
>>>>>>> refused
#[derive(Clone, Copy)]
pub(crate) enum Door {
<<<<<<< HEAD
    /// Callers on this machine who know the [`local_password`] of this port.
    Local(u16),
    /// Anyone who knows the password with this hash.
||||||| c2d3a44c
    ThisMachine,
    /// Anyone who knows the password with this hash, under any user name.
=======
    /// One of the [`local_passwords`], on this machine. Without one, nobody gets in.
    Local(Option<Digest>),
    /// The operator's, from anywhere.
>>>>>>> refused
    Password(Digest),
}

const SHARED_MEMORY: &str = "/dev/shm";
const SECRET_FILE: &str = "dashboard.secret";

/// What may open a dashboard at `port` of this machine, as far as this user can tell.
pub fn local_passwords(port: u16) -> Vec<String> {
    let folders = fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten();
    let ours = folders.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"harbormint-"));
    ours.filter_map(|folder| derive(&folder.path(), port).ok()).collect()
}

/// Where this user's guardians keep what need not outlast a reboot.
pub(crate) fn user_folder() -> PathBuf {
    format!("{SHARED_MEMORY}/harbormint-{}", geteuid().as_raw()).into()
}

impl Door {
    pub fn locked(password: &[u8]) -> Result<Self, Error> {
        if String::from_utf8_lossy(password).chars().count() < PASSWORD_CHARS_MIN {
            let need = format!("the dashboard's password needs {PASSWORD_CHARS_MIN} characters");
            return Err(Error::Config(need));
        }
        Ok(Self::Password(digest(password)))
    }

<<<<<<< HEAD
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
||||||| c2d3a44c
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
=======
    /// Makes the secret in `folder` if it is missing. A guardian that cannot still runs.
    pub fn local(folder: &Path, port: u16) -> Self {
        let password = make_secret(folder).and_then(|()| derive(folder, port));
        let password = password.inspect_err(|error| {
            let folder = folder.display();
            tracing::warn!(%folder, %error, "the dashboard is closed: give it a password file");
        });
        Self::Local(password.ok().map(|it| digest(it.as_bytes())))
    }

    /// The time that it takes to compare hashes says nothing of the password.
    fn admits(self, caller: IpAddr, headers: &HeaderMap) -> bool {
        offered(headers).is_some_and(|offered| match self {
            Self::Local(right) => caller.to_canonical().is_loopback() && Some(offered) == right,
            Self::Password(right) => offered == right,
        })
>>>>>>> refused
    }
}

pub(super) async fn guard(
    State(door): State<Door>,
    Extension((caller, _)): Extension<(SocketAddr, Allowance)>,
    request: Request,
    next: Next,
) -> Response {
<<<<<<< HEAD
    let Err(why) = door.admit(caller.ip(), request.headers()) else {
        return next.run(request).await;
    };
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="Harbormint", charset="UTF-8""#)];
    (StatusCode::UNAUTHORIZED, challenge, why).into_response()
||||||| c2d3a44c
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
=======
    let why = match door {
        _ if door.admits(caller.ip(), request.headers()) => return next.run(request).await,
        Door::Local(_) => "Run `harbormint status --link` on the guardian's machine for a link.\n",
        Door::Password(_) => "This dashboard needs its password.\n",
    };
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="Harbormint", charset="UTF-8""#)];
    (StatusCode::UNAUTHORIZED, challenge, why).into_response()
}

/// Makes `folder` if it is missing, and fails unless it is this user's alone.
pub(super) fn claim(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let found = fs::symlink_metadata(folder)?;
    if found.uid() != geteuid().as_raw() || found.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user can write there"));
    }
    Ok(())
}

fn make_secret(folder: &Path) -> io::Result<()> {
    claim(folder)?;
    let mut draft = NamedTempFile::new_in(folder)?;
    draft.write_all(&rand::random::<[u8; 32]>())?;
    match draft.persist_noclobber(folder.join(SECRET_FILE)) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}

/// Each port has its own, since another port may be a tunnel to somebody else's guardian.
fn derive(folder: &Path, port: u16) -> io::Result<String> {
    let file = folder.join(SECRET_FILE);
    // Any user can make such a folder, and put a pipe or a link there.
    let found = fs::symlink_metadata(&file)?;
    if !found.is_file() || found.len() != 32 {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let derived = hash("harbormint/1/dashboard-secret", &(fs::read(file)?, port));
    Ok(hex::encode(&derived.0[..16]))
>>>>>>> refused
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
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn admits(door: Door, caller: &str, pair: Option<&str>) -> bool {
        let basic = |pair| format!("Basic {}", BASE64_STANDARD.encode(pair)).parse().unwrap();
        let headers = HeaderMap::from_iter(pair.map(|pair| (AUTHORIZATION, basic(pair))));
<<<<<<< HEAD
        door.admit(caller.parse().unwrap(), &headers).is_ok()
||||||| c2d3a44c
    fn admits(door: Door, caller: &str, headers: &[(&'static str, &str)]) -> bool {
        let parse = |(name, value): &(&str, &str)| (name.parse().unwrap(), value.parse().unwrap());
        let mut request = Request::default();
        *request.headers_mut() = headers.iter().map(parse).collect();
        door.admits(caller.parse().unwrap(), &request)
=======
        door.admits(caller.parse().unwrap(), &headers)
>>>>>>> refused
    }

    #[test]
    fn with_no_password_set_it_takes_both_this_machine_and_the_users_secret() {
<<<<<<< HEAD
        let (door, pair) =
            (Door::Local(7402), |port| format!(":{}", local_password::own(port).unwrap()));
        for caller in ["127.0.0.1", "::ffff:127.0.0.1", "::1"] {
            assert!(admits(door, caller, Some(&pair(7402))));
            assert!(!admits(door, caller, Some(&pair(7403))) && !admits(door, caller, None));
||||||| c2d3a44c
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
=======
        let folder = tempfile::tempdir().unwrap();
        let pair = |port| format!(":{}", derive(folder.path(), port).unwrap());
        for door in [0, 1].map(|_| Door::local(folder.path(), 7402)) {
            for caller in ["127.0.0.1", "::ffff:127.0.0.1", "::1"] {
                assert!(admits(door, caller, Some(&pair(7402))));
                assert!(!admits(door, caller, Some(&pair(7403))) && !admits(door, caller, None));
            }
            assert!(!admits(door, "192.0.2.1", Some(&pair(7402))));
>>>>>>> refused
        }
<<<<<<< HEAD
        assert!(!admits(door, "192.0.2.1", Some(&pair(7402))));
||||||| c2d3a44c
=======
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        let closed = Door::local(folder.path(), 7402);
        assert!(!admits(closed, "::1", Some(&pair(7402))) && !admits(closed, "::1", None));
>>>>>>> refused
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
