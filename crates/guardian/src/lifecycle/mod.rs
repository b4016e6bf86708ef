//! What a guardian may do: vote, answer clients, and pay out.
//!
//! A data folder can be old without any sign of it, and guardians that went back together would
//! vouch for each other. So every start waits at a gate (`gate.rs`) for a witness that no backup
//! carries back: the reserve's rows (`rows.rs`), a file in the machine's memory (`run_file.rs`), or
//! a block that the others have finalized since. `lineage.rs` says which blocks the ledger contains,
//! with the peers' help (`gaps.rs`), and `securing.rs` keeps the witnesses ahead of the answers.
//!
//! The task in `follow.rs` gathers the facts into one [`Lifecycle`], which all others only read.

pub(crate) mod gaps;
pub(crate) mod gate;
pub(crate) mod lineage;
pub(crate) mod rows;
pub(crate) mod run_file;
pub(crate) mod securing;

use harbormint_ordering::Role;
use harbormint_protocol::Position;

use crate::{Phase, lost_history::reserve::Comparison};
use gate::{Wait, Witness};

/// All that decides what a guardian may do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lifecycle {
    /// Who has let it through the gate, or what it waits for there. Once open, the gate stays open.
    pub gate: Result<Witness, Wait>,
    /// What its peers have shown it of its own votes.
    pub role: Role,
    /// How far the ledger has come, as the phase that it would be in if nothing else held it up.
    pub progress: Phase,
    /// How far the ledger has been held against the reserve's latest payouts since the start.
    pub payouts: Comparison,
    /// Whether it has been answering clients up to now.
    pub was_answering: bool,
    /// The position of a receipt that the ledger has lost.
    pub halt: Option<Position>,
}

impl Lifecycle {
    pub const AT_START: Self = Self {
        gate: Err(Wait::Reserve),
        role: Role::Probing,
        progress: Phase::Starting,
        payouts: Comparison::Asking,
        was_answering: false,
        halt: None,
    };

    /// Whether ordering may sign votes and milestones, once its probe or recovery has ended too.
    pub fn may_vote(&self) -> bool {
        self.gate.is_ok()
    }

    /// Whether the ledger is past all that this guardian has signed, so that peers and auditors can
    /// rely on its position. That holds for a halted guardian too.
    pub fn may_testify(&self) -> bool {
        self.may_vote() && self.role == Role::Voting && self.progress == Phase::Live
    }

    /// Whether it may answer clients. Only then does it write its run file and its row.
    ///
    /// The rows trail the payouts by a moment, and a mint that has just been upgraded has none. So
    /// a guardian that has been shown the payouts compares them before it begins.
    pub fn may_answer(&self) -> bool {
        self.may_testify()
            && self.halt.is_none()
            && (self.payouts != Comparison::Examining || self.was_answering)
    }

    /// Whether it may deliver payouts. New ones would bury any that the ledger lacks.
    pub fn may_pay(&self) -> bool {
        self.may_answer() && self.payouts == Comparison::Done
    }

    /// What operators are shown.
    pub fn phase(&self) -> Phase {
        match *self {
            Self { halt: Some(receipt_position), .. } => Phase::Halted { receipt_position },
            Self { progress: Phase::CatchingUp { .. } | Phase::DiskFull, .. } => self.progress,
            Self { gate: Err(Wait::Restart), .. } => Phase::Waiting(Wait::Restart),
            Self { role: Role::Recovering, .. } => Phase::Recovering,
            Self { progress: Phase::Starting, .. } => Phase::Starting,
            Self { role: Role::Probing, .. } => Phase::Probing,
            Self { gate: Err(wait), .. } => Phase::Waiting(wait),
            Self { role: Role::Waiting, .. } => Phase::Probing,
            Self { progress: Phase::Live, .. } if !self.may_answer() => Phase::Comparing,
            _ => self.progress,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE: Lifecycle = Lifecycle {
        gate: Ok(Witness::Reserve),
        role: Role::Voting,
        progress: Phase::Live,
        payouts: Comparison::Done,
        was_answering: false,
        halt: None,
    };

    #[test]
    fn each_fact_takes_away_what_depends_on_it_and_names_the_phase() {
        let uncompared = Lifecycle { payouts: Comparison::Examining, ..LIVE };
        let (behind, receipt_position) = (Phase::Following { blocks_behind: 3 }, Position(7));
        for (lifecycle, rights, phase) in [
            (LIVE, 4, Phase::Live),
            (Lifecycle { payouts: Comparison::Asking, ..LIVE }, 3, Phase::Live),
            (Lifecycle { was_answering: true, ..uncompared }, 3, Phase::Live),
            (uncompared, 2, Phase::Comparing),
            (Lifecycle { halt: Some(Position(7)), ..LIVE }, 2, Phase::Halted { receipt_position }),
            (Lifecycle { progress: behind, ..LIVE }, 1, behind),
            (Lifecycle { role: Role::Probing, ..LIVE }, 1, Phase::Probing),
            (Lifecycle { role: Role::Waiting, ..LIVE }, 1, Phase::Probing),
            (Lifecycle { role: Role::Recovering, ..LIVE }, 1, Phase::Recovering),
            (Lifecycle { gate: Err(Wait::Ledger), ..LIVE }, 0, Phase::Waiting(Wait::Ledger)),
            (Lifecycle::AT_START, 0, Phase::Starting),
        ] {
            let it = lifecycle;
            let may = [it.may_vote(), it.may_testify(), it.may_answer(), it.may_pay()];
            assert_eq!((may, it.phase()), ([0, 1, 2, 3].map(|nth| nth < rights), phase), "{it:?}");
        }
    }
}
