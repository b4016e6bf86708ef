//! Checks points that came from outside, and multiplies those that pass by secrets.

use super::{Affine, Curve};
use crate::bls::{
    EncodedPoint,
    curve::G1,
    field::{Field, Lanes},
    recode::Multiplier,
};

/// A part has this many bytes of each coordinate, so that a usual job is one part, and pays for its
/// inversions once. Its buckets then take 1 MiB, and its chain 12 MiB.
const PART_BYTES_MAX: usize = 96 << 10;

/// What an algorithm has made of some groups.
pub(super) struct Products<F> {
    /// The lanes that are in G1. No key has touched the points of the others.
    pub members: Vec<Lanes>,
    pub products: Vec<Affine<F>>,
    /// The lanes whose product must be made some other way.
    pub void: Vec<Lanes>,
}

impl<F: Field> Curve<F> {
    /// Each point times its key, if the point is in G1 and is not infinity.
    pub fn sign(&self, items: &[(&Multiplier, &EncodedPoint)]) -> Vec<Option<EncodedPoint>> {
        let groups = items.len().div_ceil(F::LANES).max(1);
        let parts = groups.div_ceil(PART_BYTES_MAX / size_of::<F>());
        let sign = |part: &[_]| {
            self.sign_by(part, |points, keys| {
                let chained =
                    (part.len() >= F::CHAIN_POINTS_MIN).then(|| self.by_chain(points, keys));
                chained.flatten().unwrap_or_else(|| self.by_ladder(points, keys))
            })
        };
        items.chunks(groups.div_ceil(parts) * F::LANES).flat_map(sign).collect()
    }

    pub(super) fn sign_by(
        &self,
        items: &[(&Multiplier, &EncodedPoint)],
        algorithm: impl Fn(&[Affine<F>], &[&Multiplier]) -> Products<F>,
    ) -> Vec<Option<EncodedPoint>> {
        let (points, decoded) = self.decode(items.len(), |index| items[index].1);
        let keys: Vec<_> = items.iter().map(|item| item.0).collect();
        let Products { members, products, void } = algorithm(&points, &keys);
        let finish = |(index, product): (usize, EncodedPoint)| {
            (self.has(&decoded, index) && self.has(&members, index)).then_some(())?;
            let by_blst =
                |(key, point): (&Multiplier, _)| Some(G1::decode(point)?.mul(&key.scalar).encode());
            if self.has(&void, index) { by_blst(items[index]) } else { Some(product) }
        };
        (0..items.len()).zip(self.encode(&products)).map(finish).collect()
    }
}
