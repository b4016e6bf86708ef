//! The store against a `BTreeMap`, under any order of calls and background work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::FutureExt;
use harbormint_store::{Files, Key, Manifest};
use proptest::prelude::*;

use crate::open;

const KEYS: u16 = 1500;

#[derive(Clone, Debug)]
enum Step {
    Insert {
        first: u16,
        count: u16,
        len: usize,
        byte: u8,
    },
    /// Inserts these keys in one call, each with a value of its own. Some keys come twice.
    InsertAll(Vec<u16>),
    Snapshot {
        seal: bool,
    },
    /// Starts a look-up of every key, which is awaited only at the end.
    Lookup,
    Wait {
        ms: u64,
    },
    Reopen,
}

fn step() -> impl Strategy<Value = Step> {
    let len = prop_oneof![3 => Just(0), 2 => 1..400usize, 1 => Just(4096)];
    prop_oneof![
        4 => (0..KEYS, 1..200u16, len, any::<u8>())
            .prop_map(|(first, count, len, byte)| Step::Insert { first, count, len, byte }),
        2 => prop::collection::vec(0..KEYS, 0..700).prop_map(Step::InsertAll),
        3 => any::<bool>().prop_map(|seal| Step::Snapshot { seal }),
        2 => Just(Step::Lookup),
        2 => (1..6u64).prop_map(|ms| Step::Wait { ms }),
        1 => Just(Step::Reopen),
    ]
}

/// Half the keys share all but two bytes, as if an attacker had ground them.
fn key(number: u16) -> Key {
    if number.is_multiple_of(2) {
        crate::key(number.into())
    } else {
        u128::from(number).to_be_bytes()
    }
}

/// Checks every answer against the model, and returns the manifests.
fn run(seed: u64, steps: &[Step], reopen: bool) -> Vec<Manifest> {
    deterministic::Runner::seeded(seed).start(|context| async move {
        let keys: Vec<_> = (0..KEYS + 200).map(key).collect();
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        let (mut model, mut unsealed) = (BTreeMap::new(), BTreeSet::new());
        let (mut lookups, mut snapshots) = (Vec::new(), Vec::new());
        let answers = |model: &BTreeMap<Key, Bytes>| -> Vec<_> {
            keys.iter().map(|key| model.get(key).cloned()).collect()
        };

        for step in steps {
            match *step {
                Step::Insert { first, count, len, byte } => {
                    for key in (first..first + count).map(key) {
                        store.insert(key, &vec![byte; len]);
                        model.entry(key).or_insert_with(|| vec![byte; len].into());
                        unsealed.insert(key);
                    }
                }
                Step::InsertAll(ref numbers) => {
                    let values = (0u16..).map(|place| Bytes::from_owner(place.to_le_bytes()));
                    let entries = Vec::from_iter(numbers.iter().copied().map(key).zip(values));
                    store.insert_all(&entries);
                    for (key, value) in entries {
                        model.entry(key).or_insert(value);
                        unsealed.insert(key);
                    }
                }
                Step::Snapshot { seal } => {
                    snapshots.push((store.snapshot(seal).boxed(), answers(&model)));
                    unsealed.retain(|_| !seal);
                }
                Step::Lookup => lookups.push((store.lookup(&keys), answers(&model))),
                Step::Wait { ms } => context.sleep(Duration::from_millis(ms)).await,
                Step::Reopen if reopen => {
                    let manifest = store.snapshot(false).await.unwrap();
                    store = open(&context, &files, &manifest).await.unwrap();
                }
                Step::Reopen => {}
            }
            assert_eq!(store.tail_entries(), unsealed.len() as u64);
        }
        for (lookup, expected) in lookups {
            assert!(lookup.await.unwrap() == expected, "a look-up is as of its call");
        }

        let mut follower = open(&context, &files, &Manifest::default()).await.unwrap();
        let mut manifests = Vec::new();
        for (snapshot, expected) in snapshots {
            let manifest = snapshot.await.unwrap();
            follower.advance(&manifest).await.unwrap();
            assert!(
                follower.lookup(&keys).await.unwrap() == expected,
                "a snapshot is as of its call"
            );
            manifests.push(manifest);
        }
        manifests
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, failure_persistence: None, ..Default::default() })]

    #[test]
    fn it_is_a_map_whose_files_depend_on_no_salt_timing_or_restart(
        seeds: (u64, u64),
        steps in prop::collection::vec(step(), 1..50),
    ) {
        prop_assert_eq!(run(seeds.0, &steps, true), run(seeds.1, &steps, false));
    }
}
