//! Guardians' starts, and their rows. Block X spends a note, and a rival Y would spend it again.
//!
//! Only honest guardians have state. Cheats join every quorum, claim to be open, and show nothing.
//! Any step may wait for ever, and faults recur without bound. Peers remember no votes, which is
//! the worst case for the probe. A roll call is one step. A folder of another history counts as one
//! without X. There are no views, pruning, rot, eras or clocks.
//!
//! Each decision is the product's own: `product.rs` only shows it the model's state.

mod cases;
mod product;
mod rules;
mod state;
mod steps;

pub use cases::cases;
use rules::{Check, Rules};
use state::{Guardian, Label, State, Step::*};

use crate::search::Model;

type Out<'a> = &'a mut dyn FnMut(Label, State);

impl Model for Rules {
    type State = State;
    type Label = Label;

    fn starts(&self) -> Vec<(&'static str, State)> {
        let mut state = State::default();
        state.all[..self.honest()].iter_mut().for_each(|it| it.is_open = true);
        vec![("all are open", self.tidy(state))]
    }

    fn steps(&self, state: &State, out: Out) {
        let out = &mut |label, next| {
            let next = self.tidy(next);
            let is_over = next.all_forgot && self.check == Check::OneTrueDisk;
            if !is_over && (!self.stays_within_f() || self.is_within_f(&next)) {
                out(label, next);
            }
        };
        self.quorums(state, out);
        for index in (0..self.honest()).filter(|it| !state.all[..*it].contains(&state.all[*it])) {
            self.work(state, index, out);
            [true, false]
                .into_iter()
                .for_each(|hears_rows| self.start(state, index, (true, true, hears_rows), out));
            self.harm(state, index, out);
        }
        if self.faults.reserve_misses_x {
            let mut next = *state;
            next.all.iter_mut().for_each(|it| (it.row, it.known_row) = (Nothing, Nothing));
            out(Label(0, "the reserve loses its rows"), next);
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let can_finalize_y = self.is_quorum(state, |it| it.is_open && it.folder < Voted);
        let may_answer = |it: &Guardian| self.faults.reserve_misses_y || self.is_heeded(it);
        let can_sign_y =
            self.is_quorum(state, |it| it.is_open && it.folder < Applied && may_answer(it));
        let is_warm = self.count(state, |it| it.is_open) > self.f();
        match self.check {
            Check::WithinF => (state.is_final && can_finalize_y).then_some("the ledger forks"),
            Check::Receipt | Check::OneTrueDisk => {
                (state.has_receipt && can_finalize_y && can_sign_y)
                    .then_some("Y gets a receipt too: the note is spent twice")
            }
            Check::Votes => {
                (self.count(state, |it| it.is_open && it.has_voted && it.folder < Voted) > 0)
                    .then_some("a guardian can contradict its own vote")
            }
            Check::Restart => (state.has_receipt && self.restart_may_lack_x(state))
                .then_some("the next era lacks X, and nobody has accepted a risk"),
            Check::ReturnsWarm if !is_warm => None,
            Check::TrueFolders { .. } if !self.is_within_f(state) => None,
            check => (!self
                .returns(*state, matches!(check, Check::Returns | Check::TrueFolders { .. })))
            .then_some("fewer than t guardians ever open"),
        }
    }

    fn canonical(&self, mut state: State) -> State {
        state.all[..self.honest()].sort_unstable();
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

    fn those(&self, state: &State, is: impl Fn(&Guardian) -> bool) -> u8 {
        (0..self.honest()).fold(0, |set, it| set | u8::from(is(&state.all[it])) << it)
    }

    fn count(&self, state: &State, is: impl Fn(&Guardian) -> bool) -> usize {
        self.those(state, is).count_ones() as usize
    }

    fn is_quorum(&self, state: &State, is: impl Fn(&Guardian) -> bool) -> bool {
        self.count(state, is) + self.cheats >= self.t()
    }

    fn is_within_f(&self, state: &State) -> bool {
        self.count(state, |it| it.went_back) + self.cheats <= self.f()
    }

    fn stays_within_f(&self) -> bool {
        matches!(
            self.check,
            Check::WithinF | Check::Returns | Check::ReturnsWarm | Check::ReturnsCold
        )
    }

    /// Whether t guardians open once faults have stopped, and the reserve is up.
    fn returns(&self, mut state: State, cheats_answer: bool) -> bool {
        loop {
            let before = state;
            let is_shown = self.count(&state, |it| it.folder == Applied || it.row == Applied) > 0;
            for index in 0..self.honest() {
                if is_shown {
                    state.all[index].folder = Applied;
                }
                let mut next = state;
                self.start(&state, index, (cheats_answer, false, true), &mut |_, it| next = it);
                state = next;
            }
            if state == before {
                return self.count(&state, |it| it.is_open) >= self.t();
            }
        }
    }

    /// Does what needs no step of its own, and drops what this check never reads.
    fn tidy(&self, mut state: State) -> State {
        state.is_final |= self.is_quorum(&state, |it| it.has_voted);
        state.has_receipt |= self.is_quorum(&state, |it| it.has_signed);
        state.has_receipt &= !self.stays_within_f()
            && !matches!(self.check, Check::Votes | Check::TrueFolders { .. });
        state.all_forgot |= self.check == Check::OneTrueDisk
            && state.has_receipt
            && self.count(&state, |it| it.folder == Applied) == 0;
        for it in &mut state.all[..self.honest()] {
            if it.is_open {
                let is_named = self.design.run_file_names_votes || it.folder == Applied;
                it.run_file = Some(if is_named { it.folder } else { Nothing });
            } else {
                it.known_row = Nothing;
            }
            it.run_file.take_if(|_| !self.design.run_file || it.is_copy);
            it.has_voted &= self.check == Check::Votes || !state.is_final;
            it.has_signed &= !state.has_receipt;
            if let Check::TrueFolders { after_opening, .. } = self.check {
                it.true_folder.take_if(|_| !it.went_back || it.is_open && !after_opening);
            } else {
                it.went_back &= self.stays_within_f() || self.design.word;
                it.true_folder = None;
            }
        }
        state
    }
}
