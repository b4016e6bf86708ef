//! A disk that answers a read of some sectors with an error.

use std::{fs, os::unix::fs::MetadataExt, process::Command};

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
    for file in kinds.iter().flat_map(|kind| folder::files(&data.join(kind))) {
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
    assert!(!stage.status(3).unwrap().lost_disk);
    assert_eq!(folder::files(&data.join("damaged-ordering-peers")).len(), 2);
    stage.rely_on(3);
}
