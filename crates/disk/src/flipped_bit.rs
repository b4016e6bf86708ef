//! Finds one flipped bit in bytes whose BLAKE3 hash is known, by trying each.
//!
//! BLAKE3 is a tree over chunks of 1 KiB, so a try hashes one chunk and its path to the root.
//! That makes about 15 s for a mebibyte, where hashing all of it each time would take half an hour.

use blake3::{
    CHUNK_LEN, Hash, Hasher,
    hazmat::{
        ChainingValue, HasherExt as _, Mode, left_subtree_len, merge_subtrees_non_root,
        merge_subtrees_root,
    },
};

/// Flips the one bit that makes the hash of `bytes` right. If there is none, they stay as they are.
pub fn undo(bytes: &mut [u8], is_right: impl Fn(Hash) -> bool) -> bool {
    if bytes.len() <= CHUNK_LEN {
        return try_each(bytes, bytes.len(), |bytes| is_right(blake3::hash(bytes)));
    }
    in_halves(bytes, 0, &|left, right| is_right(merge_subtrees_root(left, right, Mode::Hash)))
}

/// Flips each bit of the first `len` bytes in turn, and leaves flipped the first that `is_right`.
pub fn try_each(bytes: &mut [u8], len: usize, is_right: impl Fn(&[u8]) -> bool) -> bool {
    (0..8 * len).any(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        is_right(bytes) || {
            bytes[bit / 8] ^= 1 << (bit % 8);
            false
        }
    })
}

fn in_halves(
    bytes: &mut [u8],
    offset: u64,
    is_right: &dyn Fn(&ChainingValue, &ChainingValue) -> bool,
) -> bool {
    let middle = left_subtree_len(bytes.len() as u64);
    let (left, right) = bytes.split_at_mut(middle as usize);
    let values = [subtree(left, offset), subtree(right, offset + middle)];
    in_subtree(left, offset, &|left| is_right(left, &values[1]))
        || in_subtree(right, offset + middle, &|right| is_right(&values[0], right))
}

fn in_subtree(bytes: &mut [u8], offset: u64, is_right: &dyn Fn(&ChainingValue) -> bool) -> bool {
    if bytes.len() <= CHUNK_LEN {
        return try_each(bytes, bytes.len(), |chunk| is_right(&subtree(chunk, offset)));
    }
    in_halves(bytes, offset, &|left, right| {
        is_right(&merge_subtrees_non_root(left, right, Mode::Hash))
    })
}

fn subtree(bytes: &[u8], offset: u64) -> ChainingValue {
    Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_flip_is_undone_in_any_chunk_and_two_are_left_alone() {
        for len in [2, 1024, 1025, 2048, 5000] {
            let sound = Vec::from_iter((0..len).map(|at| (at * 7) as u8));
            let expected = blake3::hash(&sound);
            for at in (0..len).step_by(1000).chain([len - 1]) {
                let mut bytes = sound.clone();
                bytes[at] ^= 1 << (at % 8);
                assert!(undo(&mut bytes, |hash| hash == expected) && bytes == sound, "{len} {at}");
            }
            let mut bytes = sound.clone();
            bytes[len / 2] ^= 3;
            let before = bytes.clone();
            assert!(!undo(&mut bytes, |hash| hash == expected) && bytes == before);
        }
    }
}
