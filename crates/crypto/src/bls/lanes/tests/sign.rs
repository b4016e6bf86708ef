use rand_core::Rng;

use crate::bls::{
    EncodedPoint,
    backend::on,
    curve::{CurvePoint, G1, Scalar, Z},
    field::{Field, P},
    fixtures::*,
    lanes::Curve,
    recode::{Multiplier, ladder::A},
};

type Item<'a> = (&'a Multiplier, &'a EncodedPoint);

fn by_blst(items: &[Item]) -> Vec<Option<EncodedPoint>> {
    items.iter().map(|(key, point)| Some(G1::decode(point)?.mul(&key.scalar).encode())).collect()
}

/// No fallback may make up for either algorithm here.
fn assert_both_agree<F: Field>(curve: &Curve<F>, items: &[Item]) {
    let expected = by_blst(items);
    let by_ladder = curve.sign_by(items, |points, keys| {
        let made = curve.by_ladder(points, keys);
        assert!(made.void.iter().all(|lanes| *lanes == 0));
        made
    });
    assert_eq!(by_ladder, expected);
    assert_eq!(
        curve.sign_by(items, |points, keys| curve.by_chain(points, keys).unwrap()),
        expected
    );
}

fn number(n: u64) -> Scalar {
    Scalar::reduce_nonzero(&n.to_be_bytes())
}

/// In base Z, with each part at an edge of either recoding.
fn edge_key(rng: &mut impl Rng) -> Multiplier {
    let of_ladder =
        [1, 2, 3, A / 2 - 1, A / 2, A - 1, A, A + 1, 2 * A - 1, 1 << 63, (A << 32) - A / 2];
    let of_chain =
        [8, Z / 3, Z / 3 + 9, Z / 2, Z / 2 + 8, Z / 3 * 2, Z / 3 * 2 + 9, Z - 2, Z - 1, Z];
    let edges = [&of_ladder[..], &of_chain].concat();
    let parts = [(); 4].map(|()| number(pick(rng, &edges)));
    let parts = parts[pick(rng, &[0, 0, 0, 1, 2, 3])..].iter().cloned();
    let scalar = parts.reduce(|sum, part| sum.mul_add(&number(Z), &part)).unwrap();
    if rng.next_u32() & 1 == 1 { scalar.negate() } else { scalar }.into()
}

#[test]
fn awkward_points_get_the_verdicts_and_products_of_blst() {
    repeat(|backend, rng| {
        let len = 200 + rng.next_u32() as usize % 8;
        let points: Vec<_> = awkward_points(rng, len).iter().map(CurvePoint::encode).collect();
        let keys: Vec<_> = points.iter().map(|_| Multiplier::from(Scalar::random(rng))).collect();
        let items: Vec<_> = keys.iter().zip(&points).collect();
        for len in [1, 2, 5, 8, 9, 17, len] {
            on!(backend, curve => assert_both_agree(curve, &items[items.len() - len..]));
        }
        let verdicts: Vec<_> = points.iter().map(|it| G1::decode(it).is_some()).collect();
        // A few are checked one group at a time, and many by the chain.
        let many = Vec::from_iter(&points).repeat(3);
        for size in [8, many.len()] {
            let check = |part| on!(backend, curve => curve.are_members(part));
            assert_eq!(Vec::from_iter(many.chunks(size).flat_map(check)), verdicts.repeat(3));
        }
        assert!((50..170).contains(&verdicts.iter().filter(|it| **it).count()));
    });
}

/// Some of these keys meet an exception, and their job is then done the other way, or by blst.
#[test]
fn edge_keys_give_the_products_of_blst() {
    repeat(|backend, rng| {
        let point = G1::hash(&bytes(rng)).encode();
        let mut keys: Vec<_> = (0..300).map(|_| edge_key(rng)).collect();
        // This one is what the buckets start with, and leaves them all unused.
        keys.push(number(Z).mul(&number(Z)).mul_add(&number(2), &number(8)).into());
        assert_eq!(keys[300].chain.0, [0; 64]);
        let items: Vec<_> = keys.iter().map(|key| (key, &point)).collect();
        let (expected, mut chained) = (by_blst(&items), 0);
        on!(backend, curve => {
            assert_eq!(curve.sign(&items), expected);
            for (items, expected) in items.chunks(6).zip(expected.chunks(6)) {
                let (points, _) = curve.decode(items.len(), |_| &point);
                if let Some(made) = curve.by_chain(&points, &Vec::from_iter(items.iter().map(|it| it.0))) {
                    assert!(curve.encode(&made.products).into_iter().zip(expected).all(|(a, b)| Some(a) == *b));
                    chained += 1;
                }
            }
        });
        assert!((25..=50).contains(&chained), "{chained}");
    });
}

/// Recoding asserts that the digits come to the whole key.
#[test]
fn every_key_has_its_digits() {
    repeat(|_, rng| {
        (0..1000).for_each(|_| drop((edge_key(rng), Multiplier::from(Scalar::random(rng)))))
    });
}

#[test]
fn a_job_of_several_parts_keeps_its_order() {
    repeat(|backend, rng| {
        let points: Vec<_> = awkward_points(rng, 13).iter().map(CurvePoint::encode).collect();
        let keys: Vec<_> = (0..3).map(|_| Multiplier::from(Scalar::random(rng))).collect();
        let items: Vec<_> = keys.iter().cycle().zip(points.iter().cycle()).take(39 * 54).collect();
        assert!(on!(backend, curve => curve.sign(&items)) == by_blst(&items[..39]).repeat(54));
        assert_eq!(on!(backend, curve => curve.sign(&[])), []);
    });
}

#[test]
fn just_the_encodings_that_blst_reads_are_read() {
    repeat(|backend, rng| {
        let mut encodings = vec![EncodedPoint([0; 96]), EncodedPoint([0xff; 96])];
        for point in awkward_points(rng, 60).iter().map(CurvePoint::encode) {
            encodings.push(point);
            for (byte, bit) in [(0, 0x80), (0, 0x40), (0, 0x20), (48, 0x80), (48, 0x20), (95, 1)] {
                encodings.push(point);
                encodings.last_mut().unwrap().0[byte] ^= bit;
            }
            for half in 0..2 {
                let (mut unreduced, mut carry) = (point, false);
                let words = unreduced.0[48 * half..][..48].as_chunks_mut().0.iter_mut().rev();
                for (word, of_p) in words.zip(P) {
                    let sum;
                    (sum, carry) = u64::from_be_bytes(*word).carrying_add(of_p, carry);
                    *word = sum.to_be_bytes();
                }
                encodings.push(unreduced);
            }
        }
        on!(backend, curve => {
            let (points, valid) = curve.decode(encodings.len(), |index| &encodings[index]);
            for (index, (given, again)) in encodings.iter().zip(curve.encode(&points)).enumerate() {
                let expected = CurvePoint::decode(given).map(|it| it.encode());
                assert_eq!(curve.has(&valid, index).then_some(again), expected, "{given}");
            }
        });
    });
}
