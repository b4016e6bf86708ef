//! Puts a chunk together from pieces of its rotten copies, where no majority tells which are sound.
//!
//! Only the whole chunk has a hash, so each choice of pieces has to be tried. The pieces are halved
//! until one choice is right, they are single bytes, or the tries have run out.

use bytes::Bytes;

use crate::limits::SPLICE_TRIES_MAX;

/// A place where the copies differ.
struct Piece<'a> {
    offset: usize,
    variants: Vec<&'a [u8]>,
}

/// Calls `is_right` at most [`SPLICE_TRIES_MAX`] times, whatever the `others` hold.
pub(crate) fn splice(
    own: &[u8],
    others: &[Bytes],
    mut is_right: impl FnMut(&[u8]) -> bool,
) -> Option<Bytes> {
    let (mut bytes, mut tries_left, mut tried) = (own.to_vec(), SPLICE_TRIES_MAX, 1);
    for power in (0..=own.len().checked_ilog2()?).rev() {
        let pieces = pieces(own, others, 1 << power);
        let choices = pieces.iter().try_fold(1, |all, it| it.variants.len().checked_mul(all))?;
        // Smaller pieces allow every choice that larger ones did, so these are the same.
        if choices == tried {
            continue;
        }
        (tries_left, tried) = (tries_left.checked_sub(choices)?, choices);
        for mut choice in 0..choices {
            for Piece { offset, variants } in &pieces {
                let variant = variants[choice % variants.len()];
                bytes[*offset..][..variant.len()].copy_from_slice(variant);
                choice /= variants.len();
            }
            if is_right(&bytes) {
                return Some(bytes.into());
            }
        }
    }
    None
}

fn pieces<'a>(own: &'a [u8], others: &'a [Bytes], len: usize) -> Vec<Piece<'a>> {
    let piece = |(offset, ours): (usize, &'a [u8])| {
        let mut variants = Vec::new();
        for other in others.iter().filter(|other| other.len() == own.len()) {
            let theirs = &other[offset..][..ours.len()];
            if theirs != ours && !variants.contains(&theirs) {
                variants.push(theirs);
            }
        }
        (!variants.is_empty()).then(|| {
            variants.push(ours);
            Piece { offset, variants }
        })
    };
    (0..).step_by(len).zip(own.chunks(len)).filter_map(piece).collect()
}

#[cfg(test)]
mod tests {
    use harbormint_disk::SECTOR_BYTES;

    use super::*;
    use crate::limits::CHUNK_BYTES;

    /// A short chunk in which these pieces of `len` bytes are bad.
    fn copy(len: usize, bad: impl IntoIterator<Item = usize>) -> Bytes {
        let mut bytes = Vec::from_iter((0..CHUNK_BYTES - 5).map(|at| (at % 251) as u8));
        for number in bad {
            bytes.chunks_mut(len).nth(number).unwrap().iter_mut().for_each(|byte| *byte ^= 0xff);
        }
        bytes.into()
    }

    /// Whether the copies give the chunk, within the bound on tries.
    fn mends(own: &[u8], others: &[Bytes]) -> bool {
        let (sound, mut tries) = (copy(1, []), 0);
        let spliced = splice(own, others, |bytes| {
            tries += 1;
            assert!(tries <= SPLICE_TRIES_MAX);
            bytes == sound
        });
        spliced.inspect(|bytes| assert!(*bytes == sound)).is_some()
    }

    #[test]
    fn two_copies_with_twelve_bad_pieces_in_turn_mend_each_other() {
        for len in [1, 512, SECTOR_BYTES] {
            let last = (CHUNK_BYTES - 6) / len;
            assert!(mends(&copy(len, [0, 2, 4, 6, 8, 10]), &[copy(len, [1, 3, 5, 7, 9, last])]));
        }
    }

    #[test]
    fn so_do_two_with_forty() {
        let [own, other] = [0, 1].map(|first| copy(SECTOR_BYTES, (first..40).step_by(2)));
        harbormint_known_bug::fails(785, "not mended", || {
            assert!(mends(&own, &[other]), "not mended");
        });
    }

    #[test]
    fn one_sound_copy_of_each_sector_is_enough_and_none_is_not() {
        let [own, others @ ..] = [[1, 2], [2, 3], [1, 3]].map(|bad| copy(SECTOR_BYTES, bad));
        assert!(mends(&own, &others));
        assert!(!mends(&own, &others[..1]));
    }

    #[test]
    fn junk_gets_no_more_tries_and_a_copy_of_another_length_none() {
        let (own, junk) = (copy(1, [9]), |byte, len| Bytes::from(vec![byte; len]));
        for cheats in [1, 2, 30] {
            assert!(!mends(&own, &Vec::from_iter((0..cheats).map(|it| junk(it, own.len())))));
        }
        assert!(mends(&own, &[junk(1, 0), junk(2, CHUNK_BYTES), copy(1, [10])]));
    }
}
