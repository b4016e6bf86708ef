//! Reverse proxies that the operator has named, and whom they call for.

use std::{
    net::{IpAddr, SocketAddr},
    str::FromStr,
    sync::Arc,
};

use axum::http::HeaderMap;
use ipnet::IpNet;

/// An address, or a network such as `10.0.0.0/8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network(IpNet);

/// The proxies whose word on a caller's address is taken.
#[derive(Clone, Default)]
pub struct Proxies(Arc<[Network]>);

impl Proxies {
    pub(super) fn new(networks: &[Network]) -> Self {
        Self(networks.into())
    }

    pub(super) fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|Network(network)| network.contains(&address.to_canonical()))
    }

    /// Who has made a call that came from `peer`.
    ///
    /// Each proxy appends its own caller to `X-Forwarded-For`. So the list is read from its end, as
    /// far as named proxies have written it. The caller may have made up the rest.
    pub(super) fn caller(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let lines = headers.get_all("x-forwarded-for").into_iter().rev();
        let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
        let mut caller = peer;
        while self.contains(caller)
            && let Some(earlier) = hops.next().and_then(parse_hop)
        {
            caller = earlier;
        }
        caller
    }
}

/// Some proxies add the port.
fn parse_hop(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.parse().map(|it: SocketAddr| it.ip())).ok()
}

impl FromStr for Network {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let network =
            text.trim().parse().or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from));
        network.map(Self).map_err(|_| "expected an IP address, or a network such as 10.0.0.0/8")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_named_proxies_have_written_is_believed() {
        let proxies = Proxies::new(&["127.0.0.1", " 10.0.0.0/8"].map(|it| it.parse().unwrap()));
        for (peer, lines, caller) in [
            ("192.0.2.9", &["192.0.2.1"][..], "192.0.2.9"),
            ("::ffff:127.0.0.1", &["192.0.2.1"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.7, 192.0.2.1, 10.1.1.1"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.7", "[2001:db8::1]:4711", "10.1.1.1"], "2001:db8::1"),
            ("127.0.0.1", &["192.0.2.7, unknown"], "127.0.0.1"),
            ("127.0.0.1", &[], "127.0.0.1"),
        ] {
            let mut headers = HeaderMap::new();
            lines.iter().for_each(|it| _ = headers.append("x-forwarded-for", it.parse().unwrap()));
            assert_eq!(proxies.caller(peer.parse().unwrap(), &headers).to_string(), caller);
        }
    }
}
