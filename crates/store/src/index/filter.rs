//! Says of nearly every absent hash that it is absent, and never of a present one.
//!
//! It is a homogeneous ribbon filter (Dillinger and Walzer, "Ribbon filter: practically smaller than
//! Bloom and Xor", 2021). A hash picks some of 64 neighbouring bits of a *plane*, and the plane is
//! solved so that for each present hash an even number of those are set. So a plane takes 1.1 bits
//! for a key and stops half of the absent ones, whatever the other planes do. Planes are kept
//! in *layers*, and a filter gives up memory by dropping layers, with no rebuilding. The first layer
//! has four planes, word by word, so that one cache miss stops nearly every absent hash. Each other has one.
//!
//! Its hashes are cut by their high bits into *slices*, which are solved one by one as they stream by.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use super::entry::{mix, without_segment};
use crate::limits::{FILTER_LAYERS_MAX, FILTER_SLICE_ENTRIES};

const FIRST_PLANES: usize = 4;

type Layer = Arc<Vec<u64>>;

/// With no layers, everything passes.
#[derive(Clone)]
pub(super) struct Filter {
    /// The word of a plane at which each slice begins, and then a plane's length.
    pub bounds: Arc<Vec<u32>>,
    pub layers: Vec<Layer>,
}

/// One hash on its way through the layers of one filter.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    layers: &'a [Layer],
    first_bit: usize,
    picked: u64,
}

pub(super) struct Builder {
    slices: usize,
    bounds: Vec<u32>,
    layers: Vec<Vec<u64>>,
    /// For each bit of a slice, the equation that begins there, or 0.
    rows: Vec<u64>,
}

/// The numbers of a layer's planes.
pub(super) const fn planes_of(layer: usize) -> Range<usize> {
    (if layer == 0 { 0 } else { FIRST_PLANES + layer - 1 })..FIRST_PLANES + layer
}

impl Filter {
    /// About what a plane for so many entries takes.
    pub fn plane_bytes(entries: u64) -> u64 {
        8 * words(entries as usize, 8) as u64
    }

    pub fn plane_words(&self) -> usize {
        self.bounds[self.bounds.len() - 1] as usize
    }

    pub fn probe(&self, entry: u64) -> Probe<'_> {
        let slice = slice_of(entry, self.bounds.len() - 1);
        let (begin, end) = (self.bounds[slice] as usize, self.bounds[slice + 1] as usize);
        let (first_bit, picked) = equation(entry, self.bounds.len() - 1, end - begin);
        Probe { layers: &self.layers, first_bit: 64 * begin + first_bit, picked }
    }
}

/// Keeps the probes that pass. It goes layer by layer, so that their cache misses overlap.
pub(super) fn retain_passing<T: Copy>(probes: &mut Vec<(Probe, T)>) {
    let mut passes = Vec::with_capacity(probes.len());
    // A loop that does nothing but load has many more misses under way at once.
    black_box(probes.iter().fold(0, |all, (probe, _)| all ^ probe.touch()));
    for layer in 0..FILTER_LAYERS_MAX {
        passes.clear();
        passes.extend(probes.iter().map(|(probe, _)| probe.passes(layer)));
        // A branch here would often be mispredicted.
        let mut kept = 0;
        for (next, passes) in passes.iter().enumerate() {
            probes[kept] = probes[next];
            kept += usize::from(*passes);
        }
        probes.truncate(kept);
    }
}

impl Probe<'_> {
    /// Reads the first and the last word that it needs of the first layer.
    fn touch(&self) -> u64 {
        let first = self.first_bit / 64 * FIRST_PLANES;
        self.layers.first().map_or(0, |words| words[first] ^ words[first + 2 * FIRST_PLANES - 1])
    }

    fn passes(&self, layer: usize) -> bool {
        self.layers.get(layer).is_none_or(|words| match layer {
            0 => self.is_even::<FIRST_PLANES>(words),
            _ => self.is_even::<1>(words),
        })
    }

    fn is_even<const PLANES: usize>(&self, words: &[u64]) -> bool {
        let both = &words.as_chunks::<PLANES>().0[self.first_bit / 64..][..2];
        let picked = u128::from(self.picked) << (self.first_bit % 64);
        let (low, high) = (picked as u64, (picked >> 64) as u64);
        (0..PLANES).fold(0, |odd, at| odd | parity(both[0][at] & low ^ both[1][at] & high)) == 0
    }
}

impl Builder {
    /// For a filter of at most so many entries.
    pub fn new(entries: u64, layers: usize) -> Self {
        let slices = (entries as usize).div_ceil(FILTER_SLICE_ENTRIES).max(1);
        let words = words(entries as usize, planes_of(layers).start) + 2 * (slices - 1);
        let layers =
            (0..layers).map(|it| Vec::with_capacity(words * planes_of(it).len())).collect();
        Self { slices, bounds: vec![0], layers, rows: Vec::new() }
    }

    /// Says whether an entry lies before the end of the next slice. `None` once all have been added.
    pub fn next_slice(&self) -> Option<impl Fn(&u64) -> bool + use<>> {
        let (next, slices) = (self.bounds.len() - 1, self.slices);
        (next < slices).then_some(move |entry: &u64| slice_of(*entry, slices) <= next)
    }

    pub fn add_slice(&mut self, entries: &[u64]) {
        let begin = self.bounds[self.bounds.len() - 1] as usize;
        let planes = planes_of(self.layers.len()).start;
        let words = words(entries.len(), planes);
        self.bounds.push((begin + words) as u32);
        self.rows.clear();
        self.rows.resize(64 * words, 0);

        // Gaussian elimination. An equation that follows from the others ends as one of them.
        for &entry in entries {
            let (mut bit, mut row) = equation(entry, self.slices, words);
            while self.rows[bit] != 0 && self.rows[bit] != row {
                row ^= self.rows[bit];
                bit += row.trailing_zeros() as usize;
                row >>= row.trailing_zeros();
            }
            self.rows[bit] = row;
        }

        // Back substitution, in all planes at once. A bit at which no equation begins is random.
        for (layer, all) in self.layers.iter_mut().enumerate() {
            all.resize((begin + words) * planes_of(layer).len(), 0);
        }
        let windows = &mut [0_u64; planes_of(FILTER_LAYERS_MAX).start][..planes];
        for (word, rows) in self.rows.as_chunks::<64>().0.iter().enumerate().rev() {
            for (bit, &row) in rows.iter().enumerate().rev() {
                windows.iter_mut().for_each(|it| *it = *it << 1 | parity(*it << 1 & row));
                if row == 0 {
                    let random = mix(!(64 * word + bit) as u64);
                    (0..).zip(&mut *windows).for_each(|(plane, it)| *it |= random >> plane & 1);
                }
            }
            for (layer, all) in self.layers.iter_mut().enumerate() {
                let bits = &windows[planes_of(layer)];
                all[(begin + word) * bits.len()..][..bits.len()].copy_from_slice(bits);
            }
        }
    }

    pub fn finish(self) -> Filter {
        Filter {
            bounds: Arc::new(self.bounds),
            layers: self.layers.into_iter().map(Arc::new).collect(),
        }
    }
}

/// The paper's slack, (4 + planes / 4) / 64, and a word for the last equations to reach into.
fn words(entries: usize, planes: usize) -> usize {
    (entries * (256 + 16 + planes)).div_ceil(256 * 64).max(1) + 1
}

fn slice_of(entry: u64, slices: usize) -> usize {
    scaled(without_segment(entry), slices)
}

/// Where in a slice of so many words a hash's 64 bits begin, and which of them it picks.
fn equation(entry: u64, slices: usize, words: usize) -> (usize, u64) {
    let hash = without_segment(entry);
    (scaled(hash.wrapping_mul(slices as u64), 64 * (words - 1)), mix(hash) | 1)
}

/// Takes `fraction` for a number below 1.
fn scaled(fraction: u64, whole: usize) -> usize {
    ((u128::from(fraction) * whole as u128) >> 64) as usize
}

fn parity(bits: u64) -> u64 {
    u64::from(bits.count_ones() & 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filter(mut entries: Vec<u64>, layers: usize) -> Filter {
        entries.sort_unstable();
        let (mut builder, mut rest) = (Builder::new(entries.len() as u64, layers), &entries[..]);
        while let Some(is_within) = builder.next_slice() {
            let slice;
            (slice, rest) = rest.split_at(rest.partition_point(is_within));
            builder.add_slice(slice);
        }
        builder.finish()
    }

    fn passing(filter: &Filter, entries: impl IntoIterator<Item = u64>) -> usize {
        let mut probes = entries.into_iter().map(|entry| (filter.probe(entry), ())).collect();
        retain_passing(&mut probes);
        probes.len()
    }

    #[test]
    fn every_present_hash_passes_however_the_hashes_are_spread() {
        let spreads: [fn(u64) -> u64; 4] =
            [mix, |n| n << 20, |n| !(n << 20), |n| mix(n / 3) + n % 3];
        for spread in spreads {
            for count in [0, 1, 2, 63, 64, 65, 1000, 3 * FILTER_SLICE_ENTRIES] {
                let entries = Vec::from_iter((0..count as u64).map(spread));
                assert_eq!(passing(&filter(entries.clone(), FILTER_LAYERS_MAX), entries), count);
            }
        }
    }

    #[test]
    fn each_plane_halves_the_absent_hashes_that_pass_and_takes_little_over_a_bit_for_a_key() {
        let mut filter = filter((0..200_000).map(mix).collect(), 7);
        assert!(64 * filter.plane_words() < 222_000);
        for layers in (0..=7).rev() {
            filter.layers.truncate(layers);
            let passed = passing(&filter, (200_000..400_000).map(mix));
            assert!(
                passed <= (260_000 >> planes_of(layers).start),
                "{passed} pass {layers} layers"
            );
        }
    }
}
