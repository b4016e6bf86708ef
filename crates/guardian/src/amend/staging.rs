//! The program that this guardian's operator has staged. The ledger's rule is its `programs.rs`.

use harbormint_ledger::Programs;
use harbormint_protocol::{AmendmentStep, GuardianId, StagedVersion};
use tokio::sync::watch;

#[derive(Clone, Default)]
pub(crate) struct Staging(pub watch::Sender<Option<Staged>>);

pub(crate) struct Staged {
    program: StagedVersion,
    /// How many switches there had been when we last asked for this one. Those before may have
    /// failed, and replaying them must start nothing.
    after: Option<u64>,
}

impl Staging {
    pub fn set(&self, program: Option<StagedVersion>) {
        self.0.send_if_modified(|staged| {
            let is_news = staged.as_ref().map(|it| &it.program) != program.as_ref();
            *staged = program.map(|program| {
                let same = staged.as_ref().filter(|it| it.program.version == program.version);
                Staged { after: same.and_then(|it| it.after), program }
            });
            is_news
        });
    }

    /// Whether the ledger has switched to our program since we staged it.
    pub fn is_due(&self, programs: &Programs) -> bool {
        self.0.borrow().as_ref().is_some_and(|Staged { program, after }| {
            after.is_some_and(|it| it < programs.switches)
                && programs.switched_to.as_ref() == Some(&program.version)
        })
    }

    /// What a ledger that is up to date must be told, if it has not got it right.
    pub fn step(&self, me: GuardianId, programs: &Programs) -> Option<AmendmentStep> {
        if self.is_due(programs) {
            return None;
        }
        let mut program = None;
        self.0.send_if_modified(|staged| {
            if let Some(staged) = staged {
                (staged.after, program) = (Some(programs.switches), Some(staged.program.clone()));
            }
            false
        });
        (programs.staged.get(&me) != program.as_ref())
            .then_some(AmendmentStep::Staged(programs.switches, program))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_switch_to_our_version_that_came_after_we_asked_is_due() {
        let switched = |switches, version: &str| Programs {
            switches,
            switched_to: version.parse().ok(),
            ..Programs::default()
        };
        let (staging, me) = (Staging::default(), GuardianId(0));
        assert_eq!(staging.step(me, &switched(1, "a")), None);
        let a = |absent| Some(StagedVersion { version: "a".parse().unwrap(), absent });
        staging.set(a(vec![]));
        assert!(!staging.is_due(&switched(1, "a")));
        assert_eq!(staging.step(me, &switched(1, "a")), Some(AmendmentStep::Staged(1, a(vec![]))));
        staging.set(a(vec![GuardianId(3)]));
        let are_due =
            [(1, "a"), (2, "b"), (2, "a")].map(|(count, to)| staging.is_due(&switched(count, to)));
        assert_eq!(are_due, [false, false, true]);
        assert_eq!(staging.step(me, &switched(2, "a")), None);
    }
}
