//! Files that do not belong in a data folder, and folders that are not this guardian's to use.

use std::{fs, process::Command};

use crate::{
    folder,
    stage::{SHORT_EPOCHS, Stage, node, play},
};

#[test]
fn stray_files_are_passed_over_and_outlive_a_repair() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        stage.kill(&[3]);
        let folders = folder::KINDS.iter().chain(&["proofs"]).map(|it| stage.data(3).join(it));
        let folders: Vec<_> = folders.collect();
        folder::rot(&folder::files(&stage.data(3).join("ordering-log"))[0], 0, 2);
        for folder in &folders {
            fs::create_dir_all(folder.join("lost+found")).unwrap();
            fs::write(folder.join("notes.txt"), "keep these").unwrap();
        }
        stage.start(&[3]);
        stage.pass_epochs(3, 2);
        assert!(folders.iter().all(|folder| folder.join("notes.txt").exists()));
        assert!(!stage.log(3).contains("empty or old"));
    });
}

#[test]
fn a_stray_file_with_a_name_in_hex_is_passed_over() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        stage.kill(&[3]);
        let kinds = folder::KINDS.iter().chain(&["guardian", "proofs", "halt"]);
        let strays = Vec::from_iter(kinds.map(|kind| stage.data(3).join(kind).join("2027")));
        for stray in &strays {
            fs::create_dir_all(stray.parent().unwrap()).unwrap();
            fs::write(stray, "keep these").unwrap();
        }
        stage.start(&[3]);
        stage.pass_epochs(3, 2);
        assert!(strays.iter().all(|stray| fs::read(stray).unwrap() == b"keep these"));
        assert!(!stage.log(3).contains("empty or old") && !stage.log(3).contains("aside"));
    });
}

#[test]
fn the_folder_of_another_guardian_is_not_taken_for_ones_own() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        stage.kill(&[3]);
        stage.members.spend();
        stage.kill(&[2]);
        fs::remove_dir_all(stage.data(3)).unwrap();
        folder::copy(&stage.data(2), &stage.data(3));
        stage.start(&[2]);

        let contents = |stage: &Stage| {
            Vec::from_iter(folder::files(&stage.data(3)).iter().map(|it| fs::read(it).unwrap()))
        };
        let before = contents(stage);
        let words = stage.last_words(3);
        assert!(words.starts_with("error: guardian/") && words.contains("another"), "{words}");
        assert!(contents(stage) == before);

        // Without that mark, the votes in it still give it away.
        fs::remove_dir_all(stage.data(3).join("guardian")).unwrap();
        stage.start(&[3]);
        assert!(stage.status(3).unwrap().lost_disk && !stage.log(3).contains("panicked"));
    });
}

#[test]
fn a_second_guardian_on_one_folder_exits() {
    play(4, SHORT_EPOCHS, |stage| {
        let mut second = Command::new(env!("CARGO_BIN_EXE_harbormint"));
        let second = second.args(stage.local.command_line(node(3)).iter());
        // A tethered guardian ends with its input.
        let second =
            second.stdin(std::process::Stdio::piped()).stderr(std::process::Stdio::piped());
        let mut second = second.spawn().unwrap();
        let status = stage.wait_for("the second to exit", |_| second.try_wait().unwrap());
        let words = std::io::read_to_string(second.stderr.take().unwrap()).unwrap();
        assert!(status.code() == Some(1) && words.contains("another process"), "{words}");
    });
}
