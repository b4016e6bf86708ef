//! Rot in each kind of file. The guardian finds it and mends it, with no operator.

use std::{fs, path::Path};

use harbormint_protocol::GuardianId;
use harbormint_store::PARTITION;
use harbormint_testkit::{
    attackers::{Attack, Orders},
    local::Cheats,
};

use crate::{
    folder::{self, HEADER_BYTES},
    stage::{SHORT_EPOCHS, Stage, play},
};

const FOUND: &str = "a segment file is damaged";
const REFILLED: &str = "its blocks will be fetched again";
const DISTRUSTED: &str = "this disk is empty or old";
/// A header with so many wrong bytes is not repaired.
const UNRECOGNISABLE: usize = 2;

#[test]
fn votes_that_vanish_under_a_guardian_stop_it_with_a_message() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        let data = stage.data(3);
        fs::rename(data.join("ordering-votes"), data.with_extension("votes")).unwrap();
        stage.under_load(|stage| {
            let last = stage.wait_until_stopped(3);
            let tells = ["error: ", "ordering-votes", "start the guardian again"];
            assert!(tells.iter().all(|it| last.contains(it)), "{last}");
            stage.start(&[3]);
        });
        stage.rely_on(3);
    });
}

#[test]
fn rotten_and_missing_segments_are_found_at_the_start() {
    play(4, SHORT_EPOCHS, |stage| {
        let past = stage.segment(3, stage.past);
        let sound = fs::read(&past).unwrap();
        harm_while_down(stage, |data| {
            let files = folder::files(&data.join(PARTITION));
            files.iter().filter(|it| **it != past).for_each(|it| fs::remove_file(it).unwrap());
            folder::rot(&past, 3_000_000, 1);
        });
        assert!(stage.log(3).contains("files are missing or damaged"));
        assert!(fs::read(past).unwrap() == sound);
    });
}

#[test]
fn a_segment_that_rots_in_use_is_never_answered_from() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.wait_for("a segment to be sealed", |stage| {
            stage.members.spend();
            (stage.members.receipts() as u64 > SHORT_EPOCHS.segment_entries_min / 2).then_some(())
        });
        stage.pass_epochs(3, 1);
        stage.settle(3);
        // Without guardian 0, no read is settled until guardian 3 answers.
        stage.kill(&[0]);
        let past = stage.segment(3, stage.past);
        for file in folder::files(&stage.data(3).join(PARTITION)).iter().filter(|it| **it != past) {
            // The page's counts stay, so it would read as other keys.
            folder::rot(file, HEADER_BYTES + 4, 1024);
        }
        stage.members.check_all();
        stage.members.collect_all();
        assert!(stage.log(3).contains(FOUND));
        stage.start(&[0]);
    });
}

#[test]
fn guardians_whose_blocks_wait_for_a_repair_say_so() {
    play(4, SHORT_EPOCHS, |stage| {
        // A copy of an old request makes its block read a segment. Only a cheat has one ordered.
        let (cheat, replay) = (GuardianId(0), Orders::from([(Attack::Replay, 0.001)]));
        stage.kill(&[0]);
        stage.local.corrupt(cheat);
        stage.start(&[0]);
        stage.local.cheat(cheat, &replay).unwrap();
        stage.wait_for("the cheat to have a request to copy", |stage| {
            stage.members.spend();
            stage.local.deeds(cheat).unwrap().contains_key(&Attack::Replay).then_some(())
        });
        stage.local.cheat(cheat, &Orders::new()).unwrap();
        (0..SHORT_EPOCHS.segment_entries_min / 2).for_each(|_| stage.members.spend());
        stage.pass_epochs(3, 1);
        stage.everyone().into_iter().for_each(|guardian| stage.settle(guardian));

        // With every copy rotten, the repair cannot end.
        let mut sound = Vec::new();
        for guardian in stage.everyone() {
            let past = stage.segment(guardian, stage.past);
            let files = folder::files(&stage.data(guardian).join(PARTITION));
            for file in files.into_iter().filter(|file| *file != past) {
                sound.push((fs::read(&file).unwrap(), file.clone()));
                folder::rot(&file, HEADER_BYTES + 4, 1024);
            }
        }
        stage.local.cheat(cheat, &replay).unwrap();
        for guardian in 1..4 {
            stage.wait_for("a guardian to say why it is not ready", |stage| {
                let (code, why) = stage.ready(guardian)?;
                let says = |words| why.contains(words);
                (code == 503 && says("segment under repair") && says("stalled")).then_some(())
            });
        }

        stage.local.cheat(cheat, &Orders::new()).unwrap();
        stage.kill(&stage.everyone());
        sound.into_iter().for_each(|(contents, file)| fs::write(file, contents).unwrap());
        stage.start(&stage.everyone());
    });
}

#[test]
fn the_scrub_finds_rot_that_nobody_reads() {
    play(4, SHORT_EPOCHS, |stage| {
        let past = stage.segment(3, stage.past);
        let sound = fs::read(&past).unwrap();
        folder::rot(&past, 1_000_000, 1);
        stage.wait_for("the repair", |_| fs::read(&past).ok().filter(|now| *now == sound));
        assert!(stage.log(3).contains(FOUND));
    });
}

#[test]
fn rotten_checkpoints_are_fetched_again() {
    play(4, SHORT_EPOCHS, |stage| {
        for rotten in [1, 2] {
            harm_while_down(stage, |data| {
                let newest = folder::files(&data.join("checkpoints")).into_iter().rev();
                newest.take(rotten).for_each(|file| folder::rot(&file, HEADER_BYTES + 100, 1));
            });
        }
    });
}

#[test]
fn a_damaged_ordering_log_is_fetched_again_and_a_missing_one_counts_as_a_lost_disk() {
    let sections = |data: &Path| {
        let mut files = folder::files(&data.join("ordering-log"));
        files.retain(|file| fs::metadata(file).unwrap().len() > HEADER_BYTES);
        files
    };
    play(4, SHORT_EPOCHS, |stage| {
        // In the last section, rot must not pass for the torn end that a crash leaves.
        assert_refilled(stage, |data| folder::rot(&sections(data).pop().unwrap(), HEADER_BYTES, 1));
        assert_refilled(stage, |data| folder::rot(&sections(data)[0], 0, UNRECOGNISABLE));
        assert_distrusted(stage, |data| fs::remove_dir_all(data.join("ordering-log")).unwrap());
    });
}

#[test]
fn a_damaged_record_of_votes_counts_as_a_lost_disk() {
    let rot_all = |data: &Path, name: &str, offset: u64, bytes: usize| {
        let mut files = folder::files(&data.join(name));
        files.retain(|file| fs::metadata(file).unwrap().len() > offset);
        files.iter().for_each(|file| folder::rot(file, offset, bytes));
    };
    play(4, SHORT_EPOCHS, |stage| {
        assert_distrusted(stage, |data| rot_all(data, "ordering-votes", HEADER_BYTES, usize::MAX));
        assert_distrusted(stage, |data| rot_all(data, "ordering-votes", 0, UNRECOGNISABLE));
        assert_distrusted(stage, |data| rot_all(data, "ordering-standing", 0, UNRECOGNISABLE));
    });
}

/// The damage is noticed, and costs no vote.
fn assert_refilled(stage: &mut Stage, harm: impl FnOnce(&Path)) {
    let count = |stage: &Stage| [REFILLED, DISTRUSTED].map(|it| stage.log(3).matches(it).count());
    let [refilled, distrusted] = count(stage);
    harm_while_down(stage, harm);
    assert_eq!(count(stage), [refilled + 1, distrusted]);
    assert!(stage.status(3).unwrap().lost_disk);
}

fn assert_distrusted(stage: &mut Stage, harm: impl FnOnce(&Path)) {
    let before = stage.log(3).matches(DISTRUSTED).count();
    harm_while_down(stage, harm);
    assert_eq!(stage.log(3).matches(DISTRUSTED).count(), before + 1);
}

/// Guardian 3 does some work, is harmed, comes back by itself, and is a full guardian again.
fn harm_while_down(stage: &mut Stage, harm: impl FnOnce(&Path)) {
    stage.pass_epochs(3, 2);
    stage.settle(3);
    stage.kill(&[3]);
    harm(&stage.data(3));
    stage.start(&[3]);
    stage.rely_on(3);
}
