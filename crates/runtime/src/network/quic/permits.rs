//! Which of the callers whom the operator does not know may use QUIC.
//!
//! Each such link takes memory and a socket, so a port has few permits. When all are taken, they go
//! to the links that bring the most useful work. A link cannot be made to go back to TCP, so the one
//! that makes way is closed, and its client dials again.

use std::{
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Weak},
};

use commonware_utils::sync::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::network::limits::{
    EARNED_LINKS_MAX, EARNED_LINKS_PER_SOURCE_MAX, OUTWORK_TIMES, WORK_LIFE,
};

/// One port's permits.
#[derive(Default)]
pub struct Permits(Mutex<Vec<Weak<Permit>>>);

/// Lets one link use QUIC, until it is dropped or revoked.
pub struct Permit {
    source: IpAddr,
    work: Arc<Work>,
    revocation: Notify,
}

/// How many pieces of useful work a link has brought, each fading with its age.
pub struct Work(Mutex<(f64, Instant)>);

impl Permits {
    /// A permit for the link from `address` that has brought `work`, at the cost of another's if need be.
    pub fn take(&self, address: IpAddr, work: &Arc<Work>) -> Option<Arc<Permit>> {
        let source = match address.to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
            ip => ip,
        };
        let mut issued = self.0.lock();
        let mut held = Vec::from_iter(issued.iter().filter_map(Weak::upgrade));
        let held_by = |source| held.iter().filter(|it| it.source == source).count();
        let own = held_by(source);
        let has_its_part = own >= EARNED_LINKS_PER_SOURCE_MAX;
        if has_its_part || held.len() >= EARNED_LINKS_MAX {
            // A source's links share its claim. Among links that are all idle, only their number counts.
            let claim = |work: &Work, links: usize| (1.0 + work.add(0.0)) / links as f64;
            let rivals = held.iter().enumerate();
            let (place, weakest) = rivals
                .filter(|(_, it)| !has_its_part || it.source == source)
                .map(|(place, it)| (place, claim(&it.work, held_by(it.source))))
                .min_by(|a, b| a.1.total_cmp(&b.1))?;
            if claim(work, own + usize::from(!has_its_part)) <= OUTWORK_TIMES * weakest {
                return None;
            }
            held.swap_remove(place).revocation.notify_one();
        }
        let permit = Arc::new(Permit { source, work: work.clone(), revocation: Notify::new() });
        *issued = held.iter().chain([&permit]).map(Arc::downgrade).collect();
        Some(permit)
    }
}

impl Permit {
    /// Returns, once, if another link has taken its place.
    pub async fn revoked(&self) {
        self.revocation.notified().await;
    }
}

impl Work {
    /// Returns the new count.
    pub fn add(&self, pieces: f64) -> f64 {
        let ((count, as_of), now) = (&mut *self.0.lock(), Instant::now());
        let age = now - std::mem::replace(as_of, now);
        *count = *count * (-age.div_duration_f64(WORK_LIFE)).exp() + pieces;
        *count
    }
}

impl Default for Work {
    fn default() -> Self {
        Self(Mutex::new((0.0, Instant::now())))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    fn work(pieces: u32) -> Arc<Work> {
        let work = Arc::<Work>::default();
        work.add(pieces.into());
        work
    }

    fn ask(permits: &Permits, host: u8, pieces: u32) -> Option<Arc<Permit>> {
        permits.take([192, 0, 2, host].into(), &work(pieces))
    }

    /// Drops the permits that are revoked, as their links would, and counts the rest.
    fn left(held: &mut Vec<Arc<Permit>>) -> usize {
        let context = &mut Context::from_waker(Waker::noop());
        held.retain(|it| pin!(it.revoked()).poll(context).is_pending());
        held.len()
    }

    #[tokio::test(start_paused = true)]
    async fn one_source_gets_few_permits_and_all_together_a_fixed_number() {
        let permits = Permits::default();
        let from = |subnet: u16, host| {
            permits.take(Ipv6Addr::new(0x2001, 0xdb8, subnet, host, 0, 0, 0, 1).into(), &work(1))
        };
        let mut held: Vec<_> = (0..100).filter_map(|host| from(0, host)).collect();
        assert_eq!(held.len(), EARNED_LINKS_PER_SOURCE_MAX);
        held.extend((1..100).filter_map(|subnet| from(subnet, 1)));
        assert_eq!(left(&mut held), EARNED_LINKS_MAX);
        assert!(from(0, 1).is_none());
        held.remove(0);
        assert!(from(0, 1).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn clients_at_eight_addresses_leave_a_permit_for_a_ninth() {
        let permits = Permits::default();
        let mut held = (0..=u8::MAX).filter_map(|call| ask(&permits, call % 8, 1)).collect();
        let ninth = ask(&permits, 8, 1);
        assert!(ninth.is_some(), "its link stays on TCP");
        assert_eq!(left(&mut held), EARNED_LINKS_MAX - 1);
        assert!((0..8).all(|host| ask(&permits, host, 1).is_none()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_gateway_gets_a_permit_from_any_crowd_and_keeps_it() {
        // The second crowd is behind the gateway's own address.
        for addresses in [200, 1] {
            let permits = Permits::default();
            let crowd = |pieces| {
                Vec::from_iter((0..200).filter_map(|it| ask(&permits, it % addresses, pieces)))
            };
            let _first = crowd(10);
            let mut gateway = Vec::from_iter(ask(&permits, 0, 1_000));
            let _later = crowd(100);
            assert_eq!(left(&mut gateway), 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_was_brought_long_ago_holds_no_permit() {
        let permits = Permits::default();
        let _held = Vec::from_iter((0..200).filter_map(|host| ask(&permits, host, 1_000_000)));
        assert!(ask(&permits, 200, 100).is_none());
        tokio::time::advance(12 * WORK_LIFE).await;
        assert!(ask(&permits, 200, 100).is_some());
    }
}
