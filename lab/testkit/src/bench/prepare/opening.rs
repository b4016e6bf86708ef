//! The state that a run starts from: a certified checkpoint over the preloaded segments, whose
//! books count the prepared notes, and as much at the reserve to back them.

use std::fs;

use anyhow::Result;
use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_guardian::{Checkpoint, Memory};
use harbormint_guardian_server::initialize_from;
use harbormint_ledger::Books;
use harbormint_protocol::{Amount, Dealt, Federation, GuardianId, Nonce};
use harbormint_reserve::{SignedTransfer, Transfer};
use harbormint_store::{Manifest, PARTITION};

use super::{plan::retired_worth, preload};
use crate::{
    bench::{
        Seed, Setup,
        folder::{Folder, INDEX_FOLDERS, copy_data},
    },
    local::Node,
};

/// Makes the data folders of `guardians`, which share their segments and their index by hard links.
pub fn initialize_guardians(
    setup: &Setup,
    dealt: &Dealt,
    outstanding: Amount,
    guardians: &[GuardianId],
    folder: &Folder,
) -> Result<()> {
    let (federation, workload) = (&dealt.federation, &setup.workload);
    let held_by = |guardian| workload.preloaded_spent - workload.missed_by(guardian).unwrap_or(0);
    let Some(most) = guardians.iter().copied().map(held_by).max() else { return Ok(()) };
    let all = preload::build(setup, federation, most, &folder.preload())?;
    let identities: Vec<_> = dealt.guardians.iter().map(|keys| keys.identity.clone()).collect();

    // Those that are behind come first, so that the index only grows.
    let mut guardians = guardians.to_vec();
    guardians.sort_by_key(|guardian| held_by(*guardian));
    let (memory, mut indexed) = (Memory::of(workload.guardian_memory_mb)?, 0);
    for guardian in guardians {
        let notes = held_by(guardian);
        let segments = all[..preload::segments(setup, notes).len()].to_vec();
        let data = folder.layout().data(Node::Guardian(guardian));
        let (from, to) = (folder.preload().join(PARTITION), data.join(PARTITION));
        fs::create_dir_all(&to)?;
        for name in segments.iter().map(|segment| hex::encode(segment.hash)) {
            fs::hard_link(from.join(&name), to.join(&name))?;
        }
        if std::mem::replace(&mut indexed, notes) < notes {
            preload::index(&segments, memory, &folder.preload())?;
        }
        for kind in INDEX_FOLDERS.iter().filter(|kind| folder.preload().join(kind).exists()) {
            copy_data(&folder.preload().join(kind), &data.join(kind))?;
        }
        // As if each epoch had sealed one segment.
        let epoch = segments.len() as u64 + 1;
        let (books, manifest) =
            (books(setup, federation, notes, outstanding), Manifest { segments, tail: None });
        let checkpoint = Checkpoint::opening(federation, epoch, books, manifest);
        initialize_from(&data, federation, &checkpoint.certify(federation, &identities))?;
    }
    Ok(fs::remove_dir_all(folder.preload())?)
}

/// The books after the first `spent` of the preloaded notes.
pub fn books(setup: &Setup, federation: &Federation, spent: u64, outstanding: Amount) -> Books {
    let keyset = federation.active_keyset().id();
    let earlier = federation.keysets().take(setup.workload.preloaded_keysets - 1).enumerate();
    let retired =
        Vec::from_iter(earlier.map(|(number, it)| (it.id(), retired_worth(setup, number))));
    let active = Amount(outstanding.0 - retired.iter().map(|(_, worth)| worth.0).sum::<u64>());
    let books = Books::opening(federation.id(), preload::position(spent), keyset, active);
    retired.into_iter().fold(books, |books, (keyset, worth)| books.with_retired(keyset, worth))
}

/// The transfers that bring `amount` into the mint's account. Nobody ever claims it.
pub fn backing(seed: Seed, federation: &Federation, amount: Amount) -> [SignedTransfer; 2] {
    deposit(federation, &seed.key("founder", ()), amount, seed.key("unclaimed", ()).public())
}

/// The transfers by which `owner` gets `amount` from the faucet, and pays it to the mint.
pub fn deposit(
    federation: &Federation,
    owner: &SigningKey,
    amount: Amount,
    claim: PublicKey,
) -> [SignedTransfer; 2] {
    let transfers = [
        Transfer::faucet(owner.public(), amount, Nonce(claim.0)),
        Transfer::deposit(owner.public(), federation.account(), amount, claim),
    ];
    transfers.map(|transfer| transfer.sign(&federation.charter().reserve.identity, owner))
}
