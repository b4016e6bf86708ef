//! How long batches that a quorum holds have waited to be committed.
//!
//! A leader can show each guardian whatever it likes, and can have heartbeats finalized. It cannot
//! feign a commit. So this is the measure of progress that holds whatever the cheats do.

use std::time::Duration;

use crate::{Tip, block::Place};

pub(crate) struct Backlog {
    /// We time one batch of a lane at a time.
    waits: Vec<Option<(Place, Duration)>>,
    /// The time that has counted in this term.
    term_age: Duration,
}

impl Backlog {
    pub fn new(guardians: usize) -> Self {
        Self { waits: vec![None; guardians], term_age: Duration::ZERO }
    }

    /// Notes that time has `passed`, how far a quorum could order each lane, and what is ordered.
    pub fn update(&mut self, passed: Duration, held: &[Place], ordered: &[Tip]) {
        self.term_age += passed;
        for ((wait, &held), ordered) in self.waits.iter_mut().zip(held).zip(ordered) {
            // Beyond what is held, the batch was on a branch that has lost.
            wait.take_if(|(place, _)| *place <= ordered.place() || *place > held);
            match wait {
                Some((_, waited)) => *waited += passed,
                None if held > ordered.place() => *wait = Some((held, Duration::ZERO)),
                None => {}
            }
        }
    }

    pub fn begin_term(&mut self) {
        self.term_age = Duration::ZERO;
    }

    /// The longest wait, as far as it falls in this term.
    pub fn longest_in_term(&self) -> Duration {
        self.longest().min(self.term_age)
    }

    /// Whether a batch still waits that this term's leader has inherited.
    pub fn is_inherited(&self) -> bool {
        self.longest() > self.term_age
    }

    fn longest(&self) -> Duration {
        self.waits.iter().flatten().map(|(_, waited)| *waited).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simplex::pacemaker::complaints::{ComplaintTimeout, Complaints};

    const SECOND: Duration = Duration::from_secs(1);

    fn tip(sequence: u64) -> Tip {
        Tip { sequence, ..Tip::default() }
    }

    #[test]
    fn a_wait_ends_with_its_commit_or_its_branch() {
        for (held, ordered, seconds) in [(9, 4, 2), (9, 5, 0), (4, 0, 0)] {
            let mut backlog = Backlog::new(1);
            (0..2).for_each(|_| backlog.update(SECOND, &[tip(5).place()], &[tip(0)]));
            backlog.update(SECOND, &[tip(held).place()], &[tip(ordered)]);
            assert_eq!(backlog.longest_in_term(), SECOND * seconds);
        }
    }

    #[test]
    fn a_leader_answers_for_what_it_proposes_and_never_commits_but_only_in_its_own_term() {
        let (mut backlog, mut complaints) = (Backlog::new(4), Complaints::new(4));
        let patience = ComplaintTimeout { timeout: SECOND, slow_view: Duration::ZERO };
        let (held, now) = ([tip(5).place(); 4], std::time::SystemTime::UNIX_EPOCH);
        (0..100).for_each(|_| backlog.update(SECOND, &held, &[tip(0); 4]));
        backlog.begin_term();
        for second in 1..12 {
            backlog.update(SECOND, &held, &[tip(0); 4]);
            complaints.proposed(&[tip(5); 4], patience, now + SECOND * second);
            complaints.held(&held, patience, now + SECOND * second);
            complaints.uncommitted(backlog.longest_in_term(), patience);
            assert_eq!(complaints.is_complaining(), second > 8);
        }
    }
}
