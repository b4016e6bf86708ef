//! Single and batch BLS checks refuse the same things. Another library builds the bad points.

#![allow(clippy::unwrap_used)]

mod backends;

use bls12_381::{G1Affine, G1Projective, G2Affine, Scalar};
use harbormint_crypto::bls::{
    self, BlindedMessage, Blinding, Combiner, CompressedPoint, EncodedKey, EncodedPoint, Outcome,
    PublicKey, SecretKey,
};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

const COMPRESSED: u8 = 0x80;
const INFINITY: u8 = 0x40;
const NEGATED: u8 = 0x20;
const FIELD_MODULUS: &str = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
const GROUP_ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(0)
}

fn encode(point: G1Projective) -> EncodedPoint {
    EncodedPoint(G1Affine::from(point).to_uncompressed())
}

fn decode(encoded: &EncodedPoint) -> Option<G1Projective> {
    G1Affine::from_uncompressed_unchecked(&encoded.0).into_option().map(Into::into)
}

fn point_at(x: u8) -> Option<G1Projective> {
    G1Affine::from_compressed_unchecked(&with_x(COMPRESSED, x)).into_option().map(Into::into)
}

fn plus(encoded: &EncodedPoint, error: G1Projective) -> EncodedPoint {
    encode(decode(encoded).unwrap() + error)
}

fn with_x<const N: usize>(flags: u8, x: u8) -> [u8; N] {
    let mut bytes = [0; N];
    (bytes[0], bytes[N - 1]) = (flags, x);
    bytes
}

/// The point (0, 2). It pairs to one, so only a subgroup check can notice it.
fn order_three() -> G1Projective {
    let point = point_at(0).unwrap();
    assert!(point != G1Projective::identity() && point + point == -point);
    point
}

/// A point whose order divides the cofactor: the group order times any point on the curve.
fn torsion() -> G1Projective {
    let point = (1..).find_map(point_at).unwrap();
    point * -Scalar::one() + point
}

/// The same point with the field's modulus added to the coordinate that starts at this byte.
fn unreduced(point: &EncodedPoint, start: usize) -> EncodedPoint {
    let (mut bytes, mut carry) = (point.0, 0);
    for (byte, add) in
        bytes[start..start + 48].iter_mut().zip(hex::decode(FIELD_MODULUS).unwrap()).rev()
    {
        [carry, *byte] = (u16::from(*byte) + u16::from(add) + u16::from(carry)).to_be_bytes();
    }
    EncodedPoint(bytes)
}

/// The same point with an unreduced x, if that still fits below the flags.
fn with_unreduced_x(point: &EncodedPoint) -> Option<EncodedPoint> {
    Some(unreduced(point, 0)).filter(|point| point.0[0] >> 5 == 0)
}

fn with_small_parts(valid: &EncodedPoint) -> [EncodedPoint; 3] {
    [order_three(), -order_three(), torsion()].map(|part| plus(valid, part))
}

/// Encodings close to `valid` that are no member of the group.
fn invalid_points(valid: &EncodedPoint) -> Vec<EncodedPoint> {
    let flip = |flag: u8| {
        let mut bytes = valid.0;
        bytes[0] ^= flag;
        EncodedPoint(bytes)
    };
    let (mut off_curve, mut compressed) = (*valid, *valid);
    off_curve.0[95] ^= 1;
    compressed.0[..48].copy_from_slice(&valid.compress().0);
    let mut points = vec![
        encode(G1Projective::identity()),
        EncodedPoint(with_x(COMPRESSED | INFINITY | NEGATED, 0)),
        EncodedPoint([0; 96]),
        EncodedPoint([0xff; 96]),
        off_curve,
        compressed,
        unreduced(valid, 48),
        flip(NEGATED),
        flip(COMPRESSED),
        flip(INFINITY),
        encode(order_three()),
        encode(torsion()),
    ];
    points.extend(with_small_parts(valid));
    points.extend(with_unreduced_x(valid));
    points
}

/// Signed messages under a few keys, in turn. The same signatures are checked blind and open.
struct Notes {
    keys: Vec<PublicKey>,
    messages: Vec<[u8; 32]>,
    signatures: Vec<EncodedPoint>,
}

impl Notes {
    fn new(count: usize, key_count: usize) -> Self {
        let mut rng = rng();
        let keys: Vec<_> = (0..key_count).map(|_| bls::deal(1, 1, &mut rng).0).collect();
        let messages: Vec<[u8; 32]> =
            (0..count).map(|_| std::array::from_fn(|_| rng.next_u32() as u8)).collect();
        let signatures =
            messages.iter().zip(keys.iter().cycle()).map(|(m, key)| key.sign_message(m)).collect();
        Self { keys: keys.iter().map(SecretKey::public).collect(), messages, signatures }
    }

    /// Asserts that every kind of check refuses exactly the items `expected`.
    fn assert_invalid(&self, expected: &[usize], rng: &mut ChaCha20Rng) {
        self.assert_verdicts(expected, expected, rng);
    }

    /// The same, where the checks of notes refuse other items than those of blind signatures.
    fn assert_verdicts(&self, as_notes: &[usize], expected: &[usize], rng: &mut ChaCha20Rng) {
        let open: Vec<_> = (self.keys.iter().cycle().zip(&self.messages).zip(&self.signatures))
            .map(|((key, message), signature)| (key, message, signature))
            .collect();
        let by_one = Blinding::from_seed(&with_x(0, 1));
        let points: Vec<_> = self.messages.iter().map(|message| by_one.blind(message)).collect();
        let blind: Vec<_> =
            open.iter().zip(&points).map(|(item, point)| (item.0, point, item.2)).collect();

        assert_eq!(bls::find_invalid(&open, rng), as_notes);
        let groups: Vec<_> = (0..open.len()).map(|index| index / 3).collect();
        let mut spoiled: Vec<_> = as_notes.iter().map(|index| groups[*index]).collect();
        spoiled.dedup();
        assert_eq!(
            bls::find_invalid_groups(&open, &groups, &mut vec![None; open.len()], rng),
            spoiled
        );
        assert_eq!(bls::find_invalid_blind(&blind, rng), expected);
        assert_eq!(bls::all_valid(&open, rng), as_notes.is_empty());
        assert_eq!(bls::all_valid_blind(&blind, rng), expected.is_empty());

        let vouched: Vec<_> = points.iter().map(BlindedMessage::encode).collect();
        let items: Vec<_> =
            open.iter().zip(&vouched).map(|(it, point)| (it.0, point, it.2)).collect();
        assert_eq!(bls::find_invalid_vouched(&items, rng), expected);
        let alone = Combiner::new(&[0], 1).unwrap();
        let combined: Option<Vec<_>> = alone.combine_rows(&self.signatures).into_iter().collect();
        let is_valid = combined.is_some_and(|combined| {
            let items: Vec<_> =
                items.iter().zip(&combined).map(|(it, sum)| (it.0, it.1, sum)).collect();
            bls::all_valid_combined(&items, rng)
        });
        assert_eq!(is_valid, expected.is_empty());
        for index in (0..open.len()).filter(|index| *index < 4 || expected.contains(index)) {
            let (key, message, signature) = open[index];
            assert_eq!(key.verify(message, signature), !as_notes.contains(&index));
            assert_eq!(key.verify_blind(&points[index], signature), !expected.contains(&index));
        }
    }
}

#[test]
fn an_invalid_point_is_never_signed_unblinded_or_accepted() {
    let mut notes = Notes::new(12, 2);
    let (index, valid) = (notes.signatures.iter().copied().enumerate())
        .find(|(_, signature)| with_unreduced_x(signature).is_some())
        .unwrap();
    assert_eq!(BlindedMessage::decode(&valid).unwrap().encode(), valid);
    let key = bls::deal(1, 1, &mut rng()).0;
    for point in invalid_points(&valid) {
        assert_eq!(BlindedMessage::decode(&point), None, "{point}");
        for key in [None, Some(&key)] {
            assert_eq!(bls::check_and_sign(&[(key, &point); 9]), [Outcome::Invalid; 9]);
        }
        assert_eq!(Blinding::from_seed(&[1; 64]).unblind(&point), None);
        notes.signatures[index] = point;
        let is_a_note = with_small_parts(&valid).contains(&point);
        notes.assert_verdicts(&[index][..usize::from(!is_a_note)], &[index], &mut rng());
    }
}

#[test]
fn compressing_agrees_with_another_library_and_repairs_nothing() {
    for signature in Notes::new(8, 1).signatures {
        let compressed = G1Affine::from(decode(&signature).unwrap()).to_compressed();
        assert_eq!(signature.compress().0, compressed);
        assert_eq!(CompressedPoint(compressed).decompress(), Some(signature));
        for point in invalid_points(&signature) {
            assert!(point.compress().decompress().is_none_or(|back| back == point), "{point}");
        }
    }
    let off_curve = (1..).find(|&x| point_at(x).is_none()).unwrap();
    for (flags, x) in [(COMPRESSED | INFINITY, 0), (COMPRESSED, off_curve), (0, 4)] {
        assert_eq!(CompressedPoint(with_x(flags, x)).decompress(), None);
    }
}

#[test]
fn a_part_of_order_three_gets_the_same_verdict_whatever_the_weights() {
    let (mut notes, mut rng) = (Notes::new(2, 1), rng());
    notes.signatures[1] = plus(&notes.signatures[1], order_three());
    for _ in 0..30 {
        notes.assert_verdicts(&[], &[1], &mut rng);
    }
}

#[test]
fn errors_that_cancel_in_a_plain_sum_are_both_found() {
    for other in [1, 3] {
        let mut notes = Notes::new(9, 3);
        notes.signatures[0] = plus(&notes.signatures[0], G1Projective::generator());
        notes.signatures[other] = plus(&notes.signatures[other], -G1Projective::generator());
        notes.assert_invalid(&[0, other], &mut rng());

        let mut notes = Notes::new(9, 3);
        notes.signatures.swap(0, other);
        notes.assert_invalid(&[0, other], &mut rng());
    }
}

#[test]
fn the_search_finds_exactly_the_forged_items() {
    let mut rng = rng();
    let shapes = [(0, 1), (1, 1), (2, 1), (5, 5), (31, 1), (33, 1), (70, 7)];
    for ((count, key_count), percent) in
        shapes.into_iter().flat_map(|s| [(s, 0), (s, 20), (s, 100)])
    {
        let mut notes = Notes::new(count, key_count);
        let forged: Vec<usize> = (0..count).filter(|_| rng.next_u32() % 100 < percent).collect();
        for &index in &forged {
            notes.signatures[index] = encode(-decode(&notes.signatures[index]).unwrap());
        }
        notes.assert_invalid(&forged, &mut rng);
    }
}

#[test]
fn a_few_bad_items_are_found_among_a_thousand() {
    let mut notes = Notes::new(1000, 20);
    notes.signatures[0] = notes.signatures[20];
    notes.signatures[500] = EncodedPoint([0; 96]);
    notes.messages[999][0] ^= 1;
    notes.assert_invalid(&[0, 500, 999], &mut rng());
}

#[test]
fn repeated_items_are_valid_and_a_batch_of_only_invalid_points_is_not() {
    let mut notes = Notes::new(40, 1);
    notes.messages.fill([0; 32]);
    notes.signatures.fill(bls::deal(1, 1, &mut rng()).0.sign_message(&[0; 32]));
    notes.assert_invalid(&[], &mut rng());

    notes.signatures.fill(encode(G1Projective::identity()));
    notes.assert_invalid(&Vec::from_iter(0..40), &mut rng());
}

#[test]
fn combining_a_share_with_a_small_order_part_gives_the_right_signature_or_none() {
    let (whole, keys) = bls::deal(7, 5, &mut rng());
    let blinded = Blinding::from_seed(&[1; 64]).blind(&[2; 32]);
    let right = bls::sign_all(&[(&whole, &blinded)])[0];
    let (mut survived, mut refused) = (0, 0);
    for mask in (0..128u8).filter(|mask| mask.count_ones() == 5) {
        let signers: Vec<u8> = (0..7).filter(|signer| mask >> signer & 1 == 1).collect();
        let combiner = Combiner::new(&signers, 7).unwrap();
        let work: Vec<_> = signers.iter().map(|&s| (&keys[usize::from(s)], &blinded)).collect();
        let honest = bls::sign_all(&work);
        for liar in 0..5 {
            for point in invalid_points(&honest[liar]) {
                let mut shares = honest.clone();
                shares[liar] = point;
                let alone = combiner.combine_all(&[&shares])[0];
                assert_eq!(combiner.combine_all(&[&shares, &honest]), [alone, Some(right)]);
                match alone {
                    Some(signature) if signature == right => survived += 1,
                    Some(signature) => panic!("{point} led to {signature}"),
                    None => refused += 1,
                }
            }
        }
    }
    assert!(survived > 0 && refused > 0);
}

/// A batch of 30 is large enough for its sums to be tested in place of its points.
#[test]
fn a_divided_share_with_a_small_order_part_gives_the_right_signature_or_fails_its_batch() {
    let (mut rng, divisor) = (rng(), bls::Divisor::new(7));
    let (whole, keys) = bls::deal(7, 5, &mut rng);
    let (key, blinded) = (whole.public(), Blinding::from_seed(&[1; 64]).blind(&[2; 32]));
    let (message, right) = (blinded.encode(), bls::sign_plainly(&whole, &blinded));
    let sign = |key: &SecretKey| bls::sign_plainly(&key.divided(divisor), &blinded);
    let all: Vec<_> = keys.iter().map(sign).collect();
    for mask in (0..128u8).filter(|mask| mask.count_ones() == 5) {
        let signers: Vec<u8> = (0..7).filter(|signer| mask >> signer & 1 == 1).collect();
        let combiner = Combiner::for_divided(&signers, 7, divisor).unwrap();
        let honest: Vec<_> = signers.iter().map(|signer| all[usize::from(*signer)]).collect();
        for (error, rows) in [(order_three(), 30), (torsion(), 30), (torsion(), 1)] {
            let (mut shares, liar) = (honest.repeat(rows), usize::from(mask) % 5);
            shares[liar] = plus(&shares[liar], error);
            let combined: Vec<_> = combiner.combine_rows(&shares).into_iter().flatten().collect();
            let items: Vec<_> = combined.iter().map(|it| (&key, &message, it)).collect();
            let is_right = combined.iter().all(|it| it.encode() == right);
            assert_eq!((combined.len(), is_right), (rows, error == order_three()));
            assert_eq!(bls::all_valid_combined(&items, &mut rng), is_right);
        }
    }
}

#[test]
fn shares_that_add_up_to_infinity_combine_to_nothing() {
    // The coefficients of the first two guardians are 2 and -1.
    let share = G1Projective::generator();
    let shares = [encode(share), encode(share + share)];
    assert_eq!(Combiner::new(&[0, 1], 4).unwrap().combine_all(&[&shares]), [None]);
}

#[test]
fn a_public_key_must_be_a_finite_member_of_g2() {
    let on_curve = |bytes: &[u8; 96]| G2Affine::from_compressed_unchecked(bytes).is_some().into();
    let candidates = || (0..).map(|x| with_x(COMPRESSED, x));
    let outside_subgroup = candidates().find(on_curve).unwrap();
    let off_curve = candidates().find(|bytes| !on_curve(bytes)).unwrap();
    for bytes in [G2Affine::identity().to_compressed(), [0; 96], outside_subgroup, off_curve] {
        assert_eq!(PublicKey::decode(&EncodedKey(bytes)), None);
    }
    let generator = PublicKey::decode(&EncodedKey(G2Affine::generator().to_compressed()));
    assert_eq!(generator, SecretKey::from_bytes(&with_x(0, 1)).as_ref().map(SecretKey::public));
    assert!(generator.is_some());
}

#[test]
fn a_secret_key_is_above_zero_and_below_the_group_order() {
    let mut bytes: [u8; 32] = hex::decode(GROUP_ORDER).unwrap().try_into().unwrap();
    assert!(SecretKey::from_bytes(&bytes).is_none());
    assert!(SecretKey::from_bytes(&[0; 32]).is_none());
    bytes[31] -= 1;
    assert_eq!(SecretKey::from_bytes(&bytes).unwrap().to_bytes(), bytes);
}

#[test]
fn a_blinding_seed_of_zeros_does_not_blind_to_infinity() {
    let blinded = Blinding::from_seed(&[0; 64]).blind(&[1; 32]);
    assert_eq!(BlindedMessage::decode(&blinded.encode()), Some(blinded));
}
