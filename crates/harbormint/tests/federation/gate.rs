//! Guardians go back to backups, lose their disks or reboot, and meet the gate at their next start.
//!
//! The backups are disk images, which no anchor gives away. `copies.rs` has those made of files.

use std::{fs, ops::Range, path::Path, process::Command, time::Duration};

use harbormint_client::{Answer, Mint};
use harbormint_guardian::{FreshnessSource, Phase, Wait};
use harbormint_protocol::{EpochRules, OwnedNote};
use harbormint_reserve::TipKeeper;
use harbormint_testkit::local::{Layout, Local, Node, seeded};
use tokio::time::{sleep, timeout};

use crate::{
    backups::{GATEWAY, change_reserve, empty, image, log, lose_gateway},
    harness::{
        Folder, Member, PATIENCE, PROGRAM, guardian, persist, with_federation, with_new_member,
        with_rules,
    },
    restart::recover,
    shell::wait_until,
};

/// How long a mint that must stay closed is given to open. A sound one takes under a second.
pub const TEMPTATION: Duration = Duration::from_secs(3);

const TWO_BLOCKS: EpochRules =
    EpochRules { blocks_max: 2, batch_bytes_max: 1 << 20, segment_entries_min: 10 };

#[test]
fn three_of_seven_go_back_to_backups() {
    go_back(3);
}

#[test]
fn five_of_seven_go_back_to_backups() {
    go_back(5);
}

#[test]
fn all_seven_go_back_to_backups() {
    go_back(7);
}

/// First only the folders go back. Then whole machines do, and the gateway's receipt with them.
fn go_back(count: u8) {
    with_federation(7, async |local, member| {
        let mut notes = member.deposit(&[3]).await;
        for is_whole_site in [false, true] {
            let spent = notes.clone();
            notes = spend_after_a_backup(local, &member, &spent).await;
            stop(local, 0..count);
            save(local, 0..count, "true");
            load(local, 0..count, "old");
            if is_whole_site {
                reboot(local, 0..count);
                lose_gateway(local);
                local.start(GATEWAY).unwrap();
            }
            start(local, 0..count);
            assert_closed(local, &member, 0..count, &spent).await;
            reopen_on_true_folders(local, &member, 0..count, &spent).await;
        }
        member.reissue(&notes).await;
    });
}

#[test]
fn after_a_power_cut_of_everything_the_mint_opens_as_soon_as_the_reserve_answers() {
    with_federation(7, async |local, member| {
        let spent = member.deposit(&[3]).await;
        let notes = member.reissue(&spent).await;
        local.nodes().for_each(|node| local.kill(node).unwrap());
        reboot(local, 0..7);
        start(local, 0..7);
        assert_closed(local, &member, 0..7, &notes).await;
        wait_at_gate(local, 0..7, |wait| wait == Wait::Reserve);

        local.start_all().unwrap();
        assert_eq!(member.are_spent(&spent).await, [true]);
        member.reissue(&notes).await;
    });
}

#[test]
fn with_the_reserve_down_one_guardian_may_reboot_and_then_all_may_be_killed() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        local.kill(Node::Reserve).unwrap();
        stop(local, 0..1);
        reboot(local, 0..1);
        start(local, 0..1);
        local.wait_until_ready(guardian(0)).unwrap();
        assert!(log(local, guardian(0)).contains("a new block has opened the gate"));

        stop(local, 0..4);
        start(local, 0..3);
        member.reissue(&notes).await;
    });
}

/// Guardian 2 is open, and has missed the spend. Only the dead guardian's row has it.
#[test]
fn one_row_holds_back_two_backups_that_an_open_guardian_would_make_a_quorum() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        secure(local, &member).await;
        stop(local, 0..3);
        save(local, 0..2, "old");
        start(local, 0..2);
        member.reissue(&spent).await;
        secure(local, &member).await;
        [0, 1, 3].into_iter().for_each(|number| local.kill(guardian(number)).unwrap());
        lose_gateway(local);
        change_reserve(local, "DELETE FROM guardian_rows WHERE guardian != 3");
        save(local, 0..2, "true");
        load(local, 0..2, "old");
        reboot(local, 0..2);

        start(local, 0..3);
        assert_closed(local, &member, 0..2, &spent).await;
        reopen_on_true_folders(local, &member, 0..2, &spent).await;
    });
}

/// One row claims a great height, and a guardian that is needed has missed a block.
#[test]
fn a_waiting_guardian_fetches_what_the_valid_rows_name_and_ignores_the_others() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        stop(local, 0..1);
        let notes = member.reissue(&spent).await;
        secure(local, &member).await;
        stop(local, 1..4);
        reboot(local, 0..4);
        let raised = "unhex(hex(substr(row, 1, 40)) || '7f' || hex(substr(row, 42)))";
        change_reserve(
            local,
            &format!("UPDATE guardian_rows SET row = {raised} WHERE guardian = 3"),
        );
        let rows = member.reserve.rows().await.unwrap().rows;
        assert!(rows.iter().any(|row| row.block.height() > 1 << 60));

        confirm(local, 1..3);
        start(local, 0..3);
        assert_eq!(member.are_spent(&spent).await, [true]);
        member.reissue(&notes).await;
    });
}

#[test]
fn peers_show_a_backup_that_it_is_old_though_the_reserve_lets_it_pass() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        spend_after_a_backup(local, &member, &notes).await;
        stop(local, 0..4);
        load(local, 0..1, "old");
        reboot(local, 0..1);
        change_reserve(local, "DELETE FROM guardian_rows");
        local.start_all().unwrap();
        assert!(local.status(guardian(0)).unwrap().lost_disk);
    });
}

/// No row has the spend, and the reserve would let the backups pass.
#[test]
fn the_run_files_know_of_the_very_last_answer_and_overrule_the_reserve() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        local.kill(Node::Reserve).unwrap();
        local.settled_status().unwrap();
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..3);
        member.reissue(&spent).await;
        stop(local, 0..3);
        lose_gateway(local);
        save(local, 0..4, "true");
        load(local, 0..4, "old");

        local.start(Node::Reserve).unwrap();
        start(local, 0..4);
        assert_closed(local, &member, 0..3, &spent).await;
        wait_at_gate(local, 0..3, |it| {
            matches!(it, Wait::Block { witness: FreshnessSource::RunFile, .. })
        });
        reopen_on_true_folders(local, &member, 0..3, &spent).await;
    });
}

#[test]
fn backups_that_have_waited_do_not_vouch_for_themselves_at_the_next_start() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        spend_after_a_backup(local, &member, &spent).await;
        stop(local, 0..4);
        lose_gateway(local);
        load(local, 0..4, "old");
        reboot(local, 0..4);
        start(local, 0..4);
        assert_closed(local, &member, 0..4, &spent).await;

        local.kill(Node::Reserve).unwrap();
        stop(local, 0..4);
        load(local, 0..4, "old");
        start(local, 0..4);
        wait_at_gate(local, 0..4, |wait| wait == Wait::Reserve);
    });
}

/// The last two rounds are of a mint whose reserve has just been upgraded, and has no rows.
#[test]
fn a_mint_that_has_been_open_starts_neither_from_empty_folders_nor_from_first_ones() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        member.reissue(&spent).await;
        secure(local, &member).await;
        stop(local, 0..4);
        lose_gateway(local);
        save(local, 0..4, "true");
        for (is_first, has_rows) in [(false, true), (true, true), (false, false), (true, false)] {
            stop(local, 0..4);
            empty(local, 0..4);
            reboot(local, 0..4);
            for data in local.guardians().filter(|_| is_first).map(|it| local.layout().data(it)) {
                let initialize =
                    || harbormint_guardian_server::initialize(&data, local.federation());
                std::thread::scope(|scope| scope.spawn(initialize).join()).unwrap().unwrap();
            }
            if !has_rows {
                change_reserve(local, "DELETE FROM guardian_rows");
            }
            start(local, 0..4);
            assert_closed(local, &member, 0..4, &spent).await;
        }
        wait_at_gate(local, 0..4, |wait| wait == Wait::Ledger);
        reopen_on_true_folders(local, &member, 0..4, &spent).await;
    });
}

#[test]
fn a_mint_that_has_never_been_open_starts_from_empty_folders() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let local = &mut seeded(Path::new(PROGRAM), layout, 4, |_| ()).unwrap();
    empty(local, 0..3);
    // Without the reserve they cannot know, and take their disks for lost.
    start(local, 0..4);
    let is_lost = |it| local.status(guardian(it)).is_ok_and(|it| it.phase == Phase::Recovering);
    wait_until(|| (0..3).all(is_lost));
    stop(local, 0..1);
    local.start_all().unwrap();
}

/// Guardian 3 dies early, so its row names a block that the others prune.
#[test]
fn a_row_whose_block_is_long_pruned_still_tells_two_histories_apart() {
    let rules = EpochRules { blocks_max: 2, ..EpochRules::default() };
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let local = &mut seeded(Path::new(PROGRAM), layout, 4, |it| it.epochs = rules).unwrap();
    let mut contested = Vec::new();
    with_new_member(local, async |local, member| {
        contested = member.deposit(&[3]).await;
        let notes = spend_after_a_backup(local, &member, &contested).await;
        jump_and_cut_the_power(local, &member, &notes, 0..0).await;
    });
    save(local, 0..4, "other");

    // Every witness goes back too, so the mint forks. A client that saw both sides would prove that.
    load(local, 0..4, "old");
    change_reserve(local, "DELETE FROM guardian_rows");
    with_new_member(local, async |local, member| {
        let notes = member.reissue(&contested).await;
        secure(local, &member).await;
        stop(local, 3..4);
        jump_and_cut_the_power(local, &member, &notes, 0..0).await;
        save(local, 0..3, "true");
        change_reserve(local, "DELETE FROM guardian_rows WHERE guardian != 3");

        load(local, 0..3, "other");
        start(local, 0..3);
        wait_at_gate(local, 0..3, |wait| matches!(wait, Wait::OtherHistory { .. }));
        stop(local, 0..3);
        load(local, 0..3, "true");
        confirm(local, 0..2);
        start(local, 0..3);
        (0..3).for_each(|number| local.wait_until_ready(guardian(number)).unwrap());
    });
}

#[test]
fn the_rows_of_one_history_hold_back_guardians_that_have_jumped_over_them_in_another() {
    after_jumps_over_another_history(async |local, member, notes| {
        wait_at_gate(local, 0..3, |wait| matches!(wait, Wait::OtherHistory { .. }));
        assert_closed(local, member, 0..3, notes).await;
    });
}

#[test]
fn a_restart_objects_to_a_row_of_another_history_that_the_ledgers_have_jumped_over() {
    after_jumps_over_another_history(async |local, _, _| {
        (0..3).for_each(|operator| wait_until(|| recover(local, operator, "seal 0").is_ok()));
        wait_at_gate(local, 0..3, |wait| wait == Wait::Restart);
        sleep(TEMPTATION).await;
        for operator in 0..3 {
            wait_until(|| {
                let said = recover(local, operator, "restart 0 --without 3 --accept-risk");
                said.expect_err("it is approved").contains("the history has forked")
            });
        }
    });
}

/// The reserve is down all through the longer history, so it has rows of the shorter one only.
/// `then` finds guardians 0 to 2 started on the longer one, and is given notes of the shorter.
fn after_jumps_over_another_history(then: impl AsyncFnOnce(&mut Local, &Member, &[OwnedNote])) {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let found = seeded(Path::new(PROGRAM), layout, 4, |it| it.epochs = TWO_BLOCKS);
    let (local, mut contested) = (&mut found.unwrap(), Vec::new());
    with_new_member(local, async |local, member| {
        contested = member.deposit(&[3]).await;
        local.settled_status().unwrap();
        local.kill(Node::Reserve).unwrap();
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..4);
        spend_and_prune(local, &member, &contested).await;
        (0..3).for_each(|number| replace_disk(local, number));
        cut_the_power(local);
    });
    save(local, 0..4, "other");
    load(local, 0..4, "old");
    with_new_member(local, async |local, member| {
        let notes = member.reissue(&contested).await;
        secure(local, &member).await;
        stop(local, 0..4);
        reboot(local, 0..4);
        lose_gateway(local);
        load(local, 0..3, "other");
        start(local, 0..3);
        then(local, &member, &notes).await;
    });
}

#[test]
fn a_power_cut_heals_after_disks_were_replaced_in_turn_while_the_reserve_was_down() {
    for (replaced, running) in [(1, 3), (2, 3), (1, 4), (2, 4), (3, 4)] {
        with_rules(4, TWO_BLOCKS, async |local, member| {
            let spent = member.deposit(&[3]).await;
            secure(local, &member).await;
            local.kill(Node::Reserve).unwrap();
            jump_and_cut_the_power(local, &member, &spent, 0..replaced).await;
            local.start(Node::Reserve).unwrap();
            start(local, 0..running);
            // If one stays down, it takes more than f words. Guardian 0 has jumped, and gets none.
            if running < 4 {
                wait_until(|| (1..3).all(|it| local.status(guardian(it)).is_ok()));
                confirm(local, 1..3);
            }
            (0..running).for_each(|number| local.wait_until_ready(guardian(number)).unwrap());
        });
    }
}

/// Spends `notes`, and goes on until that is long pruned. Then these guardians get new disks in turn.
async fn jump_and_cut_the_power(
    local: &mut Local,
    member: &Member,
    notes: &[OwnedNote],
    numbers: Range<u8>,
) {
    spend_and_prune(local, member, notes).await;
    numbers.for_each(|number| replace_disk(local, number));
    cut_the_power(local);
}

async fn spend_and_prune(local: &Local, member: &Member, notes: &[OwnedNote]) {
    let mut notes = member.reissue(notes).await;
    let status = |number| local.status(guardian(number)).unwrap();
    wait_until(|| (0..3).all(|it| local.status(guardian(it)).is_ok()));
    let goal = (0..3).map(|it| status(it).epoch).max().unwrap() + 12;
    while (0..3).any(|it| status(it).certified_epoch < goal) {
        notes = member.reissue(&notes).await;
    }
}

fn replace_disk(local: &mut Local, number: u8) {
    local.guardians().for_each(|node| local.wait_until_ready(node).unwrap());
    stop(local, number..number + 1);
    empty(local, number..number + 1);
    start(local, number..number + 1);
    local.wait_until_ready(guardian(number)).unwrap();
}

fn cut_the_power(local: &mut Local) {
    stop(local, 0..4);
    reboot(local, 0..4);
    lose_gateway(local);
}

#[test]
fn a_stand_in_that_waits_and_follows_does_not_condemn_the_true_folder() {
    with_federation(4, async |local, member| {
        let spent = member.deposit(&[3]).await;
        stop(local, 0..1);
        save(local, 0..1, "true");
        reboot(local, 0..1);
        member.reissue(&spent).await;
        let end = local.settled_status().unwrap().mark;
        stop(local, 3..4);
        local.kill(Node::Reserve).unwrap();

        start(local, 0..1);
        wait_until(|| local.status(guardian(0)).is_ok_and(|status| status.mark == end));
        sleep(TEMPTATION).await;
        wait_at_gate(local, 0..1, |wait| wait == Wait::Reserve);
        reopen_on_true_folders(local, &member, 0..1, &spent).await;
    });
}

/// Backs up all guardians as "old", spends `notes`, and returns the new ones once that is secured.
async fn spend_after_a_backup(
    local: &mut Local,
    member: &Member,
    notes: &[OwnedNote],
) -> Vec<OwnedNote> {
    let all = 0..local.federation().n() as u8;
    local.settled_status().unwrap();
    stop(local, all.clone());
    save(local, all, "old");
    local.start_all().unwrap();
    let new = member.reissue(notes).await;
    secure(local, member).await;
    new
}

/// Waits until the row of each running guardian holds all that has been answered so far.
pub async fn secure(local: &mut Local, member: &Member) {
    // Only a block that changes the ledger gets a row, and the last one may not have.
    let height = local.settled_status().unwrap().height;
    member.deposit(&[0]).await;
    let running = local.guardians().filter(|node| local.pid(*node).is_some()).count();
    let rows_above = async || {
        let rows = member.reserve.rows().await.unwrap().rows;
        rows.iter().filter(|row| row.block.height() > height).count()
    };
    let wait = async {
        while rows_above().await < running {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("the rows stay behind");
}

/// These guardians judge their folders, and then neither go live nor let `notes` be spent.
pub async fn assert_closed(
    local: &Local,
    member: &Member,
    numbers: Range<u8>,
    notes: &[OwnedNote],
) {
    let phase = |number| local.status(guardian(number)).map(|status| status.phase);
    let is_shut = |number| matches!(phase(number), Ok(Phase::Waiting(_) | Phase::Recovering));
    wait_until(|| numbers.clone().all(is_shut));
    assert_issues_nothing(member, notes).await;
    for phase in numbers.clone().map(phase) {
        assert!(matches!(phase, Ok(it) if is_closed(it)), "a guardian has opened: {phase:?}");
    }
    wait_until(|| numbers.clone().all(is_shut));
}

/// One that recovers may be fetching a checkpoint just now. It must be shut again afterwards.
pub fn is_closed(phase: Phase) -> bool {
    matches!(phase, Phase::Waiting(_) | Phase::Recovering | Phase::CatchingUp { .. })
}

pub async fn assert_issues_nothing(member: &Member, notes: &[OwnedNote]) {
    let request = member.replacing(notes).spend(notes);
    let quorum = member.quorum();
    let answer = timeout(TEMPTATION, persist(|| quorum.submit(request.clone()))).await;
    assert!(!matches!(answer, Ok(Ok(Answer::Issued(_)))), "a closed mint has issued notes");
}

pub fn wait_at_gate(local: &Local, numbers: Range<u8>, is_it: impl Fn(Wait) -> bool) {
    for node in numbers.map(guardian) {
        let phase = || local.status(node).map(|status| status.phase);
        wait_until(|| matches!(phase(), Ok(Phase::Waiting(wait)) if is_it(wait)));
    }
}

async fn reopen_on_true_folders(
    local: &mut Local,
    member: &Member,
    numbers: Range<u8>,
    spent: &[OwnedNote],
) {
    stop(local, numbers.clone());
    load(local, numbers, "true");
    local.start_all().unwrap();
    for node in local.guardians() {
        assert!(!local.status(node).unwrap().lost_disk, "{node} took its true folder for old");
    }
    assert_eq!(member.are_spent(spent).await, [true]);
}

pub fn start(local: &mut Local, numbers: Range<u8>) {
    numbers.for_each(|number| local.start(guardian(number)).unwrap());
}

pub fn stop(local: &mut Local, numbers: Range<u8>) {
    for node in numbers.map(guardian) {
        if local.pid(node).is_some() {
            local.kill(node).unwrap();
        }
    }
}

/// These guardians' operators give their word for the data folders.
pub fn confirm(local: &mut Local, numbers: Range<u8>) {
    for node in numbers.map(guardian) {
        let mut confirm = Command::new(PROGRAM);
        let output =
            confirm.args(&*local.command_line(node)).arg("--confirm-copy").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

pub fn reboot(local: &Local, numbers: Range<u8>) {
    numbers.for_each(|number| local.clear_memory(guardian(number)).unwrap());
}

pub fn save(local: &Local, numbers: Range<u8>, name: &str) {
    for data in numbers.map(|number| local.layout().data(guardian(number))) {
        _ = fs::remove_dir_all(data.with_extension(name));
        image(data.clone(), data.with_extension(name));
    }
}

pub fn load(local: &Local, numbers: Range<u8>, name: &str) {
    empty(local, numbers.clone());
    for data in numbers.map(|number| local.layout().data(guardian(number))) {
        image(data.with_extension(name), data);
    }
}
