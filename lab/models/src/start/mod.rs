//! A guardian's start, and a restart up to its signing.
//!
//! One note is contested: block X spends it one way and block Y another. Only honest guardians
//! have state. Cheats join every quorum, claim to be proven, and show or hide whatever suits them.
//! Any step may be delayed for ever, which covers partitions, dead guardians, late rows and a
//! reserve that is down. Faults may recur without bound.
//!
//! Quorums and probes are atomic. There are no views, partial votes, pruning, rot or clocks.

mod cases;
mod checks;
mod faults;
mod gate;
mod ordering;
mod restart;
mod rules;
mod state;

pub use cases::cases;
use rules::{Check, Rules};
use state::{Guardian, Guardians, Label, State};

use crate::search::Model;

type Out<'a> = &'a mut dyn FnMut(Label, State);

impl Model for Rules {
    type State = State;
    type Label = Label;

    fn starts(&self) -> Vec<(&'static str, State)> {
        let mut running = State::default();
        running.guardians[..self.honest()].iter_mut().for_each(|it| it.open = true);
        self.tidy(&mut running);
        let needs_no_reserve = matches!(self.check, Check::ReturnsAfterKills | Check::ReturnsCold);
        let new_mint = (!needs_no_reserve).then(|| ("a new mint", State::default()));
        [("all are open", running)].into_iter().chain(new_mint).collect()
    }

    fn steps(&self, state: &State, out: Out) {
        let out = &mut |label, mut next: State| {
            self.tidy(&mut next);
            if !self.stays_within_f() || self.is_within_f(&next) {
                out(label, next);
            }
        };
        self.finalize(state, out);
        self.sign_receipts(state, out);
        for index in 0..self.honest() {
            if !state.guardians[..index].contains(&state.guardians[index]) {
                self.start(state, index, out);
                self.guardian_faults(state, index, out);
            }
        }
        self.shared_faults(state, out);
        if self.restarts() && !state.restarted {
            self.restart(state, out);
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        self.harm(state).or_else(|| self.standstill(state))
    }

    fn canonical(&self, mut state: State) -> State {
        state.guardians[..self.honest()].sort_unstable();
        state
    }
}

impl Rules {
    fn f(&self) -> usize {
        (self.n - 1) / 3
    }

    fn t(&self) -> usize {
        self.n - self.f()
    }

    fn honest(&self) -> usize {
        self.n - self.cheats
    }

    fn those(&self, state: &State, is: impl Fn(&Guardian) -> bool) -> Guardians {
        (0..self.honest()).fold(0, |set, it| set | u8::from(is(&state.guardians[it])) << it)
    }

    fn count(&self, state: &State, is: impl Fn(&Guardian) -> bool) -> usize {
        self.those(state, is).count_ones() as usize
    }

    fn count_peers(&self, state: &State, index: usize, is: impl Fn(&Guardian) -> bool) -> usize {
        (self.those(state, is) & !(1 << index)).count_ones() as usize
    }
}
