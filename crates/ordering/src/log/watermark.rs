//! Tells rot from a torn write.
//!
//! Both look like a bad frame, but only what was never fsynced can be torn. So after each fsync we
//! note how far it reached. The note is not fsynced itself: an old one is still true, and a torn
//! one is ignored.

use commonware_runtime::{Blob, ReadOptions, Storage, WriteOptions};

use crate::{Error, anchor::hash};

pub(super) const PARTITION: &str = "ordering-synced";
const NOTE_BYTES: usize = 8 + 32;

pub(super) struct Watermark<B>(B);

impl<B: Blob> Watermark<B> {
    /// Also returns an offset that the log has reached for certain.
    pub async fn open(storage: &impl Storage<Blob = B>) -> Result<(Self, u64), Error> {
        let open = || storage.open(PARTITION, b"end");
        let blob = match open().await.map_err(|cause| Error::reading(PARTITION, cause)) {
            Ok((blob, _)) => blob,
            Err(Error::Damaged(_)) => {
                storage.remove(PARTITION, None).await.map_err(Error::disk)?;
                open().await.map_err(Error::disk)?.0
            }
            Err(error) => return Err(error),
        };
        let read = blob.read_at(0, NOTE_BYTES, ReadOptions::default()).await;
        let offset = read.ok().and_then(|bytes| parse(bytes.coalesce().as_ref()));
        Ok((Self(blob), offset.unwrap_or(0)))
    }

    pub async fn set(&self, offset: u64) -> Result<(), Error> {
        self.0.write_at(0, note(offset), WriteOptions::default()).await.map_err(Error::disk)
    }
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
