//! What the log holds, and its bytes.
//!
//! A frame is a checksum, two lengths, the record and, for a batch, its payload. The checksum
//! covers the frame's offset, the lengths and the record. A batch's header covers its payload.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_disk::flipped_bit;

use crate::{
    Cut, FinalBlock, PAYLOAD_BYTES_MAX, SignedBatch, SignedHeader, block::Place, wire::encode,
};

const CHECKSUM_BYTES: usize = 16;
const PREFIX_BYTES: usize = CHECKSUM_BYTES + 8;
/// All of a batch's frame but the payload.
const BATCH_HEAD_BYTES: u32 = 178;
/// A full batch is the longest.
const FRAME_BYTES_MAX: usize = BATCH_HEAD_BYTES as usize + PAYLOAD_BYTES_MAX;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// A batch. It may be invalid, unless a commit names it.
    Batch(SignedHeader),
    /// A block that we vote for. Its batches come earlier in the log.
    Proposal(Cut),
    /// A final block. Its batches come earlier in the log, and so does a proof at or above it.
    Commit(Commit),
    /// A certificate for the commits that follow, up to its own block.
    Proof(FinalBlock),
    /// An era has ended at this height. What comes earlier in the log is void above it.
    Rewind(u64),
    /// A proof and the commit of its own block, which is the usual case. The block is written once.
    ProvenCommit(FinalBlock, Vec<Ordered>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commit {
    pub cut: Cut,
    /// In the order to apply them.
    pub batches: Vec<Ordered>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ordered {
    pub author: u8,
    pub place: Place,
    pub location: Location,
}

/// Where a frame is. Offsets run on from one section to the next.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub offset: u64,
    pub length: u32,
}

impl Commit {
    /// Of all its batches together.
    pub fn payload_bytes(&self) -> u64 {
        let lengths = self.batches.iter().map(|batch| batch.location.length);
        lengths.map(|length| u64::from(length - BATCH_HEAD_BYTES)).sum()
    }
}

impl Location {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// A frame whose checksum holds.
pub(super) struct Frame {
    pub record: Record,
    pub payload: Bytes,
    pub location: Location,
}

impl Frame {
    /// All of a frame but its payload.
    pub fn head(offset: u64, record: &Record, payload_bytes: usize) -> Vec<u8> {
        let record = encode(record);
        let lengths = [record.len(), payload_bytes].map(|length| (length as u32).to_le_bytes());
        let covered = [lengths.as_flattened(), &record].concat();
        [&checksum(offset, &covered)[..], &covered].concat()
    }

    /// The frame at the start of `bytes`, which lie at `offset` in the log.
    pub fn parse(offset: u64, bytes: &Bytes) -> Option<Self> {
        let (record_end, end) = checked_ends(offset, bytes)?;
        Some(Self {
            record: borsh::from_slice(&bytes[PREFIX_BYTES..record_end]).ok()?,
            payload: bytes.slice(record_end..end),
            location: Location { offset, length: u32::try_from(end).ok()? },
        })
    }

    /// The same for a frame that has one flipped bit before its payload.
    pub fn mend(offset: u64, bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes[..bytes.len().min(FRAME_BYTES_MAX)].to_vec();
        let is_sound = |bytes: &[u8]| checked_ends(offset, bytes).is_some();
        bytes.get(..PREFIX_BYTES)?;
        if !flipped_bit::try_each(&mut bytes, PREFIX_BYTES, is_sound) {
            let (record_end, _) = ends(&bytes)?;
            let (expected, covered) = bytes[..record_end].split_at_mut(CHECKSUM_BYTES);
            let mut hashed = [&offset.to_le_bytes()[..], covered].concat();
            flipped_bit::undo(&mut hashed, |hash| hash.as_bytes().starts_with(expected));
            covered.copy_from_slice(&hashed[size_of_val(&offset)..]);
        }
        Self::parse(offset, &bytes.into())
    }

    pub fn payload_is_intact(&self) -> bool {
        match &self.record {
            Record::Batch(signed) => blake3::hash(&self.payload) == signed.header.payload,
            Record::Proposal(_)
            | Record::Commit(_)
            | Record::Proof(_)
            | Record::Rewind(_)
            | Record::ProvenCommit(..) => true,
        }
    }

    pub fn into_batch(self) -> Option<SignedBatch> {
        match self.record {
            Record::Batch(signed) if self.payload_is_intact() => {
                Some(SignedBatch { signed, payload: self.payload })
            }
            _ => None,
        }
    }
}

/// Where the record and the frame end that `bytes` begin with, by its lengths. No record is empty.
fn ends(bytes: &[u8]) -> Option<(usize, usize)> {
    let (record_bytes, payload_bytes): (u32, u32) =
        borsh::from_slice(bytes.get(CHECKSUM_BYTES..PREFIX_BYTES)?).ok()?;
    let record_end = PREFIX_BYTES.checked_add(record_bytes as usize)?;
    let end = record_end.checked_add(payload_bytes as usize)?;
    (record_bytes > 0 && end <= bytes.len()).then_some((record_end, end))
}

/// The same, if its checksum holds.
fn checked_ends(offset: u64, bytes: &[u8]) -> Option<(usize, usize)> {
    ends(bytes).filter(|(record_end, _)| {
        bytes.starts_with(&checksum(offset, &bytes[CHECKSUM_BYTES..*record_end]))
    })
}

fn checksum(offset: u64, covered: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&offset.to_le_bytes()).update(covered).finalize_xof().fill(&mut checksum);
    checksum
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;
    use crate::{Header, LaneName, Tip};

    /// Each mutant gets a good checksum, or none would get past it.
    #[test]
    fn frames() {
        let (lane, payload) = (LaneName::default(), blake3::hash(b"batch").into());
        let header = Header { author: 1, lane, sequence: 1, parent: [1; 32], payload };
        let cut = Cut { height: 1, parent: [1; 32], tips: vec![Tip::default(); 2] };
        let location = Location { offset: 9, length: 9 };
        let batches = vec![Ordered { author: 1, place: (lane, 1), location }];
        let era = harbormint_protocol::Era::FIRST;
        let proof = FinalBlock { era, cut: cut.clone(), finalization: vec![1; 99] };
        let seeds = [
            (Record::Batch(SignedHeader { header, signature: [1; 64] }), &b"batch"[..]),
            (Record::Proposal(cut.clone()), b""),
            (Record::ProvenCommit(proof.clone(), batches.clone()), b""),
            (Record::Proof(proof), b""),
            (Record::Commit(Commit { cut, batches }), b""),
        ];
        assert_eq!(Frame::head(0, &seeds[0].0, 0).len(), BATCH_HEAD_BYTES as usize);
        let seeds = seeds
            .map(|(record, payload)| [&Frame::head(0, &record, payload.len()), payload].concat());
        let parse = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            if let Some(Ok(len)) =
                bytes.get(CHECKSUM_BYTES..PREFIX_BYTES - 4).map(borsh::from_slice::<u32>)
                && let Some(covered) = bytes.get(CHECKSUM_BYTES..PREFIX_BYTES + len as usize)
            {
                let good = checksum(0, covered);
                bytes[..CHECKSUM_BYTES].copy_from_slice(&good);
            }
            Frame::parse(0, &bytes.into())
        };
        Target::new("log frame", seeds).run(parse, |frame| {
            assert!(frame.into_batch().is_none_or(|batch| batch.payload == b"batch"[..]));
        });
    }
}
