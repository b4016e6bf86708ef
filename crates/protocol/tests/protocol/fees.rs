//! What a request must leave to a mint that has a fee.

use std::sync::LazyLock;

use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::mint::{Mint, key};

static MINT: LazyLock<Mint> = LazyLock::new(|| {
    let charge = |charter: &mut Charter| charter.note_fee = NoteFee(Amount(3));
    Mint(Dealt::new(4, &mut ChaCha20Rng::seed_from_u64(0), charge).unwrap())
});

fn payout(amount: u64) -> Option<Payout> {
    (amount > 0).then_some(Payout { account: Account([1; 32]), amount: Amount(amount) })
}

/// The payouts with which a note of 32 may be spent on notes of these exponents.
fn payouts_allowed(outputs: &[u8]) -> Vec<u64> {
    let mut draft = MINT.draft("fee", &[5], outputs);
    let is_allowed = |&amount: &u64| {
        draft.terms.payout = payout(amount);
        let verdict = MINT.verify(&MINT.sign(&draft));
        assert!(matches!(verdict, Ok(()) | Err(Rejection::Unbalanced)));
        verdict.is_ok()
    };
    (0..40).filter(is_allowed).collect()
}

#[test]
fn each_new_note_pays_and_only_a_rest_that_buys_no_note_may_be_left() {
    assert_eq!(payouts_allowed(&[]), [29, 30, 31, 32]);
    assert_eq!(payouts_allowed(&[4]), [10, 11, 12, 13]);
    assert_eq!(payouts_allowed(&[4, 3]), [0, 1, 2]);
    assert_eq!(payouts_allowed(&[5]), [0; 0]);
}

#[test]
fn notes_worth_less_than_the_fee_are_redeemed_in_full() {
    let mut draft = MINT.draft("small", &[0, 0, 1], &[]);
    draft.terms.payout = payout(4);
    assert_eq!(MINT.verify(&MINT.sign(&draft)), Ok(()));
}

#[test]
fn a_deposit_that_goes_straight_out_again_pays_too() {
    let (mut draft, claim) = (MINT.draft("deposit", &[], &[]), key("claim"));
    let fact = Deposit { transfer: TransferId([3; 32]), amount: Amount(10), claim: claim.public() };
    for (amount, verdict) in [(10, Err(Rejection::Unbalanced)), (7, Ok(()))] {
        draft.terms.payout = payout(amount);
        let (id, deposit) = (MINT.federation().id(), MINT.certify(fact, 0..3));
        let request = Request::deposit(id, deposit, &claim, draft.terms.clone(), &draft.tag);
        assert_eq!(MINT.verify(&request), verdict);
    }
}
