//! Stops the views while there is nothing to order.
//!
//! Each guardian reports its [`Activity`]. One that waits for something says so, and all who hear
//! that watch the leader, whose heartbeats go on while anybody waits or watches. Only waiting is
//! passed on, so guardians cannot keep each other awake.
//!
//! So nobody's timeouts run unless the leader has been told, whatever the cheats say to whom. They
//! can keep the mint awake, which costs ten empty views a second.

use std::time::{Duration, SystemTime};

use crate::{elapsed, wire::Activity};

/// For how many leader timeouts we go on watching once nobody waits. Heartbeats meanwhile bring
/// long timeouts down again.
const LINGER_TIMEOUTS: u32 = 4;

pub(crate) struct Quiescence {
    activity: Activity,
    /// When we or a peer last waited.
    waited_at: SystemTime,
    /// When we were last idle.
    idle_at: SystemTime,
    /// Whether we are idle, and so are all peers that we hear.
    is_quiet: bool,
}

impl Quiescence {
    pub fn new(now: SystemTime) -> Self {
        let idle_at = SystemTime::UNIX_EPOCH;
        Self { activity: Activity::Waiting, waited_at: now, idle_at, is_quiet: false }
    }

    /// Takes whether we wait, and what the busiest peer does. Returns whether peers must be told.
    pub fn update(
        &mut self,
        is_waiting: bool,
        peers: Activity,
        timeout: Duration,
        now: SystemTime,
    ) -> bool {
        let before = (self.is_idle(), self.is_quiet);
        if self.is_idle() {
            self.idle_at = now;
        }
        if is_waiting || peers == Activity::Waiting {
            self.waited_at = now;
        }
        self.activity = if is_waiting {
            Activity::Waiting
        } else if elapsed(self.waited_at, now) < timeout * LINGER_TIMEOUTS {
            Activity::Watching
        } else {
            Activity::Idle
        };
        self.is_quiet = self.is_idle() && peers == Activity::Idle;
        before != (self.is_idle(), self.is_quiet)
    }

    pub fn activity(&self) -> Activity {
        self.activity
    }

    pub fn is_idle(&self) -> bool {
        self.activity == Activity::Idle
    }

    /// Whether no heartbeat is wanted, and reports may be rare.
    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    /// When we will have been awake for `grace`, unless we are idle.
    pub fn excused_until(&self, grace: Duration) -> Option<SystemTime> {
        (!self.is_idle()).then(|| self.idle_at + grace)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_peer_that_only_watches_gets_heartbeats_but_keeps_nobody_watching() {
        let at = |seconds| SystemTime::UNIX_EPOCH + SECOND * seconds;
        let mut state = Quiescence::new(at(0));
        let mut after = |is_waiting, peers, seconds| {
            state.update(is_waiting, peers, SECOND, at(seconds));
            (state.activity(), state.is_quiet())
        };
        assert_eq!(after(false, Activity::Watching, 3), (Activity::Watching, false));
        assert_eq!(after(false, Activity::Watching, 4), (Activity::Idle, false));
        assert_eq!(after(false, Activity::Idle, 5), (Activity::Idle, true));
        assert_eq!(after(false, Activity::Waiting, 6), (Activity::Watching, false));
        assert_eq!(after(true, Activity::Idle, 7), (Activity::Waiting, false));
    }
}
