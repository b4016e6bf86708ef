//! The properties, and the bookkeeping that they need.

use super::{
    rules::{Check::*, Rows, Rules, Run},
    state::{Blocks, Guardian, NONE, State, X, Y},
};

impl Rules {
    pub fn restarts(&self) -> bool {
        matches!(self.check, KeepsSecured | KeepsIfCounted | KeepsAll)
    }

    pub fn stays_within_f(&self) -> bool {
        matches!(
            self.check,
            WithinF | Returns | ReturnsAfterKills | ReturnsAfterOneReboot | ReturnsCold
        )
    }

    pub fn is_within_f(&self, state: &State) -> bool {
        self.count(state, |it| it.bad) + self.cheats <= self.f()
    }

    pub fn harm(&self, state: &State) -> Option<&'static str> {
        if state.broken {
            return Some(match self.check {
                Noticed => "an old folder may vote, though f+1 honest peers hold what it forgot",
                TrueFolder => "a true folder is marked",
                _ => "the note is spent twice",
            });
        }
        let is_promised = match self.check {
            KeepsSecured => state.secured != NONE,
            KeepsIfCounted => self.count(state, |it| it.reported && !it.bad) > self.f(),
            _ => true,
        };
        (state.restarted && state.receipts != NONE && is_promised)
            .then_some("the new era lacks X's receipt")
    }

    pub fn standstill(&self, state: &State) -> Option<&'static str> {
        match self.check {
            _ if !self.is_within_f(state) => None,
            Returns | TrueFolder if !self.service_returns(*state, Some(NONE)) => {
                Some("fewer than t ever open")
            }
            Returns | TrueFolder => {
                let worst = if self.rows == Rows::Bare { X | Y } else { state.finals };
                (self.cheats > 0 && !self.service_returns(*state, Some(worst)))
                    .then_some("a cheat writes its row, and fewer than t ever open")
            }
            ReturnsAfterOneReboot if self.count(state, |it| !it.open) > 1 => None,
            ReturnsAfterKills | ReturnsAfterOneReboot | ReturnsCold => (!self
                .service_returns(*state, None))
            .then_some("with any cheats silent, fewer than t open without the reserve"),
            _ => None,
        }
    }

    /// Whether t guardians open once faults stop, with the cheats silent.
    fn service_returns(&self, mut state: State, cheats_row: Option<Blocks>) -> bool {
        for index in 0..self.honest() {
            if !state.guardians[index].open && self.can_be_shown_old(&state, index) {
                state.guardians[index].marked = true;
            }
        }
        let acts = |it: &Guardian| it.open || self.waiting_follows;
        let is_known = self.count(&state, |it| it.run == Some(X)) > 0
            || self.rows == Rows::All && cheats_row.is_some_and(|it| (it | state.rows) & X != NONE);
        let offers = |it: &Guardian| acts(it) && (it.ledger == X || it.vote == X && is_known);
        while self.count(&state, |it| it.open) < self.t() {
            let (before, is_offered) = (state, self.count(&state, offers) > 0);
            for index in 0..self.honest() {
                if is_offered && acts(&state.guardians[index]) {
                    state.guardians[index].ledger = X;
                }
                // Rows that a guardian has heard hold it back even if its run file would do.
                let heard = cheats_row.filter(|_| self.rows == Rows::All);
                let has_rows = heard.is_none_or(|it| state.guardians[index].has(it | state.rows));
                state.guardians[index].open |=
                    has_rows && self.witness(&state, index, 0, cheats_row).is_some();
            }
            if state == before {
                return false;
            }
        }
        true
    }

    /// Does what needs no step of its own, and drops what this check never reads.
    pub fn tidy(&self, state: &mut State) {
        for me in &mut state.guardians[..self.honest()] {
            match self.run {
                Run::Unused => me.run = None,
                Run::WithMilestones if me.run.is_some() => {}
                Run::AlsoWhileWaiting if me.run.is_none() => me.run = Some(me.ledger),
                _ if me.open => me.run = Some(me.ledger),
                _ => {}
            }
            if self.rows != Rows::Own {
                me.own_row = NONE;
            }
            if !matches!(self.check, Secured | KeepsSecured) {
                me.holds = NONE;
            }
            me.copy &= !me.open;
            me.spare.take_if(|_| me.open || self.check != TrueFolder);
            me.milestone &= self.check == TrueFolder;
            me.bad &= self.stays_within_f() || matches!(self.check, TrueFolder | KeepsIfCounted);
        }
        if self.stays_within_f() || matches!(self.check, Noticed | TrueFolder) {
            state.receipts = NONE;
        }
        // A reserve that goes back takes the promise with it.
        if self.row_before_answer {
            state.receipts &= state.rows;
        }
        for block in [X, Y] {
            if state.rows & block != NONE && self.count(state, |it| it.holds == block) > self.f() {
                state.secured |= block;
            }
        }
    }
}
