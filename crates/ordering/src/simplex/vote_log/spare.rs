//! Makes the two copies of each [mirrored](super::mirror) page agree, before the library reads one.
//!
//! The copy that holds more is taken. Either the other has rotted, or the write was torn, and to
//! finish it does no harm. So rot need not be told from a tear, and a joint power cut halts nobody.

use commonware_cryptography::Crc32;
use commonware_runtime::{Blob, Storage, WriteOptions};
use harbormint_disk::{Partition, Quarantine};
use tracing::warn;

use super::{
    mirror::{PAIR_BYTES, STAMP, stamped_pairs},
    vote_watermark::{Lengths, length_after, view_of},
};
use crate::{
    Error,
    limits::{
        JOURNAL_COPY_BYTES as COPY_BYTES, JOURNAL_PAGE_BYTES,
        JOURNAL_PAGE_FOOTER_BYTES as FOOTER_BYTES,
    },
};

const PARTITION: Partition = Partition::VOTES;
/// What a page holds of entries.
const ROOM_BYTES: usize = JOURNAL_PAGE_BYTES - FOOTER_BYTES;

/// The views whose sections are in a state that no torn write leaves. Nobody knows how much they held.
pub(crate) async fn rotten(storage: &impl Storage) -> Result<Vec<u64>, Error> {
    let mut views = Vec::new();
    for name in PARTITION.names(storage).await? {
        let (file, len) = PARTITION.open(storage, &name).await?;
        let mut follows_a_gap = false;
        for at in (0..stamped_pairs(len)).map(|pair| pair * PAIR_BYTES as u64) {
            let pair =
                PARTITION.read(&name, &file, at, PAIR_BYTES.min((len - at) as usize)).await?;
            views.extend(view_of(&name).filter(|_| is_rotten(&pair, follows_a_gap)));
            follows_a_gap |= best_length(&pair) < ROOM_BYTES as u64;
        }
    }
    Ok(views)
}

/// A torn write keeps a stamp. Unless it is the page's first, it also keeps what the other
/// checksum covers, and all the pages before, which were fsynced with that.
fn is_rotten(pair: &[u8], follows_a_gap: bool) -> bool {
    let has_both = |copy: &[u8; COPY_BYTES]| {
        copy[ROOM_BYTES..JOURNAL_PAGE_BYTES]
            .chunks(FOOTER_BYTES / 2)
            .all(|slot| slot[..2] != [0, 0])
    };
    let is_rewritten = pair.as_chunks().0.iter().any(has_both);
    let (own, spare) = pair.split_at(COPY_BYTES);
    let is_stamped = own.ends_with(STAMP) || is_whole(spare);
    !is_stamped || is_rewritten && (follows_a_gap || best_length(pair) == 0)
}

/// Whether a copy has its stamp, and all the entries that its footer speaks of.
fn is_whole(copy: &[u8]) -> bool {
    let Some((page, stamp)) = copy.split_at_checked(JOURNAL_PAGE_BYTES) else { return false };
    stamp == STAMP && length_after(0, page) == Some(sound_length(page)).filter(|it| *it > 0)
}

fn best_length(pair: &[u8]) -> u64 {
    let copies = pair.as_chunks::<COPY_BYTES>().0;
    copies.iter().map(|copy| sound_length(copy)).max().unwrap_or_default()
}

/// Mends every section. A page of which both copies have lost what was `synced` for certain is left
/// to be judged.
pub(crate) async fn mend(
    storage: &impl Storage,
    quarantine: &Quarantine,
    synced: &Lengths,
) -> Result<(), Error> {
    for name in PARTITION.names(storage).await? {
        let (file, len) = PARTITION.open(storage, &name).await?;
        let Some(view) = view_of(&name).filter(|_| len > COPY_BYTES as u64) else { continue };
        let failed = |cause| PARTITION.error(&name, cause);
        let mut certain = synced.get(&view).copied().unwrap_or_default();
        let whole = len - len % PAIR_BYTES as u64;
        for at in (0..whole).step_by(PAIR_BYTES) {
            let pair = PARTITION.read(&name, &file, at, PAIR_BYTES).await?;
            let (own, spare) = pair.split_at(COPY_BYTES);
            let lengths = [own, spare].map(sound_length);
            let (best, needed) = (best_length(&pair), certain.min(ROOM_BYTES as u64));
            if own != spare && best >= needed.max(1) {
                warn!(view, "a page of the vote journal is torn or rotten: taking its better copy");
                if lengths.iter().any(|length| *length < needed) {
                    quarantine.keep_copy(storage, PARTITION, &name, (&file, len)).await?;
                }
                let mut copies = [(at + COPY_BYTES as u64, spare), (at, own)];
                // The worse is written first, so that a crash leaves one of them sound.
                copies.sort_by_key(|(_, copy)| sound_length(copy));
                let page = [&copies[1].1[..JOURNAL_PAGE_BYTES], STAMP].concat();
                for (at, copy) in copies {
                    if copy != page {
                        file.write_at(at, page.clone(), WriteOptions::SYNC)
                            .await
                            .map_err(failed)?;
                    }
                }
            }
            certain = certain.saturating_sub(ROOM_BYTES as u64);
        }
        // Half a pair was never fsynced. Left there, it could pass for the next write to its place.
        if whole < len && certain == 0 {
            file.resize(whole).await.map_err(failed)?;
            file.sync().await.map_err(failed)?;
        }
    }
    Ok(())
}

/// How much of a page matches a checksum. Its footer has two, each after the length that it covers.
fn sound_length(page: &[u8]) -> u64 {
    let (entries, footer) = page[..JOURNAL_PAGE_BYTES].split_at(ROOM_BYTES);
    let sound = |&[high, low, ref checksum @ ..]: &[u8; FOOTER_BYTES / 2]| {
        let covered = entries.get(..u16::from_be_bytes([high, low]).into())?;
        (Crc32::checksum(covered).to_be_bytes() == *checksum).then_some(covered.len() as u64)
    };
    footer.as_chunks().0.iter().filter_map(sound).max().unwrap_or_default()
}

#[cfg(test)]
mod tests;
