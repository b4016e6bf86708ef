//! Between a back end's elements, blst's, and the bytes that travel.

use std::array;

use blst::{blst_fp, blst_p1_affine};

use super::{Affine, Curve, fast};
use crate::bls::{
    EncodedPoint,
    curve::CurvePoint,
    field::{Fe, Field, Lanes, P, Words, tight},
};

/// A big-endian integer of 512 bits, in two halves.
pub type Unreduced = [[u8; 32]; 2];

impl<F: Field> Curve<F> {
    /// Reads `len` points, and gives the lanes of each group that [`CurvePoint::decode`] accepts.
    ///
    /// The other lanes hold the generator, and idle ones repeat the last point.
    pub fn decode<'a>(
        &self,
        len: usize,
        encoded: impl Fn(usize) -> &'a EncodedPoint,
    ) -> (Vec<Affine<F>>, Vec<Lanes>) {
        fast!(self, {
            let (mut points, mut valid) = (Vec::with_capacity(len.div_ceil(F::LANES)), Vec::new());
            for start in (0..len).step_by(F::LANES) {
                let bytes = |lane: usize| encoded((start + lane).min(len - 1)).0.as_chunks().0;
                let (x, is_x_canonical) = self.read(|lane| &bytes(lane)[0]);
                let (y, is_y_canonical) = self.read(|lane| &bytes(lane)[1]);
                let (xx, left) = (x.square(), y.square_sub([&self.four]));
                let is_on_curve = left.equal(&xx.mul(&x));
                // blst refuses the two points of order 3.
                let lanes = is_x_canonical & is_y_canonical & is_on_curve & !x.equal(&self.zero);
                points.push(self.generator.select(lanes, &Affine { x, y }));
                valid.push(lanes);
            }
            (points, valid)
        })
    }

    /// Every lane of `points`, as it travels.
    pub fn encode(&self, points: &[Affine<F>]) -> Vec<EncodedPoint> {
        fast!(self, {
            let mut encoded = vec![EncodedPoint([0; 96]); points.len() * F::LANES];
            for (point, group) in points.iter().zip(encoded.chunks_mut(F::LANES)) {
                let (x, y) = (self.write(&point.x), self.write(&point.y));
                for (lane, EncodedPoint(bytes)) in group.iter_mut().enumerate() {
                    bytes.as_chunks_mut().0.copy_from_slice(&[x[lane], y[lane]]);
                }
            }
            encoded
        })
    }

    /// Every lane of `points`, for blst.
    pub fn store_points(&self, points: &[Affine<F>]) -> Vec<CurvePoint> {
        fast!(self, {
            let mut stored = Vec::with_capacity(points.len() * F::LANES);
            for point in points {
                let both = self.store(&point.x).into_iter().zip(self.store(&point.y));
                stored
                    .extend(both.take(F::LANES).map(|(x, y)| CurvePoint(blst_p1_affine { x, y })));
            }
            stored
        })
    }

    #[inline(always)]
    pub(super) fn load(&self, element: impl Fn(usize) -> blst_fp) -> Fe<F> {
        let lane = |lane| if lane < F::LANES { element(lane) } else { blst_fp::default() };
        self.from_blst.mul_words(&array::from_fn(lane))
    }

    #[inline(always)]
    pub(super) fn store(&self, element: &Fe<F>) -> Words {
        element.mul_to_words(&self.to_blst)
    }

    /// Reads the lower 381 bits of big-endian integers, and says which integers were below p.
    #[inline(always)]
    pub(super) fn read<'a>(&self, bytes: impl Fn(usize) -> &'a [u8; 48]) -> (Fe<F>, Lanes) {
        let (mut words, mut canonical) = (Words::default(), 0);
        for (lane, blst_fp { l }) in words.iter_mut().enumerate().take(F::LANES) {
            let (chunks, _) = bytes(lane).as_chunks();
            *l = array::from_fn(|i| u64::from_be_bytes(chunks[5 - i]));
            canonical |= Lanes::from(l.iter().rev().lt(P.iter().rev())) << lane;
            l[5] &= u64::MAX >> 3;
        }
        (self.from_integer.mul_words(&words), canonical)
    }

    /// Each lane's integer modulo p.
    #[inline(always)]
    pub(super) fn reduce<'a>(&self, integer: impl Fn(usize) -> &'a Unreduced) -> Fe<F> {
        let mut halves = [Words::default(); 2];
        for lane in 0..F::LANES {
            for (words, bytes) in halves.iter_mut().zip(integer(lane)) {
                for (word, chunk) in words[lane].l.iter_mut().zip(bytes.as_chunks().0.iter().rev())
                {
                    *word = u64::from_be_bytes(*chunk);
                }
            }
        }
        let upper = self.from_upper_half.mul_words(&halves[0]);
        tight([&upper, &self.from_integer.mul_words(&halves[1])], [])
    }

    #[inline(always)]
    pub(super) fn write(&self, element: &Fe<F>) -> [[u8; 48]; 8] {
        let (words, mut lanes) = (element.mul_to_words(&self.to_integer), [[0; 48]; 8]);
        for (bytes, blst_fp { l }) in lanes.iter_mut().zip(words).take(F::LANES) {
            for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(l.iter().rev()) {
                *chunk = word.to_be_bytes();
            }
        }
        lanes
    }

    /// The lanes that are odd as integers below p.
    #[inline(always)]
    pub(super) fn is_odd(&self, element: &Fe<F>) -> Lanes {
        let words = element.mul_to_words(&self.to_integer);
        (0..F::LANES).map(|lane| (words[lane].l[0] as Lanes & 1) << lane).sum()
    }
}
