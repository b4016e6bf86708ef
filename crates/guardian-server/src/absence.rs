//! Which guardians a switch to a staged program need not wait for.

use std::time::{Duration, SystemTime};

use harbormint_protocol::GuardianId;

use crate::limits::TRIAL_TIMEOUT;

/// Peers report each second, and a guardian looks as often. A longer gap is an interruption.
const GAP_MAX: Duration = Duration::from_secs(TRIAL_TIMEOUT.as_secs() / 4);

/// A peer's silence counts only while this guardian runs, and hears enough others for a quorum.
/// One that was paused or cut off would take everybody for absent.
pub(super) struct Absence {
    listening_since: SystemTime,
    last_look: SystemTime,
}

impl Absence {
    pub fn since(now: SystemTime) -> Self {
        Self { listening_since: now, last_look: now }
    }

    /// `peers` has when each was last heard. One that is only restarting is waited for.
    pub fn among(
        &mut self,
        peers: &[(GuardianId, Option<SystemTime>)],
        quorum: usize,
        now: SystemTime,
    ) -> Vec<GuardianId> {
        let is_recent = |at: SystemTime| now < at + GAP_MAX;
        let heard = peers.iter().filter(|(_, last)| last.is_some_and(is_recent)).count();
        if !is_recent(self.last_look) || heard + 1 < quorum {
            self.listening_since = now;
        }
        self.last_look = now;
        let silent_since = |last: Option<SystemTime>| {
            last.unwrap_or(self.listening_since).max(self.listening_since)
        };
        let absent = peers.iter().filter(|(_, last)| now >= silent_since(*last) + TRIAL_TIMEOUT);
        absent.map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of these seconds at which a peer counts as absent. One of three falls silent at second 0.
    fn first_absence(
        looks: impl Iterator<Item = u64>,
        hears_the_rest: impl Fn(u64) -> bool,
    ) -> u64 {
        let at = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        let (mut absence, mut last) = (Absence::since(at(0)), 0);
        for second in looks {
            last = if hears_the_rest(second) { second } else { last };
            let peers =
                [(1, last), (2, last), (3, 0)].map(|(id, it)| (GuardianId(id), Some(at(it))));
            let absent = absence.among(&peers, 3, at(second));
            if !absent.is_empty() {
                assert_eq!(absent, [GuardianId(3)]);
                return second;
            }
        }
        panic!("nobody is absent")
    }

    #[test]
    fn a_guardians_own_pause_or_cut_is_no_evidence_that_another_is_down() {
        assert_eq!(first_absence(0..99, |_| true), 20);
        assert_eq!(first_absence((0..2).chain(30..99), |_| true), 50);
        assert_eq!(first_absence(0..99, |second| second > 30), 50);
    }
}
