//! The same bit flips at all seven guardians, so that none has a sound copy to give the others.

use std::{
    fs,
    path::{Path, PathBuf},
};

use harbormint_protocol::EpochRules;

use crate::{
    folder::{self, HEADER_BYTES},
    stage::{SHORT_EPOCHS, Stage, play},
};

const LOG: &str = "ordering-log";
const SECTOR_BYTES: u64 = 4096;

/// Which byte is hit in a file of this length.
type Region = fn(u64) -> u64;

/// The magic number, the version, the checksum and the padding.
const HEADER: [Region; 4] = [|_| 3, |_| 7, |_| 9, |_| 2000];
const CONTENTS: [Region; 3] =
    [|_| HEADER_BYTES, |len| HEADER_BYTES.midpoint(len) - 1, |len| len - 1];

#[test]
fn the_mint_serves_after_a_flip_in_the_header_of_every_file() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(0, 2);
        for region in HEADER {
            assert_serves_after(stage, |data| {
                folder::files(data)
                    .iter()
                    .filter(|it| is_in_use(it))
                    .for_each(|it| flip(it, region));
            });
        }
    });
}

#[test]
fn the_mint_serves_after_a_flip_in_every_file_of_votes() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        for region in CONTENTS {
            assert_serves_after(stage, |data| {
                with_contents(data, "ordering-votes").iter().for_each(|file| flip(file, region));
            });
        }
    });
}

#[test]
fn the_mint_serves_after_a_flip_in_each_kind_of_small_file() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(0, 2);
        for (turn, region) in CONTENTS.into_iter().enumerate() {
            assert_serves_after(stage, |data| {
                for kind in ["ordering-standing", "ordering-synced", "ordering-peers"] {
                    let files = with_contents(data, kind);
                    flip(&files[turn % files.len()], region);
                }
            });
        }
    });
}

#[test]
fn the_mint_serves_after_a_flip_in_the_newest_checkpoint_or_in_a_segments_chunk_hashes() {
    play(7, SHORT_EPOCHS, |stage| {
        for region in CONTENTS {
            stage.pass_epochs(0, 2);
            assert_serves_after(stage, |data| {
                flip(&folder::files(&data.join("checkpoints")).pop().unwrap(), region);
            });
        }
        assert_serves_after(stage, |data| flip(&largest(data, "segments"), CONTENTS[2]));
    });
}

#[test]
fn the_mint_serves_after_another_flip_in_both_checkpoints_of_each_guardian() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(0, 6);
        // The state, the hash, and two places in what it covers.
        let regions = [CONTENTS[0], |_| HEADER_BYTES + 9, CONTENTS[1], CONTENTS[2]];
        for (guardian, region) in stop_all(stage).into_iter().zip(regions) {
            let files = with_contents(&stage.data(guardian), "checkpoints");
            files.iter().for_each(|file| flip(file, region));
        }
        assert_serves(stage, &stage.everyone());
    });
}

#[test]
fn the_mint_serves_after_a_flip_in_every_log_or_a_lost_sector_in_another_place_of_each() {
    play(7, EpochRules::default(), |stage| {
        for region in CONTENTS {
            // Only the log has this.
            stage.members.spend();
            let everyone = stop_all(stage);
            everyone.iter().for_each(|it| flip(&largest(&stage.data(*it), LOG), region));
            assert_serves(stage, &everyone);
        }
        while len(&largest(&stage.data(0), LOG)) < 32 * SECTOR_BYTES {
            stage.members.spend();
        }
        let everyone = stop_all(stage);
        for &guardian in &everyone {
            let file = largest(&stage.data(guardian), LOG);
            let sector = len(&file) / SECTOR_BYTES * u64::from(guardian) / 7;
            folder::rot(&file, sector * SECTOR_BYTES, SECTOR_BYTES as usize);
        }
        assert_serves(stage, &everyone);
    });
}

#[test]
fn a_block_that_every_log_has_lost_is_named_and_one_backup_reopens_the_mint() {
    play(4, EpochRules::default(), |stage| {
        stage.members.spend();
        let everyone = stop_all(stage);
        let section = |data: PathBuf| largest(&data, LOG);
        let backup = fs::read(section(stage.data(2))).unwrap();
        let name = section(stage.data(2)).file_name().unwrap().display().to_string();
        for &guardian in &everyone {
            folder::rot(&section(stage.data(guardian)), HEADER_BYTES, SECTOR_BYTES as usize);
            stage.launch(guardian);
        }
        stage.wait_for("every log to be moved aside", |stage| {
            let is_moved = |it: &u8| stage.log(*it).contains(&format!("copy=damaged-{LOG}/{name}"));
            everyone.iter().all(is_moved).then_some(())
        });
        let tells = |line: &str| line.contains(&format!("{LOG}/{name}")) && line.contains("backup");
        stage.wait_for("the file and the way out to be named", |stage| {
            everyone.iter().any(|it| stage.log(*it).lines().any(tells)).then_some(())
        });
        assert!(everyone.iter().all(|it| stage.ready(*it).is_none_or(|(code, _)| code == 503)));

        stage.kill(&everyone);
        let copy = format!("damaged-{LOG}/{name}{}", "0".repeat(32));
        fs::write(stage.data(0).join(copy), backup).unwrap();
        assert_serves(stage, &everyone);
    });
}

#[test]
fn a_byte_that_every_ledger_has_lost_is_named_and_the_files_are_kept() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(0, 2);
        stage.members.spend();
        let everyone = stop_all(stage);
        let folders = back_up(stage);
        let kind = "segments";
        for &region in &CONTENTS[..2] {
            let mut expected = Vec::new();
            for (&guardian, data) in everyone.iter().zip(&folders) {
                let file = largest(data, kind);
                folder::rot(&file, region(len(&file)), 1);
                expected.push((stage.log(guardian).len(), fs::read(&file).unwrap(), file));
                stage.launch(guardian);
            }
            for ((&guardian, data), (logged, rotten, file)) in
                everyone.iter().zip(&folders).zip(expected)
            {
                let name = format!("file={}", file.strip_prefix(data).unwrap().display());
                let tells =
                    |line: &str| line.contains(&name) && line.contains("harbormint recover");
                stage.wait_for("the file to be named", |stage| {
                    stage.log(guardian)[logged..].lines().any(tells).then_some(())
                });
                let copies = folder::files(&data.join(format!("damaged-{kind}")));
                assert!(copies.iter().any(|copy| fs::read(copy).unwrap() == rotten));
                assert!(stage.ready(guardian).is_none_or(|(code, _)| code == 503));
            }
            put_back(stage, &folders);
        }
        stage.start(&everyone);
    });
}

#[test]
fn the_mint_serves_after_the_same_flip_in_every_copy_of_a_segment() {
    play(4, SHORT_EPOCHS, |stage| {
        for guardian in stop_all(stage) {
            flip(&stage.segment(guardian, stage.past), CONTENTS[0]);
            // So that it reads the segment before it is live.
            drop(fs::remove_dir_all(stage.data(guardian).join("outlines")));
        }
        assert_serves(stage, &stage.everyone());
    });
}

#[test]
fn the_mint_serves_when_the_last_copy_of_a_block_lies_behind_a_ruined_header() {
    play(4, EpochRules::default(), |stage| {
        stage.members.spend();
        let everyone = stop_all(stage);
        for &guardian in &everyone {
            let offset = if guardian == 0 { 0 } else { HEADER_BYTES };
            for section in with_contents(&stage.data(guardian), LOG) {
                folder::rot(&section, offset, SECTOR_BYTES as usize);
            }
        }
        assert_serves(stage, &everyone);
    });
}

fn back_up(stage: &Stage) -> Vec<PathBuf> {
    let folders = Vec::from_iter(stage.everyone().into_iter().map(|it| stage.data(it)));
    folders.iter().for_each(|data| folder::image(data, &data.with_extension("sound")));
    folders
}

fn put_back(stage: &mut Stage, folders: &[PathBuf]) {
    stage.kill(&stage.everyone());
    for data in folders {
        fs::remove_dir_all(data).unwrap();
        folder::image(&data.with_extension("sound"), data);
    }
}

/// No guardian takes its disk for lost, and every answer is as before.
fn assert_serves_after(stage: &mut Stage, harm: impl Fn(&Path)) {
    let everyone = stop_all(stage);
    everyone.iter().for_each(|guardian| harm(&stage.data(*guardian)));
    assert_serves(stage, &everyone);
    assert!(everyone.iter().all(|guardian| !stage.status(*guardian).unwrap().lost_disk));
}

fn assert_serves(stage: &mut Stage, everyone: &[u8]) {
    stage.start(everyone);
    stage.members.spend();
    stage.members.check_all();
}

fn stop_all(stage: &mut Stage) -> Vec<u8> {
    let everyone = stage.everyone();
    everyone.iter().for_each(|guardian| stage.settle(*guardian));
    stage.kill(&everyone);
    everyone
}

fn flip(file: &Path, region: Region) {
    let mut contents = fs::read(file).unwrap();
    contents[region(len(file)) as usize] ^= 1;
    fs::write(file, contents).unwrap();
}

/// Whether it is outside the quarantine, and has got its header before the kill.
fn is_in_use(file: &Path) -> bool {
    let kind = file.parent().unwrap().file_name().unwrap().to_string_lossy();
    !kind.starts_with("damaged-") && len(file) >= HEADER_BYTES
}

fn with_contents(data: &Path, kind: &str) -> Vec<PathBuf> {
    let mut files = folder::files(&data.join(kind));
    files.retain(|file| len(file) > HEADER_BYTES);
    assert!(!files.is_empty(), "{kind} is empty");
    files
}

fn largest(data: &Path, kind: &str) -> PathBuf {
    with_contents(data, kind).into_iter().max_by_key(|file| len(file)).unwrap()
}

fn len(file: &Path) -> u64 {
    fs::metadata(file).unwrap().len()
}
