//! What more than f guardians meet at once. Nobody may then be able to send another copy.

use std::fs;

use harbormint_store::limits::CHUNK_BYTES;

use crate::{
    folder::{self, HEADER_BYTES},
    stage::{SHORT_EPOCHS, play},
};

#[test]
fn a_segment_with_another_bad_chunk_at_each_guardian_is_put_together_at_the_start() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for guardian in stage.everyone() {
            let offset = HEADER_BYTES + u64::from(guardian) * CHUNK_BYTES as u64;
            folder::rot(&stage.segment(guardian, stage.past), offset, 1);
        }
        stage.start(&stage.everyone());
        stage.members.spend();
    });
}

/// Three rotten copies are the fewest that can vote, and the fourth guardian has none.
#[test]
fn a_chunk_with_other_bad_bytes_at_each_guardian_is_put_together() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for (guardian, offset, len) in [(0, 9, 1), (1, 18, 1), (2, 4096, 4096)] {
            folder::rot(&stage.segment(guardian, stage.past), HEADER_BYTES + offset, len);
        }
        fs::remove_file(stage.segment(3, stage.past)).unwrap();
        // So that all read the segment before they are live.
        (0..4).for_each(|guardian| drop(fs::remove_dir_all(stage.data(guardian).join("outlines"))));
        stage.start(&stage.everyone());
        stage.members.spend();
        stage.members.check_all();
    });
}

/// Bug 702.
#[test]
fn a_flip_that_all_copies_share_is_undone_although_each_has_its_own_too() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for guardian in stage.everyone() {
            let file = stage.segment(guardian, stage.past);
            let mut bytes = fs::read(&file).unwrap();
            for offset in [9, 100 + usize::from(guardian)] {
                bytes[HEADER_BYTES as usize + offset] ^= 1;
            }
            fs::write(file, bytes).unwrap();
            drop(fs::remove_dir_all(stage.data(guardian).join("outlines")));
        }
        stage.start(&stage.everyone());
        stage.members.spend();
        stage.members.check_all();
    });
}

/// Bug 783. Any two copies share a bad byte, so no three mend each other.
#[test]
fn a_chunk_whose_every_byte_is_sound_at_most_guardians_is_put_together() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for guardian in stage.everyone() {
            let file = stage.segment(guardian, stage.past);
            let mut bytes = fs::read(&file).unwrap();
            for other in (0..7).filter(|it| *it != guardian) {
                let pair = 7 * guardian.max(other) + guardian.min(other);
                bytes[HEADER_BYTES as usize + usize::from(pair)] ^= 0xff;
            }
            fs::write(file, bytes).unwrap();
            drop(fs::remove_dir_all(stage.data(guardian).join("outlines")));
        }
        stage.start(&stage.everyone());
        stage.members.spend();
        stage.members.check_all();
    });
}

/// Bug 785.
#[test]
fn a_chunk_with_one_bad_sector_at_four_guardians_and_another_at_three_is_spliced() {
    reopens_with_bad_sectors(7, &[1, 1, 1, 1, 2, 2, 2]);
}

#[test]
fn the_only_two_copies_of_a_chunk_are_spliced() {
    reopens_with_bad_sectors(4, &[1, 2]);
}

/// The first guardians have one bad sector each. The others have lost the file.
fn reopens_with_bad_sectors(guardians: usize, sectors: &[u64]) {
    play(guardians, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for guardian in stage.everyone() {
            let file = stage.segment(guardian, stage.past);
            match sectors.get(usize::from(guardian)) {
                Some(sector) => folder::rot(&file, HEADER_BYTES + sector * 4096, 4096),
                None => fs::remove_file(file).unwrap(),
            }
            drop(fs::remove_dir_all(stage.data(guardian).join("outlines")));
        }
        stage.start(&stage.everyone());
        stage.members.spend();
        stage.members.check_all();
    });
}

/// The power failed at all of them just after they had moved the file aside.
#[test]
fn a_segment_that_is_left_only_in_the_quarantines_is_put_together_at_the_start() {
    play(4, SHORT_EPOCHS, |stage| {
        stage.members.spend();
        stage.kill(&stage.everyone());
        for guardian in stage.everyone() {
            let file = stage.segment(guardian, stage.past);
            folder::rot(&file, HEADER_BYTES + u64::from(guardian) * CHUNK_BYTES as u64, 1);
            let aside = stage.data(guardian).join("damaged-segments");
            fs::create_dir_all(&aside).unwrap();
            fs::rename(file, aside.join(hex::encode(stage.past.hash) + &"0".repeat(32))).unwrap();
        }
        stage.start(&stage.everyone());
        stage.members.spend();
    });
}
