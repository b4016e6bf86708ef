//! The index on disk: in little memory, across starts, damaged, and through power cuts.

use std::time::Duration;

use commonware_macros::select;
use commonware_runtime::deterministic::{Config, Context, Runner};
use commonware_runtime::{Blob, Clock, ReadOptions, Runner as _, Supervisor, WriteOptions};
use commonware_utils::probability;
use futures::FutureExt;
use harbormint_disk::Partition;
use harbormint_store::{Error, Files, Manifest, Store};

use crate::crash::torn_writes;
use crate::{assert_holds, build, insert, key, value};

const SEGMENT: u32 = 4000;
/// About 11 bits for each entry of 20 segments. Every run goes to a file.
const BYTES: u64 = 110_000;

/// As a new process would.
async fn start(
    context: &Context,
    manifest: &Manifest,
    bytes: u64,
) -> (Files<Context>, Store<Context>) {
    let files = Files::open(context.child("files")).await.unwrap();
    let store = Store::open(context.child("store"), files.clone(), manifest, bytes).await;
    (files, store.unwrap())
}

/// Seals so many segments, and leaves nothing open.
async fn history(context: &Context, segments: u32) -> Manifest {
    let (_, mut store) = start(context, &Manifest::default(), BYTES).await;
    let mut manifest = Manifest::default();
    for number in 0..segments {
        insert(&mut store, number * SEGMENT..(number + 1) * SEGMENT);
        manifest = store.snapshot(true).await.unwrap();
        store.settle().await.unwrap();
        assert!(store.index_bytes() <= BYTES);
    }
    stop(context, store).await;
    manifest
}

async fn stop(context: &Context, store: Store<Context>) {
    store.settle().await.unwrap();
    drop(store);
    context.sleep(Duration::from_secs(1)).await;
}

/// Every key, and not a sample: a damaged page stands for a few hundred.
async fn assert_holds_all(store: &Store<Context>, end: u32) {
    let found = store.lookup(&Vec::from_iter((0..end + 1000).map(key))).await.unwrap();
    let wrong = (0..).zip(found).find(|(n, it)| *it != (*n < end).then(|| value(*n).into()));
    assert_eq!(wrong, None);
}

/// Of 20,000 absent keys.
async fn needless_reads(files: &Files<Context>, store: &Store<Context>) -> u64 {
    let (before, absent) = (files.page_reads(), Vec::from_iter((1 << 30..).take(20_000).map(key)));
    assert!(store.lookup(&absent).await.unwrap().iter().all(Option::is_none));
    files.page_reads() - before
}

async fn names(context: &Context, partition: Partition<'_>) -> Vec<Vec<u8>> {
    partition.names(context).await.unwrap()
}

async fn flip(context: &Context, partition: Partition<'_>, name: &[u8], at: impl Fn(u64) -> u64) {
    let (blob, len) = partition.open(context, name).await.unwrap();
    let byte = blob.read_at(at(len), 1, ReadOptions::default()).await.unwrap().coalesce();
    blob.write_at(at(len), vec![byte.as_ref()[0] ^ 1], WriteOptions::SYNC).await.unwrap();
}

#[test]
fn less_memory_costs_reads_and_no_answer_and_more_wins_them_back() {
    Runner::default().start(|context| async move {
        let manifest = history(&context, 20).await;
        for (bytes, reads_max) in [(BYTES, 300), (BYTES / 2, 15_000), (0, 100_000), (4 * BYTES, 20)]
        {
            let (files, store) = start(&context, &manifest, bytes).await;
            assert!(store.index_bytes() <= bytes.max(BYTES / 12), "{}", store.index_bytes());
            assert_holds(&store, 20 * SEGMENT).await;
            store.settle().await.unwrap();
            let reads = needless_reads(&files, &store).await;
            assert!(reads <= reads_max, "{reads} reads in {bytes} bytes");
            drop(files);
            stop(&context, store).await;
        }
        assert!(names(&context, Partition::INDEX).await.len() <= 16 * 4, "merged runs are deleted");
    });
}

#[test]
fn a_start_reads_no_segment_that_the_index_covers_and_misses_one_that_is_gone() {
    Runner::default().start(|context| async move {
        let manifest = history(&context, 3).await;
        let (first, second) = (manifest.segments[0], manifest.segments[1]);
        flip(&context, Partition::SEGMENTS, &first.hash, |_| 9).await;
        let (_, store) = start(&context, &manifest, BYTES).await;
        let lowest = (0..SEGMENT).map(key).min().unwrap();
        assert!(matches!(store.lookup(&[lowest]).await, Err(Error::Damaged(it)) if it == [first]));
        stop(&context, store).await;

        Partition::SEGMENTS.remove(&context, &second.hash).await.unwrap();
        let files = Files::open(context.child("files")).await.unwrap();
        let opened = Store::open(context.child("store"), files, &manifest, BYTES).await;
        assert!(matches!(opened, Err(Error::Damaged(list)) if list == [second]));
    });
}

#[test]
fn an_index_that_reaches_beyond_the_manifest_or_is_of_another_history_misleads_nobody() {
    Runner::default().start(|context| async move {
        let mut manifest = history(&context, 6).await;
        let before = names(&context, Partition::INDEX).await;
        manifest.segments.truncate(4);
        let (files, mut store) = start(&context, &manifest, BYTES).await;
        assert_holds_all(&store, 4 * SEGMENT).await;
        assert!(names(&context, Partition::INDEX).await.iter().all(|it| before.contains(it)));

        // The fifth segment is now another.
        insert(&mut store, 4 * SEGMENT..4 * SEGMENT + 100);
        let mut other = store.snapshot(true).await.unwrap();
        assert_holds_all(&store, 4 * SEGMENT + 100).await;
        other.segments[0] = build(&files, 0..5 * SEGMENT).await;
        drop(files);
        stop(&context, store).await;
        assert_holds_all(&start(&context, &other, BYTES).await.1, 5 * SEGMENT).await;
    });
}

#[test]
fn a_flipped_bit_in_any_part_of_every_file_hides_no_key_and_is_repaired() {
    // A page, its padding, its checksum, a later page, the footer, its length and its hash.
    let places: [fn(u64) -> u64; 7] = [
        |_| 21,
        |_| 4080,
        |_| 4095,
        |len| len.min(8200) - 1,
        |len| len - 99,
        |len| len - 33,
        |len| len - 1,
    ];
    let first_layer = |len: u64| len / 4096 * 4096 + 3;
    for at in places.into_iter().chain([first_layer as fn(u64) -> u64]) {
        Runner::default().start(|context| async move {
            let manifest = history(&context, 2).await;
            let damaged = names(&context, Partition::INDEX).await;
            for name in &damaged {
                flip(&context, Partition::INDEX, name, at).await;
            }
            for name in names(&context, Partition::OUTLINES).await {
                flip(&context, Partition::OUTLINES, &name, |len| len / 2).await;
            }
            let (files, store) = start(&context, &manifest, BYTES).await;
            assert_holds_all(&store, 2 * SEGMENT).await;
            store.settle().await.unwrap();
            assert!(names(&context, Partition::INDEX).await.iter().all(|it| !damaged.contains(it)));
            assert!(needless_reads(&files, &store).await < 20);
            assert_holds_all(&store, 2 * SEGMENT).await;
        });
    }
}

#[test]
fn a_merge_that_meets_damage_does_not_pass_it_on() {
    Runner::default().start(|context| async move {
        let manifest = history(&context, 2).await;
        for name in names(&context, Partition::INDEX).await {
            flip(&context, Partition::INDEX, &name, |_| 21).await;
        }
        let (_, mut store) = start(&context, &manifest, BYTES).await;
        insert(&mut store, 2 * SEGMENT..4 * SEGMENT);
        store.snapshot(true).await.unwrap();
        store.settle().await.unwrap();
        assert_eq!(names(&context, Partition::INDEX).await.len(), 16);
        assert_holds_all(&store, 4 * SEGMENT).await;
    });
}

#[test]
fn merges_that_fail_hold_up_no_look_up_and_are_done_later() {
    Runner::default().start(|context| async move {
        let (_, mut store) = start(&context, &Manifest::default(), BYTES).await;
        for number in 0..3 {
            insert(&mut store, number * SEGMENT..(number + 1) * SEGMENT);
            context.storage_fault_config().write().sync_rate = None;
            store.snapshot(true).await.unwrap();
            context.storage_fault_config().write().sync_rate = Some(probability!(1.0));
            context.sleep(Duration::from_secs(1)).await;
            assert_holds(&store, (number + 1) * SEGMENT)
                .now_or_never()
                .expect("no read waits here");
        }
        context.storage_fault_config().write().sync_rate = None;
        context.sleep(Duration::from_secs(20)).await;
        assert_eq!(names(&context, Partition::INDEX).await.len(), 16);
    });
}

/// A guardian drops an advance when it hears of a newer checkpoint. Nobody awaits the seal before it.
#[test]
fn an_advance_that_is_given_up_at_any_moment_changes_nothing_and_can_be_made_again() {
    const SMALL: u32 = 300;
    for patience_ms in 0.. {
        let was_done = Runner::default().start(|context| async move {
            let (files, mut store) = start(&context, &Manifest::default(), 8000).await;
            let all = (0..4).map(|n| build(&files, n * SMALL..(n + 1) * SMALL));
            let mut segments = futures::future::join_all(all).await;
            let later = Manifest { tail: segments.pop(), segments };
            insert(&mut store, 0..SMALL);
            drop(store.snapshot(true));
            insert(&mut store, SMALL..SMALL + 50);
            let was_done = select! {
                () = context.sleep(Duration::from_millis(patience_ms)) => false,
                done = store.advance(&later) => done.map(|()| true).unwrap(),
            };
            assert_holds_all(&store, if was_done { 4 * SMALL } else { SMALL + 50 }).await;

            store.advance(&later).await.unwrap();
            assert_holds_all(&store, 4 * SMALL).await;
            insert(&mut store, 4 * SMALL..5 * SMALL);
            let last = store.snapshot(true).await.unwrap();
            drop(files);
            stop(&context, store).await;
            assert_holds_all(&start(&context, &last, 8000).await.1, 5 * SMALL).await;
            assert!(names(&context, Partition::INDEX).await.len() <= 16 * 3, "unfinished files go");
            was_done
        });
        if was_done {
            return assert!(patience_ms > 5, "it was given up at several points");
        }
    }
}

/// A start without an index builds one by way of spilled files. Then come seals and merges.
#[test]
fn building_and_merging_survive_a_power_cut_at_any_moment() {
    const SMALL: u32 = 300;
    let work = async |context: &Context, saved: &mut Manifest| {
        let (_, mut store) = start(context, saved, 8000).await;
        for number in saved.segments.len() as u32..7 {
            assert_holds(&store, number * SMALL).await;
            insert(&mut store, number * SMALL..(number + 1) * SMALL);
            let manifest = store.snapshot(true).await.unwrap();
            // As in a guardian, the index may take in a segment before its checkpoint is saved.
            store.settle().await.unwrap();
            *saved = manifest;
        }
        store
    };
    for cut_ms in 0.. {
        let config = Config::new().with_seed(cut_ms).with_storage_fault_config(torn_writes());
        let (mut saved, disk) = Runner::new(config).start_and_recover(|context| async move {
            let files = Files::open(context.child("files")).await.unwrap();
            let segments = (0..4).map(|n| build(&files, n * SMALL..(n + 1) * SMALL));
            let segments = futures::future::join_all(segments).await;
            let mut saved = Manifest { segments, tail: None };
            drop(files);
            select! {
                _ = work(&context, &mut saved) => {},
                () = context.sleep(Duration::from_millis(cut_ms)) => {},
            }
            saved
        });
        if saved.segments.len() == 7 {
            assert!(cut_ms > 10);
            break;
        }
        Runner::from(disk).start(|context| async move {
            assert_holds_all(&work(&context, &mut saved).await, 7 * SMALL).await;
            assert!(names(&context, Partition::INDEX).await.len() <= 16 * 3, "unfinished files go");
        });
    }
}

#[test]
fn what_a_killed_build_has_left_is_deleted_before_the_next_one_writes() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let segments = (0..8).map(|n| build(&files, n * SEGMENT..(n + 1) * SEGMENT));
        let manifest = Manifest { segments: futures::future::join_all(segments).await, tail: None };
        drop(files);
        let leftover = vec![7; 32];
        let (blob, _) = Partition::INDEX.open(&context, &leftover).await.unwrap();
        blob.write_at(0, vec![1; 8192], WriteOptions::SYNC).await.unwrap();
        drop(blob);

        let watch = async {
            loop {
                let names = names(&context, Partition::INDEX).await;
                assert!(names.len() == 1 || !names.contains(&leftover), "two builds fill the disk");
                context.sleep(Duration::from_millis(1)).await;
            }
        };
        let (_, store) = select! {
            started = start(&context, &manifest, BYTES) => started,
            never = watch => never,
        };
        assert_holds_all(&store, 8 * SEGMENT).await;
        assert!(names(&context, Partition::INDEX).await.len() >= 16);
    });
}
