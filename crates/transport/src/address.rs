//! Addresses as operators write them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use commonware_p2p::Ingress;
use commonware_utils::Hostname;
use socket2::SockRef;

use crate::{Error, http::proxy::Proxy};

/// Why members must not be sent to a gateway's URL.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadGateway {
    #[error("expected a URL such as https://mint.example.org for the gateway, and not {0:?}")]
    NoUrl(String),
    #[error("the gateway {0:?} needs https://, or anyone on the way could read what members send")]
    InTheClear(String),
    #[error("the gateway {0:?} needs Tor: set ALL_PROXY to its SOCKS port")]
    NeedsTor(String),
}

/// Reads `10.0.0.1:7000`, `[::1]:7000` or `mint.example.org:7000`. Names resolve at each dial.
pub(crate) fn parse(address: &str) -> Result<Ingress, Error> {
    let named = || {
        let (host, port) = address.rsplit_once(':')?;
        Some(Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? })
    };
    let numeric = address.parse().ok().map(Ingress::Socket);
    numeric.or_else(named).ok_or_else(|| Error::Address(address.to_owned()))
}

/// Fails unless guardians could dial `address`.
pub fn check(address: &str) -> Result<(), Error> {
    let is_dialable = match parse(address)? {
        Ingress::Socket(socket) => !socket.ip().is_unspecified() && !socket.ip().is_multicast(),
        // No top-level domain is a number, so this is a mistyped IPv4 address.
        Ingress::Dns { host, .. } => {
            host.as_str().rsplit('.').next().is_some_and(|top| top.parse::<u64>().is_err())
        }
    };
    is_dialable.then_some(()).ok_or_else(|| Error::Address(address.to_owned()))
}

/// Whether clients could call paths under `url`.
pub fn is_base_url(url: &str) -> bool {
    let is_base = |it: reqwest::Url| {
        let place = it.host_str().zip(it.port_or_known_default().filter(|port| *port > 0));
        place.is_some_and(|(host, port)| check(&format!("{host}:{port}")).is_ok())
            && it.query().is_none()
            && it.fragment().is_none()
    };
    ["http://", "https://"].iter().any(|scheme| url.starts_with(scheme))
        && !url.contains(char::is_whitespace)
        && url.parse().is_ok_and(is_base)
}

/// Reads an option that says where one program finds a server. Unlike a URL that is published, it
/// may have any host that this machine understands.
pub fn server_url(text: &str) -> Result<String, &'static str> {
    let is_base = |it: reqwest::Url| {
        ["http", "https"].contains(&it.scheme()) && it.query().or(it.fragment()).is_none()
    };
    let text = text.trim();
    let url = text.parse().is_ok_and(is_base).then(|| text.into());
    url.ok_or("expected a URL such as https://reserve.example.org")
}

/// Fails unless members can call `url` in private: with TLS, through Tor, or on a local network.
pub fn check_gateway(url: &str) -> Result<(), BadGateway> {
    let host = host_of(url).ok_or_else(|| BadGateway::NoUrl(url.into()))?;
    let is_off_the_internet = match host.trim_matches(['[', ']']).parse() {
        Ok(IpAddr::V4(ip)) => ip.is_loopback() || ip.is_private(),
        Ok(IpAddr::V6(ip)) => ip.is_loopback() || ip.is_unique_local(),
        Err(_) => (host.rsplit_once('.')).is_none_or(|(_, top)| {
            ["onion", "localhost", "local", "internal", "test"].contains(&top)
        }),
    };
    let is_private = is_off_the_internet || url.starts_with("https://");
    is_private.then_some(()).ok_or_else(|| BadGateway::InTheClear(url.into()))
}

/// [`check_gateway`] for a member who is about to call. Without Tor, the name of an onion service
/// would go to the member's resolver.
pub fn check_gateway_via(url: &str, proxy: &Proxy) -> Result<(), BadGateway> {
    if host_of(url).is_some_and(|host| host.ends_with(".onion")) && !proxy.covers(url) {
        return Err(BadGateway::NeedsTor(url.into()));
    }
    check_gateway(url)
}

fn host_of(url: &str) -> Option<String> {
    let parsed = reqwest::Url::parse(url).ok().filter(|_| is_base_url(url))?;
    parsed.host_str().map(String::from)
}

/// Where to listen in order to be reached at `public`, which is `host:port` or a URL with a port.
///
/// That is both IPv4 and IPv6 where one socket can take both, since an amendment or a new record
/// for its name may move the host from one to the other.
pub fn every_interface(public: &str) -> Option<SocketAddr> {
    let (host, port) = public.trim_end_matches('/').rsplit_once(':')?;
    let port = port.parse().ok()?;
    let takes_both = |socket: UdpSocket| SockRef::from(&socket).only_v6().is_ok_and(|only| !only);
    let is_v6 =
        host.ends_with(']') || UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok_and(takes_both);
    Some(if is_v6 {
        (Ipv6Addr::UNSPECIFIED, port).into()
    } else {
        (Ipv4Addr::UNSPECIFIED, port).into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gateway_that_is_off_the_internet_may_lack_tls() {
        for host in ["127.0.0.1:1", "[::1]", "10.1.2.3", "[fd00::1]", "node0", "a.local", "a.onion"]
        {
            assert!(check_gateway(&format!("http://{host}")).is_ok(), "{host}");
        }
        for host in ["mint.example", "192.0.2.1", "[2001:db8::1]", "localhost.example"] {
            let plain = check_gateway(&format!("http://{host}"));
            assert!(matches!(plain, Err(BadGateway::InTheClear(_))), "{host}");
            assert!(check_gateway(&format!("https://{host}")).is_ok(), "{host}");
        }
        assert!(check_gateway_via("http://a.onion", &Proxy::default()).is_err());
    }

    #[test]
    fn an_address_of_either_kind_is_listened_for_on_both() {
        let listen = |public| every_interface(public).map(|address| address.to_string());
        assert_eq!(listen("[2001:db8::1]:7400").unwrap(), "[::]:7400");
        assert_eq!(listen("http://[2001:db8::1]:7402/").unwrap(), "[::]:7402");
        assert_eq!(listen("http://192.0.2.1:7402").unwrap(), "[::]:7402");
        assert_eq!([listen("https://alpha"), listen("http://[::1]")], [None, None]);
    }

    #[test]
    fn reads_numbers_and_names_and_nothing_else() {
        assert!(matches!(parse("10.0.0.1:7000"), Ok(Ingress::Socket(_))));
        assert!(matches!(parse("[::1]:7000"), Ok(Ingress::Socket(_))));
        assert!(matches!(parse("alpha:7000"), Ok(Ingress::Dns { port: 7000, .. })));
        for bad in ["", "alpha", ":7000", "alpha:", "alpha:70000", "http://alpha:7000", "::1:70"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    #[test]
    fn addresses() {
        let target =
            Target::new("network address", ["10.0.0.1:7000", "[::1]:7000", "a.b-c.org:7000"]);
        target.text().run(|bytes| super::parse(str::from_utf8(bytes).ok()?).ok(), drop);
    }
}
