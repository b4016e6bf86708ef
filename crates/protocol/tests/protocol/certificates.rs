//! How many guardians it takes, and that each counts once.

use harbormint_protocol::*;

use crate::mint::{MINT, acceptance, key, refusal};

const ID: RequestId = RequestId([1; 32]);

fn smallest_quorum<F: Fact>(fact: F) -> Option<u8> {
    (0..=7).find(|&signers| MINT.certify(fact, 7 - signers..7).verify(MINT.federation()))
}

#[test]
fn receipts_deposits_and_refusals_take_t_guardians() {
    let claim = key("claim").public();
    let deposit = Deposit { transfer: TransferId([1; 32]), amount: Amount(1), claim };
    assert_eq!(smallest_quorum(acceptance(ID, 1)), Some(5));
    assert_eq!(smallest_quorum(deposit), Some(5));
    assert_eq!(smallest_quorum(refusal(ID)), Some(5));
}

#[test]
fn a_guardian_counts_once() {
    assert!(!MINT.certify(acceptance(ID, 1), [0, 1, 2, 3, 3]).verify(MINT.federation()));
    let mut apart = MINT.certify(acceptance(ID, 1), 0..4);
    apart.attestations.push(apart.attestations[0].clone());
    assert!(!apart.verify(MINT.federation()));
}

#[test]
fn a_receipt_cannot_be_bent_to_another_fact() {
    let changes: [fn(&mut Receipt); 5] = [
        |receipt| receipt.fact.id.0[0] ^= 1,
        |receipt| receipt.fact.position.0 += 1,
        |receipt| {
            receipt.fact.payout = Some(Payout { account: Account([0; 32]), amount: Amount(1) })
        },
        |receipt| receipt.attestations[5].signature.0[0] ^= 1,
        |receipt| receipt.attestations[5].header.guardian = GuardianId(6),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut receipt = MINT.certify(acceptance(ID, 1), 0..6);
        change(&mut receipt);
        assert!(!Outcome::Accepted(receipt).verify(MINT.federation()), "change {number}");
    }
}

#[test]
fn acceptances_make_no_refusal() {
    let attestations = MINT.certify(acceptance(ID, 1), 0..7).attestations;
    assert!(
        !Outcome::Refused(Certificate::new(refusal(ID), attestations)).verify(MINT.federation())
    );
}

#[test]
fn only_the_reserve_can_say_that_a_payout_is_made() {
    let (federation, reserve) = (MINT.federation(), &MINT.0.reserve);
    let paid = Paid::sign(reserve, federation.id(), vec![ID]);
    assert!(paid.verify(federation));
    assert!(!Paid { requests: vec![RequestId([2; 32])], ..paid }.verify(federation));
    assert!(!Paid { requests: vec![ID, RequestId([2; 32])], ..paid }.verify(federation));
    assert!(!Paid::sign(reserve, FederationId([0; 32]), vec![ID]).verify(federation));
    assert!(
        !Paid::sign(&MINT.0.guardians[0].identity, federation.id(), vec![ID]).verify(federation)
    );
}
