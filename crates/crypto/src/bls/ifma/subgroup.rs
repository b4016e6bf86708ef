//! The subgroup check. A point is in G1 exactly if Z² times it is (β·x, −y) (Scott, 2021).

use blst::blst_p1_affine;

use super::{
    affine::{Affine, store_all},
    field::linear,
    jacobian::{Jacobian, normalize},
};

/// Z times each point that is in G1, which `multiply.rs` has a use for. Infinity for the others.
///
/// The incomplete addition cannot fail on a member of G1: it only ever adds the point to a
/// multiple of it below Z. So a failure, which leaves Z zero, is a verdict too.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn check(points: &[blst_p1_affine]) -> Vec<blst_p1_affine> {
    let (mut multiples, mut outside) = (Vec::new(), Vec::new());
    for eight in points.chunks(8) {
        let point = Affine::load(eight.iter().copied());
        let once = Jacobian::new(&point).times_z();
        let (twice, expected) = (once.times_z(), point.times_z_squared());
        let zz = twice.z.square();
        let same_x = linear!(1 * expected.x.mul(&zz), -1 * twice.x; + 18 p).is_zero();
        let same_y = linear!(1 * expected.y.mul(&zz.mul(&twice.z)), -1 * twice.y; + 2 p).is_zero();
        multiples.push(once);
        outside.push(!same_x | !same_y | twice.z.is_zero());
    }
    let erase = |(multiple, outside): (&Affine, _)| multiple.erase(outside);
    let multiples: Vec<_> = normalize(&multiples).iter().zip(outside).map(erase).collect();
    store_all(&multiples, points.len())
}
