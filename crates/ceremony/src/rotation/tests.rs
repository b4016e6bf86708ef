use std::sync::{Arc, LazyLock};

use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::Random;
use harbormint_crypto::{
    agreement::Disclosure,
    bls::{self, EncodedKey, PublicKey, SecretKey},
    ed25519::SigningKey,
};
use harbormint_protocol::{Dealing, DealingBody, Dealt, Digest, GuardianId, KeysetSpec};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::*;

static MINT: LazyLock<Dealt> =
    LazyLock::new(|| Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(0), |_| {}).unwrap());

static DEALINGS: LazyLock<Vec<Arc<Dealing>>> = LazyLock::new(|| {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let deal = |id| deal(&MINT.federation, Digest([1; 32]), guardian(id), rng).unwrap().into();
    [6, 0, 2, 3, 5].map(deal).into()
});

static SPEC: LazyLock<KeysetSpec> = LazyLock::new(|| {
    let all = DEALINGS.iter().map(|it| Commitments::of(it, &MINT.federation).unwrap());
    keyset(Vec::from_iter(all).iter())
});

fn guardian(id: u8) -> (GuardianId, &'static SigningKey) {
    (GuardianId(id), &MINT.guardians[usize::from(id)].identity)
}

fn are_shares_of(id: u8, shares: &[SecretKey]) -> bool {
    let public = SPEC.denominations.iter().map(|keys| keys.shares[usize::from(id)]);
    shares.iter().map(|share| share.public().encode()).eq(public)
}

/// Guardian 6's dealing after `change`, signed anew. Its new ephemeral key spoils all its shares.
fn forged(change: impl FnOnce(&mut DealingBody)) -> Arc<Dealing> {
    let ephemeral = SigningKey::from_seed([9; 32]);
    let mut body = DealingBody { ephemeral: ephemeral.public(), ..DEALINGS[0].body.clone() };
    change(&mut body);
    let signatures = [guardian(6).1, &ephemeral].map(|key| key.sign(&body.digest().0));
    Dealing { body, signatures }.into()
}

fn culprit(dealing: &Arc<Dealing>, accuser_and_key: Option<(u8, u8)>) -> Option<u8> {
    let complaint = accuser_and_key.map(|(accuser, key)| {
        (GuardianId(accuser), Disclosure::new(guardian(key).1, &dealing.body.ephemeral).unwrap())
    });
    FalseDealing { dealing: dealing.clone(), complaint }.culprit(&MINT.federation).map(|it| it.0)
}

#[test]
fn five_dealings_give_all_seven_their_shares_of_keys_that_take_five() {
    assert!((0..7).all(|id| are_shares_of(id, &open(&DEALINGS, guardian(id), |_| true).unwrap())));
    assert!(!are_shares_of(1, &open(&DEALINGS, (GuardianId(1), guardian(2).1), |_| true).unwrap()));
    let decode = |key: &EncodedKey| PublicKey::decode(key).unwrap();
    for keys in &SPEC.denominations {
        assert!(bls::is_sharing(
            &decode(&keys.mint),
            &Vec::from_iter(keys.shares.iter().map(decode)),
            5
        ));
    }
}

#[test]
fn a_false_dealing_names_its_dealer_and_a_true_one_never_does() {
    for complaint in [None, Some((1, 1)), Some((1, 2)), Some((9, 1))] {
        assert_eq!(culprit(&DEALINGS[0], complaint), None);
    }
    let false_shares = forged(|_| {});
    assert_eq!([None, Some((1, 1))].map(|it| culprit(&false_shares, it)), [None, Some(6)]);

    let other = &DEALINGS[1].body;
    let false_in_public = [
        forged(|it| it.commitments[195] = other.commitments[195]),
        forged(|it| it.commitments[1] = EncodedKey([0; 96])),
        forged(|it| (it.commitments, it.proof) = (other.commitments.clone(), other.proof)),
    ];
    assert!(false_in_public.iter().all(|it| culprit(it, None) == Some(6)));

    let mut tampered = Dealing::clone(&DEALINGS[0]);
    tampered.body.shares[1].0[0][31] ^= 1;
    assert_eq!(culprit(&tampered.into(), Some((1, 1))), None);
}

#[test]
fn no_dealer_can_draw_a_complaint_that_opens_the_shares_of_another() {
    assert!(!forged(|it| it.ephemeral = DEALINGS[1].body.ephemeral).verify(&MINT.federation));
}

#[test]
fn any_five_repair_a_share_and_one_false_piece_shows() {
    for helpers in [[0, 2, 3, 4, 5], [2, 3, 4, 5, 6]].map(|it| it.map(GuardianId)) {
        let (federation, asker) = (&MINT.federation, GuardianId(1));
        let repair = Repair {
            federation,
            keyset: SPEC.id(),
            asker,
            recipient: guardian(1).1.public(),
            helpers: &helpers,
        };
        let piece =
            |id| repair.piece(guardian(id), &open(&DEALINGS, guardian(id), |_| true).unwrap());
        let mut pieces = Vec::from_iter((0..7).map(piece));
        let join = |pieces: &[Option<_>], key| repair.join(key, |it| pieces[it.index()].as_ref());
        assert!(are_shares_of(1, &join(&pieces, guardian(1).1).unwrap()));
        assert!(!are_shares_of(1, &join(&pieces, guardian(2).1).unwrap()));
        pieces[3].as_mut().unwrap().0[39][31] ^= 1;
        assert!(!are_shares_of(1, &join(&pieces, guardian(1).1).unwrap()));
        pieces[3] = None;
        assert!(join(&pieces, guardian(1).1).is_none());
    }
}

#[test]
fn nobody_helps_in_a_repair_by_fewer_than_five() {
    let (federation, asker) = (&MINT.federation, GuardianId(1));
    for helpers in [&[GuardianId(0)][..], &[GuardianId(0); 5]] {
        let repair = Repair {
            federation,
            keyset: SPEC.id(),
            asker,
            recipient: guardian(1).1.public(),
            helpers,
        };
        assert_eq!(
            repair.piece(guardian(0), &open(&DEALINGS, guardian(0), |_| true).unwrap()),
            None
        );
    }
}

/// Guardian 1 deals last, and cancels what the others have dealt to its accomplice, guardian 3.
#[test]
fn a_cheat_that_deals_last_cannot_make_the_sum_useless() {
    let (federation, rng) = (&MINT.federation, &mut ChaCha20Rng::seed_from_u64(2));
    let honest = |id| deal(federation, Digest([1; 32]), guardian(id), rng).unwrap().into();
    let mut dealings = Vec::from([6, 0, 2, 5].map(honest));
    let aimed = dealing::add_up(&dealings, guardian(3)).unwrap().0.map(|share| {
        let mut values = Vec::from_iter((0..5).map(|_| Scalar::random(&mut *rng)));
        values[4] = -share;
        values
    });
    let last =
        dealing::share_polynomials(federation, Digest([1; 32]), guardian(1), (aimed, None), rng);
    dealings.push(last.unwrap().into());
    assert!((0..7).all(|id| culprit(&dealings[4], Some((id, id))).is_none()));

    // Guardians check dealings in another order than the ledger's.
    let public = dealings.iter().rev().map(|it| Commitments::of(it, federation).unwrap());
    let spec = keyset(Vec::from_iter(public).iter());
    assert!(federation.could_add(&spec), "the sum is useless");
    for id in 0..7 {
        let keys = || spec.denominations.iter().map(|keys| keys.shares[usize::from(id)]);
        let are_true = |it: &[SecretKey]| it.iter().map(|it| it.public().encode()).eq(keys());
        assert!(open(&dealings, guardian(id), are_true).is_some());
    }
    let decode = |key: &EncodedKey| PublicKey::decode(key).unwrap();
    for keys in &spec.denominations {
        let shares = Vec::from_iter(keys.shares.iter().map(decode));
        assert!(bls::is_sharing(&decode(&keys.mint), &shares, 5));
    }
}
