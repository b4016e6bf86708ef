//! Single and batch Ed25519 checks follow ZIP-215, and so agree.

#![allow(clippy::unwrap_used)]

mod backends;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use harbormint_crypto::ed25519::{self, PREFIX, PublicKey, Signature, Signed, SigningKey};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use sha2::{Digest, Sha512};

/// The eight points of small order, then their six non-canonical encodings.
const SMALL_ORDER: [&str; 14] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "0000000000000000000000000000000000000000000000000000000000000080",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
];

const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";
const OFF_CURVE: &str = "0200000000000000000000000000000000000000000000000000000000000000";

fn honest(count: u8) -> Vec<Signed> {
    let sign = |byte| {
        let (key, message) = (SigningKey::from_seed([byte / 2; 32]), [byte; 32]);
        Signed { key: key.public(), message, signature: key.sign(&message) }
    };
    (0..count).map(sign).collect()
}

fn assert_invalid(items: &[Signed], expected: &[usize]) {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    assert_eq!(ed25519::find_invalid(items, &mut rng), expected);
    assert_eq!(ed25519::all_valid(items, &mut rng), expected.is_empty());
    for (index, Signed { key, message, signature }) in items.iter().enumerate() {
        assert_eq!(key.verify(message, signature), !expected.contains(&index));
    }
}

#[test]
fn keys_and_signatures_are_plain_rfc_8032() {
    // The key is the RFC's first vector. OpenSSL made the signature, on the prefix and the digest.
    let seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    let key = SigningKey::from_seed(hex::decode(seed).unwrap().try_into().unwrap());
    assert_eq!(hex::encode(key.seed()), seed);
    assert_eq!(
        key.public().to_string(),
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    );
    assert_eq!(
        key.sign(&[b'a'; 32]).to_string(),
        "51bac144b333ded861351aee203d16e392e567a9ed1a05c967dc4e57ba4797e2ab582a455e6a5b16b4d1a0443672252c028a28031ce589a93c521a6297b30805"
    );
    assert!(!format!("{key:?}").contains(&seed[..8]));
}

#[test]
fn all_196_zip_215_vectors_are_valid_alone_and_in_a_batch() {
    let mut items = honest(4);
    for key in SMALL_ORDER {
        for commitment in SMALL_ORDER {
            let signature = format!("{commitment}{:064}", 0).parse().unwrap();
            items.push(Signed { key: key.parse().unwrap(), message: [1; 32], signature });
        }
    }
    assert_invalid(&items, &[]);
}

#[test]
fn parts_of_small_order_in_key_and_commitment_do_not_matter() {
    let mut items = Vec::new();
    for (key_part, commitment_part) in
        EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.map(|b| (a, b)))
    {
        let byte = items.len() as u8;
        let [secret, nonce] = [byte + 1, !byte].map(|b| Scalar::from_bytes_mod_order([b; 32]));
        let key = (EdwardsPoint::mul_base(&secret) + key_part).compress().0;
        let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_part).compress().0;
        let challenge = Sha512::digest([&commitment[..], &key, PREFIX, &[byte; 32]].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        let signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
        items.push(Signed { key: PublicKey(key), message: [byte; 32], signature });
    }
    assert_invalid(&items, &[]);
    items[9].message[0] ^= 1;
    assert_invalid(&items, &[9]);
}

/// Batches may go to another library than single checks, and it must never accept more.
#[test]
fn a_batch_agrees_with_a_single_check_on_every_edge_in_every_lane() {
    let (sound, mut rng) = (honest(20), ChaCha20Rng::seed_from_u64(2));
    let bytes = |text: &str| <[u8; 32]>::try_from(hex::decode(text).unwrap()).unwrap();
    let (commitment, response) = sound[0].signature.0.split_at(32);
    let mut points = Vec::from(SMALL_ORDER.map(bytes));
    points.extend([bytes(OFF_CURVE), sound[0].key.0, commitment.try_into().unwrap(), [0xff; 32]]);
    let mut unreduced = bytes(GROUP_ORDER);
    let mut carry = 0;
    for (byte, add) in unreduced.iter_mut().zip(response) {
        [carry, *byte] = (u16::from(*byte) + u16::from(*add) + u16::from(carry)).to_be_bytes();
    }
    let scalars = [[0; 32], response.try_into().unwrap(), bytes(GROUP_ORDER), unreduced];

    let mut edges = Vec::new();
    for (key, commitment) in points.iter().flat_map(|a| points.iter().map(move |b| (*a, *b))) {
        for scalar in scalars {
            let signature = Signature([commitment, scalar].concat().try_into().unwrap());
            edges.push(Signed { key: PublicKey(key), signature, ..sound[0] });
        }
    }
    for bit in 0..8 * 96 {
        let mut item = sound[0];
        let mut all = item.key.0.iter_mut().chain(&mut item.signature.0);
        *all.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        edges.push(item);
    }
    for edge in edges {
        let mut items = sound[..1 + rng.next_u32() as usize % sound.len()].to_vec();
        let place = rng.next_u32() as usize % items.len();
        items[place] = edge;
        let alone = edge.key.verify(&edge.message, &edge.signature);
        assert_eq!(ed25519::all_valid(&items, &mut rng), alone, "{edge:?}");
        // A short batch may have gone to the library of single checks.
        items.extend(&sound[..10]);
        assert_eq!(ed25519::all_valid(&items, &mut rng), alone, "{edge:?}");
    }
}

#[test]
fn an_unreduced_scalar_or_a_point_off_the_curve_is_invalid() {
    let mut items = honest(40);
    let identity = SMALL_ORDER[0];
    // With a scalar of zero, which equals the group order, this would be valid.
    items[3].key = identity.parse().unwrap();
    items[3].signature = format!("{identity}{GROUP_ORDER}").parse().unwrap();
    items[16].key = OFF_CURVE.parse().unwrap();
    items[39].signature.0[..32].copy_from_slice(&hex::decode(OFF_CURVE).unwrap());
    assert_invalid(&items, &[3, 16, 39]);
}

#[test]
fn errors_that_cancel_in_a_plain_sum_are_both_found() {
    let mut items = honest(2);
    let (first, second) = (items[0].signature, items[1].signature);
    items[0].signature.0[32..].copy_from_slice(&second.0[32..]);
    items[1].signature.0[32..].copy_from_slice(&first.0[32..]);
    assert_invalid(&items, &[0, 1]);
}

#[test]
fn the_search_finds_exactly_the_forged_items() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for count in [0, 1, 16, 17, 100] {
        for percent in [0, 10, 100] {
            let mut items = honest(count);
            let forged: Vec<_> =
                (0..items.len()).filter(|_| rng.next_u32() % 100 < percent).collect();
            forged.iter().for_each(|&index| items[index].message[0] ^= 1);
            assert_invalid(&items, &forged);
        }
    }
}

#[test]
fn byte_types_are_raw_in_borsh_and_hex_in_json() {
    let signature = Signature([0xab; 64]);
    assert_eq!(borsh::to_vec(&signature).unwrap(), [0xab; 64]);
    assert_eq!(borsh::from_slice::<Signature>(&[0xab; 64]).unwrap(), signature);
    assert!(borsh::from_slice::<Signature>(&[0xab; 63]).is_err());

    let json = serde_json::to_string(&signature).unwrap();
    assert_eq!(json, format!("\"{}\"", "ab".repeat(64)));
    assert_eq!(serde_json::from_str::<Signature>(&json).unwrap(), signature);
    assert!(serde_json::from_str::<PublicKey>(&json).is_err());
}
