//! The ledger's rules, against a model that is too simple to be wrong.

#![allow(clippy::unwrap_used)]

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use harbormint_crypto::{bls::EncodedPoint, ed25519::SigningKey};
use harbormint_ledger::{Books, Decision, Imbalance, View, keys};
use harbormint_protocol::{
    Account, Amount, Conflict, Dealt, Denomination, Inputs, LedgerKey, Note, Output, Payout,
    Position, Request, Serial, Tag, Terms, Verified, VerifiedEntry,
};
use proptest::prelude::*;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

static DEALT: LazyLock<Dealt> =
    LazyLock::new(|| Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(1), |_| ()).unwrap());

struct Ledger {
    books: Books,
    store: BTreeMap<LedgerKey, Bytes>,
}

impl Ledger {
    fn owing(amount: u64) -> Self {
        let (id, keyset) = (DEALT.federation.id(), DEALT.federation.active_keyset().id());
        Self { books: Books::opening(id, Position(0), keyset, Amount(amount)), store: [].into() }
    }

    fn view(&self, keys: Vec<LedgerKey>) -> View {
        let values = keys.iter().map(|key| self.store.get(key).cloned()).collect();
        View::new(keys, values)
    }

    /// Each request's position, or what it lost on.
    fn apply(
        &mut self,
        entries: &[VerifiedEntry],
    ) -> Result<Vec<Result<u64, Conflict>>, Imbalance> {
        let applied = self.books.apply(self.view(keys(entries)), entries)?;
        self.store.extend(applied.inserts);
        let outcome = |decision| match decision {
            Decision::Accepted(accepted) => Ok(accepted.acceptance().position.0),
            Decision::Refused(refusal) => Err(refusal.conflict),
        };
        Ok(applied.decisions.into_iter().map(outcome).collect())
    }
}

/// Spends notes of one unit. The ledger checks no signatures, so there are none.
fn request(tag: u8, serials: &[u8]) -> Request {
    let keyset = DEALT.federation.active_keyset().id();
    let (denomination, point) = (Denomination::new(0).unwrap(), EncodedPoint([0; 96]));
    let note = |&n: &u8| Note { keyset, denomination, serial: Serial([n; 32]), signature: point };
    let outputs = vec![Output { denomination, blinded: point }; serials.len()];
    let terms = Terms { tag: Tag([tag; 32]), keyset, outputs, payout: None };
    Request { inputs: Inputs::Notes(serials.iter().map(note).collect()), terms, witnesses: vec![] }
}

fn entry(request: Request) -> VerifiedEntry {
    VerifiedEntry::Request(Arc::new(Verified::by_vouchers(&DEALT.federation, Arc::new(request))))
}

#[test]
fn of_a_triangle_one_wins_and_the_third_note_stays_spendable() {
    let requests =
        [request(1, &[1, 2]), request(2, &[2, 3]), request(3, &[3, 1]), request(2, &[3])];
    let lost = Err(Conflict::InputSpent);
    assert_eq!(Ledger::owing(3).apply(&requests.map(entry)), Ok(vec![Ok(1), lost, lost, Ok(2)]));
}

#[test]
fn only_the_accepted_outputs_can_be_signed() {
    let (mut ledger, sent) = (Ledger::owing(1), request(1, &[1]));
    let collect = |ledger: &Ledger, request: &Request| {
        let view = ledger.view(vec![request.terms.tag.ledger_key()]);
        view.accepted(DEALT.federation.id(), request.summary()).is_some()
    };
    assert!(!collect(&ledger, &sent));
    ledger.apply(&[entry(sent.clone())]).unwrap();
    assert!(collect(&ledger, &sent));

    let mut swapped = sent;
    swapped.terms.outputs[0].blinded = EncodedPoint([1; 96]);
    assert!(!collect(&ledger, &swapped));
}

#[test]
fn a_payout_is_owed_until_it_is_acknowledged_once() {
    let (mut ledger, mut redeem) = (Ledger::owing(2), request(1, &[1, 2]));
    let account = Account(SigningKey::from_seed([7; 32]).public().0);
    redeem.terms.outputs.pop();
    redeem.terms.payout = Some(Payout { account, amount: Amount(1) });
    let paid = VerifiedEntry::Paid(redeem.id(DEALT.federation.id()));

    ledger.apply(&[entry(redeem.clone())]).unwrap();
    assert_eq!((ledger.books.redeemed(), ledger.books.unpaid().len()), (1, 1));
    assert_eq!(ledger.apply(&[paid.clone(), paid, entry(redeem)]), Ok(vec![Ok(1)]));
    assert_eq!((ledger.books.redeemed(), ledger.books.unpaid().len()), (1, 0));
    assert_eq!(ledger.books.mark().position, Position(2));
}

#[test]
fn a_fee_is_booked_once_and_only_if_the_request_wins() {
    let paying = |tag, serials: &[u8]| {
        let mut request = request(tag, serials);
        request.terms.outputs.truncate(1);
        entry(request)
    };
    let mut ledger = Ledger::owing(9);
    ledger.apply(&[paying(1, &[1, 2, 3]), paying(1, &[1, 2, 3]), paying(2, &[3, 4])]).unwrap();
    assert_eq!(ledger.books.fees(), 2);
    assert!(ledger.books.outstanding().values().eq([&Amount(7)]));
}

#[test]
fn a_request_that_makes_money_stops_the_ledger() {
    let mut request = request(1, &[1]);
    request.terms.outputs.push(request.terms.outputs[0]);
    assert_eq!(Ledger::owing(9).apply(&[entry(request)]), Err(Imbalance(Position(1))));
}

#[test]
fn spending_more_than_was_ever_issued_stops_the_ledger() {
    assert_eq!(Ledger::owing(1).apply(&[entry(request(1, &[1, 2]))]), Err(Imbalance(Position(1))));
}

#[test]
#[should_panic(expected = "looks up every key")]
fn a_key_that_was_not_looked_up_is_not_taken_for_unspent() {
    View::new(vec![], vec![]).holds(&[0; 16]);
}

proptest! {
    #[test]
    fn outcomes_follow_the_order_however_it_is_cut_into_batches(
        order in prop::collection::vec((0..12u8, prop::collection::btree_set(0..20u8, 1..3)), 1..60),
        batch_len in 1..20usize,
    ) {
        let mut accepted: Vec<(u8, BTreeSet<u8>)> = Vec::new();
        let mut model = |request: (u8, BTreeSet<u8>)| {
            if let Some(index) = accepted.iter().position(|earlier| *earlier == request) {
                Ok(index as u64 + 1)
            } else if accepted.iter().any(|earlier| !earlier.1.is_disjoint(&request.1)) {
                Err(Conflict::InputSpent)
            } else if accepted.iter().any(|earlier| earlier.0 == request.0) {
                Err(Conflict::TagUsed)
            } else {
                accepted.push(request);
                Ok(accepted.len() as u64)
            }
        };
        let expected: Vec<_> = order.iter().cloned().map(&mut model).collect();

        let entries: Vec<_> = order
            .iter()
            .map(|(tag, serials)| entry(request(*tag, &Vec::from_iter(serials.iter().copied()))))
            .collect();
        let (mut whole, mut cut) = (Ledger::owing(20), Ledger::owing(20));
        prop_assert_eq!(&whole.apply(&entries).unwrap(), &expected);
        let pieces = entries.chunks(batch_len).flat_map(|batch| cut.apply(batch).unwrap());
        prop_assert_eq!(pieces.collect::<Vec<_>>(), expected);
        prop_assert_eq!((whole.books, whole.store), (cut.books, cut.store));
    }
}
