//! Which files are written, and which stay while others are removed.

use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Runner as _, Supervisor};
use harbormint_store::{Files, Manifest, SegmentRef, Store};

use crate::{assert_holds, build, insert, open};

fn with_store(seed: u64, story: impl AsyncFnOnce(Context, Files<Context>, Store<Context>)) {
    Runner::seeded(seed).start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let store = open(&context, &files, &Manifest::default()).await.unwrap();
        story(context, files, store).await;
    });
}

fn only(segment: SegmentRef) -> Manifest {
    Manifest { segments: vec![segment], tail: None }
}

#[test]
fn every_snapshot_after_the_newest_named_is_spared() {
    with_store(0, async |context, files, mut store| {
        let mut manifests = Vec::new();
        for end in [10, 20, 30] {
            insert(&mut store, end - 10..end);
            manifests.push(store.snapshot(false).await.unwrap());
        }
        files.retain(&manifests[..1]).await.unwrap();
        for (manifest, end) in manifests.iter().zip([10, 20, 30]) {
            assert_holds(&open(&context, &files, manifest).await.unwrap(), end).await;
        }
    });
}

#[test]
fn an_unchanged_tail_whose_file_is_gone_is_written_again() {
    with_store(0, async |context, files, mut store| {
        insert(&mut store, 0..10);
        files.retain(&[store.snapshot(false).await.unwrap()]).await.unwrap();
        files.retain(&[]).await.unwrap();
        let manifest = store.snapshot(false).await.unwrap();
        assert_holds(&open(&context, &files, &manifest).await.unwrap(), 10).await;
    });
}

#[test]
fn a_file_that_is_written_again_while_it_is_being_removed_stays() {
    for seed in 0..16 {
        with_store(seed, async |context, files, _| {
            files.retain(&[only(build(&files, 0..10).await)]).await.unwrap();
            let (removed, file) = futures::join!(files.retain(&[]), build(&files, 0..10));
            removed.unwrap();
            assert_holds(&open(&context, &files, &only(file)).await.unwrap(), 10).await;
        });
    }
}

#[test]
fn sealing_an_empty_tail_writes_nothing() {
    with_store(0, async |_, _, mut store| {
        assert_eq!(store.snapshot(true).await.unwrap(), Manifest::default());
    });
}
