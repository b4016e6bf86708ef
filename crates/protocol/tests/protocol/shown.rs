//! A receipt that is shown to a guardian can halt it, so only a true one may count.

use harbormint_protocol::*;

use crate::mint::{MINT, acceptance};

#[test]
fn a_shown_receipt_takes_t_signers_and_no_summary_but_its_own() {
    let [own, other] = ["own", "other"].map(|name| MINT.sign(&MINT.draft(name, &[0], &[0])));
    let show = |signers, request: Option<&Request>| ShownReceipt {
        receipt: MINT.certify(acceptance(own.id(MINT.federation().id()), 9), 0..signers),
        summary: request.map(Request::summary),
        seatings: Vec::new(),
    };
    assert_eq!(show(5, None).position(), Position(9));
    let holds = |signers| {
        [None, Some(&own), Some(&other)].map(|it| show(signers, it).verify(MINT.federation()))
    };
    assert_eq!([holds(5), holds(4)], [[true, true, false], [false; 3]]);
}

#[test]
fn each_redemption_has_a_ledger_key_of_its_own() {
    assert_ne!(RequestId([1; 32]).redemption_key(), RequestId([2; 32]).redemption_key());
    assert_ne!(RequestId([1; 32]).redemption_key(), Serial([1; 32]).ledger_key());
}
