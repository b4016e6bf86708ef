//! The subgroup check. A point is in G1 exactly if Z² times it is (β·x, −y) (Scott, 2021).

use blst::blst_p1_affine;

use super::{
    affine::Affine,
    field::{Lanes, linear},
    jacobian::{Jacobian, normalize},
};

/// This many share an inversion, and stay in the second-level cache.
const POINTS_MAX: usize = 256;

/// Whether each point is in G1 and is not infinity.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn check(points: &[blst_p1_affine]) -> Vec<bool> {
    let verdicts = points.chunks(8).flat_map(|eight| each(check_eight(eight).0));
    verdicts.take(points.len()).collect()
}

/// For each point P that passes [`check`], what `multiply.rs` needs: Z·P, A·P and A·Z·P.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiples(points: &[blst_p1_affine]) -> Vec<Option<[blst_p1_affine; 3]>> {
    let mut results = Vec::with_capacity(points.len().next_multiple_of(8));
    for many in points.chunks(POINTS_MAX) {
        let (inside, multiples): (Vec<_>, Vec<_>) =
            many.chunks(8).map(|eight| check_eight(eight)).unzip();
        let multiples = normalize(multiples.as_flattened());
        for (inside, three) in inside.into_iter().zip(multiples.as_chunks::<3>().0) {
            let three = three.each_ref().map(|multiple| multiple.store());
            let result =
                |(lane, inside): (usize, bool)| inside.then(|| three.each_ref().map(|m| m[lane]));
            results.extend(each(inside).enumerate().map(result));
        }
    }
    results.truncate(points.len());
    results
}

/// The lanes that pass, and the multiples.
///
/// The incomplete addition cannot fail on a member of G1: it only ever adds the point to a
/// multiple of it below Z. So a failure, which leaves Z zero, is a verdict too.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn check_eight(points: &[blst_p1_affine]) -> (Lanes, [Jacobian; 3]) {
    let point = Affine::load(points.iter().copied());
    let [times_a, once] = Jacobian::new(&point).times_a_and_z();
    let [once_times_a, twice] = once.times_a_and_z();
    let (expected, zz) = (point.times_z_squared(), twice.z.square());
    let same_x = linear!(1 * expected.x.mul_lazy(&zz), -1 * twice.x; + 18 p).is_zero();
    let same_y = linear!(1 * expected.y.mul_lazy(&zz.mul(&twice.z)), -1 * twice.y; + 2 p).is_zero();
    (same_x & same_y & !twice.z.is_zero(), [once, times_a, once_times_a])
}

fn each(lanes: Lanes) -> impl Iterator<Item = bool> {
    (0..8).map(move |lane| lanes >> lane & 1 == 1)
}
