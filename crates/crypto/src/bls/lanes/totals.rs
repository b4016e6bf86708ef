//! What the sums for each place come to, and what they say of the subgroup.

use super::{
    Curve, Jacobian, PLACES,
    buckets::{EMPTY, Places, Slot},
    fast,
};
use crate::bls::{
    curve::CurvePoint,
    field::{Field, Lanes},
};

impl<F: Field> Curve<F> {
    /// Each set's weighted sum, by Horner's rule with a set in each lane.
    pub fn totals(&self, Places { pool, slots }: &Places<F>) -> Vec<CurvePoint> {
        let (sets, _) = slots.as_chunks::<PLACES>();
        let sums: Vec<_> = sets.chunks(F::LANES).map(|group| self.horner(pool, group)).collect();
        let (sums, void) = self.normalize(&sums);
        let total = |(set, sum): (usize, CurvePoint)| {
            if !self.has(&void, set) {
                return sum;
            }
            let full = (0..PLACES).filter(|place| sets[set][*place] != EMPTY);
            let (slots, powers): (Vec<_>, Vec<_>) =
                full.map(|place| (sets[set][place], 1 << (2 * place))).unzip();
            let points = self.store_points(&self.fetch(pool, &slots));
            CurvePoint::vartime_sum(&points[..slots.len()], &powers)
        };
        (0..sets.len()).zip(self.store_points(&sums)).map(total).collect()
    }

    /// Whether all of a set's points seem to be in G1. None may have a part of order 3.
    ///
    /// The seven digits act differently on a point whose order is prime to 6. So whatever the others
    /// are, such a part vanishes from a place one time in seven at most, and from all one time in 7²³.
    pub fn seem_members(&self, Places { pool, slots }: &Places<F>, set: usize) -> bool {
        let full = slots[set * PLACES..][..PLACES].iter().copied().filter(|slot| *slot != EMPTY);
        let sums = self.fetch(pool, &full.collect::<Vec<_>>());
        self.members(&sums).into_iter().all(|lanes| lanes == Self::ALL)
    }

    fn horner(&self, pool: &[F::Single], sets: &[[Slot; PLACES]]) -> Jacobian<F> {
        let (mut sum, mut started) = (Jacobian { x: self.one, y: self.one, z: self.zero }, 0);
        for place in (0..PLACES).rev() {
            if started != 0 {
                self.double(&mut sum);
                self.double(&mut sum);
            }
            let slots: Vec<_> = sets.iter().map(|set| set[place]).collect();
            let is_full = |lane: usize| Lanes::from(slots[lane] != EMPTY) << lane;
            let full: Lanes = (0..slots.len()).map(is_full).sum();
            if full != 0 {
                let (term, mut more) = (&self.fetch(pool, &slots)[0], sum);
                self.add(&mut more, term);
                fast!(self, sum = sum.select(full, &self.lift(term).select(started, &more)));
                started |= full;
            }
        }
        sum
    }
}
