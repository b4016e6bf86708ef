//! What `verify_all` lets through, and what it says about the rest.

use std::sync::LazyLock;

use harbormint_protocol::{limits::*, *};
use proptest::prelude::*;

use crate::mint::{Draft, MINT, Mint, denomination, invalid_points, key};

/// A name, a request and its verdict.
type Case = (&'static str, Request, Result<(), Rejection>);

static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    use Rejection::*;
    let federation = MINT.federation();
    let pay = |account, amount| Some(Payout { account, amount: Amount(amount) });
    let (member, thief) = (Account([1; 32]), Account([2; 32]));
    let draft = || MINT.draft("request", &[0, 1, 2], &[2, 1, 0]);
    let signed = |change: &dyn Fn(&mut Draft)| {
        let mut draft = draft();
        change(&mut draft);
        MINT.sign(&draft)
    };
    let redeem = |payout| {
        signed(&|draft| {
            draft.terms.outputs.pop();
            draft.terms.payout = payout;
        })
    };
    let alter = |mut request: Request, change: &dyn Fn(&mut Request)| {
        change(&mut request);
        request
    };
    let altered = |change| alter(signed(&|_| ()), change);
    let shaped = |inputs: &[u8], outputs: &[u8]| MINT.sign(&MINT.draft("shaped", inputs, outputs));
    let deposit = |attested, signers: u8, claimant| {
        let (transfer, claim) = (TransferId([3; 32]), key("claim").public());
        let mut deposit =
            MINT.certify(Deposit { transfer, amount: Amount(attested), claim }, 0..signers);
        deposit.fact.amount = Amount(7);
        Request::deposit(federation.id(), deposit, &key(claimant), draft().terms, &draft().tag)
    };
    let foreign_outputs = MINT.draft("thief", &[], &[2, 1, 0]).terms.outputs;
    let swap_outputs = |request: &mut Request| request.terms.outputs = foreign_outputs.clone();
    let elsewhere =
        Request::spend(FederationId([0; 32]), &draft().notes, draft().terms, &draft().tag);
    let swap_signatures = |draft: &mut Draft| {
        *draft = MINT.draft("request", &[1, 1], &[2]);
        let [a, b] = &mut draft.notes[..] else { unreachable!() };
        std::mem::swap(&mut a.note.signature, &mut b.note.signature);
    };
    let promote = |draft: &mut Draft| {
        draft.notes[0].note.denomination = denomination(9);
        draft.terms.outputs[2].denomination = denomination(9);
    };

    let mut cases = vec![
        ("a reissue", signed(&|_| ()), Ok(())),
        ("a redemption", redeem(pay(member, 1)), Ok(())),
        ("a deposit", deposit(7, 5, "claim"), Ok(())),
        ("nothing for nothing", shaped(&[], &[]), Err(NoInputs)),
        ("something for nothing", shaped(&[], &[0]), Err(NoInputs)),
        ("more out than in", shaped(&[1], &[1, 0]), Err(Unbalanced)),
        ("less out than in", shaped(&[1], &[0]), Err(Unbalanced)),
        (
            "a sum that wraps to the right one",
            signed(&|d| {
                d.terms
                    .outputs
                    .push(Output { denomination: denomination(0), ..d.terms.outputs[0] });
                d.terms.payout = pay(member, u64::MAX);
            }),
            Err(Overflow),
        ),
        ("one note twice", signed(&|d| d.notes[2] = d.notes[0].clone()), Err(RepeatedInput)),
        (
            "one serial in two denominations",
            signed(&|d| {
                d.notes[1] = MINT.0.mint(denomination(1), d.notes[0].key.clone());
            }),
            Err(RepeatedInput),
        ),
        ("a strange keyset in", signed(&|d| d.notes[1].note.keyset.0[0] ^= 1), Err(UnknownKeyset)),
        ("a strange keyset out", signed(&|d| d.terms.keyset.0[0] ^= 1), Err(UnknownKeyset)),
        ("a payout of nothing", signed(&|d| d.terms.payout = pay(member, 0)), Err(BadPayout)),
        ("a payout to the mint", redeem(pay(federation.account(), 1)), Err(BadPayout)),
        ("signatures whose errors cancel", signed(&swap_signatures), Err(ForgedNote)),
        ("a note passed off as a larger one", signed(&promote), Err(ForgedNote)),
        ("a note without its key", signed(&|d| d.notes[1].key = key("thief")), Err(BadWitness)),
        ("a tag without its key", signed(&|d| d.tag = key("thief")), Err(BadWitness)),
        ("swapped outputs", altered(&swap_outputs), Err(BadWitness)),
        ("reordered outputs", altered(&|r| r.terms.outputs.reverse()), Err(BadWitness)),
        (
            "a swapped account",
            alter(redeem(pay(member, 1)), &|r| r.terms.payout = pay(thief, 1)),
            Err(BadWitness),
        ),
        ("a witness too few", altered(&|r| r.witnesses.truncate(3)), Err(BadWitness)),
        ("a witness too many", altered(&|r| r.witnesses.push(r.witnesses[0])), Err(BadWitness)),
        ("a request to another federation", elsewhere, Err(BadWitness)),
        ("someone else's deposit", deposit(7, 5, "thief"), Err(BadWitness)),
        ("a deposit that four attest", deposit(7, 4, "claim"), Err(UnattestedDeposit)),
        ("an inflated deposit", deposit(6, 5, "claim"), Err(UnattestedDeposit)),
    ];
    for point in invalid_points() {
        let (output, note) = (
            signed(&|d| d.terms.outputs[1].blinded = point),
            signed(&|d| d.notes[1].note.signature = point),
        );
        cases.push(("an invalid point to sign", output, Err(InvalidPoint)));
        cases.push(("an invalid point as a signature", note, Err(ForgedNote)));
        let both = signed(&|d| {
            swap_signatures(d);
            d.terms.outputs[0].blinded = point;
        });
        cases.push(("an invalid point to sign, and forged notes", both, Err(InvalidPoint)));
    }
    cases
});

#[test]
fn each_request_gets_its_verdict() {
    for (name, request, verdict) in CASES.iter() {
        assert_eq!(MINT.verify(request), *verdict, "{name}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, failure_persistence: None, ..<_>::default() })]

    /// If this failed, guardians that cut their batches differently would fork the ledger.
    #[test]
    fn company_changes_no_verdict(picks in prop::collection::vec(0..CASES.len(), 0..40)) {
        let requests: Vec<_> = picks.iter().map(|&pick| CASES[pick].1.clone()).collect();
        let verdicts: Vec<_> = picks.iter().map(|&pick| CASES[pick].2).collect();
        prop_assert_eq!(MINT.verify_all(&requests), verdicts);
    }
}

#[test]
fn no_byte_of_a_request_can_be_changed_or_dropped() {
    for (name, request, _) in CASES.iter().filter(|(_, _, verdict)| verdict.is_ok()) {
        let bytes = encode(request);
        for at in 0..bytes.len() {
            assert_eq!(Request::decode(&bytes[..at]), Err(Rejection::Malformed));
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            let verdict = Request::decode(&damaged).and_then(|request| MINT.verify(&request));
            assert!(verdict.is_err(), "byte {at} of {name}");
        }
        assert_eq!(Request::decode(&[&bytes[..], &[0]].concat()), Err(Rejection::Malformed));
    }
}

#[test]
fn the_largest_request_passes_and_a_larger_one_does_not() {
    let request =
        |inputs, outputs| MINT.sign(&MINT.draft("large", &vec![0; inputs], &vec![0; outputs]));
    let largest = Request::decode(&encode(&request(INPUTS_MAX, OUTPUTS_MAX))).unwrap();
    assert_eq!(MINT.verify(&largest), Ok(()));
    assert_eq!(MINT.verify(&request(INPUTS_MAX + 1, 1)), Err(Rejection::TooManyInputs));
    assert_eq!(MINT.verify(&request(1, OUTPUTS_MAX + 1)), Err(Rejection::TooManyOutputs));
    assert_eq!(Request::decode(&[0; REQUEST_BYTES_MAX + 1]), Err(Rejection::TooLarge));
}

#[test]
fn a_claimed_length_allocates_nothing() {
    assert_eq!(Request::decode(&[0, 0xff, 0xff, 0xff, 0xff]), Err(Rejection::Malformed));
}

#[test]
fn a_damaged_copy_keeps_the_id_of_the_original() {
    let (federation, mut draft) = (MINT.federation().id(), MINT.draft("copy", &[1], &[1]));
    let original = MINT.sign(&draft);
    draft.notes[0].note.signature = invalid_points()[0];
    let copy = Request { witnesses: Vec::new(), ..MINT.sign(&draft) };
    assert_eq!(copy.id(federation), original.id(federation));
    assert_eq!(original.summary().id(federation), original.id(federation));
}

#[test]
fn a_note_is_good_only_at_its_own_mint() {
    let mut note = MINT.draft("note", &[3], &[]).notes[0].note;
    assert_eq!(note.verify(MINT.federation()), Ok(()));
    let other = Mint::new(4, 1);
    assert_eq!(note.verify(other.federation()), Err(Rejection::UnknownKeyset));
    note.keyset = other.federation().active_keyset().id();
    assert_eq!(note.verify(other.federation()), Err(Rejection::ForgedNote));
}

#[test]
fn an_amount_splits_into_the_fewest_notes() {
    let split = |amount| Amount(amount).denominations().map(|d| d.exponent()).collect::<Vec<_>>();
    assert_eq!(split(0), [0; 0]);
    assert_eq!(split(13), [0, 2, 3]);
    assert_eq!(split((3 << 39) + 2), [1, 39, 39, 39]);
    assert_eq!(decode::<Denomination>(&[40]), Err(Rejection::Malformed));
}

#[test]
fn an_entry_gives_its_request_with_hints_and_without() {
    let request = std::sync::Arc::new(MINT.sign(&MINT.draft("entry", &[0], &[0])));
    let hint = decode(&[0; size_of::<harbormint_crypto::bls::Hint>()]).unwrap();
    let entries = [Entry::Request(request.clone()), Entry::Hinted(request.clone(), [hint].into())];
    for (hints, entry) in entries.iter().enumerate() {
        assert_eq!((entry.request(), entry.hints().len()), (Some(&request), hints));
    }
}

#[test]
fn a_request_that_is_vouched_for_is_filed_under_its_tag() {
    let request = std::sync::Arc::new(MINT.sign(&MINT.draft("vouched", &[0], &[0])));
    assert_eq!(request.signers().len(), request.witnesses.len());
    let verdicts = Verified::all_by_attesters(MINT.federation(), vec![request.clone()]);
    assert_eq!(verdicts[0].as_ref().unwrap().tag_key(), request.terms.tag.ledger_key());
}
