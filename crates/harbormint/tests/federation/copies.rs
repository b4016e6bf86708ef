//! Guardians go back to backups at the worst moments: right after a receipt, while the reserve is
//! down, or together with it. No client remembers the receipt, and every machine has rebooted.

use std::{fs, ops::Range};

use harbormint_guardian::{Phase, Wait};
use harbormint_protocol::{Nonce, OwnedNote};
use harbormint_reserve::{RecordedTip, TipKeeper};
use harbormint_testkit::local::{Local, Node};
use tokio::time::{sleep, timeout};

use crate::{
    backups::{change_reserve, copy, empty, log, lose_gateway},
    gate::{
        TEMPTATION, assert_closed, confirm, load, reboot, save, secure, start, stop, wait_at_gate,
    },
    harness::{Member, guardian, with_federation},
    restart::{recover, restart},
    shell::wait_until,
};

const ALL: Range<u8> = 0..4;

#[test]
fn no_receipt_is_given_before_its_row_unless_the_reserve_is_late() {
    with_federation(4, async |local, member| {
        let mut notes = member.deposit(&[3]).await;
        let count_late = |local: &Local| {
            local.guardians().filter(|it| log(local, *it).contains("reserve is late")).count()
        };
        for _ in 0..5 {
            let before = local.settled_status().unwrap().height;
            notes = member.reissue(&notes).await;
            let rows = member.reserve.rows().await.unwrap().rows;
            let height =
                |row: &RecordedTip| row.vote.map_or(row.block.height(), |vote| vote.block.height);
            let stored = rows.iter().filter(|row| height(row) > before).count();
            assert!(stored + count_late(local) >= 3, "{stored} rows cover the receipt");
        }
        // A row may follow its receipt too closely to be missed. None can now.
        local.pause(Node::Reserve).unwrap();
        member.reissue(&notes).await;
        assert!(count_late(local) >= 3, "its signers have not waited for their rows");
    });
}

#[test]
fn the_gauge_shows_a_receipt_that_a_paused_reserve_has_not_heard_of() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        wait_until(|| count_unsecured(local) == 0);
        local.pause(Node::Reserve).unwrap();
        // Each guardian repeats its row meanwhile, and that call hangs.
        sleep(TEMPTATION).await;
        let notes = member.reissue(&notes).await;
        assert!(count_unsecured(local) >= 3);
        member.reissue(&notes).await;
        local.resume(Node::Reserve).unwrap();
        wait_until(|| count_unsecured(local) == 0);
    });
}

#[test]
fn backups_from_before_an_outage_of_the_reserve_stay_closed_and_the_true_folders_open() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.kill(Node::Reserve).unwrap();
        stop(local, ALL);
        copy_all(local, "", "old");
        start(local, ALL);
        member.reissue(&spent).await;
        power_off(local);
        move_all(local, "", "true");
        copy_all(local, "old", "");
        assert_copies_wait(local, &member, &spent).await;

        // To have waited makes no copy an original.
        power_off(local);
        assert_copies_wait(local, &member, &spent).await;
        power_off(local);
        empty(local, ALL);
        move_all(local, "true", "");
        local.start_all().unwrap();
        assert_eq!(member.are_spent(&spent).await, [true]);
    });
}

/// A move is called off: the guardians have served elsewhere, and their first machines never rebooted.
#[test]
fn run_files_that_are_left_over_open_no_backups() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        stop(local, ALL);
        copy_all(local, "", "old");
        let memories = Vec::from_iter(local.guardians().flat_map(|node| local.run_folder(node)));
        memories.iter().for_each(|it| fs::rename(it, it.with_extension("first")).unwrap());
        local.start_all().unwrap();
        local.kill(Node::Reserve).unwrap();
        member.reissue(&spent).await;
        power_off(local);
        memories.iter().for_each(|it| fs::rename(it.with_extension("first"), it).unwrap());
        empty(local, ALL);
        copy_all(local, "old", "");
        start(local, ALL);
        assert_stay_closed(local, &member, &spent).await;
        wait_at_gate(local, ALL, |wait| wait == Wait::Copy);
    });
}

/// The backup is of the same run and the same outage, and no file of the folder is deleted.
#[test]
fn a_backup_that_is_written_over_the_folder_in_place_stays_closed() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        local.kill(Node::Reserve).unwrap();
        let spent = member.reissue(&notes).await;
        local.settled_status().unwrap();
        for node in local.guardians() {
            local.pause(node).unwrap();
        }
        copy_all(local, "", "old");
        local.guardians().for_each(|node| local.resume(node).unwrap());
        member.reissue(&spent).await;
        power_off(local);
        for data in local.guardians().map(|node| local.layout().data(node)) {
            copy(data.with_extension("old").join("."), data);
        }
        local.start(Node::Reserve).unwrap();
        start(local, ALL);
        let is_held = |it| local.status(guardian(it)).is_ok_and(|it| is_held_back(it.phase));
        wait_until(|| ALL.filter(|it| is_held(*it)).count() >= 3);
    });
}

fn is_held_back(phase: Phase) -> bool {
    matches!(phase, Phase::Waiting(Wait::Copy) | Phase::Recovering)
}

#[test]
fn backups_stay_closed_though_the_reserve_has_lost_its_rows() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        stop(local, ALL);
        copy_all(local, "", "old");
        local.start_all().unwrap();
        member.reissue(&spent).await;
        power_off(local);
        local.kill(Node::Reserve).unwrap();
        change_reserve(local, "DELETE FROM guardian_rows");
        empty(local, ALL);
        copy_all(local, "old", "");
        assert_copies_wait(local, &member, &spent).await;
    });
}

#[test]
fn backups_that_ran_beside_a_bystander_with_no_rows_spoil_no_true_folder() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        stop(local, ALL);
        copy_all(local, "", "old");
        start(local, 0..3);
        member.reissue(&spent).await;
        power_off(local);
        change_reserve(local, "DELETE FROM guardian_rows");
        let restored = [0, 1, 2].map(|number| local.layout().data(guardian(number)));
        for data in &restored {
            fs::rename(data, data.with_extension("true")).unwrap();
            copy(data.with_extension("old"), data.clone());
        }
        start(local, ALL);
        wait_at_gate(local, 0..3, |wait| wait == Wait::Copy);
        assert_closed(local, &member, 0..3, &spent).await;

        stop(local, ALL);
        empty(local, 0..3);
        restored.iter().for_each(|data| fs::rename(data.with_extension("true"), data).unwrap());
        local.start_all().unwrap();
        assert_eq!(member.are_spent(&spent).await, [true]);
    });
}

#[test]
fn a_copy_of_the_reserve_from_before_the_first_block_opens_no_empty_folders() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        power_off(local);
        empty(local, ALL);
        local.kill(Node::Reserve).unwrap();
        change_reserve(local, "DELETE FROM guardian_rows");
        change_reserve(local, "DELETE FROM opened");
        let reserve = local.layout().data(Node::Reserve);
        fs::rename(&reserve, reserve.with_extension("old")).unwrap();
        copy(reserve.with_extension("old"), reserve);
        local.start(Node::Reserve).unwrap();
        local.wait_until_ready(Node::Reserve).unwrap();
        start(local, ALL);
        assert_closed(local, &member, ALL, &notes).await;
    });
}

#[test]
fn a_copy_of_the_reserve_opens_no_images_and_opens_the_true_folders_once_it_is_confirmed() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        local.kill(Node::Reserve).unwrap();
        stop(local, ALL);
        save(local, ALL, "old");
        let reserve = local.layout().data(Node::Reserve);
        copy(reserve.clone(), reserve.with_extension("old"));
        local.start_all().unwrap();
        member.reissue(&spent).await;
        secure(local, &member).await;
        power_off(local);
        save(local, ALL, "true");
        load(local, ALL, "old");
        local.kill(Node::Reserve).unwrap();
        fs::remove_dir_all(&reserve).unwrap();
        copy(reserve.with_extension("old"), reserve.clone());
        local.start(Node::Reserve).unwrap();
        local.wait_until_ready(Node::Reserve).unwrap();
        start(local, ALL);
        assert_stay_closed(local, &member, &spent).await;

        stop(local, ALL);
        load(local, ALL, "true");
        local.kill(Node::Reserve).unwrap();
        harbormint_reserve_server::confirm(&reserve).unwrap();
        local.start_all().unwrap();
        assert_eq!(member.are_spent(&spent).await, [true]);
    });
}

#[test]
fn a_mint_that_has_moved_to_new_disks_opens_once_a_quorum_is_confirmed() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        move_to_new_disks(local);
        confirm(local, 0..3);
        local.start_all().unwrap();
        let notes = member.reissue(&notes).await;

        // The fourth is an original now, too.
        power_off(local);
        confirm(local, 1..3);
        start(local, 1..4);
        member.reissue(&notes).await;
    });
}

#[test]
fn a_signed_restart_opens_a_mint_of_copies_of_which_more_than_f_are_confirmed() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        move_to_new_disks(local);
        for number in 0..2 {
            start(local, ALL);
            assert_restart_is_refused(local);
            stop(local, ALL);
            confirm(local, number..number + 1);
        }
        start(local, ALL);
        restart(local, 0, ALL, "");
        member.reissue(&notes).await;
    });
}

/// An emptied folder fetches the backups' ledger, and is no better witness than they are.
#[test]
fn a_signed_restart_of_backups_loses_no_receipt_unless_the_loss_is_accepted() {
    for emptied in [0..0, 1..4] {
        with_federation(4, async |local, member| {
            lose_a_receipt_to_backups(local, &member).await;
            empty(local, emptied.clone());
            local.start(Node::Reserve).unwrap();
            // To have been sealed makes no copy an original.
            for _ in 0..2 {
                stop(local, ALL);
                start(local, ALL);
                assert_restart_is_refused(local);
            }
            restart(local, 0, ALL, "--accept-loss");
            member.deposit(&[2]).await;
        });
    }
}

#[test]
fn a_signed_restart_from_the_only_backup_takes_an_accepted_loss_though_that_is_left_out() {
    with_federation(4, async |local, member| {
        lose_a_receipt_to_backups(local, &member).await;
        empty(local, 0..3);
        local.start(Node::Reserve).unwrap();
        start(local, ALL);
        assert_restart_is_refused(local);
        let height = |number| local.status(guardian(number)).unwrap().height;
        wait_until(|| ALL.map(height).all(|it| it == height(3)));
        for running in [4, 3] {
            stop(local, running..4);
            let said = recover(local, 0, "restart 0 --without 3").expect_err("it is approved");
            assert!(said.contains("no guardian that counts"), "{said}");
        }
        restart(local, 0, 0..3, "--without 3 --accept-loss");
    });
}

/// Guardian 3 and the reserve miss a receipt, and then its three signers lose their disks.
#[test]
fn a_signed_restart_from_one_original_loses_no_receipt_unless_the_risk_is_accepted() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        local.settled_status().unwrap();
        stop(local, 3..4);
        member.reissue(&spent).await;
        power_off(local);
        empty(local, 0..3);
        local.start(Node::Reserve).unwrap();
        start(local, ALL);

        (0..3).for_each(|operator| wait_until(|| recover(local, operator, "seal 0").is_ok()));
        for operator in ALL {
            wait_until(|| {
                let said = recover(local, operator, "restart 0").expect_err("it is approved");
                said.contains("takes 2 original folders") && said.contains("--accept-risk")
            });
        }
        restart(local, 0, ALL, "--accept-risk");
    });
}

#[test]
fn backups_without_the_record_of_their_anchor_stay_closed() {
    with_federation(4, async |local, member| {
        let spent = lose_a_receipt_to_backups(local, &member).await;
        local.start(Node::Reserve).unwrap();
        for lacking in [&["state"][..], &["state", "anchor"]] {
            stop(local, ALL);
            empty(local, ALL);
            copy_all(local, "old", "");
            for data in local.guardians().map(|node| local.layout().data(node)) {
                lacking.iter().for_each(|it| fs::remove_dir_all(data.join(it)).unwrap());
            }
            start(local, ALL);
            assert_stay_closed(local, &member, &spent).await;
            wait_at_gate(local, ALL, |wait| wait == Wait::Copy);
        }
    });
}

#[test]
fn folders_of_a_release_without_anchors_open_on_their_run_files_or_else_on_a_word() {
    with_federation(4, async |local, member| {
        let notes = back_up_without_anchors(local, &member).await;
        start(local, ALL);
        let notes = member.reissue(&notes).await;

        power_off(local);
        forget_anchors(local);
        local.start(Node::Reserve).unwrap();
        assert!(!opens(local), "a roll call has opened them");
        stop(local, ALL);
        confirm(local, 0..3);
        local.start_all().unwrap();
        member.reissue(&notes).await;
    });
}

#[test]
fn true_folders_open_at_an_upgrade_that_was_tried_once_and_backed_out() {
    with_federation(4, async |local, member| {
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        power_off(local);
        forget_anchors(local);
        start(local, ALL);
        wait_at_gate(local, ALL, |wait| wait == Wait::Reserve);
        stop(local, ALL);
        save(local, ALL, "old");
        confirm(local, ALL);
        serve_and_upgrade_again(local, &member).await;
    });
}

#[test]
fn true_folders_open_at_an_upgrade_that_was_first_tried_while_they_were_empty() {
    with_federation(4, async |local, member| {
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        power_off(local);
        move_all(local, "", "true");
        start(local, ALL);
        let is_held = |node| local.status(node).is_ok_and(|it| is_held_back(it.phase));
        wait_until(|| local.guardians().all(is_held));
        stop(local, ALL);
        move_all(local, "", "old");
        move_all(local, "true", "");
        serve_and_upgrade_again(local, &member).await;
    });
}

/// The earlier release leaves the first try's anchor and its record as they are in the folders named "old".
/// The next try needs only the run files, or after a reboot the operators' word.
async fn serve_and_upgrade_again(local: &mut Local, member: &Member) {
    local.start_all().unwrap();
    for reboots in [false, true] {
        secure(local, member).await;
        local.settled_status().unwrap();
        stop(local, ALL);
        for data in local.guardians().map(|node| local.layout().data(node)) {
            ["state", "anchor"].iter().for_each(|it| fs::remove_dir_all(data.join(it)).unwrap());
            let first_try = data.with_extension("old");
            copy(first_try.join("state"), data.join("state"));
            fs::create_dir(data.join("anchor")).unwrap();
            for anchor in fs::read_dir(first_try.join("anchor")).unwrap().flatten() {
                fs::hard_link(anchor.path(), data.join("anchor").join(anchor.file_name())).unwrap();
            }
        }
        if reboots {
            reboot(local, ALL);
            confirm(local, ALL);
        }
        assert!(opens(local), "the true folders count as copies");
    }
}

/// Makes each folder what a release without anchors would have left.
fn forget_anchors(local: &Local) {
    for data in local.guardians().map(|node| local.layout().data(node)) {
        ["state", "anchor"].iter().for_each(|it| fs::remove_dir_all(data.join(it)).unwrap());
        let standing = fs::read_dir(data.join("ordering-standing")).unwrap().flatten();
        let later = standing
            .filter(|it| !it.file_name().to_string_lossy().starts_with(&hex::encode("mark")));
        later.for_each(|it| fs::remove_file(it.path()).unwrap());
    }
}

/// No request comes between the upgrade and the reserve's outage, so the backups mostly reach every row.
#[test]
fn backups_of_a_release_without_anchors_stay_closed_once_their_originals_have_been_upgraded() {
    with_federation(4, async |local, member| {
        let spent = back_up_without_anchors(local, &member).await;
        local.start_all().unwrap();
        wait_until(|| count_unsecured(local) == 0);
        local.kill(Node::Reserve).unwrap();
        member.reissue(&spent).await;
        power_off(local);
        move_all(local, "", "true");
        copy_all(local, "old", "");
        local.start(Node::Reserve).unwrap();
        for _ in 0..2 {
            start(local, ALL);
            assert_stay_closed(local, &member, &spent).await;
            power_off(local);
        }
        empty(local, ALL);
        move_all(local, "true", "");
        local.start_all().unwrap();
        assert_eq!(member.are_spent(&spent).await, [true]);
    });
}

#[test]
fn backups_of_a_release_without_anchors_stay_closed_though_the_reserve_has_missed_the_upgrade() {
    let mut is_lost = false;
    with_federation(4, async |local, member| {
        let spent = back_up_without_anchors(local, &member).await;
        start(local, ALL);
        member.reissue(&spent).await;
        power_off(local);
        empty(local, ALL);
        copy_all(local, "old", "");
        local.start(Node::Reserve).unwrap();
        is_lost = opens(local);
        if is_lost {
            member.reissue(&spent).await;
        }
    });
    assert!(!is_lost, "it is spent twice");
}

/// Starts all guardians. Returns whether they open, or else wait as copies.
fn opens(local: &mut Local) -> bool {
    start(local, ALL);
    let phase = |number| local.status(guardian(number)).map(|it| it.phase).ok();
    let all_are = |it| ALL.map(phase).all(|phase| phase == Some(it));
    wait_until(|| all_are(Phase::Waiting(Wait::Copy)) || all_are(Phase::Live));
    all_are(Phase::Live)
}

/// Leaves the servers off, with folders and backups of an earlier release. Returns unspent notes.
async fn back_up_without_anchors(local: &mut Local, member: &Member) -> Vec<OwnedNote> {
    let (notes, other) = (member.deposit(&[3]).await, member.deposit(&[3]).await);
    local.kill(Node::Reserve).unwrap();
    // Without a later change, a kill may leave a log behind its guardian's row.
    member.reissue(&other).await;
    local.settled_status().unwrap();
    stop(local, ALL);
    forget_anchors(local);
    copy_all(local, "", "old");
    notes
}

/// Leaves the reserve and the guardians off. Returns notes whose spend no row or folder holds.
async fn lose_a_receipt_to_backups(local: &mut Local, member: &Member) -> Vec<OwnedNote> {
    let spent = member.deposit(&[3]).await;
    local.settled_status().unwrap();
    local.kill(Node::Reserve).unwrap();
    local.settled_status().unwrap();
    stop(local, ALL);
    copy_all(local, "", "old");
    start(local, ALL);
    member.reissue(&spent).await;
    power_off(local);
    empty(local, ALL);
    copy_all(local, "old", "");
    spent
}

async fn assert_stay_closed(local: &Local, member: &Member, spent: &[OwnedNote]) {
    let phase = || local.status(guardian(0)).map(|it| it.phase);
    wait_until(|| matches!(phase(), Ok(Phase::Waiting(_) | Phase::Recovering | Phase::Live)));
    let second = timeout(TEMPTATION, member.reissue(spent)).await;
    assert!(second.is_err(), "a note is spent twice");
    assert_closed(local, member, ALL, spent).await;
}

async fn assert_copies_wait(local: &mut Local, member: &Member, spent: &[OwnedNote]) {
    if local.pid(Node::Reserve).is_none() {
        local.start(Node::Reserve).unwrap();
    }
    start(local, ALL);
    wait_at_gate(local, ALL, |wait| wait == Wait::Copy);
    assert_closed(local, member, ALL, spent).await;
    let pin = local.get(guardian(0), &format!("/pin/{}", Nonce([0; 32])));
    assert!(format!("{:#}", pin.unwrap_err()).contains("503"), "it has signed its pin");
}

/// Seals the first era, and sees that operator 0 may not restart it without accepting a loss.
fn assert_restart_is_refused(local: &Local) {
    (0..3).for_each(|operator| wait_until(|| recover(local, operator, "seal 0").is_ok()));
    wait_at_gate(local, ALL, |wait| wait == Wait::Restart);
    wait_until(|| {
        let said = recover(local, 0, "restart 0").expect_err("a restart of copies is approved");
        said.contains("runs on a copy") && !said.contains("lacks rows")
    });
}

fn move_to_new_disks(local: &mut Local) {
    local.settled_status().unwrap();
    power_off(local);
    move_all(local, "", "old");
    copy_all(local, "old", "");
}

pub fn power_off(local: &mut Local) {
    stop(local, ALL);
    reboot(local, ALL);
    lose_gateway(local);
    local.start(crate::backups::GATEWAY).unwrap();
}

/// A name of "" is the data folder itself.
fn copy_all(local: &Local, from: &str, to: &str) {
    for data in local.guardians().map(|node| local.layout().data(node)) {
        copy(data.with_extension(from), data.with_extension(to));
    }
}

fn move_all(local: &Local, from: &str, to: &str) {
    for data in local.guardians().map(|node| local.layout().data(node)) {
        fs::rename(data.with_extension(from), data.with_extension(to)).unwrap();
    }
}

/// How many guardians say that they have answered from a block which their row lacks.
fn count_unsecured(local: &Local) -> usize {
    let is_secured = |metrics: String| metrics.contains("\nharbormint_unsecured_blocks 0\n");
    local.guardians().filter(|node| !is_secured(local.get(*node, "/metrics").unwrap())).count()
}
