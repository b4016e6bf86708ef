//! Tests of the store through its public interface.

#![cfg(test)]

mod crash;
mod damage;
mod federation;
mod folder;
mod index;
mod last_copies;
mod lookup;
mod model;
mod pipe;
mod retention;
mod threads;
mod transfer;

use std::ops::Range;

use bytes::Bytes;
use harbormint_store::{Error, Files, Key, Manifest, Runtime, SegmentRef, Store};
use rand_core::Rng;

fn key(number: u32) -> Key {
    *blake3::hash(&number.to_le_bytes()).as_bytes().first_chunk().unwrap()
}

/// As in a mint: one record for each five spent notes.
fn value(number: u32) -> Vec<u8> {
    if number.is_multiple_of(6) { number.to_le_bytes().repeat(21) } else { Vec::new() }
}

async fn open<E: Runtime + Rng>(
    context: &E,
    files: &Files<E>,
    manifest: &Manifest,
) -> Result<Store<E>, Error> {
    Store::open(context.child("store"), files.clone(), manifest, 1 << 30).await
}

async fn build<E: Runtime>(files: &Files<E>, numbers: Range<u32>) -> SegmentRef {
    files.build(|| numbers.map(|n| (key(n), value(n))).collect()).await.unwrap()
}

fn insert<E: Runtime>(store: &mut Store<E>, numbers: Range<u32>) {
    numbers.for_each(|n| store.insert(key(n), &value(n)));
}

/// Asserts that the store holds the numbers below `end`, and none of the next hundred.
async fn assert_holds<E: Runtime>(store: &Store<E>, end: u32) {
    let numbers = || (0..end).step_by(1 + end as usize / 500).chain(end..end + 100);
    let found = store.lookup(&numbers().map(key).collect::<Vec<_>>()).await.unwrap();
    assert!(found.into_iter().eq(numbers().map(|n| (n < end).then(|| Bytes::from(value(n))))));
}
