//! Guardians that sign what is false. Every answer is verified, and every proof and its delay.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use harbormint_client::{Config, Direction, Mint, Route};
use harbormint_protocol::{Proof, Query, Rejection};

use crate::{Scene, exactly, fakes::Conduct, ms, simulate, simulate_with};

const SPOILED: &str = "quorum_spoiled_batches_total";

/// Makes the guardians' replies arrive in the order of their numbers.
fn stagger(scene: &Scene) {
    scene.fakes.state().delay = [10, 15, 20, 25, 30, 100, 120].map(ms);
}

fn accused_at(scene: &Scene) -> Vec<usize> {
    let mut guardians = scene.fakes.asked(|query| matches!(query, Query::Accuse(_)));
    guardians.sort_unstable();
    guardians
}

#[test]
fn every_kind_of_bad_share_is_named_whether_it_comes_first_or_last() {
    for conduct in [Conduct::WrongShares(1), Conduct::NoPoints, Conduct::TooFewShares] {
        for liar in [0, 6] {
            simulate(async |scene| {
                stagger(scene);
                scene.fakes.set(liar, conduct);
                scene.reissue(0, Route::Any).await;
                scene.quorum.finish().await.unwrap();
                assert_eq!(scene.convicted(), [(liar as u8, "bad_share")], "{conduct:?}");
                assert_eq!(accused_at(scene), [0, 1, 2, 3, 4, 5, 6]);
            });
        }
    }
}

#[test]
fn a_liar_two_seconds_late_is_named_though_another_guardian_never_answers() {
    simulate(async |scene| {
        scene.fakes.state().delay[6] = ms(2_000);
        scene.fakes.set(6, Conduct::WrongShares(1));
        scene.fakes.set(5, Conduct::Mute);
        scene.reissue(0, exactly(0)).await;
        scene.sleep(3_000).await;
        assert_eq!(scene.convicted(), [(6, "bad_share")]);
    });
}

#[test]
fn two_liars_whose_errors_cancel_are_both_named() {
    simulate(async |scene| {
        // Among the first five, the coefficients are 5, -10, 10, -5 and 1.
        stagger(scene);
        scene.fakes.set(1, Conduct::OffByOne);
        scene.fakes.set(2, Conduct::OffByOne);
        scene.reissue(0, Route::Any).await;
        scene.sleep(1_000).await;
        assert_eq!(scene.metric(SPOILED), 0, "the errors were meant to cancel");
        assert_eq!(scene.convicted(), [(1, "bad_share"), (2, "bad_share")]);
    });
}

#[test]
fn constant_and_rare_liars_spoil_one_batch_each() {
    simulate(async |scene| {
        stagger(scene);
        scene.fakes.set(0, Conduct::WrongShares(1));
        scene.fakes.set(1, Conduct::WrongShares(37));
        let took = scene.load(0..300, 5).await;
        assert!(took.iter().all(|took| *took < ms(400)), "{took:?}");
        assert_eq!(scene.convicted(), [(0, "bad_share"), (1, "bad_share")]);
        assert!(scene.metric(SPOILED) <= 2);
    });
}

#[test]
fn a_repaired_liar_serves_when_needed_and_its_ban_expires() {
    simulate(async |scene| {
        stagger(scene);
        scene.fakes.set(0, Conduct::WrongShares(1));
        scene.reissue(0, Route::Any).await;
        scene.fakes.set(0, Conduct::Honest);
        assert!(scene.reissue(1, Route::Any).await > ms(290), "its shares are used last");

        scene.fakes.set(1, Conduct::Dead);
        scene.fakes.set(2, Conduct::Mute);
        assert!(scene.reissue(2, exactly(3)).await < ms(800));
        scene.fakes.set(2, Conduct::Dead);
        assert!(scene.reissue(3, exactly(3)).await < ms(400));

        scene.fakes.set(1, Conduct::Honest);
        scene.fakes.set(2, Conduct::Honest);
        scene.sleep(30_000).await;
        assert!(scene.reissue(4, Route::Any).await < ms(290));
        assert_eq!(accused_at(scene), [0, 1, 1, 2, 2, 3, 4, 5, 6], "new sessions are told again");

        scene.fakes.set(0, Conduct::WrongShares(1));
        scene.load(5..15, 100).await;
        assert_eq!(scene.metric(SPOILED), 2, "a second offence brings a second ban");
    });
}

#[test]
fn a_guardian_that_goes_on_lying_stays_banned_and_one_that_stops_does_not() {
    simulate(async |scene| {
        stagger(scene);
        scene.fakes.set(0, Conduct::WrongShares(1));
        scene.fakes.set(1, Conduct::Dead);
        scene.load(0..70, 1_000).await;
        assert_eq!((scene.metric(SPOILED), scene.metric("quorum_banned")), (1, 1));

        scene.fakes.set(0, Conduct::Honest);
        scene.load(70..102, 1_000).await;
        assert_eq!(scene.metric("quorum_banned"), 0);
    });
}

#[test]
fn a_false_refusal_is_named_and_stops_nothing() {
    simulate(async |scene| {
        scene.fakes.set(4, Conduct::Refuses);
        scene.reissue(0, exactly(4)).await;
        assert_eq!(scene.convicted(), [(4, "false_outcome")]);
    });
}

#[test]
fn a_false_era_hides_no_bad_share_and_saves_nobody_from_a_ban() {
    simulate(async |scene| {
        scene.fakes.state().era = [7, 0, 0, 0, 7, 0, 0];
        scene.fakes.set(0, Conduct::WrongShares(1));
        scene.fakes.set(4, Conduct::Refuses);
        scene.reissue(0, exactly(4)).await;
        scene.quorum.finish().await.unwrap();
        assert_eq!(scene.convicted(), [(0, "bad_share"), (0, "false_era"), (4, "false_era")]);
        assert_eq!(scene.metric("quorum_banned"), 2);
    });
}

#[test]
fn two_that_vouch_for_each_others_false_era_are_named_before_and_after_a_restart() {
    for era in [0, 3] {
        simulate(async |scene| {
            let named = [1, 1, 0, 0, 0, 0, 0].map(|ahead| era + ahead);
            scene.fakes.state().era = named;
            scene.fakes.state().open_era = named.map(Some);
            scene.reissue(0, Route::Any).await;
            scene.quorum.finish().await.unwrap();
            assert_eq!(scene.convicted(), [(0, "false_era"), (1, "false_era")]);
            assert_eq!(accused_at(scene).len(), 14);
        });
    }
}

#[test]
fn the_first_to_stamp_a_new_era_is_not_named_and_holds_up_nobody() {
    let (new, cheat, old_release) = (Some(1), Some(0), None);
    for others in [new, old_release] {
        simulate(async |scene| {
            scene.fakes.state().era[0] = 1;
            scene.fakes.state().open_era = [new, new, others, others, others, cheat, cheat];
            let took = scene.load(0..200, 2).await;
            assert!(took.iter().all(|took| *took < ms(400)), "{took:?}");
            scene.quorum.finish().await.unwrap();
            assert_eq!((scene.convicted(), scene.metric("quorum_banned")), (vec![], 0));
            assert!(scene.fakes.asked(|query| matches!(query, Query::Era(_))).len() <= 7);
        });
    }
}

#[test]
fn an_era_that_has_served_is_not_called_false_when_most_guardians_go_back_to_before_it() {
    simulate(async |scene| {
        for (request, eras) in [(0, [1; 7]), (1, [1, 1, 0, 0, 0, 0, 0])] {
            scene.fakes.state().era = eras;
            scene.fakes.state().open_era = eras.map(Some);
            scene.reissue(request, Route::Any).await;
            scene.sleep(1_000).await;
        }
        scene.quorum.finish().await.unwrap();
        assert_eq!(scene.convicted(), []);
    });
}

#[test]
fn a_false_head_is_outvoted() {
    simulate(async |scene| {
        scene.fakes.set(0, Conduct::FalseHead);
        scene.fakes.set(6, Conduct::FalseHead);
        scene.reissue(0, Route::Any).await;
        scene.sleep(100).await;
        assert_eq!(scene.convicted(), [(0, "outvoted"), (6, "outvoted")]);
    });
}

#[test]
fn only_a_sound_proof_from_elsewhere_is_passed_on_and_it_bans_nobody() {
    let mut proof = None;
    simulate(async |scene| {
        scene.fakes.set(0, Conduct::NoPoints);
        scene.reissue(0, Route::Any).await;
        scene.quorum.finish().await.unwrap();
        proof = Some(scene.quorum.convictions().remove(0).proof);
    });
    simulate(async |scene| {
        let Some(Proof::BadShare { lie, summary, .. }) = proof.clone() else { panic!() };
        let unsound = Proof::BadShare { lie, summary, output: 9 };
        assert_eq!(scene.quorum.accuse(unsound).await, Err(Rejection::BadProof.into()));
        assert!(accused_at(scene).is_empty());

        scene.quorum.accuse(proof.unwrap()).await.unwrap();
        assert_eq!(accused_at(scene).len(), 7);
        assert_eq!(scene.convicted(), [(0, "bad_share")]);
        assert_eq!(scene.metric("quorum_banned"), 0);
    });
}

/// Each frame takes the time of the one task that hears the honest guardians too.
#[test]
fn two_that_say_what_nobody_asked_are_read_only_slowly() {
    let read = Arc::new(AtomicUsize::new(0));
    let count = read.clone();
    let tap = move |_, direction, frame: &[u8]| {
        count.fetch_add(if direction == Direction::Received { frame.len() } else { 0 }, Relaxed);
    };
    let adjust = |config: &mut Config| config.tap = Some(Arc::new(tap));
    simulate_with(adjust, async |scene| {
        [0, 1].into_iter().for_each(|guardian| scene.fakes.set(guardian, Conduct::Babbles));
        scene.load(0..50, 100).await;
        // They have sent 50 MB.
        assert!(read.load(Relaxed) < 20_000_000, "{read:?}");
    });
}
