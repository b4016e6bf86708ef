//! Many callers, or many others at the guardians, hold nobody up.

use commonware_macros::select;
use futures::future::{join, join_all};
use harbormint_client::{Answer, Mint, Route};
use harbormint_protocol::{Nonce, Notice, Rejection, Serial, TransferId, hash};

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

/// Has a crowd ask whether the first request's note is spent. All must hear that it is.
async fn crowd_checks(scene: &Scene) {
    let serials = [request(0).inputs.notes()[0].serial];
    let check = async |number: u64| {
        let nonce = Nonce(hash("nonce", &number).0);
        let readings = scene.quorum.check(nonce, serials.to_vec()).await.unwrap();
        assert_eq!(readings.spent(&FEDERATION, nonce, &serials), Some(vec![true]));
    };
    join_all((0..CROWD).map(check)).await;
}

#[test]
fn among_many_reads_the_liars_who_answer_first_hide_nothing_and_are_named() {
    simulate(async |scene| {
        scene.reissue(0, Route::Any).await;
        scene.fakes.state().delay = [1, 40, 40, 40, 40, 40, 2].map(ms);
        [0, 6].into_iter().for_each(|guardian| scene.fakes.set(guardian, Conduct::StaleReads));
        // These come first, and are the only thorough ones.
        let unspent = |it| scene.quorum.check(Nonce([it; 32]), vec![Serial([0; 32])]);
        join(join_all((0..=u8::MAX).map(unspent)), crowd_checks(scene)).await;
        let named = [(0, "false_absence"), (0, "outvoted"), (6, "false_absence"), (6, "outvoted")];
        assert_eq!(scene.convicted(), named);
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
