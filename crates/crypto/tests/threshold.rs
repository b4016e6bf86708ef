//! Any t guardians make the one right signature, and fewer cannot.

use harbormint_crypto::bls::{self, Blinding, Combiner, EncodedPoint, SecretKey};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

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
