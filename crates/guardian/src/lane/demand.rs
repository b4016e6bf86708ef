//! Whether gateways want this guardian to work on a lane.
//!
//! A gateway asks t guardians for a request's shares, and leaves out those that it finds slow. It is
//! cheapest that the same t verify it, since checking an output is most of signing it. So under load
//! a guardian verifies the lanes that it is asked to sign, whatever its place in their line.
//!
//! Gateways may choose differently. But the parts of a lane for which the n−1 others are asked add
//! up to t−1, so at least t−1 of them are asked for more than 1/(f+2) of it.

use harbormint_protocol::ShareForm;

use crate::limits::{DEMAND_BATCH_ENTRIES_MIN, DEMAND_MEMORY_BATCHES};

/// Moving averages over one lane's batches.
#[derive(Default)]
pub(crate) struct Demand {
    entries: f64,
    /// Sampled requests, but for those of older clients, who ask every guardian.
    sampled: f64,
    /// Those of them that we are asked for.
    asked: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Verifier,
    Spare,
    /// Gateways have not chosen, so the lane's line decides.
    InLine,
}

impl Demand {
    /// Counts a batch of so many `entries`, given the shares that are wanted of a `sample` of its requests.
    pub fn add(&mut self, entries: usize, sample: &[Option<ShareForm>], f: usize) -> Role {
        let count = |form| sample.iter().filter(|it| **it == form).count();
        let asked = count(Some(ShareForm::Divided));
        for (average, new) in [
            (&mut self.entries, entries),
            (&mut self.sampled, asked + count(None)),
            (&mut self.asked, asked),
        ] {
            *average += (new as f64 - *average) / DEMAND_MEMORY_BATCHES;
        }
        // A gateway that is not busy asks every guardian too.
        if self.entries < DEMAND_BATCH_ENTRIES_MIN || self.sampled < 0.5 {
            Role::InLine
        } else if self.asked * (f + 2) as f64 > self.sampled {
            Role::Verifier
        } else {
            Role::Spare
        }
    }
}

#[cfg(test)]
mod tests {
    use ShareForm::{Divided, Plain};

    use super::*;

    fn settled(demand: &mut Demand, entries: usize, sample: &[Option<ShareForm>]) -> Role {
        (0..50).map(|_| demand.add(entries, sample, 2)).last().unwrap()
    }

    #[test]
    fn a_busy_lane_is_verified_by_those_who_are_asked_to_sign_a_part_of_it() {
        let (demand, asked) = (&mut Demand::default(), Some(Divided));
        assert_eq!(settled(demand, 20, &[asked, None, None]), Role::Verifier);
        assert_eq!(demand.add(20, &[None], 2), Role::Verifier);
        assert_eq!(settled(demand, 20, &[asked, None, None, None, None]), Role::Spare);
        assert_eq!(settled(demand, 20, &[Some(Plain), Some(Plain), None]), Role::Spare);
    }

    #[test]
    fn the_line_decides_for_a_quiet_lane_and_for_older_clients() {
        for sample in [None, Some(Divided)] {
            assert_eq!(settled(&mut Demand::default(), 2, &[sample]), Role::InLine);
        }
        assert_eq!(settled(&mut Demand::default(), 20, &[Some(Plain); 3]), Role::InLine);
    }
}
