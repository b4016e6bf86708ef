//! What a guardian may do: vote, answer clients, and pay out.

use harbormint_protocol::Position;

use crate::freshness::{FreshnessSource, Wait};

/// All that decides what a guardian may do.
#[derive(Clone, Copy, Debug)]
pub struct Permissions {
    /// Who has let it through the freshness check, or what it waits for there.
    pub freshness: Result<FreshnessSource, Wait>,
    /// Whether it has come to vote, and has applied a block that was made after its start.
    pub is_caught_up: bool,
    /// How far the ledger has been held against the reserve's latest payouts since the start.
    pub payouts: Comparison,
    /// Whether it has been answering clients up to now.
    pub was_answering: bool,
    /// The position of a receipt that the ledger has lost.
    pub halt: Option<Position>,
    /// Whether its ledger has ended the era by seating a newcomer, and it approves the handover.
    pub is_handing_over: bool,
}

/// How far the first comparison of the ledger with the reserve's payouts has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Comparison {
    /// The reserve has not answered.
    #[default]
    Asking,
    /// It has, and the rest needs only the ledger.
    Examining,
    /// The ledger has been asked about each payout.
    Done,
}

impl Permissions {
    /// Those of a guardian that has just started, which are none.
    pub const AT_START: Self = Self {
        freshness: Err(Wait::Reserve),
        is_caught_up: false,
        payouts: Comparison::Asking,
        was_answering: false,
        halt: None,
        is_handing_over: false,
    };

    /// Whether ordering may sign votes and milestones, once its probe or recovery has ended too.
    pub fn may_vote(&self) -> bool {
        self.freshness.is_ok() && self.halt.is_none() && !self.is_handing_over
    }

    /// Whether the ledger is past all that this guardian has signed, so that peers and auditors can
    /// rely on its position. A halt leaves that true.
    pub fn may_testify(&self) -> bool {
        self.freshness.is_ok() && self.is_caught_up
    }

    /// Whether it may report to auditors. One that has halted at its gate never passes it, and an
    /// auditor needs to hear of that most of all. So it reports once it has applied its own log.
    pub fn may_report(&self, has_replayed: bool) -> bool {
        self.may_testify() || (self.halt.is_some() && has_replayed)
    }

    /// Whether it may answer clients. Only then does it send rows.
    ///
    /// A reserve may have payouts and no rows for them. So a guardian that has been shown the
    /// payouts compares them before it begins.
    pub fn may_answer(&self) -> bool {
        self.may_vote()
            && self.is_caught_up
            && (self.payouts != Comparison::Examining || self.was_answering)
    }

    /// Whether it may deliver payouts. New ones would bury any that the ledger lacks.
    pub fn may_pay(&self) -> bool {
        self.may_answer() && self.payouts == Comparison::Done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fact_takes_away_what_depends_on_it() {
        let live = Permissions {
            freshness: Ok(FreshnessSource::RunFile),
            is_caught_up: true,
            payouts: Comparison::Done,
            ..Permissions::AT_START
        };
        let uncompared = Permissions { payouts: Comparison::Examining, ..live };
        for (it, vote_testify_answer_pay) in [
            (live, [1, 1, 1, 1]),
            (Permissions { payouts: Comparison::Asking, ..live }, [1, 1, 1, 0]),
            (Permissions { was_answering: true, ..uncompared }, [1, 1, 1, 0]),
            (uncompared, [1, 1, 0, 0]),
            (Permissions { halt: Some(Position(7)), ..live }, [0, 1, 0, 0]),
            (Permissions { is_handing_over: true, ..live }, [0, 1, 0, 0]),
            (Permissions { is_caught_up: false, ..live }, [1, 0, 0, 0]),
            (Permissions { freshness: Err(Wait::Ledger), ..live }, [0; 4]),
            (Permissions::AT_START, [0; 4]),
        ] {
            let may = [it.may_vote(), it.may_testify(), it.may_answer(), it.may_pay()];
            assert_eq!(may.map(u8::from), vote_testify_answer_pay, "{it:?}");
        }
    }

    #[test]
    fn a_guardian_at_its_gate_reports_only_a_halt() {
        let halted = Permissions { halt: Some(Position(7)), ..Permissions::AT_START };
        assert!(halted.may_report(true) && !halted.may_report(false));
        assert!(!Permissions::AT_START.may_report(true));
    }
}
