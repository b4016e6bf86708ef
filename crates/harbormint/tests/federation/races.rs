//! Promise 1: of concurrent spends of one note, exactly one succeeds.

use std::{slice, sync::Arc};

use futures::future::join_all;
use harbormint_client::Answer;
use harbormint_crypto::bls::EncodedPoint;
use harbormint_protocol::*;
use harbormint_testkit::local::Local;

use crate::{
    harness::{Member, with_federation},
    line::{Heard, Line},
};

const ROUNDS: u8 = 14;

#[test]
fn one_note_sent_to_every_guardian_at_once_has_one_winner() {
    with_federation(7, async |local, member| {
        let mut notes = member.deposit(&[5]).await;
        for round in 0..ROUNDS {
            let drafts = [(); 7].map(|()| member.replacing(&notes));
            let requests = drafts.each_ref().map(|draft| draft.spend(&notes));
            let (winner, signatures) = race(local, &member, round, &requests).await;
            notes = drafts[winner].notes(&signatures).unwrap();
        }
    });
}

#[test]
fn of_three_overlapping_pairs_one_wins_and_the_third_note_stays_spendable() {
    with_federation(7, async |local, member| {
        let mut notes = member.deposit(&[1, 2, 3]).await;
        for round in 0..ROUNDS {
            let pairs = [0, 1, 2].map(|i| [notes[i].clone(), notes[(i + 1) % 3].clone()]);
            let drafts = pairs.each_ref().map(|pair| member.replacing(pair));
            let requests = [0, 1, 2].map(|i| drafts[i].spend(&pairs[i]));
            let (winner, signatures) = race(local, &member, round, &requests).await;

            let third = (winner + 2) % 3;
            assert_eq!(member.are_spent(&notes).await, [0, 1, 2].map(|i| i != third));
            let kept = member.reissue(slice::from_ref(&notes[third])).await;
            notes = [drafts[winner].notes(&signatures).unwrap(), kept].concat();
        }
    });
}

#[test]
fn a_deposit_claimed_at_every_guardian_at_once_is_credited_once() {
    with_federation(4, async |local, member| {
        let (transfer, claim) = member.transfer(Amount(8)).await;
        let deposit = member.attest(transfer).await;
        let requests = [(); 4].map(|()| member.draft(&[3]).claim(deposit.clone(), &claim));
        race(local, &member, 0, &requests).await;
        assert_eq!(local.settled_status().unwrap().deposited, 8);
    });
}

/// Hands each request to another guardian at once. Returns the one winner and its signatures.
async fn race(
    local: &mut Local,
    member: &Member,
    first_guardian: u8,
    requests: &[Arc<Request>],
) -> (usize, Vec<EncodedPoint>) {
    let before = local.settled_status().unwrap().mark.position;
    let guardians = member.federation.guardian_ids().cycle().skip(first_guardian.into());
    let submits = guardians.zip(requests).map(|(to, request)| member.submit_to(to, request));
    let (mut winners, mut losers) = (Vec::new(), Vec::new());
    for (index, answer) in join_all(submits).await.into_iter().enumerate() {
        match answer {
            Answer::Issued(issued) => winners.push((index, issued.signatures)),
            Answer::Refused(refusal) => losers.push((&requests[index], refusal.fact)),
        }
    }
    assert_eq!(winners.len(), 1);
    assert_eq!(local.settled_status().unwrap().mark.position.0, before.0 + 1);

    // The refusal is final: asked again, no guardian gives a loser a share.
    let winner = requests[winners[0].0].summary();
    for guardian in member.federation.guardian_ids() {
        for (request, refusal) in &losers {
            let mut line = member.line(guardian).await;
            assert_eq!(refusal.conflict, Conflict::InputSpent);
            line.tell(Query::Collect(request.summary())).await;
            let heard = line.ask(Query::Submit(Arc::clone(request))).await;
            let refused = Heard::Statement(refusal.statement());
            assert_eq!(heard, refused);
            // A copy that the client handed on may be ordered only now, and is refused once more.
            let later = hear_out(&mut line, &winner, winner.id(member.federation.id())).await;
            assert!(later.iter().all(|heard| *heard == refused), "{later:?}");
        }
    }
    winners.remove(0)
}

/// All that is still to come on `line`. A ping would overtake shares that are being made, so the
/// winner's are asked for, which queue behind them.
async fn hear_out(line: &mut Line, winner: &Summary, id: RequestId) -> Vec<Heard> {
    line.tell(Query::Collect(winner.clone())).await;
    let (mut later, mut awaited) = (Vec::new(), 2);
    while awaited > 0 {
        match line.hear().await {
            Heard::Statement(Statement::Accepted(it)) if it.id == id => awaited -= 1,
            Heard::Statement(Statement::Shares(it)) if it.id == id => awaited -= 1,
            Heard::HangUp => panic!("the guardian hung up"),
            other => later.push(other),
        }
    }
    [later, line.drain().await].concat()
}
