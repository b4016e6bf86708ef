//! A second copy of a view's entries, in the padding of their page.
//!
//! A power cut may take the watermark's last notes, and rot then looks like a torn write. To fsync
//! the notes would double what each vote waits for. But a view's entries seldom fill half a page,
//! and the library ignores the rest. So each write puts them there again, with their checksums, and
//! one fsync saves both. If a start finds more in the spare, it takes that: either the original has
//! rotted, or the write was torn, and to finish it does no harm.

use commonware_cryptography::Crc32;
use commonware_runtime::{Blob as _, Storage, WriteOptions};
use harbormint_disk::Partition;
use tracing::warn;

use super::vote_watermark::{Lengths, length_after, view_of};
use crate::{
    Error,
    limits::{JOURNAL_PAGE_BYTES as PAGE_BYTES, JOURNAL_PAGE_FOOTER_BYTES as FOOTER_BYTES},
};

const PARTITION: Partition = Partition::VOTES;
/// A page holds this much room for entries, as much for the spare, its footer, and the library's.
const ROOM_BYTES: usize = PAGE_BYTES / 2 - FOOTER_BYTES;
const SPARE_FOOTER_AT: usize = 2 * ROOM_BYTES;
const FOOTER_AT: usize = PAGE_BYTES - FOOTER_BYTES;

/// Whether a section with `length` bytes of entries has a spare.
pub(super) fn fits(length: u64) -> bool {
    length <= ROOM_BYTES as u64
}

/// Adds the spare to `pages` that are to be written at `offset`, if it fits.
pub(super) fn add(offset: u64, pages: &mut [u8]) {
    if length_after(offset, pages).is_some_and(fits) {
        pages.copy_within(..ROOM_BYTES, ROOM_BYTES);
        pages.copy_within(FOOTER_AT.., SPARE_FOOTER_AT);
    }
}

/// Mends each section whose spare holds more than it does. One that has lost what was `synced` for
/// certain has rotted, and is left to be judged.
pub(super) async fn mend(storage: &impl Storage, synced: &Lengths) -> Result<(), Error> {
    for name in PARTITION.names(storage).await? {
        let (section, len) = PARTITION.open(storage, &name).await?;
        let Some(view) = view_of(&name).filter(|_| len == PAGE_BYTES as u64) else { continue };
        let mut page = PARTITION.read(&name, &section, 0, PAGE_BYTES).await?.to_vec();
        let own = sound_length(&page[..FOOTER_AT], &page[FOOTER_AT..]);
        let spare = sound_length(&page[ROOM_BYTES..SPARE_FOOTER_AT], &page[SPARE_FOOTER_AT..]);
        if (synced.get(&view).copied().unwrap_or_default()..spare).contains(&own) {
            warn!(view, "a page of the vote journal is torn or rotten: taking its spare copy");
            page.copy_within(ROOM_BYTES..SPARE_FOOTER_AT, 0);
            page.copy_within(SPARE_FOOTER_AT..FOOTER_AT, FOOTER_AT);
            let written = section.write_at(0, page, WriteOptions::SYNC).await;
            written.map_err(|cause| PARTITION.error(&name, cause))?;
        }
    }
    Ok(())
}

/// How much of `entries` matches a checksum. A footer has two, each after the length that it covers.
fn sound_length(entries: &[u8], footer: &[u8]) -> u64 {
    let sound = |&[high, low, ref checksum @ ..]: &[u8; FOOTER_BYTES / 2]| {
        let covered = entries.get(..u16::from_be_bytes([high, low]).into())?;
        (Crc32::checksum(covered).to_be_bytes() == *checksum).then_some(covered.len() as u64)
    };
    footer[..FOOTER_BYTES].as_chunks().0.iter().filter_map(sound).max().unwrap_or_default()
}
