//! Promise 7: a lie convicts its signer, and nothing convicts an honest guardian.
//!
//! In each attempt at framing, guardian 0 is honest, and guardians 5 and 6 sign whatever helps.

use std::{ops::Range, sync::Arc};

use harbormint_crypto::bls::{self, BlindedMessage, Divisor, EncodedPoint};
use harbormint_protocol::{limits::*, *};

use crate::mint::{MINT, acceptance, denomination, invalid_points, mark, refusal};

const HONEST: u8 = 0;
const CHEATS: [u8; 2] = [5, 6];
const LIAR: u8 = 6;

#[track_caller]
fn assert_convicts(proof: Proof) {
    assert_eq!(proof.culprit(MINT.federation()), Some(GuardianId(LIAR)));
}

#[track_caller]
fn assert_fails(proof: Proof) {
    assert_eq!(proof.culprit(MINT.federation()), None);
}

fn request(name: &str) -> (Arc<Request>, RequestId) {
    let request = MINT.sign(&MINT.draft(name, &[0, 1], &[1, 0]));
    let id = request.id(MINT.federation().id());
    (Arc::new(request), id)
}

fn shares(guardian: u8, id: RequestId, shares: Vec<EncodedPoint>) -> Attested {
    MINT.say(guardian, Statement::Shares(Shares { id, shares }))
}

fn reading<T>(position: u64, items: Vec<T>) -> Reading<T> {
    Reading { nonce: Nonce([0; 32]), position: Position(position), items }
}

fn checked(guardian: u8, position: u64, serial: Serial, spent: bool) -> Attested {
    MINT.say(guardian, Statement::Checked(reading(position, vec![(serial, spent)])))
}

fn found(guardian: u8, position: u64, tag: Tag, accepted_at: Option<u64>) -> Attested {
    let record = accepted_at.map(|position| Record {
        acceptance: acceptance(RequestId([1; 32]), position),
        inputs_digest: Digest([2; 32]),
        keyset: MINT.federation().active_keyset().id(),
        denominations: Vec::new(),
    });
    MINT.say(guardian, Statement::Found(reading(position, vec![(tag, record)])))
}

/// Shares, a reading of notes and a reading of records.
fn statements_of(items: usize, outputs: usize) -> [Statement; 3] {
    let (id, payout) =
        (RequestId([1; 32]), Payout { account: Account([6; 32]), amount: Amount(1) });
    let record = Record {
        acceptance: Acceptance { payout: Some(payout), ..acceptance(id, 1) },
        inputs_digest: Digest([2; 32]),
        keyset: MINT.federation().active_keyset().id(),
        denominations: vec![denomination(0); outputs],
    };
    [
        Statement::Shares(Shares { id, shares: vec![EncodedPoint([0; 96]); outputs] }),
        Statement::Checked(reading(1, vec![(Serial([1; 32]), true); items])),
        Statement::Found(reading(1, vec![(Tag([2; 32]), Some(record)); items])),
    ]
}

#[test]
fn an_overlong_statement_is_not_heard() {
    let is_heard = |statement: Statement| {
        let bulletin = MINT.bulletin(LIAR, mark(1, "true"), vec![statement]);
        let is_attested = bulletin.attested(0).signer(MINT.federation()).is_some();
        assert_eq!(bulletin.into_bulletin().open(MINT.federation()).is_some(), is_attested);
        is_attested
    };
    assert_eq!(statements_of(READ_ITEMS_MAX, OUTPUTS_MAX).map(is_heard), [true; 3]);
    assert_eq!(statements_of(READ_ITEMS_MAX + 1, 1).map(is_heard), [true, false, false]);
    assert_eq!(statements_of(1, OUTPUTS_MAX + 1).map(is_heard), [false, true, false]);
}

/// The other kinds hold one statement, one request and one certificate at most.
#[test]
fn the_longest_statements_of_the_largest_federation_are_outvoted_in_one_frame() {
    for statement in statements_of(READ_ITEMS_MAX, OUTPUTS_MAX) {
        let mut lie = MINT.say(LIAR, statement);
        lie.attestation.path = vec![Digest([0; 32]); PATH_LEN_MAX];
        let others = vec![lie.clone(); (GUARDIANS_MAX - 1) / 3 + 1];
        let frame = encode(&vec![Query::Accuse(Box::new(Proof::Outvoted { lie, others }))]);
        assert!(frame.len() <= FRAME_BYTES_MAX, "{} bytes", frame.len());
    }
}

#[test]
fn a_wrong_invalid_or_missing_share_convicts() {
    let (request, id) = request("a");
    let right = MINT.shares(LIAR, &request.terms);
    let mut wrong = vec![vec![right[0]], vec![right[0], right[1], right[1]], vec![right[0]; 2]];
    wrong.push(MINT.shares(HONEST, &request.terms));
    wrong.extend(invalid_points().map(|point| vec![right[0], point]));
    for wrong in wrong {
        let lie = shares(LIAR, id, wrong);
        assert_convicts(Proof::BadShare { lie, summary: request.summary(), output: 1 });
    }
}

#[test]
fn honest_shares_cannot_be_made_to_look_bad() {
    let ((request, id), (other, _)) = (request("a"), request("b"));
    let honest = shares(HONEST, id, MINT.shares(HONEST, &request.terms));
    let accuse = |lie: &Attested, summary, output| {
        assert_fails(Proof::BadShare { lie: lie.clone(), summary, output });
    };
    for output in [0, 1, 2, u16::MAX] {
        accuse(&honest, request.summary(), output);
    }
    accuse(&honest, other.summary(), 0);
    let mut shortened = request.summary();
    shortened.terms.outputs.pop();
    accuse(&honest, shortened, 0);
    accuse(&MINT.say(HONEST, acceptance(id, 1).statement()), request.summary(), 0);

    let mut planted = shares(LIAR, id, MINT.shares(LIAR, &other.terms));
    planted.attestation.header.guardian = GuardianId(HONEST);
    accuse(&planted, request.summary(), 0);
    planted.attestation = honest.attestation;
    accuse(&planted, request.summary(), 0);
}

#[test]
fn an_outcome_other_than_the_certified_one_convicts() {
    let id = RequestId([1; 32]);
    let accepted = Outcome::Accepted(MINT.certify(acceptance(id, 5), 0..5));
    let refused = Outcome::Refused(MINT.certify(refusal(id), 0..3));
    let payout = Some(Payout { account: Account([6; 32]), amount: Amount(1) });
    for (said, truth) in [
        (refusal(id).statement(), &accepted),
        (acceptance(id, 6).statement(), &accepted),
        (Acceptance { payout, ..acceptance(id, 5) }.statement(), &accepted),
        (acceptance(id, 5).statement(), &refused),
        (Statement::Shares(Shares { id, shares: Vec::new() }), &refused),
    ] {
        assert_convicts(Proof::FalseOutcome { lie: MINT.say(LIAR, said), truth: truth.clone() });
    }
}

#[test]
fn an_honest_outcome_cannot_be_made_to_look_false() {
    let (won, lost) = (RequestId([1; 32]), RequestId([2; 32]));
    let said = [
        acceptance(won, 5).statement(),
        Statement::Shares(Shares { id: won, shares: Vec::new() }),
        refusal(lost).statement(),
        // As the ledger moves on, each of these reasons can be the true one in its turn.
        Refusal { id: lost, conflict: Conflict::Overdraft }.statement(),
        Refusal { id: lost, conflict: Conflict::KeysetClosed }.statement(),
        Refusal { id: lost, conflict: Conflict::TagUsed }.statement(),
    ];
    let mut relabelled = MINT.certify(refusal(lost), 0..3);
    relabelled.fact.id = won;
    let truths = [
        Outcome::Accepted(MINT.certify(acceptance(won, 5), 0..5)),
        Outcome::Refused(MINT.certify(refusal(lost), 0..3)),
        Outcome::Refused(relabelled),
        Outcome::Refused(MINT.certify(refusal(won), CHEATS)),
        Outcome::Refused(MINT.certify(refusal(won), [5, 6, 6])),
        Outcome::Accepted(MINT.certify(acceptance(won, 6), CHEATS)),
        Outcome::Accepted(MINT.certify(acceptance(lost, 6), [5, 5, 5, 6, 6])),
    ];
    for (said, truth) in said.iter().flat_map(|said| truths.iter().map(move |truth| (said, truth)))
    {
        assert_fails(Proof::FalseOutcome {
            lie: MINT.say(HONEST, said.clone()),
            truth: truth.clone(),
        });
    }
}

#[test]
fn a_read_that_leaves_out_an_earlier_request_convicts() {
    let (request, id) = request("a");
    let receipt = MINT.certify(acceptance(id, 5), 0..5);
    let (serial, tag) = (request.inputs.notes()[1].serial, request.terms.tag);
    for lie in
        [checked(LIAR, 5, serial, false), found(LIAR, 5, tag, None), found(LIAR, 9, tag, None)]
    {
        assert_convicts(Proof::FalseAbsence {
            lie,
            request: request.clone(),
            receipt: receipt.clone(),
        });
    }
}

#[test]
fn an_honest_read_cannot_be_made_to_look_stale() {
    let ((accepted, id), (never, never_id)) = (request("a"), request("b"));
    let receipt = MINT.certify(acceptance(id, 5), 0..5);
    let mut backdated = receipt.clone();
    backdated.fact.position = Position(1);
    let serial = |request: &Request| request.inputs.notes()[0].serial;
    let reads = [
        checked(HONEST, 4, serial(&accepted), false),
        checked(HONEST, 5, serial(&accepted), true),
        checked(HONEST, 9, serial(&never), false),
        found(HONEST, 4, accepted.terms.tag, None),
        found(HONEST, 5, accepted.terms.tag, Some(5)),
        found(HONEST, 9, never.terms.tag, None),
    ];
    let claims = [
        (&accepted, receipt.clone()),
        (&accepted, backdated),
        (&never, receipt),
        (&never, MINT.certify(acceptance(never_id, 1), CHEATS)),
    ];
    for (request, receipt) in claims {
        for lie in reads.clone() {
            assert_fails(Proof::FalseAbsence {
                lie,
                request: request.clone(),
                receipt: receipt.clone(),
            });
        }
    }
}

#[test]
fn a_statement_that_three_others_contradict_convicts() {
    let (serial, tag) = (Serial([1; 32]), Tag([2; 32]));
    let outvote = |lie, truth: &dyn Fn(u8) -> Attested| {
        assert_convicts(Proof::Outvoted { lie, others: (0..3).map(truth).collect() });
    };
    outvote(checked(LIAR, 5, serial, true), &|by| checked(by, 5 + u64::from(by), serial, false));
    outvote(checked(LIAR, 5, serial, false), &|by| checked(by, 5 - u64::from(by), serial, true));
    outvote(found(LIAR, 5, tag, Some(4)), &|by| found(by, 5, tag, None));
    outvote(found(LIAR, 5, tag, Some(4)), &|by| found(by, 9, tag, Some(3)));

    let anything = || refusal(RequestId([0; 32])).statement();
    let forked = MINT.say_at(LIAR, mark(5, "false"), anything());
    outvote(forked, &|by| MINT.say_at(by, mark(5, "true"), anything()));
}

#[test]
fn an_honest_guardian_cannot_be_outvoted() {
    // The note is spent at position 5, and the honest guardian read it before that.
    let (serial, other) = (Serial([1; 32]), Serial([2; 32]));
    let lie = checked(HONEST, 4, serial, false);
    let [fifth, sixth] = CHEATS.map(|cheat| checked(cheat, 4, serial, true));
    assert_fails(Proof::Outvoted { lie: lie.clone(), others: vec![fifth.clone(), sixth.clone()] });

    let mut forged = fifth.clone();
    forged.attestation.header.guardian = GuardianId(1);
    let thirds = [
        fifth.clone(),
        sixth.clone(),
        forged,
        lie.clone(),
        checked(1, 5, serial, true),
        checked(1, 4, serial, false),
        checked(1, 4, other, true),
        MINT.say_at(1, mark(101, "true"), lie.statement.clone()),
    ];
    for third in thirds {
        let others = vec![third, fifth.clone(), sixth.clone()];
        assert_fails(Proof::Outvoted { lie: lie.clone(), others });
    }
}

/// Every kind of proof that sets `lie_by`'s word in one era against others' word in theirs.
fn proofs_across(lie_by: u8, lie_era: u32, truth_eras: [u32; 7]) -> Vec<Proof> {
    let (request, id) = request("a");
    let say = |by, era, said| MINT.say_at(by, mark(9, "true").stamped(era), said);
    let lie = |said| say(lie_by, lie_era, said);
    let truth = |by: u8, said| say(by, truth_eras[usize::from(by)], said);
    let sign = |said: Statement, from: u8| {
        (from..7).map(|by| truth(by, said.clone()).attestation).collect()
    };
    let receipt = Receipt::new(acceptance(id, 5), sign(acceptance(id, 5).statement(), 2));
    let refused = FinalRefusal::new(refusal(id), sign(refusal(id).statement(), 4));
    let serial = request.inputs.notes()[0].serial;
    let read = |spent| Statement::Checked(reading(9, vec![(serial, spent)]));
    let others = || (4..7).map(|by| truth(by, read(true))).collect();
    let forked = MINT.say_at(lie_by, mark(9, "false").stamped(lie_era), read(true));
    let false_outcome = |said, truth| Proof::FalseOutcome { lie: lie(said), truth };
    vec![
        false_outcome(refusal(id).statement(), Outcome::Accepted(receipt.clone())),
        false_outcome(acceptance(id, 6).statement(), Outcome::Accepted(receipt.clone())),
        false_outcome(acceptance(id, 5).statement(), Outcome::Refused(refused)),
        Proof::FalseAbsence { lie: lie(read(false)), request, receipt },
        Proof::Outvoted { lie: lie(read(false)), others: others() },
        Proof::Outvoted { lie: forked, others: others() },
    ]
}

#[test]
fn what_was_true_in_one_era_convicts_nobody_in_another() {
    for (said_in, truth_in) in [(0, 1), (1, 0), (1, 2)] {
        let mut eras = [truth_in; 7];
        proofs_across(HONEST, said_in, eras).into_iter().for_each(assert_fails);
        CHEATS.into_iter().for_each(|cheat| eras[usize::from(cheat)] = said_in);
        proofs_across(HONEST, said_in, eras).into_iter().for_each(assert_fails);
    }
}

/// The answers of `signers`, who are in the era `number`, to the challenge of `lie`.
fn challenge(lie: &Attested, number: u32, signers: Range<u8>) -> Certificate<OpenEra> {
    MINT.certify(OpenEra { nonce: lie.challenge(), number }, signers)
}

#[test]
fn a_lie_that_names_an_era_which_never_began_convicts() {
    for (named, open) in [(1, 0), (2, 1), (u32::MAX, 0)] {
        for proof in proofs_across(LIAR, named, [open; 7]) {
            let lie = proof.lie().clone();
            assert_convicts(Proof::FalseEra { truth: challenge(&lie, open, 0..5), lie });
        }
    }
}

#[test]
fn a_hash_of_the_first_era_that_looks_like_a_stamp_convicts_nobody() {
    let ground = mark(9, "true").stamped(7);
    let lie = MINT.say_at(HONEST, ground.stamped(0), Statement::Checked(reading(9, Vec::new())));
    assert_fails(Proof::FalseEra { truth: challenge(&lie, 0, 2..7), lie });
}

#[test]
fn an_era_that_has_begun_cannot_be_made_to_look_false() {
    let say = |position, era| {
        let read = Statement::Checked(reading(position, Vec::new()));
        MINT.say_at(HONEST, mark(9, "true").stamped(era), read)
    };
    let said = say(9, 1);
    let mut forged = say(9, 0);
    forged.attestation.header = said.attestation.header;
    assert_fails(Proof::FalseEra { truth: challenge(&forged, 0, 2..7), lie: forged });
    for truth in [
        challenge(&said, 1, 2..7),
        challenge(&said, 2, 2..7),
        // The cheats, and two that have not heard of the seal.
        challenge(&said, 0, 3..7),
        // Gathered before the restart, by cheats who foresaw the header.
        challenge(&say(8, 1), 0, 2..7),
    ] {
        assert_fails(Proof::FalseEra { lie: said.clone(), truth });
    }
}

/// A guardian that was cut off through a lossy restart signs the same as a cheat.
#[test]
fn a_statement_that_names_an_era_which_has_ended_counts_as_silence() {
    for guardian in [LIAR, HONEST] {
        proofs_across(guardian, 0, [1; 7]).into_iter().for_each(assert_fails);
    }
}

#[test]
fn a_cheat_that_stamps_an_ended_era_on_its_lies_is_named() {
    let proofs = proofs_across(LIAR, 0, [1; 7]);
    let is_named = proofs.iter().any(|it| it.culprit(MINT.federation()) == Some(GuardianId(LIAR)));
    harbormint_known_bug::fails(1246, "no proof", || assert!(is_named, "no proof names the liar"));
}

#[test]
fn a_lie_convicts_within_any_era_and_a_bad_share_whatever_its_era() {
    for era in [0, 1, u32::MAX] {
        proofs_across(LIAR, era, [era; 7]).into_iter().for_each(assert_convicts);
        let (request, id) = request("a");
        let wrong = Statement::Shares(Shares { id, shares: MINT.shares(HONEST, &request.terms) });
        let lie = MINT.say_at(LIAR, mark(9, "true").stamped(era), wrong);
        assert_convicts(Proof::BadShare { lie, summary: request.summary(), output: 0 });
    }
}

#[test]
fn shares_are_judged_by_the_form_that_they_claim() {
    let (request, id) = request("a");
    let divided = |output: &Output| {
        let key =
            MINT.0.guardians[usize::from(LIAR)].share(request.terms.keyset, output.denomination);
        let key = key.unwrap().divided(Divisor::new(7));
        bls::sign_plainly(&key, &BlindedMessage::decode(&output.blinded).unwrap())
    };
    let made = [
        (ShareForm::Plain, MINT.shares(LIAR, &request.terms)),
        (ShareForm::Divided, request.terms.outputs.iter().map(divided).collect()),
    ];
    for (form, shares) in made {
        for claimed in [ShareForm::Plain, ShareForm::Divided] {
            let lie = MINT.say(LIAR, claimed.statement(Shares { id, shares: shares.clone() }));
            let truth = Outcome::Refused(MINT.certify(refusal(id), 0..3));
            assert_convicts(Proof::FalseOutcome { lie: lie.clone(), truth });
            let proof = Proof::BadShare { lie, summary: request.summary(), output: 1 };
            if claimed == form { assert_fails(proof) } else { assert_convicts(proof) }
        }
    }
    let none = Statement::Divided(Shares { id, shares: Vec::new() });
    assert_eq!((encode(&Query::DivideShares), encode(&none)[0]), (vec![14], 8));
}
