//! The ledger's rules, against a model that is too simple to be wrong.

#![allow(clippy::unwrap_used)]

mod amendments;
mod books;
mod pin;
mod replacement;
mod rotation;
mod second_tags;
mod version_0;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use harbormint_crypto::{
    bls::EncodedPoint,
    ed25519::{Signature, SigningKey},
};
use harbormint_ledger::{
    Books, Decision, Imbalance, Ordered, ReadSet, RequestStatus, Settled, keys, receipt_key,
};
use harbormint_protocol::{
    Acceptance, Account, Amount, Certificate, Conflict, Dealt, Denomination, Deposit, GuardianId,
    Inputs, KeysetId, LedgerKey, Note, Output, Payout, Position, Rejection, Request, Serial,
    ShownReceipt, Tag, Terms, TransferId, Verified, VerifiedEntry,
};
use proptest::prelude::*;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

static DEALT: LazyLock<Dealt> = LazyLock::new(|| deal(0));

fn deal(note_fee: u64) -> Dealt {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    Dealt::new(4, rng, |charter| charter.note_fee.0 = Amount(note_fee)).unwrap()
}

struct Ledger {
    books: Books,
    store: BTreeMap<LedgerKey, Bytes>,
}

impl Ledger {
    fn owing(amount: u64) -> Self {
        let (id, keyset) = (DEALT.federation.id(), DEALT.federation.active_keyset().id());
        Self { books: Books::opening(id, Position(0), keyset, Amount(amount)), store: [].into() }
    }

    fn read_set(&self, keys: Vec<LedgerKey>) -> ReadSet {
        let values = keys.iter().map(|key| self.store.get(key).cloned()).collect();
        ReadSet::new(keys, values)
    }

    /// Each request's position, or what it lost on.
    fn apply(
        &mut self,
        entries: &[VerifiedEntry],
    ) -> Result<Vec<Result<u64, Conflict>>, Imbalance> {
        let outcome = |decision| match decision {
            Decision::Accepted(accepted) => Ok(accepted.acceptance().position.0),
            Decision::Refused(refusal) => Err(refusal.conflict),
            Decision::Deferred { .. } => panic!("the lane is full"),
        };
        Ok(self.decide(0, entries)?.into_iter().map(outcome).collect())
    }

    fn decide(&mut self, lane: u8, entries: &[VerifiedEntry]) -> Result<Vec<Decision>, Imbalance> {
        let entries: Vec<Ordered> = entries.iter().map(|e| (GuardianId(lane), e.clone())).collect();
        let applied =
            self.books.apply(&DEALT.federation, 0, self.read_set(keys(&entries)), &entries)?;
        self.store.extend(applied.inserts);
        Ok(applied.decisions)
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
    vouch(&DEALT, request).unwrap()
}

/// What more than f cheats can do: have a request ordered with blanks for signatures.
fn vouch(dealt: &Dealt, mut request: Request) -> Result<VerifiedEntry, Rejection> {
    request.witnesses = vec![Signature([0; 64]); request.signers().len()];
    let verified = Verified::by_attesters(&dealt.federation, Arc::new(request))?;
    Ok(VerifiedEntry::Request(Arc::new(verified)))
}

/// Redeems notes of one unit, with no change.
fn redemption(tag: u8, serials: &[u8]) -> Request {
    let mut request = request(tag, serials);
    request.terms.outputs.clear();
    request.terms.payout =
        Some(Payout { account: Account([7; 32]), amount: Amount(serials.len() as u64) });
    request
}

fn paid<const N: usize>(redemptions: [&Request; N]) -> VerifiedEntry {
    VerifiedEntry::Paid(redemptions.map(|request| request.id(DEALT.federation.id())).into())
}

fn deposit(transfer: [u8; 32], amount: Amount) -> Inputs {
    let claim = SigningKey::from_seed([7; 32]).public();
    Inputs::Deposit(Certificate::new(
        Deposit { transfer: TransferId(transfer), amount, claim },
        vec![],
    ))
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
        let read_set = ledger.read_set(vec![request.terms.tag.ledger_key()]);
        read_set.accepted(DEALT.federation.id(), request.summary()).is_some()
    };
    assert!(!collect(&ledger, &sent));
    ledger.apply(&[entry(sent.clone())]).unwrap();
    assert!(collect(&ledger, &sent));

    let mut swapped = sent;
    swapped.terms.outputs[0].blinded = EncodedPoint([1; 96]);
    assert!(!collect(&ledger, &swapped));
}

#[test]
fn each_decision_names_its_request_and_an_acceptance_carries_it() {
    let (mut ledger, sent) = (Ledger::owing(1), [request(1, &[1]), request(2, &[1])]);
    let entries = sent.clone().map(entry);
    let decisions = ledger.decide(0, &entries).unwrap();
    let ids = sent.iter().map(|request| request.id(DEALT.federation.id()));
    assert!(decisions.iter().map(Decision::id).eq(ids));

    let [Decision::Accepted(won), Decision::Refused(_)] = &decisions[..] else { panic!() };
    assert_eq!(won.terms(), &sent[0].terms);
    assert_eq!(won.verified().unwrap().id(), decisions[0].id());
}

#[test]
fn books_that_are_off_by_one_stop_the_ledger() {
    let sound = Ledger::owing(8).books;
    assert_eq!((sound.deposited(), sound.redeemed(), sound.check()), (8, 0, Ok(())));
    // The three totals follow the mark.
    for total in 0..3 {
        let mut bytes = harbormint_protocol::encode(&sound);
        bytes[40 + 16 * total] += 1;
        let books = harbormint_protocol::decode(&bytes).unwrap();
        assert_eq!(Ledger { books, store: [].into() }.apply(&[]), Err(Imbalance(Position(0))));
    }
}

#[test]
fn books_with_a_made_up_past_cannot_pass_for_new_ones() {
    assert_ne!(Ledger::owing(0).books.mark(), Books::new(DEALT.federation.id()).mark());
}

#[test]
fn a_payout_is_owed_until_it_is_acknowledged_once() {
    let (mut ledger, mut redeem) = (Ledger::owing(2), request(1, &[1, 2]));
    let account = Account(SigningKey::from_seed([7; 32]).public().0);
    redeem.terms.outputs.pop();
    redeem.terms.payout = Some(Payout { account, amount: Amount(1) });
    let paid = paid([&redeem]);

    ledger.apply(&[entry(redeem.clone())]).unwrap();
    assert_eq!((ledger.books.redeemed(), ledger.books.unpaid().count()), (1, 1));
    assert_eq!(ledger.apply(&[paid.clone(), paid, entry(redeem)]), Ok(vec![Ok(1)]));
    assert_eq!((ledger.books.redeemed(), ledger.books.unpaid().count()), (1, 0));
    assert_eq!(ledger.books.mark().position, Position(2));
}

#[test]
fn payouts_are_settled_oldest_first() {
    let [a, b, c] = [redemption(1, &[1]), redemption(2, &[2, 3]), redemption(3, &[4, 5, 6, 7])];
    let mut ledger = Ledger::owing(7);
    ledger.apply(&[&a, &b, &c].map(|request| entry(request.clone()))).unwrap();
    for (acknowledgement, owed) in [(paid([&b, &c]), 7), (paid([&a]), 6), (paid([&a, &b]), 4)] {
        ledger.apply(&[acknowledgement]).unwrap();
        assert_eq!(ledger.books.unpaid().amount(), owed);
    }
    let after = |position| ledger.books.unpaid().after(Position(position)).count();
    assert_eq!([after(2), after(3)], [1, 0]);
    assert_eq!(ledger.books.unpaid().oldest().map(|it| it.position), Some(Position(3)));
    let chain = [(a, 1), (b, 2)].into_iter().fold(Settled::default(), |chain, (request, at)| {
        let (id, payout) = (request.id(DEALT.federation.id()), request.terms.payout);
        chain.then(&Acceptance { id, position: Position(at), payout })
    });
    assert_eq!(ledger.books.unpaid().settled(), chain);
}

#[test]
fn an_acknowledgement_ahead_of_its_turn_counts_when_it_is_ordered_again() {
    let [a, b] = [redemption(1, &[1]), redemption(2, &[2, 3])];
    let entries = [entry(a.clone()), entry(b.clone()), paid([&b]), paid([&a])];
    let mut ledger = Ledger::owing(3);
    for (owed, position) in [(2, 3), (0, 4), (0, 4)] {
        assert_eq!(ledger.apply(&entries), Ok(vec![Ok(1), Ok(2)]));
        assert_eq!((ledger.books.redeemed(), ledger.books.unpaid().amount()), (3, owed));
        assert_eq!(ledger.books.mark().position, Position(position));
    }
}

#[test]
fn a_full_lane_defers_its_own_new_redemptions_and_nothing_else() {
    let numbered = |number: usize| {
        let (mut request, bytes) = (redemption(0, &[0]), harbormint_protocol::hash("", &number).0);
        request.terms.tag = Tag(bytes);
        request.inputs =
            Inputs::Notes(vec![Note { serial: Serial(bytes), ..request.inputs.notes()[0] }]);
        request
    };
    let room = DEALT.federation.unpaid_per_lane_max();
    let mut ledger = Ledger::owing(2 * room as u64);
    ledger.apply(&Vec::from_iter((0..room).map(numbered).map(entry))).unwrap();
    let [late, later] = [room, room + 1].map(|number| [entry(numbered(number))]);

    let before = (ledger.books.clone(), ledger.store.clone());
    assert!(matches!(ledger.decide(0, &late).unwrap()[..], [Decision::Deferred { .. }]));
    assert!(before == (ledger.books.clone(), ledger.store.clone()));

    let rival = Request { inputs: numbered(0).inputs, ..redemption(9, &[9]) };
    let outcomes = ledger.apply(&[numbered(0), rival, request(1, &[1])].map(entry));
    assert_eq!(outcomes, Ok(vec![Ok(1), Err(Conflict::InputSpent), Ok(room as u64 + 1)]));
    assert!(matches!(ledger.decide(1, &late).unwrap()[..], [Decision::Accepted(_)]));

    ledger.apply(&[paid([&numbered(0)])]).unwrap();
    assert!(matches!(ledger.decide(0, &later).unwrap()[..], [Decision::Accepted(_)]));
}

#[test]
fn a_fee_is_booked_once_and_only_if_the_request_wins() {
    let dealt = deal(1);
    let paying = |tag, serials: &[u8]| {
        let mut request = request(tag, serials);
        request.terms.outputs.truncate(1);
        vouch(&dealt, request).unwrap()
    };
    let mut ledger = Ledger::owing(9);
    ledger.apply(&[paying(1, &[1, 2, 3]), paying(1, &[1, 2, 3]), paying(2, &[3, 4])]).unwrap();
    assert_eq!(ledger.books.fees(), 2);
    assert!(ledger.books.supply().outstanding().values().eq([&7]));
}

#[test]
fn a_request_that_makes_money_cannot_be_vouched_for() {
    let mut request = request(1, &[1]);
    request.terms.outputs.push(request.terms.outputs[0]);
    assert_eq!(vouch(&DEALT, request).err(), Some(Rejection::Unbalanced));
}

#[test]
fn an_overdraft_closes_the_keyset_which_then_pays_out_what_is_left() {
    let (closed, overdraft) = (Err(Conflict::KeysetClosed), Err(Conflict::Overdraft));
    let mut paid_in = request(6, &[9]);
    paid_in.inputs = deposit([1; 32], Amount(1));
    let story = [
        (request(1, &[1]), Ok(1)),
        // Closing takes position 2.
        (redemption(2, &[2, 3, 4, 5]), overdraft),
        (request(3, &[2]), closed),
        (paid_in, closed),
        (request(1, &[1]), Ok(1)),
        (request(4, &[1]), Err(Conflict::InputSpent)),
        (request(1, &[2]), Err(Conflict::TagUsed)),
        (redemption(2, &[2, 3]), Ok(3)),
        (redemption(3, &[4, 5]), overdraft),
        (redemption(3, &[4]), Ok(4)),
        (redemption(4, &[5]), overdraft),
    ];
    let (entries, expected): (Vec<_>, Vec<_>) =
        story.into_iter().map(|(request, outcome)| (entry(request), outcome)).unzip();
    let mut ledger = Ledger::owing(3);
    assert_eq!(ledger.apply(&entries), Ok(expected));
    assert_eq!((ledger.books.redeemed(), ledger.books.supply().closed().len()), (3, 1));
}

#[test]
fn an_overdraft_is_not_refused_before_it_is_ordered() {
    let (mut ledger, large) = (Ledger::owing(1), request(1, &[1, 2]));
    let id = large.id(DEALT.federation.id());
    assert_eq!(ledger.books.supply().judge(RequestStatus::Open, id, &large), RequestStatus::Open);

    let mut paid_in = request(2, &[9]);
    paid_in.inputs = deposit([1; 32], Amount(1));
    assert_eq!(ledger.apply(&[entry(paid_in), entry(large)]), Ok(vec![Ok(1), Ok(2)]));
}

#[test]
fn a_receipt_is_found_by_its_summary_and_a_redemption_by_its_id() {
    let mut ledger = Ledger::owing(9);
    ledger.apply(&[entry(request(1, &[1])), entry(redemption(2, &[2]))]).unwrap();
    let holds = |request: Request, position, has_summary: bool| {
        let (id, payout) = (request.id(DEALT.federation.id()), request.terms.payout);
        let fact = Acceptance { id, position: Position(position), payout };
        let summary = has_summary.then(|| request.summary());
        let shown = ShownReceipt { summary, ..Certificate::new(fact, vec![]).into() };
        ledger.read_set(Vec::from_iter(receipt_key(&shown))).holds_receipt(&shown)
    };
    assert_eq!(holds(request(1, &[1]), 1, true), Some(true));
    assert_eq!(holds(request(1, &[1]), 2, true), Some(false));
    assert_eq!(holds(request(1, &[3]), 1, true), Some(false));
    assert_eq!(holds(request(1, &[1]), 1, false), None);
    assert_eq!(holds(redemption(2, &[2]), 2, false), Some(true));
    assert_eq!(holds(redemption(2, &[2]), 5, false), Some(false));
    assert_eq!(holds(redemption(2, &[3]), 2, false), Some(false));
}

#[test]
fn deposits_may_add_up_to_more_than_an_amount() {
    let (mut ledger, mut paid_in) = (Ledger::owing(u64::MAX), request(1, &[9]));
    paid_in.inputs = deposit([1; 32], Amount(1));
    assert_eq!(ledger.apply(&[entry(paid_in)]), Ok(vec![Ok(1)]));
    assert!(ledger.books.supply().outstanding().values().eq([&(1 << 64)]));
}

#[test]
#[should_panic(expected = "looks up every key")]
fn a_key_that_was_not_looked_up_is_not_taken_for_unspent() {
    ReadSet::new(vec![], vec![]).holds(&[0; 16]);
}

/// Any request at all, from so few names that they meet. Most are made to balance by their payout.
fn any_request() -> impl Strategy<Value = Request> {
    let known = DEALT.federation.active_keyset().id();
    let keyset = || prop_oneof![40 => Just(known), 1 => Just(KeysetId([0; 8]))];
    let denomination =
        || prop_oneof![20 => 0..3u8, 1 => Just(39)].prop_map(|it| Denomination::new(it).unwrap());
    let point = EncodedPoint([0; 96]);
    let note = (keyset(), denomination(), 0..60u8).prop_map(move |(keyset, denomination, n)| {
        Note { keyset, denomination, serial: Serial([n; 32]), signature: point }
    });
    let amount = || prop_oneof![0..20u64, u64::MAX - 2..=u64::MAX].prop_map(Amount);
    let inputs = prop_oneof![
        3 => prop::collection::vec(note, 0..4).prop_map(Inputs::Notes),
        1 => (0..60u8, amount()).prop_map(|(n, amount)| deposit([n; 32], amount)),
    ];
    let output =
        denomination().prop_map(move |denomination| Output { denomination, blinded: point });
    let outputs = prop_oneof![
        20 => prop::collection::vec(output.clone(), 0..3),
        1 => output.prop_map(|output| vec![output; 5000]),
    ];
    let parts = (inputs, 0..60u8, keyset(), outputs, prop::option::weighted(0.1, amount()));
    parts.prop_map(|(inputs, tag, keyset, outputs, any_payout)| {
        let mut terms = Terms { tag: Tag([tag; 32]), keyset, outputs, payout: None };
        let rest = inputs.amount().and_then(|all| all.try_sub(terms.issued()?)).ok();
        let amount = any_payout.or(rest.filter(|rest| *rest > Amount::ZERO));
        terms.payout = amount.map(|amount| Payout { account: Account([7; 32]), amount });
        Request { inputs, terms, witnesses: vec![] }
    })
}

proptest! {
    #[test]
    fn whatever_is_vouched_for_has_an_outcome_that_never_changes(
        requests in prop::collection::vec((any_request(), any::<bool>()), 1..60),
        owed in prop_oneof![0..40u64, Just(u64::MAX)],
        batch_len in 1..20usize,
    ) {
        let mut entries = Vec::new();
        for (request, is_paid) in requests {
            let paid = is_paid.then(|| paid([&request]));
            entries.extend(vouch(&DEALT, request).into_iter().chain(paid));
        }
        let (mut whole, mut cut) = (Ledger::owing(owed), Ledger::owing(owed));
        let outcomes = whole.apply(&entries).unwrap();
        let pieces = entries.chunks(batch_len).flat_map(|batch| cut.apply(batch).unwrap());
        prop_assert_eq!(&pieces.collect::<Vec<_>>(), &outcomes);
        prop_assert_eq!((&whole.books, &whole.store), (&cut.books, &cut.store));
        prop_assert!(whole.store.values().all(|value| value.len() <= 4096), "the store takes it");

        // Only the reason for a refusal may differ when all is ordered again.
        let owed = Vec::from_iter(cut.books.unpaid().after(Position(0)).map(|it| it.id));
        let again = whole.apply(&entries).unwrap().into_iter().map(Result::ok);
        prop_assert!(again.eq(outcomes.into_iter().map(Result::ok)));

        // And only a payout that was acknowledged ahead of its turn may be settled then.
        let mut acknowledged = entries.iter().flat_map(|entry| match entry {
            VerifiedEntry::Paid(ids) => &ids[..],
            _ => &[],
        });
        let due = owed.into_iter().take_while(|id| acknowledged.any(|it| it == id));
        cut.apply(&[VerifiedEntry::Paid(due.collect())]).unwrap();
        prop_assert_eq!((whole.books, whole.store), (cut.books, cut.store));
    }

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
