//! Many callers, or many others at the guardians, hold nobody up.

use commonware_macros::select;
use futures::future::join_all;
use harbormint_client::{Answer, Mint, Route};
use harbormint_protocol::{Nonce, Notice, Rejection, Serial, TransferId};

use crate::{
    Scene,
    fakes::{Conduct, DEPOSIT},
    keys::{FEDERATION, request},
    ms, simulate, simulate_with,
};

const CROWD: u64 = 500;

/// Has two cheats repeat `notice` for a second, while a crowd waits in the same `call`.
async fn nag<F: Future>(scene: &Scene, notice: Notice, call: impl Fn() -> F) {
    [0, 1].into_iter().for_each(|guardian| scene.fakes.set(guardian, Conduct::Repeats(notice)));
    select! {
        _ = join_all((0..CROWD).map(|_| call())) => {},
        () = scene.sleep(1_000) => {},
    }
    // There are 40 sweeps in that time, and 30,000 notices.
    let seen = scene.metric("quorum_callers_seen_total");
    assert!((CROWD..100 * CROWD).contains(&seen), "{notice:?}: {seen} looks at a caller");
}

#[test]
fn notices_about_a_request_do_not_each_cost_a_look_at_all_its_callers() {
    let (request, rejection) = (request(0), Rejection::ForgedNote);
    let id = request.id(FEDERATION.id());
    simulate(async |scene| {
        nag(scene, Notice::Known(id), || scene.quorum.collect(request.summary())).await;
    });
    for notice in [Notice::Busy { id, retry_after_ms: 1 }, Notice::Rejected { id, rejection }] {
        simulate(async |scene| {
            scene.fakes.state().stalled = true;
            nag(scene, notice, || scene.quorum.submit(request.clone())).await;
        });
    }
}

#[test]
fn nor_do_notices_about_a_deposit() {
    simulate(async |scene| {
        (2..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::LacksReserve));
        let attest = || scene.quorum.attest_deposit(DEPOSIT.transfer);
        nag(scene, Notice::NoSuchDeposit(DEPOSIT.transfer), attest).await;
    });
}

#[test]
fn a_crowd_with_one_request_gets_past_busy_guardians() {
    simulate(async |scene| {
        [0, 1].into_iter().for_each(|guardian| scene.fakes.set(guardian, Conduct::Busy));
        let request = request(0);
        let submit = |_| scene.quorum.submit_via(request.clone(), crate::exactly(0));
        let answers = join_all((0..50).map(submit)).await;
        assert!(answers.iter().all(|it| matches!(it, Ok(Answer::Issued(_)))), "{answers:?}");
    });
}

#[test]
fn a_watch_that_finds_no_place_is_soon_asked_again() {
    simulate(async |scene| {
        (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::KeepsNoWatch));
        let took = scene.reissue(0, Route::Any).await;
        assert!(took < ms(1_000), "{took:?}");
    });
}

#[test]
fn deposits_that_wait_for_the_reserve_leave_room_for_reads() {
    simulate_with(
        |config| config.calls_max = 64,
        async |scene| {
            (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::LacksReserve));
            let attest = |number| scene.quorum.attest_deposit(TransferId([number; 32]));
            select! {
                _ = join_all((0..24).map(attest)) => panic!("the reserve has answered"),
                read = scene.quorum.check(Nonce([0; 32]), vec![Serial([0; 32])]) => drop(read.unwrap()),
            }
        },
    );
}
