//! A disk that answers a read of one sector with an error.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use crate::{
    folder,
    stage::{PATIENCE, SHORT_EPOCHS, Stage, node, play},
};

#[test]
fn a_guardian_starts_although_a_files_header_cannot_be_read() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&[3]);
        let library = stage.data(3).with_extension("so");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "tests/recovery/bad_sector.c", "-o"]).arg(&library);
        assert!(compiler.status().unwrap().success());

        let inode =
            fs::metadata(&folder::files(&stage.data(3).join("ordering-peers"))[0]).unwrap().ino();
        let environment = &mut stage.local.launch(node(3)).environment;
        let sound = environment.clone();
        environment.push(("LD_PRELOAD", library.into()));
        environment.push(("BAD_INODE", inode.to_string().into()));
        let last_words = last_words_unless_live(stage, 3);
        harbormint_known_bug::fails(402, "ordering-peers", || assert_eq!(last_words, None));

        stage.local.launch(node(3)).environment = sound;
        stage.start(&[3]);
    });
}

fn last_words_unless_live(stage: &mut Stage, guardian: u8) -> Option<String> {
    stage.launch(guardian);
    let end = Instant::now() + PATIENCE;
    while stage.ready(guardian).is_none_or(|(code, _)| code != 200) {
        if !stage.local.take_ended().is_empty() || Instant::now() > end {
            return Some(stage.log(guardian).lines().last().unwrap().into());
        }
        thread::sleep(Duration::from_millis(20));
    }
    None
}
