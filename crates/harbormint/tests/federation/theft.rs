//! Promise 7: whoever sees a request can neither redirect it nor block it.

use std::sync::Arc;

use harbormint_client::Mint;
use harbormint_protocol::*;

use crate::{
    bad_input::assert_rejected,
    harness::{issued, payout, persist, random_key, with_federation},
    line::Heard,
};

#[test]
fn swapped_outputs_or_a_swapped_payout_account_are_refused() {
    with_federation(7, async |local, member| {
        let (notes, (ours, theirs)) = (member.deposit(&[3, 2]).await, (payout(8), payout(8)));
        let draft = member.draft(&[2]).paying(ours);
        let original = draft.spend(&notes);
        let before = local.settled_status().unwrap().mark.position;

        let outputs = member.draft(&[2]).terms.outputs;
        let swaps = [
            Terms { outputs, ..original.terms.clone() },
            Terms { payout: Some(theirs), ..original.terms.clone() },
        ];
        for terms in swaps {
            let stolen = Request { terms, ..Request::clone(&original) };
            assert_rejected(&member, &stolen, Rejection::BadWitness).await;

            // A thief can sign for a tag of its own, but not for the notes.
            let (tag, mut stolen) = (random_key(), stolen);
            stolen.terms.tag = Tag::of(&tag);
            stolen.witnesses[0] = tag.sign(&member.id(&stolen).0);
            assert_rejected(&member, &stolen, Rejection::BadWitness).await;
        }

        let issued = member.accepted(&original).await;
        draft.notes(&issued.signatures).unwrap();
        assert_eq!(issued.receipt.fact.position.0, before.0 + 1);
        local.settled_status().unwrap();
        assert_eq!(member.balance(ours.account).await, 8);
        assert_eq!(member.balance(theirs.account).await, 0);
    });
}

#[test]
fn a_damaged_copy_sent_first_does_not_block_the_original() {
    with_federation(7, async |_, member| {
        let mut notes = member.deposit(&[0, 1]).await;
        for (damage, rejection) in DAMAGES {
            let draft = member.replacing(&notes);
            let original = draft.spend(&notes);
            let copy = damaged(&original, damage);
            assert_eq!(member.id(&copy), member.id(&original));
            assert_rejected(&member, &copy, rejection).await;
            notes = draft.notes(&member.accepted(&original).await.signatures).unwrap();
        }
    });
}

#[test]
fn a_damaged_copy_just_ahead_does_not_block_the_original() {
    with_federation(4, async |_, member| {
        let mut notes = member.deposit(&[0, 1]).await;
        for (guardian, (damage, _)) in member.federation.guardian_ids().zip(DAMAGES) {
            // In one frame to one guardian, and so in one batch.
            let draft = member.replacing(&notes);
            let original = draft.spend(&notes);
            let both =
                vec![Query::Submit(damaged(&original, damage)), Query::Submit(original.clone())];
            let mut line = member.line(guardian).await;
            line.send(encode(&both)).await;
            loop {
                match line.hear().await {
                    Heard::Statement(Statement::Accepted(_) | Statement::Shares(_)) => break,
                    Heard::Notice(Notice::Busy { .. }) => line.send(encode(&both)).await,
                    Heard::Notice(Notice::Rejected { .. }) => {}
                    other => panic!("{other:?}"),
                }
            }
            let collected = persist(|| member.gateway.collect(original.summary())).await.unwrap();
            notes = draft.notes(&collected.signatures).unwrap();

            // At once through one gateway, which knows both by the same id.
            let draft = member.replacing(&notes);
            let original = draft.spend(&notes);
            let thief = member.gateway.submit(damaged(&original, damage));
            let (_, answer) = tokio::join!(thief, member.submit(&original));
            notes = draft.notes(&issued(answer).unwrap().signatures).unwrap();
        }
    });
}

type Damage = fn(&mut Request);

/// Each leaves the request's id as it is.
const DAMAGES: [(Damage, Rejection); 4] = [
    (|request| request.witnesses[0].0[0] ^= 1, Rejection::BadWitness),
    (|request| request.witnesses.swap(1, 2), Rejection::BadWitness),
    (|request| request.witnesses.truncate(2), Rejection::BadWitness),
    (
        |request| {
            let Inputs::Notes(notes) = &mut request.inputs else { unreachable!() };
            notes[0].signature = notes[1].signature;
        },
        Rejection::ForgedNote,
    ),
];

fn damaged(original: &Request, damage: Damage) -> Arc<Request> {
    let mut copy = original.clone();
    damage(&mut copy);
    Arc::new(copy)
}
