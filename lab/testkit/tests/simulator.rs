//! The simulator itself. `cargo xtask test` also runs a sweep of seeds.

use std::{ops::Range, thread};

use commonware_utils::NZUsize;
use harbormint_testkit::simulator::{Ordeal, simulate, sweep};

#[test]
fn one_seed_gives_one_trace() {
    let run = |seed| thread::spawn(move || simulate(Ordeal::Mixed, seed, None));
    let runs: Vec<_> = (0..8).map(|seed| [run(seed), run(seed)]).collect();
    let mut traces = Vec::new();
    for (seed, runs) in runs.into_iter().enumerate() {
        let [first, second] = runs.map(|run| run.join().unwrap());
        assert_eq!(first.failure, None, "seed {seed}");
        assert_eq!(first, second, "seed {seed}");
        assert!(first.tally.accepted > 0 && !traces.contains(&first.trace), "seed {seed}");
        traces.push(first.trace);
    }
}

#[test]
fn a_catch_up_gets_past_a_bad_donor_that_hurries_epochs() {
    // About one seed in six has it miss just one segment.
    endure(Ordeal::BadDonor, 0..24, "a donor gave wrong bytes");
}

#[test]
fn a_tail_is_fetched_though_it_changes_within_a_round_trip() {
    endure(Ordeal::FleetingTail, 0..2, "caught up to a checkpoint");
}

#[test]
fn a_disk_that_is_slower_than_the_epochs_still_serves() {
    endure(Ordeal::SlowDisk, 0..4, "attack: Replay replayed_batch");
}

#[test]
fn checkpoints_are_certified_without_the_cheat_though_one_guardian_lags() {
    // In seed 6, the slowest disk falls further and further behind.
    endure(Ordeal::Unsigned, 5..8, "attack: BadCheckpoints false_heading");
}

#[test]
fn members_are_served_though_the_guardian_that_they_need_cannot_jump() {
    endure(Ordeal::LongUnsigned, 6..7, "attack: BadCheckpoints false_heading");
}

#[test]
fn two_twins_and_a_partition_cannot_fork_the_ledger() {
    endure(Ordeal::SplitBrain, 0..2, "fault: SplitBrain");
}

#[test]
fn f_forgers_cannot_vouch_their_notes_in() {
    endure(Ordeal::Forgers, 2..4, "attack: ForgedBatches false_attestation");
}

#[test]
fn no_restart_vouches_for_a_forgery() {
    endure(Ordeal::ForgersAndCrashes, 0..3, "attack: ForgedBatches proposed_invalid_batch");
}

#[test]
fn a_wiped_guardian_never_contradicts_itself() {
    endure(Ordeal::Wiped, 4..8, "a guardian came back from a lost disk");
}

#[test]
fn a_far_guardian_notices_its_rollback_after_a_joint_restart() {
    endure(Ordeal::Rollback, 0..6, "a disk was rolled back in a joint restart");
}

#[test]
fn nobody_answers_when_all_lack_a_folder() {
    endure(Ordeal::MissingFolder, 0..4, "fault: FolderLostByAll");
}

#[test]
fn more_than_f_backups_answer_nobody_and_the_true_disks_reopen_the_mint() {
    endure(Ordeal::Backups, 0..8, "more than f disks were rolled back");
}

#[test]
fn backups_answer_nobody_though_no_pause_and_no_reserve_came_before_them() {
    endure(Ordeal::SuddenBackups, 0..8, "more than f disks were rolled back");
}

#[test]
fn a_signed_restart_keeps_every_answer_through_crashes_and_partitions() {
    endure(Ordeal::Eras, 0..6, "all are live after a signed restart");
}

#[test]
fn nobody_is_answered_during_a_slow_replay() {
    endure(Ordeal::SlowReplay, 0..4, "fault: CrashOne");
}

#[test]
fn no_vote_outlives_its_block() {
    endure(Ordeal::Unsynced, 0..12, "fault: CrashAllUnsynced");
}

#[test]
fn wall_clocks_may_leap_by_a_day_also_across_restarts() {
    endure(Ordeal::Leaps, 0..6, "a wall clock leapt");
}

#[test]
fn a_leader_halts_nothing_with_false_blocks() {
    endure(Ordeal::Lures, 0..3, "attack: Juggle lured");
}

#[test]
fn timeouts_grow_to_fit_a_far_guardian_that_cheats_make_needed() {
    endure(Ordeal::FarVoter, 0..1, "attack: Abstain withheld_vote");
}

#[test]
fn a_slow_disk_serves_through_a_long_storm() {
    endure(Ordeal::SlowVoter, 0..1, "fault: LongAbsence");
}

#[test]
fn a_bare_quorum_serves_after_messages_were_lost_by_their_kind() {
    endure(Ordeal::Omissions, 0..4, "a message was lost by its kind");
}

#[test]
fn hoarded_endorsements_strand_nobody_while_guardians_come_and_go() {
    // About one seed in five has a guardian return while the cheat holds an endorsement.
    endure(Ordeal::Hoarded, 0..12, "attack: BadCheckpoints late_endorsement");
}

#[test]
fn fees_neither_make_nor_lose_money() {
    endure(Ordeal::Fees, 0..4, "action: Redeem");
}

#[test]
fn a_reserve_that_goes_back_neither_makes_nor_loses_money() {
    endure(Ordeal::RestoredReserve, 0..12, "operators approved an adoption");
}

#[test]
fn workers_that_die_hang_and_slow_down_break_no_promise() {
    endure(Ordeal::Workers, 0..6, "a worker is late, and others take its jobs");
}

/// Asserts that the seeds pass, and that `line` was logged, without which they would show nothing.
fn endure(ordeal: Ordeal, seeds: Range<u64>, line: &str) {
    let sweep = sweep(ordeal, seeds, NZUsize!(2), |_, _| ());
    assert!(sweep.failures.is_empty(), "{:#?}\n{sweep}", sweep.failures);
    assert!(sweep.reached.keys().any(|(_, reached)| reached == line), "{sweep}");
}

#[test]
fn keys_are_rotated_amid_any_faults() {
    endure(Ordeal::Rotations, 0..4, "signing in a later keyset");
}

#[test]
fn guardians_are_replaced_amid_faults() {
    endure(Ordeal::Replacements, 0..4, "a guardian was replaced");
}

#[test]
fn guardians_are_added_and_removed_amid_faults() {
    endure(Ordeal::Resizings, 0..4, "a guardian was removed");
}
