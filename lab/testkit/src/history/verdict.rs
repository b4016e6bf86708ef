//! What checking a record finds.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use harbormint_protocol::GuardianId;
use serde::{Deserialize, Serialize};

use super::Sums;

/// The result of [`History::check`](super::History::check). It prints as a report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// The promises that were broken.
    pub breaches: BTreeMap<Promise, Breach>,
    /// The guardians that a valid proof names.
    pub liars: BTreeSet<GuardianId>,
    /// Honest guardians that made no closing statement, or one from before the last acceptance.
    pub behind: BTreeSet<GuardianId>,
    /// Whether the record has every part of its run. If not, the totals wait for [`Self::merge`].
    pub is_whole: bool,
    /// How much there was to check.
    pub tally: Tally,
    /// What it takes to check the totals of several parts.
    pub sums: Sums,
}

/// Something that the mint promises and a record can show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Promise::text` says it")]
pub enum Promise {
    SpentOnce,
    JustRefusals,
    OnlySoundRequests,
    OneAnswer,
    Collectable,
    OneOrder,
    RealTime,
    FreshReads,
    NoInflation,
    TrueBooks,
    ReserveOnce,
    Service,
    Unlinkable,
    NoTheft,
    NoFraming,
    CatchUp,
    Evidence,
}

/// The ways in which one promise was broken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Breach {
    /// How many.
    pub count: u64,
    /// A few of them.
    pub examples: Vec<String>,
}

/// Counts of what was checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Different request ids that were sent.
    pub requests: u64,
    /// Those that were accepted.
    pub accepted: u64,
    /// Those that were refused.
    pub refused: u64,
    /// Accepted requests whose notes, witnesses, shares and blind signatures were verified.
    pub sampled: u64,
    /// Guardians' answers to reads.
    pub readings: u64,
    /// Positions at which honest guardians' heads were compared.
    pub marks: u64,
    /// Positions that the run added to the ledger.
    pub positions: u64,
    /// Those over which the chain of heads was worked out again.
    pub positions_chained: u64,
}

const EXAMPLES_MAX: usize = 5;

impl Verdict {
    /// Joins the verdicts on different parts of one run. With the last, it checks the totals.
    pub fn merge(mut self, other: Self) -> Self {
        for (promise, theirs) in other.breaches {
            let ours = self.breaches.entry(promise).or_default();
            ours.count += theirs.count;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES_MAX);
        }
        self.liars.extend(other.liars);
        self.behind.extend(other.behind);
        self.tally.add(other.tally);
        self.sums.add(other.sums);
        if self.sums.has_every_part() {
            for how in self.sums.discrepancies().collect::<Vec<_>>() {
                self.broken(Promise::TrueBooks, how);
            }
        }
        self
    }

    /// Whether every promise was kept.
    pub fn passed(&self) -> bool {
        self.breaches.is_empty()
    }

    /// How many breaches there are in all. One wrong answer may break several promises.
    pub fn wrong_answers(&self) -> u64 {
        self.breaches.values().map(|breach| breach.count).sum()
    }

    pub(super) fn broken(&mut self, promise: Promise, how: String) {
        let breach = self.breaches.entry(promise).or_default();
        breach.count += 1;
        if breach.examples.len() < EXAMPLES_MAX {
            breach.examples.push(how);
        }
    }
}

impl Tally {
    fn add(&mut self, other: Self) {
        self.requests += other.requests;
        self.accepted += other.accepted;
        self.refused += other.refused;
        self.sampled += other.sampled;
        self.readings += other.readings;
        // Parts see many of the same positions.
        self.marks = self.marks.max(other.marks);
        self.positions = self.positions.max(other.positions);
        self.positions_chained = self.positions_chained.max(other.positions_chained);
    }
}

impl Promise {
    /// Every promise, in the order of the report.
    pub const ALL: [Self; 17] = [
        Self::SpentOnce,
        Self::JustRefusals,
        Self::OnlySoundRequests,
        Self::OneAnswer,
        Self::Collectable,
        Self::OneOrder,
        Self::RealTime,
        Self::FreshReads,
        Self::NoInflation,
        Self::TrueBooks,
        Self::ReserveOnce,
        Self::Service,
        Self::Unlinkable,
        Self::NoTheft,
        Self::NoFraming,
        Self::CatchUp,
        Self::Evidence,
    ];

    /// The promise in words.
    pub fn text(self) -> &'static str {
        match self {
            Self::SpentOnce => "each note is spent, and each tag used, at most once",
            Self::JustRefusals => "a request is refused only if another one won",
            Self::OnlySoundRequests => "no forged, unsigned or unbalanced request is accepted",
            Self::OneAnswer => "a request has one outcome, and one set of shares",
            Self::Collectable => "a receipt can always be turned into valid signatures",
            Self::OneOrder => "honest guardians apply the same changes in the same order",
            Self::RealTime => "a request is ordered after all that was seen before it was sent",
            Self::FreshReads => "a read is true, and never older than a receipt",
            Self::NoInflation => "no more can be minted than was handed in",
            Self::TrueBooks => "the guardians' totals are those of the accepted requests",
            Self::ReserveOnce => "each deposit is credited once, and each redemption paid once",
            Self::Service => "after healing, every sound request ends and the mint answers",
            Self::Unlinkable => "no serial or final signature is visible when a note is issued",
            Self::NoTheft => "nothing is accepted but what a member sent",
            Self::NoFraming => "no proof names an honest guardian",
            Self::CatchUp => "a guardian that lost its disk catches up before it answers",
            Self::Evidence => "all that clients believe, and honest guardians send, is well signed",
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for promise in Promise::ALL {
            let text = promise.text();
            match self.breaches.get(&promise) {
                None if promise == Promise::TrueBooks && !self.sums.has_every_part() => {
                    writeln!(f, "unknown {text}")?;
                }
                None => writeln!(f, "kept    {text}")?,
                Some(Breach { count, examples }) => {
                    writeln!(f, "BROKEN  {text} ({count})")?;
                    examples.iter().try_for_each(|example| writeln!(f, "          {example}"))?;
                }
            }
        }
        let Tally { requests, accepted, refused, sampled, readings, marks, .. } = self.tally;
        writeln!(f, "\n{requests} requests: {accepted} accepted, {refused} refused.")?;
        writeln!(f, "{readings} answers to reads. Heads compared at {marks} positions.")?;
        let Tally { positions, positions_chained, .. } = self.tally;
        writeln!(f, "Heads worked out again over {positions_chained} of {positions} positions.")?;
        write!(f, "Every guardian's signature was verified. Notes, witnesses and shares were ")?;
        if sampled == accepted {
            writeln!(f, "too.")?;
        } else {
            writeln!(f, "SAMPLED:\nthose of {sampled} of the {accepted} accepted requests.")?;
        }
        if !self.sums.has_every_part() {
            writeln!(f, "Other parts of the run are missing, and their requests with them.")?;
        } else if !self.is_whole {
            writeln!(f, "The parts were checked one by one, and only their totals together.")?;
        }
        self.liars.iter().try_for_each(|g| writeln!(f, "Guardian {g} is proved to have lied."))?;
        self.behind.iter().try_for_each(|g| writeln!(f, "Guardian {g} ended silent or behind."))
    }
}
