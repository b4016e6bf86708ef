//! Bad input gets a numbered, readable error from the gateway and from every guardian, and changes
//! nothing.

use std::{slice, sync::Arc};

use harbormint_client::{
    Answer, Error, Mint,
    gateway::{Endpoint, Problem},
};
use harbormint_crypto::bls::EncodedPoint;
use harbormint_protocol::{Rejection::*, limits::*, *};
use harbormint_seeds as seeds;
use harbormint_testkit::{draft::Draft, local::Local};

use crate::{
    harness::{Member, payout, persist, random_key, with_federation},
    line::Heard,
};

#[test]
fn bad_notes_sums_and_points() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0, 1, 1]).await;
        let before = local.settled_status().unwrap().mark;
        let with_notes = |change: &dyn Fn(&mut Vec<OwnedNote>)| {
            let mut notes = notes.clone();
            change(&mut notes);
            member.replacing(&notes).spend(&notes)
        };
        let with_terms = |change: &dyn Fn(&mut Terms)| {
            let mut draft = member.replacing(&notes);
            change(&mut draft.terms);
            draft.spend(&notes)
        };
        let asking = |draft: Draft| draft.spend(&notes);
        let to_the_mint = Payout { account: member.federation.account(), amount: Amount(5) };
        let another = |owned: &OwnedNote| {
            let key = random_key();
            OwnedNote { note: Note { serial: Serial::of(&key), ..owned.note }, key }
        };

        let mut cases = vec![
            (with_notes(&|n| n[1] = another(&n[1])), ForgedNote),
            (with_notes(&|n| n[0].note.denomination = Denomination::LARGEST), ForgedNote),
            (with_notes(&|n| n[2] = n[1].clone()), RepeatedInput),
            (with_notes(&|n| n[1].key = random_key()), BadWitness),
            (with_notes(&|n| n[1].note.keyset.0[0] ^= 1), UnknownKeyset),
            (with_terms(&|terms| terms.keyset.0[0] ^= 1), UnknownKeyset),
            (with_notes(&|n| n.clear()), NoInputs),
            (
                with_notes(&|n| *n = (0..=INPUTS_MAX).map(|_| another(&n[0])).collect()),
                TooManyInputs,
            ),
            (asking(member.draft(&[0; OUTPUTS_MAX + 1])), TooManyOutputs),
            (asking(member.draft(&[1, 2])), Unbalanced),
            (asking(member.draft(&[2])), Unbalanced),
            (asking(member.draft(&[0, 2]).paying(payout(1))), Unbalanced),
            // 6 + (2^64 - 1) would wrap to 5.
            (asking(member.draft(&[1, 2]).paying(payout(u64::MAX))), Rejection::Overflow),
            (asking(member.draft(&[]).paying(to_the_mint)), BadPayout),
        ];
        // Infinity, a point of order 3, and one that is not on the curve.
        for (first, last) in [(0x40, 0), (0, 2), (0, 1)] {
            let mut point = EncodedPoint([0; 96]);
            (point.0[0], point.0[95]) = (first, last);
            cases.push((with_terms(&|terms| terms.outputs[1].blinded = point), InvalidPoint));
            cases.push((with_notes(&|n| n[1].note.signature = point), ForgedNote));
        }
        for (request, rejection) in cases {
            assert_rejected(&member, &request, rejection).await;
        }
        assert_unchanged(local, &member, before, &notes).await;
    });
}

#[test]
fn a_spent_note_or_a_used_tag() {
    with_federation(4, async |local, member| {
        let [spent, kept] = member.deposit(&[1, 1]).await.try_into().unwrap();
        let first = member.draft(&[1]);
        member.accepted(&first.spend(slice::from_ref(&spent))).await;
        let before = local.settled_status().unwrap().mark;

        let replay = member.draft(&[2]).spend(&[kept.clone(), spent]);
        assert_eq!(refusal_code(member.submit(&replay).await), 201);
        assert_eq!(refusal_code(member.submit(&first.spend(slice::from_ref(&kept))).await), 202);
        assert_unchanged(local, &member, before, &[kept]).await;
    });
}

#[test]
fn oversized_and_truncated_messages() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[2]).await;
        let before = local.settled_status().unwrap().mark;
        let request = member.replacing(&notes).spend(&notes);
        let spoil = |whole: Vec<u8>| {
            let cut = |length: usize| whole[..length].to_vec();
            let padded = [&whole[..], &[0]].concat();
            [cut(0), cut(3), cut(whole.len() / 2), cut(whole.len() - 1), padded, vec![0xff; 64]]
        };

        for body in spoil(encode(&request)) {
            assert_problem(&member, Endpoint::Submit, body, Malformed).await;
        }
        assert_problem(&member, Endpoint::Submit, vec![0; REQUEST_BYTES_MAX + 1], TooLarge).await;
        let (nonce, serials) = (Nonce([0; 32]), vec![Serial([0; 32]); READ_ITEMS_MAX + 1]);
        assert_problem(&member, Endpoint::Check, encode(&(nonce, &serials)), TooManyItems).await;

        for guardian in member.federation.guardian_ids() {
            let mut line = member.line(guardian).await;
            for frame in spoil(encode(&vec![Query::Submit(request.clone())])) {
                line.send(frame).await;
                assert_eq!(line.hear().await, Heard::Notice(Notice::Unreadable(Malformed)));
            }
            let heard = line.ask(Query::Check { nonce, serials: serials.clone() }).await;
            assert_eq!(heard, Heard::Notice(Notice::Unreadable(TooManyItems)));
            line.send(encode(&vec![Query::Ready; limits::FRAME_QUERIES_MAX + 1])).await;
            assert_eq!(line.hear().await, Heard::Notice(Notice::Unreadable(TooManyItems)));

            // The guardian does not read such a frame, and so cannot find the next one.
            line.send(vec![0; FRAME_BYTES_MAX + 1]).await;
            assert_eq!(line.hear().await, Heard::Notice(Notice::Unreadable(TooLarge)));
            assert_eq!(line.hear().await, Heard::HangUp);
        }
        assert_unchanged(local, &member, before, &notes).await;
    });
}

#[test]
fn a_deposit_that_never_happened_or_is_someone_elses() {
    with_federation(4, async |local, member| {
        let invented = TransferId(seeds::random());
        assert_problem(&member, Endpoint::AttestDeposit, encode(&invented), NoSuchDeposit).await;
        for guardian in member.federation.guardian_ids() {
            let heard = member.line(guardian).await.ask(Query::AttestDeposit(invented)).await;
            assert_eq!(heard, Heard::Notice(Notice::NoSuchDeposit(invented)));
        }

        let ((transfer, claim), thief) = (member.transfer(Amount(4)).await, random_key());
        let real = member.attest(transfer).await;
        let forged = |fact| Certificate { fact, attestations: real.attestations.clone() };
        let too_few = Certificate::new(real.fact, real.attestations[..2].to_vec());
        let cases = [
            (2, forged(Deposit { transfer: invented, ..real.fact }), &claim, UnattestedDeposit),
            (3, forged(Deposit { amount: Amount(8), ..real.fact }), &claim, UnattestedDeposit),
            (2, forged(Deposit { claim: thief.public(), ..real.fact }), &thief, UnattestedDeposit),
            (2, too_few, &claim, UnattestedDeposit),
            (2, real.clone(), &thief, BadWitness),
            (3, real.clone(), &claim, Unbalanced),
        ];
        for (exponent, deposit, key, rejection) in cases {
            assert_rejected(&member, &member.draft(&[exponent]).claim(deposit, key), rejection)
                .await;
        }

        let credited = member.accepted(&member.draft(&[2]).claim(real.clone(), &claim)).await;
        assert_eq!(credited.receipt.fact.position, Position(1));
        assert_eq!(refusal_code(member.submit(&member.draft(&[2]).claim(real, &claim)).await), 201);
        let books = local.settled_status().unwrap();
        assert_eq!((books.mark.position, books.deposited), (Position(1), 4));
    });
}

/// The gateway and every guardian each reject `request` for this reason.
pub async fn assert_rejected(member: &Member, request: &Request, rejection: Rejection) {
    let (id, request) = (member.id(request), Arc::new(request.clone()));
    for guardian in member.federation.guardian_ids() {
        let heard = member.line(guardian).await.ask(Query::Submit(request.clone())).await;
        assert_eq!(heard, Heard::Notice(Notice::Rejected { id, rejection }));
    }
    assert_problem(member, Endpoint::Submit, encode(&request), rejection).await;
    let quorum = member.quorum();
    assert_eq!(persist(|| quorum.submit(request.clone())).await, Err(rejection.into()));
}

async fn assert_problem(member: &Member, endpoint: Endpoint, body: Vec<u8>, rejection: Rejection) {
    let post = async || {
        let response =
            member.gateway.post(endpoint, body.clone().into(), Default::default()).await?;
        match response.decode::<()>() {
            Err(unsettled @ Error::Busy { .. }) => Err(unsettled),
            _ => Ok(response),
        }
    };
    let response = persist(post).await.unwrap();
    assert_eq!(response.status, if rejection == TooLarge { 413 } else { 400 }, "{rejection:?}");
    let Problem { code, message, .. } = serde_json::from_slice(&response.body).unwrap();
    assert_eq!((code, message), (rejection.code(), rejection.to_string()));
}

/// `notes` can still be spent, and spending them is the ledger's first change since `before`.
async fn assert_unchanged(
    local: &mut Local,
    member: &Member,
    before: LedgerHead,
    notes: &[OwnedNote],
) {
    assert_eq!(local.settled_status().unwrap().mark, before);
    member.reissue(notes).await;
    assert_eq!(local.settled_status().unwrap().mark.position.0, before.position.0 + 1);
}

fn refusal_code(answer: Answer) -> u16 {
    let Answer::Refused(refusal) = answer else { panic!("the request was accepted") };
    refusal.fact.conflict.code()
}
