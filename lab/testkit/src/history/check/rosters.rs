//! Who has signed something, in a mint whose guardians come and go.
//!
//! Seats change when a guardian is added or removed. So events and facts name each guardian by its
//! [join number](Federation::join_numbers), which is its seat in a mint that keeps its size.

use harbormint_protocol::{Federation, FederationId, GuardianId};

use super::{Facts, Fate, Guardians, Promise, Run, matching};

/// What is accepted after a handover rests on no leaver's word.
///
/// Each handover begins an era, so no signed restart may come before one in a record.
pub fn check(run: &Run, fates: &[Fate], facts: &mut Facts) {
    let honest = facts.marks.iter().filter(|&&(guardian, at, _)| run.was_honest(guardian, at));
    // For each roster but the newest, the first position that is known to be after its time.
    let end = |roster| {
        let later = honest.clone().filter(|(.., mark)| mark.era_number() > roster);
        later.map(|(.., mark)| mark.position.0).min()
    };
    let ends = Vec::from_iter((0..run.rosters[0].number()).map(end));
    let has_ended = |roster: u32, position| {
        ends.get(roster as usize).copied().flatten().is_some_and(|end| end <= position)
    };
    for &(id, position, roster) in &facts.receipts {
        if has_ended(roster, position) {
            run.broken(Promise::Evidence, format!("the receipt of {id} counts a leaver's word"));
        }
    }
    facts.deposits_certified.sort_unstable();
    for Fate { sent, position, .. } in fates {
        let newest = matching(&facts.deposits_certified, sent.id, |(id, _)| *id).last();
        if newest.zip(*position).is_some_and(|(&(_, roster), at)| has_ended(roster, at)) {
            let how = format!("the deposit of {} was taken on a leaver's word", sent.id);
            run.broken(Promise::OnlySoundRequests, how);
        }
    }
}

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

    /// How many handovers came before it.
    pub fn number(&self) -> u32 {
        self.federation.roster_number()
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
