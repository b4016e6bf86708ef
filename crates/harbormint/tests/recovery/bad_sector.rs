//! A disk that answers a read of some sectors with an error.

use std::{fs, os::unix::fs::MetadataExt, process::Command};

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

/// Guardian 3 cannot read the first `bytes` of any file of these `kinds`.
fn assert_serves_without(stage: &mut Stage, kinds: &[&str], bytes: u64) {
    stage.members.spend();
    stage.kill(&[3]);
    let data = stage.data(3);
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
    stage.local.launch(node(3)).environment.extend([
        ("LD_PRELOAD", library.into()),
        ("BAD_INODES", inodes.into()),
        ("BAD_BYTES", bytes.to_string().into()),
    ]);
    stage.start(&[3]);
    let loses_records = kinds.contains(&"ordering-log") && bytes > HEADER_BYTES;
    assert_eq!(stage.status(3).unwrap().lost_disk, loses_records);
    assert_eq!(folder::files(&data.join("damaged-ordering-peers")).len(), 2);
    stage.rely_on(3);
}
