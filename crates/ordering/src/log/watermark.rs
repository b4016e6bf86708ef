//! Tells rot from a torn write.
//!
//! Both look like a bad frame, but only what was never fsynced can be torn. So after each fsync we
//! note how far it reached. The note is not fsynced itself: an old one is still true, and a torn
//! one says nothing.

use commonware_runtime::{Blob, Storage, WriteOptions};
use harbormint_disk::{Partition, Quarantine};

use crate::{Error, block::hash};

const PARTITION: Partition = Partition::WATERMARK;
const NAME: &[u8] = b"end";
const NOTE_BYTES: usize = 8 + 32;

pub(super) struct Watermark<B>(B);

impl<B: Blob> Watermark<B> {
    /// Also returns an offset that the log has reached for certain, if the note is legible.
    pub async fn open(
        storage: &impl Storage<Blob = B>,
        quarantine: &Quarantine,
    ) -> Result<(Self, Option<u64>), Error> {
        let (blob, len) = quarantine.open_or_replace(storage, PARTITION, NAME).await?;
        let note = PARTITION.read(NAME, &blob, 0, NOTE_BYTES.min(len as usize)).await?;
        Ok((Self(blob), parse(&note)))
    }

    pub async fn set(&self, offset: u64) -> Result<(), Error> {
        self.0.write_at(0, note(offset), WriteOptions::default()).await.map_err(Error::disk)
    }
}

/// Deletes the note of a log that is gone.
pub(super) async fn forget(storage: &impl Storage) -> Result<(), Error> {
    Ok(PARTITION.remove(storage, NAME).await?)
}

fn note(offset: u64) -> Vec<u8> {
    [&offset.to_le_bytes()[..], &hash("harbormint ordering watermark", &offset)].concat()
}

fn parse(bytes: &[u8]) -> Option<u64> {
    let offset = u64::from_le_bytes(*bytes.first_chunk()?);
    (bytes == note(offset)).then_some(offset)
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    #[test]
    fn notes() {
        Target::new("watermark", [super::note(7)])
            .run(super::parse, |offset| assert_eq!(offset, 7));
    }
}
