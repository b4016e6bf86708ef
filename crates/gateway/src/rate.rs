//! How much one client may ask of the gateway.
//!
//! Each network has a token bucket. The buckets stand in a table of fixed size, placed by a keyed
//! hash. So a crowd of addresses takes no memory, and cannot make the table forget anyone. Two
//! networks may share a slot, but nobody can choose with whom.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    num::NonZeroU32,
    time::{Duration, Instant},
};

use commonware_utils::sync::Mutex;
use harbormint_transport::{TokenBucket, fair::Size};

use crate::limits::{RATE_CALL_BYTES, RATE_SITE_SHARES, RATE_SLOTS};

/// What one IPv4 address, or one IPv6 /64, may ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RateLimit {
    /// In the long run.
    pub calls_per_s: NonZeroU32,
    /// At once, after a rest.
    pub burst_calls: NonZeroU32,
}

pub struct Limiter {
    /// What one call takes of a bucket that gives a second each second.
    call: Duration,
    size: Size,
    started: Instant,
    hasher: RandomState,
    buckets: Mutex<Box<[TokenBucket]>>,
}

impl Limiter {
    pub fn new(RateLimit { calls_per_s, burst_calls }: RateLimit) -> Self {
        let call = Duration::from_nanos(1_000_000_000u64.div_ceil(calls_per_s.get().into()));
        Self {
            call,
            size: Size { per_second: Duration::from_secs(1), burst: call * burst_calls.get() },
            started: Instant::now(),
            hasher: RandomState::new(),
            buckets: Mutex::new(vec![TokenBucket::default(); RATE_SLOTS].into()),
        }
    }

    /// Charges `address` for a call with a body of `bytes`, or says how long it has to wait.
    pub fn charge(&self, address: IpAddr, bytes: usize, now: Instant) -> Result<(), Duration> {
        let now = now.saturating_duration_since(self.started);
        // Even the largest call must be possible.
        let cost = (self.call * bytes.div_ceil(RATE_CALL_BYTES).max(1) as u32).min(self.size.burst);
        let charges: &[_] = match address.to_canonical() {
            IpAddr::V4(address) => &[(self.slot(32, address.to_bits().into()), cost)],
            // Whoever has one address has its /64, and may well have its /48.
            IpAddr::V6(address) => &[
                (self.slot(64, address.to_bits() >> 64), cost),
                (self.slot(48, address.to_bits() >> 80), cost / RATE_SITE_SHARES),
            ],
        };
        // A call that is refused takes from neither, or one site could empty the slots of strangers.
        let mut buckets = self.buckets.lock();
        let waits = charges.iter().map(|&(slot, cost)| buckets[slot].wait(self.size, cost, now));
        if let Some(wait) = waits.max().filter(|wait| !wait.is_zero()) {
            return Err(wait);
        }
        charges.iter().for_each(|&(slot, cost)| buckets[slot].take(self.size, cost, now));
        Ok(())
    }

    fn slot(&self, prefix_bits: u8, prefix: u128) -> usize {
        self.hasher.hash_one((prefix_bits, prefix)) as usize % RATE_SLOTS
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use commonware_utils::NZU32;

    use super::*;

    fn limiter() -> Limiter {
        Limiter::new(RateLimit { calls_per_s: NZU32!(10), burst_calls: NZU32!(50) })
    }

    /// How many of 1,000 calls get through, `after_s` seconds from the start.
    fn passing(limiter: &Limiter, address: &str, bytes: usize, after_s: u64) -> usize {
        let (address, now) =
            (address.parse().unwrap(), limiter.started + Duration::from_secs(after_s));
        (0..1_000).filter(|_| limiter.charge(address, bytes, now).is_ok()).count()
    }

    #[test]
    fn a_burst_passes_and_then_only_the_rate() {
        let limiter = limiter();
        assert_eq!([0, 0, 2, 100].map(|at| passing(&limiter, "10.0.0.1", 0, at)), [50, 0, 20, 50]);
        let now = limiter.started + Duration::from_secs(100);
        assert_eq!(limiter.charge([10, 0, 0, 1].into(), 0, now), Err(Duration::from_millis(100)));
    }

    #[test]
    fn a_large_body_counts_as_several_calls() {
        let sizes = [RATE_CALL_BYTES, 5 * RATE_CALL_BYTES, 500 * RATE_CALL_BYTES];
        assert_eq!(sizes.map(|bytes| passing(&limiter(), "10.0.0.1", bytes, 0)), [50, 10, 1]);
    }

    #[test]
    fn another_form_or_host_of_one_network_gains_nothing() {
        for pair in [["10.0.0.1", "::ffff:10.0.0.1"], ["1:2:3:4::1", "1:2:3:4:ffff::2"]] {
            let limiter = limiter();
            let [first, second] = pair.map(|address| passing(&limiter, address, 0, 0));
            assert!(first > 0 && second == 0, "{pair:?}");
        }
    }

    #[test]
    fn a_whole_site_gets_only_a_few_shares() {
        let limiter = limiter();
        let hosts = (0..=u16::MAX).map(|subnet| Ipv6Addr::new(1, 2, 3, subnet, 0, 0, 0, 1));
        let passed =
            hosts.filter(|host| limiter.charge((*host).into(), 0, limiter.started).is_ok());
        assert!((25 * RATE_SITE_SHARES..=50 * RATE_SITE_SHARES).contains(&(passed.count() as u32)));
    }

    #[test]
    fn a_site_cannot_use_up_the_slots_of_strangers() {
        let limiter = limiter();
        let charge = |address: IpAddr| limiter.charge(address, 1 << 20, limiter.started);
        (0..=u16::MAX).for_each(|net| _ = charge(Ipv6Addr::new(1, 2, 3, net, 0, 0, 0, 1).into()));
        let strangers = (0..1_000).map(|number| Ipv4Addr::from_bits(number).into());
        assert!(strangers.filter(|address| charge(*address).is_err()).count() < 15);
    }

    #[test]
    fn a_crowd_neither_frees_an_offender_nor_shuts_others_out() {
        let limiter = limiter();
        passing(&limiter, "10.0.0.1", 0, 0);
        let crowd = (0..1_000_000).map(|number| Ipv4Addr::from_bits(number).into());
        let refused = crowd.filter(|address| limiter.charge(*address, 0, limiter.started).is_err());
        assert!(refused.count() < 100);
        assert_eq!(passing(&limiter, "10.0.0.1", 0, 0), 0);
    }
}
