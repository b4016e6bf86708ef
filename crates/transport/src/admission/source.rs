//! Whom a connection is counted against.

use std::net::{IpAddr, Ipv6Addr};

/// An IPv4 address, or an IPv6 /48: whoever has one address of that may well have them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(IpAddr, u8);

impl Source {
    /// Counts the connections of one `kind` apart from the address's others.
    pub(crate) fn apart(self, kind: u8) -> Self {
        Self(self.0, kind)
    }
}

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
            address => address,
        };
        Self(address, 0)
    }
}
