//! Every guardian is started on files that another version of the program wrote.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use commonware_runtime::{BlobVersion, Runner as _, Storage as _};
use harbormint_runtime as runtime;

use crate::{
    folder,
    stage::{PATIENCE, SHORT_EPOCHS, Stage, play},
};

#[test]
fn an_unknown_version_in_any_file_stops_every_guardian_with_nothing_touched() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        let everyone = stage.everyone();
        everyone.iter().for_each(|guardian| stage.settle(*guardian));
        stage.kill(&everyone);
        // A crash can leave a file without its header. That must not be given our version either.
        let blank = stage.data(0).join("checkpoints/0000000000000000");
        fs::write(blank, []).unwrap();
        let (older, newer) = (header(0), header(9));

        for (kind, (header, version)) in
            folder::KINDS.iter().zip([(&newer, 9), (&older, 0)].iter().cycle())
        {
            let last = |guardian: &u8| folder::files(&stage.data(*guardian).join(kind)).pop();
            let files: Vec<_> = everyone.iter().map(|it| last(it).unwrap()).collect();
            assert_refused(stage, &files, header, &format!("is of version {version}"));
        }

        let proofs: Vec<_> = everyone.iter().map(|it| stage.data(*it).join("proofs/00")).collect();
        for proof in &proofs {
            fs::create_dir_all(proof.parent().unwrap()).unwrap();
            fs::write(proof, &newer).unwrap();
        }
        assert_refused(stage, &proofs, &newer, "is of version 9");
        // A later runtime may lay out the header itself in another way.
        assert_refused(stage, &proofs, b"CWIZ\0\x02", "has a header of a later kind");
        proofs.iter().for_each(|proof| fs::remove_file(proof).unwrap());

        stage.start(&everyone);
        stage.members.spend();
        assert!(everyone.iter().all(|it| !stage.log(*it).contains("empty or old")));
    });
}

#[test]
fn a_folder_of_the_first_release_stays_as_it_is_until_a_quorum_has_upgraded() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        let markers =
            [0, 1, 2, 3].map(|it| folder::files(&stage.data(it).join("federation")).remove(0));
        markers.iter().for_each(|marker| fs::write(marker, header(1)).unwrap());
        let before = [0, 1].map(|guardian| contents(&stage.data(guardian)));
        [0, 1].into_iter().for_each(|guardian| stage.launch(guardian));
        stage.wait_for("the two to hear each other", |stage| {
            [0, 1].iter().all(|it| stage.log(*it).contains("upgraded=2 needed=3")).then_some(())
        });
        assert!([0, 1].map(|guardian| contents(&stage.data(guardian))) == before);

        // Three have now run it, but never at once.
        stage.kill(&[1]);
        let hears = |stage: &mut Stage, guardian, count| {
            stage.wait_for("a count of upgraded guardians", |stage| {
                stage.log(guardian).rsplit_once("upgraded=")?.1.starts_with(count).then_some(())
            });
        };
        hears(stage, 0, '1');
        stage.launch(2);
        [0, 2].into_iter().for_each(|guardian| hears(stage, guardian, '2'));
        assert!(contents(&stage.data(0)) == before[0]);

        stage.start(&[1]);
        stage.members.spend();
        stage.start(&[3]);
        assert!(markers.iter().all(|marker| fs::read(marker).unwrap() == header(2)));
    });
}

/// Puts `header` on one file of each guardian, sees all stop, and puts the old headers back.
fn assert_refused(stage: &mut Stage, files: &[PathBuf], header: &[u8], complaint: &str) {
    let originals: Vec<_> = files.iter().map(|file| fs::read(file).unwrap()).collect();
    for file in files {
        File::options().write(true).open(file).unwrap().write_all_at(header, 0).unwrap();
    }
    for (guardian, file) in (0..).zip(files) {
        let data = stage.data(guardian);
        let (before, since) = (contents(&data), Instant::now());
        stage.launch(guardian);
        while stage.local.take_ended().is_empty() {
            assert!(stage.status(guardian).is_none() || contents(&data) == before, "it went on");
            assert!(since.elapsed() < PATIENCE, "it did not stop");
            thread::sleep(Duration::from_millis(20));
        }
        assert!(contents(&data) == before, "guardian {guardian} changed its folder");
        let (log, name) = (stage.log(guardian), file.strip_prefix(&data).unwrap().display());
        let last = log.lines().last().unwrap();
        assert!(last.starts_with(&format!("error: {name} {complaint}")), "{last}");
    }
    files.iter().zip(originals).for_each(|(file, original)| fs::write(file, original).unwrap());
}

fn contents(data: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    folder::files(data).into_iter().map(|file| (file.clone(), fs::read(file).ok())).collect()
}

/// The runtime's header for a file of this version, with a true checksum.
fn header(version: u16) -> Vec<u8> {
    let scratch = tempfile::tempdir().unwrap();
    let config = runtime::Config::new().with_storage_directory(scratch.path());
    let version = BlobVersion::new(version);
    runtime::Runner::new(config).start(|context| async move {
        context.open_versioned("any", &[0], version..=version).await.unwrap();
    });
    fs::read(scratch.path().join("any/00")).unwrap()
}
