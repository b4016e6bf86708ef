//! Which guardians have denied a deposit since its callers came.
//!
//! "No such deposit" is true only until the transfer is made, and does not say which question it answers.
//! But a guardian answers each question once. So one that has sent more denials than it owed when the
//! callers came has looked since.

use harbormint_protocol::GuardianId;

use crate::sessions::Set;

pub struct Denials {
    /// For each guardian, the questions in its session that no denial has answered,
    owed: Vec<u32>,
    /// and how many of those are older than the callers.
    stale: Vec<u32>,
    pub by: Set,
}

impl Denials {
    pub fn new(guardians: usize) -> Self {
        Self { owed: vec![0; guardians], stale: vec![0; guardians], by: Set::default() }
    }

    /// New callers have come, and nothing that was asked before counts for them.
    pub fn begin_anew(&mut self) {
        self.stale.clone_from(&self.owed);
        self.by = Set::default();
    }

    pub fn asked(&mut self, guardian: GuardianId) {
        self.owed[guardian.index()] += 1;
    }

    pub fn lost_session(&mut self, guardian: GuardianId) {
        (self.owed[guardian.index()], self.stale[guardian.index()]) = (0, 0);
    }

    /// Returns whether this was the last that the guardian owed from before the callers came.
    pub fn hear(&mut self, guardian: GuardianId) -> bool {
        let (owed, stale) = (&mut self.owed[guardian.index()], &mut self.stale[guardian.index()]);
        let was_stale = *stale;
        (*owed, *stale) = (owed.saturating_sub(1), stale.saturating_sub(1));
        if was_stale == 0 {
            self.by.insert(guardian);
        }
        was_stale == 1
    }
}
