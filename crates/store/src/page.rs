//! How entries lie in a file.
//!
//! All that a file's hash covers is pages. Entries are sorted by key, and each page takes as many as fit:
//!
//! ```text
//! page   = bare count (u16) | valued count (u16) | bare* | valued* | zeros
//! bare   = key                          an entry whose value is empty
//! valued = key | length (u16) | value
//! ```
//!
//! Numbers are little-endian. The last page has no zeros.

use crate::Key;
use crate::limits::{CHUNK_BYTES, PAGE_BYTES, VALUE_BYTES_MAX};

const HEADER_BYTES: usize = 4;

/// Lays out a file, a chunk at a time. The keys must ascend.
pub(crate) fn encode<'a>(
    entries: impl Iterator<Item = (Key, &'a [u8])> + Send,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let (mut entries, mut page) = (entries.peekable(), Vec::new());
    std::iter::from_fn(move || {
        entries.peek()?;
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        while chunk.len() < CHUNK_BYTES {
            let mut used = HEADER_BYTES;
            while let Some(entry) = entries.next_if(|(_, it)| used + entry_bytes(it) <= PAGE_BYTES)
            {
                used += entry_bytes(entry.1);
                page.push(entry);
            }
            put_page(&mut chunk, &page);
            page.clear();
            if entries.peek().is_none() {
                break;
            }
            chunk.resize(chunk.len().next_multiple_of(PAGE_BYTES), 0);
        }
        Some(chunk)
    })
}

/// The entries of a page. Garbage yields garbage, but never a panic.
pub(crate) fn entries(page: &[u8]) -> impl Iterator<Item = (Key, &[u8])> {
    let (bare, valued_count, valued) = sections(page).unwrap_or_default();
    bare.iter().map(|key| (*key, &[][..])).chain(valued_entries(valued).take(valued_count))
}

/// Appends one entry in the `valued` form.
pub(crate) fn put_valued(out: &mut Vec<u8>, key: &Key, value: &[u8]) {
    out.extend_from_slice(key);
    put_number(out, value.len());
    out.extend_from_slice(value);
}

/// Reads a run of entries in the `valued` form.
pub(crate) fn valued_entries(mut bytes: &[u8]) -> impl Iterator<Item = (Key, &[u8])> {
    std::iter::from_fn(move || {
        let (key, rest) = bytes.split_first_chunk()?;
        let (len, rest) = take_number(rest)?;
        let (value, rest) = rest.split_at_checked(len)?;
        bytes = rest;
        Some((*key, value))
    })
}

fn entry_bytes(value: &[u8]) -> usize {
    assert!(value.len() <= VALUE_BYTES_MAX, "a value of {} bytes is too long", value.len());
    size_of::<Key>() + if value.is_empty() { 0 } else { size_of::<u16>() + value.len() }
}

fn put_page(out: &mut Vec<u8>, entries: &[(Key, &[u8])]) {
    let bare = || entries.iter().filter(|(_, value)| value.is_empty());
    let valued = || entries.iter().filter(|(_, value)| !value.is_empty());
    put_number(out, bare().count());
    put_number(out, valued().count());
    bare().for_each(|(key, _)| out.extend_from_slice(key));
    valued().for_each(|(key, value)| put_valued(out, key, value));
}

fn sections(page: &[u8]) -> Option<(&[Key], usize, &[u8])> {
    let (bare_count, rest) = take_number(page)?;
    let (valued_count, rest) = take_number(rest)?;
    let (bare, valued) = rest.split_at_checked(bare_count * size_of::<Key>())?;
    Some((bare.as_chunks().0, valued_count, valued))
}

fn put_number(out: &mut Vec<u8>, number: usize) {
    out.extend(u16::try_from(number).expect("it is smaller than a page").to_le_bytes());
}

fn take_number(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let (number, rest) = bytes.split_first_chunk()?;
    Some((u16::from_le_bytes(*number).into(), rest))
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;
    use crate::segment::outline::Outline;

    #[test]
    fn pages() {
        let pages = encode((0..6).map(|byte| ([byte; 16], &b"value"[..usize::from(byte % 3)])));
        let read = |page: &[u8]| {
            Outline::default().extend(page);
            let bytes: usize = entries(page).map(|(key, value)| key.len() + value.len()).sum();
            assert!(bytes <= page.len());
            (bytes > 0).then_some(())
        };
        Target::new("segment page", pages).run(read, drop);
    }
}
