//! What a look-up makes of the index's hints.

use commonware_runtime::{Runner as _, Supervisor, deterministic::Runner};
use commonware_utils::probability;
use harbormint_store::{Files, Manifest};

use crate::{assert_holds, build, insert, key, open};

#[test]
fn what_a_failed_advance_has_read_hides_no_key_and_invents_none() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let elsewhere = Files::open_in(context.child("elsewhere"), "elsewhere").await.unwrap();
        let manifest = |segments: &[_]| Manifest { segments: segments.to_vec(), tail: None };
        let first = build(&files, 0..100).await;
        let mut store = open(&context, &files, &manifest(&[first])).await.unwrap();

        let (stray, missing) = (build(&files, 200..500).await, build(&elsewhere, 0..1).await);
        assert!(store.advance(&manifest(&[first, stray, missing])).await.is_err());

        let (second, third) = (build(&files, 100..200).await, build(&files, 200..300).await);
        store.advance(&manifest(&[first, second, third])).await.unwrap();
        insert(&mut store, 300..400);
        assert_holds(&store, 400).await;
    });
}

#[test]
fn an_absent_key_costs_no_read() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let manifest = Manifest { segments: vec![build(&files, 0..1000).await], tail: None };
        let store = open(&context, &files, &manifest).await.unwrap();

        context.storage_fault_config().write().read_rate = Some(probability!(1.0));
        let absent: Vec<_> = (1000..2000).map(key).collect();
        assert_eq!(store.lookup(&absent).await.unwrap(), vec![None; 1000]);
    });
}

#[test]
fn a_look_up_in_two_halves_finds_what_came_between_them_or_says_that_it_cannot() {
    commonware_runtime::deterministic::Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = crate::open(&context, &files, &Default::default()).await.unwrap();
        crate::insert(&mut store, 0..100);
        store.snapshot(true).await.unwrap();
        let keys = Vec::from_iter((0..300).map(crate::key));
        let (mut values, segments) = store.lookup_sealed(&keys).await.unwrap();

        crate::insert(&mut store, 100..200);
        let absent = keys.iter().copied().zip(&mut values).filter(|(_, value)| value.is_none());
        assert!(store.lookup_unsealed(segments, absent));
        assert_eq!(
            values,
            Vec::from_iter((0..300).map(|n| (n < 200).then(|| crate::value(n).into())))
        );

        store.snapshot(true).await.unwrap();
        assert!(!store.lookup_unsealed(segments, std::iter::empty()));
    });
}
