//! Keeps a dialler on TCP where QUIC connects and then falls silent or is throttled, as behind a
//! firewall. Each such end stops the link for seconds.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use commonware_utils::sync::Mutex;
use tokio::time::Instant;

use crate::network::limits::{BACKOFF_MAX, SILENCE_TIMEOUT, STEADY_AFTER};

/// For each address, the last wait and when it ends.
#[derive(Default)]
pub struct Backoff(Mutex<BTreeMap<SocketAddr, (Duration, Instant)>>);

impl Backoff {
    pub fn allows(&self, address: SocketAddr) -> bool {
        self.0.lock().get(&address).is_none_or(|(_, until)| Instant::now() >= *until)
    }

    /// The first failure is most likely an outage of the whole path, and costs no wait.
    pub fn note_failure(&self, address: SocketAddr, lasted: Duration) {
        let mut waits = self.0.lock();
        let wait = match waits.get(&address).filter(|_| lasted < STEADY_AFTER) {
            Some((last, _)) => (*last * 2).clamp(SILENCE_TIMEOUT, BACKOFF_MAX),
            None => Duration::ZERO,
        };
        waits.insert(address, (wait, Instant::now() + wait));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_doubles_while_connections_keep_failing_and_ends_with_one_that_lasts() {
        let (backoff, address) = (Backoff::default(), ([10, 0, 0, 1], 7400).into());
        let wait_after = |lasted_s| {
            backoff.note_failure(address, Duration::from_secs(lasted_s));
            backoff.0.lock()[&address].0.as_secs()
        };
        assert_eq!([5; 11].map(wait_after), [0, 3, 6, 12, 24, 48, 96, 192, 384, 600, 600]);
        assert!(!backoff.allows(address) && backoff.allows(([10, 0, 0, 2], 7400).into()));
        assert!(wait_after(60) == 0 && backoff.allows(address));
    }
}
