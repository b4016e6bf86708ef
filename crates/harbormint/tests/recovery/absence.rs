//! Guardians that were away, and come back with all, some or none of what they knew.

use std::{fs, thread, time::Duration};

use harbormint_guardian::Phase;
use harbormint_protocol::GuardianId;
use harbormint_testkit::{attackers::Attack, local::Cheats};

use crate::{
    folder,
    stage::{SHORT_EPOCHS, Stage, node, play},
};

const RECOVERING: &str = "recovering: the data folder was empty or old";
const JUMPED: &str = "caught up to a checkpoint";

#[test]
fn a_guardian_far_behind_fetches_only_the_gap_and_is_a_full_guardian_again() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(6, 1);
        stage.kill(&[6]);
        // Peers keep the blocks that it lacks until it has been silent for 2 s. While they do, it
        // is not far behind, and rightly fetches no checkpoint.
        thread::sleep(Duration::from_secs(3));
        stage.under_load(|stage| {
            stage.pass_epochs(0, 5);
            stage.start(&[6]);
        });

        let log = stage.log(6);
        assert!(log.contains(JUMPED) && !log.contains(RECOVERING), "{log}");
        // The past alone is 4 MB.
        let mut fetches = log.lines().filter(|line| line.contains(" MB")).peekable();
        assert!(fetches.peek().is_some());
        assert!(fetches.all(|line| line.contains("of 1 MB")), "{log}");
        stage.rely_on(6);
    });
}

#[test]
fn an_empty_folder_is_noticed_and_refilled_under_load() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.under_load(|stage| {
            stage.pass_epochs(6, 3);
            wipe(stage, 6);
            stage.start(&[6]);
        });
        let log = stage.log(6);
        assert!(log.contains("this disk is empty or old") && log.contains(JUMPED), "{log}");
        stage.rely_on(6);
    });
}

#[test]
fn an_old_folder_neither_votes_nor_answers_until_it_has_caught_up() {
    play(7, SHORT_EPOCHS, |stage| {
        let backup = stage.local.layout().root().join("backup");
        stage.pass_epochs(6, 1);
        stage.kill(&[6]);
        folder::copy(&stage.data(6), &backup);
        stage.start(&[6]);

        // With two away, every block and every receipt bears the name of guardian 6.
        stage.kill(&[0, 1]);
        stage.pass_epochs(6, 1);
        wipe(stage, 6);
        fs::rename(backup, stage.data(6)).unwrap();
        stage.launch(6);
        let says_so = (503, format!("{RECOVERING}\n"));
        stage.wait_for("the loss to be noticed", |it| it.ready(6).filter(|it| *it == says_so));

        let observe = |it: &Stage| (it.status(2).unwrap().mark, it.witness.bulletins(6));
        let before = observe(stage);
        stage.under_load(|stage| {
            thread::sleep(Duration::from_secs(2));
            // A restart does not make it forget that it forgot.
            stage.kill(&[6]);
            stage.launch(6);
            stage.wait_for("it to say so again", |it| it.ready(6).filter(|it| *it == says_so));
            thread::sleep(Duration::from_secs(2));
            assert_eq!(observe(stage), before);
            stage.start(&[0, 1]);
            stage.wait_until_live(6);
        });
        assert!(stage.log(6).contains(RECOVERING));
        stage.rely_on(6);
    });
}

/// In the end nobody is left who made the newest checkpoint: all have only fetched it.
#[test]
fn every_disk_of_an_idle_mint_can_be_replaced_in_turn() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(0, 3);
        for guardian in [0, 1, 2, 3, 0] {
            wipe(stage, guardian);
            stage.start(&[guardian]);
        }
        stage.rely_on(0);
    });
}

#[test]
fn a_killed_transfer_resumes_where_it_was() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        let slowly = ["--donate-bytes-per-s".into(), "130000".into()];
        stage.kill(&[0, 1, 2]);
        (0..3).for_each(|donor| stage.local.command_line(node(donor)).extend(slowly.clone()));
        stage.start(&[0, 1, 2]);
        wipe(stage, 3);
        stage.launch(3);

        let done_bytes = |stage: &Stage| match stage.status(3)?.phase {
            Phase::CatchingUp { done_bytes, .. } => Some(done_bytes),
            _ => None,
        };
        let half = stage.past.len / 2;
        stage.wait_for("how far and how long to go", |stage| {
            let says =
                |text: &str| text.starts_with("catching up: ") && text.ends_with("s to go\n");
            stage.ready(3).filter(|(code, text)| *code == 503 && says(text))
        });
        let done = stage.wait_for("half", |stage| done_bytes(stage).filter(|done| *done >= half));
        stage.kill(&[3]);
        assert!(done < stage.past.len);

        // Chunks that are on the disk count all at once. Fetched again, they would come one by one.
        stage.launch(3);
        let resumed = stage.wait_for("progress", |stage| done_bytes(stage).filter(|it| *it > 0));
        assert!(resumed >= done, "it had {done} bytes, and went on from {resumed}");
        stage.wait_until_live(3);
        stage.rely_on(3);
    });
}

#[test]
fn a_donor_of_wrong_slow_and_endless_data_costs_only_time() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.kill(&[0]);
        stage.local.corrupt(GuardianId(0));
        stage.local.cheat(GuardianId(0), &[(Attack::BadSegments, 1.0)].into()).unwrap();
        stage.start(&[0]);
        stage.pass_epochs(0, 2);

        // A bad donor is asked so little that it may need several transfers to show all its tricks.
        let tricks = ["wrong_checkpoint", "wrong_chunk", "slow_chunk", "endless_chunk"];
        let has_shown_all = (0..10).any(|_| {
            wipe(stage, 6);
            stage.start(&[6]);
            let deeds = stage.local.deeds(GuardianId(0)).unwrap();
            tricks.iter().all(|trick| deeds.values().any(|done| done.contains_key(*trick)))
        });
        assert!(has_shown_all);
        let past = |guardian| fs::read(stage.segment(guardian, stage.past)).unwrap();
        assert!(past(6) == past(1));
        stage.rely_on(6);
    });
}

#[test]
fn all_seven_killed_at_once_under_load_lose_no_receipt() {
    play(7, SHORT_EPOCHS, |stage| {
        let everyone = stage.everyone();
        stage.under_load(|stage| {
            for round in 0..4 {
                // Each round ends at another point of an epoch.
                let goal = stage.members.receipts() + 20 + 7 * round;
                stage.wait_for("receipts", |it| (it.members.receipts() >= goal).then_some(()));
                everyone.iter().for_each(|&it| stage.local.begin_pause(node(it)).unwrap());
                stage.kill(&everyone);
                stage.start(&everyone);
            }
        });
        // An intact disk that took itself for lost would count towards f.
        assert!(everyone.iter().all(|&guardian| !stage.log(guardian).contains(RECOVERING)));
        stage.members.collect_all();
    });
}

fn wipe(stage: &mut Stage, guardian: u8) {
    stage.kill(&[guardian]);
    fs::remove_dir_all(stage.data(guardian)).unwrap();
}
