//! Tells rot in the vote journal from a torn write, as the log's watermark does for the log.
//!
//! The journal has a file for each view, called a section. The library drops whatever fails a
//! checksum there, which is right only for what was never fsynced. So after each fsync, and before
//! the vote leaves, we note how long the section is. An old note is still true, and a torn one says
//! nothing. It is fsynced itself only at a start. The [mirror](super::mirror) covers a lost one.

use std::{collections::BTreeMap, sync::Arc};

use borsh::BorshDeserialize as _;
use commonware_runtime::{Blob, Error as RuntimeError, Storage, WriteOptions};
use harbormint_disk::{Partition, Quarantine};
use tokio::sync::Mutex;

use crate::{
    Digest, Error,
    block::hash,
    limits::{JOURNAL_PAGE_BYTES, JOURNAL_PAGE_FOOTER_BYTES},
    wire::encode,
};

const PARTITION: Partition = Partition::WATERMARK;
const NAME: &[u8] = b"votes";

/// For each view, how many bytes of entries its section holds.
pub(crate) type Lengths = BTreeMap<u64, u64>;

pub(crate) struct VoteWatermark<B>(Arc<Mutex<(B, Lengths)>>);

impl<B: Blob> VoteWatermark<B> {
    /// Also returns what has been fsynced for certain, which is nothing if the note is illegible.
    pub async fn open(
        storage: &impl Storage<Blob = B>,
        quarantine: &Quarantine,
    ) -> Result<(Self, Lengths), Error> {
        let (blob, len) = quarantine.open_or_replace(storage, PARTITION, NAME).await?;
        let note = PARTITION.read(NAME, &blob, 0, len as usize).await?;
        Ok((Self(Arc::new(Mutex::new((blob, Lengths::new())))), parse(&note).unwrap_or_default()))
    }

    /// Notes for good that these `views` have lost an unknown amount, before their sections are cut.
    pub async fn condemn(&self, synced: &mut Lengths, views: Vec<u64>) -> Result<(), Error> {
        if views.is_empty() {
            return Ok(());
        }
        synced.extend(views.into_iter().map(|view| (view, u64::MAX)));
        self.reset(synced.clone()).await
    }

    /// Goes on from a journal that is fsynced and has been judged. The old note must not outlive a
    /// power cut: it may say more than is left.
    pub async fn reset(&self, lengths: Lengths) -> Result<(), Error> {
        let (blob, noted) = &mut *self.0.lock().await;
        *noted = lengths;
        let written = blob.write_at(0, note(noted), WriteOptions::SYNC).await;
        Ok(written.map_err(|cause| PARTITION.error(NAME, cause))?)
    }

    /// Notes that the section of `view` is fsynced up to `length`.
    pub async fn set(&self, view: u64, length: u64) -> Result<(), RuntimeError> {
        let (blob, noted) = &mut *self.0.lock().await;
        let known = noted.entry(view).or_default();
        *known = length.max(*known);
        blob.write_at(0, note(noted), WriteOptions::default()).await
    }

    /// Leaves a section that has been pruned out of later notes.
    pub async fn forget(&self, view: u64) {
        self.0.lock().await.1.remove(&view);
    }
}

impl<B> Clone for VoteWatermark<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// Deletes the note on a journal that has been moved aside.
pub(crate) async fn forget(storage: &impl Storage) -> Result<(), Error> {
    Ok(PARTITION.remove(storage, NAME).await?)
}

/// The view whose section has this name.
pub(crate) fn view_of(name: &[u8]) -> Option<u64> {
    name.try_into().ok().map(u64::from_be_bytes)
}

/// How many bytes of entries a section holds whose last `pages` are written at `offset`.
///
/// A page ends with two checksums, each after the length that it covers. The longer is the newer.
pub(crate) fn length_after(offset: u64, pages: &[u8]) -> Option<u64> {
    let end = offset + pages.len() as u64;
    let footer = pages.last_chunk::<JOURNAL_PAGE_FOOTER_BYTES>()?;
    let page_bytes = JOURNAL_PAGE_BYTES as u64;
    let full_pages = end.is_multiple_of(page_bytes).then(|| end / page_bytes - 1)?;
    let covered = |at: usize| u64::from(u16::from_be_bytes([footer[at], footer[at + 1]]));
    let last_page = covered(0).max(covered(JOURNAL_PAGE_FOOTER_BYTES / 2));
    Some(full_pages * (page_bytes - JOURNAL_PAGE_FOOTER_BYTES as u64) + last_page)
}

fn note(lengths: &Lengths) -> Vec<u8> {
    encode(&(checksum(lengths), lengths))
}

/// The file is never shortened, so bytes may be left over.
fn parse(mut bytes: &[u8]) -> Option<Lengths> {
    let (expected, lengths) = <(Digest, Lengths)>::deserialize(&mut bytes).ok()?;
    (checksum(&lengths) == expected).then_some(lengths)
}

fn checksum(lengths: &Lengths) -> Digest {
    hash("harbormint ordering vote watermark", lengths)
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn notes() {
        let lengths = Lengths::from([(7, 300), (8, 120)]);
        Target::new("vote watermark", [note(&lengths)])
            .run(parse, |read| assert_eq!(read, lengths));
    }
}
