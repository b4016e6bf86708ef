//! What operators, guardians and the reserve do, and what can happen to them.

use super::{
    Check, Guardian, MOTIONS, N, Rules,
    Stage::{self, *},
    State, T,
};

type Out<'a, S> = &'a mut dyn FnMut(&'static str, Option<Stage>, S);

impl Rules {
    pub fn operator_steps(&self, me: Guardian, out: Out<Guardian>) {
        for motion in MOTIONS {
            self.approve(me, motion).inspect(|me| out("approves", Some(motion), *me));
        }
        out("withdraws", None, Guardian { approval: None, ..me });
    }

    pub fn guardian_steps(&self, state: &State, me: Guardian, out: Out<Guardian>) {
        for stage in MOTIONS {
            self.learn(state, me, stage).inspect(|me| out("moves on to", Some(stage), *me));
        }
        out("fetches X", None, self.fetch(state, me));
        out("opens in", Some(me.stage), self.open(state, me));
    }

    pub fn faults(&self, state: &State, me: Guardian, out: Out<Guardian>) {
        out("is killed", None, Guardian { open: false, ..me });
        if self.check != Check::RunFilesHold {
            out("reboots", None, Guardian { open: false, run: None, ..me });
        }
        if me.bad || self.count(state, |it| it.bad) + self.cheats < self.backups_max {
            let old = Guardian { open: false, bad: self.backups_max < N, ..me };
            for stage in [Old, Sealed].into_iter().filter(|stage| *stage < me.stage) {
                out("has its folder put back to", Some(stage), Guardian { stage, ..old });
            }
        }
    }

    pub fn shared_steps(&self, state: &State, out: Out<State>) {
        for motion in MOTIONS {
            let next = self.resolve(state, motion, self.cheats);
            next.inspect(|next| out("the reserve countersigns", Some(motion), *next));
        }
        for era in [Old, WithoutX, WithX]
            .into_iter()
            .filter(|_| matches!(self.check, Check::OneHistory | Check::RunFilesHold))
        {
            if self.count(state, |it| it.open && it.stage == era) + self.cheats >= T {
                let next = match era {
                    Old if self.check == Check::RunFilesHold => {
                        State { revived: state.begun.0 != 0, ..*state }
                    }
                    Old => State {
                        revived: state.resolved.has(WithX) || state.resolved.has(WithoutX),
                        ..*state
                    },
                    _ => State { begun: state.begun.and(era), ..*state },
                };
                out("a block is final in", Some(era), next);
            }
        }
        if self.reserve_goes_back {
            out("the reserve goes back to a backup", None, State { reserve: Old, ..*state });
        }
    }

    /// Whether t guardians open if faults stop, and the honest operators follow the guide.
    pub fn reopens(&self, mut state: State) -> bool {
        while self.count(&state, |it| it.open && it.stage == state.reserve) < T {
            let before = state;
            for index in 0..self.honest() {
                let me = self.fetch(&state, state.guardians[index]);
                let me = self.open(&state, self.learn(&state, me, state.reserve).unwrap_or(me));
                let restart = if me.has_x { WithX } else { WithoutX };
                let motion = if state.reserve == Old { Sealed } else { restart };
                state = state.with(index, self.approve(me, motion).unwrap_or(me));
                state = self.resolve(&state, motion, 0).unwrap_or(state);
            }
            if state == before {
                return false;
            }
        }
        true
    }

    /// An operator approves a restart only at the ledger of its own guardian, which has sealed.
    fn approve(&self, mut me: Guardian, motion: Stage) -> Option<Guardian> {
        let may_restart =
            |rival| me.stage == Sealed && (self.may_sign_again || !me.signed.has(rival));
        let is_shown_x = me.has_x || !self.signs_only_what_it_holds && self.cheats > 0;
        let may = match motion {
            Old | Sealed => true,
            WithoutX => may_restart(WithX) && !me.has_x,
            WithX => may_restart(WithoutX) && is_shown_x,
        };
        if self.approval_seals && me.stage == Old {
            me = self.enter(me, Sealed);
        }
        // Other rules never read old signatures, and have far fewer states without them.
        if !self.needs_countersignature || !self.may_sign_again || self.reserve_goes_back {
            me.signed = me.signed.and(motion);
        }
        may.then_some(Guardian { approval: Some(motion).filter(|_| !self.reserve_goes_back), ..me })
    }

    /// A reserve that goes back can be sent approvals again that were withdrawn.
    fn resolve(&self, state: &State, motion: Stage, cheats: usize) -> Option<State> {
        let approves = |it: &Guardian| {
            it.approval == Some(motion) || self.reserve_goes_back && it.signed.has(motion)
        };
        let is_next = state.reserve == if motion == Sealed { Old } else { Sealed };
        (is_next && self.count(state, approves) + cheats >= T).then(|| State {
            reserve: motion,
            resolved: state.resolved.and(motion),
            ..*state
        })
    }

    /// A guardian never leaves one successor for its rival.
    fn learn(&self, state: &State, me: Guardian, stage: Stage) -> Option<Guardian> {
        let is_valid = state.resolved.has(stage)
            || !self.needs_countersignature
                && self.count(state, |it| it.signed.has(stage)) + self.cheats >= T;
        (is_valid && me.stage < stage && me.stage <= Sealed).then(|| self.enter(me, stage))
    }

    fn enter(&self, me: Guardian, stage: Stage) -> Guardian {
        let stays =
            |era: &Stage| !self.seal_deletes_run || self.seal_keeps_later_run && *era != Old;
        Guardian { stage, open: false, run: me.run.filter(stays), ..me }
    }

    fn fetch(&self, state: &State, me: Guardian) -> Guardian {
        Guardian { has_x: self.count(state, |it| it.has_x) > 0, ..me }
    }

    fn open(&self, state: &State, me: Guardian) -> Guardian {
        let by_file = me.run.is_some_and(|era| era == me.stage || !self.run_names_era);
        let by_reserve =
            state.reserve == me.stage || !self.gate_reads_era && state.reserve != Sealed;
        let can_vote = me.stage != Sealed && (me.stage != WithX || me.has_x);
        let is_held =
            self.later_run_holds_gate && me.run.is_some_and(|era| era != Old && era != me.stage);
        if can_vote && !is_held && (by_file || by_reserve) {
            Guardian { open: true, run: Some(me.stage), ..me }
        } else {
            me
        }
    }
}
