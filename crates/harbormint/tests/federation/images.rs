//! Disk images and snapshots, which no guardian can tell from its own disk.

use std::{fs, ops::Range, path::Path};

use harbormint_guardian::{FreshnessSource, Phase, Wait};
use harbormint_protocol::{GuardianId, OwnedNote, Query};
use harbormint_testkit::local::{Layout, Local, Node, seeded};

use crate::{
    backups::{change_reserve, empty, image, log, wait_until_halted},
    copies::power_off,
    gate::{
        assert_closed, assert_issues_nothing, confirm, is_closed, load, reboot, save, secure,
        start, stop, wait_at_gate,
    },
    harness::{Folder, Member, PROGRAM, guardian, with_federation, with_new_member},
    restart::{insist, restart},
    shell::wait_until,
};

const ALL: Range<u8> = 0..4;
/// The blocks that snapshots order at their start may pass the rows of the first, and not of the second.
const LOST_REISSUES: [u8; 2] = [1, 12];

/// No row has the receipt, and only guardian 3 keeps its disk.
#[test]
fn one_true_disk_keeps_images_closed_and_the_true_folders_are_not_spoiled() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        stop(local, ALL);
        save(local, 0..3, "old");
        local.start_all().unwrap();
        member.reissue(&spent).await;
        local.settled_status().unwrap();
        power_off(local);
        save(local, 0..3, "true");
        load(local, 0..3, "old");
        change_reserve(local, "DELETE FROM guardian_rows");

        start(local, 0..3);
        wait_at_gate(local, 0..3, |wait| wait == Wait::RollCall);
        assert_closed(local, &member, 0..3, &spent).await;
        start(local, 3..4);
        assert_closed(local, &member, 0..3, &spent).await;

        power_off(local);
        load(local, 0..3, "true");
        local.start_all().unwrap();
        for node in local.guardians() {
            assert!(!local.status(node).unwrap().lost_disk, "{node} took its true folder for old");
        }
        assert_eq!(member.are_spent(&spent).await, [true]);
    });
}

/// The reserve answers as its image from before the first deposit would.
#[test]
fn a_reserve_from_before_the_first_opening_spares_images_no_roll_call() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        stop(local, ALL);
        save(local, 0..3, "old");
        local.start_all().unwrap();
        member.reissue(&spent).await;
        power_off(local);
        load(local, 0..3, "old");
        change_reserve(local, "DELETE FROM guardian_rows");
        change_reserve(local, "DELETE FROM opened");

        start(local, 0..3);
        wait_at_gate(local, 0..3, |wait| wait == Wait::RollCall);
        assert_closed(local, &member, 0..3, &spent).await;
    });
}

/// The same reserve, beside folders that have been emptied. Only guardian 3 keeps its disk.
#[test]
fn empty_folders_beside_such_a_reserve_begin_no_new_ledger_while_a_true_disk_is_off() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        member.reissue(&spent).await;
        power_off(local);
        empty(local, 0..3);
        change_reserve(local, "DELETE FROM guardian_rows");
        change_reserve(local, "DELETE FROM opened");

        start(local, 0..3);
        assert_closed(local, &member, 0..3, &spent).await;
    });
}

/// Such images are, bit for bit, a mint whose ceremony has just ended, and which has one guardian down.
#[test]
fn images_of_the_ceremonys_folders_beside_such_a_reserve_open_and_halt_once_a_receipt_is_shown() {
    let folder = Folder::new();
    let local = &mut seeded(Path::new(PROGRAM), Layout::new(folder.path()), 4, |_| ()).unwrap();
    save(local, 0..3, "first");
    with_new_member(local, async |local, member| {
        let spent = member.deposit(&[3]).await;
        let receipt = member.accepted(&member.replacing(&spent).spend(&spent)).await.receipt;
        power_off(local);
        load(local, 0..3, "first");
        change_reserve(local, "DELETE FROM guardian_rows");
        change_reserve(local, "DELETE FROM opened");
        start(local, 0..3);
        (0..3).for_each(|it| local.wait_until_ready(guardian(it)).unwrap());

        let halted = Phase::Halted { receipt_position: receipt.fact.position };
        member.line(GuardianId(0)).await.tell(Query::Show(Box::new(receipt.into()))).await;
        wait_until(|| {
            (0..3).all(|it| local.status(guardian(it)).is_ok_and(|it| it.phase == halted))
        });
    });
}

/// The images sit through the seal a second time, and then hear of the restart that ended it long ago.
#[test]
fn images_from_the_time_of_a_seal_need_a_roll_call_in_the_next_era() {
    with_federation(4, async |local, member| {
        let (spent, reserve) = (member.deposit(&[3]).await, local.layout().data(Node::Reserve));
        (0..3).for_each(|operator| drop(insist(local, operator, "seal 0", "Signed").unwrap()));
        stop(local, ALL);
        local.kill(Node::Reserve).unwrap();
        save(local, 0..3, "old");
        image(reserve.clone(), reserve.with_extension("old"));
        local.start(Node::Reserve).unwrap();
        start(local, ALL);
        restart(local, 0, 0..3, "");
        member.reissue(&spent).await;

        power_off(local);
        local.kill(Node::Reserve).unwrap();
        load(local, 0..3, "old");
        fs::remove_dir_all(&reserve).unwrap();
        fs::rename(reserve.with_extension("old"), reserve).unwrap();
        local.start(Node::Reserve).unwrap();
        start(local, 0..3);
        let run_folders = Vec::from_iter((0..3).flat_map(|it| local.run_folder(guardian(it))));
        let is_written = |file: fs::DirEntry| file.metadata().is_ok_and(|it| it.len() > 0);
        let files = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
        wait_until(|| run_folders.iter().all(|it| files(it).any(is_written)));
        stop(local, 0..3);
        // The true disk runs just long enough to remind the reserve.
        start(local, 3..4);
        insist(local, 3, "", "The mint is in era 1").unwrap_err();
        stop(local, 3..4);

        start(local, 0..3);
        wait_at_gate(local, 0..3, |wait| wait == Wait::RollCall);
        assert_closed(local, &member, 0..3, &spent).await;
    });
}

/// Such images are, bit for bit, the disks after a power cut that came just before the receipt.
#[test]
fn images_of_every_disk_that_knew_of_a_receipt_open_and_halt_once_it_is_shown() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        local.kill(Node::Reserve).unwrap();
        stop(local, ALL);
        save(local, ALL, "old");
        start(local, ALL);
        let receipt = member.accepted(&member.replacing(&spent).spend(&spent)).await.receipt;
        power_off(local);
        load(local, ALL, "old");
        local.start_all().unwrap();

        let position = receipt.fact.position.0;
        member.line(GuardianId(0)).await.tell(Query::Show(Box::new(receipt.into()))).await;
        wait_until_halted(local, position);
    });
}

/// The backups have every answer. Only the run files know that the guardians have voted since.
#[test]
fn images_that_lack_only_votes_stay_closed_on_machines_that_have_not_rebooted() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        secure(local, &member).await;
        // A start orders any second copy of a request that waits in a lane.
        for _ in 0..2 {
            local.settled_status().unwrap();
            stop(local, ALL);
            save(local, ALL, "old");
            local.start_all().unwrap();
        }
        stop(local, ALL);
        load(local, ALL, "old");
        start(local, ALL);
        wait_at_gate(local, ALL, |wait| wait == Wait::Vote { witness: FreshnessSource::RunFile });
        assert_closed(local, &member, ALL, &notes).await;
    });
}

#[test]
fn snapshots_with_memory_stay_closed_while_the_reserve_answers() {
    for reissues in LOST_REISSUES {
        with_federation(4, async |local, member| {
            let spent = go_back_with_memory(local, &member, reissues).await;
            start(local, ALL);
            assert_snapshots_closed(local, &member, &spent).await;
        });
    }
}

/// While the reserve is down, they are what guardians that were killed would be.
#[test]
fn snapshots_with_memory_return_to_the_gate_once_the_reserve_is_back() {
    for reissues in LOST_REISSUES {
        with_federation(4, async |local, member| {
            let spent = go_back_with_memory(local, &member, reissues).await;
            local.kill(Node::Reserve).unwrap();
            start(local, ALL);
            local.guardians().for_each(|node| local.wait_until_ready(node).unwrap());

            local.start(Node::Reserve).unwrap();
            assert_snapshots_closed(local, &member, &spent).await;
            let has_returned = |node| log(local, node).contains("is not this run's");
            assert!(local.guardians().all(|node| has_returned(node) || is_behind(local, node)));
        });
    }
}

/// One that its run file has opened can hear of the lost blocks from a peer before it meets its row.
/// It then stays behind them, and answers nothing. The first to close has had no such peer.
async fn assert_snapshots_closed(local: &Local, member: &Member, spent: &[OwnedNote]) {
    let is_shut = |node| {
        matches!(local.status(node).map(|it| it.phase), Ok(Phase::Waiting(_) | Phase::Recovering))
    };
    let are_closed = || {
        local.guardians().any(is_shut)
            && local.guardians().all(|node| is_shut(node) || is_behind(local, node))
    };
    wait_until(are_closed);
    assert_issues_nothing(member, spent).await;
    for phase in local.guardians().map(|node| local.status(node).unwrap().phase) {
        let is_closed = is_closed(phase) || matches!(phase, Phase::Following { .. });
        assert!(is_closed, "a guardian has opened: {phase:?}");
    }
    wait_until(are_closed);
}

fn is_behind(local: &Local, node: Node) -> bool {
    matches!(local.status(node).map(|it| it.phase), Ok(Phase::Following { .. }))
}

/// Leaves the guardians stopped, with folders and run files from before the spend of the notes returned.
async fn go_back_with_memory(local: &mut Local, member: &Member, reissues: u8) -> Vec<OwnedNote> {
    let spent = member.deposit(&[3]).await;
    local.settled_status().unwrap();
    stop(local, ALL);
    save(local, ALL, "old");
    let memories = Vec::from_iter(local.guardians().flat_map(|it| local.run_folder(it)));
    memories.iter().for_each(|it| image(it.clone(), it.with_extension("old")));
    local.start_all().unwrap();
    let mut notes = spent.clone();
    for _ in 0..reissues {
        notes = member.reissue(&notes).await;
    }
    secure(local, member).await;
    power_off(local);
    load(local, ALL, "old");
    memories.iter().for_each(|it| fs::rename(it.with_extension("old"), it).unwrap());
    spent
}

/// These disks could as well be images that lack a secured receipt.
#[test]
fn after_a_power_cut_with_the_reserve_down_the_mint_waits_until_operators_give_their_word() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        local.kill(Node::Reserve).unwrap();
        power_off(local);
        start(local, ALL);
        wait_at_gate(local, ALL, |wait| wait == Wait::Reserve);
        assert_closed(local, &member, ALL, &notes).await;

        stop(local, 0..3);
        confirm(local, 0..3);
        start(local, 0..3);
        member.reissue(&notes).await;
    });
}

#[test]
fn more_than_f_words_open_a_mint_that_has_rebooted_while_a_guardian_is_silent() {
    with_federation(7, async |local, member| {
        let notes = member.deposit(&[3]).await;
        stop(local, 0..7);
        reboot(local, 0..7);
        start(local, 0..6);
        wait_at_gate(local, 0..6, |wait| wait == Wait::RollCall);
        // They need not be stopped for that.
        confirm(local, 0..2);
        wait_until(|| {
            (0..2).all(|it| log(local, guardian(it)).contains("operator's word has opened"))
        });
        assert_closed(local, &member, 2..6, &notes).await;
        confirm(local, 2..3);
        member.reissue(&notes).await;
    });
}

/// After the second power cut, each disk is what an image from just after the word would be.
#[test]
fn an_image_does_not_hold_its_operators_word() {
    with_federation(4, async |local, member| {
        member.deposit(&[3]).await;
        power_off(local);
        confirm(local, 0..3);
        power_off(local);
        start(local, 0..3);
        wait_at_gate(local, 0..3, |wait| wait == Wait::RollCall);
        assert!((0..3).all(|it| local.status(guardian(it)).unwrap().phase != Phase::Live));
    });
}
