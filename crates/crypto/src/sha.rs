//! SHA-256 and SHA-512 (FIPS 180-4) of many messages of one length, one in each lane of a vector.
//!
//! The libraries take a message's rounds one after another, and each waits for the one before. These are
//! plain loops over lanes, for the compiler to vectorize. So call them with a back end's instructions.

use std::{
    array::from_fn,
    ops::{BitAnd, BitXor, Shr},
};

/// SHA-512's first state. That of SHA-256 is the upper half of each word, and so are its round constants.
#[rustfmt::skip]
const IV: [u64; 8] = [
    0x6a09_e667_f3bc_c908, 0xbb67_ae85_84ca_a73b, 0x3c6e_f372_fe94_f82b, 0xa54f_f53a_5f1d_36f1,
    0x510e_527f_ade6_82d1, 0x9b05_688c_2b3e_6c1f, 0x1f83_d9ab_fb41_bd6b, 0x5be0_cd19_137e_2179,
];

#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a_2f98_d728_ae22, 0x7137_4491_23ef_65cd, 0xb5c0_fbcf_ec4d_3b2f, 0xe9b5_dba5_8189_dbbc,
    0x3956_c25b_f348_b538, 0x59f1_11f1_b605_d019, 0x923f_82a4_af19_4f9b, 0xab1c_5ed5_da6d_8118,
    0xd807_aa98_a303_0242, 0x1283_5b01_4570_6fbe, 0x2431_85be_4ee4_b28c, 0x550c_7dc3_d5ff_b4e2,
    0x72be_5d74_f27b_896f, 0x80de_b1fe_3b16_96b1, 0x9bdc_06a7_25c7_1235, 0xc19b_f174_cf69_2694,
    0xe49b_69c1_9ef1_4ad2, 0xefbe_4786_384f_25e3, 0x0fc1_9dc6_8b8c_d5b5, 0x240c_a1cc_77ac_9c65,
    0x2de9_2c6f_592b_0275, 0x4a74_84aa_6ea6_e483, 0x5cb0_a9dc_bd41_fbd4, 0x76f9_88da_8311_53b5,
    0x983e_5152_ee66_dfab, 0xa831_c66d_2db4_3210, 0xb003_27c8_98fb_213f, 0xbf59_7fc7_beef_0ee4,
    0xc6e0_0bf3_3da8_8fc2, 0xd5a7_9147_930a_a725, 0x06ca_6351_e003_826f, 0x1429_2967_0a0e_6e70,
    0x27b7_0a85_46d2_2ffc, 0x2e1b_2138_5c26_c926, 0x4d2c_6dfc_5ac4_2aed, 0x5338_0d13_9d95_b3df,
    0x650a_7354_8baf_63de, 0x766a_0abb_3c77_b2a8, 0x81c2_c92e_47ed_aee6, 0x9272_2c85_1482_353b,
    0xa2bf_e8a1_4cf1_0364, 0xa81a_664b_bc42_3001, 0xc24b_8b70_d0f8_9791, 0xc76c_51a3_0654_be30,
    0xd192_e819_d6ef_5218, 0xd699_0624_5565_a910, 0xf40e_3585_5771_202a, 0x106a_a070_32bb_d1b8,
    0x19a4_c116_b8d2_d0c8, 0x1e37_6c08_5141_ab53, 0x2748_774c_df8e_eb99, 0x34b0_bcb5_e19b_48a8,
    0x391c_0cb3_c5c9_5a63, 0x4ed8_aa4a_e341_8acb, 0x5b9c_ca4f_7763_e373, 0x682e_6ff3_d6b2_b8a3,
    0x748f_82ee_5def_b2fc, 0x78a5_636f_4317_2f60, 0x84c8_7814_a1f0_ab72, 0x8cc7_0208_1a64_39ec,
    0x90be_fffa_2363_1e28, 0xa450_6ceb_de82_bde9, 0xbef9_a3f7_b2c6_7915, 0xc671_78f2_e372_532b,
    0xca27_3ece_ea26_619c, 0xd186_b8c7_21c0_c207, 0xeada_7dd6_cde0_eb1e, 0xf57d_4f7f_ee6e_d178,
    0x06f0_67aa_7217_6fba, 0x0a63_7dc5_a2c8_98a6, 0x113f_9804_bef9_0dae, 0x1b71_0b35_131c_471b,
    0x28db_77f5_2304_7d84, 0x32ca_ab7b_40c7_2493, 0x3c9e_be0a_15c9_bebc, 0x431d_67c4_9c10_0d4c,
    0x4cc5_d4be_cb3e_42b6, 0x597f_299c_fc65_7e2a, 0x5fcb_6fab_3ad6_faec, 0x6c44_198c_4a47_5817,
];

/// All that the two hashes differ in.
trait Word: Copy + BitAnd<Output = Self> + BitXor<Output = Self> + Shr<u32, Output = Self> {
    const ROUNDS: usize;
    /// The distances of Σ₀, Σ₁, σ₀ and σ₁.
    const SIGMAS: [[u32; 3]; 4];
    fn upper_part(of: u64) -> Self;
    fn plus(self, other: Self) -> Self;
    fn rotated(self, bits: u32) -> Self;
    fn read(bytes: &[u8]) -> Self;
    fn write(self, bytes: &mut [u8]);
}

macro_rules! word {
    ($word:ty, $rounds:literal, $sigmas:expr) => {
        impl Word for $word {
            const ROUNDS: usize = $rounds;
            const SIGMAS: [[u32; 3]; 4] = $sigmas;
            #[inline(always)]
            fn upper_part(of: u64) -> Self {
                (of >> (64 - Self::BITS)) as Self
            }
            #[inline(always)]
            fn plus(self, other: Self) -> Self {
                self.wrapping_add(other)
            }
            #[inline(always)]
            fn rotated(self, bits: u32) -> Self {
                self.rotate_right(bits)
            }
            #[inline(always)]
            fn read(bytes: &[u8]) -> Self {
                Self::from_be_bytes(bytes.try_into().expect("it is one word"))
            }
            #[inline(always)]
            fn write(self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&self.to_be_bytes());
            }
        }
    };
}

word!(u32, 64, [[2, 13, 22], [6, 11, 25], [7, 18, 3], [17, 19, 10]]);
word!(u64, 80, [[28, 34, 39], [14, 18, 41], [1, 8, 7], [19, 61, 6]]);

/// Hashes `template` once for each of `parts`, which takes the place of its bytes from `start` on.
///
/// `start` must be that of a word. Whole blocks before it are compressed only once.
#[inline(always)]
pub fn sha256_each<const N: usize>(
    template: &[u8],
    start: usize,
    parts: &[[u8; N]],
) -> Vec<[u8; 32]> {
    hash_each::<u32, 16, _, _>(template, start, parts)
}

/// The same as [`sha256_each`], for SHA-512.
#[inline(always)]
#[cfg(any(target_arch = "x86_64", test))]
pub fn sha512_each<const N: usize>(
    template: &[u8],
    start: usize,
    parts: &[[u8; N]],
) -> Vec<[u8; 64]> {
    hash_each::<u64, 8, _, _>(template, start, parts)
}

#[inline(always)]
fn hash_each<W: Word, const LANES: usize, const BYTES: usize, const N: usize>(
    template: &[u8],
    start: usize,
    parts: &[[u8; N]],
) -> Vec<[u8; BYTES]> {
    let (size, len) = (size_of::<W>(), template.len());
    assert!(start.is_multiple_of(size) && start + N <= len);
    let mut padded = vec![0; (len + 1 + 2 * size).next_multiple_of(16 * size)];
    padded[..len].copy_from_slice(template);
    padded[len] = 0x80;
    *padded.last_chunk_mut().expect("it has a block") = (8 * len as u64).to_be_bytes();
    let mut rows = Vec::from_iter(padded.chunks_exact(size).map(|it| [W::read(it); LANES]));
    let (shared, own) = rows.split_at_mut(start / size / 16 * 16);
    let mut first_state = from_fn(|at| [W::upper_part(IV[at]); LANES]);
    for block in shared.as_chunks().0 {
        compress(&mut first_state, block);
    }

    let mut hashes = vec![[0; BYTES]; parts.len()];
    for (parts, group) in parts.chunks(LANES).zip(hashes.chunks_mut(LANES)) {
        let varying = &mut own[start / size % 16..][..N.div_ceil(size)];
        for (part, lane) in parts.iter().zip(0..LANES) {
            padded[start..][..N].copy_from_slice(part);
            for (row, bytes) in varying.iter_mut().zip(padded[start..].chunks_exact(size)) {
                row[lane] = W::read(bytes);
            }
        }
        let mut state = first_state;
        for block in own.as_chunks().0 {
            compress(&mut state, block);
        }
        for (hash, lane) in group.iter_mut().zip(0..LANES) {
            for (bytes, row) in hash.chunks_exact_mut(size).zip(&state) {
                row[lane].write(bytes);
            }
        }
    }
    hashes
}

#[inline(always)]
fn compress<W: Word, const LANES: usize>(state: &mut [[W; LANES]; 8], block: &[[W; LANES]; 16]) {
    let large = |x: W, [a, b, c]: [u32; 3]| x.rotated(a) ^ x.rotated(b) ^ x.rotated(c);
    let small = |x: W, [a, b, c]: [u32; 3]| x.rotated(a) ^ x.rotated(b) ^ (x >> c);
    let (mut words, mut work) = (*block, *state);
    for (round, constant) in ROUND_CONSTANTS[..W::ROUNDS].iter().enumerate() {
        let ([a, b, c, d, e, f, g, h], constant) = (work, W::upper_part(*constant));
        let [word, second, tenth, fifteenth] = [0, 1, 9, 14].map(|it| &words[(round + it) % 16]);
        let (mut next_a, mut next_e, mut next_word) = (a, e, *word);
        for i in 0..LANES {
            let (choice, majority) =
                (g[i] ^ (e[i] & (f[i] ^ g[i])), b[i] ^ ((a[i] ^ b[i]) & (b[i] ^ c[i])));
            let sum =
                h[i].plus(constant).plus(word[i]).plus(choice).plus(large(e[i], W::SIGMAS[1]));
            next_a[i] = sum.plus(majority).plus(large(a[i], W::SIGMAS[0]));
            next_e[i] = sum.plus(d[i]);
            let mixed = small(second[i], W::SIGMAS[2]).plus(small(fifteenth[i], W::SIGMAS[3]));
            next_word[i] = word[i].plus(tenth[i]).plus(mixed);
        }
        (work, words[round % 16]) = ([next_a, a, b, c, next_e, e, f, g], next_word);
    }
    for (sum, term) in state.as_flattened_mut().iter_mut().zip(work.as_flattened()) {
        *sum = sum.plus(*term);
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256, Sha512};

    use super::*;

    /// Hashing to the curve has parts of 32 bytes, and a signature's claim has 107. The last spans blocks.
    #[test]
    fn messages_of_every_length_and_number_hash_as_the_library_has_it() {
        [check::<0>, check::<1>, check::<13>, check::<32>, check::<107>, check::<257>]
            .iter()
            .for_each(|check| check());
    }

    fn check<const N: usize>() {
        let mut noise = blake3::Hasher::new().finalize_xof();
        for (len, count) in (N..320).zip((0..35).cycle()).chain([(N, 1)]) {
            let (mut template, mut parts) = (vec![0; len], vec![[0; N]; count]);
            noise.fill(&mut template);
            noise.fill(parts.as_flattened_mut());
            for start in (0..=len - N).step_by(8) {
                let whole =
                    |it: &[u8; N]| [&template[..start], it, &template[start + N..]].concat();
                let short = parts.iter().map(|it| <[u8; 32]>::from(Sha256::digest(whole(it))));
                let long = parts.iter().map(|it| <[u8; 64]>::from(Sha512::digest(whole(it))));
                assert!(short.eq(sha256_each(&template, start, &parts)), "{count} of {len} bytes");
                assert!(long.eq(sha512_each(&template, start, &parts)), "{count} of {len} bytes");
            }
        }
    }
}
