//! Whether the rows of one history keep four guardians from answering in another.
//!
//! The mint has forked after block 2. The reserve has rows for block 3 of one branch, which has a
//! receipt. Guardians start on folders of the other branch, of any length, which they may have
//! jumped to by checkpoint. So they have none of its earlier blocks, only its keys.

#[cfg(test)]
mod old_forks;

use harbormint_recovery::{
    folder::Folder,
    freshness::{Fit, Observations, Peer, RecordedTip, RecordedTips, RunFile, Sighting},
};

use crate::{
    cases::{Case, Size, Verdict},
    search::Model,
};

const N: usize = 4;
const T: usize = 3;
const SHARED_HEIGHT: u64 = 2;
const HEIGHT_MAX: u64 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Guardian {
    /// Its ledger's, on the second branch.
    height: u64,
    is_open: bool,
    /// The height of its row, and whether that is of the first branch.
    row: (u64, bool),
}

#[derive(Clone, Copy)]
struct Rules {
    /// Where the second branch's keys begin.
    first_keyed_height: u64,
    /// Whether a block that was jumped over passes for one of the ledger's.
    trusts_jumps: bool,
    /// Whether folders come with their run files.
    run_files: bool,
}

impl Rules {
    fn rows(&self, all: &[Guardian; N], index: usize) -> RecordedTips {
        let last = all[index].height;
        let first_keyed_height = Some(self.first_keyed_height).filter(|it| *it <= last);
        let row = |(owner, it): (usize, &Guardian)| {
            let (height, is_foreign) = it.row;
            let is_filed = !is_foreign && first_keyed_height.is_some_and(|it| it <= height);
            let fit = match height == last {
                true if is_foreign => Fit::Conflicting,
                true => Fit::Contained,
                false => {
                    Fit::by_key(height, last, first_keyed_height, is_filed || self.trusts_jumps)
                }
            };
            RecordedTip { is_own: owner == index, block: Sighting { height, fit }, vote: None }
        };
        let rows = all.iter().enumerate().map(row).collect();
        RecordedTips {
            are_of_open_era: true,
            has_opened: true,
            is_copy: false,
            rows,
            first_keyed_height,
        }
    }

    /// Every peer agrees with the folder. A run file opens it before the reserve has answered.
    fn opens(&self, all: &[Guardian; N], index: usize) -> bool {
        let block = Sighting { height: all[index].height, fit: Fit::Contained };
        let seen = Observations {
            n: N,
            is_sealed: false,
            is_halted: false,
            folder: Folder::Original,
            is_empty: false,
            has_lost_votes: false,
            has_outlived_votes: false,
            is_stalled: true,
            has_awaited_reminders: true,
            era_start: None,
            run_file: if self.run_files {
                RunFile::Open { block, has_votes: true }
            } else {
                RunFile::Empty
            },
            rows: (!self.run_files).then(|| self.rows(all, index)),
            peers: vec![Peer { is_open: false, fit: Fit::Contained }; N - 1],
        };
        seen.judge().is_ok()
    }
}

impl Model for Rules {
    type State = [Guardian; N];
    type Label = String;

    fn starts(&self) -> Vec<(&'static str, Self::State)> {
        let signer =
            Guardian { height: SHARED_HEIGHT, is_open: false, row: (SHARED_HEIGHT + 1, true) };
        let mut all = [signer; N];
        all[T..].fill(Guardian { row: (1, false), ..signer });
        vec![("t rows are of the first branch, and the folders of the second", all)]
    }

    fn steps(&self, all: &Self::State, out: &mut dyn FnMut(String, Self::State)) {
        for (index, me) in all.iter().copied().enumerate() {
            let mut out = |what: &str, me| {
                let mut next = *all;
                next[index] = me;
                out(format!("{} {what}", &"ABCD"[index..=index]), next);
            };
            for height in SHARED_HEIGHT..=HEIGHT_MAX {
                let is_open = me.is_open && height > me.height;
                out(&format!("comes to block {height}"), Guardian { height, is_open, ..me });
            }
            if self.opens(all, index) {
                out("opens", Guardian { is_open: true, ..me });
            }
            if me.is_open && self.rows(all, index).own_is_held(N, false).is_ok() {
                out("has its row stored", Guardian { row: (me.height, false), ..me });
            }
        }
    }

    fn violation(&self, all: &Self::State) -> Option<&'static str> {
        let signers = all.iter().filter(|it| it.is_open && it.row.0 > SHARED_HEIGHT && !it.row.1);
        (signers.count() >= T).then_some("the second branch gets a receipt too")
    }

    fn canonical(&self, mut all: Self::State) -> Self::State {
        all.sort_unstable();
        all
    }
}

pub fn cases() -> Vec<Case> {
    let rules = Rules { first_keyed_height: 1, trusts_jumps: false, run_files: false };
    let upgraded_later = Rules { first_keyed_height: 4, ..rules };
    [
        ("K1 the keys began before the fork", rules, Verdict::Holds),
        ("K2 the same, with run files", Rules { run_files: true, ..rules }, Verdict::Holds),
        ("K3 the keys began after the fork", upgraded_later, Verdict::Holds),
        (
            "K4 a row that was jumped over passes",
            Rules { trusts_jumps: true, ..rules },
            Verdict::Fails,
        ),
        (
            "K5 a limit: run files of a fork from before the keys",
            Rules { run_files: true, ..upgraded_later },
            Verdict::Fails,
        ),
    ]
    .map(|(name, rules, verdict)| Case::new(name.into(), rules, verdict, Size::Small))
    .into()
}

#[test]
fn the_rules_hold_and_each_wrong_variant_has_a_story() {
    crate::cases::check_small(cases(), Verdict::Holds);
    crate::cases::check_small(cases(), Verdict::Fails);
}
