//! Tests of the store through its public interface.

#![cfg(test)]

mod model;

use commonware_runtime::Supervisor;
use commonware_runtime::deterministic::Context;
use harbormint_store::{Error, Files, Key, Manifest, Store};

fn key(number: u32) -> Key {
    *blake3::hash(&number.to_le_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

async fn open(
    context: &Context,
    files: &Files<Context>,
    manifest: &Manifest,
) -> Result<Store<Context>, Error> {
    Store::open(context.child("store"), files.clone(), manifest).await
}
