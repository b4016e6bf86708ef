//! Any t guardians make the one right signature, and fewer cannot.

use harbormint_crypto::bls::{
    self, Blinding, Combiner, Divisor, EncodedPoint, Outcome, Parity, SecretKey,
};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

const MESSAGE: [u8; 32] = [7; 32];

/// What `signers` make of `MESSAGE` by the whole blind protocol.
fn issue(keys: &[SecretKey], signers: &[u8]) -> Option<EncodedPoint> {
    let blinding = Blinding::from_seed(&[9; 64]);
    let blinded = blinding.blind(&MESSAGE);
    let work: Vec<_> = signers.iter().map(|&s| (&keys[usize::from(s)], &blinded)).collect();
    let combined = Combiner::new(signers, keys.len())?.combine_all(&[&bls::sign_all(&work)])[0]?;
    blinding.unblind(&combined)
}

fn subsets_of_seven(size: u32) -> Vec<Vec<u8>> {
    let members = |mask: u8| (0..7).filter(|signer| mask >> signer & 1 == 1).collect();
    (0..128u8).filter(|mask| mask.count_ones() == size).map(members).collect()
}

#[test]
fn all_21_sets_of_five_give_one_valid_signature_and_no_four_do() {
    let (whole, keys) = bls::deal(7, 5, &mut ChaCha20Rng::seed_from_u64(1));
    let signature = whole.sign_message(&MESSAGE);
    assert!(whole.public().verify(&MESSAGE, &signature));

    assert_eq!(subsets_of_seven(5).len(), 21);
    for signers in subsets_of_seven(5) {
        assert_eq!(issue(&keys, &signers), Some(signature), "{signers:?}");
    }
    assert_eq!(subsets_of_seven(4).len(), 35);
    for signers in subsets_of_seven(4) {
        assert!(!whole.public().verify(&MESSAGE, &issue(&keys, &signers).unwrap()), "{signers:?}");
    }
}

#[test]
fn every_size_of_federation_combines_any_signers_in_any_order() {
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    for n in 4..=31 {
        let t = n - (n - 1) / 3;
        let (whole, keys) = bls::deal(n, t, &mut rng);
        let in_order: Vec<u8> = (0..n as u8).collect();
        let mut shuffled = in_order.clone();
        shuffled.sort_by_cached_key(|_| rng.next_u32());
        for signers in [&in_order[..t], &in_order[n - t..], &shuffled[..t], &shuffled] {
            assert_eq!(issue(&keys, signers), Some(whole.sign_message(&MESSAGE)), "{signers:?}");
        }
    }
}

#[test]
fn divided_shares_combine_to_the_same_bytes_and_verify_only_as_divided() {
    let mut rng = ChaCha20Rng::seed_from_u64(7);
    let blinded = Blinding::from_seed(&[9; 64]).blind(&MESSAGE);
    for n in [4, 7, 13, 14, 31] {
        let (t, divisor) = (n - (n - 1) / 3, Divisor::new(n));
        let (whole, keys) = bls::deal(n, t, &mut rng);
        let sign = |key: &SecretKey| bls::sign_all(&[(key, &blinded)])[0];
        let shares: Vec<_> = keys.iter().map(|key| sign(&key.divided(divisor))).collect();
        let key = keys[0].public();
        assert!(key.verify_divided(divisor, &blinded, &shares[0]));
        assert!(!key.verify_divided(divisor, &blinded, &shares[1]));
        assert_eq!(key.verify_blind(&blinded, &shares[0]), n > 13);
        for _ in 0..30 {
            let mut signers: Vec<u8> = (0..n as u8).collect();
            signers.sort_by_cached_key(|_| rng.next_u32());
            let chosen: Vec<_> = signers[..t].iter().map(|&s| shares[usize::from(s)]).collect();
            let combiner = Combiner::for_divided(&signers[..t], n, divisor).unwrap();
            assert_eq!(combiner.combine_all(&[&chosen]), [Some(sign(&whole))], "{signers:?}");
        }
    }
}

#[test]
fn a_bad_output_keeps_no_other_from_being_signed() {
    let key = bls::deal(1, 1, &mut ChaCha20Rng::seed_from_u64(8)).0;
    let blinded = Blinding::from_seed(&[9; 64]).blind(&MESSAGE);
    let (good, bad) = (blinded.encode(), EncodedPoint([1; 96]));
    let items = [(Some(&key), &bad), (None, &good), (None, &bad), (Some(&key), &good)];
    let signed = Outcome::Signed(bls::sign_plainly(&key, &blinded));
    assert_eq!(
        bls::check_and_sign(&items),
        [Outcome::Invalid, Outcome::Valid, Outcome::Invalid, signed]
    );
}

#[test]
fn the_largest_coefficients_do_not_overflow() {
    let (whole, keys) = bls::deal(31, 1, &mut ChaCha20Rng::seed_from_u64(3));
    for signer in 0..31 {
        assert_eq!(issue(&keys, &[signer]), Some(whole.sign_message(&MESSAGE)));
    }
}

#[test]
fn a_combiner_refuses_impossible_signers_and_missing_shares() {
    for (signers, n) in
        [(&[][..], 7), (&[0, 1, 1], 7), (&[0, 7], 7), (&[255], 7), (&[0], 32), (&[0], 0)]
    {
        assert!(Combiner::new(signers, n).is_none(), "{signers:?} of {n}");
    }
    let share = Blinding::from_seed(&[1; 64]).blind(&MESSAGE).encode();
    let combined =
        Combiner::new(&[0, 1], 4).unwrap().combine_all(&[&[share], &[share; 2], &[share; 3]]);
    assert_eq!(combined, [None, Some(share), None]);
}

#[test]
fn shares_agree_until_any_one_is_changed() {
    let mut rng = ChaCha20Rng::seed_from_u64(6);
    let blinded = Blinding::from_seed(&[9; 64]).blind(&MESSAGE);
    for (n, t) in [(4, 3), (7, 5), (16, 11), (31, 21)] {
        let (_, keys) = bls::deal(n, t, &mut rng);
        let mut shuffled: Vec<u8> = (0..n as u8).collect();
        shuffled.sort_by_cached_key(|_| rng.next_u32());
        assert!(Parity::new(&shuffled[..t], n, t).is_none());
        for signers in [&shuffled[..=t], &shuffled] {
            let work: Vec<_> = signers.iter().map(|&s| (&keys[usize::from(s)], &blinded)).collect();
            let shares = bls::sign_all(&work);
            let parity = Parity::new(signers, n, t).unwrap();
            assert_eq!((shares.len(), parity.first_failure(&shares)), (signers.len(), None));
            for index in 0..shares.len() {
                let mut changed = shares.clone();
                changed[index] = blinded.encode();
                assert_eq!(parity.first_failure(&changed), Some(0), "{index} of {signers:?}");
            }
        }
    }
}

/// Guardians 0 and 4 have the coefficients 5 and 1 among the first five.
#[test]
fn two_errors_that_cancel_in_the_signature_do_not_agree_with_a_sixth_share() {
    let (whole, keys) = bls::deal(7, 5, &mut ChaCha20Rng::seed_from_u64(9));
    let [blinded, error] = [1, 2].map(|n| Blinding::from_seed(&[n; 64]).blind(&MESSAGE));
    let mut negated = error.encode().compress();
    negated.0[0] ^= 0x20;
    let negated = bls::BlindedMessage::decode(&negated.decompress().unwrap()).unwrap();
    for divisor in [Divisor::ONE, Divisor::new(7)] {
        let sign = |key: &SecretKey| bls::sign_plainly(&key.divided(divisor), &blinded);
        let honest: Vec<_> = keys[..6].iter().map(sign).collect();
        let mut shares = honest.clone();
        for (liar, errors) in [(0, &[error][..]), (4, &[negated; 5])] {
            let share = bls::BlindedMessage::decode(&shares[liar]).unwrap();
            shares[liar] =
                bls::BlindedMessage::sum(errors.iter().chain([&share])).unwrap().encode();
        }
        let combiner = Combiner::for_divided(&[0, 1, 2, 3, 4], 7, divisor).unwrap();
        assert_eq!(
            combiner.combine_all(&[&shares[..5]]),
            [Some(bls::sign_plainly(&whole, &blinded))]
        );
        let parity = Parity::new(&[0, 1, 2, 3, 4, 5], 7, 5).unwrap();
        assert_eq!(parity.first_failure(&[honest.repeat(9), shares].concat()), Some(9));
    }
}

#[test]
fn only_keys_on_one_polynomial_of_the_right_degree_are_a_sharing() {
    let mut rng = ChaCha20Rng::seed_from_u64(4);
    for (n, t) in [(4, 3), (7, 5), (31, 21)] {
        let (whole, keys) = bls::deal(n, t, &mut rng);
        let (whole, keys) =
            (whole.public(), keys.iter().map(SecretKey::public).collect::<Vec<_>>());
        assert!(bls::is_sharing(&whole, &keys, t));
        assert!(!bls::is_sharing(&keys[0], &keys, t));
        for wrong in [0, t - 1, t + 1, n + 1] {
            assert!(!bls::is_sharing(&whole, &keys, wrong));
        }
        for index in 0..n {
            let mut changed = keys.clone();
            changed[index] = whole.clone();
            assert!(!bls::is_sharing(&whole, &changed, t));
        }
    }
}

#[test]
fn a_note_verifies_under_another_bls_library() {
    use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
    use bls12_381::{G1Affine, G1Projective, G2Affine, pairing};

    let (whole, keys) = bls::deal(7, 5, &mut ChaCha20Rng::seed_from_u64(5));
    let signature =
        G1Affine::from_uncompressed(&issue(&keys, &[6, 0, 2, 3, 5]).unwrap().0).unwrap();
    let key = G2Affine::from_compressed(&whole.public().encode().0).unwrap();
    let verify = |message: [u8; 32]| {
        let suite = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
        let hash = <G1Projective as HashToCurve<ExpandMsgXmd<sha2::Sha256>>>::hash_to_curve(
            [message],
            suite,
        );
        pairing(&signature, &G2Affine::generator()) == pairing(&hash.into(), &key)
    };
    assert!(verify(MESSAGE));
    assert!(!verify([8; 32]));
}
