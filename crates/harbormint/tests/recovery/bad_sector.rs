//! A disk that answers a read of some sectors with an error.

use std::{fs, ops::Range, os::unix::fs::MetadataExt, process::Command};

use harbormint_protocol::EpochRules;

use crate::{
    folder::{self, HEADER_BYTES},
    stage::{SHORT_EPOCHS, Stage, node, play},
};

#[test]
fn a_guardian_starts_although_a_files_header_cannot_be_read() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        let kinds = [&folder::KINDS[..], &["guardian", "state", "index", "outlines"]].concat();
        assert_serves_without(stage, &kinds, HEADER_BYTES);
    });
}

#[test]
fn a_guardian_starts_although_its_watermarks_and_its_peers_votes_cannot_be_read() {
    play(4, SHORT_EPOCHS, |stage| {
        assert_serves_without(stage, &["ordering-synced", "ordering-peers"], 2 * HEADER_BYTES);
    });
}

#[test]
fn an_unreadable_log_without_header_or_watermark_is_not_taken_for_a_torn_write() {
    play(4, EpochRules::default(), |stage| {
        let kinds = ["ordering-log", "ordering-synced", "ordering-peers"];
        assert_serves_without(stage, &kinds, u32::MAX.into());
        assert!(stage.log(3).contains("its blocks will be fetched again"));
    });
}

/// Bug 701.
#[test]
fn a_chunk_with_another_bad_sector_at_each_guardian_is_put_together() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for guardian in stage.everyone() {
            let sector = HEADER_BYTES + 4096 * u64::from(1 + guardian);
            spoil(stage, guardian, &["segments"], sector..sector + 4096);
            // So that it reads the segment before it is live.
            drop(fs::remove_dir_all(stage.data(guardian).join("outlines")));
        }
        stage.start(&stage.everyone());
        stage.members.spend();
        stage.members.check_all();
    });
}

/// Guardian 3 cannot read the first `bytes` of any file of these `kinds`.
fn assert_serves_without(stage: &mut Stage, kinds: &[&str], bytes: u64) {
    stage.members.spend();
    stage.kill(&[3]);
    let data = stage.data(3);
    spoil(stage, 3, kinds, 0..bytes);
    stage.start(&[3]);
    let loses_records = kinds.contains(&"ordering-log") && bytes > HEADER_BYTES;
    assert_eq!(stage.status(3).unwrap().lost_disk, loses_records);
    assert_eq!(folder::files(&data.join("damaged-ordering-peers")).len(), 2);
    stage.rely_on(3);
}

/// From its next start, `guardian` cannot read these `bytes` of its present files of these `kinds`.
fn spoil(stage: &mut Stage, guardian: u8, kinds: &[&str], bytes: Range<u64>) {
    let data = stage.data(guardian);
    let library = data.with_extension("so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "tests/recovery/bad_sector.c", "-o"]).arg(&library);
    assert!(compiler.status().unwrap().success());

    let mut inodes = String::from(",");
    let files = kinds.iter().flat_map(|kind| folder::files(&data.join(kind)));
    // A kill can leave a new file empty, and so with no sector to go bad.
    for file in files.filter(|file| fs::metadata(file).unwrap().len() > 0) {
        let inode = fs::metadata(&file).unwrap().ino();
        // Or a new file could get its number.
        fs::hard_link(file, data.with_extension(inode.to_string())).unwrap();
        inodes += &format!("{inode},");
    }
    stage.local.launch(node(guardian)).environment.extend([
        ("LD_PRELOAD", library.into()),
        ("BAD_INODES", inodes.into()),
        ("BAD_FROM", bytes.start.to_string().into()),
        ("BAD_TO", bytes.end.to_string().into()),
    ]);
}
