//! The guardians' seats, and the thresholds that follow from their number.

/// The fewest guardians that tolerate a faulty one.
pub const GUARDIANS_MIN: usize = 4;

/// The most guardians. Shares are combined with coefficients of up to n!, and 31! has 113 bits.
pub const GUARDIANS_MAX: usize = 31;

/// The n seats of a federation, numbered from 0. Every threshold is computed here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee {
    size: usize,
}

impl Committee {
    /// A committee with this many seats.
    pub const fn of(size: usize) -> Self {
        Self { size }
    }

    /// n: how many seats there are.
    pub const fn size(self) -> usize {
        self.size
    }

    /// f: how many guardians may crash or cheat.
    pub const fn faults(self) -> usize {
        self.size.saturating_sub(1) / 3
    }

    /// t = n - f: how many guardians make a quorum. Any two quorums share an honest guardian.
    pub const fn quorum(self) -> usize {
        self.size - self.faults()
    }

    /// Whether any `guardians` different guardians include an honest one.
    pub const fn includes_honest(self, guardians: usize) -> bool {
        guardians > self.faults()
    }

    /// Whether `guardians` different guardians make a quorum.
    pub const fn is_quorum(self, guardians: usize) -> bool {
        guardians >= self.quorum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_honest_make_a_quorum_and_two_quorums_share_one_of_them() {
        for committee in (GUARDIANS_MIN..=GUARDIANS_MAX).map(Committee::of) {
            assert!(committee.faults() > 0);
            assert!(committee.is_quorum(committee.size() - committee.faults()));
            assert!(committee.includes_honest(2 * committee.quorum() - committee.size()));
            assert!(!committee.includes_honest(committee.faults()));
        }
    }
}
