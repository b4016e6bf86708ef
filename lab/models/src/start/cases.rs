//! G: the gate. R: the restart. T: no gate. P: a first proposal. W: wrong variants.
//! L: limits that the rules do not remove.

use super::rules::{
    Check::{self, *},
    Copies, NO_GATE, NO_RUN, ONE_WITNESS, Peers, RULES, Rows, Rules, Run,
};
use crate::cases::{
    Case,
    Size::{self, *},
    Verdict,
};

/// Guardians, and cheats among them.
type Sizes = &'static [(usize, usize, Size)];
const ALL: Sizes = &[(4, 0, Large), (4, 1, Small), (7, 2, Large), (7, 1, Large), (7, 0, Large)];
const MOST: Sizes = &[(4, 0, Large), (4, 1, Small), (7, 2, Large)];
const FOUR: Sizes = &[(4, 0, Large), (4, 1, Small)];
const FOUR_LARGE: Sizes = &[(4, 0, Large), (4, 1, Large)];
const HONEST: Sizes = &[(4, 0, Small)];
const HONEST_LARGE: Sizes = &[(4, 0, Large)];
const CHEAT: Sizes = &[(4, 1, Small)];
const CHEAT_LARGE: Sizes = &[(4, 1, Large)];
const SEVEN: Sizes = &[(7, 2, Small)];

/// Wrong variants get a disk that keeps finalizations, so that each fails for its own reason.
const KIND: Rules = Rules { unsynced_finality: false, ..RULES };
const BARE: Rules = Rules { run: Run::Unused, ..KIND };
const SNAPSHOTS: Rules = Rules { stopped_snapshots: true, ..RULES };
const FILES: Rules = Rules { copies: Copies::Noticed, ..RULES };
const PROVEN: Rules = Rules { peers: Peers::FPlus1Proven, ..BARE };
const LATE_FREEZE: Rules = Rules { freeze_first: false, ..BARE };

#[rustfmt::skip]
const HOLD: &[(&str, Rules, Check, Sizes)] = &[
    ("G1 the rules", RULES, Secured, MOST),
    ("G2 without /run", NO_RUN, Secured, ALL),
    ("G3 snapshots count in f", Rules { live_snapshots: true, ..SNAPSHOTS }, WithinF, ALL),
    ("G4 stopped snapshots", SNAPSHOTS, Noticed, MOST),
    ("G5 the rules", RULES, Returns, ALL),
    ("G6 the rules", RULES, ReturnsAfterKills, ALL),
    ("G7 the rules", RULES, TrueFolder, CHEAT_LARGE),
    ("G8 without /run", NO_RUN, TrueFolder, FOUR_LARGE),
    ("G9 going on after a fork", Rules { past_forks: true, ..NO_RUN }, Secured, CHEAT_LARGE),
    ("GA no answer before its row", Rules { row_before_answer: true, ..RULES }, Never, FOUR),
    ("GB backups made of files", Rules { unsynced_finality: false, ..FILES }, Never, MOST),
    ("GC backups made of files", FILES, Returns, MOST),
    ("GD backups made of files", FILES, TrueFolder, CHEAT_LARGE),
    ("R1 the restart", BARE, KeepsSecured, MOST),
    ("R2 the restart", BARE, KeepsIfCounted, MOST),
    ("R3 rows freeze after t seals", LATE_FREEZE, KeepsSecured, FOUR_LARGE),
    ("R4 rows freeze after t seals", LATE_FREEZE, KeepsIfCounted, FOUR_LARGE),
    ("T1 no gate", NO_GATE, WithinF, MOST),
    ("T2 no gate", NO_GATE, Noticed, MOST),
    ("T3 no gate", NO_GATE, ReturnsCold, MOST),
    ("P2 one witness", ONE_WITNESS, WithinF, MOST),
    ("P3 t-1 proven", Rules { peers: Peers::TMinus1Proven, ..BARE }, ReturnsAfterOneReboot, CHEAT),
];

#[rustfmt::skip]
const FAIL: &[(&str, Rules, Check, Sizes)] = &[
    ("T4 no gate", Rules { unsynced_finality: false, ..NO_GATE }, Secured, HONEST),
    ("P1 one witness", ONE_WITNESS, Secured, FOUR),
    ("W01 only its own row", Rules { rows: Rows::Own, ..BARE }, Secured, HONEST),
    ("W02 rows without certificates", Rules { rows: Rows::Bare, ..KIND }, Returns, CHEAT),
    ("W03 f+1 proven peers", PROVEN, Secured, MOST),
    ("W03 t-1 proven peers", Rules { peers: Peers::TMinus1Proven, ..BARE }, Secured, SEVEN),
    ("W04 no probe", Rules { probe: false, ..BARE }, Noticed, HONEST),
    ("W04 one witness", ONE_WITNESS, Noticed, HONEST),
    ("W04 only proven peers", Rules { probe: false, rows: Rows::Unused, ..PROVEN }, Noticed, SEVEN),
    ("W05 /run with milestones", Rules { run: Run::WithMilestones, ..KIND }, Secured, FOUR),
    ("W06 /run while waiting", Rules { run: Run::AlsoWhileWaiting, ..KIND }, Secured, FOUR),
    ("W07 a first start skips it", Rules { first_start_skips_gate: true, ..BARE }, Secured, HONEST),
    ("W08 no nonce", Rules { rows: Rows::NoNonce, ..BARE }, Secured, HONEST),
    ("W09 heights", Rules { rows: Rows::HeightOnly, past_forks: true, ..BARE }, Secured, FOUR_LARGE),
    ("W10 waiting is idle", Rules { waiting_follows: false, ..KIND }, Returns, HONEST),
    ("W11 milestones", Rules { waiting_signs_milestones: true, ..BARE }, TrueFolder, HONEST),
    ("W12 report, then seal", Rules { seal_before_report: false, ..BARE }, KeepsIfCounted, FOUR),
    ("W13 an answer before its finalization is fsynced", NO_RUN, KeepsIfCounted, FOUR),
    ("W14 without the reserve", Rules { restart_reads_rows: false, ..BARE }, KeepsSecured, FOUR),
    ("W15 rows not frozen", Rules { freeze_rows: false, ..LATE_FREEZE }, KeepsSecured, FOUR),
    ("W16 a copy is anchored at its start", Rules { copies: Copies::NoticedOnce, ..KIND }, Never, CHEAT),
    ("W17 the rows open up to f copies", Rules { copies: Copies::UpToF, ..KIND }, Never, CHEAT),
    ("W18 copies are noticed, but answers precede the fsync", FILES, Never, CHEAT),
    ("L1 a witness survives, but is cut off", KIND, AnyWitness, FOUR),
    ("L2 snapshots with /run", Rules { stopped_snapshots: true, ..KIND }, Secured, HONEST_LARGE),
    ("L3 snapshots with memory", Rules { live_snapshots: true, ..BARE }, Secured, HONEST),
    ("L4 the reserve is down at a cold start", KIND, ReturnsCold, HONEST),
    ("L5 the reserve is down, f are silent, one reboots", KIND, ReturnsAfterOneReboot, CHEAT),
    ("L6 the reserve is down, and there is no /run", BARE, ReturnsAfterKills, HONEST),
    ("L7 t folders look whole", BARE, KeepsAll, FOUR),
    ("L8 disk images, and no row", KIND, Never, CHEAT),
];

pub fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for (table, verdict) in [(HOLD, Verdict::Holds), (FAIL, Verdict::Fails)] {
        for &(name, rules, check, sizes) in table {
            for &(n, cheats, size) in sizes {
                let name = format!("{name} | {check:?} | n={n} cheats={cheats}");
                cases.push(Case::new(name, Rules { n, cheats, check, ..rules }, verdict, size));
            }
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
