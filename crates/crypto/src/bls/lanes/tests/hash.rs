#![allow(unsafe_code)]

use blst::*;
use rand_core::Rng;

use crate::bls::{
    backend::{Backend, on},
    curve::{CurvePoint, G1},
    fixtures::*,
    fp,
    lanes::{Hint, Unreduced},
};

fn hashes(backend: Backend, elements: &[[Unreduced; 2]], hints: &mut [Option<Hint>]) -> Vec<G1> {
    let mapped = on!(backend, curve => curve.store_points(&curve.map(elements, hints)));
    mapped[..elements.len()].iter().copied().map(CurvePoint::clear_cofactor).collect()
}

#[test]
fn hashes_are_those_of_blst_whatever_the_hints() {
    repeat(|backend, rng| {
        let messages: Vec<[u8; 32]> = (0..60 + rng.next_u32() % 8).map(|_| bytes(rng)).collect();
        let elements = on!(backend, curve => curve.elements(&Vec::from_iter(&messages)));
        let expected: Vec<_> = messages.iter().map(G1::hash).collect();
        let mut right = vec![None; messages.len()];
        assert!(hashes(backend, &elements, &mut right) == expected);
        assert!(hashes(backend, &[], &mut []).is_empty());

        for percent in [0, 5, 50, 100] {
            let spoil = |index: usize| {
                let Hint(mut hint) = right[index].unwrap();
                match rng.next_u32() % 8 {
                    _ if rng.next_u32() % 100 >= percent => {}
                    0 => return None,
                    1 => hint = [0; 48],
                    2 => hint = [0xff; 48],
                    3 => hint[0] ^= pick(rng, &[0x80, 0x40, 0xc0]),
                    4 => hint[47] ^= 1,
                    5 => return right[(index + 1) % right.len()],
                    _ => hint = bytes(rng),
                }
                Some(Hint(hint))
            };
            let mut hints: Vec<_> = (0..right.len()).map(spoil).collect();
            assert!(hashes(backend, &elements, &mut hints) == expected);
            assert_eq!(hints, right);
        }
    });
}

/// Otherwise a back end that ignored all hints would pass the test above.
#[test]
fn a_right_hint_that_we_would_not_have_made_is_followed() {
    repeat(|backend, rng| {
        let message = bytes(rng);
        let (elements, mut hints) = (on!(backend, curve => curve.elements(&[&message])), [None]);
        hashes(Backend::all().last().unwrap(), &elements, &mut hints);
        let Hint(mut hint) = hints[0].unwrap();
        let flags = hint[0] & 0xc0;
        hint[0] ^= flags;
        // SAFETY: blst writes 48 bytes.
        unsafe {
            blst_bendian_from_fp(
                hint.as_mut_ptr(),
                &fp::sub(&blst_fp::default(), &fp::reduce(&hint)),
            )
        };
        hint[0] |= flags;

        hints = [Some(Hint(hint))];
        assert!(hashes(backend, &elements, &mut hints) == [G1::hash(&message)]);
        assert_eq!(hints, [Some(Hint(hint))]);
    });
}

#[test]
fn small_elements_their_negatives_and_the_largest_integers_are_mapped_as_by_blst() {
    let signed = |n: i8| {
        let element = fp::sub(&fp::reduce(&[n.max(0) as u8]), &fp::reduce(&[(-n).max(0) as u8]));
        let mut integer = Unreduced::default();
        // SAFETY: blst writes 48 bytes.
        unsafe { blst_bendian_from_fp(integer.as_flattened_mut()[16..].as_mut_ptr(), &element) };
        integer
    };
    let pairs = (-5..=5i8).flat_map(|u| (-5..=5i8).map(move |v| [u, v]));
    let pairs = pairs.filter(|[u, v]| u * v != 0 && u.abs() != v.abs());
    let largest = [[0xff, 0xff], [0xff, 0], [0, 0xff]].map(|it| [it.map(|b| [b; 32]), signed(2)]);
    let elements: Vec<_> = pairs.map(|pair| pair.map(signed)).chain(largest).collect();
    repeat(|backend, _| {
        for (pair, hash) in
            elements.iter().zip(hashes(backend, &elements, &mut vec![None; elements.len()]))
        {
            let [u, v] = &pair.map(|it| fp::reduce(it.as_flattened()));
            let (mut point, mut expected) = (blst_p1::default(), blst_p1_affine::default());
            // SAFETY: references only.
            unsafe {
                blst_map_to_g1(&mut point, u, v);
                blst_p1_to_affine(&mut expected, &point);
            }
            assert_eq!(hash.widen().0, expected);
        }
    });
}
