//! The subgroup check. A point is in G1 exactly if Z² times it is (β·x, −y) (Scott, 2021).

use super::{Affine, Curve, Jacobian, fast};
use crate::bls::{
    EncodedPoint,
    curve::Z,
    field::{Field, Lanes},
    recode::ladder::A,
};

impl<F: Field> Curve<F> {
    /// Whether each encodes a member of G1 other than infinity.
    pub fn are_members(&self, encoded: &[&EncodedPoint]) -> Vec<bool> {
        let (points, decoded) = self.decode(encoded.len(), |index| encoded[index]);
        let members = self.members(&points);
        (0..encoded.len()).map(|it| self.has(&decoded, it) && self.has(&members, it)).collect()
    }

    /// The lanes of each group that are in G1.
    pub fn members(&self, points: &[Affine<F>]) -> Vec<Lanes> {
        // Without signing, it takes twice as many points to make up for the chain's inversions.
        if points.len() * F::LANES >= 2 * F::CHAIN_POINTS_MIN {
            return self.members_by_chain(points);
        }
        points.iter().map(|point| self.check(point).0).collect()
    }

    /// The lanes in which P is in G1, and what the check has passed through: Z·P, A·P and A·Z·P.
    ///
    /// The incomplete addition cannot fail on a member of G1: it only ever adds the point to a
    /// multiple of it below Z. So a failure, which leaves Z zero, is a verdict too.
    pub(super) fn check(&self, point: &Affine<F>) -> (Lanes, [Jacobian<F>; 3]) {
        let [times_a, once] = self.times_a_and_z(&self.lift(point));
        let [once_times_a, twice] = self.times_a_and_z(&once);
        fast!(self, {
            let (expected, zz) = (self.times_z_squared(point), twice.z.square());
            let same_x = expected.x.mul(&zz).equal(&twice.x);
            let same_y = expected.y.mul(&zz.mul(&twice.z)).equal(&twice.y);
            (same_x & same_y & !twice.z.equal(&self.zero), [once, times_a, once_times_a])
        })
    }

    /// Z times the point, and A times it, which is on the way there.
    fn times_a_and_z(&self, point: &Jacobian<F>) -> [Jacobian<F>; 2] {
        let base = point.scaled();
        let (mut multiple, mut times_a) = (self.lift(&base), *point);
        for bit in (0..Z.ilog2()).rev() {
            self.double(&mut multiple);
            if Z >> bit & 1 == 1 {
                self.add(&mut multiple, &base);
            }
            if Z >> bit == A {
                times_a = multiple;
            }
        }
        fast!(self, {
            times_a.z = times_a.z.mul(&point.z);
            multiple.z = multiple.z.mul(&point.z);
        });
        [times_a, multiple]
    }
}
