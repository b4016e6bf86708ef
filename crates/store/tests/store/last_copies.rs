//! A file of which nobody has a sound copy. Times here are simulated.

use std::time::Duration;

use commonware_macros::select;
use commonware_runtime::{
    Blob, Clock, ReadOptions, Runner, Supervisor, WriteOptions, deterministic,
};
use commonware_utils::probability;
use harbormint_disk::Partition;
use harbormint_store::{Files, Manifest, PARTITION};

use crate::build;
use crate::federation::{Conduct, Federation};

type Damage = fn(&mut Vec<u8>);

/// Whether a guardian gets a file from its own copy and its only donor's.
fn is_repaired(was_whole: bool, own: Damage, donated: Damage) -> bool {
    deterministic::Runner::default().start(|context| async move {
        let sound = Files::open_in(context.child("sound"), "sound").await.unwrap();
        let file = build(&sound, 0..40).await;
        drop(sound);
        let open = async |name| {
            Partition { name, ..Partition::SEGMENTS }.open(&context, &file.hash).await.unwrap()
        };
        let (blob, len) = open("sound").await;
        let sound = blob.read_at(0, len as usize, ReadOptions::default()).await.unwrap().coalesce();
        for (name, damage) in [(PARTITION, own), ("donated", donated)] {
            let mut bytes = sound.as_ref().to_vec();
            damage(&mut bytes);
            if !bytes.is_empty() {
                let (blob, _) = open(name).await;
                blob.write_at(0, bytes, WriteOptions::default()).await.unwrap();
                blob.sync().await.unwrap();
            }
        }
        let federation = Federation::start(&context, &[Conduct::Honest], probability!(1.0)).await;
        if was_whole {
            federation.files.expect_whole(&Manifest { segments: vec![file], tail: None });
        }
        select! {
            fetched = federation.fetcher.fetch(&[file]) => fetched.unwrap(),
            () = context.sleep(Duration::from_secs(10)) => {},
        }
        federation.files.holds(&file.hash)
    })
}

#[test]
fn a_flipped_bit_in_the_only_copy_is_undone() {
    assert!(is_repaired(true, |it| it[500] ^= 4, Vec::clear));
}

#[test]
fn a_copy_that_was_cut_short_is_spliced_with_a_rotten_one() {
    assert!(is_repaired(true, |it| it.truncate(it.len() * 3 / 4), |it| it[100] ^= 0xff));
}

#[test]
fn a_short_file_that_never_was_whole_is_not_spliced() {
    assert!(!is_repaired(false, |it| it.truncate(it.len() * 3 / 4), |it| it[100] ^= 0xff));
}

#[test]
fn a_flipped_bit_that_both_halves_of_a_splice_share_is_undone() {
    fn flip_and_spoil<const AT: usize>(bytes: &mut [u8]) {
        bytes[500] ^= 4;
        bytes[AT] ^= 0xff;
    }
    assert!(is_repaired(true, |it| it[100] ^= 0xff, |it| it[200] ^= 0xff));
    harbormint_known_bug::fails(785, "not mended", || {
        let mended =
            is_repaired(true, |it| flip_and_spoil::<100>(it), |it| flip_and_spoil::<200>(it));
        assert!(mended, "not mended");
    });
}

#[test]
fn copies_whose_lists_of_hashes_are_all_damaged_are_combined() {
    fn spoil<const AT: usize>(bytes: &mut [u8]) {
        bytes[100 * AT] ^= 0xff;
        bytes[bytes.len() - AT] ^= 1;
    }
    assert!(is_repaired(true, |it| spoil::<1>(it), |it| it[200] ^= 0xff));
    assert!(is_repaired(true, |it| spoil::<1>(it), |it| spoil::<2>(it)));
}

#[test]
fn a_copy_that_has_lost_the_end_of_its_list_needs_no_donor() {
    assert!(is_repaired(true, |it| it.truncate(it.len() - 1), Vec::clear));
    assert!(is_repaired(true, |it| it.truncate(it.len() - 32), Vec::clear));
}
