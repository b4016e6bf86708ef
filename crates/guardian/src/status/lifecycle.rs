//! What a guardian may do now. `apply/follow.rs` gathers the facts into one [`Lifecycle`], which all
//! others only read.

use std::ops::Deref;

use harbormint_ordering::Role;
use harbormint_recovery::{freshness::Wait, permissions::Permissions};

use crate::Phase;

/// What a guardian may do, and what operators are told about why.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lifecycle {
    pub permissions: Permissions,
    /// What its peers have shown it of its own votes.
    pub role: Role,
    /// How far the ledger has come, as the phase that it would be in if nothing else held it up.
    pub progress: Phase,
}

impl Deref for Lifecycle {
    type Target = Permissions;

    fn deref(&self) -> &Permissions {
        &self.permissions
    }
}

impl Lifecycle {
    pub const AT_START: Self =
        Self { permissions: Permissions::AT_START, role: Role::Probing, progress: Phase::Starting };

    /// What operators are shown.
    pub fn phase(&self) -> Phase {
        if let Some(receipt_position) = self.halt {
            return Phase::Halted { receipt_position };
        }
        match (self.progress, self.role, self.freshness) {
            _ if self.is_handing_over => Phase::Waiting(Wait::Handover),
            (Phase::CatchingUp { .. } | Phase::DiskFull, ..) => self.progress,
            (.., Err(Wait::Restart)) => Phase::Waiting(Wait::Restart),
            (_, Role::Recovering, _) => Phase::Recovering,
            (Phase::Starting, ..) => Phase::Starting,
            (_, Role::Probing, _) => Phase::Probing,
            (.., Err(wait)) => Phase::Waiting(wait),
            (_, Role::Waiting, _) => Phase::Probing,
            (Phase::Live, ..) if !self.may_answer() => Phase::Comparing,
            _ => self.progress,
        }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::Position;
    use harbormint_recovery::{freshness::FreshnessSource, permissions::Comparison};

    use super::*;

    #[test]
    fn the_phase_names_what_holds_a_guardian_up() {
        let open = Permissions {
            freshness: Ok(FreshnessSource::RunFile),
            is_caught_up: true,
            ..Permissions::AT_START
        };
        let live = Lifecycle { permissions: open, role: Role::Voting, progress: Phase::Live };
        let with = |permissions| Lifecycle { permissions, ..live };
        let (behind, receipt_position) = (Phase::Following { blocks_behind: 3 }, Position(7));
        for (lifecycle, phase) in [
            (live, Phase::Live),
            (with(Permissions { payouts: Comparison::Examining, ..open }), Phase::Comparing),
            (
                with(Permissions { halt: Some(Position(7)), ..open }),
                Phase::Halted { receipt_position },
            ),
            (
                with(Permissions { freshness: Err(Wait::Ledger), ..open }),
                Phase::Waiting(Wait::Ledger),
            ),
            (Lifecycle { progress: behind, ..live }, behind),
            (Lifecycle { role: Role::Probing, ..live }, Phase::Probing),
            (Lifecycle { role: Role::Waiting, ..live }, Phase::Probing),
            (Lifecycle { role: Role::Recovering, ..live }, Phase::Recovering),
            (Lifecycle::AT_START, Phase::Starting),
        ] {
            assert_eq!(lifecycle.phase(), phase, "{lifecycle:?}");
        }
    }
}
