//! As leader, lets its proposals out only just before its followers would give up on it.

use std::time::SystemTime;

use harbormint_ordering::Vote;

use super::rig::{Attacker, Cheat, Letter};

/// The part of the leader timeout that it dares to use.
const DARING: f64 = 0.9;

#[derive(Default)]
pub struct Dawdle {
    release: Option<SystemTime>,
}

impl Attacker for Dawdle {
    /// A leader's first vote for a block is what proposes it.
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if !cheat.is_leading || !matches!(letter.vote(), Some(Vote::Notarize(_))) {
            return;
        }
        let (now, pause) = (cheat.now(), cheat.timing.leader_timeout.mul_f64(DARING * cheat.share));
        // Each pause counts from the last release, so that no two are a timeout apart.
        let due = [self.release, self.release.map(|last| last + pause)];
        let release = due.into_iter().flatten().find(|at| *at >= now).unwrap_or(now);
        self.release = Some(release);
        cheat.post_after(release.duration_since(now).unwrap_or_default(), letter.clone());
        letter.peers.clear();
        cheat.did("delayed_proposal");
    }
}
