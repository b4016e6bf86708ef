//! What can happen next.

use harbormint_recovery::freshness::FreshnessSource;

use super::{
    Out,
    rules::{Check, Rules},
    state::{Guardian, Label, State, Step::*, members},
};

impl Rules {
    pub(super) fn quorums(&self, state: &State, out: Out) {
        let is_quorum = |set: &u8| set.count_ones() as usize + self.cheats == self.t();
        let subsets = |of: u8| (1..=of).filter(move |set| set & !of == 0).filter(is_quorum);
        if !state.is_final && !self.faults.single_votes {
            for set in subsets(self.those(state, |it| it.is_open && it.folder < Voted)) {
                let mut next = State { is_final: true, ..*state };
                members(set)
                    .for_each(|it| (next.all[it].folder, next.all[it].has_voted) = (Voted, true));
                out(Label(set, "and any cheats finalize X"), next);
            }
        }
        let signers = self.those(state, |it| self.may_sign(it));
        if signers.count_ones() as usize + self.cheats >= self.t() {
            out(
                Label(signers, "and any cheats sign X's receipt"),
                State { has_receipt: true, ..*state },
            );
        }
    }

    pub(super) fn work(&self, state: &State, index: usize, out: Out) {
        let me = state.all[index];
        let mut out = |what, me| out(Label(1 << index, what), state.with(index, me));
        // Also while it waits. After all have forgotten X, somebody may yet bring its certificate.
        if state.is_final && self.count(state, |it| it.folder >= Voted) > 0 {
            out("applies X", Guardian { folder: Applied, ..me });
        }
        if !me.is_open {
            return;
        }
        if me.folder == Nothing && self.design.row_at == Notarized {
            out("votes to notarize X", Guardian { folder: Notarized, ..me });
        }
        if me.folder < Voted && (self.faults.single_votes || state.is_final) {
            out("votes to finalize X", Guardian { folder: Voted, has_voted: true, ..me });
        }
        if self.holds_own_row(state, index) {
            out("finds its row in its folder", Guardian { known_row: me.row, ..me });
        }
        let is_heeded = self.is_heeded(&me);
        let has_rows = self.design.stores_rows;
        if has_rows && me.folder >= self.design.row_at && me.folder > me.row && is_heeded {
            out("has its row stored", Guardian { row: me.folder, known_row: me.folder, ..me });
        }
        if self.faults.single_signatures && self.may_sign(&me) {
            out("signs its part of X's receipt", Guardian { has_signed: true, ..me });
        }
    }

    /// The three ways through the gate.
    pub(super) fn start(
        &self,
        state: &State,
        index: usize,
        (cheats_answer, cheats_vote, hears_rows): (bool, bool, bool),
        out: Out,
    ) {
        let me = state.all[index];
        if me.is_open {
            return;
        }
        let mut out = |what, me| out(Label(1 << index, what), state.with(index, me));
        let cheats = if cheats_vote { self.cheats } else { 0 };
        let can_order = |is: fn(&Guardian) -> bool| {
            self.count(state, |it| it.is_open && is(it)) + cheats >= self.t()
        };
        let fresh = Guardian { is_open: true, is_copy: false, went_back: false, ..me };
        let after_x = Guardian { folder: Applied, known_row: me.row, ..fresh };
        let instead_of_x = Guardian {
            folder: Nothing,
            row: Nothing,
            known_row: Nothing,
            has_voted: false,
            ..fresh
        };
        for (is_possible, fresh) in [
            (can_order(|it| it.folder == Applied), after_x),
            (!state.is_final && can_order(|it| it.folder < Voted), instead_of_x),
        ] {
            if is_possible && self.opens_on_fresh_block(&state.with(index, fresh), index) {
                out("opens on a fresh block", fresh);
            }
        }

        let may_name = self.holds_own_row(state, index) || !self.design.checks_last_row;
        let open =
            Guardian { is_open: true, known_row: if may_name { me.row } else { Nothing }, ..me };
        if self.design.word && !me.went_back && self.opens_on_word(state, index, hears_rows) {
            out("opens on its operator's true word", open);
        }
        match self.opener(state, index, (cheats_answer, cheats_vote), hears_rows) {
            Some(FreshnessSource::RunFile) => out("opens on its run file", open),
            Some(_) => out("opens on a roll call", open),
            None => {}
        }
    }

    pub(super) fn harm(&self, state: &State, index: usize, out: Out) {
        let me = state.all[index];
        let mut out = |what, me| out(Label(1 << index, what), state.with(index, me));
        let killed = Guardian { is_open: false, ..me };
        out("is killed", killed);
        out("reboots", Guardian { run_file: None, ..killed });
        if let (Some(folder), Check::TrueFolders { run_files_are_deleted, .. }) =
            (me.true_folder, self.check)
        {
            let is_copy = !self.design.true_folders_keep_anchors;
            let run_file = me.run_file.filter(|_| !run_files_are_deleted);
            let whole = Guardian { folder, is_copy, run_file, went_back: false, ..killed };
            out("gets its true folder back", whole);
        }
        let true_folder = if me.went_back { me.true_folder } else { Some(me.folder) };
        let killed = Guardian { true_folder, ..killed };
        for folder in [Nothing, Notarized, Voted] {
            let existed = folder != Notarized || self.design.row_at == Notarized;
            if !existed || folder >= me.folder {
                continue;
            }
            let old = Guardian { folder, went_back: true, is_copy: false, ..killed };
            let name = |names: [&'static str; 3]| names[folder as usize];
            if self.faults.images {
                let what = name([
                    "goes back to an image from before X",
                    "goes back to an image from between its two votes",
                    "goes back to an image from just after its vote",
                ]);
                out(what, Guardian { run_file: None, ..old });
                out("has an image put under its running machine", old);
                if self.design.word_is_in_the_folder {
                    let open = Guardian { is_open: true, known_row: me.row, ..old };
                    out("goes back to an image that holds an old word, and opens", open);
                }
            }
            if self.faults.backups {
                let old = Guardian { is_copy: self.design.backups_have_anchors, ..old };
                out("goes back to a backup of files", Guardian { run_file: None, ..old });
                out("has a backup put under its running machine", old);
            }
            for known_row in [Nothing, folder].into_iter().filter(|_| self.faults.snapshots) {
                let known_row = known_row.min(me.row);
                let resumed = Guardian { is_open: true, known_row, run_file: Some(folder), ..old };
                out("is resumed from a snapshot with memory", resumed);
            }
        }
        if self.faults.backups {
            let empty = Guardian { folder: Nothing, is_copy: true, went_back: true, ..killed };
            out("loses its disk", Guardian { run_file: None, ..empty });
        }
    }
}
