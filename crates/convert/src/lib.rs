//! Makes a checkpoint of today from the data folders of version 0, which are only read.
//!
//! Whoever converts the same folders gets the same checkpoint, so t operators can certify it. This
//! crate knows no key and no network: `harbormint recover convert` signs what it makes.

mod folder;
mod history;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use commonware_runtime::Runner as _;
use harbormint_checkpoint::Checkpoint;
use harbormint_disk::Partition;
use harbormint_ledger::{Credit, redemption_in};
use harbormint_protocol::Federation;
use harbormint_runtime::{Config, Runner};
use harbormint_store::{Files, Manifest, Runtime};

use folder::Folder;
use history::{Entry, History};

/// Beyond any epoch that version 0 can have signed, and still in the first era.
const EPOCH_MIN: u64 = 500_000_000_000;

/// So many of the longest values still fit in a file.
const SEGMENT_ENTRIES_MAX: usize = 50_000;

/// Writes the segments of the ledger in the `old` folders to the `new` one, and returns its checkpoint.
///
/// `deposits` are all that the mint's account has had, credited or not. With `accept_loss`, blocks are
/// dropped although the missing folders might confirm them.
pub fn convert(
    federation: &Federation,
    old: &[PathBuf],
    deposits: Vec<Credit>,
    new: &Path,
    accept_loss: bool,
) -> Result<Checkpoint> {
    ensure!(
        !new.join(Partition::OWNER.name).exists(),
        "{} is a guardian's data folder already: name a new one",
        new.display()
    );
    let folders: BTreeSet<_> =
        old.iter().map(|path| Folder::open(path, federation)).collect::<Result<_>>()?;
    ensure!(
        folders.len() >= federation.t(),
        "it takes the folders of {} guardians to find every receipt, and these are {}",
        federation.t(),
        folders.len()
    );
    let history = History::agreed(federation, &folders, accept_loss)?;
    ensure!(history.end.height() > 0, "these folders hold no ledger: start on empty ones");
    Runner::new(Config::new().with_storage_directory(new)).start(|context| async {
        rewrite(federation, &folders, history, deposits, Files::open(context).await?).await
    })
}

async fn rewrite(
    federation: &Federation,
    folders: &BTreeSet<Folder>,
    History { start, entries, end }: History,
    mut deposits: Vec<Credit>,
    files: Files<impl Runtime>,
) -> Result<Checkpoint> {
    let mut needed: BTreeSet<_> = entries.iter().flat_map(Entry::keys).collect();
    needed.extend(deposits.iter().map(|(transfer, _)| transfer.ledger_key()));
    let (mut held, mut redemptions, mut segments) = (BTreeMap::new(), Vec::new(), Vec::new());
    for reference in start.manifest.files() {
        let entries = folders.iter().find_map(|folder| folder.segment(reference));
        let entries = entries.with_context(|| {
            format!("no folder has a sound copy of segments/{}", hex::encode(reference.hash))
        })?;
        held.extend(entries.iter().filter(|(key, _)| needed.contains(key)).cloned());
        redemptions.extend(entries.iter().filter_map(|(_, value)| redemption_in(value)));
        segments.push(files.build(move || entries).await?);
    }

    let (mut books, mut store) = (start.books, held.clone());
    for entry in entries {
        match entry {
            Entry::Request(request) => books.apply(federation, request, &mut store)?,
            Entry::Paid(id) => books.settle(id),
        }
    }
    let added = store.iter().filter(|(key, _)| !held.contains_key(*key));
    redemptions.extend(added.filter_map(|(_, value)| redemption_in(value)));
    deposits.retain(|(transfer, _)| store.contains_key(&transfer.ledger_key()));
    let books = books
        .upgrade(redemptions, &deposits, &mut store)
        .context("the reserve's journal lacks a deposit that the ledger has credited")?;

    store.retain(|key, _| !held.contains_key(key));
    for entries in Vec::from_iter(store).chunks(SEGMENT_ENTRIES_MAX) {
        let entries: Vec<(_, Bytes)> = entries.to_vec();
        segments.push(files.build(move || entries).await?);
    }
    // An operator who converts again, with one more folder, must not sign a rival for one epoch.
    let epoch = EPOCH_MIN + start.epoch + end.height();
    Ok(Checkpoint { epoch, frontier: end, books, manifest: Manifest { segments, tail: None } })
}
