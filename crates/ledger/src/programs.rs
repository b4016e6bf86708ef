//! Which program each operator has staged, and when the guardians switch to one.
//!
//! The entry with which t guardians have staged one version is a *switch*. Those that have staged it
//! apply no later block, and start it. That only makes them restart together: no rule of the ledger
//! changes with it, and safety does not depend on who follows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{GuardianId, Line};

/// The staged programs, by their versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Programs {
    /// What each guardian has staged since the last switch.
    pub staged: BTreeMap<GuardianId, Line>,
    /// How many switches there have been.
    pub switches: u64,
    /// The version of the last one.
    pub switched_to: Option<Line>,
}

impl Programs {
    /// Takes what the author of `lane` has staged. A word from before the last switch counts for nothing.
    pub(crate) fn apply(&mut self, lane: GuardianId, after: u64, version: Option<&Line>, t: usize) {
        if after != self.switches {
            return;
        }
        self.staged.remove(&lane);
        self.staged.extend(version.map(|it| (lane, it.clone())));
        if self.staged.values().filter(|it| Some(*it) == version).count() >= t {
            let (switches, switched_to) = (self.switches + 1, version.cloned());
            *self = Self { staged: BTreeMap::new(), switches, switched_to };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The switches after each of these words by (guardian, switches known, version), with t = 3.
    fn switches<const N: usize>(words: [(u8, u64, &str); N]) -> [u64; N] {
        let mut programs = Programs::default();
        words.map(|(guardian, after, version)| {
            programs.apply(GuardianId(guardian), after, version.parse().ok().as_ref(), 3);
            programs.switches
        })
    }

    #[test]
    fn it_takes_t_guardians_that_have_one_version_staged_at_once() {
        assert_eq!(
            switches([(0, 0, "a"), (0, 0, "a"), (1, 0, "a"), (2, 0, "b"), (2, 0, "a")]),
            [0, 0, 0, 0, 1]
        );
        assert_eq!(
            switches([(0, 0, "a"), (1, 0, "a"), (0, 0, ""), (2, 0, "a"), (3, 0, "a")]),
            [0, 0, 0, 0, 1]
        );
    }

    #[test]
    fn nothing_from_before_a_switch_counts_for_the_next() {
        let words = [(0, 0), (1, 0), (2, 0), (3, 0), (0, 1), (1, 1), (2, 1)];
        assert_eq!(
            switches(words.map(|(guardian, after)| (guardian, after, "a"))),
            [0, 0, 1, 1, 1, 1, 2]
        );
    }
}
