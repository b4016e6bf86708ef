//! From the guardians' codes to the roster. A code comes from a stranger, so all of it is checked.

use std::{
    collections::BTreeSet,
    fmt,
    net::{Ipv6Addr, ToSocketAddrs},
    str::FromStr,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Federation, Guardian, GuardianCode, GuardianId};
use harbormint_transport::address;

/// A host, and the first of a guardian's three ports.
#[derive(Clone, Debug)]
pub struct Site {
    host: String,
    port: u16,
}

const PORT_DEFAULT: u16 = 7400;
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(5);
pub const NAME_CHARS_MAX: usize = 64;

/// The order of the codes does not matter, so that all who have the same ones get one roster.
pub fn from_codes(codes: &[GuardianCode]) -> Result<Vec<Guardian>> {
    let (mut guardians, mut names) = (Vec::new(), BTreeSet::new());
    for (number, GuardianCode { identity, name, address }) in (1..).zip(codes) {
        let read = || anyhow::Ok(address.parse::<Site>()?.guardian(&parse_name(name)?, *identity));
        let guardian = read().with_context(|| format!("cannot use code number {number}"))?;
        // A cheat is named, so it must not be able to borrow a name.
        let letters = name.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
        ensure!(names.insert(letters), "two of the codes are for {name}");
        address.parse::<Site>()?.check_free(&guardians)?;
        guardians.push(guardian);
    }
    guardians.sort_by_key(|guardian| guardian.identity);
    Ok(guardians)
}

/// Names are printed in terminals and logs.
pub fn parse_name(name: &str) -> Result<String> {
    // After a letter, `escape_debug` leaves alone just what is printable, combining marks included.
    let is_plain = |c: char| match c.is_ascii() {
        true => c.is_ascii_alphanumeric() || " .,&'-_()/+!".contains(c),
        false => format!("a{c}").escape_debug().count() == 2,
    };
    let name = name.trim();
    ensure!(
        (1..=NAME_CHARS_MAX).contains(&name.chars().count()),
        "a name has 1 to {NAME_CHARS_MAX} characters"
    );
    if let Some(bad) = name.chars().find(|c| !is_plain(*c)) {
        bail!("a name cannot have {bad:?} in it");
    }
    Ok(name.into())
}

/// The URL of a gateway or of the reserve.
pub fn parse_url(url: &str) -> Result<String> {
    ensure!(address::is_base_url(url), "expected a URL such as https://mint.example.org");
    Ok(url.into())
}

/// The seat of the guardian that people call `name`.
pub fn seat_of(federation: &Federation, name: &str) -> Result<GuardianId> {
    let mut roster = federation.guardian_ids().zip(federation.guardians());
    let named = roster.find(|(_, it)| it.name.to_lowercase() == name.trim().to_lowercase());
    named.map(|(seat, _)| seat).with_context(|| format!("no guardian is called {name}"))
}

fn ports(guardian: &Guardian) -> [String; 3] {
    let pages = guardian.url.trim_start_matches("http://").trim_end_matches('/');
    [&guardian.peer_address, &guardian.client_address, pages].map(str::to_lowercase)
}

impl Site {
    /// Fails if one of `others` has one of its three ports. Only one of the two could run.
    pub fn check_free<'a>(&self, others: impl IntoIterator<Item = &'a Guardian>) -> Result<()> {
        let ours = ports(&self.guardian("", PublicKey([0; 32])));
        for other in others {
            if let Some(taken) = ports(other).iter().find(|it| ours.contains(it)) {
                return Err(self.clash(other, taken));
            }
        }
        Ok(())
    }

    /// [`Self::check_free`], also where one host has two names. A name that is slow to resolve passes.
    pub fn check_free_in_dns(&self, others: &[Guardian]) -> Result<()> {
        self.check_free(others)?;
        let look_up = |guardian: &Guardian| {
            let (addresses, (found, answer)) = (ports(guardian), mpsc::channel());
            thread::spawn(move || {
                let sockets = addresses.iter().flat_map(|it| it.to_socket_addrs()).flatten();
                found.send(Vec::from_iter(sockets))
            });
            answer
        };
        let deadline = Instant::now() + LOOK_UP_TIMEOUT;
        let wait = |answer: mpsc::Receiver<_>| {
            answer
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
                .unwrap_or_default()
        };
        let theirs = Vec::from_iter(others.iter().map(look_up));
        let ours = wait(look_up(&self.guardian("", PublicKey([0; 32]))));
        for (other, answer) in others.iter().zip(theirs) {
            if let Some(taken) = wait(answer).iter().find(|it| ours.contains(it)) {
                return Err(self.clash(other, taken));
            }
        }
        Ok(())
    }

    fn clash(&self, other: &Guardian, taken: impl fmt::Display) -> Error {
        anyhow!("{} listens at {taken}, and a guardian at {self} needs that port too", other.name)
    }

    /// Its three addresses, as an amendment has them.
    pub fn lines(&self) -> Result<harbormint_protocol::Site> {
        let Guardian { peer_address, client_address, url, .. } =
            self.guardian("", PublicKey([0; 32]));
        Ok(harbormint_protocol::Site {
            peer_address: peer_address.parse()?,
            client_address: client_address.parse()?,
            url: url.parse()?,
        })
    }

    pub fn guardian(&self, name: &str, identity: PublicKey) -> Guardian {
        let Self { host, port } = self;
        Guardian {
            name: name.into(),
            identity,
            peer_address: self.to_string(),
            client_address: format!("{host}:{}", port + 1),
            url: format!("http://{host}:{}", port + 2),
        }
    }
}

impl FromStr for Site {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, port.parse().context("the port is no number")?),
            None => (text, PORT_DEFAULT),
        };
        let is_host = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(numbers) => numbers.parse::<Ipv6Addr>().is_ok(),
            None => host.chars().all(|c| c.is_ascii_alphanumeric() || ".-".contains(c)),
        };
        ensure!(is_host && !host.is_empty(), "expected a name, an IPv4 address or [an IPv6 one]");
        ensure!((1..=u16::MAX - 2).contains(&port), "there is no room for three ports");
        let site = Self { host: host.into(), port };
        address::check(&site.to_string())?;
        Ok(site)
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_founders_share_a_port() {
        let code = |(name, address): (&str, &str)| GuardianCode {
            identity: PublicKey([1; 32]),
            name: name.into(),
            address: address.into(),
        };
        let are_taken = |second| from_codes(&[("a", "quay.org"), ("b", second)].map(code)).is_ok();
        assert_eq!(["quay.org:7400", "QUAY.org:7402", "quay.org:7398"].map(are_taken), [false; 3]);
        assert_eq!(["quay.org:7403", "quay.org:7397", "pier.org"].map(are_taken), [true; 3]);
    }

    #[test]
    fn real_names_are_taken_and_those_that_steer_a_terminal_or_borrow_another_are_not() {
        let longest = "𠮷".repeat(NAME_CHARS_MAX);
        let code = |name: &str| GuardianCode {
            identity: PublicKey([1; 32]),
            name: name.into(),
            address: "quay.org".into(),
        };
        for name in ["St. Mary’s Credit Union", "सहकारी संस्था", "Cafe\u{301} (North)", &longest]
        {
            assert_eq!(
                from_codes(&[code(name).to_string().parse().unwrap()]).unwrap()[0].name,
                name
            );
        }
        for name in ["", "a\nb", "a\u{202e}b", "a\u{200b}b", "a\u{9b}2J", &format!("{longest}a")] {
            assert!(parse_name(name).is_err(), "{name:?}");
        }
        assert!(from_codes(&["Mary's", "Mary’s"].map(code)).is_err());
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;
    use harbormint_protocol::{decode, encode};

    use super::*;

    #[test]
    fn codes() {
        let code = |name: &str, address: &str| GuardianCode {
            identity: PublicKey([1; 32]),
            name: name.into(),
            address: address.into(),
        };
        let seeds = [vec![code("Quay", "quay.org"), code("Café & Co.", "[::1]:65533")]];
        let target =
            Target::new("roster of codes", seeds.map(|it| encode(&it))).with_byte_strings();
        // Behind the decoder, since an error may take a backtrace.
        let check = |codes: Vec<GuardianCode>| {
            for Guardian { name, peer_address, url, .. } in from_codes(&codes).unwrap_or_default() {
                assert!(!name.contains(char::is_control) && url.matches('/').count() == 2);
                assert_eq!(peer_address.parse::<Site>().unwrap().to_string(), peer_address);
            }
        };
        target.run(|bytes| decode(bytes).ok(), check);
    }
}
