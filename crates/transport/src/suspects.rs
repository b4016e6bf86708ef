//! The network addresses that have lately sent more bad work than good.
//!
//! A connection is free, so a bad name must outlast it. A suspect is never refused, since honest
//! members may share its address: it only waits its turn among the other suspects.

use std::{
    collections::BTreeMap,
    mem,
    net::{IpAddr, Ipv6Addr},
    time::SystemTime,
};

use crate::limits::{DEBT_MAX, DEBT_PER_OFFENCE, DEBT_TOLERATED, DEBTORS_MAX, SUSPICION};

/// What each address owes, in two generations, so that forgetting costs nothing.
#[derive(Default)]
pub struct Suspects {
    young: BTreeMap<IpAddr, usize>,
    old: BTreeMap<IpAddr, usize>,
    young_since: Option<SystemTime>,
}

impl Suspects {
    /// Whether work from `address` should wait behind everyone else's.
    pub fn contains(&mut self, address: IpAddr, now: SystemTime) -> bool {
        self.debt(address, now).is_some_and(|debt| *debt > DEBT_TOLERATED)
    }

    /// Notes that something from `address` was costly and bad.
    pub fn blame(&mut self, address: IpAddr, now: SystemTime) {
        let debt = self.debt(address, now).map_or(0, |debt| *debt);
        self.young.insert(source(address), DEBT_MAX.min(debt + DEBT_PER_OFFENCE));
    }

    /// Notes that something from `address` was sound.
    pub fn credit(&mut self, address: IpAddr, now: SystemTime) {
        if let Some(debt) = self.debt(address, now) {
            *debt = debt.saturating_sub(1);
        }
    }

    fn debt(&mut self, address: IpAddr, now: SystemTime) -> Option<&mut usize> {
        let age = now.duration_since(*self.young_since.get_or_insert(now)).unwrap_or(SUSPICION);
        if age >= SUSPICION || self.young.len() >= DEBTORS_MAX {
            self.old = mem::take(&mut self.young);
            self.young_since = Some(now);
        }
        let source = source(address);
        self.young.get_mut(&source).or_else(|| self.old.get_mut(&source))
    }
}

/// Whoever has one IPv6 address has its whole /64.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: SystemTime = SystemTime::UNIX_EPOCH;

    #[test]
    fn a_flood_marks_its_network_for_a_while_and_a_few_offences_do_not() {
        let [forger, neighbour, busy] = ["1::1", "1::2", "2::1"].map(|text| text.parse().unwrap());
        let mut suspects = Suspects::default();
        for _ in 0..100 {
            suspects.blame(forger, START);
            suspects.blame(busy, START);
            (0..DEBT_PER_OFFENCE).for_each(|_| suspects.credit(busy, START));
        }
        assert!(!suspects.contains(busy, START));
        assert!(suspects.contains(neighbour, START + SUSPICION));
        assert!(!suspects.contains(forger, START + 2 * SUSPICION));
    }
}
