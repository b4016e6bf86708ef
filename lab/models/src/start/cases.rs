//! H: the rules, which hold. W: wrong variants. L: limits that no rule removes.

use super::{
    rules::{
        Check::{self, *},
        Design, Faults, RollCall, Rules,
    },
    state::Step::*,
};
use crate::cases::{Case, Size, Verdict};

const DESIGN: Design = Design {
    roll_call: RollCall::Rule,
    row_at: Voted,
    stores_rows: true,
    cold_start_reads_row: true,
    names_last_row: true,
    checks_last_row: true,
    run_file: true,
    run_file_names_votes: true,
    word: true,
    word_is_in_the_folder: false,
    backups_have_anchors: true,
    true_folders_keep_anchors: true,
    restart_reads_votes: true,
};
const UNAIDED: Design = Design { word: false, ..DESIGN };
/// For seven honest guardians. No row is stored at all, which is the worst case.
const SMALL: Design = Design { run_file: false, stores_rows: false, ..UNAIDED };
const ROWS_ONLY: Design = Design { run_file: false, ..UNAIDED };

const IMAGES: Faults = Faults {
    backups: true,
    images: true,
    snapshots: false,
    reserve_misses_x: true,
    reserve_misses_y: true,
    single_votes: false,
    single_signatures: false,
};
const ALL: Faults = Faults { snapshots: true, single_votes: true, ..IMAGES };
const WITH_ROWS: Faults = Faults { reserve_misses_x: false, ..IMAGES };
const ONE_BY_ONE: Faults = Faults { single_votes: true, single_signatures: true, ..WITH_ROWS };
const FILES: Faults = Faults { images: false, ..IMAGES };
const RESUMED: Faults = Faults { snapshots: true, reserve_misses_y: false, ..WITH_ROWS };
const VOTES: Faults = Faults { single_votes: true, ..IMAGES };

const fn rules(check: Check, design: Design, faults: Faults) -> Rules {
    Rules { n: 0, cheats: 0, check, design, faults }
}

const fn true_folders(after_opening: bool, run_files_are_deleted: bool) -> Check {
    TrueFolders { after_opening, run_files_are_deleted }
}

const fn call(roll_call: RollCall, design: Design) -> Design {
    Design { roll_call, ..design }
}

/// Guardians, and cheats among them.
type Sizes = &'static [(usize, usize)];
const FOUR: Sizes = &[(4, 0), (4, 1)];
const MOST: Sizes = &[(4, 0), (4, 1), (7, 2)];
const HONEST: Sizes = &[(4, 0)];
const CHEAT: Sizes = &[(4, 1)];
const CHEATS: Sizes = &[(4, 1), (7, 2)];
const SEVEN: Sizes = &[(7, 0)];
const SEVEN_CHEATS: Sizes = &[(7, 2)];
const BOTH_SEVENS: Sizes = &[(7, 2), (7, 0)];
const BOTH_HONEST: Sizes = &[(4, 0), (7, 0)];

#[rustfmt::skip]
const CASES: &[(&str, Rules, Sizes)] = &[
    ("H01 within f nothing forks, whatever the fault", rules(WithinF, DESIGN, ALL), MOST),
    ("H02 images, and no rows: one true disk is enough", rules(OneTrueDisk, DESIGN, IMAGES), HONEST),
    ("H03 the same, without run files and words", rules(OneTrueDisk, SMALL, IMAGES), SEVEN),
    ("H04 images of all: rows that go with the vote are enough", rules(Receipt, DESIGN, ONE_BY_ONE), FOUR),
    ("H05 the same, without run files and words", rules(Receipt, ROWS_ONLY, WITH_ROWS), SEVEN_CHEATS),
    ("H06 backups of files and empty disks, and no rows", rules(Receipt, DESIGN, FILES), FOUR),
    ("H07 the same, without run files and words", rules(Receipt, SMALL, FILES), BOTH_SEVENS),
    ("H08 snapshots with memory, while the reserve answers", rules(Receipt, DESIGN, RESUMED), HONEST),
    ("H09 the same, without run files and words", rules(Receipt, ROWS_ONLY, Faults { backups: false, images: false, ..RESUMED }), SEVEN),
    ("H10 no cold roll call: images of all, and no rows", rules(Receipt, call(RollCall::NeverCold, DESIGN), IMAGES), HONEST),
    ("H11 no vote is forgotten, except through a roll call", rules(Votes, call(RollCall::Never, DESIGN), VOTES), FOUR),
    ("H12 service returns unaided if all answer", rules(Returns, UNAIDED, IMAGES), MOST),
    ("H13 or if f+1 are open", rules(ReturnsWarm, UNAIDED, IMAGES), CHEATS),
    ("H14 and else on operators' true words", rules(ReturnsCold, DESIGN, IMAGES), CHEATS),
    ("H15 images of all: a restart keeps each receipt that has its rows", rules(Restart, ROWS_ONLY, WITH_ROWS), FOUR),
    ("H16 true folders reopen the mint after copies have waited", rules(true_folders(false, false), UNAIDED, IMAGES), FOUR),
    ("H17 or have opened and stored no row, if the run files are deleted", rules(true_folders(true, true), Design { stores_rows: false, ..UNAIDED }, IMAGES), FOUR),

    ("W01 a roll call of any t-1 peers", rules(OneTrueDisk, call(RollCall::AnyQuorum, SMALL), IMAGES), BOTH_HONEST),
    ("W02 a cold roll call of all but one", rules(OneTrueDisk, call(RollCall::AllButOne, SMALL), IMAGES), SEVEN),
    ("W03 f open peers", rules(OneTrueDisk, call(RollCall::FOpen, SMALL), IMAGES), SEVEN),
    ("W04 f+1 peers that need not be open", rules(OneTrueDisk, call(RollCall::FPlus1Any, SMALL), IMAGES), SEVEN),
    ("W05 the row goes with the vote to notarize", rules(Receipt, Design { row_at: Notarized, ..ROWS_ONLY }, WITH_ROWS), HONEST),
    ("W06 answers do not wait for the row", rules(Receipt, Design { row_at: Nothing, ..ROWS_ONLY }, WITH_ROWS), HONEST),
    ("W07 all n open without the reserve", rules(Receipt, Design { cold_start_reads_row: false, ..ROWS_ONLY }, WITH_ROWS), HONEST),
    ("W08 a row replaces any other", rules(Receipt, Design { names_last_row: false, ..DESIGN }, RESUMED), HONEST),
    ("W09 a folder without an anchor is an original", rules(Receipt, Design { backups_have_anchors: false, ..DESIGN }, FILES), HONEST),
    ("W10 the word is kept in the folder", rules(OneTrueDisk, Design { word_is_in_the_folder: true, ..DESIGN }, IMAGES), HONEST),
    ("W11 the run file names only answers", rules(Votes, Design { run_file_names_votes: false, ..call(RollCall::Never, DESIGN) }, VOTES), HONEST),
    ("W12 a start on a run file takes its row unchecked", rules(Receipt, Design { checks_last_row: false, ..UNAIDED }, Faults { backups: false, images: false, ..RESUMED }), HONEST),
    ("W13 a restart overlooks the votes in the rows", rules(Restart, Design { restart_reads_votes: false, ..ROWS_ONLY }, WITH_ROWS), HONEST),
    ("W14 a true folder that comes back is taken for a copy", rules(true_folders(false, false), Design { true_folders_keep_anchors: false, ..UNAIDED }, IMAGES), CHEAT),
    ("W15 true folders meet the run files of copies that have opened", rules(true_folders(true, false), UNAIDED, IMAGES), CHEAT),

    ("L01 every signer goes back, and the reserve has no row", rules(Receipt, DESIGN, IMAGES), HONEST),
    ("L02 a cheat helps f images, and the reserve has no row", rules(OneTrueDisk, DESIGN, IMAGES), CHEAT),
    ("L03 f+1 go back while a receipt without rows is half signed", rules(OneTrueDisk, UNAIDED, Faults { single_signatures: true, ..IMAGES }), HONEST),
    ("L04 f+1 snapshots with memory, and the reserve is away", rules(Receipt, DESIGN, Faults { snapshots: true, ..WITH_ROWS }), HONEST),
    ("L05 a vote that nobody saved is forgotten in a roll call", rules(Votes, DESIGN, VOTES), HONEST),
    ("L06 after a joint reboot, one silent guardian makes operators necessary", rules(ReturnsCold, UNAIDED, IMAGES), CHEAT),
    ("L07 a copy that has opened stores a vote which the true folder lacks", rules(true_folders(true, true), UNAIDED, IMAGES), CHEAT),
];

/// With four honest guardians, or seven, these take more than 100,000 states.
const LARGE: &[&str] = &[
    "H01", "H02", "H04", "H05", "H08", "H09", "H10", "H11", "H12", "H15", "H16", "H17", "W05",
    "W08", "W09", "W10", "W12", "L01", "L03", "L04",
];

pub fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for &(name, rules, sizes) in CASES {
        let verdict = if name.starts_with('H') { Verdict::Holds } else { Verdict::Fails };
        for &(n, cheats) in sizes {
            let is_large = LARGE.contains(&&name[..3]) && (n, cheats) != (4, 1);
            let size = if is_large { Size::Large } else { Size::Small };
            let name = format!("{name} | {:?} | n={n} cheats={cheats}", rules.check);
            cases.push(Case::new(name, Rules { n, cheats, ..rules }, verdict, size));
        }
    }
    cases
}

#[test]
fn the_rules_hold() {
    crate::cases::check_small(cases(), Verdict::Holds);
}

#[test]
fn each_wrong_variant_and_limit_has_a_story() {
    crate::cases::check_small(cases(), Verdict::Fails);
}
