//! Questions that wait hold up no others, and none is dropped without a word.

use std::{fs, time::Duration};

use harbormint_client::Mint;
use harbormint_protocol::{limits::FRAME_QUERIES_MAX, *};
use harbormint_seeds as seeds;
use harbormint_testkit::local::Node;
use tokio::{task::JoinSet, time::sleep};

use crate::{
    crowds::until_waiting,
    harness::{persist, with_federation},
    line::Heard,
};

#[test]
fn a_hung_reserve_holds_up_neither_collecting_nor_reads_nor_reissues() {
    with_federation(4, async |local, member| {
        let (notes, others) = (member.deposit(&[0]).await, member.deposit(&[0]).await);
        let old = member.replacing(&notes).spend(&notes);
        member.accepted(&old).await;
        local.pause(Node::Reserve).unwrap();
        while !is_stopped(local.pid(Node::Reserve).unwrap()) {
            sleep(Duration::from_millis(10)).await;
        }
        let mut waiting = JoinSet::new();
        for _ in 0..64 {
            let (gateway, transfer) = (member.gateway.clone(), TransferId(seeds::random()));
            waiting.spawn(async move { persist(|| gateway.attest_deposit(transfer)).await });
        }
        until_waiting(local, 64).await;

        member.accepted(&old).await;
        persist(|| member.gateway.collect(old.summary())).await.unwrap();
        persist(|| member.gateway.check(Nonce([0; 32]), vec![notes[0].note.serial])).await.unwrap();
        member.reissue(&others).await;
        let ended = waiting.try_join_next();
        assert!(ended.is_none(), "the deposits were meant to be waiting still: {ended:?}");

        // More than a session's queue holds.
        let (mut line, transfer) = (member.line(GuardianId(0)).await, TransferId([1; 32]));
        for _ in 0..3 {
            line.send(encode(&vec![Query::AttestDeposit(transfer); FRAME_QUERIES_MAX])).await;
        }
        let again = Heard::Notice(Notice::AskAgain(Topic::Deposit(transfer)));
        assert!(line.drain().await.contains(&again) || line.hear().await == again);
        local.resume(Node::Reserve).unwrap();
    });
}

/// Whoever has seen a request, such as a gateway that drops it, can take all places to watch it.
#[test]
fn a_watch_is_kept_or_turned_away_however_many_others_watch() {
    with_federation(4, async |_, member| {
        let notes = member.deposit(&[0]).await;
        let request = member.replacing(&notes).spend(&notes);
        let (id, tag) = (member.id(&request), request.terms.tag);
        let mut lines = Vec::new();
        for to in (0..4).cycle().take(4 * 33) {
            let mut line = member.line(GuardianId(to)).await;
            line.tell(Query::Watch { id, tag }).await;
            lines.push(line);
        }
        member.accepted(&request).await;
        for line in &mut lines {
            assert_ne!(line.hear().await, Heard::HangUp);
        }
    });
}

/// On a busy machine, some threads run on for a moment after the signal.
fn is_stopped(pid: impl std::fmt::Display) -> bool {
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(|thread| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("(stopped)"))
    })
}
