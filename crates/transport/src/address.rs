//! Addresses as operators write them.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use commonware_p2p::Ingress;
use commonware_utils::Hostname;

use crate::Error;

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

/// Where to listen in order to be reached at `public`, which is `host:port` or a URL with a port.
pub fn every_interface(public: &str) -> Option<SocketAddr> {
    let (host, port) = public.trim_end_matches('/').rsplit_once(':')?;
    let port = port.parse().ok()?;
    let is_v6 = host.ends_with(']');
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
    fn an_ipv6_address_is_listened_for_on_ipv6() {
        let listen = |public| every_interface(public).map(|address| address.to_string());
        assert_eq!(listen("[2001:db8::1]:7400").unwrap(), "[::]:7400");
        assert_eq!(listen("http://[2001:db8::1]:7402/").unwrap(), "[::]:7402");
        assert_eq!(listen("http://alpha:7402").unwrap(), "0.0.0.0:7402");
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
