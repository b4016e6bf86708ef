//! What lies in the folder, and for how long.

use std::collections::BTreeSet;

use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Runner as _, Storage, Supervisor};
use commonware_utils::probability;
use harbormint_store::{Error, Files, Manifest, PARTITION, SegmentRef};

use crate::{assert_holds, build, insert, key, open};

async fn assert_folder(context: &Context, expected: &[SegmentRef]) {
    let names = BTreeSet::from_iter(context.scan(PARTITION).await.unwrap());
    assert_eq!(names, expected.iter().map(|file| file.hash.to_vec()).collect());
}

/// Checkpoints certify these hashes, so a change here forks the ledger.
#[test]
fn the_format_is_frozen() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let entries = || vec![([3; 16], &b""[..]), ([2; 16], b"ab"), ([1; 16], b"")];
        let small = files.build(entries).await.unwrap();
        let bytes = [&[2, 0, 1, 0][..], &[1; 16], &[3; 16], &[2; 16], &[2, 0], b"ab"].concat();
        let chunk =
            blake3::derive_key("harbormint 2027-01 segment chunk", blake3::hash(&bytes).as_bytes());
        let hash = blake3::derive_key("harbormint 2027-01 segment file", &chunk);
        assert_eq!(small, SegmentRef { hash, len: 56, entries: 3 });

        let large = build(&files, 0..30_000).await;
        assert_eq!(
            hex::encode(large.hash),
            "91607ef952a4db9045582ed9ea59965db345e7ce4f131aee08312a43ed7326f7"
        );
    });
}

#[test]
fn a_spent_note_takes_16_bytes() {
    Runner::default().start(|context| async move {
        let files = Files::open(context).await.unwrap();
        let file = files.build(|| (0..100_000).map(|n| (key(n), [])).collect()).await.unwrap();
        assert!(file.len < 1_602_000);
    });
}

#[test]
fn retain_removes_old_tails_but_no_segment_in_use_or_snapshot_on_its_way() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        let mut manifests = Vec::new();
        for i in 0..4 {
            insert(&mut store, i * 10..(i + 1) * 10);
            manifests.push(store.snapshot(i == 0).await.unwrap());
        }
        let segment = manifests[0].segments[0];
        let tail = |i: usize| manifests[i].tail.unwrap();

        files.retain(&manifests[2..3]).await.unwrap();
        assert_folder(&context, &[segment, tail(2), tail(3)]).await;
        files.retain(&manifests[3..]).await.unwrap();
        assert_eq!(store.snapshot(false).await.unwrap(), manifests[3]);
        assert_folder(&context, &[segment, tail(3)]).await;

        files.retain(&manifests[3..]).await.unwrap();
        files.retain(&[]).await.unwrap();
        assert_folder(&context, &[segment]).await;
        assert_holds(&store, 40).await;
    });
}

#[test]
fn a_tail_that_has_not_changed_costs_no_write_or_sync() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        insert(&mut store, 0..10);
        let manifest = store.snapshot(false).await.unwrap();

        context.storage_fault_config().write().sync_rate = Some(probability!(1.0));
        insert(&mut store, 0..10);
        assert_eq!(store.snapshot(false).await.unwrap(), manifest);
        insert(&mut store, 10..11);
        assert!(store.snapshot(false).await.is_err());
    });
}

#[test]
fn a_failed_advance_changes_nothing() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let elsewhere = Files::open_in(context.child("elsewhere"), "elsewhere").await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        insert(&mut store, 0..100);
        let first = store.snapshot(true).await.unwrap().segments[0];
        insert(&mut store, 100..150);

        let (second, third) = (build(&files, 100..200).await, build(&elsewhere, 200..300).await);
        let diverged = Manifest { segments: vec![second], tail: None };
        assert!(matches!(store.advance(&diverged).await, Err(Error::Diverged)));
        let later = Manifest { segments: vec![first, second, third], tail: None };
        assert!(
            matches!(store.advance(&later).await, Err(Error::Damaged(list)) if list == [third])
        );
        assert_holds(&store, 150).await;

        build(&files, 200..300).await;
        store.advance(&later).await.unwrap();
        assert_holds(&store, 300).await;
        assert_eq!(store.tail_entries(), 0);
    });
}

#[test]
fn a_manifest_that_lacks_an_entry_of_the_tail_is_not_a_later_one() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        insert(&mut store, 0..100);
        let other_value = |n| (key(n), if n == 7 { vec![1] } else { crate::value(n) });
        let altered = files.build(move || (0..200).map(other_value).collect()).await.unwrap();
        let (short, whole) = (build(&files, 1..200).await, build(&files, 0..200).await);
        let as_tail = |file| Manifest { segments: Vec::new(), tail: Some(file) };
        let sealed = |file| Manifest { segments: vec![file], tail: None };
        for manifest in [Manifest::default(), as_tail(short), sealed(short), as_tail(altered)] {
            assert!(matches!(store.advance(&manifest).await, Err(Error::Diverged)));
            assert_holds(&store, 100).await;
        }
        store.advance(&as_tail(whole)).await.unwrap();
        store.advance(&sealed(whole)).await.unwrap();
        assert_holds(&store, 200).await;
    });
}

#[test]
fn there_may_be_thousands_of_segments() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        let mut manifest = Manifest::default();
        for n in 0..4500 {
            insert(&mut store, n..n + 1);
            manifest = store.snapshot(true).await.unwrap();
        }
        assert_holds(&store, 4500).await;
        assert_holds(&open(&context, &files, &manifest).await.unwrap(), 4500).await;
    });
}
