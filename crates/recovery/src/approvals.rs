//! The operators' approvals, which last for one run of the reserve.
//!
//! A board on disk could go back to before a withdrawal. This one begins empty at every start, and
//! takes only approvals that were numbered for its run, so nobody can post an earlier one again.

use std::collections::BTreeMap;

/// Each operator's newest approval `A`, with its number.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Approvals<A> {
    run: u32,
    places: BTreeMap<usize, (u64, A)>,
}

/// The approval was numbered for another run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherRun;

/// The lowest number that the board of `run` takes. The run is the upper half of every number.
pub fn first_number(run: u32) -> u64 {
    u64::from(run) << 32
}

/// The run that an approval with this `number` was signed for.
pub fn run_of(number: u64) -> u32 {
    (number >> 32) as u32
}

impl<A> Approvals<A> {
    /// The board at a start. `run` must differ from that of every earlier start.
    pub fn new(run: u32) -> Self {
        Self { run, places: BTreeMap::new() }
    }

    /// The run that approvals must be numbered for.
    pub fn run(&self) -> u32 {
        self.run
    }

    /// Replaces the operator's approval, unless that has as high a number. Returns whether it did.
    pub fn post(&mut self, operator: usize, number: u64, approval: A) -> Result<bool, OtherRun> {
        if run_of(number) != self.run {
            return Err(OtherRun);
        }
        let is_newer = self.places.get(&operator).is_none_or(|(kept, _)| *kept < number);
        if is_newer {
            self.places.insert(operator, (number, approval));
        }
        Ok(is_newer)
    }

    /// Drops those that are not `kept`, such as a replaced guardian's.
    pub fn retain(&mut self, kept: impl Fn(&A) -> bool) {
        self.places.retain(|_, (_, approval)| kept(approval));
    }

    /// The approvals, in ascending order of their operators.
    pub fn iter(&self) -> impl Iterator<Item = &A> {
        self.places.values().map(|(_, approval)| approval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_withdrawn_approval_cannot_be_posted_again_in_this_run_or_the_next() {
        let (mut board, first) = (Approvals::new(7), first_number(7));
        assert_eq!(board.post(2, first, "seal"), Ok(true));
        assert_eq!(board.post(2, first + 1, "withdrawn"), Ok(true));
        assert_eq!(board.post(2, first, "seal"), Ok(false));
        assert_eq!(Vec::from_iter(board.iter()), [&"withdrawn"]);
        for next in [6, 8] {
            assert_eq!(Approvals::new(next).post(2, first, "seal"), Err(OtherRun));
        }
    }
}
