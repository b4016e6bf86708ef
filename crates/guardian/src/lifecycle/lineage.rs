//! Which block the ledger has at each height, long after the blocks themselves are pruned.
//!
//! A row at the reserve may be years old, such as a dead guardian's. To compare only its height
//! would let a ledger of another history pass. So each block that is applied leaves 20 bytes here.
//!
//! A guardian has none for the blocks that it jumped over, until `gaps.rs` has fetched them.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob, Storage, WriteOptions};
use commonware_utils::sync::Mutex;
use harbormint_disk::{Error, Partition, Quarantine};
use harbormint_ordering::{Anchor, Digest};
use harbormint_protocol::hash;
use tokio::sync::Mutex as AsyncMutex;

const PARTITION: Partition = Partition::LINEAGE;
const BLOCKS_PER_FILE: u64 = 1 << 20;
/// An entry is so much of the block's digest, and then a checksum of that and the height.
const DIGEST_BYTES: usize = 16;
const ENTRY_BYTES: usize = DIGEST_BYTES + 4;

pub(crate) type ShortDigest = [u8; DIGEST_BYTES];

/// Names a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockId {
    pub height: u64,
    pub digest: Digest,
}

/// How a final block stands to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    Contained,
    Ahead,
    Conflicting,
    /// The ledger is past it, and has no entry for its height.
    Unknown,
}

pub(crate) struct Lineage<S> {
    /// Held while a file is open.
    disk: AsyncMutex<S>,
    quarantine: Quarantine,
    /// The last block that was saved, and all since.
    recent: Mutex<BTreeMap<u64, Digest>>,
    /// The height of the last checkpoint that was loaded, until the search for gaps has heard of it.
    jump: Mutex<Option<u64>>,
}

impl BlockId {
    pub fn of(anchor: &Anchor) -> Self {
        Self { height: anchor.height(), digest: anchor.digest() }
    }
}

impl<S: Storage> Lineage<S> {
    /// Moves aside any file whose header is damaged.
    pub async fn open(disk: S, quarantine: Quarantine) -> Result<Self, Error> {
        for name in PARTITION.names(&disk).await? {
            quarantine.open_or_replace(&disk, PARTITION, &name).await?;
        }
        Ok(Self {
            disk: AsyncMutex::new(disk),
            quarantine,
            recent: Mutex::default(),
            jump: Mutex::default(),
        })
    }

    /// Notes that the ledger has applied `block`, or has loaded a checkpoint that ends with it.
    pub fn extend(&self, block: BlockId) {
        if block.height > self.height() + 1 {
            *self.jump.lock() = Some(block.height);
        }
        self.recent.lock().insert(block.height, block.digest);
    }

    /// The height of the ledger's last block.
    pub fn height(&self) -> u64 {
        self.last().map_or(0, |block| block.height)
    }

    /// The ledger's last block.
    pub fn last(&self) -> Option<BlockId> {
        self.recent.lock().last_key_value().map(|(&height, &digest)| BlockId { height, digest })
    }

    pub async fn fit(&self, BlockId { height, digest }: BlockId) -> Result<Fit, Error> {
        if height > self.height() {
            return Ok(Fit::Ahead);
        }
        Ok(match self.digests(height..height + 1).await?[0] {
            Some(ours) if ours == shorten(&digest) => Fit::Contained,
            Some(_) => Fit::Conflicting,
            None => Fit::Unknown,
        })
    }

    /// The ledger's blocks at these heights, which are of one file. An entry may be missing, or have rotted.
    pub async fn digests(&self, heights: Range<u64>) -> Result<Vec<Option<ShortDigest>>, Error> {
        let recent = |height| self.recent.lock().get(&height).map(|it| shorten(it));
        let mut digests = Vec::from_iter(heights.clone().map(recent));
        if digests.contains(&None) {
            let saved = match self.read(&heights).await.map_err(|it| self.quarantine.judge(it)) {
                Err(Error::Damaged { .. }) => Vec::new(),
                read => read?,
            };
            for ((height, ours), found) in heights.zip(&mut digests).zip(saved.chunks(ENTRY_BYTES))
            {
                if found.len() == ENTRY_BYTES && entry(height, found) == found {
                    ours.get_or_insert(shorten(found));
                }
            }
        }
        Ok(digests)
    }

    /// Where the ledger has jumped to since the last call.
    pub fn take_jump(&self) -> Option<u64> {
        self.jump.lock().take()
    }

    /// Makes the entries up to `height` durable.
    pub async fn save(&self, height: u64) -> Result<(), Error> {
        let blocks =
            Vec::from_iter(self.recent.lock().range(..=height).map(|(at, it)| (*at, shorten(it))));
        self.fill(&blocks).await?;
        self.recent.lock().retain(|kept, _| *kept >= height);
        Ok(())
    }

    /// Durably notes that the ledger contains `blocks`, which are in the order of their heights.
    pub async fn fill(&self, blocks: &[(u64, ShortDigest)]) -> Result<(), Error> {
        let disk = self.disk.lock().await;
        for blocks in blocks.chunk_by(|a, b| locate(a.0).0 == locate(b.0).0) {
            let (name, _) = locate(blocks[0].0);
            let (file, _) = self.quarantine.open_or_replace(&*disk, PARTITION, &name).await?;
            let failed = |cause| PARTITION.error(&name, cause);
            for run in blocks.chunk_by(|a, b| a.0 + 1 == b.0) {
                let entries =
                    Vec::from_iter(run.iter().flat_map(|(at, digest)| entry(*at, digest)));
                let (_, offset) = locate(run[0].0);
                file.write_at(offset, entries, WriteOptions::default()).await.map_err(failed)?;
            }
            file.sync().await.map_err(failed)?;
        }
        Ok(())
    }

    /// As much of these entries as their file has.
    async fn read(&self, heights: &Range<u64>) -> Result<Vec<u8>, Error> {
        let (disk, (name, offset)) = (self.disk.lock().await, locate(heights.start));
        let (file, len) = self.quarantine.open_or_replace(&*disk, PARTITION, &name).await?;
        match len.saturating_sub(offset).min((heights.end - heights.start) * ENTRY_BYTES as u64) {
            0 => Ok(Vec::new()),
            bytes => Ok(PARTITION.read(&name, &file, offset, bytes as usize).await?.into()),
        }
    }
}

/// Durably drops the entries above `height`, whose blocks a restart has voided.
pub(crate) async fn forget_above(
    disk: &impl Storage,
    quarantine: &Quarantine,
    height: u64,
) -> Result<(), Error> {
    let (first, offset) = locate(height + 1);
    for name in PARTITION.names(disk).await?.iter().filter(|name| name[..] >= first[..]) {
        let (file, len) = quarantine.open_or_replace(disk, PARTITION, name).await?;
        let (kept, failed) =
            (if *name == first { offset } else { 0 }, |it| PARTITION.error(name, it));
        file.resize(len.min(kept)).await.map_err(failed)?;
        file.sync().await.map_err(failed)?;
    }
    Ok(())
}

/// The name of a height's file, and its offset there.
fn locate(height: u64) -> ([u8; 8], u64) {
    ((height / BLOCKS_PER_FILE).to_be_bytes(), height % BLOCKS_PER_FILE * ENTRY_BYTES as u64)
}

fn shorten(digest: &[u8]) -> ShortDigest {
    std::array::from_fn(|nth| digest[nth])
}

fn entry(height: u64, digest: &[u8]) -> Vec<u8> {
    let digest = &digest[..DIGEST_BYTES];
    let checksum = hash("harbormint/1/lineage", &(height, digest)).0;
    [digest, &checksum[..ENTRY_BYTES - DIGEST_BYTES]].concat()
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, Supervisor, deterministic};

    use super::*;

    fn block(height: u64, branch: &str) -> BlockId {
        BlockId { height, digest: hash(branch, &height).0 }
    }

    #[test]
    fn a_later_run_tells_histories_apart_wherever_it_has_a_sound_entry() {
        deterministic::Runner::default().start(async |context| {
            let (edge, rotten) = (BLOCKS_PER_FILE, 2);
            let applied = [1, rotten, 3, 7, edge - 1, edge, edge + 1];
            let lineage =
                Lineage::open(context.child("first"), Quarantine::default()).await.unwrap();
            applied.into_iter().for_each(|height| lineage.extend(block(height, "ours")));
            lineage.save(edge + 1).await.unwrap();
            let (name, offset) = locate(rotten);
            let (file, _) = PARTITION.open(&context, &name).await.unwrap();
            file.write_at(offset, vec![0; 4], WriteOptions::default()).await.unwrap();
            file.sync().await.unwrap();
            drop(file);

            let lineage =
                Lineage::open(context.child("second"), Quarantine::default()).await.unwrap();
            lineage.extend(block(edge + 9, "ours"));
            for height in (1..10).chain(edge - 2..edge + 9) {
                let is_known = applied.contains(&height) && height != rotten;
                let [own, other] =
                    if is_known { [Fit::Contained, Fit::Conflicting] } else { [Fit::Unknown; 2] };
                assert_eq!(lineage.fit(block(height, "ours")).await, Ok(own));
                assert_eq!(lineage.fit(block(height, "theirs")).await, Ok(other), "{height}");
            }
            assert_eq!(lineage.fit(block(edge + 10, "ours")).await, Ok(Fit::Ahead));
        });
    }
}
