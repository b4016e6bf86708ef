//! Reads the blocks and batches that are left in the quarantine's copies of the log.
//!
//! Both are named by hash, so it does not matter which log a copy is of, or what is wrong with it.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_runtime::{Blob, Storage};
use harbormint_disk::{Partition, Quarantine, flipped_bit};
use tracing::{error, info};

use super::record::{Commit, Frame, Location, Record};
use crate::{Cut, Digest, Error, FinalBlock, SignedBatch, SignedHeader, Tip};

const PARTITION: Partition = Partition::LOG;
/// The most that one bad sector makes unreadable.
const SECTOR_BYTES: usize = 4096;

/// Where the sound records are.
pub(crate) struct Salvage<B> {
    sections: Vec<Section<B>>,
    cuts: BTreeMap<Digest, Cut>,
    batches: BTreeMap<(u8, Tip), Vec<Payload>>,
}

/// One copy of a section.
struct Section<B> {
    start: u64,
    blob: B,
}

/// One copy of a batch's payload.
struct Payload {
    signed: SignedHeader,
    section: usize,
    location: Location,
    /// Kept if finding its flipped bit has taken a search.
    mended: Option<Bytes>,
}

/// The first offsets of the sections that the quarantine has copies of.
pub(crate) async fn sections_set_aside(
    storage: &impl Storage,
    quarantine: &Quarantine,
) -> Result<Vec<u64>, Error> {
    let entries = quarantine.entries(storage).await?.into_iter();
    let names = entries.filter(|entry| entry.partition == PARTITION).map(|entry| entry.name);
    let mut starts = Vec::from_iter(names.flat_map(<[u8; 8]>::try_from).map(u64::from_be_bytes));
    starts.dedup();
    Ok(starts)
}

impl<B: Blob> Salvage<B> {
    /// Reads through every copy of the sections that begin at `starts`.
    pub async fn read(
        storage: &impl Storage<Blob = B>,
        quarantine: &Quarantine,
        starts: &[u64],
    ) -> Self {
        let mut salvage =
            Self { sections: Vec::new(), cuts: BTreeMap::new(), batches: BTreeMap::new() };
        for &start in starts {
            let copies = quarantine.open_copies(storage, PARTITION, &start.to_be_bytes()).await;
            for (blob, len) in copies.unwrap_or_default() {
                let section = Section { start, blob };
                salvage.add_section(start, section.read(start, len as usize).await.into());
                salvage.sections.push(section);
            }
        }
        let (blocks, batches) = (salvage.cuts.len(), salvage.batches.len());
        info!(blocks, batches, "offering the peers what is sound in damaged-ordering-log/");
        salvage
    }

    pub fn cut(&self, digest: &Digest) -> Option<&Cut> {
        self.cuts.get(digest)
    }

    /// May take seconds, once for each payload that no copy has whole.
    pub async fn batch(&mut self, author: u8, tip: Tip) -> Option<SignedBatch> {
        let copies = self.batches.get_mut(&(author, tip))?;
        let mut damaged = Vec::new();
        for Payload { signed, section, location, mended } in copies.iter() {
            let section = &self.sections[*section];
            let payload = match mended {
                Some(payload) => payload.clone(),
                None => section.read(location.offset, location.length as usize).await.into(),
            };
            if blake3::hash(&payload) == signed.header.payload {
                return Some(SignedBatch { signed: *signed, payload });
            }
            damaged.push(Vec::from(payload));
        }
        for (copy, mut payload) in copies.iter_mut().zip(damaged) {
            if flipped_bit::undo(&mut payload, |hash| hash == copy.signed.header.payload) {
                let payload = copy.mended.insert(payload.into()).clone();
                return Some(SignedBatch { signed: copy.signed, payload });
            }
            report_loss(self.sections[copy.section].start, copy.location.offset);
        }
        self.batches.remove(&(author, tip));
        None
    }

    fn add_section(&mut self, start: u64, bytes: Bytes) {
        let mut at = 0;
        while at < bytes.len() {
            let parse = |at| Frame::parse(start + at as u64, &bytes.slice(at..));
            let found = parse(at).or_else(|| Frame::mend(start + at as u64, &bytes[at..]));
            // A checksum covers its frame's offset, so nothing else passes for the next frame.
            let Some(frame) = found.or_else(|| {
                report_loss(start, start + at as u64);
                (at + 1..bytes.len()).find_map(parse)
            }) else {
                return;
            };
            at = (frame.location.end() - start) as usize;
            self.add_frame(frame);
        }
    }

    fn add_frame(&mut self, Frame { record, payload, location }: Frame) {
        match record {
            Record::Batch(signed) => {
                let length = payload.len() as u32;
                let location = Location { offset: location.end() - u64::from(length), length };
                let copy = Payload { signed, section: self.sections.len(), location, mended: None };
                let name = (signed.header.author, signed.header.tip());
                self.batches.entry(name).or_default().push(copy);
            }
            Record::Proposal(cut)
            | Record::Commit(Commit { cut, .. })
            | Record::Proof(FinalBlock { cut, .. })
            | Record::ProvenCommit(FinalBlock { cut, .. }, _) => {
                self.cuts.insert(cut.digest(), cut);
            }
            Record::Rewind(_) => {}
        }
    }
}

impl<B: Blob> Section<B> {
    /// The bytes at `offset` in the log, with zeros for the sectors that cannot be read.
    async fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let (name, first) = (self.start.to_be_bytes(), (offset - self.start) as usize);
        let read = |at: usize, len| PARTITION.read(&name, &self.blob, at as u64, len);
        if let Ok(bytes) = read(first, len).await {
            return bytes.into();
        }
        let mut bytes = Vec::new();
        while bytes.len() < len {
            let at = first + bytes.len();
            let part = (SECTOR_BYTES - at % SECTOR_BYTES).min(len - bytes.len());
            bytes.extend(read(at, part).await.unwrap_or_else(|_| vec![0; part].into()));
        }
        bytes
    }
}

fn report_loss(start: u64, offset: u64) {
    error!(
        file = %PARTITION.path(&start.to_be_bytes()),
        byte = offset - start,
        "a record in the copy of this file is beyond repair. That matters only if no guardian has \
         it, and the mint stays closed: then put a backup of any guardian's ordering-log/ files in \
         damaged-ordering-log/, as \"Damaged files\" in docs/recovering.md says"
    );
}
