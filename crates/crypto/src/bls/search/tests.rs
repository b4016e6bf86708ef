use rand_core::{Rng, SeedableRng};

use super::*;
use crate::bls::{
    SecretKey, batch,
    curve::{G1, Scalar},
    fixtures::*,
};

/// Few messages and keys, so that sums meet twins, opposites and infinity, also while bisecting.
#[test]
fn a_batch_of_awkward_signatures_gets_the_verdicts_of_single_checks() {
    repeat(|backend, rng| {
        let secrets = [(); 3].map(|()| SecretKey(Scalar::random(rng).into()));
        let (keys, messages) =
            (secrets.each_ref().map(SecretKey::public), [bytes(rng), bytes(rng)]);
        let errors = awkward_points(rng, 90);
        let note = |error: &CurvePoint| {
            let (key, message) =
                (rng.next_u32() as usize % 3, &messages[rng.next_u32() as usize % 2]);
            let right = G1::hash(message).mul(&secrets[key].0.scalar).widen();
            let parts =
                [[1, 0], [1, 1], [1, 1], [1, -1], [0, 1], [-1, 0]][rng.next_u32() as usize % 6];
            (&keys[key], message, CurvePoint::vartime_sum(&[right, *error], &parts).encode())
        };
        let notes: Vec<_> = errors.iter().map(note).collect();
        let items: Vec<_> = notes.iter().map(|note| (note.0, note.1, &note.2)).collect();
        let valid: Vec<_> = items.iter().map(|item| item.0.verify(item.1, item.2)).collect();
        assert!((5..70).contains(&valid.iter().filter(|valid| **valid).count()));

        let sound: Vec<_> = items.iter().zip(&valid).filter(|it| *it.1).map(|it| *it.0).collect();
        let mut spoiled = |items: &[_]| {
            let hints = &mut vec![None; items.len()];
            batch::notes(items, hints).find_spoiled(backend, &|it| it, ChaCha20Rng::from_rng(rng))
        };
        assert_eq!(spoiled(&sound), []);
        for len in [1, 2, 9, 90] {
            for (items, valid) in items.chunks(len).zip(valid.chunks(len)).take(20) {
                let expected: Vec<_> = (0..valid.len()).filter(|index| !valid[*index]).collect();
                assert_eq!(spoiled(items), expected);
            }
        }
    });
}

/// The pairing sees none of these errors. The second cancels the first in a plain sum.
#[test]
fn the_sums_show_a_part_of_any_small_order_but_three() {
    sums_show(Subgroup::Together, &SMALL_ORDERS[1..]);
}

#[test]
fn sums_that_are_drawn_twice_show_that_one_too() {
    sums_show(Subgroup::TogetherTwice, &SMALL_ORDERS);
}

fn sums_show(subgroup: Subgroup, orders: &[i128]) {
    repeat(|backend, rng| {
        let secret = SecretKey(Scalar::random(rng).into());
        let (key, message) = (secret.public(), G1::hash(&bytes(rng)));
        let right = message.mul(&secret.0.scalar).widen();
        for len in [2, PLACES, PLACES + 1, 120] {
            let mut passes = |error: CurvePoint, factors: [i128; 2]| {
                let mut signatures = vec![right.encode(); len];
                for (index, factor) in [0, len - 1].into_iter().zip(factors) {
                    signatures[index] =
                        CurvePoint::vartime_sum(&[right, error], &[1, factor]).encode();
                }
                let items = signatures.iter().map(|it| (&key, message.encode(), it));
                batch::blind(items, subgroup).all_valid(backend, ChaCha20Rng::from_rng(rng))
            };
            assert!(passes(right, [0, 0]));
            for order in orders {
                let error = small_point(&mut ChaCha20Rng::seed_from_u64(len as u64), *order);
                assert!(!passes(error, [0, 1]) && !passes(error, [1, -1]), "{order} among {len}");
            }
        }
    });
}
