//! Views of several pages, which only large federations have, under the library's own journal.

use std::{sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::{Clock as _, ReadOptions, Runner as _, Supervisor as _, deterministic};
use commonware_storage::journal::segmented::variable::{Config, Journal};
use harbormint_runtime::Overlay;
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};

use super::*;
use crate::{
    simplex::vote_log::{
        journal::{BUFFER_BYTES, page_cache},
        mirror::MirroredDisk,
    },
    tests::machine::{Disk, Drive},
};

const VIEW: u64 = 7;

fn drive(context: &deterministic::Context, disk: &Disk) -> Drive {
    Drive { disk: disk.clone(), clock: Arc::new(context.child("clock")) }
}

/// Starts as a guardian does, and writes entries of these `lengths`. It must find all that is in
/// `synced`, and keeps that up to date.
async fn run(
    context: &deterministic::Context,
    disk: &Disk,
    lengths: &[usize],
    synced: &mut Vec<Vec<u8>>,
) {
    assert_eq!(rotten(&drive(context, disk)).await.unwrap(), [0; 0], "a tear passes for rot");
    mend(&drive(context, disk), &Quarantine::default(), &Lengths::new()).await.unwrap();
    let machine = Overlay::new(context.child("boot")).with_disk(MirroredDisk(drive(context, disk)));
    let config = Config {
        partition: PARTITION.name.into(),
        compression: None,
        codec_config: ((..).into(), ()),
        page_cache: page_cache(),
        write_buffer: BUFFER_BYTES,
    };
    let journal = Journal::<_, Vec<u8>>::init(machine, config).await.unwrap();
    let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::default()).await.unwrap();
    let mut found = Vec::new();
    while let Some(entry) = replay.next().await {
        found.push(entry.unwrap().3);
    }
    assert!(found.starts_with(synced), "an entry is lost");
    let mut journal = replay.finish().unwrap().sync_all().await.unwrap();
    *synced = found;
    for &length in lengths {
        let entry = vec![length as u8 | 1; length];
        journal = journal.append(VIEW, &entry).await.unwrap().0.sync(VIEW).await.unwrap();
        synced.push(entry);
    }
}

#[test]
fn no_power_cut_or_kill_in_a_long_view_passes_for_rot_or_loses_an_entry() {
    for seed in 0..500 {
        let config = deterministic::Config::default().with_cycle(Duration::from_micros(100));
        deterministic::Runner::new(config).start(async |context| {
            let (mut rng, mut disk) = (StdRng::seed_from_u64(seed), Disk::default());
            let mut synced = Vec::new();
            for _ in 0..20 {
                let lengths = [100, 1500, 4500].map(|most| rng.random_range(1..most));
                let life = Duration::from_micros(rng.random_range(0..7000));
                select! {
                    () = run(&context, &disk, &lengths, &mut synced) => {},
                    () = context.sleep(life) => {},
                }
                if rng.random_bool(0.7) {
                    disk = disk.after_power_cut(&mut rng);
                }
            }
            run(&context, &disk, &[], &mut synced).await;
        });
    }
}

#[test]
fn no_flipped_bit_in_a_long_view_passes_for_a_loss_or_causes_one() {
    deterministic::Runner::default().start(async |mut context| {
        let (sound, mut synced) = (Disk::default(), Vec::new());
        run(&context, &sound, &[100, ROOM_BYTES], &mut synced).await;
        for at in 0..2 * PAIR_BYTES {
            let disk = sound.after_power_cut(&mut context);
            disk.flip(PARTITION.name, &VIEW.to_be_bytes(), at);
            let mut synced = synced.clone();
            run(&context, &disk, &[100], &mut synced).await;
            run(&context, &disk, &[], &mut synced).await;
        }
    });
}

#[test]
fn rot_in_both_copies_of_a_page_that_later_writes_have_left_behind_is_noticed() {
    deterministic::Runner::default().start(async |context| {
        let disk = Disk::default();
        run(&context, &disk, &[100, ROOM_BYTES, 100], &mut Vec::new()).await;
        // The first page's older checksum still holds.
        for at in [500, COPY_BYTES + 500] {
            disk.flip(PARTITION.name, &VIEW.to_be_bytes(), at);
        }
        assert_eq!(rotten(&drive(&context, &disk)).await.unwrap(), [VIEW]);
    });
}

#[test]
fn either_copy_shows_that_a_page_was_written_twice() {
    for (blank, flipped) in [(0, COPY_BYTES), (COPY_BYTES, 0)] {
        deterministic::Runner::default().start(async |context| {
            let (disk, name) = (Disk::default(), VIEW.to_be_bytes());
            run(&context, &disk, &[100, 100], &mut Vec::new()).await;
            disk.flip(PARTITION.name, &name, flipped + 30);
            let (file, _) = PARTITION.open(&drive(&context, &disk), &name).await.unwrap();
            let zeros = vec![0; JOURNAL_PAGE_BYTES];
            file.write_at(blank as u64, zeros, WriteOptions::SYNC).await.unwrap();
            assert_eq!(rotten(&drive(&context, &disk)).await.unwrap(), [VIEW], "{blank}");
        });
    }
}
