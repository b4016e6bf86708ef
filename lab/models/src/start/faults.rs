//! What can happen to guardians and to the reserve.

use super::{
    Out,
    rules::{Check, Copies, Rules},
    state::{Guardian, Label, NONE, State, X, Y},
};

impl Rules {
    pub fn guardian_faults(&self, state: &State, index: usize, out: Out) {
        let me = state.guardians[index];
        let mut out = |what, block, me| out(Label(1 << index, what, block), state.with(index, me));
        let copy = me.copy && self.copies != Copies::NoticedOnce;
        out("is killed", NONE, Guardian { open: false, copy, ..me });
        let cold = self.rebooted(me);
        out("reboots", NONE, cold);

        let spare = if me.bad { me.spare } else { Some((me.vote, me.ledger)) };
        let blank = Guardian { vote: NONE, ledger: NONE, marked: false, sealed: false, ..me };
        let copy = self.copies != Copies::Unnoticed;
        let old = Guardian { open: false, holds: NONE, bad: true, copy, spare, ..blank };
        out("has its folder put back from before X", NONE, old);
        out("is rebuilt from a backup from before X", NONE, Guardian { run: None, ..old });
        out("has its folder emptied", NONE, Guardian { marked: true, copy: false, ..old });
        for block in [X, Y].into_iter().filter(|block| state.finals & block != NONE) {
            let voted = Guardian { vote: me.voted & block, ..old };
            out("has its folder put back from just before it applied", block, voted);
            if me.ledger == block {
                out("has a folder put back that holds", block, Guardian { ledger: block, ..voted });
            }
        }
        if self.unsynced_finality && !me.milestone {
            let lost = Guardian { ledger: NONE, holds: NONE, ..cold };
            out("loses power, and with it the finality of", me.ledger, lost);
        }
        if let Some((vote, ledger)) = me.spare {
            let whole = Guardian { vote, ledger, bad: false, copy: false, spare: None, ..old };
            out("gets its true folder back", NONE, whole);
        }
        if self.first_start_skips_gate
            && self.probe_can_pass(&state.with(index, old), index, self.cheats)
        {
            out(
                "opens unasked on a first or migrated folder",
                NONE,
                Guardian { open: true, ..old },
            );
        }
        let snapshot = Guardian { run: Some(NONE), ..old };
        if self.stopped_snapshots {
            out("goes back to a snapshot with /run, and starts", NONE, snapshot);
        }
        if self.live_snapshots {
            let resumed = Guardian { open: true, ..snapshot };
            out("goes back to a snapshot of the running process", NONE, resumed);
        }
    }

    pub fn shared_faults(&self, state: &State, out: Out) {
        let mut next = *state;
        next.guardians[..self.honest()].iter_mut().for_each(|it| *it = self.rebooted(*it));
        out(Label(0, "power cut of all", NONE), next);
        if !state.frozen {
            let mut next = State { rows: NONE, secured: NONE, ..*state };
            next.guardians.iter_mut().for_each(|it| it.own_row = NONE);
            out(Label(0, "the reserve goes back to a backup, or lies", NONE), next);
        }
    }

    fn rebooted(&self, me: Guardian) -> Guardian {
        let bad = me.bad || self.check == Check::ReturnsAfterKills;
        Guardian { open: false, run: None, bad, ..me }
    }
}
