//! What a guardian cannot use, it moves aside byte for byte. What a crash leaves is no damage.

use std::{
    fs,
    path::{Path, PathBuf},
};

use harbormint_protocol::EpochRules;

use crate::{
    folder::{self, HEADER_BYTES},
    stage::{SHORT_EPOCHS, Stage, node, play},
};

/// Where the runtime's header has the low byte of the file's version.
const VERSION_OFFSET: u64 = 7;

#[test]
fn a_flipped_version_in_any_file_is_damage_and_the_file_is_kept() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        for kind in folder::KINDS {
            assert_moved_aside(stage, kind, VERSION_OFFSET);
        }
        stage.rely_on(3);
    });
}

#[test]
fn rotten_contents_are_kept_and_counted() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        // The last two would be cut short in silence by the library that reads them.
        for kind in
            ["checkpoints", "segments", "ordering-log", "ordering-votes", "ordering-standing"]
        {
            assert_moved_aside(stage, kind, HEADER_BYTES + 10);
        }
        stage.rely_on(3);

        let count = format!("harbormint_quarantine_files {}", quarantined(&stage.data(3)).len());
        stage.wait_for("the metric", |stage| {
            stage.local.get(node(3), "/metrics").ok().filter(|page| page.contains(&count))
        });
    });
}

#[test]
fn a_log_is_not_cut_on_the_word_of_a_rotten_watermark_without_a_copy() {
    play(4, EpochRules::default(), |stage| {
        stage.members.spend();
        stage.settle(3);
        stage.kill(&[3]);
        let data = stage.data(3);
        let section = folder::files(&data.join("ordering-log")).pop().unwrap();
        folder::rot(&section, fs::metadata(&section).unwrap().len() - 1, 1);
        folder::rot(&folder::files(&data.join("ordering-synced"))[0], HEADER_BYTES, 1);
        let rotten = fs::read(section).unwrap();
        stage.start(&[3]);
        assert!(holds(&data, "ordering-log", &rotten));
    });
}

#[test]
fn a_rotten_proof_is_kept() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.kill(&[3]);
        let data = stage.data(3);
        let first = |kind| fs::read(&folder::files(&data.join(kind))[0]).unwrap();
        // The guardian's file has a header of the same version as a proof's, and nothing else.
        let mut rotten = first("guardian");
        rotten.extend(&first("checkpoints")[HEADER_BYTES as usize..]);
        *rotten.last_mut().unwrap() ^= 1;
        fs::create_dir_all(data.join("proofs")).unwrap();
        // It is named `3-bad_share`.
        let proof = data.join("proofs/332d6261645f7368617265");
        fs::write(&proof, &rotten).unwrap();
        stage.start(&[3]);
        stage.wait_for("the proof to be moved", |_| {
            (holds(&data, "proofs", &rotten) && !proof.exists()).then_some(())
        });
    });
}

#[test]
fn what_an_operator_leaves_in_the_quarantine_stops_no_guardian() {
    play(4, SHORT_EPOCHS, |stage| {
        let folder = stage.data(3).join("damaged-checkpoints");
        fs::create_dir_all(folder.join("examined")).unwrap();
        fs::write(folder.join("notes.txt"), "keep these").unwrap();
        assert_moved_aside(stage, "checkpoints", HEADER_BYTES + 10);
        stage.wait_for("the metric", |stage| {
            let page = stage.local.get(node(3), "/metrics").ok()?;
            (!page.contains("harbormint_quarantine_files 0")).then_some(())
        });
        assert!(folder.join("notes.txt").exists());
    });
}

#[test]
fn without_checkpoints_no_segment_is_swept_away() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        stage.settle(3);
        stage.kill(&[3]);
        let data = stage.data(3);
        fs::remove_dir_all(data.join("checkpoints")).unwrap();
        let read = |file: PathBuf| (fs::read(&file).unwrap(), file);
        let before: Vec<_> = folder::files(&data.join("segments")).into_iter().map(read).collect();
        stage.pass_epochs(0, 3);
        stage.start(&[3]);
        stage.pass_epochs(3, 2);
        assert!(before.iter().any(|(_, file)| !file.exists()), "no tail has grown old");
        for (bytes, file) in before {
            assert!(file.exists() || holds(&data, "segments", &bytes), "{file:?} is gone");
        }
    });
}

#[test]
fn kills_under_load_leave_nothing_to_move_aside() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.pass_epochs(3, 2);
        stage.under_load(|stage| {
            for _ in 0..5 {
                stage.kill(&[3]);
                stage.start(&[3]);
            }
        });
        assert_eq!(quarantined(&stage.data(3)), [] as [PathBuf; 0]);
    });
}

/// Harms the largest file of a kind while guardian 3 is down, and sees it come back.
fn assert_moved_aside(stage: &mut Stage, kind: &str, offset: u64) {
    stage.pass_epochs(3, 1);
    stage.settle(3);
    stage.kill(&[3]);
    let data = stage.data(3);
    let mut files = folder::files(&data.join(kind));
    files.retain(|file| kind != "ordering-votes" || holds_a_sent_vote(&data, file));
    let file = files.iter().max_by_key(|file| fs::metadata(file).unwrap().len()).unwrap();
    folder::rot(file, offset, 1);
    let rotten = fs::read(file).unwrap();
    stage.start(&[3]);
    assert!(holds(&data, kind, &rotten), "{file:?} was not kept");
    let name = file.strip_prefix(&data).unwrap().display();
    assert!(stage.log(3).contains(&format!("copy=damaged-{name}")));
}

/// A kill during a section's first fsync leaves it out of the watermark. No vote in it has been sent,
/// so it is an unfinished write, of which no copy is kept.
fn holds_a_sent_vote(data: &Path, section: &Path) -> bool {
    let view = u64::from_str_radix(section.file_name().unwrap().to_str().unwrap(), 16).unwrap();
    let watermark = fs::read(data.join("ordering-synced").join(hex::encode("votes"))).unwrap();
    // After its digest come a count and as many pairs of a view and a length, and then stale bytes.
    let Some((count, pairs)) =
        watermark.get(HEADER_BYTES as usize + 32..).and_then(<[u8]>::split_first_chunk)
    else {
        return false;
    };
    let mut pairs = pairs.chunks_exact(16).take(u32::from_le_bytes(*count) as usize);
    pairs.any(|pair| pair[..8] == view.to_le_bytes() && pair[8..] != [0; 8])
}

fn holds(data: &Path, kind: &str, bytes: &[u8]) -> bool {
    let copies = folder::files(&data.join(format!("damaged-{kind}")));
    copies.iter().any(|copy| fs::read(copy).unwrap() == bytes)
}

fn quarantined(data: &Path) -> Vec<PathBuf> {
    let mut files = folder::files(data);
    files.retain(|file| file.strip_prefix(data).unwrap().to_string_lossy().starts_with("damaged-"));
    files
}
