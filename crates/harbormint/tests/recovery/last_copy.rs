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
