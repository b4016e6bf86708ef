//! The checker on a mint that has a fee.

use std::{sync::Arc, time::Duration};

use harbormint_crypto::{
    bls::{self, BlindedMessage},
    ed25519::SigningKey,
};
use harbormint_protocol::*;
use harbormint_seeds as seeds;
use harbormint_testkit::{
    draft::Draft,
    history::{Books, Effort, Event, Promise, Recorder},
};

use crate::mint::OPENING;

/// The promises that are broken if, at a fee of 3, a note of 32 buys notes of these exponents and
/// the books then say that `fee` less is outstanding.
fn broken(exponents: &[u8], fee: u64) -> Vec<Promise> {
    let dealt = Dealt::new(4, &mut seeds::rng(), |charter| charter.note_fee = NoteFee(Amount(3)));
    let dealt = dealt.unwrap();
    let (federation, denomination) = (&dealt.federation, |e| Denomination::new(e).unwrap());
    let note = dealt.mint(denomination(5), SigningKey::from_seed([1; 32]));
    let request =
        Draft::new(federation, exponents.iter().copied().map(denomination), &mut seeds::rng())
            .spend(&[note]);

    let (id, position) = (request.id(federation.id()), Position(OPENING.mark.position.0 + 1));
    let mark =
        LedgerHead { position, head: hash("harbormint/1/head", &(OPENING.mark.head, 0u8, id)) };
    let say = |guardian: u8, statement| {
        let header = Header { guardian: GuardianId(guardian), mark };
        let identity = &dealt.guardians[usize::from(guardian)].identity;
        Bulletin::sign(identity, federation.id(), header, vec![statement])
    };
    let fact = Acceptance { id, position, payout: None };
    let receipt =
        Receipt::new(fact, (0..3).map(|g| say(g, fact.statement()).attestation(0)).collect());
    let sign = |output: &Output| {
        let key = &dealt.mint_keys[usize::from(output.denomination.exponent())];
        bls::sign_all(&[(key, &BlindedMessage::decode(&output.blinded).unwrap())])
    };
    let signatures = request.terms.outputs.iter().flat_map(sign).collect();
    let reading = Reading { nonce: Nonce([0; 32]), position, items: Vec::new() };
    let outstanding = Amount(OPENING.outstanding.0 - fee);

    let recorder = Recorder::in_memory(Arc::new(federation.clone()), OPENING);
    let record = |event| recorder.record(Duration::ZERO, &event);
    record(Event::Sent { bytes: encode(&request), suspect: false });
    record(Event::Outcome { outcome: Outcome::Accepted(receipt), signatures });
    for guardian in 0..4 {
        let attested = say(guardian, Statement::Checked(reading.clone())).attested(0).into();
        record(Event::Closing {
            attested,
            books: Books { position, outstanding, unpaid: Amount::ZERO },
        });
    }
    recorder.finish().unwrap().check(Effort::Full).unwrap().breaches.into_keys().collect()
}

#[test]
fn a_fee_must_be_paid_and_booked_exactly() {
    assert_eq!(broken(&[4, 3], 8), []);
    assert_eq!(broken(&[4, 3], 6), [Promise::TrueBooks]);
    assert_eq!(broken(&[5], 0), [Promise::OnlySoundRequests]);
    assert_eq!(broken(&[4], 16), [Promise::OnlySoundRequests]);
}
