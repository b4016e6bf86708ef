//! Which program each operator has staged, and when the guardians switch to one.
//!
//! The entry with which all guardians have staged one version, but for those that are down, is a
//! *switch*. Those that have staged it apply no later block, and start it. That only makes them
//! restart together: no rule of the ledger changes with it, and safety does not depend on who follows.
//!
//! t would not do, since cheats among them could stay behind and so close the mint. A guardian that
//! is down is one of the f that may fail, so t of the rest are honest.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Federation, GuardianId, Line, StagedVersion};

/// The staged programs, by their versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Programs {
    /// What each guardian has staged since the last switch.
    pub staged: BTreeMap<GuardianId, StagedVersion>,
    /// How many switches there have been.
    pub switches: u64,
    /// The version of the last one.
    pub switched_to: Option<Line>,
}

impl Programs {
    /// Takes what the author of `lane` has staged. A word from before the last switch counts for nothing.
    pub(crate) fn apply(
        &mut self,
        federation: &Federation,
        (lane, after): (GuardianId, u64),
        staged: Option<&StagedVersion>,
    ) {
        if after != self.switches {
            return;
        }
        self.staged.remove(&lane);
        self.staged.extend(staged.map(|it| (lane, it.clone())));
        if let Some(StagedVersion { version, .. }) = staged
            && self.is_due(federation, version)
        {
            let (switches, switched_to) = (self.switches + 1, Some(version.clone()));
            *self = Self { staged: BTreeMap::new(), switches, switched_to };
        }
    }

    fn is_due(&self, federation: &Federation, version: &Line) -> bool {
        let willing = || self.staged.iter().filter(|(_, it)| it.version == *version);
        let is_down = |id| {
            let witnesses = willing().filter(|(_, it)| it.absent.contains(&id));
            federation.committee().includes_honest(witnesses.count())
        };
        willing().count() >= federation.t()
            && federation.guardian_ids().all(|id| willing().any(|it| *it.0 == id) || is_down(id))
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::Dealt;
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;

    /// The switches of four guardians after each of these words: (guardian, switches known, version, absent).
    fn switches<const N: usize>(words: [(u8, u64, &str, Option<u8>); N]) -> [u64; N] {
        let dealt = Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let mut programs = Programs::default();
        words.map(|(guardian, after, version, absent)| {
            let absent = Vec::from_iter(absent.map(GuardianId));
            let staged = version.parse().ok().map(|version| StagedVersion { version, absent });
            programs.apply(&dealt.federation, (GuardianId(guardian), after), staged.as_ref());
            programs.switches
        })
    }

    #[test]
    fn it_takes_all_guardians_with_one_version_staged_at_once() {
        let of = |words: [(u8, &str); 6]| switches(words.map(|(id, it)| (id, 0, it, None)));
        assert_eq!(
            of([(0, "a"), (0, "a"), (1, "a"), (2, "a"), (3, "b"), (3, "a")]),
            [0, 0, 0, 0, 0, 1]
        );
        assert_eq!(
            of([(0, "a"), (1, "a"), (2, "a"), (0, ""), (3, "a"), (0, "a")]),
            [0, 0, 0, 0, 0, 1]
        );
    }

    #[test]
    fn a_guardian_is_left_behind_only_if_an_honest_one_misses_it_and_t_remain() {
        let of = |words: [(u8, Option<u8>); 4]| switches(words.map(|(id, it)| (id, 0, "a", it)));
        assert_eq!(of([(0, None), (1, None), (2, Some(3)), (1, Some(3))]), [0, 0, 0, 1]);
        assert_eq!(of([(0, Some(3)), (1, Some(3)), (0, Some(3)), (2, None)]), [0, 0, 0, 1]);
    }

    #[test]
    fn nothing_from_before_a_switch_counts_for_the_next() {
        let words = [(0, 0), (1, 0), (2, 0), (3, 0), (0, 1), (1, 1), (2, 1)];
        assert_eq!(
            switches(words.map(|(guardian, after)| (
                guardian,
                after,
                "a",
                (guardian < 2).then_some(3)
            ))),
            [0, 0, 1, 1, 1, 1, 2]
        );
    }
}
