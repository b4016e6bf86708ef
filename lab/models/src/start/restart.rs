//! A restart that leaves out X. One that begins with X drops nothing, and is not followed up.

use super::{
    Out,
    rules::{Check, Rules},
    state::{Guardian, Label, NONE, State, X},
};

impl Rules {
    pub fn restart(&self, state: &State, out: Out) {
        let seal = |it: Guardian| Guardian { sealed: true, open: false, run: None, ..it };
        if self.freeze_first && !state.frozen {
            return out(
                Label(0, "t operators freeze the rows", NONE),
                State { frozen: true, ..*state },
            );
        }
        for (index, me) in state.guardians.into_iter().enumerate().take(self.honest()) {
            if me.reported || me.ledger != NONE || me.marked && self.check == Check::KeepsAll {
                continue;
            }
            let me = Guardian { reported: true, ..me };
            let (what, me) = match self.seal_before_report {
                true => ("seals, and reports a ledger without", seal(me)),
                false => ("reports a ledger without", me),
            };
            out(Label(1 << index, what, X), state.with(index, me));
        }
        let reporters = self.those(state, |it| it.reported);
        if reporters.count_ones() as usize + self.cheats < self.t() {
            return;
        }
        if state.read.is_none() && self.restart_reads_rows {
            let next = State { read: Some(state.rows), frozen: self.freeze_rows, ..*state };
            out(Label(0, "the operators read the rows", NONE), next);
        } else if state.read.is_none_or(|rows| rows == NONE) {
            let mut next = State { restarted: true, ..*state };
            if !self.seal_before_report {
                next.guardians = state.guardians.map(|it| if it.reported { seal(it) } else { it });
            }
            out(Label(reporters, "and any cheats sign an era without", X), next);
        }
    }
}
