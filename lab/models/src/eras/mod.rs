//! Sealing an era, rival restarts, and the era that follows.
//!
//! Block X is final, but no row holds it, so two restarts are allowed: one with X and one without.
//! An operator's approval lies on a board at the reserve, and can be withdrawn or replaced. The
//! reserve countersigns a motion that t approve at once, and guardians act only on that. Cheats
//! approve and vote for everything, and pass on every signature that was ever made.
//!
//! What a restart keeps, and votes within an era, are in the model of a start.

mod cases;
mod steps;

use std::fmt;

pub use cases::cases;

use crate::search::Model;

/// How far a guardian's folder or the reserve has come. All but the first are also motions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Old,
    Sealed,
    WithoutX,
    WithX,
}

const MOTIONS: [Stage; 3] = [Stage::Sealed, Stage::WithoutX, Stage::WithX];

/// A set of stages.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Stages(u8);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Guardian {
    stage: Stage,
    has_x: bool,
    /// It may vote and answer.
    open: bool,
    /// The era that its file under `/run` names.
    run: Option<Stage>,
    /// What its operator has on the board.
    approval: Option<Stage>,
    /// All that its operator has ever signed.
    signed: Stages,
    /// For the checks: it has gone back, and so counts towards f.
    bad: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// The honest ones come first, and the rest are unused.
    guardians: [Guardian; N],
    reserve: Stage,
    /// The motions that the reserve has ever countersigned.
    resolved: Stages,
    /// The successors that have finalized a block.
    begun: Stages,
    /// The old era has finalized a block when it no longer may.
    revived: bool,
}

const N: usize = 4;
const F: usize = 1;
const T: usize = N - F;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Check {
    /// At most one successor finalizes blocks, and the old era none once a restart is resolved.
    OneHistory,
    /// While no machine reboots, the old era finalizes no block once a successor has.
    RunFilesHold,
    /// No guardian seals unless t operators wanted that at one moment.
    Consent,
    /// From every state, honest operators reopen the mint, with the cheats silent.
    WayOut,
}

#[derive(Clone, Copy)]
struct Rules {
    cheats: usize,
    check: Check,
    // Rules.
    needs_countersignature: bool,
    approval_seals: bool,
    seal_deletes_run: bool,
    run_names_era: bool,
    later_run_holds_gate: bool,
    seal_keeps_later_run: bool,
    gate_reads_era: bool,
    signs_only_what_it_holds: bool,
    may_sign_again: bool,
    // Faults besides kills and reboots.
    backups_max: usize,
    reserve_goes_back: bool,
}

/// Which honest guardian, if any, did what, and with which stage.
struct Label(Option<usize>, &'static str, Option<Stage>);

impl Model for Rules {
    type State = State;
    type Label = Label;

    fn starts(&self) -> Vec<(&'static str, State)> {
        let mut state = State::default();
        let open = Guardian { open: true, run: Some(Stage::Old), ..Guardian::default() };
        state.guardians[..self.honest()].fill(open);
        let holder = Guardian { has_x: true, ..open };
        vec![("all are open, and none has X", state), ("A has X", state.with(0, holder))]
    }

    fn steps(&self, state: &State, out: &mut dyn FnMut(Label, State)) {
        for index in 0..self.honest() {
            let me = state.guardians[index];
            let out =
                &mut |what, stage, me| out(Label(Some(index), what, stage), state.with(index, me));
            self.operator_steps(me, out);
            self.guardian_steps(state, me, out);
            self.faults(state, me, out);
        }
        self.shared_steps(state, &mut |what, stage, next| out(Label(None, what, stage), next));
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        match self.check {
            Check::OneHistory if state.revived => Some("the old era goes on beside its successor"),
            Check::OneHistory => (state.begun.0.count_ones() > 1).then_some("two successors run"),
            Check::RunFilesHold => state.revived.then_some("the old era is back"),
            Check::Consent => {
                let has_left = self.count(state, |it| it.stage != Stage::Old) > 0;
                (has_left && !state.resolved.has(Stage::Sealed))
                    .then_some("a guardian has left the era, though t never wanted that together")
            }
            Check::WayOut => (!self.reopens(*state)).then_some("the mint is closed for good"),
        }
    }

    fn canonical(&self, mut state: State) -> State {
        state.guardians[..self.honest()].sort_unstable();
        state
    }
}

impl Rules {
    fn honest(&self) -> usize {
        N - self.cheats
    }

    fn count(&self, state: &State, is: impl Fn(&Guardian) -> bool) -> usize {
        state.guardians[..self.honest()].iter().filter(|it| is(it)).count()
    }
}

impl State {
    fn with(mut self, index: usize, guardian: Guardian) -> Self {
        self.guardians[index] = guardian;
        self
    }
}

impl Stages {
    fn has(self, stage: Stage) -> bool {
        self.and(stage) == self
    }

    fn and(self, stage: Stage) -> Self {
        Self(self.0 | 1 << stage as u8)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(who, what, stage) = *self;
        write!(f, "{}{what}", who.map_or("", |index| ["A ", "B ", "C ", "D "][index]))?;
        stage.map_or(Ok(()), |stage| write!(f, " {stage:?}"))
    }
}
