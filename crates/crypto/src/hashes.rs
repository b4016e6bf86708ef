//! BLAKE3 of many short messages at once, one in each lane of a vector.
//!
//! The library fills its vectors with the chunks of one long message. A request has only short ones,
//! whose blocks it must take one after another. The compression function here follows section 2.2 of
//! the specification (O'Connor, Aumasson, Neves and Wilcox-O'Hearn, 2020), and the library does all else.

#![allow(unsafe_code)]

use std::array::from_fn;

use blake3::{
    BLOCK_LEN, CHUNK_LEN,
    hazmat::{Mode, merge_subtrees_root},
};
use borsh::BorshSerialize;

const LANES: usize = 16;
/// With fewer messages, too many lanes would be empty.
const MESSAGES_MIN: usize = 6;
/// So many are encoded at a time, which keeps their bytes in the cache.
const MESSAGES_MAX: usize = 256;

const IV: [u32; 8] = [
    0x6a09_e667,
    0xbb67_ae85,
    0x3c6e_f372,
    0xa54f_f53a,
    0x510e_527f,
    0x9b05_688c,
    0x1f83_d9ab,
    0x5be0_cd19,
];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;

/// One lane's work.
#[derive(Clone, Copy, Default)]
struct Chunk {
    /// Its first block. Its last is filled up with zeros.
    start: usize,
    len: u32,
    /// Its number in its message.
    counter: u32,
    last_flags: u32,
    /// Its number among all chunks.
    place: usize,
}

type Kernel = fn(&[[u8; BLOCK_LEN]], &[Chunk], &mut [[u8; 32]]);

/// What [`blake3::hash`] makes of each message's encoding.
pub fn hash_each(messages: impl Iterator<Item: BorshSerialize>) -> Vec<[u8; 32]> {
    hash_with(kernels().next().expect("one runs anywhere"), messages)
}

fn hash_with(kernel: Kernel, messages: impl Iterator<Item: BorshSerialize>) -> Vec<[u8; 32]> {
    Vec::from_iter(messages).chunks(MESSAGES_MAX).flat_map(|it| hash_some(kernel, it)).collect()
}

fn hash_some(kernel: Kernel, messages: &[impl BorshSerialize]) -> Vec<[u8; 32]> {
    let room = |it| borsh::object_length(it).unwrap_or_default().next_multiple_of(BLOCK_LEN);
    let mut bytes = Vec::with_capacity(messages.iter().map(room).sum());
    let spans = Vec::from_iter(messages.iter().map(|message| {
        let start = bytes.len();
        message.serialize(&mut bytes).expect("writing to memory cannot fail");
        let end = bytes.len();
        bytes.resize(end.next_multiple_of(BLOCK_LEN), 0);
        start..end
    }));
    let is_for_lanes = |len| spans.len() >= MESSAGES_MIN && (1..=2 * CHUNK_LEN).contains(&len);

    let mut chunks = Vec::with_capacity(spans.len());
    for span in spans.iter().filter(|span| is_for_lanes(span.len())) {
        let last_flags = if span.len() > CHUNK_LEN { CHUNK_END } else { CHUNK_END | ROOT };
        for (counter, start) in (0..).zip(span.clone().step_by(CHUNK_LEN)) {
            let (len, place) = ((span.end - start).min(CHUNK_LEN) as u32, chunks.len());
            chunks.push(Chunk { start: start / BLOCK_LEN, len, counter, last_flags, place });
        }
    }
    // A vector takes as long as its longest lane.
    chunks.sort_unstable_by_key(|chunk| chunk.len);
    let mut values = vec![[0; 32]; chunks.len()];
    kernel(bytes.as_chunks().0, &chunks, &mut values);

    let mut values = values.into_iter();
    let mut next = || values.next().expect("each chunk has a value");
    Vec::from_iter(spans.iter().map(|span| match span.len() {
        len if !is_for_lanes(len) => blake3::hash(&bytes[span.clone()]).into(),
        ..=CHUNK_LEN => next(),
        _ => merge_subtrees_root(&next(), &next(), Mode::Hash).into(),
    }))
}

/// Those that this processor can run, the fastest first.
fn kernels() -> impl Iterator<Item = Kernel> {
    #[cfg(target_arch = "x86_64")]
    let wide = {
        #[target_feature(enable = "avx512f")]
        fn avx512(blocks: &[[u8; BLOCK_LEN]], chunks: &[Chunk], values: &mut [[u8; 32]]) {
            hash_chunks(blocks, chunks, values);
        }
        #[target_feature(enable = "avx2")]
        fn avx2(blocks: &[[u8; BLOCK_LEN]], chunks: &[Chunk], values: &mut [[u8; 32]]) {
            hash_chunks(blocks, chunks, values);
        }
        // SAFETY: it is handed out only if the processor has these instructions.
        let avx512: Kernel = |a, b, c| unsafe { avx512(a, b, c) };
        // SAFETY: likewise.
        let avx2: Kernel = |a, b, c| unsafe { avx2(a, b, c) };
        [
            is_x86_feature_detected!("avx512f").then_some(avx512),
            is_x86_feature_detected!("avx2").then_some(avx2),
        ]
    };
    #[cfg(not(target_arch = "x86_64"))]
    let wide = [None::<Kernel>];
    wide.into_iter().flatten().chain([hash_chunks as Kernel])
}

/// Puts each chunk's chaining value in its place.
#[inline(always)]
fn hash_chunks(blocks: &[[u8; BLOCK_LEN]], chunks: &[Chunk], values: &mut [[u8; 32]]) {
    for group in chunks.rchunks(LANES) {
        let mut chain = IV.map(|word| [word; LANES]);
        let (mut message, mut parameters) = ([[0; LANES]; 16], [[0; LANES]; 3]);
        for block in 0..(group[group.len() - 1].len as usize).div_ceil(BLOCK_LEN) {
            let left = |chunk: &Chunk| (chunk.len as usize).saturating_sub(block * BLOCK_LEN);
            let busy = || group.iter().zip(0..LANES).filter(|(chunk, _)| left(chunk) > 0);
            for (chunk, lane) in busy() {
                for (row, word) in message.iter_mut().zip(blocks[chunk.start + block].as_chunks().0)
                {
                    row[lane] = u32::from_le_bytes(*word);
                }
                parameters[0][lane] = chunk.counter;
                parameters[1][lane] = left(chunk).min(BLOCK_LEN) as u32;
                parameters[2][lane] = if block == 0 { CHUNK_START } else { 0 }
                    | if left(chunk) <= BLOCK_LEN { chunk.last_flags } else { 0 };
            }
            // The compiler turns this loop into vector instructions.
            for lane in 0..LANES {
                let next = compress(
                    from_fn(|at| chain[at][lane]),
                    from_fn(|at| message[at][lane]),
                    from_fn(|at| parameters[at][lane]),
                );
                chain.iter_mut().zip(next).for_each(|(row, word)| row[lane] = word);
            }
            for (chunk, lane) in busy().filter(|(chunk, _)| left(chunk) <= BLOCK_LEN) {
                let words = values[chunk.place].as_chunks_mut().0.iter_mut();
                words.zip(&chain).for_each(|(word, row)| *word = row[lane].to_le_bytes());
            }
        }
    }
}

#[inline(always)]
fn compress(chain: [u32; 8], mut message: [u32; 16], [counter, len, flags]: [u32; 3]) -> [u32; 8] {
    let [a, b, c, d, e, f, g, h] = chain;
    let mut state = [a, b, c, d, e, f, g, h, IV[0], IV[1], IV[2], IV[3], counter, 0, len, flags];
    // Written out, since only an innermost loop is vectorized.
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    from_fn(|at| state[at] ^ state[at + 8])
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let m = *message;
    mix(state, [0, 4, 8, 12], m[0], m[1]);
    mix(state, [1, 5, 9, 13], m[2], m[3]);
    mix(state, [2, 6, 10, 14], m[4], m[5]);
    mix(state, [3, 7, 11, 15], m[6], m[7]);
    mix(state, [0, 5, 10, 15], m[8], m[9]);
    mix(state, [1, 6, 11, 12], m[10], m[11]);
    mix(state, [2, 7, 8, 13], m[12], m[13]);
    mix(state, [3, 4, 9, 14], m[14], m[15]);
    *message = from_fn(|at| m[PERMUTATION[at]]);
}

/// The specification's G.
#[inline(always)]
fn mix(v: &mut [u32; 16], [a, b, c, d]: [usize; 4], x: u32, y: u32) {
    for (word, first, second) in [(x, 16, 12), (y, 8, 7)] {
        v[a] = v[a].wrapping_add(word).wrapping_add(v[b]);
        v[d] = (v[d] ^ v[a]).rotate_right(first);
        v[c] = v[c].wrapping_add(v[d]);
        v[b] = (v[b] ^ v[c]).rotate_right(second);
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    struct Raw<'a>(&'a [u8]);

    impl BorshSerialize for Raw<'_> {
        fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
            writer.write_all(self.0)
        }
    }

    #[test]
    fn every_length_in_any_company_hashes_as_the_library_does() {
        const LENGTHS: usize = 2 * CHUNK_LEN + 3 * BLOCK_LEN + 3;
        let mut noise = [0; 2 * LENGTHS];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        for (kernel, step) in kernels().flat_map(|kernel| [(kernel, 1), (kernel, 641)]) {
            let messages =
                Vec::from_iter((0..LENGTHS).map(|at| &noise[at..][..at * step % LENGTHS]));
            for group in [1, 6, 16, 17, LENGTHS].into_iter().flat_map(|size| messages.chunks(size))
            {
                let expected = Vec::from_iter(group.iter().map(|it| *blake3::hash(it).as_bytes()));
                assert_eq!(hash_with(kernel, group.iter().copied().map(Raw)), expected);
            }
        }
    }
}
