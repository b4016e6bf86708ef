//! E: the rules for eras. V: wrong variants. L: a limit that the rules do not remove.

use super::{
    Check::{self, *},
    F, N, Rules,
};
use crate::cases::{
    Case, Size,
    Verdict::{self, *},
};

const RULES: Rules = Rules {
    cheats: 0,
    check: OneHistory,
    needs_countersignature: true,
    approval_seals: false,
    seal_deletes_run: true,
    run_names_era: true,
    later_run_holds_gate: true,
    seal_keeps_later_run: true,
    gate_reads_era: true,
    signs_only_what_it_holds: true,
    may_sign_again: true,
    backups_max: N,
    reserve_goes_back: false,
};
const NO_ARBITER: Rules = Rules { needs_countersignature: false, ..RULES };
const UNHEEDED: Rules = Rules { later_run_holds_gate: false, ..RULES };
const OLD_RESERVE: Rules = Rules { reserve_goes_back: true, ..RULES };

#[rustfmt::skip]
const CASES: &[(&str, Rules, Check, Verdict)] = &[
    ("E1 any number go back to backups", RULES, OneHistory, Holds),
    ("E2 the reserve and f go back", Rules { backups_max: F, ..OLD_RESERVE }, OneHistory, Holds),
    ("E3 the rules", RULES, Consent, Holds),
    ("E4 the rules", RULES, WayOut, Holds),
    ("E5 the reserve and any number go back", OLD_RESERVE, RunFilesHold, Holds),
    ("V1 t signatures make an era", NO_ARBITER, WayOut, Fails),
    ("V2 t signatures seal an era", NO_ARBITER, Consent, Fails),
    ("V3 each operator seals alone", Rules { approval_seals: true, ..RULES }, Consent, Fails),
    ("V4 a seal keeps /run", Rules { seal_deletes_run: false, ..RULES }, OneHistory, Fails),
    ("V5 /run names no era", Rules { run_names_era: false, ..UNHEEDED }, OneHistory, Fails),
    ("V6 voided rows pass for none", Rules { gate_reads_era: false, ..RULES }, OneHistory, Fails),
    ("V7 sign the highest shown", Rules { signs_only_what_it_holds: false, ..RULES }, WayOut, Fails),
    ("V8 sign once in an era", Rules { may_sign_again: false, ..RULES }, WayOut, Fails),
    ("V9 a later /run is none", Rules { reserve_goes_back: true, ..UNHEEDED }, RunFilesHold, Fails),
    ("VA a seal ends it", Rules { seal_keeps_later_run: false, ..OLD_RESERVE }, RunFilesHold, Fails),
    ("L8 the reserve and more than f go back", OLD_RESERVE, OneHistory, Fails),
];

pub fn cases() -> Vec<Case> {
    let sizes = |&(name, rules, check, verdict)| {
        [(1, Size::Small), (0, Size::Large)].map(|(cheats, size)| {
            let name = format!("{name} | {check:?} | n={N} cheats={cheats}");
            Case::new(name, Rules { cheats, check, ..rules }, verdict, size)
        })
    };
    // One story is enough against a wrong variant.
    let needed = |case: &(_, _, _, Verdict)| if case.3 == Holds { 2 } else { 1 };
    CASES.iter().flat_map(|case| sizes(case).into_iter().take(needed(case))).collect()
}

#[test]
fn the_rules_hold() {
    crate::cases::check_small(cases(), Holds);
}

#[test]
fn each_wrong_variant_and_limit_has_a_story() {
    crate::cases::check_small(cases(), Fails);
}
