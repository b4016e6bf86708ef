//! Who has signed something, in a mint whose guardians come and go.
//!
//! Seats change when a guardian is added or removed. So events and facts name each guardian by its
//! [join number](Federation::join_numbers), which is its seat in a mint that keeps its size.

use harbormint_protocol::{Federation, FederationId, GuardianId};

use super::Guardians;

/// One of the rosters that the mint has had.
pub struct Roster {
    pub federation: Federation,
    /// Each seat's join number.
    pub guardians: Vec<GuardianId>,
    pub size: Size,
}

/// Rosters that differ only by replacements. Their statements add up, and their shares do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// The place of the newest of them in [`Roster::all`].
    pub roster: u16,
    n: u8,
}

impl Roster {
    /// Newest first.
    pub fn all(federation: &Federation) -> Vec<Self> {
        let domains: Vec<FederationId> =
            federation.under_each_roster().map(|it| it.statement_domain()).collect();
        let roster = |federation: Federation| {
            let numbers = federation.join_numbers().into_iter();
            let newest = domains.iter().position(|it| *it == federation.statement_domain());
            let size =
                Size { roster: newest.expect("it is listed") as u16, n: federation.n() as u8 };
            Self { guardians: numbers.map(|it| GuardianId(it as u8)).collect(), size, federation }
        };
        federation.under_each_roster().map(roster).collect()
    }

    /// The guardian in `seat`, whose signature has been verified.
    pub fn guardian(&self, seat: GuardianId) -> GuardianId {
        self.guardians[seat.index()]
    }

    /// The seat of `guardian`, if it has one.
    pub fn seat(&self, guardian: GuardianId) -> Option<GuardianId> {
        self.guardians.iter().position(|it| *it == guardian).map(|it| GuardianId(it as u8))
    }
}

impl Size {
    /// f, worked out here so that a mistake in the mint's own quorums shows.
    pub fn faults(self) -> usize {
        (usize::from(self.n) - 1) / 3
    }

    /// t.
    pub fn quorum(self) -> usize {
        usize::from(self.n) - self.faults()
    }
}

/// Sets of guardians, one for each size of the roster.
#[derive(Default)]
pub struct BySize(Vec<(Size, Guardians)>);

impl BySize {
    /// Adds `guardians`, and returns how many of that size it then has.
    pub fn add(&mut self, size: Size, guardians: Guardians) -> usize {
        if self.0.iter().all(|(it, _)| *it != size) {
            self.0.push((size, 0));
        }
        let (_, all) = self.0.iter_mut().find(|(it, _)| *it == size).expect("it is there");
        *all |= guardians;
        all.count_ones() as usize
    }
}
