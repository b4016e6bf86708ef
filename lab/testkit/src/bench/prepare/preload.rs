//! The past of the mint: segments of spent notes and request records, as the ledger would have
//! sealed them.
//!
//! The ledger keeps only a hash of each spent serial, so random bytes are as good as real notes.
//! An evenly spread sample is real all the same, so that it can be spent again.

use std::{ops::Range, path::Path, sync::Arc};

use anyhow::Result;
use commonware_runtime::{Runner as _, Supervisor as _};
use futures::{StreamExt, TryStreamExt, stream};
use harbormint_guardian::Memory;
use harbormint_protocol::{
    Acceptance, Denomination, Digest, Federation, KeysetId, LedgerKey, Position, Record, RequestId,
    Serial, encode,
};
use harbormint_runtime as runtime;
use harbormint_store::{Files, Manifest, SegmentRef, Store};
use rand::RngExt;

use super::{
    Known,
    plan::{Origin, preloaded_samples},
    workshop::first_note_key,
};
use crate::bench::{
    Setup,
    limits::{NOTES_PER_RECORD, OUTPUTS_PER_RECORD, SEGMENT_NOTES, SEGMENTS_BUILT_AT_ONCE},
    progress::Progress,
    workload::FaultKind,
};

/// Builds the segments that hold the first `notes` spent notes, in the storage folder `folder`.
pub fn build(
    setup: &Setup,
    federation: &Federation,
    notes: u64,
    folder: &Path,
) -> Result<Vec<SegmentRef>> {
    let keysets = &Vec::from_iter(federation.keysets().map(|it| it.id()));
    let known = &Arc::new(Known::new(setup, federation));
    let progress = &Progress::new("preloading spent notes", notes);
    let config = runtime::Config::new().with_storage_directory(folder);
    runtime::Runner::new(config).start(|context| async move {
        let files = &Files::open(context).await?;
        let build = |range: Range<u64>| async move {
            let (setup, known, count) = (setup.clone(), known.clone(), range.end - range.start);
            let keysets = keysets.clone();
            let segment = files.build(move || entries(&setup, &known, &keysets, range)).await;
            progress.advance(count);
            segment
        };
        let built = stream::iter(segments(setup, notes)).map(build);
        let at_once = rayon::current_num_threads().min(SEGMENTS_BUILT_AT_ONCE);
        Ok(built.buffered(at_once).try_collect().await?)
    })
}

/// Leaves in `folder` the index that a guardian with this memory would have of the segments there.
pub fn index(segments: &[SegmentRef], memory: Memory, folder: &Path) -> Result<()> {
    let manifest = Manifest { segments: segments.to_vec(), tail: None };
    let config = runtime::Config::new().with_storage_directory(folder);
    runtime::Runner::new(config).start(|context| async move {
        let files = Files::open(context.child("files")).await?;
        Ok(Store::open(context, files, &manifest, memory.index_bytes).await?.settle().await?)
    })
}

/// Which of the first `notes` are in each segment. Every guardian that is behind has whole ones.
pub fn segments(setup: &Setup, notes: u64) -> Vec<Range<u64>> {
    let workload = &setup.workload;
    let behind = workload.faults.iter().filter(|fault| fault.kind == FaultKind::Behind);
    let cuts = behind.filter_map(|fault| Some(workload.preloaded_spent - fault.missed?));
    let mut bounds: Vec<_> = (0..notes).step_by(SEGMENT_NOTES).chain(cuts).collect();
    bounds.retain(|bound| *bound < notes);
    bounds.push(notes);
    bounds.sort_unstable();
    bounds.dedup();
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// Where the ledger stood when this many notes were spent.
pub fn position(notes: u64) -> Position {
    Position(notes.div_ceil(NOTES_PER_RECORD))
}

/// The real notes among the preloaded ones.
pub fn serials(setup: &Setup) -> impl Iterator<Item = Serial> {
    (0..preloaded_samples(setup)).map(|sample| serial(setup, sample))
}

fn serial(setup: &Setup, sample: u64) -> Serial {
    Serial::of(&first_note_key(setup.seed, Origin::Preloaded { sample }))
}

fn entries(
    setup: &Setup,
    known: &Known,
    keysets: &[KeysetId],
    notes: Range<u64>,
) -> Vec<(LedgerKey, Vec<u8>)> {
    let rng = &mut setup.seed.rng("segment", notes.start);
    let mut entries: Vec<_> = notes.clone().map(|_| (rng.random(), Vec::new())).collect();

    for (note, (key, _)) in notes.clone().zip(&mut entries) {
        *key = known.serial_at(note).map_or(*key, |serial| serial.ledger_key());
    }

    let samples = preloaded_samples(setup);
    let stride = setup.workload.preloaded_spent / samples;
    for sample in (0..samples).filter(|sample| notes.contains(&(sample * stride))) {
        entries[(sample * stride - notes.start) as usize].0 = serial(setup, sample).ledger_key();
    }

    for position in (position(notes.start).0 + 1..=position(notes.end).0).map(Position) {
        let record = Record {
            acceptance: Acceptance { id: RequestId(rng.random()), position, payout: None },
            inputs_digest: Digest(rng.random()),
            keyset: keysets[position.0 as usize % keysets.len()],
            denominations: Denomination::all().take(OUTPUTS_PER_RECORD).collect(),
        };
        let (key, record) = known.record_at(position).unwrap_or((rng.random(), record));
        entries.push((key, encode(&record)));
    }
    entries
}
