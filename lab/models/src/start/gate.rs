//! What a guardian does from its start: the probe, the gate, and its row.

use super::{
    Out,
    rules::{Check, Copies, Peers, Rows, Rules},
    state::{Blocks, Guardian, Label, NONE, State, X, Y},
};

impl Rules {
    pub fn start(&self, state: &State, index: usize, out: Out) {
        let me = state.guardians[index];
        let label = |what, block| Label(1 << index, what, block);
        for block in [X, Y].into_iter().filter(|block| state.finals & block != NONE) {
            if me.ledger == NONE && !me.sealed && (me.open || self.waiting_follows) {
                out(label("applies", block), state.with(index, Guardian { ledger: block, ..me }));
            }
        }
        if me.ledger != NONE && (me.open || self.waiting_signs_milestones && !me.marked) {
            let next = state.with(index, Guardian { milestone: true, ..me });
            out(label("sends its peers a milestone for", me.ledger), next);
        }
        if me.ledger != NONE && me.open && !state.frozen {
            let me = Guardian { own_row: me.ledger, run: Some(me.ledger), ..me };
            let next = State { rows: state.rows | me.ledger, ..state.with(index, me) };
            out(label("has its row at the reserve reach", me.ledger), next);
        }
        if let Some(how) = self.witness(state, index, self.cheats, Some(NONE)) {
            let knowing = self.count_peers(state, index, |it| it.ledger & me.forgotten() != NONE);
            let broken = self.check == Check::Noticed && knowing > self.f();
            let next = state.with(index, Guardian { open: true, ..me });
            out(label(how, NONE), State { broken, ..next });
        }
        if !me.open && !me.marked && self.can_be_shown_old(state, index) {
            let broken = self.check == Check::TrueFolder && !me.bad;
            let next = state.with(index, Guardian { marked: true, ..me });
            out(label("is shown old, and marks its folder", NONE), State { broken, ..next });
        }
        for next in [NONE, X, Y].into_iter().filter_map(|it| self.fresh(state, index, it)) {
            out(label("is live after a fresh block", NONE), next);
        }
    }

    pub fn can_be_shown_old(&self, state: &State, index: usize) -> bool {
        let me = &state.guardians[index];
        let knowing = self.count_peers(state, index, |it| it.ledger & me.forgotten() != NONE);
        me.forgotten() != NONE && self.cheats + knowing > 0 || me.milestone && me.ledger == NONE
    }

    pub fn probe_can_pass(&self, state: &State, index: usize, cheats: usize) -> bool {
        let lost = state.guardians[index].forgotten();
        let unknowing = self.count_peers(state, index, |it| it.ledger & lost == NONE);
        !self.probe || unknowing + cheats >= self.t() - 1
    }

    /// What lets a guardian open, other than a fresh block. `cheats_row` is `None` while the
    /// reserve is down.
    pub fn witness(
        &self,
        state: &State,
        index: usize,
        cheats: usize,
        cheats_row: Option<Blocks>,
    ) -> Option<&'static str> {
        let me = &state.guardians[index];
        if me.open || me.marked || me.sealed || !self.probe_can_pass(state, index, cheats) {
            return None;
        }
        if !self.gate {
            return Some("opens: t-1 peers show nothing");
        }
        if let Some(named) = me.run {
            return me.has(named).then_some("opens on its /run file");
        }
        let are_few = self.copies == Copies::UpToF && self.count(state, |it| it.copy) <= self.f();
        let rows_count = !state.frozen && (!me.copy || are_few);
        let by_rows = cheats_row.filter(|_| rows_count).and_then(|theirs| match self.rows {
            Rows::Unused => None,
            Rows::Own => me.has(me.own_row).then_some("opens on its own row"),
            Rows::All | Rows::Bare => {
                me.has(state.rows | theirs).then_some("opens on the reserve's rows")
            }
            Rows::HeightOnly => (state.rows == NONE || me.ledger != NONE)
                .then_some("opens: it is as high as the rows"),
            Rows::NoNonce => Some("opens on a replayed answer of the reserve"),
        });
        let proven = cheats + self.count_peers(state, index, |it| it.open && me.has(it.ledger));
        let is_enough = match self.peers {
            Peers::FPlus1Proven => proven > self.f(),
            Peers::TMinus1Proven => proven >= self.t() - 1,
            Peers::Unused | Peers::FreshBlock => false,
        };
        by_rows.or(is_enough.then_some("opens on proven peers: cheats, or ones that never heard"))
    }

    /// A guardian applies a block that was made after its start, on top of `block`.
    fn fresh(&self, state: &State, index: usize, block: Blocks) -> Option<State> {
        let mut me = state.guardians[index];
        let exists = state.finals == block || state.finals & block != NONE;
        let voters = self.cheats + self.count(state, |it| it.open && it.ledger == block);
        let may_open = me.open
            || me.marked
            || self.peers == Peers::FreshBlock && self.probe_can_pass(state, index, self.cheats);
        if !exists || voters < self.t() || me.ledger & !block != NONE || me.sealed || !may_open {
            return None;
        }
        (me.ledger, me.marked, me.open) = (block, false, true);
        if me.bad && !self.restarts() {
            (me.vote, me.bad) = (block, false);
        }
        if me.voted & block != NONE {
            me.vote = block;
        }
        Some(state.with(index, me))
    }
}
