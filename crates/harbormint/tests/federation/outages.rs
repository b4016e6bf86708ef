//! Promises 2 and 5: what survives the loss of two guardians, and what happens without three.

use std::{sync::Arc, time::Duration};

use harbormint_client::{Error, Mint};
use harbormint_protocol::*;
use harbormint_testkit::local::{Local, Node};
use tokio::time::sleep;

use crate::{
    harness::{Member, guardian, payout, persist, with_federation},
    line::{Heard, combine},
};

/// How long a mint without a quorum is given to do wrong. A healthy one takes milliseconds.
const STALL: Duration = Duration::from_secs(3);

#[test]
fn a_receipt_yields_its_notes_with_any_two_guardians_dead_and_after_all_restart() {
    with_federation(7, async |local, member| {
        let mut notes = member.deposit(&[0, 4]).await;
        let mut saved = Vec::new();
        for dead in (0..7).flat_map(|a| (a + 1..7).map(move |b| [a, b])) {
            let draft = member.replacing(&notes);
            let request = draft.spend(&notes);
            let receipt = member.accepted(&request).await.receipt;
            dead.into_iter().for_each(|number| local.kill(guardian(number)).unwrap());

            let mut shares = Vec::new();
            for survivor in member.federation.guardian_ids().filter(|id| !dead.contains(&id.0)) {
                shares.push((survivor, member.line(survivor).await.shares(&request).await));
            }
            notes = draft.notes(&combine(7, &shares)).unwrap();
            saved.push((draft, request, receipt));
            local.start_all().unwrap();
        }
        assert_eq!(saved.len(), 21);

        local.nodes().for_each(|node| local.kill(node).unwrap());
        local.start_all().unwrap();
        [2, 5].into_iter().for_each(|number| local.kill(guardian(number)).unwrap());
        for (draft, request, receipt) in saved {
            let issued = persist(|| member.gateway.collect(request.summary())).await.unwrap();
            assert_eq!(issued.receipt.fact, receipt.fact);
            draft.notes(&issued.signatures).unwrap();
        }
        member.reissue(&notes).await;
    });
}

#[test]
fn with_three_guardians_killed_nothing_is_accepted_until_one_is_back() {
    with_federation(7, async |local, member| {
        let notes = member.deposit(&[1, 2, 3, 4]).await;
        for number in 0..3 {
            local.kill(guardian(number)).unwrap();
        }
        let requests = submit_in_vain(local, &member, &notes).await;
        let answer = member.gateway.submit(requests[0].clone()).await;
        assert!(matches!(answer, Err(Error::Busy { .. } | Error::Unknown(_))), "{answer:?}");

        local.start(guardian(1)).unwrap();
        for request in &requests {
            member.accepted(request).await;
        }
    });
}

#[test]
fn with_three_guardians_frozen_nothing_is_accepted_until_they_thaw() {
    with_federation(7, async |local, member| {
        let notes = member.deposit(&[1, 2, 3, 4]).await;
        local.settled_status().unwrap();
        (0..3).for_each(|number| local.pause(guardian(number)).unwrap());
        let requests = submit_in_vain(local, &member, &notes).await;

        (0..3).for_each(|number| local.resume(guardian(number)).unwrap());
        for request in &requests {
            member.accepted(request).await;
        }
        assert_eq!(local.settled_status().unwrap().mark.position, Position(5));
    });
}

#[test]
fn a_redemption_is_paid_once_though_the_reserve_was_down_and_all_guardians_restarted() {
    with_federation(4, async |local, member| {
        let (notes, payout) = (member.deposit(&[4]).await, payout(12));
        local.kill(Node::Reserve).unwrap();
        member.accepted(&member.draft(&[2]).paying(payout).spend(&notes)).await;
        local.guardians().for_each(|guardian| local.kill(guardian).unwrap());

        // Nobody but the guardians delivers the receipt.
        local.start_all().unwrap();
        assert_eq!(local.settled_status().unwrap().redeemed, 12);
        assert_eq!(member.balance(payout.account).await, 12);
        assert_eq!(member.balance(member.federation.account()).await, 4);
    });
}

/// Hands a request to each of guardians 3 to 6, and sees that none of them gets anywhere.
async fn submit_in_vain(
    local: &mut Local,
    member: &Member,
    notes: &[OwnedNote],
) -> Vec<Arc<Request>> {
    let requests: Vec<_> = notes.chunks(1).map(|note| member.replacing(note).spend(note)).collect();
    let mut lines = Vec::new();
    for (number, own) in (3..7).zip(&requests) {
        let mut line = member.line(GuardianId(number)).await;
        for request in &requests {
            line.tell(Query::Inquire(request.clone())).await;
        }
        line.tell(Query::Submit(own.clone())).await;
        lines.push(line);
    }
    sleep(STALL).await;
    for (number, line) in (3..7).zip(&mut lines) {
        let heard = line.drain().await;
        assert!(heard.iter().all(|heard| matches!(heard, Heard::Notice(_))), "{heard:?}");
        assert!(local.status(guardian(number)).unwrap().mark.position <= Position(1));
    }
    requests
}

#[test]
fn no_thread_runs_on_in_a_guardian_that_is_seen_to_be_paused() {
    with_federation(4, async |local, _| {
        for _ in 0..50 {
            local.pause(guardian(0)).unwrap();
            let threads = format!("/proc/{}/task", local.pid(guardian(0)).unwrap());
            for thread in std::fs::read_dir(threads).unwrap().flatten() {
                let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
                let state = stat.rsplit_once(") ").map_or("X", |(_, rest)| rest);
                assert!(state.starts_with(['T', 'X', 'Z']) || is_exiting(state), "{stat}");
            }
            local.resume(guardian(0)).unwrap();
        }
    });
}

/// A thread that is ending takes no part in a stop. This is the kernel's flag `PF_EXITING`.
fn is_exiting(stat_from_state: &str) -> bool {
    stat_from_state.split(' ').nth(6).unwrap().parse::<u64>().unwrap() & 4 != 0
}
