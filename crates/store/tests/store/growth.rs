//! A seal that needs a large new table in the index, which grows with rests in between.

use std::time::Duration;

use commonware_runtime::{
    Clock, Runner, Supervisor,
    deterministic::{self, Context},
};
use futures::FutureExt;
use harbormint_store::{Files, Manifest, Store};

use crate::{assert_holds, insert, open};

/// A first segment of so many entries gets a table of three parts.
const LARGE: u32 = 110_000;

#[test]
fn look_ups_and_later_seals_go_on_while_the_index_grows() {
    while_growing(async |context, files, mut store| {
        insert(&mut store, LARGE..LARGE + 50);
        let mut later = store.snapshot(true).boxed();
        insert(&mut store, LARGE + 50..LARGE + 60);
        let mut look_ups = 0;
        let manifest = loop {
            assert_holds(&store, LARGE + 60).await;
            if let Some(manifest) = (&mut later).now_or_never() {
                break manifest.unwrap();
            }
            look_ups += 1;
            context.sleep(Duration::from_millis(5)).await;
        };
        assert!(look_ups >= 10, "it rested more than once");
        assert_eq!(manifest.segments.len(), 2);
        assert_holds(&store, LARGE + 60).await;
        assert_holds(&open(&context, &files, &manifest).await.unwrap(), LARGE + 50).await;
    });
}

#[test]
fn an_advance_waits_for_the_growth_and_may_be_given_up_meanwhile() {
    while_growing(async |_, files, mut store| {
        assert!(store.advance(&Manifest::default()).now_or_never().is_none());
        assert_holds(&store, LARGE).await;
        let segments = [0..LARGE, LARGE..LARGE + 50].map(|numbers| crate::build(&files, numbers));
        let manifest = Manifest { segments: futures::future::join_all(segments).await, tail: None };
        assert!(store.snapshot(false).now_or_never().is_none(), "it is still growing");

        store.advance(&manifest).await.unwrap();
        assert_holds(&store, LARGE + 50).await;
    });
}

/// Runs `story` in the first rest. Nobody awaits the seal.
fn while_growing(story: impl AsyncFnOnce(Context, Files<Context>, Store<Context>)) {
    deterministic::Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        insert(&mut store, 0..LARGE);
        drop(store.snapshot(true));
        context.sleep(Duration::from_millis(20)).await;
        story(context, files, store).await;
    });
}
