//! Finds out first hand whether batches are being ordered.
//!
//! A peer's batch that waits proves nothing, since a cheat can send us one that nobody else will
//! ever see. A batch of our own does. So when a peer's is overdue and none of ours is under way, we
//! put an empty one in our lane: a *canary*. Its fate shows in the status, as `awaited`.
//!
//! Ordering needs no full mesh, so it may work for a guardian that hears fewer than t voters. Such a
//! one sends a canary each second, and the status shows when the last was ordered.

use std::time::SystemTime;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use super::{Replica, lane::Lane};
use crate::{Validator, elapsed, limits::QUIET_REPORT_GAP};

/// A batch is overdue after this many leader timeouts, and the time that the leader is given to
/// fetch a burst. An earlier canary would wait behind that burst, and be held against the leader.
const OVERDUE_TIMEOUTS: u32 = 2;

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// Sends a canary if a batch that we could order is overdue, or if we hear no quorum.
    ///
    /// One canary answers for all batches that came before it, and an empty batch calls for none.
    /// So an idle mint comes to rest, however slow it is and whatever is left in its lanes.
    pub fn send_canary(&mut self, now: SystemTime) {
        let calls_for_one = |(lane, ordered): (&Lane<_>, _)| {
            let patience = self.timing.leader_timeout * OVERDUE_TIMEOUTS + lane.burst_time();
            let last_overdue = lane.reach(ordered, |_, held| held.has_waited(patience, now));
            let overdue = lane.path(ordered, &last_overdue).unwrap_or_default();
            let mut batches = overdue.iter().filter_map(|tip| lane.get(tip));
            batches.any(|held| !held.batch.payload.is_empty() && held.since > self.canary_sent)
        };
        // Even an idle peer reports once in each gap.
        let is_in_doubt = elapsed(self.canary_sent, now) >= QUIET_REPORT_GAP
            && !self.peers.hears_quorum(2 * QUIET_REPORT_GAP, now);
        if self.own.awaited().is_none()
            && (is_in_doubt || self.lanes.iter().zip(&self.head().tips).any(calls_for_one))
        {
            self.canary_sent = now;
            self.append(Bytes::new(), None, 0, now);
        }
    }
}
