use std::collections::BTreeSet;

use rand_core::Rng;

use crate::bls::{
    backend::on,
    curve::CurvePoint,
    fixtures::*,
    fp,
    lanes::{PLACES, Term, Weight, constants::BETA},
};

/// The a and b of each digit a + b·ω: zero, and the powers of −ω.
const DIGITS: [[i128; 2]; 7] = [[0, 0], [1, 0], [0, -1], [-1, -1], [-1, 0], [0, 1], [1, 1]];

fn times_weight(point: CurvePoint, weight: &Weight) -> CurvePoint {
    let part =
        |i: usize| (0..PLACES).map(|at| DIGITS[usize::from(weight.0[at])][i] << (2 * at)).sum();
    let mut turned = point;
    turned.0.x = fp::mul(&point.0.x, &fp::reduce(&hex::decode(BETA).unwrap()));
    CurvePoint::vartime_sum(&[point, turned], &[part(0), part(1)])
}

#[test]
fn weights_are_many_and_each_place_takes_each_digit_alike() {
    assert_eq!(BTreeSet::from(DIGITS.map(|digit| digit.map(|part| part & 3))).len(), 7);
    assert!(7u128.pow(PLACES as u32) > 1 << 64);
    repeat(|_, rng| {
        let weights: Vec<_> = (0..7000).map(|_| Weight::random(rng)).collect();
        for (place, digit) in (0..PLACES).flat_map(|place| (0..7).map(move |it| (place, it))) {
            assert!(
                (800..1200).contains(&weights.iter().filter(|it| it.0[place] == digit).count())
            );
        }
    });
}

/// The sets take runs of every width, and few points and weights make their buckets meet every exception.
#[test]
fn weighted_sums_of_awkward_points_are_those_of_blst() {
    repeat(|backend, rng| {
        let mut points: Vec<_> = awkward_points(rng, 50).iter().map(CurvePoint::encode).collect();
        points.retain(|point| CurvePoint::decode(point).is_some());
        let mut weights: Vec<_> = (0..7).map(|digit| Weight([digit; PLACES])).collect();
        weights.extend((0..20).map(|_| Weight::random(rng)));
        let sizes = [0, 1, 1, 2, 2, 2, 3, 4, 5, 0, 30, 99, 100, 1100, 1, 1];
        let mut terms = Vec::new();
        for (set, size) in sizes.into_iter().enumerate() {
            let (few, first) = (pick(rng, &[2, points.len()]), rng.next_u32() as usize);
            terms.extend((0..size).map(|_| Term {
                point: (first + rng.next_u32() as usize % few) % points.len(),
                set,
                weight: &weights[rng.next_u32() as usize % weights.len()],
            }));
        }
        let sums = on!(backend, curve => {
            let (decoded, _) = curve.decode(points.len(), |index| &points[index]);
            curve.totals(&curve.places(&decoded, &terms, sizes.len()))
        });
        for (set, sum) in sums.iter().enumerate() {
            let weighted =
                |it: &Term| times_weight(CurvePoint::decode(&points[it.point]).unwrap(), it.weight);
            let expected = CurvePoint::sum(terms.iter().filter(|it| it.set == set).map(weighted));
            assert_eq!(sum.0, expected.0, "set {set}");
        }
        assert_eq!(sums.len(), sizes.len());
    });
}

#[test]
fn row_sums_of_awkward_points_are_those_of_blst() {
    repeat(|backend, rng| {
        let points: Vec<_> = awkward_points(rng, 120).iter().map(CurvePoint::encode).collect();
        let all = [
            &[1][..],
            &[1, 1],
            &[1, -1],
            &[5, -10, 10, -5, 1],
            &[i128::MIN, 3, i128::MAX],
            &[0, 0],
        ];
        for (coefficients, factor) in
            all.into_iter().flat_map(|it| [(it, 1), (it, 33), (it, -1080)])
        {
            let by_blst = |row: &[_]| {
                let row: Vec<_> = row.iter().map(CurvePoint::decode).collect::<Option<_>>()?;
                let sum = times(CurvePoint::vartime_sum(&row, coefficients), factor);
                (!sum.is_infinity()).then(|| sum.encode())
            };
            let sums = on!(backend, curve => curve.vartime_row_sums(&points, coefficients, factor));
            assert_eq!(sums, Vec::from_iter(points.chunks(coefficients.len()).map(by_blst)));
        }
    });
}
