//! The files of one data folder of version 0.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use harbormint_checkpoint::{Endorsement, digest};
use harbormint_disk::Partition;
use harbormint_ledger::BooksV0;
use harbormint_ordering::Frontier;
use harbormint_protocol::{Federation, LedgerKey, decode, hash};
use harbormint_store::{Manifest, SegmentRef, entries_of};

/// How the header of each file begins, and its length.
const HEADER_START: &[u8] = b"CWIK\0\x01\0\0";
const HEADER_BYTES: usize = 4096;

/// A block's frontier, and the payloads of its batches.
pub type Block = (Frontier, Vec<Bytes>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Folder(PathBuf);

#[derive(BorshDeserialize)]
pub struct Checkpoint {
    pub epoch: u64,
    pub frontier: Frontier,
    pub books: BooksV0,
    pub manifest: Manifest,
}

impl Folder {
    pub fn open(path: &Path, federation: &Federation) -> Result<Self> {
        let name = path.display();
        let path = path.canonicalize().with_context(|| format!("cannot read {name}"))?;
        let owner = hex::encode(hash("harbormint/1/folder", &federation.id()).0);
        let marker = fs::read(path.join(Partition::OWNER.name).join(owner))
            .with_context(|| format!("{name} is no data folder of this mint"))?;
        ensure!(marker.starts_with(HEADER_START), "{name} is not of version 0: it opens as it is");
        Ok(Self(path))
    }

    /// Those that t guardians have signed.
    pub fn checkpoints(&self, federation: &Federation) -> Result<Vec<Checkpoint>> {
        let certified = |mut bytes: &[u8]| {
            let endorsement = Endorsement::deserialize(&mut bytes).ok()?;
            (endorsement.verify(federation) && endorsement.heading.digest == digest(bytes))
                .then(|| decode(bytes).ok())?
        };
        Ok(self.files(Partition::CHECKPOINTS)?.values().filter_map(|it| certified(it)).collect())
    }

    pub fn log(&self) -> Result<BTreeMap<u64, Bytes>> {
        self.files(Partition::LOG)
    }

    /// `None` if it is missing or damaged here.
    pub fn segment(&self, reference: SegmentRef) -> Option<Vec<(LedgerKey, Bytes)>> {
        let path = self.0.join(Partition::SEGMENTS.name).join(hex::encode(reference.hash));
        entries_of(reference, &contents(&path).ok()?)
    }

    /// The files that are named by numbers.
    fn files(&self, partition: Partition) -> Result<BTreeMap<u64, Bytes>> {
        let (folder, mut files) = (self.0.join(partition.name), BTreeMap::new());
        if !folder.try_exists()? {
            return Ok(files);
        }
        for file in
            folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?
        {
            let file = file?;
            if let Ok(number) = u64::from_str_radix(&file.file_name().to_string_lossy(), 16) {
                files.insert(number, contents(&file.path())?);
            }
        }
        Ok(files)
    }
}

/// A crash may have left a file without even its header.
fn contents(path: &Path) -> Result<Bytes> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let start = HEADER_BYTES.min(bytes.len());
    Ok(Bytes::from(bytes).slice(start..))
}
