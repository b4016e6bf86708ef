//! Addresses as operators write them.

use commonware_p2p::Ingress;
use commonware_utils::Hostname;

use crate::Error;

/// Reads `10.0.0.1:7000`, `[::1]:7000` or `mint.example.org:7000`. Names resolve at each dial.
pub fn parse(address: &str) -> Result<Ingress, Error> {
    let named = || {
        let (host, port) = address.rsplit_once(':')?;
        Some(Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? })
    };
    let numeric = address.parse().ok().map(Ingress::Socket);
    numeric.or_else(named).ok_or_else(|| Error::Address(address.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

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
